# A deletion never passed a hot value of 1 MB

**Found by.** A model's independent test of the fixes for late requests.

**How it showed.** On loopback, with 100,000 small keys and one value of 1 MB that was overwritten 50 times a second, `delete --prefix`
had no result after 30 s. 26897c9 took 1.6 s. With 1,000 small keys it did not show, nor did it for `import`.

**Cause.** A key that was deleted and created again must remain, so the deletion needs the key's history since its start. The leader
examines only about 60 such versions. The caller read a longer history from a feed, with all values. Whenever it had finished, the
new history was again too long for the leader.

**Fix.** A replica steps through the history on a read thread, and returns only the oldest timestamp that it reached. That replaces both
the feed and the scans at earlier timestamps. If the leader still refuses twice, the read runs while the keys are reserved, so that no
history is added. The same run now takes 2.2 s. A failed history condition no longer stores the value in its retry record, and the
leader's examination now respects the collection points of key ranges.

**An option that lost,** by argument. A higher limit at the leader blocks its worker for longer, and only moves the threshold.

**Tests.** `tests/processes/bulk/large_hot_value.py`, `delete_at_the_start_of_a_history_of_several_pages_is_found`, and the last case of
`distant_deletion_passes_hot_keys_and_delays_their_writers_by_few_round_trips`.
