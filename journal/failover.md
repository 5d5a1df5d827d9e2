# Failover lag

The target is a worst resolved lag of 1.5 s while a store fails, and the promise is 3 s. This entry records where the
time goes, and what the work between two commits changed at high load. It changed little.

## Where the time goes

**This is simulated time**, from one idle region whose leader's store is paused, with no other fault nearby:
`torpor-sim replay --seed 205 --region 1 --verbose --from 35.8 --until 37`. A later simulator may draw other faults for
that seed. A message takes about 1 ms. The simulator has no CPU cost, so thousands of simultaneous elections add nothing.

| Stage | Ends when | At, s | Takes, ms |
| --- | --- | --- | --- |
| | The old leader's last round gives the last resolved timestamp | 35.977 | |
| Age at the fault | The store is paused | 36.037 | 60 |
| Detection | Both followers' stores suspect it, and one sends a pre-vote request | 36.769 | 732 |
| Election | The candidate leads | 36.796 | 27 |
| First commit | The leader has the acknowledgement of its first entry, and of its claim | 36.838 | 42 |
| Check round | The follower has the claim with its indexes, and the resolved timestamp 36.829 | 36.847 | 9 |
| Feed | The frame reaches the consumer | 36.848 | 1 |

Of 871 ms, 792 are the leader timeout of 750 ms and the exchange of suspicions. Real processes at 5,500 operations/s gave
831 ms, so at light load only a shorter timeout would gain much.

## 330c77f against c7e5a50

`torpor bench scenario failover --fault pause`, 20,000 replicas per store, on a quiet 32-core machine. The commits ran
alternately, three times each, and each with its own load generator. No run had a violation.

| Workload, stores, operations/s | Commit | Worst lag, ms | Served, % | Elections |
| --- | --- | --- | --- | --- |
| Simple, 3, 400,000 | 330c77f | 1,204, 1,065, 1,028 | 100, 100, 100 | 10,716, 10,821, 10,770 |
| | c7e5a50 | 1,098, 1,073, 1,065 | 99.1, 98.9, 98.8 | 11,036, 11,364, 11,211 |
| Remora, 3, 40,000 | 330c77f | 1,917, 2,310, 2,785 | 100, 96, 94 | 16,677, 16,788, 30,107 |
| | c7e5a50 | 1,753, 1,352, 3,637 | 94, 96, 85 | 17,216, 9,851, 28,059 |
| Remora, 6, 40,000 | 330c77f | 918, 913, 827 | 100, 100, 100 | 10,336, 10,732, 10,787 |
| | c7e5a50 | 938, 868, 885 | 100, 100, 100 | 10,661, 10,777, 11,003 |

The ranges of the lag overlap in every case, so **no gain is shown**. On three stores the Remora mix's median fell from
2,310 to 1,753 ms, but the worst run is the newer commit's. Its unserved operations were all refused as overloaded.

Transaction p99 in ms for each second, in the run with the highest value. The store stops at 5 s and resumes at 9 s.

| Case | Commit | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Simple, 3 | 330c77f | 82 | 819 | 1,171 | 163 | 110 | 104 | 50 | 21 | 41 | 37 | 23 |
| | c7e5a50 | 84 | 922 | 1,303 | 504 | 30 | 70 | 115 | 156 | 60 | 167 | 125 |
| Remora, 3 | 330c77f | 13 | 827 | 573 | 11 | 11 | 881 | 1,737 | 2,753 | 3,785 | 4,489 | 6,291 |
| | c7e5a50 | 12 | 930 | 1,016 | 26 | 24 | 762 | 1,909 | 2,916 | 3,850 | 3,932 | 639 |
| Remora, 6 | 330c77f | 15 | 872 | 758 | 26 | 14 | 199 | 16 | 15 | 15 | 15 | 18 |
| | c7e5a50 | 14 | 819 | 778 | 52 | 12 | 129 | 287 | 762 | 1,442 | 2,089 | 3,441 |

- **The store's return costs more than its loss.** During the pause no run's lag passed 1,204 ms. In the worst run it
  was 967, 1,942, 2,933 and 3,637 ms in the four seconds after the resumption. Only 6,667 regions had lost their leader,
  and that run counted 28,059 elections. The cause has not been traced.
- On three stores, the Remora mix's p99 was still rising at the end of all three runs of 330c77f. With c7e5a50 it was
  normal 3 s and 2 s after the resumption in two runs, and falling in the third.
- On six stores, p99 rose to 3.4 s after the resumption in two runs of c7e5a50, and in none of 330c77f.

## Ten minutes without a fault

The aim was to show no election at capacity. The rate of 80,000 operations/s of the Remora mix, on six stores and 40,000
regions, came from one run of 15 s that served 99.96%. That was a wrong guess. At bd2c0ed, the median second's
transaction p99 was already 6.3 s in the first 30 s, and between 5 and 11 s in every later interval. 92.6% of
operations were served, and 735,728 failed on conflicts. The servers and the generator used about 21 of 32 cores.

The run counted 63,623 elections, and no violation. The lag reached 2,523 ms between 330 and 360 s, and at most 422 ms
elsewhere. The elections were not recorded over time, so it is only a guess that they belong to that interval. The cores
waited 222 s in total for their host, against at most 7 s in each shorter run, so a stall of the machine is not excluded.

## Proving that an isolation took effect

The scenario's test required a lag above 500 ms, and failed on a quiet machine once `leader_timeout` was 400 ms. In 20 runs, four
at a time on four cores, the lag was 449 to 672 ms, and 4 runs were below 500. Each elected 33 leaders, so the isolation always
worked. Four runs without a fault lagged up to 326 ms, which leaves no safe threshold.

The count of elections depends on who led before the fault. The test instead requires that the two other stores lead all 100
regions. Without the fault they lead 67.
