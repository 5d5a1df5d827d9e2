# What the correctness fixes cost

## The first fixes

26897c9 and dadf6b5 ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Every
cluster had three stores and 20,000 regions. No run had a violation. This machine is slower than machine A of
[performance.md](performance-of-0.2.0.md#versions-and-machines), so only the comparison counts.

| `torpor bench` | Figure | 26897c9 | dadf6b5 |
| --- | --- | --- | --- |
| `--closed-loop 1024 --threads 6 --duration 8s` | Thousand operations/s | 123, 131, 135 | 132, 133, 133 |
| | Server CPU per operation, µs | 115, 110, 103 | 110, 105, 107 |
| | Failed requests | 309, 309, 320 | 317, 330, 317 |
| `--workload simple --driver unary --closed-loop 256 --threads 6 --duration 5s` | Thousand operations/s | 56, 56, 56 | 57, 57, 55 |
| `scenario failover --fault pause --rate 40000` | Worst lag, ms | 461, 461, 684 | 459, 457, 692 |
| | Failed requests | 0, 0, 0 | **6,216, 1,964**, 0 |

The failed requests of the failover were a regression. Three runs on a shared machine, at 40,000 and 55,000 operations/s, did not
reproduce it.

The first guess was wrong: that coordinators repeated their attempts in every failover. With that changed (7fc3668), six more
alternating runs gave:

| Figure | 26897c9 | After the change |
| --- | --- | --- |
| Worst lag, ms | 451 to 688 | 455 to 692 |
| Server CPU per operation, µs | 239 to 243 | 242 to 252 |
| Client CPU per operation, µs | 40.7 to 41.5 | 41.8 to 43.9 |
| Requests that the load thread did not send | 331, 0, 0, 0, 0, 0 | 15,553, 10,463, 13,488, 1,698, 0, 2,288 |
| Refused as `overloaded` | None | 23, 0, 10, 0, 0, 0 |

None failed in the second of the fault. On this machine the scenario's one load thread is at its limit, and the client's 4% more CPU
time takes it past that. Which fix costs those 4% was not measured.

## With replies that wait for every voter

The newest change on the write path is that [a reply waits for every voter, or for two placement members](bugs/snapshot-of-last-write.md).
26897c9 and ef7d62e ran alternately, three times each, on machine B, a new one of the same kind as above. Every cluster had three stores, and no run had a
violation. A cell lists its runs in order. A round of all commands took 150 s, in which the virtual CPUs together waited for the host for
13, 5 and 3 s with 26897c9, and 21, 28 and 3 s with ef7d62e. So the third pair is the least disturbed.

- **The median transaction of the Remora mix takes 1.3 to 1.9 ms longer** at up to 100,000 operations/s: 22% without a fault, and 25 to 42% over a run
  with a failover. The ranges do not overlap. One put at a time takes 0.1 ms longer. That fits the wait for every voter, but no fix was measured by itself.
- Server CPU per operation is 2 to 3% higher in the runs with a pause. The client's 4% from above did not show again.
- The simple mix lost no throughput here, but did [in a later series](#the-simple-mix-again).
- The worst lag of a pause has the same range, and that of a kill was 410 ms once, against at most 356.
- Beyond saturation, the Remora mix served 8% less by the medians, and its read p99 at 300,000 doubled. The third pair shows the opposite in both,
  so these runs do not separate a cost from the host's noise.

### The simple mix

On 1,000 regions, with the commands of [performance.md](performance-of-0.2.0.md#operations-per-core). No request failed.

| Load | Figure | 26897c9 | ef7d62e |
| --- | --- | --- | --- |
| Rust client, 4,096 in flight | Thousand operations/s | 481, 541, 530 | 518, 565, 547 |
| | Read p50, ms | 6.08, 5.98, 6.14 | 5.89, 5.47, 5.60 |
| | Read p99, ms | 23.8, 14.1, 14.7 | 12.9, 12.2, 12.9 |
| | Transaction p50, ms | 10.4, 10.1, 10.0 | 11.8, 10.6, 10.9 |
| | Transaction p99, ms | 26.5, 19.3, 20.0 | 21.1, 18.9, 20.5 |
| | Server CPU per operation, µs | 36.8, 31.4, 31.5 | 34.6, 30.9, 32.9 |
| | Client CPU per operation, µs | 10.8, 9.9, 10.1 | 10.5, 9.7, 10.1 |
| Unary gRPC, 256 in flight | Thousand operations/s | 51.9, 52.0, 55.3 | 52.7, 55.2, 55.1 |
| | Read p50, ms | 3.78, 3.57, 3.10 | 3.23, 2.88, 2.91 |
| | Read p99, ms | 7.87, 8.06, 8.03 | 7.65, 7.81, 7.68 |
| | Transaction p50, ms | 7.30, 6.40, 5.57 | 7.52, 6.02, 6.05 |
| | Transaction p99, ms | 14.6, 15.8, 16.1 | 16.6, 17.2, 17.0 |
| | Server CPU per operation, µs | 260, 283, 229 | 253, 236, 237 |
| One get at a time | p50, ms | 0.37, 0.37, 0.32 | 0.36, 0.33, 0.32 |
| | p99, ms | 0.75, 0.75, 0.65 | 0.76, 0.70, 0.67 |
| One put at a time | p50, ms | 1.16, 1.14, 1.12 | 1.39, 1.25, 1.19 |
| | p99, ms | 3.98, 4.77, 4.96 | 4.38, 4.19, 7.49 |
| | Server CPU per operation, ms | 2.97, 3.04, 2.81 | 3.84, 3.07, 3.35 |

### Failover

`torpor bench scenario failover --stores 3 --regions 20000 --rate 40000`. It reports no server CPU time after a kill.
The only error code was `not_sent`, and only with one load thread, at both commits.

| Options | Figure | 26897c9 | ef7d62e |
| --- | --- | --- | --- |
| `--fault pause` | Worst lag, ms | 465, 457, 465 | 680, 549, 696 |
| | `not_sent` | 0, 0, 0 | 496, 0, 0 |
| | Transaction p50, ms | 4.74, 4.64, 4.77 | 6.05, 6.50, 6.30 |
| | Transaction p99, ms | 85, 165, 147 | 279, 206, 115 |
| | Server CPU per operation, µs | 245, 240, 241 | 251, 245, 249 |
| | Client CPU per operation, µs | 40.6, 39.6, 39.9 | 40.0, 40.0, 40.3 |
| `--fault pause --threads 2` | Worst lag, ms | 696, 457, 467 | 455, 465, 549 |
| | `not_sent` | 0, 0, 0 | 0, 0, 0 |
| | Transaction p50, ms | 5.15, 5.06, 4.51 | 5.82, 6.85, 6.34 |
| | Transaction p99, ms | 212, 137, 201 | 122, 182, 245 |
| | Server CPU per operation, µs | 241, 241, 243 | 245, 249, 246 |
| | Client CPU per operation, µs | 41.3, 40.6, 39.8 | 39.2, 41.0, 40.6 |
| `--fault kill` | Worst lag, ms | 299, 356, 332 | 311, 313, 410 |
| | `not_sent` | 5,800, 252, 0 | 0, 0, 0 |
| | Transaction p50, ms | 4.67, 4.48, 3.87 | 6.34, 6.69, 6.24 |
| | Transaction p99, ms | 338, 226, 57 | 64, 66, 60 |
| | Client CPU per operation, µs | 41.7, 40.6, 37.8 | 38.8, 39.8, 39.5 |

A pause's worst lag exceeded 0.5 s in four of six runs, against one of six with 26897c9.

### The Remora mix on 2,000,000 regions

`scripts/measure-performance.sh many-regions`. Times are in ms.

| Offered | Commit | Served, 1,000/s | Read p50 | Read p99 | Transaction p50 | Transaction p99 | Lag p99 | Server CPU per operation, µs | Failed requests |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 50,000 | 26897c9 | 50 | 3.52, 3.50, 3.55 | 9.3, 9.9, 8.4 | 7.07, 7.71, 7.10 | 22, 27, 22 | 216, 309, 215 | 239, 222, 243 | 0 |
| | ef7d62e | 50 | 3.60, 3.65, 3.63 | 8.6, 8.7, 9.0 | 8.45, 8.64, 8.90 | 23, 24, 25 | 219, 216, 213 | 249, 244, 232 | 0 |
| 100,000 | 26897c9 | 100 | 4.01, 3.79, 4.08 | 11, 9.7, 11 | 8.00, 7.46, 8.03 | 24, 22, 24 | 229, 326, 241 | 144, 141, 148 | 0 |
| | ef7d62e | 100 | 5.06, 4.35, 3.95 | 18, 11, 10 | 12.4, 9.73, 8.90 | 44, 27, 25 | 251, 245, 251 | 147, 146, 151 | 0 |
| 150,000 | 26897c9 | 150 | 5.6, 5.3, 5.5 | 18, 15, 16 | 10.7, 10.5, 10.7 | 35, 33, 34 | 238, 340, 236 | 115, 112, 116 | 0 |
| | ef7d62e | 150 | 6.2, 5.9, 5.2 | 18, 16, 14 | 13.6, 13.3, 11.7 | 40, 37, 33 | 252, 241, 232 | 108, 112, 115 | 0 |
| 200,000 | 26897c9 | 200 | 10, 7.8, 9.1 | 134, 29, 27 | 19, 16, 17 | 155, 81, 58 | 295, 360, 261 | 95, 91, 95 | 0 |
| | ef7d62e | 200 | 8.9, 13, 6.7 | 34, 54, 33 | 18, 27, 15 | 65, 97, 58 | 350, 281, 264 | 83, 85, 87 | 0 |
| 300,000 | 26897c9 | 286, 296, 299 | 41, 31, 41 | 203, 115, 171 | 95, 94, 60 | 565, 391, 319 | 918, 610, 635 | 69, 63, 67 | 42,883, 16,285, 84 |
| | ef7d62e | 297, 285, 298 | 48, 83, 23 | 389, 358, 87 | 77, 155, 41 | 522, 860, 178 | 762, 926, 506 | 65, 67, 65 | 127, 68,981, 18 |
| 550,000 | 26897c9 | 382, 380, 366 | 216, 268, 264 | 623, 680, 659 | 324, 342, 360 | 1,229, 1,352, 1,327 | 950, 930, 987 | 53, 55, 58 | 804,978, 785,589, 851,673 |
| | ef7d62e | 349, 308, 385 | 226, 266, 205 | 811, 803, 569 | 375, 389, 371 | 1,417, 1,458, 1,286 | 1,065, 1,012, 954 | 57, 63, 55 | 918,429, 1,135,970, 756,630 |

## A later series

26897c9 and fe358fe ran `scripts/measure-performance.sh corners simple` in the same way, on machine C. A round took 60 s.

| | 26897c9 | fe358fe |
| --- | --- | --- |
| The virtual CPUs waited for the host, s | 0.8, 2.5, 43 | 2.6, 16, 36 |
| A TCP round trip between two threads, ms | 0.08, 0.08, 0.09 | 0.08, 0.10, 0.09 |

The host became busier from round to round, which favors 26897c9, as the first of each pair.

### The simple mix again

No request failed, and no run had a violation.

| Figure | 26897c9 | fe358fe |
| --- | --- | --- |
| Thousand operations/s | 579, 552, 374 | **483, 429, 361** |
| Read p50, ms | 5.57, 5.92, 8.51 | 6.08, 6.82, 7.90 |
| Read p99, ms | 13.1, 12.9, 18.7 | 14.1, 15.7, 18.7 |
| Transaction p50, ms | 9.6, 10.0, 15.7 | 12.4, 14.6, 17.8 |
| Transaction p99, ms | 17.9, 17.9, 28.0 | **31.9, 30.2, 56.1** |
| Server CPU per operation, µs | 31.5, 31.9, 37.6 | **37.7, 39.4, 40.8** |
| Client CPU per operation, µs | 9.9, 10.2, 12.4 | 10.9, 11.5, 12.2 |

**This contradicts the series with ef7d62e:** the pairs lost 17, 22 and 4% of their throughput, and the first was hardly disturbed.
The cause was not determined. It may be a commit between the two: febc1c3 changed the budget of `Batch` messages, and the
witness code changed too. Or followers may be late more often on this machine, so that more replies wait for the placement members.

### Corners

| Corner | Interface | Operations/s, 26897c9 | Operations/s, fe358fe | p50 in ms, 26897c9 | p50 in ms, fe358fe |
| --- | --- | --- | --- | --- | --- |
| One get at a time | Rust | 2,073, 2,036, 1,976 | 2,153, 1,779, 1,822 | 0.48, 0.49, 0.5 | 0.47, 0.55, 0.54 |
| | gRPC | 1,695, 1,617, 1,435 | 1,673, 1,567, 1,526 | 0.58, 0.6, 0.68 | 0.58, 0.62, 0.64 |
| | Command line | 85.2, 83.3, 64.6 | 84.3, 72.8, 73.9 | 11.8, 11.7, 15.6 | 11.8, 13.7, 13.3 |
| One put at a time | Rust | 824, 808, 757 | 797, 632, 632 | 1.19, 1.22, 1.3 | 1.24, 1.54, 1.56 |
| | gRPC | 721, 694, 596 | 693, 657, 574 | 1.36, 1.4, 1.64 | 1.39, 1.48, 1.7 |
| | Command line | 77.6, 72.3, 66.5 | 77.5, 64.1, 64.9 | 12.8, 13.9, 15.3 | 12.8, 15.5, 15.1 |
| Gets of one hot key | Rust | 253,492, 237,986, 229,609 | 251,991, 214,931, 215,080 | 1.95, 2.06, 2.16 | 1.97, 2.28, 2.3 |
| | gRPC | 29,644, 33,300, 29,320 | 32,929, 30,362, 31,930 | 16.8, 14.7, 16.7 | 15, 16.2, 15.5 |
| Puts of one hot key | Rust | 63,755, 81,814, 78,121 | 81,572, 71,070, 74,455 | 6.7, 6.12, 6.44 | 6.15, 7.08, 6.71 |
| | gRPC | 26,908, 28,253, 26,163 | 27,323, 25,134, 27,391 | 18.3, 17.5, 19.1 | 18.1, 19.7, 18 |
| Contended transfers | Rust | 534, 494, 464 | 454, 394, 403 | 40.3, 52.3, 60.6 | 64.6, 53.3, 63.6 |
| | gRPC | 462, 505, 471 | 462, 432, 445 | 52.6, 40, 45.9 | 44.8, 50.2, 38.7 |
| Transactions in 100 regions | Rust | 151, 155, 154 | 150, 144, 138 | 6.07, 6.32, 6.36 | 6.29, 6.82, 7.2 |
| | gRPC | 151, 153, 142 | 148, 132, 147 | 6.49, 6.46, 6.9 | 6.7, 7.51, 6.74 |
| | Command line | 52.2, 54.5, 42 | 48.9, 44.2, 44.7 | 18.9, 18.2, 23.5 | 20.2, 21.7, 22.1 |
| Puts of 1 MiB | Rust | 206, 360, 286 | 356, 306, 249 | 36, 21.4, 23 | 19.9, 20, 23.6 |
| | gRPC | 281, 342, 284 | 303, 302, 279 | 22.1, 18.8, 22.7 | 20.2, 20.5, 21.9 |
| | Command line | 48.5, 44.1, 43.4 | 46.5, 35.7, 40 | 20.1, 22.5, 22.6 | 21.3, 27.2, 25 |
| Gets of 1 MiB | Rust | 958, 852, 851 | 806, 727, 668 | 7.62, 8.92, 9.22 | 9.54, 10.7, 11.5 |
| | gRPC | 673, 683, 730 | 797, 713, 688 | 11.6, 11.3, 10.7 | 9.98, 11.2, 11.8 |
| | Command line | 61.3, 59.7, 60.3 | 58.7, 50.2, 48.2 | 15.9, 16.3, 16.2 | 16.6, 20, 20.8 |
| Gets from many small clients | Rust | 59,128, 53,960, 48,057 | 55,508, 51,322, 47,294 | 1.51, 1.67, 1.86 | 1.62, 1.75, 1.86 |
| | gRPC | 42,568, 43,457, 39,738 | 44,729, 42,139, 41,009 | 2.01, 2.03, 2.17 | 1.94, 2.05, 2.08 |
| Scans of 200,000 rows | Rust | 2, 3.2, 2.7 | 2.6, 2.7, 2.3 | 506, 303, 346 | 332, 340, 451 |
| | gRPC | 2.5, 2.3, 2.9 | 3, 2.7, 2.5 | 400, 423, 336 | 336, 368, 400 |
| | Command line | 1.5, 1.3, 1.3 | 1.3, 1.2, 1.3 | 673, 766, 863 | 900, 877, 835 |
| The same in reverse | Rust | 2.4, 2.8, 2.5 | 2.5, 2.4, 2.2 | 319, 356, 416 | 362, 413, 455 |
| | gRPC | 2.2, 2.2, 2.3 | 2.4, 2.1, 2.2 | 408, 468, 416 | 423, 484, 453 |
| | Command line | 1.4, 1.1, 1.4 | 1.1, 1.1, 1 | 728, 932, 763 | 951, 979, 1,091 |
| Scans over 200,000 deleted rows | Rust | 7.5, 8.4, 7.2 | 9.3, 7.5, 9.1 | 114, 110, 121 | 101, 117, 104 |
| | gRPC | 8.2, 8.3, 7.8 | 8.9, 9.4, 9 | 114, 113, 119 | 101, 103, 104 |
| Scans of 1,000 rows with 200 versions each | Rust | 102, 117, 87.6 | 112, 103, 104 | 9.27, 8.37, 11.1 | 8.44, 9.27, 8.75 |
| | gRPC | 104, 82.5, 94.2 | 87, 83.7, 77.8 | 8.98, 10.7, 10.2 | 10.7, 11.4, 11.4 |

Through the Rust client, contended transfers lost 13 to 20% of their rate in the three pairs, and gets of 1 MiB 15 to 22%. Neither was profiled.

## With commits that wait for every voter

26897c9 and 6c10845 ran alternately, four times each, on another such machine: `scripts/measure-performance.sh simple remora`, and the failover above with
`--fault pause`. The virtual CPUs waited for the host for under 1 s in each round, and no run had a violation.

| Load | Figure | 26897c9 | 6c10845 |
| --- | --- | --- | --- |
| Simple mix, saturated | Thousand operations/s | 524, 577, 589, 587 | **521, 513, 524, 508** |
| | Transaction p50, ms | 9.3, 9.5, 9.3, 9.3 | 11.5, 11.7, 11.3, 11.6 |
| | Transaction p99, ms | 24.3, 17.0, 17.9, 17.8 | 26.0, 27.0, 36.6, 24.3 |
| | Server CPU per operation, µs | 33.9, 31.5, 30.7, 30.9 | 35.8, 36.5, 35.5, 36.6 |
| Remora mix, 20,000/s | Transaction p50, ms | 3.26, 3.36, 3.23, 3.28 | 3.82, 3.68, 3.54, 3.58 |
| A paused store | Worst lag, ms | 557, 457, 774, 537 | 467, 463, 553, 684 |
| | Transaction p50, ms | 4.6, 4.8, 4.7, 4.5 | 7.2, 6.3, 6.6, 6.3 |
| | Failed requests, nearly all `not_sent` | 6,088, 1,038, 53, 0 | 0, 2,655, 0, 0 |

So the loss of throughput is real: 11% by the medians. No fix was measured by itself.

## The final fixes

The same commands with 26897c9 and aed7e6e, alternately, four times each. The virtual CPUs waited for the host for 0.5 to 3.8 s in each run, and no run had a violation.

| Load | Figure | 26897c9 | aed7e6e |
| --- | --- | --- | --- |
| Simple mix, saturated | Thousand operations/s | 515, 553, 578, 591 | **498, 469, 513, 482** |
| | Transaction p50, ms | 9.4, 10.2, 9.7, 9.3 | 12.2, 12.8, 11.7, 12.6 |
| | Transaction p99, ms | 26.1, 18.2, 17.5, 17.0 | 30.1, 29.3, 22.4, 24.1 |
| | Server CPU per operation, µs | 34.5, 32.4, 30.8, 30.4 | 37.4, 38.8, 36.5, 38.8 |
| Remora mix, 20,000/s | Transaction p50, ms | 3.20, 3.38, 3.36, 3.31 | 3.95, 3.98, 4.16, 3.97 |
| | Worst lag, ms | 206, 205, 206, 206 | 305, 309, 207, 208 |
| A paused store | Worst lag, ms | 455, 549, 545, 467 | 459, 561, 459, 463 |
| | Transaction p50, ms | 4.5, 5.2, 4.9, 5.8 | 6.5, 7.0, 7.0, 7.0 |
| | Failed requests, nearly all `not_sent` | 0, 1,740, 0, 6,400 | 2,473, 1,808, 0, 2,895 |

The throughput is 13% lower by the medians. 6c10845 was not in this series, so the difference from its 11% may be noise.
