# A placement leader that had never heard one member followed its own wrong clock

**Found by** the simulator (seed 2007500 at 26897c9).

**How it showed.** After every node had lost power, timestamps ran 3.5 s behind real time, although two members had correct clocks.

**Cause.** The new leader's clock was an hour behind, and its link to one member was cut. It had two clocks, of which the lower one counts.

**Fix.** Each message between members also carries the third member's clock. The receiver uses it only if it has no direct sample, or one that is over 1 s older. Only
direct samples are passed on, so none circulates, and a relayed sample shows no liveness.

**Cost.** About 8 bytes in each message between members.

**Test.** `timestamps_follow_two_correct_clocks_across_a_cut_link` (7.5 s of lag before).
