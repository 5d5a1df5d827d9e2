# Open: a superseded store leaves its regions to an operator

**Found by** the simulator's random restores, and by the argument for the registration.

Commit 18cb4b93 has the repair that this entry describes, with its model and tests. It [lost data](#why-it-was-withdrawn), and was reverted before any release.
`region_keeps_a_majority_if_both_peers_saw_a_lost_stamp` is the expected failure.

## Problem

A store that [saw a lost stamp](../registration-and-witness-sets.md#a-peer-that-saw-a-lost-stamp) stopped in all its regions until it could be
retired. Two cases then needed an operator, although every acknowledged write had a current copy:

1. In a restored zone, one store serves and supersedes a peer, and another is refused. A region of those two has no majority (seeds 31002899,
   31005995 and 54000867).
2. Both other voters of a region saw the lost stamp.

Neither is a conflict between safety and availability, since the stopped stores hold what is needed.

## Options

| Option | Result |
| --- | --- |
| A start waits for its silent neighbors, or for one voter of each region | Rejected: dead stores would block restarts again |
| Supersede only if the lost records include a vote or an empty entry | Our first plan, and unsound: locks and their resolutions also commit before they are safe. With those it helps only idle stores |
| Hold every commit, and certify each election before its first append | Rejected: one more placement commit in each failover, which [exceeded 3 s](../uncertified-terms.md#a-terms-first-entry) before |
| Keep the affected replicas loaded, and drop their messages | Rejected: every path for claims, lists and ranges would need the rule |
| Built: discard them while the store is stopped | It reuses the tombstones of discarded replicas, and the evidence of `ok-to-stop` |

## The rules

A retirement is tried first, because it keeps the files. After 5 s the store asks the placement leader for a repair.

1. Only replicas that name the old disk's store can have diverged, in their descriptor or in an unapplied change.
2. Such a replica is discarded once the two other voters have shown that they continue together. It returns only through the leader of a
   term that it had not entered. Positions cannot be compared, so that costs one election for each region.
3. If the third voter was superseded by the same loss, the old disk has had no majority there. The store with the lower ID keeps its replica.
4. One log batch holds the tombstones and the end of the verdict.

`torpor-model/src/repairs.rs` checks rules 2 and 3, and each omission has a counterexample. CI explores three terms and three
entries. Four entries gave 8.9 million states, and no violation.

## What went wrong

- A diverged log can have higher indexes than its rebuilt successor. After a crash within the next checkpoint, recovery would have applied
  uncommitted entries up to the old commit index. We found that by reading, and recovery now skips those items. Two simulator scripts passed without the fix, so a unit test replaced them:
  applying an old entry makes the tombstone current again, so only an applied index without its entries does harm.
- A region's first leader has won no election, so the gate did not end its term, and it offered a refused snapshot for ever. Forcing a repair
  in place of every replacement showed that in about 30 of 1,000 restore seeds.
- A hibernated leader took the discarded follower for current. The tombstone now rejects its claim.
- Forcing repairs in the middle of the faults failed 128 of 1,000 seeds, for lag, silence or recovery, and none for safety. The schedule and the
  checkers take a store that serves for complete, and we did not trace those failures. So the random schedules repair only after the last fault.
- Beside the later [second defense](../uncertified-stamps.md#the-second-defense), one of 188 seeds with forced repairs stopped a current store. It got a delayed append of the
  superseded leader, which by then served again and so confirmed the contradiction. A contradiction now ends with its sender's incarnation, and none counts for 3 s after that.
- After that fix, 750 new seeds with 368 forced repairs had no safety violation. One failed the check after an overload, and six exceeded the lag. Of the three that we looked at, each lag began as a
  repaired store returned without its replicas, which the checker counts toward a majority. The five that we reran pass without forcing.

## Encodings

The first version added the lost incarnation to every witness record, which version 5 has since frozen. The remembered stamp already names it. The stamp that
replaces it now comes with the grant: the log's newest certified one, which is all that a witness must defend. The verdict ends with the existing reset record and a
snapshot. The request and the tombstone are new, so a store asks only once version 6 is active.

## Why it was withdrawn

A model's independent test on real processes found two defects, each in 3 of 3 runs.

1. **Both superseded voters discarded the only copies of a region.** A move had ended without a report, so the directory listed other voters than the replicas did. The
   grant demanded evidence only for the directory's sets of voters that the request contained, and so for none. We had noticed that the two can differ, and had argued only the case
   of a replica that is behind the directory. The model has no directory, and the forced seeds did not find it.
2. **Two restored stores of one zone deadlocked the repairs.** Each peer names one lost incarnation at a time, and rule 3 needs the same one at both. So the repair did not heal
   a restored zone, which was its purpose.

Demanding evidence for every set that shares two stores with the request would have stopped that schedule. But an audit speaks of all regions of a set of voters together, and says nothing
about a region that the directory lists elsewhere. A retirement has the same evidence, and sets its files aside. A repair deletes them, so we reverted it: the old bug loses nothing.

Another attempt should ask the two other voters about each region and epoch, keep the discarded rows until the replica is rebuilt, and list every lost incarnation in its request.

## A design that deletes nothing

We considered keeping each doubtful replica as a retained copy, instead of discarding it. That keeps the rows, but a later snapshot updates a retained copy from its complete timestamp on,
which would carry diverged versions into the rebuilt replica. An unusable copy is deleted before its pull, so it is again not kept until the region is whole. The engine has no second
place for a range. The design thus needs that first, and the questions to each region's voters as well. It was not built.
