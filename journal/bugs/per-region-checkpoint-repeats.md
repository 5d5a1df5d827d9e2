# Resuming a per-region feed repeated changes

**Found by.** A model's independent test of the feeds.

**Symptom.** Without any fault, 32 to 61 of 300 to 430 changes arrived twice over 20 resumptions of `torpor feed
--per-region`.

**Cause.** Each region's changes were emitted as they arrived, and the checkpoint held only the minimum. Both feed checkers
restarted their expectation at that minimum, so they required the duplicates.

**Fix.** Two rules. While the minimum advances, a change waits until the minimum passes it, so one timestamp is exact
(`feed/alignment.rs`). Once it has stalled for 400 ms, changes flow again, and a checkpoint also lists the first key, last
key and timestamp that each region has delivered above the minimum (`feed/delivered.rs`). A resumed feed filters by that
list, and passes it on in its own checkpoints.

**Options.**

- The list alone needs no waiting. But with thousands of hot regions, every checkpoint would have hundreds of kilobytes
  (estimated), which no command line takes. Not built.
- Alignment alone, with no checkpoint until the minimum had passed every delivered change, was built first. Overlapping
  stalls then suppressed the minimum for over 3 s: 6 of the seeds 3,000,000 to 3,002,399 failed the lag bound for the minimum
  alone. With the list, none does.
- Holding the region events in one queue with the changes would double the published lag of a slow region. Their timestamps
  are limited instead.

**Cost.** A change is as late as in ordered delivery, and once by up to 400 ms at the start of a stall. A region's line is
about one round older. A list above 56 KiB is not printed: the `resolved` line then waits until the list is shorter. A named
feed stores one timestamp, so it refuses a checkpoint with a list, and so does 26897c9.

**Test.** `per_region_feed_resumes_exactly_from_every_checkpoint_under_random_faults`, and
`tests/processes/feeds/per_region_checkpoint_repeats.py`. The simulator checks that each checkpoint covers what was
delivered, and the fault suite that a resumed subscription continues exactly there.
