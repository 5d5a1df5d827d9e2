# A forgotten vote made replicas differ

**Found by** the model that [held the commits of writes](snapshot-loses-write-that-was-read.md#a-forgotten-vote), by argument. The simulator reproduces it.
It has not been run on real processes.

**How it showed.** A votes for B, and no other node witnesses that. B appends a write and becomes silent. A starts from a snapshot without the vote, and A and C
elect a second leader of the same term.

| Schedule | Result |
| --- | --- |
| C was paused, and B's messages reach it just after its vote for A | C serves B's unacknowledged write instead of an acknowledged one, or panics on its timestamp |
| The same, but C wins | C panics on B's claim |
| C accepted B's claim before its vote for A | It never answers A's claim, so A's resolved timestamp stalls |
| The region has a learner, and B crashes. No message is late | The learner keeps B's write, becomes a voter, and serves it instead of an acknowledged one |

The last one had not been foreseen. A first script, without the pause, showed no difference, because C [defers and drops](answers-to-delayed-messages.md) the messages
of a long-silent neighbor. Neither did 32 schedules in which C restarted.

**Cause.** Raft takes entries with the same index and term for equal.

**Fix.**

- The second election needs C's vote, which C refuses if it has an entry of B. From then on, its durable vote tells the two leaders apart. A winner
  replaces its own vote by a marker, since a candidate that has lost must still follow. A replica that has won, or has voted for a rival, drops that leader's claim. On its append or offer, it enters
  the next term. The rule for appends also applies to placement members, but has no script there.
- The second election does not need a learner, nor the outgoing and the incoming voter of a joint configuration. So a new leader sends a learner nothing until a certification
  has covered its votes. If it is one of those two voters, it treats the other likewise. A's old disk is then detected.

| Option | Why not |
| --- | --- |
| A restarted replica skips the next term | It may have voted in a later one, and listed elections need consecutive terms |
| Each replica campaigns in terms of its own | B's uncommitted entries could then outrank committed ones |
| Every leader waits for the certification | It adds a round trip to each failover, which has [no margin](zone-loss-with-zone-delay.md) |
| A leader passes its voters' stamps to its followers | It would cover every kind of message, but needs an announcement for each election, and a way to fence the leader |

**Cost.** After an election during a move, the move waits for one round trip to the members. So does a joint region whose new leader is its outgoing or incoming voter, while
one of the other two is down. Among four voters, a vote for the loser can cause one more election.

The fix caused [a regression](ignored-claim-update.md), which is fixed.

**A member's successor** had the learner's bug too. It kept B's entries, became a voter, and as the leader lacked an acknowledged setting.
A placement leader now sends a learner no append or snapshot until an entry of its term is safe. Only voters make an entry safe, and the hold follows the applied membership,
so no majority waits for a held member. Before the regions exist, an applied entry counts as safe.
The cost: after an election, a replacement waits for the next retransmission, which comes every 100 ms. If a voter is down, it also waits until the stores certify the other two.

The first script for this case was wrong, and still failed with the fix. Its successor had not started, since it could not reach its witnesses. The wrong setting came from
requests that had timed out and ran late: the simulator sends them without the time that `OperatorCall` adds. A partition of the members alone gave that result for 6 of 8 seeds.
The present script sends no such requests, lets the successor start, and isolates it during the second election. It fails without the fix.

**Not covered then.** [One gate](../uncertified-terms.md) has since replaced these fixes, and closes the cases below. The simulator reproduced the first for 9 of 10 seeds. The second is by argument, and has no script.

- A commit notice does not say that its sender leads, so C accepts a late one of B. It then applies a write of the second leader that only C has synced.
  B must have committed an entry that needs no certification, such as a lock, and its appends to C must be lost. Without the notice, the script passes.
  C cannot simply ignore the notices of replicas that it did not vote for: demoted, log-only and removed replicas send them too, and elections depend on those.
  The leader's notice needs a mark of its own.
- Members hold only a learner. If B has applied the joint configuration, the successor is a voter and gets its entries at once. If B is also the member that is being replaced,
  A and C can repeat the election without either. Holding that voter needs another condition for its release, since a safe entry may then depend on it.

Two more cases are known only from reading, and have no script:

- If C accepts the claim of B while it campaigns awake, and then wins, it panics on the assertion in `win_election`.
- The `Append` step of a listed election does not check the vote, so C can accept the empty entry of B.

**Tests.** `forgotten_votes.rs`, and `replicas_agree_if_an_append_arrives_after_an_old_disk_has_voted_again`.

**Effect on the mutation checks.** A demoted candidate that wins sends an append to itself as a learner, which now ends its term. So `demoted_candidate_confirms`
survives: its script shows no stale read while this third guard stands. Holding a store's messages to itself in that script changed nothing.
