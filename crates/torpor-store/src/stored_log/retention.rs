//! Decides, once a round, which entries of a replica stay in memory, move to disk, or are discarded.

use std::mem;

use torpor_proto::LogIndex;

use super::get_budget;
use crate::Counter;
use crate::lifecycle::is_offer_urgent;
use crate::replica::{Activity, Awake, FollowerLink, Replica};
use crate::worker::{Context, Worker};

/// Above this share of the worker's memory for log tails, the entries that no reachable follower needs move
/// to disk.
const MAX_ABSENT_LOG_USE: f64 = 0.5;
/// If commits wait for a follower that lacks more, it becomes log-only instead of reading the entries.
const MAX_URGENT_STORED_BYTES: usize = 4 << 20;
/// A log-only replica that is applying its stored entries keeps this much in memory, so that it can finish.
const MAX_REPLAY_TAIL_BYTES: usize = 4 << 20;

/// Each is the last index that may be dropped.
struct Limits {
    /// From memory and from disk.
    discard_index: LogIndex,
    /// From memory.
    store_index: LogIndex,
}

/// `log_use` is the used share of the worker's memory for log tails. Returns `false` if entries still
/// wait to be stored, which hibernation would discard.
pub(crate) fn trim_log(replica: &mut Replica, log_use: f64, context: &mut Context) -> bool {
    let (region, is_pinned) = (replica.get_region_id(), context.is_log_pinned(replica));
    let Some(awake) = replica.get_awake() else { return true };
    let Limits { discard_index, store_index } = compute_limits(replica, awake, log_use, context);
    let Activity::Awake(awake) = &mut replica.activity else { return true };
    let Context { stored_logs, output, .. } = context;
    let applied_index = awake.group.get_applied().index;
    let old_index = mem::replace(&mut awake.previous_round_applied_index, applied_index);
    stored_logs.release_pages((region, Some(&mut awake.group)), discard_index, output);
    awake.group.discard_entries_through(discard_index);

    let (empty_count, group) = (awake.count_empty_entries_before_log(), &mut awake.group);
    let is_exhausted = log_use > 1.0;
    stored_logs.store_entries(
        (region, group),
        store_index,
        is_pinned && is_exhausted,
        empty_count,
        output,
    );
    stored_logs.set_pinned(region, is_pinned);
    // The engine has not taken the entries as fast as they arrive.
    if is_exhausted
        && !is_pinned
        && group.get_tail_base().index < old_index
        && stored_logs.write_quota_bytes == 0
    {
        stored_logs.release_pages((region, Some(group)), old_index, output);
        group.discard_entries_through(old_index);
    }
    group.get_tail_base().index >= store_index
}

fn compute_limits(replica: &Replica, awake: &Awake, log_use: f64, context: &Context) -> Limits {
    let get_index_if = |condition, index| if condition { index } else { LogIndex(0) };
    if replica.is_log_only() {
        let is_finishing = context.pulls.is_replaying(replica.get_region_id())
            && awake.group.get_tail_bytes() < MAX_REPLAY_TAIL_BYTES;
        let should_store = log_use > MAX_ABSENT_LOG_USE && !is_finishing;
        let store_index = get_index_if(should_store, awake.group.get_commit().index);
        return Limits { discard_index: awake.group.get_applied().index, store_index };
    }
    // One round's entries stay, so that a new leader can serve a follower that is just behind.
    let old_index = awake.previous_round_applied_index;
    let mut limits = Limits { discard_index: old_index, store_index: LogIndex(0) };
    if let Some(index) = context.log_only_followers.find_discard_limit(replica) {
        limits.discard_index = old_index.min(index);
        limits.store_index = get_index_if(log_use > MAX_ABSENT_LOG_USE, old_index);
    }
    for link in replica
        .get_links()
        .iter()
        .filter(|link| link.matched_index < awake.group.get_applied().index)
    {
        let is_reachable =
            context.env.liveness.can_replicate_to(link.peer.store) && !link.is_creation_deferred;
        let fits_memory = log_use <= if is_reachable { 1.0 } else { MAX_ABSENT_LOG_USE };
        if !can_use_stored_log(replica, awake, link, is_reachable, context) {
            let kept_index = link.matched_index.max(awake.group.get_tail_base().index);
            limits.discard_index =
                limits.discard_index.min(if fits_memory { kept_index } else { old_index });
            continue;
        }
        limits.discard_index = limits.discard_index.min(link.matched_index);
        // A hibernated replica has no entry in memory. A claim or an offer can stand for empty ones.
        let has_data = awake.group.get_tail_bytes()
            + context.stored_logs.get_cost(replica.get_region_id())
            > 0;
        let store_index =
            match has_data && !is_reachable && replica.is_past_hibernation_delay(context) {
                true => awake.group.get_applied().index,
                false => get_index_if(!fits_memory, old_index),
            };
        limits.store_index = limits.store_index.max(store_index);
    }
    limits
}

fn can_use_stored_log(
    leader: &Replica,
    awake: &Awake,
    link: &FollowerLink,
    is_reachable: bool,
    context: &Context,
) -> bool {
    let is_useful = if is_reachable {
        context.stored_logs.get_cost(leader.get_region_id()) <= MAX_URGENT_STORED_BYTES
            || !is_offer_urgent(leader, link.peer.replica, &context.sessions, &context.env)
    } else {
        // A leader that has never heard from the follower does not know what it lacks.
        let reached_index =
            link.matched_index.0 + u64::from(awake.count_empty_entries_before_log());
        link.matched_index == LogIndex(0) || reached_index >= awake.group.get_log_start().index.0
    };
    is_useful && !link.is_creation_deferred && get_budget(&context.env) > 0
}

impl Context {
    pub fn is_log_pinned(&self, replica: &Replica) -> bool {
        replica.is_log_only()
            || self.log_only_followers.find_recorded_follower(replica.get_region_id()).is_some()
    }
}

impl Worker {
    /// Once a round.
    pub(crate) fn enforce_stored_log_budget(&mut self) {
        let context = &mut self.context;
        for region in context.stored_logs.start_round(&context.env) {
            let replica = self.replicas.get_mut(&region).expect("a stored log has a replica");
            if context.is_log_pinned(replica) {
                continue;
            }
            let group = match &mut replica.activity {
                Activity::Awake(awake) => Some(&mut awake.group),
                Activity::Hibernated(_) => None,
            };
            context.output.counters.increment(Counter::StoredLogsEvicted);
            context.stored_logs.release_pages(
                (region, group),
                LogIndex(u64::MAX),
                &mut context.output,
            );
        }
        if context.stored_logs.has_retired_pages() {
            context.ownership.schedule_checkpoint(context.env.now);
        }
    }
}
