# Failed conditions on a large value stalled a snapshot

A model's independent test of snapshots failed 1,200 conditions on a value of 1 MB while a follower was down. The follower did not catch up
in 40 s, and a leader with `--memory 256MB` grew to over 1,200 MB.

Such a retry record holds the value. An export kept the first records by their count, so each chunk copied all of them and sent a few.

It now keeps them by their size, and reads each group only from the cursor to the last record that can still fit. A chunk still costs a seek in each
group of its bucket. The test is `kept_entries_are_bounded_by_their_size`.
