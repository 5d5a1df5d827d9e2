# A flush could return before it was durable

`engine_matches_model` had failed once, without an explanation. The default 16 seeds passed 71 times in a row, so the model that worked
on the storage layer ran further seeds on busy cores. At seed 602 an undamaged engine was refused: its MANIFEST ended at flush 17 of 18.

RocksDB 11.8.1 waits for an atomic flush with a list of families and a list of memtable IDs, and fills the second from a hash map
(`DBImpl::AtomicFlushMemTables`). So a family is compared with another's ID. If the collector's flush of other families was running, the
flush of a buffer with only region records could return as soon as that one had ended. The store then wrote its marker and truncated
its log. A crash in the next milliseconds left a directory that refused to start.

The engine now repeats the flush until no family has an unflushed memtable. Reading that code also showed that two flush threads can
install the flushes of different families in either order, which would break the engine's rule that a crash keeps a prefix. Only
engines of 2 GiB or more had two, and all now have one.

`stored_buffer_is_durable_although_a_flush_of_another_family_was_running` fails at its first try without the loop.
