# Billing accepted a feed with another shard count

**Found by.** A model's independent test of the clients.

**How it showed.** With a read-only certificate and `--shards 1`, it read one of two shards, and exited with 0 and a
total of 52 instead of 100.

**Cause.** Only `CreateFeed` compared the definition, and that certificate may not call it.

**Fix.** `FeedRequest.expected_shard_count`, which the placement leader checks before it attaches the consumer.

**Test.** `test_refused_start_without_the_right_to_create_fences_nobody`.
