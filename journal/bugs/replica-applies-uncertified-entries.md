# A learner, a voter and a new member applied entries that an old disk then discarded

**Found by** a model's independent test of old disks, which classified 34 statements between nodes and showed three on real processes.

**Symptoms.**

1. A learner applied 40 locks that only the leader and one follower had. After that follower's restore it was promoted, acknowledged
   entries that it never stored, and a confirmed put was lost.
2. A voter applied 10 inherited puts without the first entry of the leader's term. After the other follower's restore it served a
   discarded value instead of a confirmed put.
3. A new placement member applied uncertified entries, and then replicated nothing while the cluster was `healthy`.

**Cause.** A node learned of a commit that rested on an uncertified stamp. It had not seen that stamp, so its loss did not supersede the
node. `raft-rs` then answered every append below the commit index with an acceptance, and the leader counted it.

**Fix.** [The rule for uncertified stamps](../uncertified-stamps.md), and its second defense. That entry has the options and the costs.

**Tests.** `learner_applies_no_uncertified_entry`, `learner_gets_no_offer_of_an_uncertified_state`,
`append_that_ends_before_the_first_entry_of_the_term_has_no_unsafe_commit`,
`earlier_entry_on_every_voter_is_not_safe_before_the_first_entry_of_the_term`, `successor_applies_no_uncertified_entry`, and those in
`torpor-raft/src/group/divergence.rs`.
