# A flipped bit in a MANIFEST record's type made the start loop for ever

A model's independent test of the storage fixes changed a record's type from 1 to 5. The store used a whole core, logged nothing, and
did not exit. 0.1.0 does the same.

Types 5 to 8 are those of RocksDB's recycled logs. gdb showed the loop in its `log::Reader::ReadRecord`.

The engine now walks the record headers before it opens RocksDB, and refuses these types with an error that names the MANIFEST. It leaves
lengths and checksums to RocksDB, which accepts a torn last record. The test is
`flipped_bit_in_a_manifest_record_type_is_refused_unless_no_data_is_lost`, which flips each bit of each record's type.

A model's independent test of the fix found that types 11 and 131 loop too. The list now equals `is_recyclable_type` in RocksDB's reader, the only
branch there that returns without consuming a byte. Refusing every unknown type was rejected, since a torn last record can have one.
`no_manifest_record_type_hangs_the_start` tries all 256 types, and `tests/processes/operations/manifest_type_11_hangs_start.py` those two.

A stopped store was then started 1,086 times, each with one random byte of one of its files changed (268 in that MANIFEST, 544 in tables).
Every start exited or finished its recovery within 15 s.
