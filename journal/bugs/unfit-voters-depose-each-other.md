# Two voters without timestamps depose each other for ever

**Found by** the script `voter_that_refuses_a_shorter_log_campaigns_without_timestamps`, after a change of the cluster's start shifted its timing.

**Cause.** The only voter with timestamps campaigned as soon as an unfit leader claimed it, 4 ms before it had that leader's entry. The third voter
refused the shorter log, and so had to campaign itself after one turn (250 ms). A retry takes 1 to 1.5 turns, so the fit voter always came too late,
and the next leader's entry outdated its log again.

**Fix.** An unfit voter waits two turns for a fitter candidate that the leader can reach.

**Not built.** A new pre-vote whenever the candidate's log grows: under a slow leader with writes, that sends one for each append.
