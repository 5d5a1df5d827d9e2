# A named feed's calls hung at a store with two stores between it and the members

**Found by.** A model's independent test of the core.

**How it showed.** The only links were b - a - c - members. At store b, writes and unnamed feeds worked. A consumer's start and
`AcknowledgeFeed` failed only after 18 s of their 20 s.

**Cause.** A store's placement request passed at most one proxy. The store did not count as isolated, so it did not end the calls.

**Fix.** After 400 ms without an answer, a store hedges these two requests as it does the history check before them. Store a relays
them through its own proxy, and they take 0.6 to 1.6 s. The leader treats a duplicate like a retry, which is sent after 250 ms anyway.
A relayed refusal such as `fenced` is returned too.

**Other options.** Ending the call when no member is reachable was not built: earlier rules of that kind ended calls at healthy stores.

**Cost.** A slow request is sent to the members and to up to twelve stores. In an outage the history check fails first, so that adds nothing.

**Limit.** A longer chain of stores is not covered. Nor are the other requests about named feeds, such as a create, a seek or a
progress report, which still time out at such a store.

**Test.** `tests/processes/core/named_feed_two_hops_from_placement.py`.
