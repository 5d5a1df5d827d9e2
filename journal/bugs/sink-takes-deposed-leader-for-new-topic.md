# A sink took a deposed leader for a new topic

**Found by** a model's independent test of [the check of end offsets](sink-leaves-resolved-record-in-new-topic.md), against mock brokers without leader epochs.

**Symptom.** A leader was cut off from the other brokers, but not from its clients. 9 of 12 sinks exited, and advised to create the complete topic again.

**Cause.** Three low end offsets counted as a loss, whichever broker had sent them.

**Fix.** A low answer is repeated with a new client, which also names the broker. It counts only if that broker has acknowledged the last batch, or if the offset has risen. A deposed leader can do neither. Any other low
answer withholds the resolved records, with a notice.

**Options.** The writing client knows the right leader, but a blocked query would keep it and its records alive after a fence, and outdated metadata can mislead it too.

**Cost.** A sink without changes does not exit at an idle new topic with another leader. It writes nothing, says so every 10 s, and exits at its next change. Resolved records wait while every client that the sink asks is directed
to the deposed leader.

**Test.** `kafka/sink_takes_deposed_leader_for_new_topic`.
