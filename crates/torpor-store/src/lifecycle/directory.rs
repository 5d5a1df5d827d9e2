//! What replicas tell the directory, and how a removed replica learns of its removal.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use torpor_proto::check::Health;
use torpor_proto::placement::{RegionReport, RegionStatistics};
use torpor_proto::{MonotonicTime, RegionId};

use crate::internal::{ControlEvent, ReportAnswer};
use crate::replica::Replica;
use crate::worker::{Context, Worker};

/// Longer than an election, so that the replicas of a failed leader's regions ask nothing.
const MEMBERSHIP_CHECK_DELAY: Duration = Duration::from_secs(3);
const URGENT_CHECK_DELAY: Duration = Duration::from_millis(200);
/// The most replicas that one worker asks about at a time.
const MAX_MEMBERSHIP_CHECKS: usize = 4096;

/// The replicas that have recently been without a leader or a majority, or frozen.
#[derive(Default)]
pub(crate) struct MembershipChecks {
    regions: BTreeSet<RegionId>,
    check_at: Option<MonotonicTime>,
    /// Where the previous check stopped.
    next_region: RegionId,
}

impl MembershipChecks {
    pub fn add(&mut self, region: RegionId, now: MonotonicTime) {
        self.regions.insert(region);
        self.check_at.get_or_insert(now + MEMBERSHIP_CHECK_DELAY);
    }

    pub fn list_regions_from(&self, first: RegionId) -> impl Iterator<Item = RegionId> {
        self.regions.range(first..).copied()
    }

    /// A removed replica may hold the range of a waiting snapshot, or send messages that nobody answers.
    pub fn advance_check_time(&mut self, now: MonotonicTime) {
        self.check_at = self.check_at.map(|time| time.min(now + URGENT_CHECK_DELAY));
    }
}

impl Replica {
    pub(crate) fn report_descriptor(&self, context: &mut Context) {
        self.send_report(None, context);
    }

    pub(crate) fn send_report(&self, statistics: Option<RegionStatistics>, context: &mut Context) {
        let descriptor = self.state.descriptor.clone();
        let report = RegionReport {
            descriptor,
            replica: self.id,
            statistics,
            load: None,
            is_retained: false,
        };
        match self.has_unconfirmed_recovery() {
            true => context.output.send_to_control_after_sync(ControlEvent::Report(vec![report])),
            false => context.output.region_reports.push(report),
        }
    }

    pub(crate) fn needs_membership_check(&self, context: &Context) -> bool {
        let has_leader = if self.is_leader() {
            // The stores can answer although their replicas have long been replaced.
            self.get_links()
                .iter()
                .any(|link| link.is_accepting && context.env.liveness.is_answering(link.peer.store))
        } else {
            self.get_claimant().is_some_and(|store| context.env.liveness.can_replicate_to(store))
        };
        !has_leader || self.state.is_frozen()
    }
}

impl Worker {
    /// Once a round. A store without timestamps cannot reach the directory either.
    pub(crate) fn run_membership_checks(&mut self) {
        let context = &mut self.context;
        if context.env.liveness.status.health == Health::NoTimestamps
            || context.membership_checks.check_at.take_if(|time| *time <= context.env.now).is_none()
        {
            return;
        }
        let mut regions = mem::take(&mut context.membership_checks.regions);
        regions.retain(|region| {
            self.replicas.get(region).is_some_and(|it| it.needs_membership_check(context))
        });
        let first = context.membership_checks.next_region;
        for region in
            regions.range(first..).chain(regions.range(..first)).take(MAX_MEMBERSHIP_CHECKS)
        {
            self.replicas[region].report_descriptor(context);
            context.membership_checks.next_region = *region;
        }
        context.membership_checks.check_at =
            (!regions.is_empty()).then_some(context.env.now + MEMBERSHIP_CHECK_DELAY);
        context.membership_checks.regions = regions;
    }

    pub(crate) fn handle_report_answer(&mut self, answer: ReportAnswer) {
        let ReportAnswer { region, replica: id, epoch, retained_start, is_removed } = answer;
        if let Some(start) = retained_start {
            if is_removed {
                self.context.ownership.release_unneeded_copy(
                    (region, start),
                    epoch,
                    &mut self.context.output,
                );
            }
            return;
        }
        let Some(replica) = self.replicas.get_mut(&region).filter(|replica| replica.id == id)
        else {
            return;
        };
        // A recovery can continue a removed replica, if that is the last copy.
        if epoch.count_recoveries() < replica.state.descriptor.epoch.count_recoveries() {
            return;
        }
        if is_removed {
            self.try_remove_replica(region);
        } else if epoch > replica.reported_epoch {
            replica.reported_epoch = epoch;
            self.context.regions.dirty.insert(region);
        }
    }
}
