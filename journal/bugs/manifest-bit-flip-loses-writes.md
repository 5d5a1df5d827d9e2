# A flipped bit in the MANIFEST lost half of a flush unnoticed

A model's independent test of restarts flipped a length bit in RocksDB's MANIFEST. The store started without acknowledged writes.

RocksDB takes such a record for a torn write. The guard compared the flush number in the database with that in the marker file. But
RocksDB can store one write buffer in several steps, and the number is in the first.

A key now marks the flush as partial, from its first batch to its last. The finder suggested a second number in the last batch, which
existing directories would lack, while an absent mark is right for them. The marker also had to change: the collector rewrote it with
the number of an interrupted flush, which would have refused an intact engine at the next start.

The format stays. `manifest_that_ends_within_a_flush_is_refused_only_if_that_flush_had_completed` damages every record in turn.
