# A bounded read got `too_old`

**Found by.** A model's independent test of the placement service.

**How it showed.** With `max_staleness` above the retention and one store cut off, 10 of 10 scans and multi-key gets failed, while
fresh ones succeeded.

**Cause.** The cut-off store chose its stalled resolved timestamp as the snapshot. Its own GC safe point had stalled too, but the
stores of the other regions had collected that history.

**Fix.** After `too_old`, the router repeats a bounded read with a fresh snapshot. A later page of a scan cannot do that. So a scan
with more pages, whose snapshot is over 3 s old, first tries for 1 s to get a fresh one, and otherwise keeps its page.

A second independent test found that every scan with a limit then waited for that second in an outage of the placement service.
The try now lasts 200 ms, and after a failure the router makes none for 10 s. If a fresh page took longer, a later page still got `too_old`.

So the scan now also asks each replica of its first region for a bounded snapshot, for up to 1 s, and reads the page again at one that is over 3 s newer. That needs no leader and no
placement service. In an outage of that service, all replicas answer at once, so it costs one round trip between zones in 10 s. The old snapshot remains only if no replica has
offered a later one.

**Other options.** The store cannot refuse such a snapshot itself, since it does not know the retention, and a feed's hold can end
while it is cut off.

**Test.** `tests/processes/operations/bounded_read_gets_too_old.py` and `later_page_of_bounded_scan_gets_too_old.py`.
