# What the correctness fixes cost

26897c9 and dadf6b5 ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Every
cluster had three stores and 20,000 regions. No run had a violation. This machine is slower than that of
[performance.md](../docs/performance.md), so only the comparison counts.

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
