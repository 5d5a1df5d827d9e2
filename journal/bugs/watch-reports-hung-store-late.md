# A watch reported a hung store after 7 s

**Found by** a model's independent test of the connectors.

**How it showed.** After SIGSTOP of its store, a view showed old rows as current for 6.7 to 7.0 s.

**Cause.** Only the store measures the lag. The client pinged after 5 s of silence, and waited 2 s.

**Fix.** It pings after 1 s, and the same test then gave 2.7 s. A shorter timeout would instead have ended more calls on slow links, each with new snapshots.

**Cost.** An idle call sends five times as many pings, one a second. It was not measured.

**Also fixed.** The store's refusal of a prefix of 5 MB repeats the prefix, which exceeded the client's limit on a response, and restarted the call for ever. The client
now refuses such a prefix itself.

**Test.** `watches/watch_reports_hung_store`.
