# Open: a sink waits for a minute after a Kafka leader has lost power

**Found by** a model's independent test of the clients, against mock brokers.

**Symptom.** The leader's packets are dropped, and another broker is elected. The sink acknowledges nothing for 61 to 64 s, as in 0.3.0 (54 s). With reset connections it takes 4 s.

**Cause,** by the code. The producing client keeps its connection, and its request waits for `socket.timeout.ms`. Only the metadata client learns of the new leader, and a slow request is no stall.

**Options.** None was built. Replacing the client [appends an old value last](replaced-client-appends-old-value-last.md) if the request was only slow. Resetting its connections, as for an
[unconfirmed session](unconfirmed-sink-appends-old-value-last.md), keeps the producer ID. But after outdated metadata, a replacement for a wrong broker can follow that reset, with the same wrong result. A minute of lag is the smaller harm.

**Test.** `kafka/sink_waits_for_silent_leader` is expected to fail.
