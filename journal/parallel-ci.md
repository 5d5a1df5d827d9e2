# CI's jobs on one pool of cores

**The problem.** CI took 23 minutes on 32 cores with a warm build, and printed no stage's time. Lint, about 50 Rust test binaries, the Python tests and 313 process scripts ran
one after another. The scripts ran eight at a time, in the order of their names. The seven stress scripts always skipped, and no upgrade or mutation ran.

| Option | Result |
| --- | --- |
| Start the stages in the background | The simulator and the compiler would share cores with scripts that depend on timing |
| A fixed part of the cores for each stage | A stage that ends leaves its cores idle |
| `cargo-nextest` | It runs the Rust tests together, but gives them no cores of their own, does not schedule the scripts, and `make test` would have to install it |
| One scheduler for all jobs, with exclusive cores | Chosen: `scripts/run-tests.py` |

A job is a Rust test binary, one Rust test that starts a cluster, a script, or a linter. The widest jobs start first, and then the longest, by `.ci/durations.json`. No job overtakes
another, so a narrow one cannot starve a wide one. Most jobs get two cores, on which a script had to pass already, although CI gave it four. Each result line has the cores
that were busy, which shows a job that needs more. Scripts that only wait still do not share cores: two that are idle on average can start their clusters at the same moment.

With a finished build, 630 jobs took **626 s** on 32 cores that ran little else. The first three whole runs of the new code failed 5, 2 and 2 jobs.

## Short forms

- **Stress.** With `--short`, each script runs its load and its fault at about a tenth of the size, and has no limit on time. It checks the load's answers, that the feed passes a later
  commit and never goes back, that no other node exits, that there are at most two elections for each region, and that the replicas are equal afterwards. On two cores of a busy
  machine, the seven took 15 to 27 s each with 0.4.0.
- **The upgrade.** A second binary would double the build. So the short form opens the previous release's fixture, and restarts and finalizes it under load. It covers both versions'
  encodings, but **no node of the previous release**. That still needs `make release-upgrade-test`.
- **Mutations.** The build contains all those of the simulator's crates, so one that no longer compiles fails CI. Twelve run, one for each protocol.

## Results

These are single runs on a 32-core machine that was busy with builds. At 018f3f8b, the 318 process jobs and the Python tests passed in 486 s and 234 core-minutes, sixteen at a time
and without recorded durations.

`make quick` needed 19 CPU-minutes for its first build, and 3.9 after edits of the store and of a script. The second took 71 s at a load average of 80, with 14 of the scripts. **The goal of a minute has
not been measured on an idle machine.** All scripts take about 10 CPU-minutes more.

The first builds of the mutations found two new entries that matched but did not compile. `torpor-mutation --check` now finds that in a minute. Of the 427 mutations that name a test outside
`torpor-bulk`, 421 were detected at 3379571d:

| Survivor | Cause |
| --- | --- |
| `message_bypasses_gate`, `admission_ignores_longer_log` | The write was lost, but the script read it at a store whose engine had kept the row. It now reads at both |
| `clock_step_collects_history` | It removed the rule of version 5, which the test had run by accident. It now removes that of version 6 |
| `work_is_admitted_without_limit` | **Open.** Probably the clients' credit bounds the work too |
| `recovery_precedes_flush_of_pruning`, `store_without_timestamps_campaigns` | **Open**, and not diagnosed. The second survives at nine seeds of its script |
