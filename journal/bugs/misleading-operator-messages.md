# Four messages misled an operator

**Found by** a model's independent test of the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The runbook's `status` failed while every member was down | The deployment guide's endpoints were only the members | The guide adds the stores after `init`, and the runbook says so |
| A waiting `--replaces` node advised `torpor init` at `/readyz` | The text depended only on the startup phase | It shows the latest error of the join |
| A member with another protocol version advised `recover --placement` | The same | It shows a version or TLS failure of a dial in the last 5 s |
| `recover` printed "Commits after none" | Timestamp 0 is printed as `none` | Every such sentence says "since the cluster's creation" |

The causes are not new startup phases. A recovery decides by the phase whether it reads a waiting member's log. Also, a join error quotes an
endpoint's phase, so two joining stores that name each other would nest their errors without limit. The log and gRPC errors keep the phase's text.

**Tests.** `crates/torpor/tests/nodes/readiness.rs` and `period_after_timestamp_zero_is_the_whole_history`. The TLS text has no test.
