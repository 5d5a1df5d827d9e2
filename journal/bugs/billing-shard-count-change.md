# The billing example counted charges twice after a change of --shards

**Found by.** A model's independent test of the billing example.

**How it showed.** After the feed was dropped and created with two shards, 100 charges of 100 cents totaled 14,800.

**Cause.** A shard without a checkpoint added its initial scan to totals that came from another feed.

**Fix.** The database records the feed's name, its shard count and the timestamp of its scan, and refuses any other.

**Cost.** A database of the previous version refuses a shard that had never committed anything.

**Test.** `test_database_of_other_shards_or_of_an_earlier_feed_is_refused`.
