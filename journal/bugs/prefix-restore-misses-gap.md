# A prefix restore succeeded although a recovery had lost its rows

**Found by** a model's review of the restore, and confirmed by a test.

**Symptom.** One region lost two stores and a restored row, while the restore wrote another region. After `recover --lost`, the restore exited with 0.

**Cause.** The run read the history of its prefix only around a transaction without a condition, and took each later commit as proof that nothing had happened.

**Fix.** One feed follows the prefix for the whole run (`prefix_history.rs`), so a gap ends it. That also ends a run at another restore into a part of its prefix.

**Wrong guess.** The first version of the test passed without the fix: the restore was suspended while its first check of the history was still waiting.

**Cost.** The feed, which leaves out the run's own transactions.

**Test.** `operations/prefix_restore_misses_gap`.
