# Models and random restores for old disks

The protocol for old disks was only argued, and the random schedules restored only copies that every witness can detect.
Neither could have found the late certification.

## Exhaustive models

The first drafts delivered each witness's answer separately. None finished within 20 million transitions or 25 s.
`stateright`'s own timeout did not end a single-threaded search, so bound a trial by its state count. Two reductions made them small:

- A witness that keeps its disk would repeat an earlier answer, so a quorum of such witnesses answers in one step.
- The model of set changes reduces each set to the one store that two quorums share. The model of member starts checks the quorums.

All tests then take about 25 s on one core. They do not model the replacement of a member, a refused disk's report, or reads.

| Finding | Result |
| --- | --- |
| A leader and its follower share a zone, so only the log has the follower's stamp | A store of another zone syncs both stamps |
| The leader joined after the copy, and no store that the copy lists knows it | A new store gets replicas only after a change of the witness set |
| A lost set is replaced without a joint epoch, and its stores return | An assumption: stores that are declared lost stay silent |
| "A store of the same zone counts only while it serves" has no counterexample | Removed |
| "A request names its epoch" has none either | Only the epoch of the counted quorum matters |
| A member can serve without a stamp that is certified later | Harmless until another member logs one of its frames, so the property uses that |

## Random restores

With independent repair times, 60 seeds did not find the late certification, nor did 60 with the certification released first. A relay
brought the new lineage to the leader before the log's answer. Isolating the restored node for that moment gave 7 in 100 seeds of 20 s.

| Removed rule | Failures in the first 20 `restores` seeds | First seed that fails a checker |
| --- | --- | --- |
| The log refuses a late stamp | 3 | 19 |
| A zone does not confirm itself | 6 | 27 |

The schedules found these in the real code:

- In 5 of 100 seeds, a store stopped at an objection, and its pending registration then superseded a peer. Superseding only for
  lineages that have served was not enough alone: the peer waited forever for the refused stamp. It now restarts.
- A store served before its registration was synced, lost power, and stopped together with its peer. It now syncs first.
- If both peers saw a lost stamp, both stop. Episodes start with healthy links to avoid this, and `known_gaps.rs` keeps the case.
- A leader with an uncertified vote answered a fresh get. After the voter's restore, the previous leader committed its tail below that
  get (seed 2683 at e2988029, one of 200).
