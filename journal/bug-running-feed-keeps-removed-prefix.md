# A running feed keeps a prefix that its renewed certificate lacks (open)

**Found by** a model's independent test of the operator's tools.

**Symptom.** `torpor feed --prefix k` still delivers changes after its certificate is renewed for another prefix only.

**Cause,** inferred and not traced: the subscription outlives the replaced connection, and its polls are not checked against the new prefixes.

**Not fixed, and no fix was tried.** The earlier certificate stays valid, since there is no revocation list, so its holder could read those keys anyway.

**Test.** `tests/processes/clients/running_feed_keeps_removed_prefix.py`, an expected failure.
