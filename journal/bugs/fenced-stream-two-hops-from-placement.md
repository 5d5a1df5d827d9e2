# Open: a fenced stream continues two hops from the placement service

**Found by** a model's independent test of the fix for a consumer's start at such a store. It is no regression.

**How it shows.** At a store that reaches the members only through two other stores, a fenced consumer's stream still ran 25 s later, in 3 of 3 runs. `auto_ack` acknowledged nothing there.

**Cause.** A stream learns of its fence from its progress report, which takes at most one proxy. The timeout of an automatic acknowledgement, 500 ms, precedes its first hedge.

**Fix.** None was tried. Hedging a report after a timeout, at a limited rate, may do.

**Test.** `core/fenced_stream_two_hops_from_placement` is expected to fail.
