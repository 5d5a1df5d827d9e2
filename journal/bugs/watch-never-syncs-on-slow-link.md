# A watch never completed its snapshot on a slow link

**Found by** a model's independent test of the [fix for hung stores](watch-reports-hung-store-late.md), which had caused it.

**How it showed.** At 100 kbit/s, a watch of 350 rows of 1 KB printed only `stalled` for 75 s. Release 0.3.0 needed about 30 s.

**Cause.** hyper counts only whole frames as activity, and one of 16 KiB takes over the ping interval of 1 s below 130 kbit/s. The ping's answer then
waited behind the snapshot for longer than its timeout of 2 s, in every call.

**Fix.** hyper still sends the pings, but the client applies the timeout: a call ends when its socket has received no byte for 3 s. It counts below
TLS, whose records are as large as the frames.

**Rejected.** A read timeout on the socket. hyper also counts a buffered frame as activity when the application takes it, so a slow reader sends no ping,
and its socket is silent although the store is healthy. The timer therefore starts again after each delivered response.

**Still true.** A plain gRPC client has only its library's keepalive, so the manual recommends the short interval only for fast links.

**Test.** `watches/watch_syncs_on_slow_link`, beside `watches/watch_reports_hung_store`.
