# A read set below the collection point got a conflict without a change

**Found by** the simulator, once it had a retention of 1 s (about 1 of 350 such seeds).

**Symptom.** The checker reported a conflict although nothing had written the read set.

**Cause.** A collected deletion leaves no trace, so every snapshot below the collection point counted as changed.

**Fix.** A present key shows every change in its newest version, and is now validated exactly. For a range or an absent
key, a put and its deletion can both be gone, so no store can decide. The changelog already promised `conflict` for such
a scan, and the checker now knows that rule. `too_old` was rejected: it is not recorded, so a delayed copy could still
commit at a leader with a lower collection point.

**Tests.** `unchanged_key_gives_no_conflict_at_a_snapshot_below_the_collection_point`.
