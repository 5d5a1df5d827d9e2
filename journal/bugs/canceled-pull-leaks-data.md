# A kill during a move left the pulled data for ever

A model's independent test of restarts killed a learner's store, and restarted it after the move was canceled. It kept 11 MB with no replica.

Only a running process released the range of an abandoned pull. [The search at each start](moved-data-leaks-after-restart.md) now finds
those rows, and the engine shrinks to 10 kB. The test is `recovery/canceled_pull_leaks_data.py`.
