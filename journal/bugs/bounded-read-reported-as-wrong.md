# A bounded read was reported as a wrong sum

Seed 5102041 failed with "a snapshot read is wrong", at a key that receives adds. The report was cut off before its deciding
clause, and the README warned of wrong sums.

The rows were right. The read had `max_staleness`, and its `read_ts` was 126 ms below that bound. One member was receiving a
snapshot, so stores had to certify each bound of the timestamps, and two stores had slow disks or no links. Timestamps then stay
below the last certified bound. The store served the read at a new timestamp, as the API states for a cluster time that lags. Seed
41000371 had the same symptom; it no longer replays.

| Option | Verdict |
| --- | --- |
| The store waits or refuses until timestamps reach the bound | Rejected. The snapshot is fresh, so no other can be newer, and the reader's clock can be ahead |
| The checker accepts any fresh read | Rejected. It would no longer notice timestamps that lag in a healthy cluster |
| It accepts one while a member or a store has a fault, and only above every timestamp that was issued before the read | Chosen. The second condition is new, and also applies to the members' faults |

The report now starts with its cause. The search also showed that add had no mutation checks: `rules/adds.toml` has 13. Scripts detect 12, and random seeds the other.
