//! The components of a worker that a replica's step can reach.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use torpor_proto::{MonotonicTime, RegionId};

use super::{Environment, Output};
use crate::admin::{HistoryEnds, InheritedDeletions};
use crate::election::Elections;
use crate::feed::Feeds;
use crate::leader_check::SessionViews;
use crate::lifecycle::{LogOnlyFollowers, MembershipChecks, Pulls, RateLimit};
use crate::liveness::Liveness;
use crate::ownership::{RangeOwnership, SharedRangeTable};
use crate::read::{Reader, Reads};
use crate::stored_log::StoredLogs;
use crate::txn::{AbortedAttempts, ContentionCounts, Expiries, ValidationBudget};

/// The replicas that need the worker's attention, so that no step visits all of them.
#[derive(Default)]
pub(crate) struct RegionSets {
    pub awake: BTreeSet<RegionId>,
    /// The awake replicas whose Raft group may have output.
    pub touched: Vec<RegionId>,
    /// The replicas that have been awake since the latest checkpoint.
    pub dirty: BTreeSet<RegionId>,
    /// The replicas that have applied their own removal.
    pub removed: Vec<RegionId>,
    pub leader_count: u64,
    /// The children of splits that are not yet durable on their own workers.
    pub pending_children: BTreeSet<RegionId>,
    /// The leaders that have hibernated while a full store lacked one of their voters.
    pub deferred_creations: BTreeSet<RegionId>,
    pub history_ends: HistoryEnds,
    pub inherited_deletions: InheritedDeletions,
}

pub(crate) struct Context {
    pub env: Environment,
    pub output: Output,
    pub random: SmallRng,

    pub contention: ContentionCounts,
    pub aborted_attempts: AbortedAttempts,
    /// When a reservation of each of these regions expires, unless it ends earlier.
    pub reservation_timers: BTreeSet<(MonotonicTime, RegionId)>,
    pub expiries: Expiries,
    pub validation_budget: ValidationBudget,
    pub sessions: SessionViews,
    pub elections: Elections,
    pub reads: Reads,
    pub feeds: Feeds,
    pub pulls: Pulls,
    pub stored_logs: StoredLogs,
    pub log_only_followers: LogOnlyFollowers,
    pub ownership: RangeOwnership,
    pub membership_checks: MembershipChecks,
    /// How many leaderships may move back to their preferred stores now.
    pub leader_return_budget: f64,

    pub regions: RegionSets,
}

impl Context {
    pub fn new(
        env: Environment,
        worker_index: usize,
        range_table: SharedRangeTable,
        rate_limit: RateLimit,
    ) -> Self {
        Self {
            output: Output::new(&env.config, worker_index),
            random: SmallRng::seed_from_u64(env.config.seed.wrapping_add(worker_index as u64)),
            reads: Reads::new(&env.config),
            env,
            contention: ContentionCounts::default(),
            aborted_attempts: AbortedAttempts::default(),
            reservation_timers: BTreeSet::new(),
            expiries: Expiries::default(),
            validation_budget: ValidationBudget::default(),
            sessions: SessionViews::default(),
            elections: Elections::default(),
            feeds: Feeds::default(),
            pulls: Pulls::new(rate_limit),
            stored_logs: StoredLogs::default(),
            log_only_followers: LogOnlyFollowers::default(),
            ownership: RangeOwnership::new(range_table),
            membership_checks: MembershipChecks::default(),
            leader_return_budget: 0.0,
            regions: RegionSets::default(),
        }
    }

    pub fn borrow_reader(&mut self) -> Reader<'_> {
        let Self { reads, env, sessions, pulls, output, .. } = self;
        Reader { reads, env, sessions, pulls, output }
    }

    pub fn set_liveness(&mut self, liveness: Arc<Liveness>) {
        if !Arc::ptr_eq(&liveness, &self.env.liveness) {
            self.elections.voter_sets.update_views(&liveness);
            self.env.liveness = liveness;
        }
    }

    /// Once a round: frees the capacity that a burst has left behind.
    pub fn shrink_buffers(&mut self) {
        const RETAINED_LENGTH: usize = 1024;
        self.output.actions.shrink_to(RETAINED_LENGTH);
        self.regions.touched.shrink_to(RETAINED_LENGTH);
    }
}
