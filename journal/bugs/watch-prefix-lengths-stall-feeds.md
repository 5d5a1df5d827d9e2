# Prefixes of many lengths stalled other clients' feeds

**Found by** a model's independent test of roles and limits.

**How it showed.** One client watched 3,400 prefixes of different lengths, and committed two transactions of 4 KB keys. Another client's watch lagged by 8 s, and its feed by 4 s.

**Cause.** Each key was hashed once for each distinct length, under the mutex of all watches: 12 GB for each transaction.

**Fix.** A feed's prefixes are fixed, so they are sorted at its start, each with the index of its longest shorter prefix. A key takes one binary search, and a transaction visits each prefix
at most once. The lags were then 0.2 and 0.3 s. Repeated searches for the predecessor in a tree were rejected: prefixes that branch off at every length need one for each.

**Test.** `index_finds_the_same_prefixes_as_a_comparison_of_all_pairs` checks the answers, and `long_keys_are_not_compared_with_each_prefix_length` the time.
