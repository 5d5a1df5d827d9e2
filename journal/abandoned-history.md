# Abandoned history

## Problem

Stop a cluster, copy all six directories, run on, take a backup, and put the copies back. The next incremental backup
read the feed from a timestamp that the new history never had, and succeeded. Its restore mixed both histories. A feed
checkpoint was accepted in the same way. The checkpoint had a `restore_generation`, but nothing could raise it: no node
knows that it was rolled back, and the operator runs no command.

## Options

Only the last was built. The others were rejected by a counterexample, not by a measurement.

| Option | Counterexample |
| --- | --- |
| A backup writes a sentinel key, and the next one looks for it | A read-only feed consumer cannot write one |
| Compare the placement service's Raft term | Both histories continue with the same term |
| A random ID for each leadership, valid up to the next one's start, as PostgreSQL's timelines | A running feed must relabel its checkpoints exactly at each leader change. A store's watermarks come from its neighbors, so even the store does not know their timeline |
| The same ID, only looked up in the list | A copy of running nodes forks within one timeline. Released checkpoints have no ID |
| Record the intervals in which nothing was issued, and refuse timestamps in them | It needs the clock to move forward across the rollback. A cluster whose clocks ran ahead is a likely one to be rolled back |
| The last two together | Each covers the other's counterexample |

## What made it harder

- **Valid timestamps lie in outages.** A user starts or ends a feed at an RFC 3339 time while the cluster was down. That is
  the first timestamp of a millisecond, so the service now starts no batch there, and the check exempts it. With that
  exemption, the first version also checked a plain `--from TS`. Seed 7 of the simulator refuted it: its last feed starts
  5 s below a fresh timestamp, which was in a real outage, and was told to discard its data. Any program can compute a
  start like that. So only checkpoints are checked, and `export` now reports one.
- **So do a feed's ceilings.** An ordered feed that catches up across an outage published resolved timestamps in it.
  Rounding ceilings to the exempt form would also have exempted the abandoned history's. The feed now learns the outages,
  and publishes the start of one instead, which is the same position.
- **A running feed outlives the rollback,** and presents no checkpoint. A check at every new subscription would put the
  placement service into each failover, and a periodic one costs messages when idle. The feed checks when it has lost every
  subscription, or its timestamps jump by 1 s. The first guess was to take the jump from the batches, but a ceiling
  cuts it into small steps, so the frame now carries the store's newest resolved timestamp.
- **That check is on the path of the resolved timestamp.** With sequential tries, 1 of 1,200 seeds stalled above 3 s: the
  consumer reached no member, and a store's relayed answer came just after each try's timeout, for 2.2 s. The check is now
  hedged, as a route load is.
- **A full backup marked itself complete with its last chunk,** before any final check could fail. Only `finish` does now.

## What it cannot see

- A copy of running nodes has a timestamp bound up to 250 ms ahead. Positions below it pass both rules.
- A position without a later timeline passes if the copy is restarted within 1 s by the cluster's clock.
- A consumer that keeps no checkpoint of its own presents nothing, or a plain timestamp.

No stored format changed its version: the placement log has two new enum variants, the checkpoint uses its field that
was always 0, and the manifest has an optional field.
