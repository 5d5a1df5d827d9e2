# A late drop or seek undid later requests

**Found by.** A model's independent test of the clients.

**How it showed.** A paused store ran a `DropFeed` or `SeekFeed` with `request_ts` after a create, a new consumer and an
acknowledgement had been confirmed elsewhere. The feed was gone, or its checkpoint had moved back.

**Cause.** A drop was compared only with the creation, and a seek only with other seeks. A create of an existing feed
and an acknowledgement left no timestamp.

**Fix.** Every request that relies on a feed leaves one, and a drop or seek that is older is refused. A create that is
older than the record of a drop can be is refused too. The rule is in a new log command, so an old log replays as it was
applied.

**Other options.** An acknowledgement has no `request_ts`, and its position says nothing about its time while the
consumer is behind. So the leader dates it. A window of 250 ms for acknowledgements that count as concurrent
[refused slow seeks](seek-refused-with-zone-delay.md), and is gone.

**Cost.** Placement format 4. A create of an existing feed writes a log entry.

**Test.** `feeds::tests::late_requests` in torpor-placement.
