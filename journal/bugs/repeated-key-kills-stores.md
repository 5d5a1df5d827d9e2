# A multi-key get that repeated one key aborted two stores

**Found by.** A model's independent test of the clients.

**Symptom.** 10,000 copies of a key with a value of 1 MiB made a store allocate 10 GB. The retry aborted a second store.

**Cause.** The limit of 32 MiB and the memory charge covered the distinct rows. The reserving read built its results
separately, with the same omission.

**Fix.** `Router::admit_results` limits and charges the results as they will be encoded, for both reads. Absent keys are
charged too, since the response repeats them. A multi-key get and a commit also count 256 bytes for each decoded entry.

**Cost.** A read that exceeded 32 MiB only through repetitions now gets `too_large`, as documented.

**Test.** `every_repetition_of_a_key_counts_toward_the_response_limit_and_the_memory`, and
`tests/processes/limits/every_call_at_its_limits.py`.
