# A catch-up over idle keys never ended, and stalled live feeds

**Found by.** A model's independent test of the feeds.

**Symptom.** A replay of 2,048 regions over 2,500 groups of the change index got no change in 90 s, and a live feed with old
values lagged by up to 88 s.

**Cause.** A task was bounded by the bytes that it found. It outlasted its poll, kept running, and was requested again at all
replicas, while the window kept doubling. Live feeds shared its threads.

**Fix.** A page and a task end after 500,000 steps, where a group counts 100 and an entry 1. So an abandoned task is short
too. The window halves when half of it takes over 1 s. Live feeds have their own threads. The replay takes 13 s, and the live
feed lags by 0.3 s.

**Options.** One pass over each group for all regions of a task would also lower the total work, which still follows regions
times groups: 41 s of CPU time here. It is an optimization, and was not built.

**Test.** `search_through_the_writes_of_other_keys_takes_several_pages_and_misses_nothing`, and
`empty_window_grows_only_while_it_passes_quickly`.
