# A healthy joining member was dropped by the next one

A model's independent test of member replacement found it. When several successors started together, each canceled the previous one, which then exited
or stayed ready without being a member. Stopping the old machines stopped all commits.

A learner gave way if it was not up, and one that has just been added has not been heard yet. It now gives way only once it is *down*, after 2.5 s in which the
leader could have heard it. The same distinction now keeps a new leader from replacing a member, or a store's predecessor, that it has not heard yet.
A successor's `/readyz` also fails until its replacement is complete.

Tests: `blank_member_replaces_a_lost_one_and_counts_only_once_it_is_a_voter`, and the process test `operations/canceled_member_reports_ready`.
