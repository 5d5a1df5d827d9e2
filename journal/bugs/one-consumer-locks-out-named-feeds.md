# One consumer locked out the other named feeds

## Found

By a model's independent test of roles and limits. The holder of one feed opened 3,300 `Feed` calls with the same `session`, and the consumer of
another named feed then got no event.

## Cause

Calls with one session do not fence each other, and each took one of the 1,024 subscriptions that a store reserves for named feeds.

## Fix

A store keeps one `Feed` call for each shard and session. A new one drops the feed of the earlier one at once, also if its client does not read. That
call ends with `unavailable` and not `fenced`, since a delayed request can replace a later one, whose client must then reconnect.

A limit on the subscriptions with equal ranges was rejected: a poll names no feed, and two feeds can have the same ranges.

## The Rust and Python clients

They poll the stores themselves, so a program that opened one session 1,024 times still took every reserved subscription. A first poll now names
its *owner*, which is a hash of the feed's name. The node that receives it replaces an owner that the certificate does not have with all that it has,
and the store charges the one with the fewest subscriptions. So a client of release 0.3.0 is covered too, unless it is an `admin` or uses no TLS. An owner always gets 256
subscriptions, and beyond those only as many as are still free: three greedy feeds get 512, 256 and 256. Backups share one owner, and so do `GetFeedStatus` and the
verification of unnamed feeds' checkpoints. A feed has at most 256 shards, and a change log is an owner of its own, so this share refuses no feed within its limits.

The owners travel in `removed`, which means nothing in a first poll, and which release 0.3.0 forwards and ignores.

| Option | Why not |
| --- | --- |
| A new request variant | It would protect nobody before `upgrade finalize` |
| A field that is not encoded | A forwarded poll would lose it |
| The owner in the subscription's ID | A subscription can change its path between nodes of two releases, which must derive the same ID |
| A limit at the node that receives the poll | Each further store could forward as many again |
| Evicting from the largest owner | It would end running shards of a feed that is within its limits |

## Tests

`limits/resumed_session_replaces_call`, `polls_with_the_right_to_one_feed_leave_subscriptions_to_another`,
`one_named_feed_leaves_half_of_the_reserved_subscriptions_to_the_others` and
`poll_uses_only_the_shares_of_the_feeds_of_its_caller`.
