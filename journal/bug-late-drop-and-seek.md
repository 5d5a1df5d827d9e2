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
consumer is behind. So the leader dates it. Comparing that date exactly would refuse most seeks beside a busy consumer,
so one within 250 ms counts as concurrent. The clients repeat a refused drop or seek with a new timestamp, since they
are still waiting.

**Cost.** Placement format 4. A create of an existing feed writes a log entry. A gRPC program whose seek or drop takes
over 250 ms beside an acknowledging consumer gets `conflict`.

**Still open.** A model's independent test of the fix showed that cost in Python too: with 180 ms between zones, 6 of 6 seeks beside an
acknowledging consumer failed, since each repetition is as slow (`tests/processes/timing/seek_refused_with_zone_delay.py`). A longer window
would let a late seek undo more acknowledgements. Fencing the consumers in a first request, and moving them in a second, is untried.

**Test.** `feeds::tests::late_requests` in torpor-placement, and
`test_slow_seek_is_refused_after_an_acknowledgement_and_repeated`.
