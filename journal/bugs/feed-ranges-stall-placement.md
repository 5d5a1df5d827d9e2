# Named feeds with many ranges stopped all commits

**Found by.** A model's independent test of the documented limits.

**How it showed.** Once 64 feeds with 1,000 prefixes each held history beyond the retention, no put committed, also
after a restart of the members.

**Cause.** Applying a collection sorted up to 128,000 steps once for each feed, every 3 s, on the thread that issues
timestamps. A restart replayed every such entry.

**Fix.** Applying a collection now only records one timestamp for each feed. The points are computed when they are read,
by halving the feeds and merging linearly. A collection that includes the previous one replaces it, so a replay computes
almost nothing. Four related costs are bounded too:

- A seek checks its start once, instead of once for each of 256 shards.
- A member sends about 100,000 steps a second to all stores together. With 300 stores and 128,000 steps, each store gets
  them every 6 minutes, which only delays the collection of keys that no feed holds.
- An image has one chunk for each feed. The scan keys of 64 feeds with 256 shards have 64 MiB, which exceeded a message.
- For the same reason, the list of feeds omits those keys.

**Other options.** A faster computation in each entry would still take time in proportion to the log, which can hold
days of collections.

**Result.** The script has 496 puts in 30 s, none failed, and a lag of 0.47 s. A cluster that 26897c9 had wedged
committed 0.7 s after it was started with the fix. Both ran on four shared cores.

**Test.** `feeds::tests::limits` in torpor-placement.
