//! Decides what an offer does: update a replica, continue its pull, or discard it.

use std::time::Duration;

use torpor_proto::RegionId;

use super::Offer;
use super::pull::Pull;
use crate::Counter;
use crate::region::{HeldData, Tombstone};
use crate::task::Job;
use crate::worker::{Context, Worker};

/// A pull that has received data waits this long for a silent source, unless another one offers.
const SILENT_SOURCE_TIMEOUT: Duration = Duration::from_secs(10);

impl Context {
    pub(crate) fn abandon_pull(&mut self, region: RegionId) {
        let Some(pull) = self.pulls.remove_pull(region) else { return };
        match (pull.has_local_rows(), pull.offer.get_range()) {
            (false, range) if pull.has_received_data() => self.release_imported_range(range),
            (false, range) => self.ownership.cancel_import(range, self.env.now, &mut self.output),
            (true, range) if pull.is_creation => self.release_imported_range(range),
            (true, _) => {}
        }
        if let Some(table) = pull.table {
            self.output.run_task(Job::DiscardTable(table), self.env.now);
        }
    }

    pub(crate) fn abandon_silent_pulls(&mut self, timeout: Duration) {
        for region in self.pulls.list_silent_regions(timeout, &self.env) {
            self.abandon_pull(region);
        }
    }
}

impl Worker {
    /// Once a round.
    pub(crate) fn check_snapshots(&mut self) {
        self.exports.remove_finished();
        self.lock_transfers.remove_idle_transfers(self.context.env.now);
        self.context.pulls.probe_sources(&self.context.env, &mut self.context.output);
        self.context.pulls.report_progress(self.context.env.now, &mut self.context.output);
        self.context.abandon_silent_pulls(SILENT_SOURCE_TIMEOUT);
        if !self.context.env.liveness.disk_state.is_full() {
            self.blocked_offers.pruned_regions.clear();
        }
        self.retry_blocked_offers();
    }

    /// The sender repeats its offer until the receiver has installed one.
    pub(crate) fn handle_snapshot_offer(&mut self, offer: Offer) {
        let region = offer.get_region_id();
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
        if let Some(replica) = self.replicas.get_mut(&region)
            && offer.can_use_log_instead(replica)
            && !self.context.pulls.contains(region)
        {
            let (applied, state) = (offer.log_start.0, replica.state.clone());
            // A repeated offer finds the replica there already.
            if applied.index > replica.get_applied().index {
                replica.rebase_on_offer(
                    &Offer { applied, state, ..offer },
                    None,
                    &mut self.context,
                );
            }
            return;
        }
        match self.context.pulls.find_pull(region).is_some_and(Pull::is_pruning_for_deferral) {
            true if self.is_creation_deferred(&offer) => {}
            true => {
                self.take_log_if_needed(&offer);
                self.context.abandon_pull(region);
            }
            false => self.take_log_if_needed(&offer),
        }
        if offer.is_urgent && offer.is_for_voter() && !offer.should_precede_data() {
            self.context.pulls.mark_blocking(region);
        }
        if let Some(pull) = self.context.pulls.find_pull(region) {
            if pull.replay.is_some() && pull.offer.recipient == offer.recipient {
                return;
            }
            if pull.can_restart_from(&offer) {
                return self.context.pulls.replace_offer(offer, self.context.env.now);
            }
            if pull.should_change_source(&offer, &self.context.env) {
                let timeout_doublings = pull.timeout_doublings;
                self.context.abandon_pull(region);
                self.start_creation(offer);
                return self.context.pulls.double_timeout(region, timeout_doublings);
            }
            let is_current = pull.is_creation || pull.offer.leader_term >= offer.leader_term;
            let is_stalled =
                pull.offer.source != offer.source && pull.is_source_silent(&self.context.env);
            if is_current && !is_stalled && pull.offer.recipient >= offer.recipient {
                return;
            }
            if pull.can_continue_from(&offer) {
                // Only a leader's offer installs a state over a complete replica's.
                if offer.leader_term.is_some()
                    || self.replicas.get(&region).is_none_or(|it| it.is_log_only())
                {
                    self.context.pulls.continue_pull_from(&offer, self.context.env.now);
                }
                return;
            }
            self.context.abandon_pull(region);
        }
        self.start_transfer(offer);
    }

    /// The region has no pull.
    fn start_transfer(&mut self, offer: Offer) {
        let Some(replica) = self.replicas.get_mut(&offer.get_region_id()) else {
            return self.start_creation(offer);
        };
        if let Some(data) = replica.find_held_data() {
            // The source need not lead, since a state from the log's base on replaces no acknowledged entry.
            return match data {
                _ if offer.applied.index < replica.get_applied().index => {}
                HeldData::Nothing => self.start_creation(offer),
                HeldData::Through(since) if offer.is_within(replica) => {
                    self.context.pulls.start_pull(offer, Some(since), self.context.env.now)
                }
                HeldData::Through(_) => self.discard_outdated_replica(&offer),
            };
        }
        let Some(term) = offer.leader_term.filter(|term| *term >= replica.get_term()) else {
            return;
        };
        replica.update_group(&mut self.context, |group| group.observe_term(term));
        // An idle region's last commit is older than the source's change index, but this need not be.
        let since = replica.state.get_complete_ts().max(replica.resolved_ts);
        let is_ahead = offer.applied.index > replica.get_applied().index;
        if is_ahead && !offer.is_within(replica) {
            // The replica missed a merge, and `since` says nothing about the absorbed range.
            self.discard_outdated_replica(&offer);
        } else if is_ahead && offer.state.summary.newest_commit_ts > since {
            self.context.pulls.start_pull(offer, Some(since), self.context.env.now);
        } else {
            replica.install_snapshot(offer, &mut self.context);
        }
    }

    /// Starts the recipient's log at `offer`, if the majority cannot wait for the data.
    fn take_log_if_needed(&mut self, offer: &Offer) {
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
            || (offer.has_merge_of(replica) && !replica.is_log_only())
            || offer.leader_term < Some(replica.get_term())
            || offer.applied.index <= replica.get_applied().index
            || replica.wake(context).group.has_entry(offer.applied)
        {
            return;
        }
        let complete_ts = replica.state.get_complete_ts();
        let data = match replica.find_held_data() {
            _ if !offer.is_within(replica) => HeldData::Nothing,
            Some(data) => data,
            None if offer.state.summary.newest_commit_ts <= complete_ts => return,
            None => HeldData::Through(complete_ts),
        };
        if is_pull_usable == Some(false) {
            context.abandon_pull(descriptor.id);
        }
        if !offer.is_within(replica) {
            replica.retain_keys(None, context);
        }
        replica.wake(context).deferred_transfer = None;
        replica.rebase_on_offer(offer, Some(data), context);
    }

    /// Drops a replica that `offer` cannot update in place. A later offer creates it over its retained rows.
    pub(super) fn discard_outdated_replica(&mut self, offer: &Offer) {
        let region = offer.get_region_id();
        let Some(replica) = self.replicas.get_mut(&region) else { return };
        if replica.is_log_only() {
            self.context.output.counters.increment(Counter::ReplicasDiscarded);
            self.range_release_request.is_needed = true;
            replica.retain_keys_for_rebuild(&mut self.context);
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
        if offer.has_merge_of(replica) {
            return self.context.abandon_pull(region);
        }
        replica.retain_keys_for_rebuild(&mut self.context);
        let last = replica.wake(&mut self.context).group.get_last_position();
        let floor = std::cmp::max_by_key(last, offer.applied, |it| (it.term, it.index));
        let (replica, hard_state) = (replica.id, replica.get_hard_state());
        let tombstone = match floor == offer.applied {
            true => Tombstone::DiscardedAtCommit { replica, hard_state, floor },
            false => Tombstone::Discarded { replica, hard_state, floor },
        };
        self.discard_replica(region, tombstone);
    }
}
