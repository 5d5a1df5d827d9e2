# The shipped checker expected a deleted key to expire

**Found by.** A model's independent test of the core's protocols.

**How it showed.** `torpor-faults check` failed a healthy cluster: absent keys had "outlasted" their deadlines.

**Cause.** It gave every key of a commit with a TTL a deadline, also a deleted one.

**Fix.** Only a put gets a deadline. An expiry after a deletion is now a violation, which it was not before.

**Test.** `only_a_put_with_a_ttl_must_expire`.
