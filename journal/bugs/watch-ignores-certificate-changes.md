# A watch kept the rights of a replaced certificate, and hung after an expiry

**Found by** a model's independent test of the connectors. Both had been fixed for feeds.

**How it showed.** After a renewal for another prefix, a watch still delivered the removed one, and could not add the granted one. After an expiry, it printed `stalled` and dialed for ever.

**Cause.** A watch has a connection of its own, outside the client's links. Nothing replaced it, and the error of the topology's refresh was discarded.

**Fix.** The call ends at the notification that also replaces the links, `Credentials::watch_principal`. After every third call, the watch refreshes the topology through the
links, and ends with their `permission_denied`. So [the rule for feeds](feed-hangs-after-certificate-expires.md) exists once.

**Test.** `watches/watch_follows_its_certificate`.
