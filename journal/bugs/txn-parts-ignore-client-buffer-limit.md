# Transaction parts did not count toward the Rust client's buffer

**Found by.** A model's independent test of the feeds.

**Symptom.** With a paused reader, `torpor feed --old-values --max-txn-bytes` held 989 MiB for one transaction.

**Cause.** A wildcard arm counted `FeedEvent::TxnPart` as empty.

**Fix.** `FeedEvent::count_bytes` is exhaustive, and the server uses it too. The script now shows 189 MiB. A related case was
found by reading: each region of a transaction sent 4 MiB of old values, which all waited in the order buffer. A feed that
divides transactions now keeps 8 MiB of them, and reads the others again.

**Test.** `parts_add_up_to_the_transaction_and_only_the_last_is_a_txn`, and
`old_values_of_a_transaction_over_many_regions_are_kept_only_up_to_the_limit`.
