# Check rounds: when workers examine a neighbor's round

## Problem

A round may be used and acknowledged only after every worker has examined its claims. The direct way
passes each incoming message to every worker. With 16 neighbors, 10 rounds a second and 4 workers, that
is 640 wake-ups a second per idle store. At 30 µs each, 30 stores would spend 0.6 core on wake-ups
alone, of a budget of 1.

## Options (computed, not measured)

| | Worker wake-ups per second | Worst steady lag at a consumer |
| --- | --- | --- |
| Examine each message on arrival | 160 per worker | 200 ms at a follower; 300 ms at a leader (round, acknowledgement in the neighbor's next round, frame in the own next round) |
| Examine everything at the store's own round | 10 per worker | 200 ms at both |

The second is cheaper *and* no later, because the feed frame is built in the same step as the
examination. My first guess was that deferring would add a round. It was built. Urgent messages (a reset,
an election, new verdicts or suspects) trigger an extra round, at most a quarter of the time.

One case still cost a third round: a claim whose last index is not committed when the round leaves. With
`skip_bcast_commit` the follower learns of that commit only from the next append or round, and under load
some region is always in that state, so the minimum would always pay it. The leader now sends one
`CommitNotice` for such a claim.

## Rules of the original design that turned out to be unnecessary

- **"A claim never inherits an earlier watermark."** Every worker of the sender has processed timestamp W
  before W is sent. A claim made later by any of them has a last index at least as high as the barrier
  for W, its leader held the term after W was issued, and the follower accepts it after that too. So
  (W, last index) is a confirmed pair. The same argument lets a leader use `min(acknowledged, own pair)`
  without matching round numbers. A session reset still zeroes the watermarks.
- **"A follower that cannot reach the claimed commit index says so."** The leader already knows each
  follower's durable index. It lists a hibernated region under each neighbor that is behind, and wakes
  those when the neighbor answers. The follower's message would add nothing.
- **Keeping claims for replicas that do not exist.** An awake leader repeats its claim to a follower that
  has not accepted it, and does not hibernate before it has. No table of orphan claims is needed.
- **"No lock before a round requested in this term."** That would delay locks by two rounds after each
  election and each wake-up. The first lock takes a place in the ordinary timestamp batch instead, which
  gives the same floor after one round trip.

## Sessions

A session is named by a nonce from each end, and its messages are numbered. So the transport needs to
promise nothing: a reconnect that lost no message resets nothing, and any gap resets both directions.
