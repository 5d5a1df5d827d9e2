# Elections

No region has a timer while it has a leader. Stores judge each other from their checks, once for each set of voters, and each
region [reconciles](../../crates/torpor-store/src/election/view.rs) with that judgment. Raft's vote is unchanged, so no timeout
or judgment affects safety.

## What a store says

Every check carries the sender's status. If a round is late, a heartbeat repeats the previous check, so the status
waits for no worker and no disk.

| Part | Meaning |
| --- | --- |
| Health | Healthy, or one of `no_timestamps`, `stopping`, `disk_stalled` and `worker_stalled` |
| Links | Each neighbor that answers and is not stalled, as good, slow or unhealthy |
| Late commits | Eight leaders of one worker have waited for the response timeout, although their own log is synced and their followers [could commit sooner](#the-rules) |
| Probation | Within `leader_return_delay`, the store started, was isolated or unhealthy, or, ranked lower still, *stalled*: it had slow links, or a leader that committed nothing or late |

A link is slow if no round trip in 2 s took less than 90 ms, or none across two of its timeouts, or if the neighbor reports late commits. A neighbor does not answer while three of its sessions in a
row end within two rounds.

A store is also `disk_stalled` while a read of its engine has hung for 3 s, or writes queue behind a flush that does not advance. It then
gives up its leaderships, but still follows and votes until its write buffer is nearly full. While reads hang, it leaves those that need the disk to other replicas.

A store that leads nothing may look healthy although it cannot carry a leader's traffic. Leaderships return after 5 s of health. If it stalls again
each time, its probations last 5, 5, 10, 20 and up to 320 s. That they outlast its repair is a [known issue](../../docs/known-issues.md): a restart ends the series.

An idle store has no sync to judge its disk by. So while idle leaderships wait for their return, both stores
[sync an empty record](../../crates/torpor-store/src/election/disk_probe.rs) every 200 ms. A store whose probe takes 90 ms gets no
leadership from a faster one for 2 s. An awake region waits for at most 5 s in a row, and a requested transfer wakes its region.

## Timeouts

| Timeout | Default | Limits |
| --- | --- | --- |
| None | | A refused connection |
| Two thirds of `leader_timeout` | 267 ms | The silence of all neighbors and of the timestamp service. The store then suspects every neighbor at once |
| `leader_timeout` | 400 ms | A neighbor's silence |
| Response timeout: 3.5 rounds more | 750 ms | A neighbor's answer to a check, and the wait for a timestamp or a decision |
| Stall timeout: 4 rounds more | 1,150 ms | A round, a log sync, a probe's sync in an `engine/` on its own file system while writes queue behind a flush, and a leader's wait for a commit |
| Flush stall timeout | 5 s | An engine flush without progress, while writes queue behind it |

A store does not count its own pauses. It replaces a silent leader only after some node has answered a message that it sent once
that leader's next check was due, since the checks that reach an isolated store can have been in flight.

Once a neighbor has been suspected for the response timeout, its Raft messages are [deferred](../../crates/torpor-store/src/worker/deferred_messages.rs)
until it answers, and dropped after that timeout. So are the appends of a stalled store while the other voters are linked, since they would make the logs differ during the election.

## Saturated stores

A store is [saturated](../../crates/torpor-store/src/control/saturation.rs) for 3 s after it has reported rounds of 90 ms or log syncs of 200 ms,
at a load above 1,000 gets a second. Both are the 85th percentile over 2 s, which its checks carry.

| While | Then |
| --- | --- |
| The fastest majority has a saturated voter | Turns and the timeouts of elections grow by twice its delay, up to 1.5 s. For a pre-vote, only the delay of rounds counts |
| A follower is saturated | It is no part of a majority that could commit sooner |
| Both followers are saturated | A leader may commit nothing for two stall timeouts |
| Half of the neighbors have saturated disks | A log sync may take three times their delay, up to two stall timeouts |
| A preferred leader is saturated | No leadership returns to it |

## The rules

1. **Fitness.** A store is *down* if it is stalled, or if neither other voter has a link to it. It is *unfit* if it is
   not healthy, or if both of its links are slow while the third is not. So an isolated store finds itself down, and one
   broken link deposes nobody.
2. **Need.** A replica that is not down campaigns if its leader is down, or unfit while the replica's own store has had
   timestamps that advance, and none that took 550 ms. It also campaigns if no store claims it. So the loss of a follower or of the timestamp service wakes no region.
   A leader keeps its regions while a placement member that has resumed from a long pause is about to serve it.
3. **Turns.** The voters take turns of `election_duration` plus a slow round trip, ordered by fitness, probation, the preferred leader and a hash.
   A voter that refuses a candidate for its shorter log takes a turn too, above that candidate's term. If two pre-votes cross, the higher store ID yields. No
   replica campaigns before its own vote is synced.
4. **Trust.** A voter ignores candidates while its own link to the leader is good, unless their log ends in a later term.
5. **Progress.** A leader that commits nothing for the stall timeout steps down. So does the winner of a listed election
   whose entry neither linked voter accepts within the response timeout, and a leader whose oldest uncommitted entry is older
   than the stall timeout. The latter needs two other voters that have a good link, are neither congested nor saturated, and have not both stalled.
   It then leaves the election to two such voters for the stall timeout. Without two such voters, congestion delays the step-down to four stall timeouts, which is a [known issue](../../docs/known-issues.md).
6. **Budget.** If 16 of a worker's campaigns expire in one congested round, it [starts](../../crates/torpor-store/src/election/budget.rs) only four
   a round, and one more for each that wins. Each round without congestion doubles that number. Listed campaigns need no budget. A campaign that its only linked voter has refused no longer counts toward `max_campaigns`.

A replica without a claim that hears only one voter [asks it](../../crates/torpor-store/src/election/replica_query.rs), inside
the check, whether it has a current replica. If not, it campaigns, which creates that replica. A replica that
lacks timestamps, like its leader, asks a healthy voter that is cut from that leader in the same way, once the health of both has lasted 400 ms. That voter becomes
[log-only](store.md#log-only-replicas), and its store relays the timestamps. A candidate that has missed a move stops once every voter that it reaches has called it outdated, and asks the directory whether it was removed.
A leader that was removed in its absence steps down when a voter rejects its claim. A voter does not answer an outdated candidate
whose store is silent, since that request was delayed.

## Hibernated regions

They are elected [in lists](../../crates/torpor-store/src/election/lists.rs) for each pair of stores, and build no Raft group.
Each list waits for at most one log sync.

| Step | The receiver |
| --- | --- |
| Request a pre-vote from both voters, and a vote from each that grants it | Grants it if it is hibernated with an equal log. If the fitter voter refuses, the candidate campaigns in the ordinary way. If the other does, it waits one more turn |
| Grant the vote | Logs its term's empty entry |
| Append | Logs that entry, and does not apply it |
| Accept the append | Applies it, leads, and claims the region |

A claim says how many of the latest entries are empty. A hibernated follower that lacks only those applies them without
waking. So a store that returns wakes only the regions that were written meanwhile. When its probation ends, its
leaderships return in lists too.

A voter that has missed exactly one election needs no claim. A listed pre-vote that is one index and one term ahead names an empty entry, which the voter
applies. If that voter asks first, the other one campaigns instead.

A feed's consumer waits 900 ms for such an election before it also subscribes at other replicas. It waits only 325 ms at a
store that is silent or isolated.
