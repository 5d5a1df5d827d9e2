# The error for a damaged table named the MANIFEST

A model's independent test of restarts found this in 3 of 48 random flips in table files, and in 7 of 50 in `CURRENT`.

RocksDB parses a table's properties before it verifies their checksum, and that error has no file name. Its Rust binding has no reader
for a single table, and parsing the format here would duplicate it. But an ingestion opens one file. So after an error that names no
table, the engine offers each to a scratch database, and names the one that gives the same error. A `CURRENT` that names no existing file
is reported itself. This runs only when the store is about to stop.

Two tests in `tests/corruption.rs` flip bits throughout a table's last 1,200 bytes and in each byte of `CURRENT`.
