# Recorded limits of security and scale

Each was compared with the promises and the code. None got a change.

| Limit | Why it stays |
| --- | --- |
| Any authenticated client can overload a store | Quotas would be a feature. The promise is that waiting clients share a store evenly and that the feed stays fresh, which the overload scenarios test |
| No revocation list, and no encryption on disk | Both would be features, and the manual says that they are missing. Replacing the authority ends every connection of an old certificate |
| Without TLS, every caller has every right | A node refuses that off loopback unless it is given `--insecure` |
| Nodes trust each other's messages, and only the entry node checks a forwarded request | The fault model excludes nodes that lie. A node's certificate may speak the peer protocol, so a second check could not contain it |
| A client that is limited to prefixes learns a region's leader, log index and lock count | It needs the leader to route, and region boundaries do not follow prefixes. It learns no key and no value, and the manual lists the rest |
| A future `first_try_ms` keeps a retry record for longer | The retry window is promised from that time on. Dropping the record sooner would execute a resend twice, and refusing the commit would let a wrong clock stop a write. A record costs less space than the same writer can take with a row |
| `torpor init` had not created 6,200,000 regions on 930 stores after 70 s | The run's own time limit ended it while it was making progress, and a second run completes an interrupted one. No duration is promised. It has not been repeated at that size |
| One load machine completed almost nothing for 20 s, at 91% CPU | It was seen once, on separate machines, and not in the next run. Requests that [restarted for ever on a slow link](bugs/slow-link-feed-livelock.md) fit the symptom and are fixed, but that is a guess |
