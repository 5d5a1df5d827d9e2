# Finding the region that is late

**Problem.** An operator needs the region that holds the resolved timestamp back. A store with a million hibernated
replicas cannot visit them to find it, and the answer matters most when the placement service or a majority is down.

## Finding the slowest replica

| Option | Cost per round | Verdict |
| --- | --- | --- |
| Visit every replica now and then | The replica count | Breaks the silence of idle regions. Not built. |
| A queue ordered by resolved timestamp | Follows change, and exact | Needs an entry for every replica that loses its leader, beside the set of doubts. Not built. |
| Awake replicas, 16 regions of the slowest session, the next 256 doubts, and the previous result | Awake count + 273 per worker | Chosen |

The result is a sample: a replica that has stalled among n doubts is found within n/256 rounds, and then kept. It can
understate the lag of a healthy store by about a round. The lag uses no wall clock: it is the distance to the round's
timestamp, plus the time since that arrived.

## Wrong guess: asking the workers for the details

`status` first fetched the late region's descriptor and replica states from the workers. With 2 million regions on an
overloaded machine, elections kept the workers busy, and it took 1.6 s: a late region is exactly when workers are slow.
Now the control keeps the descriptor, and the replicas get 100 ms to correct the store's view.

## Measured

One run each, on a 32-core machine with a load average of 60 to 120 from other work.

| Case | Result |
| --- | --- |
| `status`, 2 million regions on 6 stores, 5 calls | 12 to 15 ms |
| The same just after creation, while regions were late, 3 calls | 154 to 163 ms |
| `/status.json` in those two cases (66 KB) | 5 to 17 ms; 340 to 600 ms |
| `status` and `region` without any placement member, 60,000 regions | 1.6 s and 2.6 s, nearly all timeouts |
| `region` without any placement member, 2 million regions | 4.2 s |
| Log lines when a store with 20,000 leaders is killed | 2 on each other store, none on the members |

The cost of the request histograms (one clock read and one observation per request) was not measured by itself.

## The status page

The directory's pages give 1,024 equal spans without visiting regions. Stores list only their awake leaders, with applied
indexes, and the serving node takes differences. So a store keeps no rates, and does nothing while no page is open.
