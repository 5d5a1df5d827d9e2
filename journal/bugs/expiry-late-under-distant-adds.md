# Counters expire late under adds between distant zones

**Open.** **Found by** a model's independent record of clients' requests.

**How it shows.** At 190 ms between zones, eight threads add to six counters with a TTL, in transactions across three regions. In three runs, 7 of 150 deletions
came 2.07 to 2.24 s after their deadlines, where the bound is 2 s. Without the adds, the latest took 0.5 s. Release 0.3.0 took up to 5.2 s in one run.

**Cause, from reading.** Three waits follow each other. A round's timestamp must pass the deadline, which takes about 0.4 s. The deletion then waits until the locks of
all earlier adds have ended. Only then does it request its timestamp.

**Options, neither of which was built.**

- The deletion could enter the lock table before the deadline. It would then block the writers of a key that is still valid, including one that extends its TTL.
- It could take its order among the adds, and not wait for them. That changes how sums are computed and replicated, so a mistake would give wrong values.

**Test.** `counters_expire_within_2_seconds_under_adds_between_distant_zones`, which is expected to fail.
