# A fenced stream continued two hops from the placement service

**Found by** a model's independent test of the fix for a consumer's start at such a store. It is no regression.

**How it shows.** At a store that reaches the members only through two other stores, a fenced consumer's stream still ran 25 s later, in 3 of 3 runs. `auto_ack` acknowledged nothing there.

**Cause.** A stream learns of its fence from its progress report, which takes at most one proxy. The timeout of an automatic acknowledgement, 500 ms, precedes its first hedge.

**Fix.** A consumer delivers events only while a report that it sent in the last 5 s has succeeded. That holds at any number of hops. At a store, a
report that then fails ends the call with `unavailable`, so that its client moves on. A Rust feed waits. Reports are also hedged, so two hops still
give `fenced`, and automatic acknowledgements run beside the stream with a timeout of 3 s.

**Other options.** Hedging alone moves the bug to three hops. Ending the stream at the first failed report would end every stream in each outage of the
placement service. A limit on the delivered timestamps needs no clock, but lets a feed that is catching up continue.

**Cost.** A named feed that reads history stops after 5 s without the placement service.

**Tests.** `core/fenced_stream_two_hops_from_placement`, and `consumer_delivers_nothing_while_it_cannot_confirm_its_session`.
