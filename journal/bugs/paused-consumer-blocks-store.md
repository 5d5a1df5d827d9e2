# A paused consumer of old values blocked other consumers and larger puts

**Found by.** A model's independent test of the documented limits.

**Symptom.** 60 of 60 puts of 200 KB were refused, and a second consumer lagged by 65 s.

**Cause.** The call held a response of 63 MiB and its assembly charge: 140 MiB of a budget of 80 MiB. Any other call on its
connection counted as progress, so it was never closed.

**Fix.** The call no longer holds a large transaction's old values. A message begins with its length, so it reads them once
to measure them, keeps placeholders, and reads each again just before it is sent. The script now shows no refusal, a lag of
0.2 s, and an open connection.

**Options.**

- Smaller parts would lower the documented 63 MiB, on which a program that ignores `continued` may rely.
- A separate budget with eviction lets one reader at 2 MB/s delay every other consumer of old values for as long as its
  transaction takes.

**Cost.** Old values beyond the 4 MiB that a frame carries are read twice, one region at a time.

**Test.** `tests/processes/limits/every_stream_with_a_paused_reader.py`.
