# What the fixes of 0.4.0 cost the main job

The fixes add work to transfers, merges, elections and feeds, and a few checks to the path of each request. So 0.3.0 (69b4a36e) and
257a4273 ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine.

```sh
torpor cluster up --detach --regions 20000 --workers 7
torpor bench --rate 100000 --timeout 3s --warm-up 4s --duration 10s
torpor bench --rate 550000 --timeout 3s --warm-up 4s --duration 10s
```

Each cell has the three runs in order. No run had a violation.

| | 0.3.0 | 257a4273 |
| --- | --- | --- |
| At 100,000/s: server CPU per operation, µs | 192, 194, 194 | 194, 195, 193 |
| Read p50, ms | 1.6, 1.4, 1.5 | 1.5, 1.4, 1.5 |
| Transaction p50, ms | 5.9, 4.7, 4.7 | 5.2, 4.6, 4.8 |
| Transaction p99, ms | 130, 46, 134 | 81, 58, 110 |
| Failed requests | 0, 0, 0 | 0, 0, 328 |
| At 550,000/s: served, 1,000/s | 404, 390, 403 | 387, 400, 394 |
| Server CPU per operation, µs | 52, 57, 59 | 55, 58, 54 |
| Worst resolved lag, s | 1.1, 1.4, 1.4 | 1.5, 1.3, 1.4 |

The median at saturation is 2% lower, which is inside the range of 0.3.0. The 328 failures of one run were not examined, and their
error code was not recorded. The mix has no merge, move or fault, so it does not show what those cost. The
[entry on uncertified stamps](uncertified-stamps.md) has the simulator's counts for them.

## After the fixes for saturated stores

The same commands ran with 0.3.0 and bb0696f0, alternately, on such a machine. No run had a violation.

| | 0.3.0 | bb0696f0 |
| --- | --- | --- |
| At 100,000/s: server CPU per operation, µs | 196, 194, 196 | 198, 197, 198 |
| Read p50, ms | 1.5, 1.5, 1.5 | 1.5, 1.5, 1.5 |
| Transaction p50, ms | 5.3, 4.5, 4.5 | 4.5, 4.7, 4.6 |
| Transaction p99, ms | 350, 202, 202 | 171, 186, 319 |
| Requests that got `overloaded` | 79, 0, 0 | 0, 0, 1 |
| Requests that the load generator did not send | 5,449, 2,313, 3,330 | 783, 0, 6,356 |
| At 550,000/s: served, 1,000/s | 393, 387, 420 | 372, 404, 389 |
| Server CPU per operation, µs | 54, 59, 55 | 58, 55, 59 |
| Worst resolved lag, s | 1.5, 2.4, 1.3 | 1.1, 1.0, 1.1 |

An operation costs about 1% more CPU time at 100,000/s, in each run. The median at saturation is 1% lower, and inside the range of 0.3.0. Both builds had
requests that the load generator did not send, which is a likely cause of the 328 failures above.

## After the fixes for catch-ups and large feeds

The same commands ran with 0.3.0 and be159fce, alternately. The host was not quiet: the virtual CPUs waited for 61, 33 and 23 s in the runs of 0.3.0, and for 36, 5 and 16 s in the others. No run had a violation.

| | 0.3.0 | be159fce |
| --- | --- | --- |
| At 100,000/s: server CPU per operation, µs | 173, 184, 186 | 192, 195, 195 |
| Read p50, ms | 3.7, 2.0, 1.8 | 1.8, 1.6, 1.6 |
| Transaction p50, ms | 13.1, 7.0, 6.3 | 5.9, 5.0, 5.1 |
| Transaction p99, ms | 104, 37, 37 | 52, 43, 46 |
| Requests that got `overloaded` | 184, 0, 0 | 0, 0, 0 |
| At 550,000/s: served, 1,000/s | 333, 360, 368 | 321, 340, 332 |
| Server CPU per operation, µs | 64, 57, 61 | 62, 62, 61 |
| Worst resolved lag, s | 1.4, 1.3, 1.1 | 1.3, 1.1, 1.1 |

The median at saturation is 8% lower, and below the range of 0.3.0. An operation costs 6% more CPU time at 100,000/s. There 0.3.0 is cheaper than in both earlier tables, and be159fce is not dearer than its
predecessors, so waiting CPUs may have given 0.3.0 larger batches. The difference at saturation was not examined.

## After the pruning of full stores and the sharing of large writes

The same commands ran with 0.3.0 and a7eff606, alternately. The host was quiet: the virtual CPUs waited for at most 5.3 s in a run. The output was cut, so the figures at 100,000/s are lost. No run at 550,000/s had a violation.

| | 0.3.0 | a7eff606 |
| --- | --- | --- |
| At 550,000/s: served, 1,000/s (the mean of the ten seconds) | 378, 401, 418 | 378, 397, 409 |
| Server CPU per operation, µs | 55, 59, 56 | 56, 55, 53 |
| Worst resolved lag, s | 1.1, 1.4, 2.1 | 1.3, 1.3, 1.1 |

The median at saturation is 1% lower, and inside the range of 0.3.0. So the 8% above did not recur.
