//! The first message of a snapshot: a region's state at one applied position, without its data.

use torpor_proto::check::{Health, Probation};
use torpor_proto::message::{RegionBody, RegionMessage, SnapshotOffer};
use torpor_proto::raft::LogPosition;
use torpor_proto::region::Peer;
use torpor_proto::{Epoch, KeyRange, RegionId, ReplicaId, Term, Timestamp};
use torpor_raft::HardState;

use super::lock_transfer::encode_state;
use super::rate_limit::Urgency;
use crate::leader_check::SessionViews;
use crate::liveness::Liveness;
use crate::region::{Lock, MergeState, RegionRecord, RegionState, Tombstone};
use crate::replica::Replica;
use crate::worker::Environment;

/// An offer is urgent if its sender's resolved timestamp is this many rounds late.
const URGENT_LAG_ROUNDS: u32 = 5;

pub(crate) struct Offer {
    pub source: Peer,
    pub recipient: ReplicaId,
    /// `None` if the source does not lead. Such an offer can only create a replica.
    pub leader_term: Option<Term>,
    pub applied: LogPosition,
    pub state: RegionState,
    pub is_urgent: bool,
    /// The third voter may be log-only.
    pub is_data_needed: bool,
    pub log_start: (LogPosition, u8),
}

/// Returns whether the region's majority may need replica `to`.
pub(crate) fn is_offer_urgent(
    source: &Replica,
    to: ReplicaId,
    sessions: &SessionViews,
    env: &Environment,
) -> bool {
    let voters = source.state.descriptor.voters.iter();
    let mut other_voters = voters.filter(|it| ![source.id, to].contains(&it.replica));
    // The store of a log-only follower relays its leader's requests for timestamps.
    let needs_relay = env.liveness.status.health == Health::NoTimestamps
        && source.state.descriptor.find_store(to).is_some_and(|it| !env.liveness.is_suspected(it));
    needs_relay
        || source.get_resolved_ts(sessions)
            < env.round_ts.saturating_sub(env.get_rounds(URGENT_LAG_ROUNDS))
        || other_voters.any(|voter| !env.liveness.can_replicate_to(voter.store))
}

pub(crate) fn build_offer(
    source: &Replica,
    is_urgent: bool,
    is_data_needed: bool,
    env: &Environment,
) -> RegionBody {
    let (leader_term, applied) =
        (source.is_leader().then(|| source.get_term()), source.get_applied());
    let (state, omitted_locks) =
        encode_state(&source.state, env.config.tuning.snapshot_chunk_bytes);
    let log_start = source
        .get_awake()
        .map_or((applied, 0), |it| (it.group.get_log_start(), it.count_empty_entries_before_log()));
    let offer = SnapshotOffer {
        leader_term,
        applied,
        state,
        omitted_locks,
        is_urgent,
        is_data_needed,
        log_start,
    };
    RegionBody::SnapshotOffer(Box::new(offer))
}

impl Offer {
    /// `state` is that of `offer`. Returns `None` unless the offer is valid, and for a replica on this store.
    pub fn from_message(
        source: Peer,
        recipient: ReplicaId,
        offer: &SnapshotOffer,
        state: RegionState,
        env: &Environment,
    ) -> Option<Self> {
        let SnapshotOffer { leader_term, applied, is_urgent, is_data_needed, log_start, .. } =
            *offer;
        let offer = Self {
            source,
            recipient,
            leader_term,
            applied,
            state,
            is_urgent,
            is_data_needed,
            log_start,
        };
        let is_local = offer.state.descriptor.find_store(recipient) == Some(env.config.store);
        (is_local && offer.has_valid_range() && offer.has_valid_members()).then_some(offer)
    }

    /// No region has an empty or inverted range, and the ownership table cannot hold one.
    fn has_valid_range(&self) -> bool {
        !self.state.descriptor.range.is_empty() && !self.state.get_covered_range().is_empty()
    }

    /// Raft needs a voter, and replica IDs that are distinct and not 0.
    fn has_valid_members(&self) -> bool {
        let descriptor = &self.state.descriptor;
        let list_ids = || descriptor.list_peers().map(|peer| peer.replica);
        !descriptor.voters.is_empty()
            && list_ids().all(|id| id.0 != 0 && list_ids().filter(|it| *it == id).count() == 1)
    }

    pub fn get_region_id(&self) -> RegionId {
        self.state.descriptor.id
    }

    pub fn get_range(&self) -> &KeyRange {
        &self.state.descriptor.range
    }

    /// Returns `false` if `replica` has missed a merge.
    pub fn is_within(&self, replica: &Replica) -> bool {
        replica.state.descriptor.range.contains_range(self.get_range())
    }

    /// Returns whether `replica` lacks data, and reaches the source's log by skipping the entries of elections.
    pub(super) fn can_use_log_instead(&self, replica: &Replica) -> bool {
        let (start, empty_entry_count) = self.log_start;
        empty_entry_count > 0
            && start.index.0 <= replica.get_applied().index.0 + u64::from(empty_entry_count)
            && self.state.summary.newest_commit_ts > replica.state.get_complete_ts()
            && self.leader_term >= Some(replica.get_term())
            && !replica.is_log_only()
    }

    /// Returns whether both states are within the same undecided merge, which the source's epoch identifies.
    pub(super) fn has_merge_of(&self, replica: &Replica) -> bool {
        let find_source = |state: &RegionState| match state.merge.as_deref()? {
            MergeState::Prepared(source) => Some((source.id, source.epoch)),
            MergeState::Frozen { .. } => Some((state.descriptor.id, state.descriptor.epoch)),
            MergeState::RolledBack(_) => None,
        };
        find_source(&self.state).is_some_and(|source| find_source(&replica.state) == Some(source))
    }

    /// Returns whether every replica that has applied this state exports the same versions. The exception is a
    /// lock's later deletion: a source that lacks it takes it for collected.
    pub(super) fn is_exported_alike(&self) -> bool {
        self.state.locks.iter().flat_map(|it| &it.content.mutations).all(|it| !it.is_deletion())
    }

    pub fn address_reply(&self, body: RegionBody) -> RegionMessage {
        let (from, to) = (self.recipient, self.source.replica);
        RegionMessage::new(self.get_region_id(), from, to, body)
    }

    pub(super) fn is_for_voter(&self) -> bool {
        self.state.descriptor.has_voter(self.recipient)
    }

    /// This store shares no region with the voter that it replaces, so it asks the source's opinion.
    pub(super) fn get_urgency(&self, liveness: &Liveness) -> Urgency {
        let mut voters = self.state.descriptor.voters.iter();
        if self.is_for_voter() {
            Urgency::Voter
        } else if voters.any(|voter| liveness.is_cut_from(self.source.store, voter.store)) {
            Urgency::Repair
        } else {
            Urgency::Rebalance
        }
    }

    /// Returns whether the recipient is a voter, and the two others may be no majority.
    pub(super) fn is_needed_for_majority(&self, liveness: &Liveness) -> bool {
        let descriptor = &self.state.descriptor;
        let mut other_voters = descriptor.voters.iter().filter(|it| it.replica != self.recipient);
        // The checks do not show the fault of a store that has stalled.
        let has_stalled =
            |store| self.is_urgent && liveness.find_probation(store) == Some(Probation::AfterStall);
        descriptor.has_voter(self.recipient)
            && (other_voters.any(|voter| liveness.is_suspected(voter.store) || has_stalled(voter.store))
                || liveness.is_local_voter_needed(descriptor)
                // A recovery can leave one replica, which cannot lead without a second.
                || (self.leader_term.is_none() && descriptor.epoch.may_follow_recovery()))
    }

    /// Only complete replicas can end a joint configuration.
    pub(super) fn should_precede_data(&self) -> bool {
        self.is_urgent
            && self.is_for_voter()
            && !self.is_data_needed
            && !self.state.descriptor.is_joint()
    }

    /// Returns whether a deletion after `since` may have been collected at `history_ts`.
    pub(super) fn may_lack_deletion(&self, since: Timestamp, history_ts: Timestamp) -> bool {
        since < self.get_min_since(history_ts)
    }

    /// No deletion after the returned timestamp is collected at `history_ts`. That of a lock can have
    /// committed after this offer.
    pub(super) fn get_min_since(&self, history_ts: Timestamp) -> Timestamp {
        let is_collectable_deletion = |lock: &Lock| {
            lock.min_commit_ts <= history_ts
                && lock.content.mutations.iter().any(|mutation| mutation.is_deletion())
        };
        match self.state.locks.iter().any(is_collectable_deletion) {
            true => history_ts,
            false => history_ts.min(self.state.summary.newest_delete_ts),
        }
    }

    /// The source may hold what `tombstone` requires, and not know that it is committed. It cannot find
    /// that out by an election, which needs the recipient's vote.
    pub(super) fn explain_refusal(&self, tombstone: &Tombstone) -> Option<RegionBody> {
        let descriptor = &self.state.descriptor;
        match *tombstone {
            Tombstone::DiscardedAtCommit { floor, .. } => Some(RegionBody::CommitNotice(floor)),
            // This voter lacked the entry that ended the epoch, so both other voters have it.
            Tombstone::Outdated { replica, epoch, .. } => (epoch == descriptor.epoch
                && descriptor.has_voter(replica)
                && descriptor.has_voter(self.source.replica))
            .then_some(RegionBody::ChangeNotice { epoch }),
            Tombstone::Removed(_) | Tombstone::Discarded { .. } => None,
        }
    }

    /// Returns the record of the replica that this offer creates.
    pub(super) fn build_record(&self, tombstone: Option<&Tombstone>) -> RegionRecord {
        let (replica, applied, state) = (self.recipient, self.applied, self.state.clone());
        let mut hard_state = HardState { term: applied.term, vote: None };
        if let Some(kept) = tombstone.and_then(|it| it.find_hard_state(replica)) {
            hard_state = hard_state.max(kept);
        }
        RegionRecord { replica, hard_state, applied, state, reported_epoch: Epoch(0) }
    }
}
