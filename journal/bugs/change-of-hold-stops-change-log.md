# A change of `--keep-history` could stop a change log

**Found by** a model's independent test of the fix that lets `--keep-history` change a running log. No release has these bugs.
The test is `tests/processes/change_log/log_survives_change_of_its_hold.py`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a killed command, no store wrote the log, and the cluster was `healthy`. A `--stop` at that moment ended the log early | The command dropped the feed and then created it again. Only a hold existed in between, and a hold has no writer and no alert | It creates a temporary feed of the log, drops the old one, creates that name again, and drops the temporary one |
| One of two concurrent commands said that the backup could take no further increment | Both created the same name with different `max_hold`, and each `invalid_argument` counted as an abandoned history | Temporary names are unique, and any command completes any replacement. A refused feed has its own message |
| `--keep-history 0s` cut a running log's tolerance of outages from a day to 15 s | Zero was raised to the minimum | Zero leaves a log's duration as it is |

The rule is that a feed is dropped only while a newer working one exists, so the newest always survives. The drop carries a timestamp from before the
listing. Without it, a delayed drop could remove the newer feed that has taken the same name.

Two feeds of one log are harmless. A segment is created only if absent, so their writers fence each other, and each feed acknowledges only what its writer has stored.

## Options

- **Keeping the successor's unique name** takes two steps instead of four. But the commands of 0.3.0 look for the original name, so their `--stop` would leave a writer, and the feed's metrics would change their label.
- **A request that changes `max_hold`** is atomic, but needs cluster version 6, so the other path would remain until finalization.
- **Alerting on the hold** would report the stop, and not prevent it.

The cost is one free entry among the 64 feeds during a replacement, also when a failed feed is replaced.
