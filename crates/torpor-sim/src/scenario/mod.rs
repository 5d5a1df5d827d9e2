//! A random scenario: a cluster, a workload and a fault schedule, all drawn from one seed.

mod consumers;
mod contention;
mod fault_kinds;
mod fault_schedule;
mod full_load;
mod member_replacer;
mod operations;
mod operator;
mod overloads;
mod restores;
mod workload;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use torpor_proto::version::VersionRange;

use crate::checker::{Property, Violation};
use crate::cluster::Cluster;
use crate::config::ClusterConfig;
use crate::coverage::Coverage;
use crate::digest::Digest;
use crate::random::Random;
use crate::trace::{Trace, TraceFilter};
use consumers::Consumers;
use contention::Contention;
use fault_schedule::FaultSchedule;
use member_replacer::MemberReplacer;
use operator::Operator;
use overloads::Overloads;
use restores::Restores;
use workload::Workload;

/// What the faults and operations of a run concentrate on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Profile {
    /// Every kind of fault and operation.
    General,
    /// Dense splits, merges and deletes, with crashes that follow them and the steps of checkpoints.
    Restarts,
    /// Recent copies of the disks of a store, a member or a zone, restored during partitions.
    Restores,
    /// Dense and slow moves of regions with many rows, whose history expires meanwhile.
    Transfers,
    /// One fault at a time under full load, which must multiply no node's traffic.
    FullLoad,
}

impl Profile {
    pub fn from_seed(seed: u64) -> Self {
        match seed % 16 {
            3 | 11 => Self::Restores,
            7 | 15 => Self::Restarts,
            13 => Self::Transfers,
            5 if seed % 32 == 21 => Self::FullLoad,
            _ => Self::General,
        }
    }
}

#[derive(Clone, Debug)]
pub struct RunOptions {
    /// The virtual time of load and faults. Recovery and the audit follow it.
    pub duration: Duration,
    pub trace_filter: Option<TraceFilter>,
    /// Whether to compute [`RunReport::digest`], which encodes every message.
    pub needs_digest: bool,
}

impl Default for RunOptions {
    fn default() -> Self {
        Self { duration: Duration::from_secs(60), trace_filter: None, needs_digest: false }
    }
}

#[derive(Debug)]
pub struct RunReport {
    pub config: ClusterConfig,
    pub violations: Vec<Violation>,
    /// A hash of the events, packets, log records, client results and counters. It is equal in every
    /// run of one seed.
    pub digest: Option<u64>,
    pub coverage: Coverage,
    pub trace: Trace,
}

pub fn run_seed(seed: u64, options: &RunOptions) -> RunReport {
    let (mut random, profile) = (Random::new(seed), Profile::from_seed(seed));
    let mut config = ClusterConfig {
        trace_filter: options.trace_filter.clone(),
        ..match profile {
            Profile::General | Profile::Restores => ClusterConfig::draw(&mut random),
            Profile::Restarts => ClusterConfig::draw_for_restarts(&mut random),
            Profile::Transfers => ClusterConfig::draw_for_transfers(&mut random),
            Profile::FullLoad => ClusterConfig::draw_for_full_load(&mut random),
        }
    };
    if profile != Profile::FullLoad && config.seed.is_multiple_of(2) {
        config = config.with_placement_relays();
    }
    // An upgrade that is not finalized.
    if (config.seed >> 32).is_multiple_of(4) {
        config.version = VersionRange::SUPPORTED.min;
    }
    if profile != Profile::Transfers
        && (config.seed / 6).is_multiple_of(3)
        && !config.has_scaled_limits()
    {
        config = config.with_thresholds_in_data_range();
    }
    let mut cluster = Cluster::create_stopped(config.clone());
    cluster.environment.digest = options.needs_digest.then(Digest::default);
    // After a panic the cluster is only read, for the report.
    let result = catch_unwind(AssertUnwindSafe(|| {
        run_scenario(&mut cluster, random, profile, options.duration)
    }));
    let violations = result.unwrap_or_else(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str);
        let message = message.or(payload.downcast_ref::<&str>().copied()).unwrap_or("panic");
        vec![Property::Assertion.report(cluster.get_time(), None, message.into())]
    });
    let (coverage, trace) = (cluster.get_coverage(), cluster.take_trace());
    let history = cluster.environment.recorder.history.borrow();
    let digest = cluster.environment.digest.take().map(|it| it.finish(&history, &coverage));
    RunReport { config, violations, digest, coverage, trace }
}

fn run_scenario(
    cluster: &mut Cluster,
    mut random: Random,
    profile: Profile,
    duration: Duration,
) -> Vec<Violation> {
    cluster.bootstrap();
    if profile == Profile::FullLoad {
        full_load::run_faults_at_full_load(cluster, random, duration);
        return cluster.find_violations();
    }
    let mut contention = Contention::draw(random.fork(), cluster);
    contention.check_fault_free_burst(cluster);
    let end_time = cluster.get_time() + duration;
    let mut workload = Workload::draw(random.fork(), cluster, profile);
    let mut consumers = Consumers::draw(random.fork(), cluster);
    let mut faults = FaultSchedule::draw(random.fork(), cluster, profile);
    let mut operator = Operator::draw(random.fork(), cluster, profile);
    let mut replacer = MemberReplacer::draw(random.fork(), cluster);
    let mut overloads = Overloads::draw(random.fork(), cluster);
    let mut restores = Restores::draw(random.fork(), cluster, profile);
    while cluster.get_time() < end_time {
        let next_times = [
            restores.run_due(cluster),
            workload.run_due(cluster),
            contention.run_due(cluster),
            consumers.run_due(cluster),
            operator.run_due(cluster),
            faults.run_due(cluster),
            replacer.run_due(cluster),
            overloads.run_due(cluster),
        ];
        let next_time = next_times.into_iter().fold(end_time, Ord::min);
        faults.advance_until(cluster, next_time);
    }
    faults.finish(cluster);
    workload.finish(cluster);
    contention.finish(cluster);
    operator.finish(cluster);
    replacer.finish(cluster);
    match overloads.finish(cluster) {
        Ok(()) => cluster.find_violations(),
        Err(violation) => vec![violation],
    }
}
