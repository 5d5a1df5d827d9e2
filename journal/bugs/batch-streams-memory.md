# Decoded Batch messages were outside the memory budget

**Found by.** A model's independent test of the documented limits.

**Symptom.** 100 unread streams, each with one message of 1.3 MB, held 2.7 GiB in a store of 256 MB.

**Cause.** A whole message was decoded, at 230 bytes for each operation, and an operation was charged only when it started.

**Fix.** A message is charged by its length prefix before it is received, validated, and kept encoded. It is decoded 512
bytes at a time. The peak is now 156 to 188 MiB. The first version still passed the pieces through tonic, whose buffers keep
the size of the largest message until the stream ends: 50 idle streams held 1,951 MiB, and now 65 MiB. Both directions now bypass it.

**Cost.** A message above 512 bytes is decoded twice. Streams that wait for memory can fill their connection's window, so
that the admitted messages cannot be completed. After 10 s without progress, the waiting ones end with `overloaded`.

**Test.** `batch_streams_memory.py`, `idle_batch_streams_memory.py` and `batch_streams_make_progress.py` in
`tests/processes/limits/`.
