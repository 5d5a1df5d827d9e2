//! A random operator, and the replacement of a store that has lost its disk.

use std::time::Duration;

use strum::VariantArray;
use torpor_proto::operator::{OperatorRequest, OperatorResponse};
use torpor_proto::{Error, Key, NodeId, RegionId};

use super::Profile;
use crate::cluster::{Cluster, Joining, Pending};
use crate::config::get_key;
use crate::random::Random;
use crate::time::VirtualTime;

const MAX_ADDED_STORES: usize = 2;

#[derive(Clone, Copy, VariantArray)]
enum Action {
    Split,
    Merge,
    Move,
    TransferLeader,
    Drain,
    AddStore,
    RemoveStore,
}

pub(super) struct Operator {
    random: Random,
    /// Empty in a run without an operator.
    actions: Vec<(Action, u32)>,
    max_interval: Duration,
    next_action: VirtualTime,
    joining_stores: Vec<Joining>,
    pending_requests: Vec<Pending<Result<OperatorResponse, Error>>>,
    added_store_count: usize,
    draining_store: Option<NodeId>,
}

impl Operator {
    pub fn draw(mut random: Random, cluster: &Cluster, profile: Profile) -> Self {
        let mut actions = random.draw_swarm(Action::VARIANTS);
        let (change_weight, idle_percent, intervals_ms) = match profile {
            Profile::General | Profile::FullLoad | Profile::Restores => (2, 30, [300, 1500, 6000]),
            Profile::Restarts => (12, 0, [100, 300, 600]),
            Profile::Transfers => {
                actions.push((Action::Move, 24));
                (1, 0, [300, 600, 1500])
            }
        };
        actions.extend([(Action::Split, change_weight), (Action::Merge, change_weight)]);
        if random.draw_bool(idle_percent) {
            actions.clear();
        }
        Self {
            actions,
            max_interval: Duration::from_millis(random.choose(&intervals_ms)),
            next_action: cluster.get_time(),
            joining_stores: Vec::new(),
            pending_requests: Vec::new(),
            added_store_count: 0,
            draining_store: None,
            random,
        }
    }

    /// Returns the time of the next action.
    pub fn run_due(&mut self, cluster: &mut Cluster) -> VirtualTime {
        for joining in self.joining_stores.extract_if(.., |joining| joining.has_answer()) {
            cluster.finish_join(joining);
        }
        if self.next_action <= cluster.get_time() {
            self.next_action = cluster.get_time() + self.random.draw_duration(self.max_interval);
            self.replace_lost_stores(cluster);
            if !self.actions.is_empty()
                && let Some(request) = self.draw_request(cluster)
            {
                let timeout = self.random.draw_log_uniform_ms(100, 3200);
                self.pending_requests.push(cluster.start_operation(request, timeout));
            }
        }
        self.next_action
    }

    /// Runs after the faults have ended.
    pub fn finish(mut self, cluster: &mut Cluster) {
        self.replace_lost_stores(cluster);
        for joining in self.joining_stores {
            cluster.finish_join(joining);
        }
        // A drain begins only at a repetition of its request, which must precede `wait_until_settled`.
        for request in self.pending_requests {
            cluster.wait_for_task(request);
        }
    }

    fn replace_lost_stores(&mut self, cluster: &mut Cluster) {
        let lost_stores =
            (cluster.get_lost_nodes() & cluster.get_stores()) - cluster.get_retired_stores();
        self.joining_stores.extend(lost_stores.iter().map(|store| cluster.start_join(store, true)));
    }

    fn draw_request(&mut self, cluster: &mut Cluster) -> Option<OperatorRequest> {
        let store = self.random.choose(&cluster.get_stores().to_vec());
        let key = self.draw_key(cluster);
        Some(match self.random.choose_weighted(&self.actions) {
            Action::Split => OperatorRequest::Split(key),
            Action::Merge => OperatorRequest::Merge(cluster.find_region(&key).range.start),
            Action::Move => OperatorRequest::Move { key, to: store },
            Action::TransferLeader => {
                let to = self.random.choose(&cluster.find_region(&key).voters).store;
                OperatorRequest::TransferLeader { key, to }
            }
            Action::Drain => match self.draining_store.take() {
                Some(drained) => OperatorRequest::UndoDrain(drained),
                None => OperatorRequest::Drain(*self.draining_store.insert(store)),
            },
            Action::AddStore if self.added_store_count < MAX_ADDED_STORES => {
                self.added_store_count += 1;
                self.joining_stores.push(cluster.start_join(store, false));
                return None;
            }
            Action::RemoveStore if cluster.get_retired_stores().is_empty() => {
                OperatorRequest::Remove(store)
            }
            Action::AddStore | Action::RemoveStore => return None,
        })
    }

    /// Prefers the keys that transactions have just written.
    fn draw_key(&mut self, cluster: &Cluster) -> Key {
        let history = cluster.environment.recorder.history.borrow();
        let recent = history.txns.iter().nth_back(self.random.draw_usize(0, 10));
        if let Some(txn) = recent.filter(|_| self.random.draw_bool(60)) {
            return txn.get_first_key().clone();
        }
        let region_count = cluster.environment.config.region_count as usize;
        get_key(
            RegionId(self.random.draw_usize(1, region_count) as u64),
            self.random.draw_usize(0, 3),
        )
    }
}
