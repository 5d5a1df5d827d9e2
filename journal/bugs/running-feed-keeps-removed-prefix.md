# A running feed kept a prefix that its renewed certificate lacked

**Found by** a model's independent test of the operator's tools.

**Symptom.** `torpor feed --prefix k` still delivered changes after its certificate was renewed for another prefix only.

**Cause.** Only the first poll of a subscription names its ranges, so only that one was checked. A later one needed just the
subscription's ID, on any connection.

**Fix.** The node that authorizes a poll replaces the ID with a hash of the ID and the caller's prefixes. With other prefixes the
poll finds no subscription, the consumer starts a new one, and that is checked. No store keeps any state for this.

**Options that lost.** Ranges in every poll can be 32 MiB. Tying a subscription to its connection would end it at each change between the
direct path and a proxy.

**Cost.** A feed whose prefixes change, but still allow it, subscribes again once.

**Tests.** `tests/processes/clients/running_feed_keeps_removed_prefix.py`, and
`later_poll_reaches_a_subscription_only_with_the_prefixes_of_the_first`.
