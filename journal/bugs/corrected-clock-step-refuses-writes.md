# A corrected clock step refused writes that a correct clock had dated

**Found by** a model's independent test of the core. Two members' clocks were 2 hours ahead for longer than the retry window, and were then corrected.
A gRPC client that took `first_try_ms` from its own clock got `outcome_unknown`, by the code for almost 2 hours.

**Cause.** The retry point ignored a step for only one retry window, and never moves back.

**Fix.** It ignores a step for the history retention, if that is longer: an hour instead of ten minutes by default.

**Cost.** After a step, or a stop of every node for over a minute, retry records stay for up to a history retention longer, as the versions already do.

**Open.** A step that lasts longer has the same effect. Any rule needs such a limit, since a step that stays looks like the end of an outage, or the
correction of clocks that were behind.

| Option | Why not |
| --- | --- |
| Ignore a step for a day | Each stop of a whole cluster would then keep a day of retry records, which can fill a disk in plain use |
| Move the point back after the correction | The records of transactions that were dated during the step are gone, so their resends could execute twice |

**Since then,** the retry window [ends by the commit timestamp](../definite-commit-errors.md). That undid this fix: while the timestamps are over a window ahead, such a write gets
`expired`, however short the step was once the timestamps had followed it. 8d90e6bf removed both tests of this entry.

**No rule can admit that write and keep the window.** Compare two runs in which the timestamps are 2 hours ahead of a request's `first_try_ms`. In one, a correct clock has just dated it. In the other, its caller
took the date from `GetTimestamp` just before the step, and has since read, at a timestamp beyond the window, that it never committed. The cluster gets the same request, and must refuse it in the second run.

**Test.** `commit_that_a_correct_clock_dates_succeeds_after_a_corrected_clock_step` is expected to fail.
