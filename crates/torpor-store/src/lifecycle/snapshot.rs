//! Snapshots, for a follower that is behind the leader's log and for a replica that does not exist.
//!
//! The sender offers only the region's state. The receiver then pulls the data that is newer than its
//! own, chunk by chunk, and installs the state last. Versions are committed and immutable, so the
//! sender keeps nothing between chunks, the receiver deletes nothing, and a crash or a read at any
//! point finds every key that it found before. A follower that missed only an election pulls nothing.
//! One that the majority needs meanwhile takes the state first, and is [log-only](super::log_only).

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use torpor_proto::message::{DataChunk, QueryId, RegionBody, RegionMessage, SnapshotPull};
use torpor_proto::placement::CollectionPoint;
use torpor_proto::raft::LogPosition;
use torpor_proto::region::Peer;
use torpor_proto::span_points::SpanPoints;
use torpor_proto::{Epoch, MonotonicTime, NodeId, RegionId, ReplicaId, Term, Timestamp, codec};
use torpor_raft::{HardState, RaftGroup};

use super::import::{Import, ImportPermit, ImportResult, ImportedChunk};
use super::log_only::LogOnlyReplicas;
use super::log_only_followers::LogOnlyFollowers;
use super::rate_limit::{RateLimit, Urgency};
use crate::Counter;
use crate::feed::RecentWrites;
use crate::liveness::Liveness;
use crate::region::{HeldData, LogItem, RegionRecord, RegionState, Tombstone};
use crate::replica::{Activity, Replica, get_configuration};
use crate::task::{Export, Job};
use crate::worker::{Context, Worker};

/// The most chunks that one worker has requested or is importing, one per region.
const MAX_CHUNKS_IN_FLIGHT: usize = 16;
/// After an absence, most voters lack only a few writes, and their pulls wait mostly for the network.
/// So a voter's first chunk is this many times smaller, and as many times more may be in flight.
const FIRST_CHUNK_DIVISOR: usize = 16;
/// No commit waits for a learner, so its chunks are small enough not to delay other messages and syncs.
const MAX_LEARNER_CHUNK_BYTES: usize = 256 << 10;
/// A chunk is late after this many rounds. Its source is then probed, and may be replaced.
const CHUNK_TIMEOUT_ROUNDS: u32 = 4;
const PROBE_INTERVAL_ROUNDS: u32 = 2;
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;
/// A pull that has received data waits this long for a silent source, unless another one offers.
const SILENT_SOURCE_TIMEOUT: Duration = Duration::from_secs(10);
/// The most offers that one worker keeps until their ranges are vacant.
const MAX_BLOCKED_OFFERS: usize = 256;
/// After this many rounds, an offer that a majority needs displaces an outdated holder of its range.
const URGENT_VACANCY_ROUNDS: u32 = 3;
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
}

impl Offer {
    /// The source may hold what `tombstone` requires, and not know that it is committed. It cannot find
    /// that out by an election, which needs the recipient's vote.
    fn explain_refusal(&self, tombstone: &Tombstone) -> Option<RegionBody> {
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

    /// No region has an empty or inverted range, and the store's coverage cannot hold one.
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

    pub(super) fn is_for_voter(&self) -> bool {
        self.state.descriptor.has_voter(self.recipient)
    }

    /// This store shares no region with the voter that it replaces, so it asks the source's opinion.
    fn get_urgency(&self, liveness: &Liveness) -> Urgency {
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
    fn is_needed_for_majority(&self, liveness: &Liveness) -> bool {
        let descriptor = &self.state.descriptor;
        let mut other_voters = descriptor.voters.iter().filter(|it| it.replica != self.recipient);
        descriptor.has_voter(self.recipient)
            && (other_voters.any(|voter| liveness.is_suspected(voter.store))
                || liveness.is_local_voter_needed(descriptor)
                // A recovery can leave one replica, which cannot lead without a second.
                || (self.leader_term.is_none() && descriptor.epoch.may_follow_recovery()))
    }
}

struct Pull {
    offer: Offer,
    /// `None` if the pull creates the replica, and holds its range meanwhile.
    since: Option<Timestamp>,
    cursor: Bytes,
    started_at: MonotonicTime,
    /// The latest round in which the source's store answered.
    source_heard_at: MonotonicTime,
    /// `None` while the pull waits for its turn or for `import`.
    request: Option<ChunkRequest>,
    /// The request whose chunk a task is writing to the engine.
    import: Option<QueryId>,
    permit: ImportPermit,
    /// What the latest request took from the rate limit.
    reserved_cost: i64,
    /// Rises with each change of the source, so that two slow ones cannot replace each other for ever.
    timeout_doublings: u32,
    first_request_at: Option<MonotonicTime>,
}

impl Pull {
    fn get_chunk_divisor(&self) -> usize {
        if self.cursor.is_empty() && self.offer.is_for_voter() { FIRST_CHUNK_DIVISOR } else { 1 }
    }

    fn has_received_data(&self) -> bool {
        !self.cursor.is_empty() || self.import.is_some()
    }

    /// A creation that has received nothing has nothing to lose by a change of its source.
    fn should_change_source(&self, offer: &Offer, context: &Context) -> bool {
        let timeout = context.env.get_rounds(CHUNK_TIMEOUT_ROUNDS << self.timeout_doublings);
        self.since.is_none()
            && !self.has_received_data()
            && self.offer.recipient == offer.recipient
            && self.offer.source != offer.source
            && context.env.liveness.can_replicate_to(offer.source.store)
            && (self.first_request_at.is_some_and(|time| context.env.now - time >= timeout)
                || !context.env.liveness.can_replicate_to(self.offer.source.store))
    }

    /// Every replica that has applied the pulled state exports the same versions, so the cursor stays
    /// valid. The exception is a lock's later deletion: a source that lacks it takes it for collected.
    fn can_continue_from(&self, offer: &Offer) -> bool {
        let mut locked_writes = self.offer.state.locks.iter().flat_map(|it| &it.content.mutations);
        self.has_received_data()
            && offer.recipient == self.offer.recipient
            && offer.applied.index >= self.offer.applied.index
            && offer.state.descriptor.epoch == self.offer.state.descriptor.epoch
            && locked_writes.all(|mutation| mutation.value().is_some())
    }

    /// A new source becomes a neighbor only with its first check message.
    fn is_source_silent(&self, context: &Context) -> bool {
        context.env.now - self.started_at >= context.env.config.tuning.get_response_timeout()
            && !context.env.liveness.can_replicate_to(self.offer.source.store)
    }
}

struct BlockedOffer {
    offer: Offer,
    /// When the region's first offer was blocked.
    blocked_at: MonotonicTime,
    received_at: MonotonicTime,
}

struct ChunkRequest {
    id: QueryId,
    sent_at: MonotonicTime,
    probe_at: MonotonicTime,
    /// It counts in `in_flight_count`, until its source is silent.
    is_counted: bool,
}

#[derive(Default)]
pub(crate) struct Pulls {
    pulls: BTreeMap<RegionId, Pull>,
    /// The pulls of voters, and then those of learners, that wait for their turn.
    queues: [VecDeque<RegionId>; 2],
    /// Offers that wait for a vacant range.
    blocked_offers: BTreeMap<RegionId, BlockedOffer>,
    in_flight_count: usize,
    /// The requests of other stores whose chunks a task may still be reading.
    exports: BTreeMap<(NodeId, QueryId), Weak<()>>,
    /// The highest commit timestamp that was imported for each region, until its replica reaches it.
    pub import_bounds: BTreeMap<RegionId, Timestamp>,
    /// A request reserves a learner's chunk, and the import settles the difference.
    pub rate_limit: RateLimit,
    pub(super) log_only_replicas: LogOnlyReplicas,
    pub(super) log_only_followers: LogOnlyFollowers,
}

impl Pulls {
    pub fn contains(&self, region: RegionId) -> bool {
        self.pulls.contains_key(&region)
    }

    pub(super) fn find_offer(&self, region: RegionId) -> Option<&Offer> {
        Some(&self.pulls.get(&region)?.offer)
    }

    fn get_queue(&mut self, region: RegionId) -> &mut VecDeque<RegionId> {
        &mut self.queues[usize::from(!self.pulls[&region].offer.is_for_voter())]
    }

    pub fn is_blocked(&self, region: RegionId) -> bool {
        self.blocked_offers.contains_key(&region)
    }

    /// Ends the request `id` of the region's pull. Returns whether that was outstanding.
    fn take_request(&mut self, region: RegionId, id: QueryId) -> bool {
        let pull = self.pulls.get_mut(&region);
        let request = pull.and_then(|pull| pull.request.take_if(|request| request.id == id));
        request.inspect(|it| self.in_flight_count -= usize::from(it.is_counted)).is_some()
    }

    pub fn repeat_lost_request(&mut self, region: RegionId, id: QueryId) {
        if self.take_request(region, id) {
            self.get_queue(region).push_front(region);
        }
    }
}

impl Context {
    pub(crate) fn answer_chunk_probe(&mut self, store: NodeId, id: QueryId, reply: RegionMessage) {
        if self.pulls.exports.get(&(store, id)).is_none_or(|guard| guard.strong_count() == 0) {
            self.output.send(store, reply);
        }
    }

    pub(crate) fn abandon_pull(&mut self, region: RegionId) {
        let Some(pull) = self.pulls.pulls.remove(&region) else { return };
        pull.permit.revoke();
        self.pulls.in_flight_count -=
            usize::from(pull.request.as_ref().is_some_and(|it| it.is_counted));
        match pull.since {
            None if !pull.has_received_data() => {
                self.coverage.remove(&pull.offer.state.descriptor.range)
            }
            None => self.release(&pull.offer.state.descriptor.range),
            Some(_) => {}
        }
    }

    fn continue_pull_from(&mut self, offer: &Offer) {
        let region = offer.state.descriptor.id;
        let pull = self.pulls.pulls.get_mut(&region).expect("the pull was just found");
        (pull.offer.source, pull.offer.leader_term) = (offer.source, offer.leader_term);
        (pull.started_at, pull.source_heard_at) = (self.env.now, self.env.now);
        if let Some(id) = pull.request.as_ref().map(|request| request.id) {
            self.pulls.repeat_lost_request(region, id);
        }
    }

    /// Returns the first waiting pull, if the limits admit another chunk of it.
    fn take_next_pull(&mut self) -> Option<RegionId> {
        let (Pulls { pulls, queues, rate_limit, in_flight_count, .. }, tuning) =
            (&mut self.pulls, &self.env.config.tuning);
        loop {
            let queue = queues.iter_mut().find(|queue| !queue.is_empty())?;
            let is_waiting = |pull: &&mut Pull| pull.request.is_none() && pull.import.is_none();
            let Some(pull) = pulls.get_mut(&queue[0]).filter(is_waiting) else {
                queue.pop_front();
                continue;
            };
            let urgency = pull.offer.get_urgency(&self.env.liveness);
            let divisor = pull.get_chunk_divisor();
            if *in_flight_count >= divisor * MAX_CHUNKS_IN_FLIGHT
                || !rate_limit.has_tokens(urgency, self.env.now, tuning)
            {
                return None;
            }
            pull.reserved_cost = urgency.get_cost(MAX_LEARNER_CHUNK_BYTES / divisor, tuning);
            rate_limit.take_tokens(pull.reserved_cost);
            return queue.pop_front();
        }
    }
}

pub(super) fn refuse_pull(pull: &SnapshotPull) -> RegionBody {
    let SnapshotPull { id, collection_point, .. } = *pull;
    RegionBody::SnapshotChunk { id, chunk: None, collection_point, span_points: None }
}

impl Replica {
    pub(crate) fn make_snapshot_offer(&self, to: ReplicaId, context: &Context) -> RegionBody {
        let leader_term = self.is_leader().then(|| self.get_term());
        let state = codec::encode(&self.state).into();
        let min_ts = context.env.round_ts.saturating_sub(context.env.get_rounds(URGENT_LAG_ROUNDS));
        let mut other_voters =
            self.state.descriptor.voters.iter().filter(|it| ![self.id, to].contains(&it.replica));
        RegionBody::SnapshotOffer {
            leader_term,
            applied: self.get_applied(),
            state,
            is_urgent: self.get_resolved_ts(&context.sessions) < min_ts
                || other_voters.any(|voter| !context.env.liveness.can_replicate_to(voter.store)),
            is_data_needed: self
                .find_log_only_follower(context)
                .is_some_and(|follower| follower != to),
        }
    }

    /// A replica that does not lead offers too: it may need the missing replica's vote.
    pub(crate) fn handle_replica_missing(&mut self, from: Peer, context: &mut Context) {
        if self.state.descriptor.has_voter(from.replica) {
            self.handle_missing_voter(context);
        }
        if self.state.descriptor.find_store(from.replica).is_some() && !self.is_log_only() {
            let offer = self.make_snapshot_offer(from.replica, context);
            context.output.send(from.store, self.address_message(from, offer));
        }
    }

    pub(crate) fn handle_snapshot_pull(
        &mut self,
        to: Peer,
        pull: SnapshotPull,
        context: &mut Context,
    ) {
        // The next commit may wait for this transfer, and another leader would only repeat it.
        if let Activity::Awake(awake) = &mut self.activity {
            awake.commit_progress.1 = context.env.running_time;
        }
        // A restart can put this replica behind its offer, and a split can take a part of it away.
        if self.get_applied().index < pull.applied_index
            || !self.state.descriptor.range.contains_range(&pull.range)
            || self.is_log_only()
        {
            return context.output.send(to.store, self.address_message(to, refuse_pull(&pull)));
        }
        let (region, mut byte_limit) =
            (self.get_region_id(), context.env.config.tuning.snapshot_chunk_bytes);
        if !self.state.descriptor.has_voter(to.replica) {
            byte_limit = byte_limit.min(MAX_LEARNER_CHUNK_BYTES);
        } else if pull.cursor.is_empty() {
            byte_limit = byte_limit.div_ceil(FIRST_CHUNK_DIVISOR);
        }
        let guard = Arc::new(());
        context.pulls.exports.insert((to.store, pull.id), Arc::downgrade(&guard));
        let export = Export { region, from: self.id, to, pull, byte_limit, _guard: guard };
        context.output.run_task(Job::Export(export), context.env.now);
    }

    /// Raft acknowledges the snapshot only after the log write, which follows those of the data.
    fn install_snapshot(&mut self, offer: Offer, context: &mut Context) {
        let Offer { source, leader_term: Some(term), applied, state, .. } = offer else { return };
        let (region, index) = (self.get_region_id(), self.get_applied().index);
        let configuration = get_configuration(&state.descriptor);
        let install = |group: &mut RaftGroup| {
            group.install_snapshot(source.replica, term, applied, configuration)
        };
        if !self.update_group(context, install) {
            return;
        }
        context.output.counters.increment(Counter::Snapshots);
        let awake = self.wake(context);
        awake.empty_entry_count = 0;
        awake.recent_writes = RecentWrites::new(state.summary.newest_commit_ts);
        awake.last_active_at = context.env.now;
        let previous = std::mem::replace(&mut self.state, state).get_shape();
        context.output.log.items.push(LogItem::Applied { region, index });
        context.output.log.items.push(LogItem::Snapshot(Box::new(self.get_record())));
        context.output.log.after_sync.persisted.push((region, applied));
        self.handle_new_shape(previous, context);
    }
}

impl Worker {
    /// The sender repeats its offer until the receiver has installed one.
    pub(crate) fn handle_snapshot_offer(&mut self, offer: Offer) {
        let region = offer.state.descriptor.id;
        if offer.state.descriptor.find_store(offer.recipient) != Some(self.context.env.config.store)
            || !offer.has_valid_range()
            || !offer.has_valid_members()
        {
            return;
        }
        // A store whose disk is stalled cannot export, and its pull would hold up those from others.
        let liveness = &self.context.env.liveness;
        if liveness.is_answering(offer.source.store)
            && !liveness.can_replicate_to(offer.source.store)
        {
            return;
        }
        let (replica, epoch) = (self.replicas.get_mut(&region), offer.state.descriptor.epoch);
        if replica.is_some_and(|it| it.commit_confirmed_splits(epoch, &mut self.context)) {
            return;
        }
        self.take_log_if_needed(&offer);
        if let Some(pull) = self.context.pulls.pulls.get(&region) {
            if pull.should_change_source(&offer, &self.context) {
                return self.change_source(offer);
            }
            let is_current = pull.since.is_none() || pull.offer.leader_term >= offer.leader_term;
            let is_stalled =
                pull.offer.source != offer.source && pull.is_source_silent(&self.context);
            if is_current && !is_stalled && pull.offer.recipient >= offer.recipient {
                return;
            }
            if pull.can_continue_from(&offer) {
                // Only a leader's offer installs a state over a complete replica's.
                if offer.leader_term.is_some()
                    || self.replicas.get(&region).is_none_or(|it| it.is_log_only())
                {
                    self.context.continue_pull_from(&offer);
                }
                return;
            }
            self.context.abandon_pull(region);
        }
        let Some(replica) = self.replicas.get_mut(&region) else {
            return self.start_creation(offer);
        };
        if let Some(data) = replica.find_held_data() {
            return self.pull_for_log_only_replica(offer, data);
        }
        let Some(term) = offer.leader_term.filter(|term| *term >= replica.get_term()) else {
            return;
        };
        replica.update_group(&mut self.context, |group| group.observe_term(term));
        let since = replica.state.get_complete_ts();
        let is_ahead = offer.applied.index > replica.get_applied().index;
        if is_ahead && !replica.state.descriptor.range.contains_range(&offer.state.descriptor.range)
        {
            // The replica missed a merge, and `since` says nothing about the absorbed range.
            self.discard_outdated_replica(&offer);
        } else if is_ahead && offer.state.summary.newest_commit_ts > since {
            self.start_pull(offer, Some(since));
        } else {
            replica.install_snapshot(offer, &mut self.context);
        }
    }

    /// The source need not lead, since a state from the log's base on replaces no acknowledged entry.
    fn pull_for_log_only_replica(&mut self, offer: Offer, data: HeldData) {
        let Some(replica) = self.replicas.get_mut(&offer.state.descriptor.id) else { return };
        let has_range =
            replica.state.descriptor.range.contains_range(&offer.state.descriptor.range);
        match data {
            _ if offer.applied.index < replica.get_applied().index => {}
            HeldData::Nothing => self.start_creation(offer),
            HeldData::Through(_) if !has_range => self.discard_outdated_replica(&offer),
            HeldData::Through(since) => self.start_pull(offer, Some(since)),
        }
    }

    fn change_source(&mut self, offer: Offer) {
        let region = offer.state.descriptor.id;
        let timeout_doublings = self.context.pulls.pulls[&region].timeout_doublings;
        self.context.abandon_pull(region);
        self.start_creation(offer);
        if let Some(pull) = self.context.pulls.pulls.get_mut(&region) {
            pull.timeout_doublings = (timeout_doublings + 1).min(MAX_TIMEOUT_DOUBLINGS);
        }
    }

    fn start_creation(&mut self, offer: Offer) {
        let received_at = self.context.env.now;
        let previous = self.context.pulls.blocked_offers.get(&offer.state.descriptor.id);
        let blocked_at = previous.map_or(received_at, |previous| previous.blocked_at);
        self.try_creation(BlockedOffer { offer, blocked_at, received_at });
    }

    /// If the range is not vacant, it tries again in every round.
    fn try_creation(&mut self, blocked: BlockedOffer) {
        let BlockedOffer { offer, blocked_at, received_at } = blocked;
        let (context, descriptor) = (&mut self.context, &offer.state.descriptor);
        let tombstone = self.tombstones.get(&descriptor.id);
        if let Some(tombstone) =
            tombstone.filter(|it| !it.admits(offer.recipient, offer.applied, &offer.state))
        {
            if let Some(body) = offer.explain_refusal(tombstone) {
                let (region, from, to) = (descriptor.id, offer.recipient, offer.source.replica);
                context.output.send(offer.source.store, RegionMessage { region, from, to, body });
            }
            return;
        }
        let is_urgent = offer.is_needed_for_majority(&context.env.liveness);
        if context.env.liveness.is_disk_full && !is_urgent {
            return;
        }
        if context.coverage.try_add_exclusive(&descriptor.range) {
            if !context.env.engine.has_data(&descriptor.range) {
                self.create_log_only_if_needed(&offer);
                return self.start_pull(offer, None);
            }
            // A crash interrupted an earlier pull or deletion.
            context.release(&descriptor.range);
        }
        context.output.counters.increment(Counter::SnapshotsBlocked);
        context.vacancy_request.is_needed = true;
        // The holder's own leader gets some time to update it, which keeps its data.
        if is_urgent
            && context.env.now - blocked_at >= context.env.get_rounds(URGENT_VACANCY_ROUNDS)
        {
            let (epoch, range) = (descriptor.epoch, descriptor.range.clone());
            context.vacancy_request.add_urgent_region(descriptor.id, epoch, range);
        }
        if context.pulls.blocked_offers.len() < MAX_BLOCKED_OFFERS {
            let blocked = BlockedOffer { offer, blocked_at, received_at };
            context.pulls.blocked_offers.insert(blocked.offer.state.descriptor.id, blocked);
        }
    }

    /// To the protocol, a retried offer is a delayed message.
    fn retry_blocked_offers(&mut self) {
        // By then a source that still runs has repeated its offer.
        let lifetime = 2 * self.context.env.config.tuning.get_response_timeout();
        for (region, blocked) in std::mem::take(&mut self.context.pulls.blocked_offers) {
            let is_missing = self.replicas.get(&region).is_none_or(|replica| {
                replica.id == blocked.offer.recipient && replica.find_held_range().is_none()
            });
            if is_missing
                && !self.context.pulls.contains(region)
                && self.context.env.now - blocked.received_at < lifetime
                && self.context.env.liveness.can_replicate_to(blocked.offer.source.store)
            {
                self.try_creation(blocked);
            }
        }
    }

    /// Drops a replica that `offer` cannot update in place. A later offer creates it again.
    fn discard_outdated_replica(&mut self, offer: &Offer) {
        let region = offer.state.descriptor.id;
        let Some(replica) = self.replicas.get_mut(&region) else { return };
        if replica.is_log_only() {
            self.context.output.counters.increment(Counter::ReplicasDiscarded);
            self.context.vacancy_request.is_needed = true;
            return replica.set_held_data(HeldData::Nothing, &mut self.context);
        }
        // Only this replica and the source may hold the writes that the third voter has skipped.
        if offer.is_data_needed && offer.is_for_voter() {
            return;
        }
        // The log has overtaken the pull, and an older state says nothing about a merge in progress.
        replica.observe_commit(offer.applied, &mut self.context);
        if offer.applied.index <= replica.wake(&mut self.context).group.get_commit().index {
            return self.context.abandon_pull(region);
        }
        // It may have reported the source as frozen, and must then keep that data for the merge.
        let is_undecided = offer.state.is_frozen()
            || offer.state.get_covered_range() != offer.state.descriptor.range;
        if replica.state.merge.is_some()
            && is_undecided
            && offer.state.descriptor.epoch == replica.state.descriptor.epoch
        {
            return self.context.abandon_pull(region);
        }
        let last = replica.wake(&mut self.context).group.get_last_position();
        let floor = std::cmp::max_by_key(last, offer.applied, |it| (it.term, it.index));
        let (replica, hard_state) = (replica.id, replica.get_hard_state());
        let tombstone = match floor == offer.applied {
            true => Tombstone::DiscardedAtCommit { replica, hard_state, floor },
            false => Tombstone::Discarded { replica, hard_state, floor },
        };
        self.discard_replica(region, tombstone);
    }

    fn start_pull(&mut self, offer: Offer, since: Option<Timestamp>) {
        let (region, started_at) = (offer.state.descriptor.id, self.context.env.now);
        let pull = Pull {
            offer,
            since,
            cursor: Bytes::new(),
            started_at,
            source_heard_at: started_at,
            first_request_at: None,
            request: None,
            import: None,
            permit: ImportPermit::default(),
            reserved_cost: 0,
            timeout_doublings: 0,
        };
        self.context.pulls.pulls.insert(region, pull);
        self.context.pulls.get_queue(region).push_back(region);
    }

    /// A request waits for the log, so a slow disk slows the transfer instead of filling memory.
    pub(crate) fn request_chunks(&mut self) {
        let context = &mut self.context;
        while let Some(region) = context.take_next_pull() {
            let (id, collection_point) =
                (context.output.take_query_id(), context.env.engine.get_collection_point());
            let (sent_at, timeout) =
                (context.env.now, context.env.get_rounds(CHUNK_TIMEOUT_ROUNDS));
            let pull = context.pulls.pulls.get_mut(&region).expect("the pull was just found");
            pull.first_request_at.get_or_insert(sent_at);
            let Pull { offer, since, cursor, request, .. } = pull;
            *request =
                Some(ChunkRequest { id, sent_at, probe_at: sent_at + timeout, is_counted: true });
            context.pulls.in_flight_count += 1;
            let body = RegionBody::SnapshotPull(Box::new(SnapshotPull {
                id,
                applied_index: offer.applied.index,
                range: offer.state.descriptor.range.clone(),
                since: since.unwrap_or_default(),
                until: offer.state.summary.newest_commit_ts,
                cursor: cursor.clone(),
                collection_point,
            }));
            let Peer { replica: to, store } = offer.source;
            let message = RegionMessage { region, from: offer.recipient, to, body };
            context.output.send_after_sync(store, message);
        }
    }

    pub(crate) fn handle_snapshot_chunk(
        &mut self,
        region: RegionId,
        id: QueryId,
        chunk: Option<Box<DataChunk>>,
        collection_point: CollectionPoint,
        span_points: Option<SpanPoints>,
    ) {
        let context = &mut self.context;
        if !context.pulls.take_request(region, id) {
            return;
        }
        let pull = context.pulls.pulls.get_mut(&region).expect("the request was just found");
        let chunk = chunk.filter(|chunk| chunk.is_valid_for(&pull.offer.state.descriptor.range));
        let Some(chunk) = chunk else { return self.context.abandon_pull(region) };
        // The sender may have collected a deletion, and this replica may hold the deleted version.
        let newest_delete_ts = pull.offer.state.summary.newest_delete_ts;
        if pull.since.is_some_and(|since| since < collection_point.history_ts.min(newest_delete_ts))
        {
            let pull = context.pulls.pulls.remove(&region).expect("the pull was just found");
            return self.discard_outdated_replica(&pull.offer);
        }
        pull.import = Some(id);
        context.pulls.in_flight_count += 1;
        let (permit, mut complete_ts) = (pull.permit.clone(), pull.offer.state.get_complete_ts());
        // The collection point has passed an idle region's last commit, and rises during a slow transfer.
        if context.raise_import_bound(region, &chunk) <= complete_ts {
            complete_ts = Timestamp::MAX;
        }
        let import =
            Import { region, id, chunk, collection_point, span_points, complete_ts, permit };
        context.output.run_task(Job::Import(import), context.env.now);
    }

    /// The chunk of an abandoned pull needs no log record: no state will rely on it, and if its range
    /// was released, the deletion waits for the task.
    pub(crate) fn handle_import_result(&mut self, result: ImportResult) {
        let (context, ImportResult { region, id, imported }) = (&mut self.context, result);
        context.pulls.in_flight_count -= 1;
        let pull = context.pulls.pulls.get_mut(&region);
        let Some(pull) = pull.filter(|pull| pull.import == Some(id)) else { return };
        pull.import = None;
        let Some(ImportedChunk { log_items, next_cursor }) = imported else {
            return context.pulls.get_queue(region).push_front(region);
        };
        context.output.counters.increment(Counter::SnapshotChunks);
        let cost = pull
            .offer
            .get_urgency(&context.env.liveness)
            .get_cost(log_items.iter().map(Vec::len).sum(), &context.env.config.tuning);
        context.pulls.rate_limit.take_tokens(cost - pull.reserved_cost);
        context.output.log.encoded_items.extend(log_items);
        if let Some(cursor) = next_cursor {
            pull.cursor = cursor;
            context.pulls.get_queue(region).push_front(region);
        } else if let Some(pull) = context.pulls.pulls.remove(&region) {
            self.finish_pull(pull);
        }
    }

    fn finish_pull(&mut self, pull: Pull) {
        let Pull { offer, since, .. } = pull;
        let region = offer.state.descriptor.id;
        if let Some(replica) = self.replicas.get_mut(&region).filter(|it| it.is_log_only()) {
            replica.add_pulled_data(&offer, &mut self.context);
            if since.is_none() {
                self.context.release(&offer.state.descriptor.range);
            }
            return;
        }
        if since.is_some() {
            return self.with_replica(region, |replica, context| {
                if replica.state.descriptor.range.contains_range(&offer.state.descriptor.range) {
                    replica.install_snapshot(offer, context);
                }
            });
        }
        self.context.coverage.add(&offer.state.get_covered_range());
        self.context.coverage.remove(&offer.state.descriptor.range);
        self.create_replica(self.build_record(&offer), Some(offer.source), false);
    }

    /// Returns the record of the replica that `offer` creates.
    pub(super) fn build_record(&self, offer: &Offer) -> RegionRecord {
        let (replica, applied, state) = (offer.recipient, offer.applied, offer.state.clone());
        let mut hard_state = HardState { term: applied.term, vote: None };
        let tombstone = self.tombstones.get(&state.descriptor.id);
        if let Some(kept) = tombstone.and_then(|it| it.find_hard_state(replica)) {
            hard_state = hard_state.max(kept);
        }
        RegionRecord { replica, hard_state, applied, state, reported_epoch: Epoch(0) }
    }

    /// Once a round: probes for late chunks, and gives up on silent sources.
    pub(crate) fn check_pulls(&mut self) {
        let context = &mut self.context;
        let (now, min_interval) = (context.env.now, context.env.get_rounds(PROBE_INTERVAL_ROUNDS));
        let (pulls, mut probes) = (&mut context.pulls, Vec::new());
        pulls.exports.retain(|_, guard| guard.strong_count() > 0);
        for (&region, Pull { offer, request, source_heard_at, .. }) in &mut pulls.pulls {
            let is_answering = context.env.liveness.can_replicate_to(offer.source.store);
            if is_answering {
                *source_heard_at = now;
            }
            let Some(request) = request.as_mut().filter(|it| it.probe_at <= now) else { continue };
            if is_answering {
                request.probe_at =
                    now + min_interval.max((now - request.sent_at) / 8).min(MAX_PROBE_INTERVAL);
                let (from, to) = (offer.recipient, offer.source.replica);
                let body = RegionBody::ChunkProbe { id: request.id };
                probes.push((offer.source.store, RegionMessage { region, from, to, body }));
            } else {
                pulls.in_flight_count -= usize::from(std::mem::take(&mut request.is_counted));
            }
        }
        for (store, probe) in probes {
            // It must not overtake its request.
            context.output.send_after_sync(store, probe);
        }
        self.abandon_silent_pulls(SILENT_SOURCE_TIMEOUT);
        self.retry_blocked_offers();
        self.check_log_only_replicas();
        self.check_log_only_followers();
    }

    /// Keeps those that have received data for `timeout`, since a transfer can delay the checks.
    pub(super) fn abandon_silent_pulls(&mut self, timeout: Duration) {
        let context = &self.context;
        let abandoned = context.pulls.pulls.iter().filter(|(_, pull)| {
            pull.is_source_silent(context)
                && (!pull.has_received_data() || context.env.now - pull.source_heard_at >= timeout)
        });
        for region in Vec::from_iter(abandoned.map(|(region, _)| *region)) {
            self.context.abandon_pull(region);
        }
    }
}
