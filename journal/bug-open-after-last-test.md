# Four open bugs in status, feeds and deletions

**Found by** a model's independent test of the latest fixes, at 8eddc61. No fix has been tried, and none has a test yet.

| Symptom | Note |
| --- | --- |
| Four seconds after a member's disk hangs, `ok-to-stop` approves the stop of another member, and writes then fail | It refuses at 15 s. `node list` still says `up` |
| After two of six stores crash in different zones, `Feed` calls end as cut off at all four healthy stores | A regression of e8f2951. The check runs at 1.5 s, but a store counts as up for 2.5 s |
| Fifty paused replays of 3 KB values in 20 regions slow another initial scan to 5 to 15 s | 26897c9 takes 0.1 s |
| Beside a value of 1 MB that is overwritten about 60 times a second, `delete --prefix` exceeds 30 s or ends with `conflict` | On loopback |
