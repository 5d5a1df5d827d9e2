# A late request undid a later one

A model's independent test of the operator's tools showed two forms. With one member cut off for a second, `settings --history-retention 1s` and then `7d`
both succeeded. The member then delivered its copy of the first request, and the history was collected. Likewise a late `node drain --undo` canceled a
drain. By reading, a `node drain` that was still running also undid an `--undo`, since it repeats its request.

Requests were idempotent, but had no order. Each command now takes a timestamp, and sends it with a deadline. The leader keeps the latest request for each
store, boundary, replica, leader and setting, also one that changed nothing, and refuses an earlier request for another state. A leader
also refuses timestamps from before its term, and only a caller that still waits takes a new one.

A deadline alone fails, because the first command ends long before it. One order for all subjects would let a running drain refuse every slower command.
The cost is one round trip per command. Tests: `late_request_undoes_no_later_one_even_if_that_changed_nothing` and `request_expires_at_its_deadline_and_at_a_failover`.

The same mistake lay one hop further. A partition could hold the scheduler's command for an abandoned merge or transfer. A later `split` of that boundary
changed no epoch and succeeded, and the command then ran. Commands now expire after 1 s, an operation outlives its commands, and a new leader
confirms no region's state for 2 s. Test: `delayed_command_of_an_abandoned_merge_removes_no_confirmed_boundary`.

At first the table was not replicated. So a drain that was paused during an `--undo` and a failover took a new timestamp, and drained the store again.
That was a lead from reading the code. A limit on the time since the command's last answer would miss a quick failover, so each command now costs one
log entry, and the last 4,096 are in the image. Test: `paused_command_is_still_superseded_under_a_later_leader`.
