# An old disk served while its only informed witness was silent

**Found by** a model's independent test of the operator's tools. The docs had named it as a limit.

**Symptom.** Store C is down, and A is cut from the placement members. A and B acknowledge writes for 10 s. A restarts from an earlier
copy while B is paused. A get returns the old value, and B and C differ afterwards.

**Cause.** A start needs the answers of two members, but nothing made sure that two members knew the store's position.

**Fix.** Members confirm [each report](recent-disk-copy.md). Without two confirmations in 100 ms, the store also reports through
a relay. It tries the peers that it has just heard in turn, and keeps the one that works. A member passes such a report to the others,
so one path to one member is enough, and every commit has one: its leader needs timestamps. Each node also tells the members the last
stamps of its silent peers, for a store that failed before it found a relay, and for the new members after a recovery.

| Option | Result |
| --- | --- |
| Wait for every neighbor | No store could restart while a zone is down |
| Every store passes on all its neighbors' stamps | By calculation, 13 MB/s at each member with 1,000 stores, for a window of still 1 s |

**Cost.** A store without two members sends each report twice. A heartbeat carries up to 32 stamps.

**Tests.** `store_without_members_reports_through_a_neighbor_that_reaches_one`, `unconfirmed_report_is_repeated_through_a_relay`,
`neighbor_passes_on_the_last_position_of_a_store_that_could_not_report`, and the process test `silent_witness`.

The independent audit's fault `restore_unwitnessed_disk` passed its one run. Its scenario `old-disks` found no safety violation in one run,
and one feed that started 3.7 s late at a rebuilt store, on two cores that were 87% busy. That is not diagnosed.
