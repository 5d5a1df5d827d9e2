# A follower kept a claim whose updates it ignored

**Found by** a model's independent test of the fix for [a forgotten vote](forgotten-vote.md), by reading and then on real processes. No release has it.

**How it showed.** A region moves away from a store and back while a follower lags, and that store then leads. A read at a write's commit timestamp returns the old value
from the follower, which later panics on that write. No old disk is needed.

**Cause.** A claim names its sender's store, and a vote names a replica. The follower accepted the claim, and then voted for its sender. Its stale descriptor mapped that store
to the earlier replica, so it took the vote for a rival's, and ignored the claim's updates. It kept the first claim, and applied later rounds to that claim's last index.

**Fix.** A follower that ignores a claim from its claimant revokes the one it holds. The leader then repeats its claim until the follower has caught up, as for
a follower that does not know the leader at all. Comparing stores instead would have left the same hazard after a listed election with an old disk.

| Other place | Why a stale descriptor is harmless there |
| --- | --- |
| A claim from a store outside the descriptor is ignored | The change that removes the store revokes its claim |
| A vote revokes a disputed claim | It maps a replica to its store, which never changes |
| Appends, offers and listed elections | The message names its sender's replica |
| A new leader holds followers | It uses only replica IDs |

**Cost.** Such a follower does not confirm its leader until it has the current descriptor.

**Tests.** `follower_with_a_stale_descriptor_keeps_no_claim_whose_update_it_ignores`, and `operations/ignored_claim_update.py` on real processes.
