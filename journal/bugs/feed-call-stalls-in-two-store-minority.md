# A Feed call hung in a minority of two zones

**Found by.** A model's independent test of the clients.

**How it showed.** Two of six stores were cut off together. A feed at one of them got neither an event nor an error for
25 s.

**Cause.** One answer from another zone counted as proof that the store was not isolated.

**Fix.** Without a timestamp, all probed stores of one other zone must answer.

**Cost.** If the placement service and a store in each other zone are down together, a `Feed` call ends with
`unavailable` instead of waiting.

**Test.** `tests/processes/limits/feed_call_stalls_in_two_store_minority.py`.
