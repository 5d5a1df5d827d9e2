//! A voter that its majority needs takes a snapshot's state and the log first, and the data later.
//!
//! Until then it is *log-only*: it votes, accepts claims and acknowledges entries, but it applies,
//! serves and leads nothing. Every committed write stays on two stores:
//!
//! - It lacked the entry at its log's base, so the two other voters hold everything up to there. They
//!   [keep it](super::log_only_followers).
//! - Every later entry stays in its log, and any voter's state from the base on completes it.
//! - It accepts no change of the range or the voters, so only complete replicas commit one. It also
//!   reports no data for a merge.

use std::collections::BTreeSet;
use std::mem;

use torpor_proto::message::RegionBody;
use torpor_proto::raft::{RaftBody, RaftMessage};
use torpor_proto::region::Peer;
use torpor_proto::{KeyRange, MonotonicTime, RegionId, Term};

use super::Offer;
use crate::Counter;
use crate::feed::RecentWrites;
use crate::region::{AdminCommand, HeldData, LogItem, LogOnlyFollower, Shape};
use crate::replica::{Activity, Replica, get_configuration};
use crate::worker::{Context, Worker};

/// The log-only replicas of one worker accept no entry while they hold more than this.
const MAX_UNAPPLIED_BYTES: usize = 64 << 20;
const OFFER_REQUEST_ROUNDS: u32 = 3;

pub(crate) struct LogOnly {
    data: HeldData,
    /// The log of this term's leader continues with an entry that needs the data, so its appends are ignored.
    blocked_term: Option<Term>,
    request_offer_at: MonotonicTime,
}

#[derive(Default)]
pub(super) struct LogOnlyReplicas {
    /// Includes those that were completed or removed since the previous round.
    regions: BTreeSet<RegionId>,
    /// As of the previous round.
    unapplied_bytes: usize,
}

impl Offer {
    /// Only complete replicas can end a joint configuration.
    fn should_precede_data(&self) -> bool {
        self.is_urgent
            && self.is_for_voter()
            && !self.is_data_needed
            && !self.state.descriptor.is_joint()
    }
}

impl Replica {
    /// Returns `None` for a complete replica.
    pub(crate) fn find_held_data(&self) -> Option<HeldData> {
        Some(self.get_awake()?.log_only.as_ref()?.data)
    }

    pub(crate) fn is_log_only(&self) -> bool {
        self.find_held_data().is_some()
    }

    /// Returns the range that this replica holds in the store's coverage.
    pub(super) fn find_held_range(&self) -> Option<KeyRange> {
        (self.find_held_data() != Some(HeldData::Nothing)).then(|| self.state.get_covered_range())
    }

    fn mark_log_only(&mut self, data: HeldData, context: &mut Context) {
        let log_only = LogOnly { data, blocked_term: None, request_offer_at: context.env.now };
        self.wake(context).log_only = Some(Box::new(log_only));
        context.pulls.log_only_replicas.regions.insert(self.get_region_id());
    }

    fn replace_hold(&self, previous_range: Option<KeyRange>, context: &mut Context) {
        if let Some(range) = self.find_held_range() {
            context.coverage.add(&range);
        }
        if let Some(range) = previous_range {
            context.release(&range);
        }
    }

    pub(super) fn set_held_data(&mut self, data: HeldData, context: &mut Context) {
        let (region, base) = (self.get_region_id(), self.get_applied().index);
        let previous_range = self.find_held_range();
        self.mark_log_only(data, context);
        context.output.log.items.push(LogItem::HeldData { region, base, data });
        self.replace_hold(previous_range, context);
    }

    /// Takes the state of `offer`, and keeps the entries after it. `held_data` is `None` if the engine
    /// has all of that state's data.
    fn rebase_on_offer(
        &mut self,
        offer: &Offer,
        held_data: Option<HeldData>,
        context: &mut Context,
    ) {
        let (region, index) = (self.get_region_id(), self.get_applied().index);
        let (previous_range, leader) = (self.find_held_range(), self.find_leader());
        self.update_group(context, |group| {
            group.observe_term(offer.leader_term.unwrap_or(offer.applied.term));
            group.rebase_log(offer.applied, get_configuration(&offer.state.descriptor));
        });
        let descriptor = mem::replace(&mut self.state, offer.state.clone()).descriptor;
        let record = Box::new(self.get_record());
        context.output.log.items.push(LogItem::Applied { region, index });
        if let Some(data) = held_data {
            context.output.counters.increment(Counter::LogOnlyStarts);
            context.output.log.items.push(LogItem::LogOnly(record, data));
            self.mark_log_only(data, context);
        } else {
            context.output.counters.increment(Counter::Snapshots);
            context.output.log.items.push(LogItem::Snapshot(record));
            self.wake(context).log_only = None;
        }
        self.log_unapplied_entries(context);
        let awake = self.wake(context);
        awake.empty_entry_count = 0;
        awake.recent_writes = RecentWrites::new(offer.state.summary.newest_commit_ts);
        awake.last_active_at = context.env.now;
        self.replace_hold(previous_range, context);
        let covered_range = self.state.get_covered_range();
        self.handle_new_shape(Shape { descriptor, covered_range }, context);
        let peer = leader.filter(|_| held_data.is_none()).unwrap_or(offer.source);
        context
            .output
            .send_after_sync(peer.store, self.address_message(peer, RegionBody::ReplicaCreated));
        self.reconcile(context);
    }

    /// On a log-only replica, after the last chunk. The pull may have begun before the log's base.
    pub(super) fn add_pulled_data(&mut self, offer: &Offer, context: &mut Context) {
        if offer.applied.index >= self.get_applied().index {
            self.rebase_on_offer(offer, None, context);
        } else if offer.state.descriptor.range == self.state.descriptor.range {
            self.set_held_data(HeldData::Through(offer.state.get_complete_ts()), context);
            self.request_offers(context);
        }
    }

    /// Returns whether Raft should see `message`, of which it may have removed entries.
    pub(crate) fn filter_raft_message(
        &mut self,
        from: Peer,
        message: &mut RaftMessage,
        context: &mut Context,
    ) -> bool {
        let Activity::Awake(awake) = &mut self.activity else { return true };
        let Some(log_only) = &mut awake.log_only else { return true };
        match &mut message.body {
            // Raft takes no entry of an append that starts below the commit index.
            RaftBody::Append { previous, entries, .. }
                if previous.index >= awake.group.get_commit().index =>
            {
                if log_only.blocked_term == Some(message.term)
                    || context.pulls.log_only_replicas.unapplied_bytes > MAX_UNAPPLIED_BYTES
                {
                    return false;
                }
                if let Some(offset) = entries
                    .iter()
                    .position(|it| AdminCommand::from_entry(it).is_some_and(|it| it.needs_data()))
                {
                    entries.truncate(offset);
                    log_only.blocked_term = Some(message.term);
                }
            }
            // This replica would refuse a shorter log, and cannot lead instead.
            &mut RaftBody::PreVoteRequest { last: previous } => {
                let entries = awake.group.list_entries_after(previous);
                if !entries.is_empty() && self.is_in_doubt(context) {
                    self.send_to_peer(from, RegionBody::LogSuffix { previous, entries }, context);
                }
            }
            _ => {}
        }
        message.body != RaftBody::TimeoutNow
    }

    pub(crate) fn wrap_raft_message(&self, message: RaftMessage) -> RegionBody {
        match message.body {
            RaftBody::AppendAccepted { index } if self.is_log_only() => {
                RegionBody::LogOnlyAcceptance { term: message.term, index }
            }
            _ => RegionBody::Raft(message),
        }
    }

    fn send_to_peer(&self, peer: Peer, body: RegionBody, context: &mut Context) {
        context.output.send(peer.store, self.address_message(peer, body));
    }

    /// The leader sees no need for a snapshot, so a log-only replica asks for offers itself. A newer one
    /// also takes it past an entry that it refuses, or away from a former leader.
    fn request_offers(&mut self, context: &mut Context) {
        let source = context.pulls.find_offer(self.get_region_id()).map(|offer| offer.source);
        let has_source = source.is_some_and(|source| {
            context.env.liveness.can_replicate_to(source.store)
                && self.find_leader().is_none_or(|leader| leader == source)
        });
        let Some(log_only) = &mut self.wake(context).log_only else { return };
        if (has_source && log_only.blocked_term.is_none())
            || context.env.now < log_only.request_offer_at
        {
            return;
        }
        log_only.request_offer_at = context.env.now + context.env.get_rounds(OFFER_REQUEST_ROUNDS);
        let unknown_peer = self.get_awake().and_then(|awake| awake.unknown_peer);
        for peer in self.state.descriptor.list_peers().chain(unknown_peer) {
            if peer.replica != self.id && context.env.liveness.can_replicate_to(peer.store) {
                // It may not know that the base is committed.
                self.send_to_peer(peer, RegionBody::CommitNotice(self.get_applied()), context);
                self.send_to_peer(peer, RegionBody::ReplicaMissing, context);
            }
        }
    }
}

impl Worker {
    pub(crate) fn load_log_only_state(
        &mut self,
        region: RegionId,
        held_data: Option<HeldData>,
        follower: Option<LogOnlyFollower>,
    ) {
        if let Some(data) = held_data {
            self.with_replica(region, |replica, context| replica.mark_log_only(data, context));
        }
        if let Some(follower) = follower {
            self.context.pulls.log_only_followers.by_region.insert(region, follower);
        }
    }

    /// Starts the recipient's log at `offer`, if the majority cannot wait for the data.
    pub(super) fn take_log_if_needed(&mut self, offer: &Offer) {
        let (context, descriptor) = (&mut self.context, &offer.state.descriptor);
        let pulled_offer = context.pulls.find_offer(descriptor.id);
        let is_pull_usable = pulled_offer.map(|pulled| {
            (pulled.recipient, &pulled.state.descriptor.range)
                == (offer.recipient, &descriptor.range)
        });
        let Some(replica) = self.replicas.get_mut(&descriptor.id) else {
            // Without a pull or a tombstone, a local split may still create the replica with its data.
            if is_pull_usable.unwrap_or(self.tombstones.contains_key(&descriptor.id)) {
                self.create_log_only_if_needed(offer);
            }
            return;
        };
        if !offer.should_precede_data()
            // It may have reported its data for that merge.
            || (replica.state.merge.is_some() && offer.state.merge.is_some() && !replica.is_log_only())
            || offer.leader_term < Some(replica.get_term())
            || offer.applied.index <= replica.get_applied().index
            || replica.wake(context).group.has_entry(offer.applied)
        {
            return;
        }
        let complete_ts = replica.state.get_complete_ts();
        let data = match replica.find_held_data() {
            _ if !replica.state.descriptor.range.contains_range(&descriptor.range) => {
                HeldData::Nothing
            }
            Some(data) => data,
            None if offer.state.summary.newest_commit_ts <= complete_ts => return,
            None => HeldData::Through(complete_ts),
        };
        if is_pull_usable == Some(false) {
            context.abandon_pull(descriptor.id);
        }
        replica.wake(context).deferred_transfer = None;
        replica.rebase_on_offer(offer, Some(data), context);
    }

    /// The caller has checked that no local split can create the replica.
    pub(super) fn create_log_only_if_needed(&mut self, offer: &Offer) {
        let (region, data) = (offer.state.descriptor.id, HeldData::Nothing);
        let tombstone = self.tombstones.get(&region);
        if offer.should_precede_data()
            && !self.replicas.contains_key(&region)
            && tombstone.is_none_or(|it| it.admits(offer.recipient, offer.applied, &offer.state))
        {
            let record = self.build_record(offer);
            self.context.output.counters.increment(Counter::LogOnlyStarts);
            self.context.output.log.items.push(LogItem::LogOnly(Box::new(record.clone()), data));
            self.add_logged_replica(record, Some(offer.source), false);
            self.with_replica(region, |replica, context| replica.mark_log_only(data, context));
        }
    }

    /// Once a round.
    pub(super) fn check_log_only_replicas(&mut self) {
        let mut regions = mem::take(&mut self.context.pulls.log_only_replicas.regions);
        regions.retain(|region| self.replicas.get(region).is_some_and(|it| it.is_log_only()));
        let mut unapplied_bytes = 0;
        for &region in &regions {
            self.with_replica(region, |replica, context| {
                unapplied_bytes += replica.wake(context).group.get_tail_bytes();
                replica.request_offers(context);
            });
        }
        self.context.pulls.log_only_replicas = LogOnlyReplicas { regions, unapplied_bytes };
    }
}
