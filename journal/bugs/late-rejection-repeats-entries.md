# A leader sent a follower's missed entries twice after a snapshot

**Found by** `snapshot_omits_the_writes_that_follow_its_offer`, which failed for 4 of 10 values of `TORPOR_SCRIPT_SEED`. **Fixed.** The script was right.

**How it showed.** A catch-up over 20 Mbit/s sent 92.6 MB in 51 s, for 82.9 MB written.

**Cause.** A leader probes a follower that pulls a snapshot. The last chunk, on its own connection, overtook such a probe. The leader had sent 6 MB of entries when the probe's
rejection arrived, and `raft-rs` took them all for lost.

**Fix.** The leader remembers those probes, and ignores one rejection for each while it replicates. The same catch-up now sends 76.3 MB in 40 s, for 76.0 MB.

**Option.** Ignoring every rejection up to the last probe's index would never repair a real loss in an idle region.

**Test.** That script, unchanged. It passes for the seeds 0 to 10.
