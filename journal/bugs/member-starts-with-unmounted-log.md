# A placement member started on an empty log directory

A model's independent test of the operator's procedures left `log/` empty, as a missing mount does. One member gave up its ID, and three
served an empty state until a store objected.

The start checked only that the directory exists, and a member has no second seal to compare. A node that has served now needs the log's
MANIFEST. That also covers a store of 0.1.0, which has no seals. The test is `operations/member_starts_with_unmounted_log.py`.
