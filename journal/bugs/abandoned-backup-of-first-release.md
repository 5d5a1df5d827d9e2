# An abandoned backup or checkpoint of 0.1.0 was accepted

**Found by** a model's independent test of the operator's tools.

**Symptom.** Under 0.1.0, copy the stopped nodes, write a key and back up. Roll every node back, and start this version. `backup` added an increment,
so the directory held a key that the cluster lacked.

**Cause.** A position without a timeline was accepted in an outage if it was the first timestamp of a millisecond, which stood for a user's `--until`
time. Later versions issue no such timestamp, but 0.1.0 usually does, and only its positions lack a timeline.

**Fix.** The exemption is gone. No valid position needs it: 0.1.0 runs only with members of its own protocol, which record no outage, and it emits a
checkpoint only once the resolved timestamp has passed it. So each precedes the first outage of its history.

**Cost.** A Rust program that builds a `Checkpoint` from a time in an outage is refused. `FeedStart::After` takes such a time.

**Test.** `timestamp_in_an_outage_is_refused_without_a_later_timeline`, which had expected the exemption.
