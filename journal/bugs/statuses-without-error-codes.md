# Three gRPC errors had a wrong or no error code

**Found by.** A model's independent test of the documented limits.

**Symptom.** A message above 64 MiB got `OUT_OF_RANGE`, the status of `too_old`. A starting node gave no code. An error that
quoted long key bounds exceeded the trailer limit of clients. The list of codes in torpor.proto lacked `gap` and
`permission_denied`.

**Cause.** The first two statuses did not come from `to_status`, which itself did not limit its message.

**Fix.** The server checks the length prefix before the codec, and answers `too_large`. A starting node answers
`unavailable`. `to_status` keeps the start and the end of a message above 2,000 bytes. On a `Batch` stream, the status of a
refused message follows the results of the earlier ones, whose writes may have committed.

**Test.** `every_call_at_its_limits.py`, `batch_streams_make_progress.py` and `stale_read_after_restart.py` in
`tests/processes/limits/`.
