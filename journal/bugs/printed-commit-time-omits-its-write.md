# A read at the printed commit time omitted the write

**Found by.** A model's independent test of the clients and connectors.

**How it showed.** `put` prints its timestamp and a time. With that time, `get --at` and `feed --until` missed the write in 5 of 5
tries.

**Cause.** A time means the first timestamp of its millisecond, and the printed one was rounded down.

**Fix.** `put` and `add` round it up.

**Other options.** If a time meant the last timestamp of its millisecond, `--from TIME` would skip changes that it delivers in 0.3.0.

**Test.** `printed_time_of_a_commit_is_not_below_its_timestamp`.
