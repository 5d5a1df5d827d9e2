//! A leader's durable record of the [log-only](super::log_only) voter whose acknowledgements it counts.
//!
//! A voter that lacks a committed entry may drop its data or its log, because the two others hold
//! everything up to that entry. That is false if one of them is log-only, so the leader's offers say so.
//!
//! The third voter then cannot become log-only or be rebuilt. So that it needs no snapshot, the leader
//! keeps every entry that it lacks, also across a restart.
//! The leader can become that third voter itself, so it commits no entry that it could still lose.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_proto::raft::{RaftBody, RaftMessage};
use torpor_proto::region::Peer;
use torpor_proto::{LogIndex, MonotonicTime, NodeId, RegionId, ReplicaId, Term};

use crate::region::{LogItem, LogOnlyFollower};
use crate::replica::Replica;
use crate::worker::{Environment, Output, Replicas};

/// An idle leader would otherwise never notice a completion whose message was lost.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct LogOnlyFollowers {
    by_region: BTreeMap<RegionId, LogOnlyFollower>,
    /// The followers that have reported their data, each until the request with this sequence certifies that.
    uncertified_completions: BTreeMap<RegionId, (LogOnlyFollower, u64)>,
    probe_at: MonotonicTime,
}

impl LogOnlyFollowers {
    pub fn find_follower(&self, region: RegionId) -> Option<ReplicaId> {
        Some(self.by_region.get(&region)?.replica)
    }

    /// Returns the follower that is log-only, or would be so again on an old disk. As long as there is one,
    /// the third voter keeps its data, and the leader keeps the entries that it lacks.
    pub fn find_recorded_follower(&self, region: RegionId) -> Option<LogOnlyFollower> {
        let completion = self.uncertified_completions.get(&region).map(|(follower, _)| follower);
        self.by_region.get(&region).or(completion).copied()
    }

    pub fn is_data_needed(&self, region: RegionId, replica: ReplicaId) -> bool {
        self.find_recorded_follower(region).is_some_and(|it| it.replica != replica)
    }

    pub fn forget_certified_followers(&mut self, sequence: u64, output: &mut Output) {
        for (region, _) in self.uncertified_completions.extract_if(.., |_, it| it.1 <= sequence) {
            if !self.by_region.contains_key(&region) {
                output.log.items.push(LogItem::LogOnlyFollower { region, follower: None });
            }
        }
    }

    /// Returns the last index that `replica` may discard, if it has a log-only follower.
    pub fn find_discard_limit(&self, replica: &Replica) -> Option<LogIndex> {
        let follower = self.find_recorded_follower(replica.get_region_id())?.replica;
        let third_voter = replica.get_links().iter().find(|link| {
            link.peer.replica != follower && replica.state.descriptor.has_voter(link.peer.replica)
        });
        Some(third_voter.map_or(LogIndex(0), |link| link.matched_index))
    }

    pub fn list_stores(&self, replicas: &Replicas) -> Vec<NodeId> {
        let stores = self.by_region.iter().filter_map(|(region, follower)| {
            replicas.get(region)?.state.descriptor.find_store(follower.replica)
        });
        stores.collect()
    }

    pub fn load_follower(&mut self, region: RegionId, follower: LogOnlyFollower) {
        self.by_region.insert(region, follower);
    }

    /// For a checkpoint.
    pub fn log_followers(&self, replicas: &Replicas, output: &mut Output) {
        let regions = self.by_region.keys().chain(self.uncertified_completions.keys());
        for &region in BTreeSet::from_iter(regions) {
            let follower = self.find_recorded_follower(region);
            output.log.items.push(LogItem::LogOnlyFollower { region, follower });
            if let Some(awake) = replicas.get(&region).and_then(|replica| replica.get_awake()) {
                let entries = awake.group.get_applied_entries();
                output.log.items.push(LogItem::RetainedEntries { region, entries });
            }
        }
    }

    /// Runs before Raft sees the acceptance, so the log item precedes every commit that rests on it.
    pub fn record_acceptance(
        &mut self,
        leader: &Replica,
        follower: LogOnlyFollower,
        output: &mut Output,
    ) {
        let (region, LogOnlyFollower { replica, term, index }) = (leader.get_region_id(), follower);
        if !leader.is_leader()
            || term != leader.get_term()
            || !leader.state.descriptor.has_voter(replica)
            // A delayed acceptance has a lower index, also if the other follower is log-only by now.
            || self.by_region.get(&region).is_some_and(|it| (it.term, it.index) >= (term, index))
        {
            return;
        }
        if self.by_region.insert(region, follower).is_none_or(|known| known.replica != replica) {
            output.log.items.push(LogItem::LogOnlyFollower { region, follower: Some(follower) });
        }
    }

    /// Returns the part of an acceptance of `index` that counts. That of a log-only follower ends at
    /// the leader's synced entries: the third voter discards committed ones, and a leader that had lost
    /// them would need a snapshot.
    pub fn limit_acceptance(&self, leader: &Replica, from: ReplicaId, index: LogIndex) -> LogIndex {
        match leader.get_awake() {
            Some(awake) if self.find_follower(leader.get_region_id()) == Some(from) => {
                index.min(awake.group.get_matched_index(leader.id))
            }
            _ => index,
        }
    }

    /// Returns the log-only follower's latest acceptance if only a part of it has counted. To Raft it
    /// is a delayed message.
    pub fn find_deferred_acceptance(&self, leader: &Replica) -> Option<(Peer, RaftMessage)> {
        let &LogOnlyFollower { replica, term, index } =
            self.by_region.get(&leader.get_region_id())?;
        let link = leader.get_links().iter().find(|link| link.peer.replica == replica)?;
        let message = RaftMessage { term, body: RaftBody::AppendAccepted { index } };
        (term == leader.get_term() && leader.get_awake()?.group.get_matched_index(replica) < index)
            .then_some((link.peer, message))
    }

    /// Only a complete replica sends a plain acceptance.
    pub fn record_plain_acceptance(
        &mut self,
        leader: &Replica,
        from: Peer,
        (term, index): (Term, LogIndex),
        output: &mut Output,
    ) {
        let region = leader.get_region_id();
        if let Some(&follower) = self.by_region.get(&region)
            && (follower.replica, term) == (from.replica, leader.get_term())
            && leader.is_leader()
            && (term, index) >= (follower.term, follower.index)
        {
            // A certification needs the answer of a store that it names, and `from` may fail before that.
            for link in leader.get_links() {
                output.held_replies.request_store_certification(link.peer.store);
            }
            let sequence = output.held_replies.request_store_certification(from.store);
            self.by_region.remove(&region);
            self.uncertified_completions.insert(region, (follower, sequence));
        }
    }

    fn forget_follower(&mut self, region: RegionId, output: &mut Output) {
        self.by_region.remove(&region);
        output.log.items.push(LogItem::LogOnlyFollower { region, follower: None });
    }

    /// Once a round: forgets the obsolete records, and returns the followers that are due for a probe.
    pub fn check_followers(
        &mut self,
        replicas: &Replicas,
        env: &Environment,
        output: &mut Output,
    ) -> Vec<(RegionId, ReplicaId)> {
        let (is_probe_due, mut probes) = (self.probe_at <= env.now, Vec::new());
        if is_probe_due {
            self.probe_at = env.now + PROBE_INTERVAL;
        }
        for (region, LogOnlyFollower { replica: id, .. }) in self.by_region.clone() {
            // A later leader is complete, and holds every entry that this one has committed.
            let replica = (replicas.get(&region))
                .filter(|it| it.get_claim().is_none() && it.state.descriptor.has_voter(id));
            let Some(replica) = replica else {
                self.forget_follower(region, output);
                continue;
            };
            let store = replica.state.descriptor.find_store(id);
            if is_probe_due
                && replica.is_leader()
                && store.is_some_and(|store| env.liveness.can_replicate_to(store))
            {
                probes.push((region, id));
            }
        }
        probes
    }
}
