# A follower answered a read's query seconds after the read

**Found by** the simulator's seeds 3052 and 94000131. Fixed for most of a leader's queries on a link that keeps its order, and **open** otherwise.

**How it showed.** A link delayed its messages by 2.5 s. The read had long been refused when its queries arrived, and each got an answer from an idle region.

**Cause.** A query has no time, and the rule for [delayed messages](answers-to-delayed-messages.md) left reads out.

**Fix.** A worker drops the `TermRequest` of a neighbor that has been suspected for 750 ms. Deferring it would not help, since the checks that end the suspicion wait in the same queue.

**Result.** With a delay of 2.5 s for 100 ms, 40 of 40 seeds failed before, and 3 of 40 afterwards. We infer that their checks, which have their own connection, arrived first.

**Cost.** One end of a repaired link sees the other's return up to a round earlier. A leader's query in that time is repeated after a round. A get without the placement
service does not repeat its query, so it times out, and its client tries again.

## Open

| Case | Why |
| --- | --- |
| A follower's `ReadIndexRequest` | It is sent once, and a store that has just returned sends many. Dropping them would make current reads time out |
| The checks arrive first, as on a link that reorders | The receiver suspects nobody. The query would need its sender's round, which is a new encoding for a reply that wakes nothing |

**Tests.** `follower_does_not_answer_the_delayed_read_query_of_a_silent_leader` fails without the fix.
`query_of_a_follower_that_arrives_long_after_the_repair_of_its_link_gets_no_answer` is expected to fail.
