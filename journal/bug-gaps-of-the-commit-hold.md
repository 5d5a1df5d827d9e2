# Open: a gap of the commit hold

It follows 8d8dbf9. [Another gap](bug-commit-hold-bypassed.md) is closed.

**A held commit blocks gets.** Found by a model's independent test of that change, on real processes. With the placement majority down and one link
between stores broken, gets of the keys in flight time out, although all three stores run. The entry needs every voter or two members, and the
leader stays although another voter reaches both others.
