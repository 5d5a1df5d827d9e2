# A repeated import --if-absent kept a repeated key's first value

**Found by.** The project's own manual, which had it as a caveat.

**How it showed.** After an interruption between two rows of one key, the next run took the first value for another
writer's.

**Cause.** Only the memory of a run told its own values from others'.

**Fix.** With `--if-absent` the windows are written last to first, so a key only ever gets its last value. The set of
own commits is gone.

**Other options.** Recognizing an earlier run by the value or the origin would overwrite another import's rows.

**Cost.** Nothing is written before the input ends, and an input above 32 MiB is buffered in a compressed temporary
file.

**Test.** `if_absent_sends_only_the_last_value_of_a_repeated_key`.
