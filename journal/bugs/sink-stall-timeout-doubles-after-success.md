# Each stall of a sink lasted twice as long as the previous one

**Found by** a model's independent test of [the replacement of stalled clients](sink-stays-at-wrong-leader.md), against mock brokers.

**Symptom.** Three stalls lasted 18, 33 and 63 s, although each new client delivered at once.

**Cause.** The timeout doubled so that a slow batch would complete, and only a client that had lived for four timeouts reset it.

**Fix.** There is no timeout. A slow batch [is no stall](replaced-client-appends-old-value-last.md), so nothing needs to grow.

**Cost.** A broker that keeps refusing a batch sees a new producer ID about every 13 s.

**Test.** `kafka/sink_replaces_each_stalled_client`.
