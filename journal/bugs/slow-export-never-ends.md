# An export that took over 3 s was repeated for ever

A model's independent test of snapshots let a follower miss one put in a region with 240 MB of history, and slowed the leader's disk to 50 MB/s.
After 41 s the leader had read 1,900 MB, and the follower had not caught up.

A chunk is read again if the collection point has risen meanwhile, which it does every 3 s. Its size was bounded, but not what it skipped.

A chunk now ends at the next row or bucket of retry records once it has read 2 MiB beyond its size, and a repetition finds that in the block cache.
Dropping the repetition would not suffice, since the receiver also refuses a chunk from before its own point. The cost is a round trip for every 3 to 6 MiB
that an incremental snapshot skips. One bucket of retry records, which spans 4 s, is still skipped in one chunk.

The tests are in `crates/torpor-rocksdb/tests/bounded_exports.rs`.
