# A truncated CSV row overwrote a value with an empty one

**Found by.** A model's independent test of the bulk commands.

**How it showed.** An export that ended with `b,` stored an empty value for `b`.

**Cause.** A missing field counted as an unused column.

**Fix.** A row must have every named column. A file with the export's header that ends inside `value_base64` without a
line break or padding is refused too. A file of two columns that is cut inside its last value cannot be recognized,
since CSV needs no final line break.

**A regression.** That rule also refused rows that omit an ignored last column, which 26897c9 accepted. A short row is now
refused only if it lacks the key or the value, or if the input ends within its used columns and no earlier row is as short
(`row_can_omit_its_unused_last_columns_unless_it_may_be_truncated`).

**Test.** `truncated_export_gives_no_wrong_row` cuts an export at every byte.
