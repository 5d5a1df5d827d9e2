# Open: two gaps of the commit hold

Both follow 8d8dbf9. Neither has a fix or a test yet.

**A held commit blocks gets.** Found by a model's independent test of that change, on real processes. With the placement majority down and one link
between stores broken, gets of the keys in flight time out, although all three stores run. The entry needs every voter or two members, and the
leader stays although another voter reaches both others.

**A change of the voters passes the hold.** Found by a model's independent review, and not reproduced. `set_configuration` lets `raft-rs` advance the commit
index without `withhold_unsafe_commit`. That matters for a new leader that inherits a move's step with writes behind it. The proposed fix
is to save the commit index before the change, and to call that function afterwards, as `step` does.
