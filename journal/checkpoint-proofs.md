# Checkpoints carry a proof

## Problem

After a rollback of every node, [some positions from just after the copy](bugs/position-just-after-copy.md) were accepted: for 250 ms, and for 3 s
if `recover --placement` followed. The digest that should have refused them failed open. A replay of over 1.5 s, a gap, collected history, other
keys, an acknowledgement and a missing digest all counted as success.

## Options

| Option | Result |
| --- | --- |
| The new era records how far the old one survived, and the checkpoint only names its era | Unsound. In run 1 a region has no write at 100, a feed passes 102, and power fails. In run 2 that write is in memory at the copy, and the feed gets it afterwards. The disks and the checkpoints are equal, so the checkpoint must carry more |
| Release each event only after a timestamp above the bound | Sound and simple, but 250 ms of lag on every event |
| Release each frame only after one forced commit of the placement service | The same for a few milliseconds in one site. But it is two to three round trips after a zone loss, where [no margin is left](bugs/zone-loss-with-zone-delay.md) at 200 ms, and every frame would depend on the members' disks |
| The same with a sync of one nearby store | No round trip, but the checkpoint is lost if that store does not return from the power loss |
| The members replicate the lowest resolved timestamp, and accept everything below it | The stores' reports sample their replicas, so that is no proof. One stalled region would also stop it for every feed |
| A bound in the background, and a digest of the rest | Built. It costs time only after a restart |

The others were rejected by argument, not by measurement.

## The proof

- A leader records a *restart* unless it has applied a live leader's bound, or a store with a resolved timestamp has reported to it. Memory is never
  rolled back, so every rollback is followed by one, whatever the clocks do. A needless one, as can follow a restart of all members, costs a replay.
- `RaiseBound` commits a bound that no disk held before the request. A copy that has it is later than the request, so it has every commit that the
  caller had received. Scans, exports, backups and the end of `--until` wait for one, and need nothing else.
- A running feed asks for one each second without waiting. Its checkpoints hold the latest usable one, the timestamp that it proves, and a sum over the
  changes delivered above that timestamp. The sum has 32 bits, so a wrong history passes with a probability of about 2^-32.
- A position before a restart passes if the disks had its bound, and a replay gives the same sum. Otherwise it passes only if gaps cover all of its keys,
  which the consumer must replace anyway. A stalled replay gives `unavailable`.
- `recover --placement` records no restart if a store has kept running. Otherwise only the stores' saved timestamps show which bounds were reached. They
  are saved once a second, so a checkpoint uses a bound only when the stores have passed it by 1.25 s. This replaced the recovery's outage and `CheckLostPosition`.
- The leader checks the history of an acknowledgement, a seek or a creation in the same step. A retry across a rollback could store an abandoned position before.

## What went wrong

| Version | Failing seeds | Cause |
| --- | --- | --- |
| First | 20 of 300 | In 18, a retention of 5 s had collected the start of the digest, but not the position. In 2, a region without a majority held back a per-region feed |
| History is held after a restart, a running feed uses its shortest digest, and a stalled per-region feed delivers the other regions without checkpoints | 4 of 300 | The start was collected before the restart |
| Each request for a bound also holds the digest's start, for up to 15 s | 1 of 1,000 | The same, after repeated restarts. Bounds were discarded during a verification |
| They are kept | 0 of 1,000 | Other changes had shifted the schedules, so this does not confirm that cause |

A named feed releases its history at each acknowledgement, which can lie inside a later checkpoint's digest. Holding the digest's start instead would keep
a whole run of a short-lived consumer. So checkpoints also have a running total, the acknowledgement stores it, and the replay starts there.

A script for the loss of a zone at 196 ms then failed by 10 ms. But a request for a bound is already pending when the members elect a leader, and its answer
says as much as the check that a timestamp jump starts. Using it fixed that script, and also the expected failure for a consumer in the lost zone, on its 32 seeds.

## Cost

- No event waits. Each feed sends one request a second, which the members batch into commits.
- An initial scan waits for one commit in each page that enters a region, and in its last one. So does a start from a stored position.
- At first every page waited. A scan of 400,000 rows of 210 bytes hid that: 1.31 to 1.40 s with 0.2.0, and 1.11 to 1.32 s afterwards (three runs each, not alternated).
  But a store that is short of memory reads pages of 32 KiB. `paused_replays_delay_a_scan.py` then waited for up to 800 commits, and took 0.7 to 8.9 s instead of
  0.2 to 0.4 s (three runs each, side by side on busy cores). A read's barrier covers its whole range, so the bound after a region's first page proves the others.
- After every node was killed during an import of 10 KB values, a feed verified its last checkpoint and caught up in 0.77 s (one run).
- Backups and exports no longer wait for 250 ms, or read a digest. An acknowledgement is one request instead of two.
- After a restart, a checkpoint without a bound of its own is refused with other keys, and waits for all of its regions.

## What cannot be proven

- A plain timestamp, a checkpoint or backup of 0.1.0, and a start from a named feed's stored position present no history. The stored position itself is
  always valid, but the cluster cannot know whether its consumer has processed more.
- Checkpoints of 0.2.0 have no bound. Those from over 4 s before an outage pass, as in that release. A later one needs its digest to match, or without a
  digest, no change of its keys in the second before the bound.
