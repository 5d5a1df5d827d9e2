# A Rust feed with a round trip above 0.5 s never started

**Found by** a model's independent test of the clients. 0.1.0 has it too.

**How it showed.** Behind a proxy with a round trip of 0.55 s, `get` worked, but `torpor feed` printed nothing and reported no error.

**Cause.** The first poll of a subscription had a fixed timeout of 500 ms, so each was abandoned before its answer.

**Fix.** The feed keeps listening for an abandoned handshake. A late answer doubles the timeout at that store, up to 4 s, and any prompt answer resets it.

**Other option.** Doubling it after every timeout would leave a feed waiting for seconds on a lost handshake when a partition ends.

**Test.** `feed_starts_with_a_round_trip_above_the_handshake_timeout`, at 0.55 and 1.1 s.
