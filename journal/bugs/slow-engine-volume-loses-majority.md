# A slow engine volume stopped writes while another store was down

A model's independent test of the engine's watchdog killed one store, and delayed each sync of another's separate `engine/` volume by 8 s.
Then 5 of 43 puts timed out, where 0.1.0 failed none of 145.

The [watchdog](hung-engine-disk-blocks-writes.md) reported a stall for its own probe's sync alone. A stalled store counts toward no
majority, although this one had a fast log and a nearly empty write buffer.

An overdue probe now counts only while writes queue behind a flush. With that, 0 of 152 puts failed, and with a frozen volume 36 of 36
still succeeded. The test is `recovery/slow_engine_volume_loses_majority.py`.

The cost is that an idle store's hung engine volume shows only once writes fill its buffer.

A store with such a backlog still counted toward no majority, also where there was no other. It now has a health of its own, in which it
leads nothing but follows, until its buffer reaches 90% of the size at which a worker would block. Its congestion holds back its neighbors' bulk
writes only while they suspect a second store, since it would otherwise block them as in the first bug. The test is `recovery/flush_backlog_keeps_majority.py`.
