# What the correctness fixes cost

## The first fixes

26897c9 and dadf6b5 ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Every
cluster had three stores and 20,000 regions. No run had a violation. This machine is slower than the earlier one of
[performance.md](../docs/performance.md#versions-and-machines), so only the comparison counts.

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

The newest change on the write path is that [a reply waits for every voter, or for two placement members](bug-snapshot-of-last-write.md).
26897c9 and ef7d62e ran alternately, three times each, on a new machine of the same kind as above. Every cluster had three stores, and no run had a
violation. A cell lists its runs in order. A round of all commands took 150 s, in which the virtual CPUs together waited for the host for
13, 5 and 3 s with 26897c9, and 21, 28 and 3 s with ef7d62e. So the third pair is the least disturbed.

- **The median transaction of the Remora mix takes 1.3 to 1.9 ms longer** at up to 100,000 operations/s: 22% without a fault, and 25 to 42% over a run
  with a failover. The ranges do not overlap. One put at a time takes 0.1 ms longer. That fits the wait for every voter, but no fix was measured by itself.
- Server CPU per operation is 2 to 3% higher in the runs with a pause. The client's 4% from above did not show again.
- The simple mix lost no throughput. The worst lag of a pause has the same range, and that of a kill was 410 ms once, against at most 356.
- Beyond saturation, the Remora mix served 8% less by the medians, and its read p99 at 300,000 doubled. The third pair shows the opposite in both,
  so these runs do not separate a cost from the host's noise.

### The simple mix

On 1,000 regions, with the commands of [performance.md](../docs/performance.md#operations-per-core). No request failed.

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
