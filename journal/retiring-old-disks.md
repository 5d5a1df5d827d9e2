# When an old disk may be given up

## Problem

The witnesses detected old disks correctly, and what followed the detection destroyed clusters. Six faults were
reproduced on release 0.1.0:

1. Three stores started for 5 s on unmounted volumes, and each replaced its own identity.
2. Two copies of a directory that had never joined shared a token, and the second evicted the first.
3. After all directories were restored from copies 0.3 s apart, every store set its data aside.
4. An old or empty engine beside a current log served stale values.
5. A store served from an old copy on the word of one member, which had been cut off with its zone.
6. Stores that were paused during `recover` answered gets with stale values.

## Decisions

**One rule for replacing and retiring.** A join at a known address and a stale directory ask the same question: is the
old ID silent, and does each of its groups have a live majority without it? "Up" was not enough for "live". A store
counts as up for 2.5 s after its death, so the first of three stores that restart at once would still have been replaced.
A voter now counts only if it reported 2.5 s after the old ID's last report. That delays each replacement by about 3 s.

Letting the new store join beside the old one was considered. It needs no wait, but a store on the root file system would
report itself ready and take replicas. Waiting has its own trap: `recover --lost` wanted successors before it removed
the lost stores, and successors at the same addresses now waited for that removal. The leader therefore remembers who waits.

**A stale node restarts, and stays off the peer network.** A copy of a running node would otherwise compete for its
connections, and a node that was found stale while it served would have no quiescent state to give to a recovery.

**Tokens are bound to the peer address.** A new token at every start is simpler, but a crash between a join and its
record would leave an ID that nobody owns, and `init` could put regions on it.

**Seals are files, not log records.** Replaying the log already writes to the engine, and can fail on a foreign one before
it reaches such a record. Files are compared before either is opened, and leave their formats unchanged. A counter cannot
tell two diverged copies apart, so the seals chain random IDs. The engine's may be one step ahead after a crash, so a
checkpoint takes two steps. They advance only after the witnesses have answered: otherwise one start with the wrong log
would make the engine refuse the right one. A directory of release 0.1.0 is unprotected until its first start.

**Two members, with a relay.** Direct answers alone would keep a store down that reaches only one member, although the
freshness promise counts it as reachable. The nodes that have answered take turns as the relay. The majority also
gave mutual exclusion cheaply: a witness answers one of two copies that start together.

**Reads after a recovery.** Three designs were considered for a store without timestamps:

| Design | Result |
| --- | --- |
| Refuse every get after 10 s | An outage of the placement service stops all reads |
| Accept while every voter's *store* answers checks | Wrong: the survivor's store answers after its replica has moved on |
| Ask every voter for its term, for each read | Chosen. One more round trip, only during such an outage |

Two holes remained in the first version. `recover` measured a store's silence at the leader, while a follower could be
giving it timestamps, so followers now tell the leader whom they hear. And members that were paused with the stores
renewed their contact at once. A delay in the store covered only gets, so it moved to the member, where it also covers
scans and commits. Two zones that resume and reach no surviving node are a complete cluster, and no rule can stop them.

**Restoring a cluster.** Treating two zones as lost would have reused `recover --lost`, but it copies two thirds of the
data and refuses every region that split between the copies. The rollback is done offline instead, and keeps every replica
that equals the most recent one, which includes the idle regions. Mistakes on the way:

- Dropping unapplied entries loses old writes, because an idle region's last entry has no logged commit index.
- Stopping at the first administrative entry is not deterministic: a merge's preparation keeps the epoch, so two equal logs
  can be applied to either side of it. The limit is the end of the epoch.
- Equal logs do not mean equal data: a copy that was taken during a pull also has some newer versions. Finding them in the
  engine costs a pass over all retained changes, so a store logs each region's highest imported timestamp instead.
- Keeping the replica IDs fails where a later copy has a tombstone for one.
- A store with a full disk refused the second replica of a rolled-back region, since no voter looked failed. The test
  machine's disk filled during a run, and showed that.

The gap starts at the oldest history, because a stopped replica knows only its last commit, which is old for most regions.

## Measurements

Clusters of 3 and 6 stores ran the benchmark at 1,500 operations a second, with concurrent splits, merges and moves. Their
directories were copied 0.3 s apart, in random order. In the eight runs that needed it, `recover --restored --yes` took
0.8 to 1.3 s, and dropped 15 to 42 replicas. In a ninth, a majority of the copies were within the detection window, and
the cluster replaced the other nodes by itself.

## Replaced nodes, checked on the binary

Asking every voter for its term passed its simulator test, which ran no recovery, and failed on the binary. Two resumed
stores that reached nobody refused every get. When they reached the survivor, they learned its raised term, elected a
leader above it, and then passed the comparison: 55 gets returned the old value 1.7 to 2.0 s after they resumed, as did 50
of 100 that had waited in their sockets. Comparing epochs in the reply would have fixed only reads, while that leader's
appends also reach the survivor. So the survivor ignores the replaced replicas, which it recognizes by their IDs.

Two replaced zones stopped 0.1 s after they reached the surviving store. With only the surviving member in reach, they still
acknowledged writes after 14 s: it has a new ID, so it refused their handshakes without saying why. It now reports the
removal there. Nodes also dial lost peers without traffic, and pass the removal on. That message carries only the
generation, since a list of the kept nodes from every node to every other would be cubic.

## A live voter can be behind

A retirement counted a voter that was behind or log-only, as a script confirmed. A store with an unmounted volume could so
give up one of two copies of an acknowledged write.

| Rule | Result |
| --- | --- |
| That of `node remove`: a leader's report, or lag from applying | Failed when the leader was the failed store, and the other two were partitioned. Nothing reports the lagging voter, and the store could be retired after 2.7 s |
| That of `node ok-to-stop`: also any lag above 2 s | Chosen. Both scripts pass |

The cost: a region that `recover` has refused lags for ever, so its survivor's neighbors need an operator's order to be
replaced. `node remove` and `--replaces` keep the first rule for that reason, and so still miss the partitioned voter.

## A stale route after a replacement

`node_with_an_old_disk_sets_it_aside_and_rejoins` failed once in 14 runs. A read at the successor store was refused, because its reloaded
route still named the predecessor. Any member serves routes from its own state, and one had just joined, so that one is the suspect.
It was not confirmed. Such a read now keeps reloading while its route names a removed store.

In 32 later runs the stale route did not recur. They ran three at a time on two cores, beside up to eight other clusters. Five failed
differently: the newest store refused a write as `overloaded`, in the three logs that were read at about the time when the member of
its zone was killed. The cause was [its own catch-up](bugs/imports-close-write-admission.md).
