# `node drain` ignored its timeout

A model's independent test of the operator's tools found it. The only target reached no other store, and `node drain --timeout 3s` still ran after 45 s, without a reason. `split`,
`merge`, `move` and `transfer-leader` never had a blocker, so they could wait for ever too.

The timer ran only while the scheduler named one of two known blockers. The rule is now the reverse: an unfinished change has a blocker unless its
target has reported new snapshot chunks in the last 2.5 s. A plain timer since the last finished replica would have failed large regions on slow links. The
timer restarts only at a new *minimum* of the remaining count, since a move that is started and canceled makes that count oscillate.

Tests: `move_to_an_unreachable_store_always_has_a_blocker`, `slow_transfer_has_no_blocker`, and the process test `operations/drain_ignores_timeout`.
