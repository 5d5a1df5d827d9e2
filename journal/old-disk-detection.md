# Detecting old and empty disks

## Problem

A and C acknowledge a write that B misses. A fails, and C restarts from an older copy of its disk.
B and C are a majority without the write, and Raft cannot notice. Only a third node that remembers
how far C's log had come can.

## Decisions

**The position counts log syncs, not one-second records.** It costs nothing more, and a running
witness then detects a copy that lacks a single batch that was followed by a frame. It also exposes a
truncated last segment, which the log cannot tell from a torn one.

**Only serving incarnations are remembered.** Otherwise a start from the wrong disk is remembered by
uninformed witnesses, and the right disk is refused afterwards. A starting node stamps position zero.

**The list of incarnations is never trimmed.** With a bounded list, a witness whose memory predates
the list must be either ignored, which lets an old disk in a restart loop pass, or believed, which
stops a healthy node. An entry has about 15 bytes, and a message carries the last 16 or the one asked
for.

**A stale verdict is written to the log.** Otherwise a supervisor restarts the node until the
objecting witness happens to be down.

**First frames.** A peer with no remembered stamp is admitted at once, since nothing could contradict
it. For a peer that has restarted, the options were to buffer its frames (a queue in each driver),
to put the previous incarnation's end in every stamp (twice the bytes, and it covers one restart
only), or to send the recent ends first on each connection. The last was chosen. Without that
greeting, frames are dropped for one round trip.

**The required answer for a placement member.** One other member is not enough, since it may have
missed the same writes. Requiring both would stop the service whenever a member restarts while another
is down. So it is both members, or one store, after all known stores have had `leader_timeout`. A member
whose disk names no store waits two seconds for their heartbeats first. The price: the first start of a
cluster needs all members running.

**Heartbeats.** A store takes timestamps from the member in its zone, so other traffic would leave the
other members without that witness. Stores and members therefore exchange one heartbeat a second: 1,000
frames a second each way for a member at 1,000 stores.

**Silence is counted in rounds of requests**, not by the clock. A node paused just after its start would
otherwise wake with the timeout expired and its witnesses unasked.

[A later entry](retiring-old-disks.md) raises a store's required answer to two members, and changes what follows a verdict.

## Cost

For one member with 1,000 stores, on a 32-core virtual machine, three runs:

| | |
| --- | --- |
| `admit` | 10 ns |
| The record and 1,000 heartbeats, once a second, without I/O | 0.3-0.4 ms |
| The record, with positions only for unchanged incarnations | at most 6 KB |
| A snapshot with full stamps, at each start and checkpoint | 17 KB |

## Tests

Of ten mutations, two survived at first: the wait for store heartbeats, and the comparison of random IDs
in the list (which only changes the reported reason). Both are now tested. The first version of the
main scenario was too easy: frames in flight reached the uninformed replica when it restarted, and it
detected the old disk by itself.

Later entries [shorten the detection window](bugs/recent-disk-copy.md), [relay positions](bugs/silent-witness.md),
[pass them to new members](bugs/replaced-member-forgets-old-disk.md) and [stop diverged nodes](bugs/silent-divergence.md).
