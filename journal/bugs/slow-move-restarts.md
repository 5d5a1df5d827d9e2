# A move from a removed store kept starting over

Two of 20,000 simulator seeds (2009253 and 2013560 at 26897c9) ended with a removed store that was still a voter, 30 s after the last fault.

Nothing was stuck. With chunks of 300 bytes, the learner pulled steadily at about 26 chunks a second. But the scheduler canceled the move at its timeout, which those runs
had drawn as 6.6 and 2.8 s, and the next move began the transfer again. The timeout doubles each time, so the move would have ended eventually, unless a new placement
leader reset it. In production the same needs a transfer of over 10 minutes.

The timeout now cancels a move only once its target has reported no new snapshot chunk for 2.5 s. That count is per store, so a stuck move can outlive its
timeout until the store's other transfers have ended. The seeds replay only at their commit, and were not run with the fix.

Test: `move_that_receives_data_outlasts_the_move_timeout`.
