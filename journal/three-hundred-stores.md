# Remora's full load on 300 stores

**Question for separate machines:** do 300 two-core stores with 2 million regions serve 99.9% of the Remora mix at 550,000/s from 360 cold clients, with a lag of at most
3 s, through the loss and return of a store, the timestamp leader and a zone? Does a history pass its check through a power loss of every node? No smaller cluster has that many
connections, feeds, hot regions and decisions. The [rehearsal](rehearsal.md#with-the-collapse-fixed) has passed.

## The first run (commit 2bb1dbde)

**No: it served 98.17%, and the lag reached 6.1 s.** No answer was wrong. The history, with 11,788 acknowledged transactions, passed its check through the power loss of every store and then every member.

The three members had 8 cores, and the 90 load machines 4. Settings were the defaults, and the data was 1 GB of cold rows and 3 million hot ones. `init` took 12 s. The load began at its full rate,
before the scheduler had seen a hot region, and lasted 195 s. Latencies are medians over the seconds. The store figures are the median store's.

| Seconds | Period | Served | Read p50, p99, ms | Transaction p50, p99 | Worst lag, s | Round trip p50, p99, ms | Store's CPU, %; packets/s | Busiest member's packets/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 to 86 | About 6,000 moves | 99.23% | 59, 1,241 | 119, 2,777 | 2.3 | 3.3, 41 | 75; 7,450 | 9,800 |
| 86 to 98 | A store is paused | 99.76% | 32, 393 | 87, 1,786 | 1.0 | 2.8, 32 | 69; 6,960 | 10,800 |
| 98 to 112 | It has resumed | 99.85% | 29, 324 | 77, 1,085 | 0.9 | 2.8, 30 | 67; 6,820 | 8,800 |
| 112 to 122 | The timestamp leader is killed | 99.87% | 28, 316 | 79, 1,212 | 1.1 | 2.7, 30 | 67; 6,840 | 13,600 |
| 122 to 133 | It has restarted | 99.82% | 32, 377 | 86, 1,384 | 1.1 | 2.9, 35 | 70; 7,000 | 10,400 |
| 133 to 162 | A zone is cut off | 95.1% | 317, 6,816 | 485, 6,914 | **6.1** | 3.6, 45 | Survivors: 89; 8,800 | 11,600 |
| 162 to 195 | It returns | 95.6% | 98, 5,145 | 155, 6,783 | **3.9** | 3.4, 50 | 77; 7,310 | 11,400 |

The cut and the return each took 5 to 7 s to reach all machines. At this size, the first packet between two machines that have been silent for 30 s can take seconds.

- **The survivors of a zone were all saturated,** not only the hottest: nine of ten were over 80% busy. 59 of 200 refused over 100 requests a second. Nothing collapsed, and 500,000 a second were served throughout.
- **Trouble created work.** Each survivor redialed its silent links to the lost zone 470 times a second, and repeated each SYN once: 11% of its packets. A coordinator has a link to nearly every store, so 30 stores had hidden this.
  Every feed consumer also polled both remaining zones, which took 850 writes a second from each store instead of 360.
- **The admission windows limited stores that had CPU time left.** The hottest leader stopped at 1,800 commits a second, which is a quarter of its window for each 100 ms of latency.
- Both lags above 3 s were at locks and elections of stores that were 95 to 99% busy. The return also changed the timestamp leader.
- In the calm periods, the errors were refusals at contended keys. At 500 to 1,000 a second, those alone use up the allowance of 550.
- After the power loss, the recorder's feed was current again after 16 s. But 50 s after the restart, 158 stores were still catching up, and about 20 had a replica that lagged by over 3 s, at 15% CPU. **This was not examined.**

## The second run

Two findings are fixed. A silent link that nothing waits for is redialed every 4 s (2a9671bf), and the windows shrink from 20 ms of queue delay instead of 8 (3f83642c).

**Question for separate machines:** do the survivors of a zone then have CPU time left, and does the lag stay under 3 s? Only 100 lost stores cause those dials.

**No (commit fc9d00f2): it served 95.72%, and the lag reached 10.2 s.** No answer was wrong, and the history passed again. The commands were the same, but these machines were
slower: hosts stole 11% of the median store's CPU time instead of 4%, and up to 70%. So the two runs neither show what the fixes gain, nor exclude a regression.
A later commit lets the windows shrink only to half, instead of a quarter. It has not run on separate machines.

| Seconds | Period | Served | Read p50, p99, ms | Transaction p50, p99 | Worst lag, s | Round trip p50, p99, ms | Store's CPU, %; packets/s | Busiest member's packets/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 to 82 | About 4,300 moves | 98.11% | 117, 1,847 | 194, 3,867 | **5.0** | 5.5, 107 | 80; 7,450 | 10,100 |
| 82 to 94 | A store is paused | 99.44% | 99, 1,319 | 173, 3,383 | 2.0 | 4.7, 58 | 81; 7,640 | 9,500 |
| 94 to 108 | It has resumed | 99.57% | 82, 766 | 154, 2,458 | 2.0 | 4.8, 55 | 80; 7,390 | 8,900 |
| 108 to 118 | The timestamp leader is killed | 99.52% | 85, 879 | 166, 2,843 | 2.5 | 5.4, 78 | 79; 7,240 | 12,700 |
| 118 to 131 | It has restarted | 99.61% | 72, 918 | 139, 2,851 | 2.1 | 5.0, 91 | 78; 7,570 | 9,000 |
| 131 to 160 | A zone is cut off | 93.9% | 614, 7,406 | 819, 7,471 | **3.2** | 5.5, 78 | Survivors: 89; 8,200 | 13,600 |
| 160 to 195 | It returns | 86.3% | 492, 8,356 | 1,491, 9,044 | **10.2** | 7.0, 113 | 84; 7,720 | 12,800 |

- A survivor still dialed 275 times a second, instead of 470. What keeps those links in demand was not found.
- **The zone's return made the placement service unstable for 11 s.** One member sent 22,000 packets a second, which is these machines' limit, and it saw seven new leaders. Stores then lacked timestamps, and suspected each other 3,500 times a second.
  The first run had a peak of 18,000 over 10 s, and one change of the leader. The source of those packets was not traced.
- The lag also passed 3 s without a fault: for 14 s after the load's start, while the hot regions were still where `init` had put them, and once for 4 s.

## What is missing, in the order of the expected gain

1. **Headroom.** A store sends 3.7 packets for each operation, and a zone's loss needs about a fifth of them gone. Of a store's 6,900 a second, about 2,300 go to stores, 2,000 to clients and 360 to feeds, and 2,000 are bare acknowledgements.
2. Bound a member's packets while a zone is down and when it returns, when they double.
3. Shorter turns at contended keys, which fail 0.1 to 0.5% of all operations without any fault.
4. Faster relief after a cold start. Gathering the hot regions takes over a minute, and saves only a tenth of the packets.

The rehearsal had passed once, on fast machines, and not in the three clusters that [its entry](rehearsal.md#before-the-run-with-300-stores) asks for. It predicted the calm periods, but has a tenth of the links to a lost zone.

## 900 stores of one core

[`predict.py`](../deploy/machines/predict.py) counts a store's writes by destination. Its constants come from the run with 75 stores. It was written after the first run with 300, but takes nothing from it.

| Stores | Predicted packets/s; cores | Measured, without a fault |
| --- | --- | --- |
| 21 | 6,000; 1.22 | 5,150 to 5,480; 1.28 |
| 30, with the rehearsal's skew | 6,020; 1.22 | 5,060; 1.28 |
| 75 | 6,110; 1.24 | 6,110; 1.25 (the calibration) |
| 300 | 6,580; 1.32 | 6,820; 1.35. On the slower machines: 7,390; 1.60 |
| 900, at the same 550,000/s | 3,570; 0.81 | Not run |

It is within 4% of the first run with 300 stores, 11 and 18% below the second, and up to 19% too high in small clusters, probably because a coordinator's links are its neighbors' there. **So 900 one-core stores would not carry the load.** A third of the load needs over half
of the packets, since busy links and feeds write by the tick. The median store would be 81% busy, which is above the 75% that left the 300 stores at 99.2%. The hottest region does not shrink either: its leader needed 1.4 to 1.7 cores. A
store's failure is not the limit: it has a third of the elections, and [930 stores](large-clusters.md#930-stores) lagged by 1.1 s at a light load.
