//! Nothing that rests on another store's uncertified stamp leaves a replica, unless it stays true without that stamp.
//!
//! A leader applies a replaceable entry before it is safe, since the loss of a stamp that it has seen supersedes it.
//! A voter may apply it together with an entry of the committing term: it then wins every election against a disk
//! that lacks the entry. A learner's copy counts in no election, so it learns only of safe entries.

use torpor_proto::Term;
use torpor_proto::message::RegionBody;
use torpor_proto::raft::{Entry, LogPosition};
use torpor_proto::region::Peer;
use torpor_raft::contradicts_commit;

use super::{Activity, Replica};
use crate::io::WorkerAction;
use crate::region::Command;
use crate::worker::Context;

/// An offer to a learner, until the offered state is safe. To the protocol, it is a delayed message.
pub(crate) struct HeldOffer {
    to: Peer,
    body: RegionBody,
}

/// Makes the committed `entries` end in one that is safe, or is of `committing_term`. Returns `false`, and changes
/// nothing, if they have no such entry.
fn truncate_to_shared_commit(entries: &mut Vec<Entry>, committing_term: Option<Term>) -> bool {
    let offset = entries
        .iter()
        .rposition(|it| Some(it.term) == committing_term || Command::is_irreplaceable(&it.data));
    offset.inspect(|offset| entries.truncate(offset + 1)).is_some()
}

impl Replica {
    /// Returns whether `to` may learn that `position`, a commit position of this replica, is committed. A replica
    /// that the descriptor does not name was added or removed by a safe entry.
    fn can_share_commit(&self, to: Peer, position: LogPosition) -> bool {
        let descriptor = &self.state.descriptor;
        descriptor.can_lead(to.replica)
            || descriptor.find_store(to.replica).is_none()
            || self.get_awake().is_some_and(|it| position.index <= it.group.get_safe_index())
    }

    /// Every message of a replica passes through here. Returns the part of `body` that may leave now.
    pub(super) fn restrict_body(&self, to: Peer, mut body: RegionBody) -> Option<RegionBody> {
        let is_allowed = match &mut body {
            RegionBody::CommitNotice(commit) => self.can_share_commit(to, *commit),
            RegionBody::SnapshotOffer(offer) => self.can_share_commit(to, offer.applied),
            RegionBody::ReadIndexReply { commit, .. } => {
                commit.take_if(|commit| !self.can_share_commit(to, *commit));
                true
            }
            RegionBody::LogSuffix { entries, is_committed, .. } => {
                let commit = self.get_awake().map(|awake| awake.group.get_commit());
                let term = commit.filter(|it| self.can_share_commit(to, *it)).map(|it| it.term);
                *is_committed = *is_committed && truncate_to_shared_commit(entries, term);
                true
            }
            // The Raft group has restricted it.
            RegionBody::Raft(_) => true,
            // It reports a safe change, or the sender's own disk. The leader certifies that before it relies on it.
            RegionBody::MergeReport { .. } | RegionBody::LogOnlyAcceptance { .. } => true,
            // Every change of a region is safe before it is applied.
            RegionBody::Unfreeze { .. }
            | RegionBody::ChangeNotice { .. }
            | RegionBody::CandidateOutdated => true,
            // The content of an offer. A later version is safe, or follows from a safe decision.
            RegionBody::SnapshotChunk { .. } | RegionBody::LockChunk { .. } => true,
            // They say nothing about a commit.
            RegionBody::ReadIndexRequest { .. }
            | RegionBody::TermRequest { .. }
            | RegionBody::TermReply { .. }
            | RegionBody::SnapshotPull(_)
            | RegionBody::LockPull { .. }
            | RegionBody::ChunkProbe { .. }
            | RegionBody::ChunkProbeReply { .. }
            | RegionBody::ReplicaMissing
            | RegionBody::ReplicaCreated
            | RegionBody::CreationDeferred => true,
        };
        is_allowed.then_some(body)
    }

    /// Returns `offer`, which is of the applied state, unless it must wait. An earlier one stays, since the latest
    /// state of a busy region is never safe.
    pub(super) fn hold_unsafe_offer(&mut self, to: Peer, offer: RegionBody) -> Option<RegionBody> {
        if self.can_share_commit(to, self.get_applied()) {
            return Some(offer);
        }
        if let Activity::Awake(awake) = &mut self.activity {
            awake.held_offer.get_or_insert_with(|| Box::new(HeldOffer { to, body: offer }));
        }
        None
    }

    pub(super) fn release_safe_offer(&mut self, context: &mut Context) {
        let Some(held) = self.get_awake().and_then(|awake| awake.held_offer.as_deref()) else {
            return;
        };
        let RegionBody::SnapshotOffer(offer) = &held.body else {
            unreachable!("only offers are held")
        };
        let is_current = offer.leader_term == Some(self.get_term())
            && self.get_links().iter().any(|link| link.peer == held.to);
        if is_current && !self.can_share_commit(held.to, offer.applied) {
            return;
        }
        if let Some(held) = self.wake(context).held_offer.take().filter(|_| is_current) {
            self.send_message(held.to, held.body, &mut context.output);
        }
    }

    /// Returns whether `commit`, which `from` has committed, contradicts the applied entries, and reports that.
    pub fn detect_divergence(
        &self,
        from: Peer,
        commit: LogPosition,
        context: &mut Context,
    ) -> bool {
        let has_diverged = contradicts_commit(commit, self.get_applied());
        if has_diverged {
            self.report_divergence(from, context);
        }
        has_diverged
    }

    pub(super) fn report_divergence(&self, peer: Peer, context: &mut Context) {
        let region = self.get_region_id();
        context.output.actions.push(WorkerAction::ReportDivergence { region, peer: peer.store });
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::{Epoch, codec};

    use super::*;
    use crate::region::AdminCommand;

    #[test]
    fn committed_suffix_ends_in_a_safe_entry_or_in_the_committing_term() {
        let empty_entry = Entry { term: Term(1), data: Default::default() };
        let data = codec::encode(&(Epoch(1), Command::Admin(Box::new(AdminCommand::Unfreeze))));
        let change = Entry { term: Term(1), data: data.into() };
        for (first_entry, term, expected) in
            [(&empty_entry, 1, (true, 2)), (&empty_entry, 2, (false, 2)), (&change, 2, (true, 1))]
        {
            let mut entries = vec![first_entry.clone(), empty_entry.clone()];
            assert_eq!(
                (truncate_to_shared_commit(&mut entries, Some(Term(term))), entries.len()),
                expected
            );
        }
    }
}
