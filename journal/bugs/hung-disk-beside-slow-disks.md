# Open: a hung disk beside slow disks is replaced late

**Found by** a model's independent test of the [fixes for saturated stores](busy-stores-depose-each-other.md), which made it worse.

**Symptom.** Three stores serve 1,500 operations a second while each log sync takes 0 to 200 ms. Then one store's syncs hang.

| Build | Lag, s | Failed requests |
| --- | --- | --- |
| Before those fixes, four runs | 4.0 to 4.6 | 0 or 1 |
| 84a368ae, three runs | 5.9 to 6.4 | 603 to 812 |
| Both, with syncs of 0 to 100 ms | 3.3 to 3.6 | 0 |

**Cause,** by reading. The healthy disks reach `MIN_SYNC_DELAY`, so they count as saturated, and the stall timeouts double although the hung disk is far slower.
The refusals were late reads, which 3e440e19 has since limited to workers that refuse requests. That was not measured here.

**Fix.** None has been built. The timeout could double only while the store's wait is within a few times its neighbors' delay. The fixes stay, since overload
alone gave up to 41 s of lag without them.

**Test.** `stress/hung_disk_beside_slow_disks`, which is expected to fail.
