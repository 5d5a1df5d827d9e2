# A seek beside a consumer always failed between distant zones

**Found by.** A model's independent test of [the fix for late seeks](late-drop-and-seek.md).

**How it showed.** With 180 ms between zones, 6 of 6 seeks beside an acknowledging consumer failed with `conflict`.

**Cause.** An acknowledgement that arrived over 250 ms after a request's timestamp marked the request as late. Each repetition
was as slow. The window also let a late seek undo 250 ms of acknowledgements.

**Fix.** Any later acknowledgement or consumer refuses a seek or a drop. The leader then defers those shards' consumers for up to
2 s. The router repeats the request with a new timestamp, after a remote caller has
[answered a PING](late-calls-without-request-ts.md). Safety depends on no duration. A caller that has set `request_ts` gets
`conflict` after a new consumer, and decides itself. That was `invalid_argument`, which no client repeated, so a consumer that
kept restarting would have refused every seek.

**Another option.** Fencing the consumers at the refusal needs no timer, but an abandoned drop would then end a running consumer.

**Cost.** A seek beside a consumer usually takes a second timestamp: 3.2 to 7.0 s in all for a Python program with 200 ms between
zones. An abandoned one delays acknowledgements by 2 s.

**Test.** `tests/processes/timing/seek_refused_with_zone_delay.py`, `refused_drop_defers_acknowledgements_until_its_repetition_or_briefly`
and `test_slow_seek_is_refused_after_a_new_consumer_and_repeated`.
