# One consumer locked out the other named feeds

## Found

By a model's independent test of roles and limits. The holder of one feed opened 3,300 `Feed` calls with the same `session`, and the consumer of
another named feed then got no event.

## Cause

Calls with one session do not fence each other, and each took one of the 1,024 subscriptions that a store reserves for named feeds.

## Fix

A store keeps one call for each shard and session. A new one drops the feed of the earlier one at once, also if its client does not read. That
call ends with `unavailable` and not `fenced`, since a delayed request can replace a later one, whose client must then reconnect.

A limit on the subscriptions with equal ranges was rejected: a poll names no feed, and two feeds can have the same ranges.

## Not covered

The Rust and Python clients poll the stores themselves, and a store cannot tell which feed a poll is for. So a caller with the right to one
named feed that sends such polls can still take the reserved capacity.

## Test

`limits/resumed_session_replaces_call`.
