# Timestamps stop beside a draining store

**Open.** **Found by** a model's review, in seeds 53 and 792 of a temporary build that [forced full disks](catch-up-deletes-last-copy.md#the-review-of-the-fourth-fix). Both failed alike on the store code from before the reviewed fix.

**Symptom.** A zone and a store of another zone are unreachable. The store beside the latter is draining, or has just been. The two other members issue no timestamps, so the feed stalls, although
the regions of the draining store have a majority.

**Cause, inferred.** A draining store [leaves the witness set](../registration-and-witness-sets.md#a-running-store-that-is-no-witness), so the failed store was its zone's only witness, and a store outside the set may not certify a member.
The sets of those seeds were not printed. A script with only those faults stalls the feed, and passes without its drain, so the full disks are not needed.

**Tried.** No fix, for lack of time to test a change of the witness sets. A draining store could stay a witness while it has a replica.

**Test.** `feed_stays_fresh_if_a_zone_and_the_only_witness_of_another_fail_beside_a_draining_store` is expected to fail.
