# Two feeds whose consumers shared a `request_ts` accepted each other's checkpoints

**Found by** a model's independent test of the clients.

**Symptom.** A gRPC caller dated the `Feed` calls of two feeds with one timestamp. An acknowledgement and a resumed call of one feed then accepted the other's checkpoint, which skipped a change.

**Cause.** The session is that timestamp, and both calls relied on it alone to identify the feed.

**Fix.** Both also compare the hash of the feed's name. The acknowledgement gets `fenced`, as with any other feed's checkpoint. The resumed call is checked like a first one.

**Cost.** None. A checkpoint of release 0.3.0 has no name, and [can still be accepted](twin-feeds-accept-each-others-checkpoints.md).

**Test.** `feeds/shared_request_ts_accepts_other_checkpoint`.
