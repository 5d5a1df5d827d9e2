# Catching up

## A slow link

A store that had missed 50 MB and returned over 20 Mbit/s had received 815 MB after 330 s, and was still behind. The
simulator's messages had no size, so it first needed a bandwidth limit. Its scripts miss 50 MB, return over 10 Mbit/s for
each connection, and go on writing 0.75 MB/s. On the old code none of the four caught up in 90 s, and the two whose counts
were kept had sent 475 and 498 MB. Now all take 19 to 44 s, and send at most 5% more than was written.

| Cause | Change | With only this one missing |
| --- | --- | --- |
| A chunk was requested again after at most 3.2 s, and the late answer was dropped. The window of 16 chunks takes longer | A late request is probed. The reply follows the chunk on its connection, so it arrives first only if the chunk is lost | Not measured |
| A chunk was dropped if the collection point had risen in transit, so one that was slower than that interval never counted | It is written unless the point has passed the offer's complete timestamp and the engine can hold newer versions. Below that, the chunk has every deletion that hides its versions | Three scripts never catch up: 190 to 319 MB |
| A leader sent up to 1 MB of entries again after every 300 ms without progress | Above 1 KB it sends an empty append, which is rejected only if entries are lost | Three never catch up: 1.2 to 6.2 GB queued |
| The export had no upper timestamp, so the log repeated the newer versions | The offer's newest commit is the bound | 3 to 19% more bytes |
| After an install, the leader went on offering newer snapshots, and probed with new entries | It resumes the log at once | 19% overhead in the worst script |

The second and third causes were not among the suspects. One suspect was innocent: with an upper timestamp, a leader that
drops its log costs another incremental pull of the same bytes. With no log at all, the overhead is below 1%.

A pull also ended with one late check of its source, which a saturated link can cause. One that has received data now
waits 10 s, unless another source offers or a snapshot needs a range. That change was made by argument.

Rejected: a timeout that adapts to the measured rate. It needs an estimate for each source, shared by the workers, and
still cannot tell a lost chunk from a slow one.
