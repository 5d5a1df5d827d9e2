# A worker's components

Reads and snapshots were methods of `Replica`, `Worker` and `Context`, and each took `&mut Context`. So any of them could change any
state of the worker, and `snapshot.rs` had four jobs in 771 lines.

`Context` now has an `Environment`, which components borrow read-only, and an `Output`. A `Reader` borrows those and the pending reads.
Exports, pulls, import bounds, log-only followers and released ranges each have their own type with private state.

| | 32c0966 | c04e869 |
| --- | --- | --- |
| Fields of `Context` | 40 | 14 |
| Methods of `Context` | 39 in 12 files | 13 in 6 |
| Methods of `Replica` | 211 in 34 files | 191 in 29 |
| Methods of `Worker` | 99 in 25 files | 85 in 23 |
| Parameters of type `&mut Context` | 146 | 129 |
| Lines of `torpor-store` | 17,171 | 17,461 |

The aim of fewer lines was missed. The imports of the new files and the longer paths outweigh the deleted duplicates.

Accepting an offer and installing a state remain methods of `Worker` and `Replica`. They drive the Raft group, whose change of
term revokes claims and restarts timers in the same step, so they need the whole `Context`. Returning those effects as values would
have added a type for each, and hidden their order. `Deref` from `Context` to `Environment` would have kept the short paths, but it
borrows all of `Context`. Neither was built.

The check was that seeds 0 to 299 give the same value for every counter, including 63,770,070 events. It found two omissions that no
failing seed showed: chunks were no longer counted as messages, and serving a pull no longer kept a leader from stepping down.
Only `region_messages` differs in the end, because it now includes the `ReplicaCreated` of a new replica.
