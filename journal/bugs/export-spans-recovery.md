# An export or a backup across a recovery was not one snapshot

The design of the recovery recorded this as a limit, and the manual asked operators to discard such files. Pages from before the
loss could hold a transaction that later pages lacked, and the command succeeded.

Both now list the gaps after their last read. They fail if a gap over their keys starts below their timestamp and was recorded after
they began. A gap precedes every read of its regions, so one check at the end suffices. Refusing every read within a gap was rejected:
an operator needs those reads to find out what is missing. The cost is one request to the placement service, and one timestamp for
`export --at`.

Test: `export_that_spans_a_recovery_fails_and_a_later_one_succeeds`.
