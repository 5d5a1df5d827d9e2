# Balancing moved regions back to a store that was still cut off

**Found by** a model's test of [stalled moves](stalled-moves-block-repairs.md).

**How it showed.** Once such a store was empty, balancing started as many moves to it as its limit allows. All stalled, and kept their regions awake.

**Cause.** Stores measure a link only while they share a region, so the empty store looked healthy.

**Fix.** The scheduler remembers each running store whose replicas it rebuilds, or that no voter of a stalled move reaches. Balancing sends it one move at
a time until a learner there is promoted. That one learner measures the links: it keeps `broken_link` in the status, and ends the limit when they work.

| Rejected | Why |
| --- | --- |
| No move for 10 minutes | A repaired store would stay empty for that long, in a cluster that looks healthy |
| Keep the sessions of former neighbors | Every store would suspect dead neighbors for ever, which counts in its own judgment of isolation and slowness |

The record is not replicated. A new placement leader can start one further batch of moves before it learns the same.

**Test.** `balancing_sends_one_replica_to_a_store_that_was_cut_off_until_that_arrives`.
