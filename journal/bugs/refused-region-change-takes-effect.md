# A refused `split`, `move` or `transfer-leader` takes effect seconds later

**Open.** No data is lost, and it is no regression.

**Found by** a model's independent test of [the refusal of delayed copies](refused-finalization-takes-effect.md). In its runs, 24 of 27 refused moves completed.

**Symptom.** A store that the change needs is paused just before the command, which fails after about 2 s with `invalid_argument`, since that store is down. The store resumes, and the change completes.

**Cause.** The first poll starts the operation, while the store still counts as up. A later poll repeats the checks for a start, in `scheduler/region_requests.rs`, and reports their failure as a refusal.
The learner, the preferred leader or the split's log entry remains. By reading, `merge` has the same checks.

**Not tried.** If the request log has the request's timestamp for its goal, the leader could report a blocker instead, as `plan_removal` does. Such commands would then wait instead of failing, which changes
the workloads of the simulator and of the fault tests. There was no time left to run those.

**Test.** `tests/processes/operations/refused_region_change_takes_effect.py` is expected to fail.

**An unexplained observation.** Once, the target of a move stayed down for 25 s after it had resumed. No logs were kept, and 230 further rounds did not repeat it.
