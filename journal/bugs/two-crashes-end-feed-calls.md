# The crash of two stores ended the Feed calls at all others

**Found by** a model's independent test of the latest fixes. It was a regression of [this fix](feed-call-stalls-beside-minority-zone.md).

**How it showed.** Two of six stores crashed in different zones, and the calls at the four healthy ones ended as "cut off".

**Cause.** A silent store counted as running unless the placement service's status showed it as down. That takes 2.5 s, and the check ran after 1.5 s.

**Fix.** The check no longer uses a status, which is always somewhat old. The members ping each silent store on request. It counts only if it answers one of them, and
then stays silent for another 0.5 s (1.4 s if it is not among the store's neighbors). That order also covers two stores that restart during a check. A large message that is moving
on the link counts as an answer, since a ping waits behind it.

**Other options.** Waiting 2.5 s for the status would break the bound of 3 s at a store that is really cut off. The age of a store's last report needs over
1 s to tell a crash, and is wrong for a call that had stalled before the crash.

**Limit.** A store that reaches neither two members nor stores of two zones cannot tell their outage from a partition, and still ends its stalled calls.

**Tests.** `tests/processes/limits/feed_calls_outlast_two_crashes.py`: four calls ended before, and none now. `slow_nodes.rs` in `torpor-routing` has the other cases.
