# An identity that is reused with another smallest key was applied

Fixed for identities with [`record_key`](../definite-commit-errors.md). The argument below assumes that the request cannot change, and still holds without that field.

**Found by** a model's review of the retry records.

**Symptom.** The second commit is executed as a new transaction. With the same smallest key it gets `invalid_argument`.
No write is lost, and each of the two transactions has one outcome. The caller has broken the rule never to reuse an identity.

**Cause.** The retry record lies beside the smallest written key, so that a commit in one region needs one log entry.

**Why it has no fix.** Let commit A write only in region X, and a later commit B with the same identity only in region Y. B must
be refused if A has happened, and must commit if it has not. The loss of one region may stall no other, so B must be answered
while every region but Y is unreachable, and A while every region but X is. A's entry store may have failed too. So the only
place where A can leave a trace that B is sure to find is the timestamp service. It would have to log every commit's identity
before the acknowledgement, and keep it for the retry window: 90 million records at 150,000 commits a second, in one Raft group
whose state is in memory. The design exists to keep work per commit away from that group.

**Options that lost.**

| Option | Result |
| --- | --- |
| A second record in a region that the identity selects | Every one-key write becomes a transaction across regions, and one lost region fails a share of the writes to all others |
| The entry store remembers recent identities | It catches a program with a constant identity, but creates a false answer. If B has committed through another store, its resend through the first one gets `invalid_argument`, which says that nothing was written |

**Tests.** `tests/processes/limits/identity_reused_with_other_keys.py`, which passes since it sets `record_key`.
