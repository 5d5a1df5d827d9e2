# A bounded scan waited for its timeout although it had its page

**Found by** a model's independent test of [the search for a later snapshot](bounded-read-gets-too-old.md).

**Symptom.** The nearest store was cut off, and the second region of the page had no majority. A scan of 0.4 s took all of its timeout.

**Cause.** The later snapshot came from the first region, and no replica of the second could serve it. That optional read had the rest of the timeout.

**Fix.** It gets twice the duration of the first read of that page, plus 1 s. If it fails, the scan returns the page that it has.

A page is filled for a quarter of its timeout, so the new one could then end before the second region, and leave the next page a snapshot that no replica serves. So a replacement, also the fresh one, is filled for its
whole timeout, unless the first page had itself run out of time. That case comes from reading the code. It was first suspected of the failures of [another bug](bounded-scan-chooses-unavailable-snapshot.md).

**Cost.** In that outage, a scan with further pages takes about 1.5 s longer, once in 10 s for each client.

**Test.** `operations/bounded_scan_waits_for_its_timeout`.
