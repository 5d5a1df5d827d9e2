# Open: a second restart of every node ends a feed that has just passed a long outage

**Found by** the simulator, with seed 94012141 at 71c55373.

**Symptom.** With a retention of 5 s, a feed at 32.1 s ended with `too_old`, after a restart of every node at 34.5 s.

**Cause,** as read from its trace. An earlier outage had lasted from 11.4 to 28.3 s. The feed's last committed bound was for 11.0 s, so its digest still began
there, and it had requested a hold for that. But a hold reaches at most 15 s beyond the retention, and that limit counts the outage, in which nothing was written.

**Not fixed.** Version 6 allows one more retention, which by these numbers would have sufficed, but a longer outage would not be covered. Leaving outages out of the
limit should fix it, and holds no more data. It changes how members apply a collection, so it needs version 6, and it was not built. No test forces the case.
