# A region stalled if its only voter with timestamps had missed a split or a move

**Found by** a model's independent test of the core, with random cuts during splits. Two simulator seeds had shown the same after a move.

**How it showed.** Store A was cut from the leader C while the region split. Then B and C lost the placement service. A and B were
a majority and A had timestamps, but one half stalled, and refused writes, for as long as the cuts lasted.

**Cause.** Only A could lead usefully, and it had no replica, or one that had stopped campaigning as outdated. C could not reach it.
B was no better than C, so it rested, and only a replica without a claim asked whether a voter was missing.

**Fix.** B now asks too, if its leader is unfit and a healthy voter is cut from that leader. If A lacks a current replica, B
campaigns, and as the leader brings A up to date. An offer from a store without timestamps to a healthy one is urgent. So A
becomes log-only, and its store relays B's timestamps, whatever the size of the region. The script's lag is 1.4 to 1.5 s.

| Option | Verdict |
| --- | --- |
| Relay timestamps through any healthy neighbor | Rejected by argument. The store would count as healthy in all its regions, keep leaderships on a slow path, and depose the leaders of idle regions in which no voter reaches the service |
| Campaign without asking | Rejected by argument. At the start and the end of each outage of the timestamp service, one cut link would wake every region |

**Cost.** One query for each region inside a check, when a leader is unhealthy and cut from a healthy voter.

**Tests.** `region_advances_if_its_only_voter_with_timestamps_has_missed_a_split` and `..._a_move` in `missing_voters.rs`. The voter receives
no chunk in either.
