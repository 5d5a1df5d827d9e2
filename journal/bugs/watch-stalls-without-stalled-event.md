# A watch stalled without a `stalled` event

**Found by** a model's independent test of the connectors.

**How it showed.** After clients had watched 36 keys of a region without a majority, a watch of a healthy region got no change and no `stalled` for 30 s.

**Cause.** Above 32 groups, any two merged. The result was stalled if either was, but only a change of that flag sent a notice.

**Fix.** Only groups that agree on the flag merge, so every watch has been told its group's state. Sending the missing notice would have been smaller, but
the healthy watch would still have stalled.

**Test.** `current_group_joins_none_of_many_stalled_ones`.
