# `import --if-absent` stored a superseded value after the last one had expired

**Found by** a model's independent test of the bulk commands.

**Symptom.** A key appeared in two windows, and its last row was overdue. The import succeeded, and the key had its first value, without a deadline.

**Cause.** The windows are [written in reverse](if-absent-keeps-first-value.md), and only the key's presence stopped the earlier row. An expiry or a delete in between removed that.

**Fix.** The buffer leaves out each row whose key a later window has. It sorts the keys with their window's index, and then the superseded ones in the order of sending.

**Options that lost.** A set of the keys with deadlines grows with the input, and misses deletes. A merge of the windows holds one value of each, which is 3% of an input of 1 MB values.

**Cost.** An input above 32 MiB also needs its keys in `TMPDIR`, uncompressed, and about two more windows of memory. The time was not measured.

**Tests.** `bulk/if_absent_import_keeps_earlier_value` and `if_absent_sends_only_the_last_value_of_a_repeated_key`.
