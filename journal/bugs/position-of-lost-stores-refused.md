# A position that only lost stores had served was refused as abandoned

## Found

By argument, as the cost of [another fix](abandoned-position-after-loss-of-members.md). The model that fixed it reproduced it on processes: two
stores and the members outlive the other stores by 3 s, and are then lost. After `recover --placement --lost`, a checkpoint of a feed over their
regions got `invalid_argument` instead of the gap. So did a running per-region feed, `feed create --from` and `feed seek`.

## Cause

The recovery records the time after the survivors' newest timestamp as an outage. That holds only for the regions that keep their majority, but
the check did not know a feed's keys.

## Fix

After a refusal, the router asks again with the keys for which the feed has entered the outage. If a recovery has recorded that outage, and gaps
cover all of those keys from its start on, the position is accepted. That is also safe for an abandoned one: the feed stops at the gap, and its
consumer replaces those keys.

The first idea, to look only at the gaps and at all of the feed's keys, missed two cases:

- No gap exists until `recover --lost`, and a running feed checks at once. While all uncovered regions lack a majority, the answer is `unavailable`.
- A per-region or running feed can also have surviving keys, which stalled before the outage. They need no gap.

## Cost

Two more requests for a refused position. A running feed that has received nothing from a recovery's outage now continues, also after a rollback.

## Tests

`operations/position_of_lost_stores`. [Proofs](../checkpoint-proofs.md) have since replaced the recovery's outage and the second request.
