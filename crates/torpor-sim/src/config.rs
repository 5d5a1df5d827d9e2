//! The shape and settings of a simulated cluster.

use std::time::Duration;

use torpor_flow::{Cost, CreditTuning};
use torpor_placement::SchedulerTuning;
use torpor_proto::operator::ClusterSettings;
use torpor_proto::version::{Version, VersionRange};
use torpor_proto::{Key, NodeId, RegionId};

use crate::node_set::{FIRST_CLIENT_ID, NodeSet};
use crate::random::Random;
use crate::trace::TraceFilter;

pub(crate) const ZONES: [&str; 3] = ["zone-a", "zone-b", "zone-c"];
const FIRST_STORE_ID: u32 = 4;
pub(crate) const CLIENT_COUNT: u32 = 6;
/// The client that creates and audits the cluster.
pub(crate) const AUDITOR: NodeId = NodeId(FIRST_CLIENT_ID + CLIENT_COUNT);

/// The CPU slowdown during an overload, so that a few thousand requests a second exceed the capacity.
pub(crate) const OVERLOAD_CPU_SLOWDOWN: u32 = 64;

#[derive(Clone, Debug)]
pub struct ClusterConfig {
    /// Seeds every delay, and the randomness of the nodes.
    pub seed: u64,
    /// The worker count of each store. Stores take IDs from 4, and zones in turn.
    pub worker_counts: Vec<usize>,
    /// At most 99.
    pub region_count: u64,
    /// The active cluster version.
    pub version: Version,
    pub store_tuning: torpor_store::Tuning,
    pub member_tuning: torpor_placement::Tuning,
    pub credit_tuning: CreditTuning,
    /// Applied before the regions are created.
    pub settings: ClusterSettings,
    pub latencies: Latencies,
    pub checkpoint_interval: Duration,
    /// Half of the workers begin their part of a checkpoint up to this much later than the others.
    pub max_checkpoint_skew: Duration,
    pub cache_miss_percent: u32,
    pub trace_filter: Option<TraceFilter>,
}

/// The delays of a cluster without faults.
#[derive(Clone, Copy, Debug)]
pub struct Latencies {
    /// One way. A message takes between one and two times this.
    pub same_zone: Duration,
    pub cross_zone: Duration,
    /// The longest usual wait of a thread that has input.
    pub scheduling: Duration,
    /// The longest sync, engine flush or task.
    pub disk: Duration,
}

impl Default for ClusterConfig {
    fn default() -> Self {
        Self {
            seed: 0,
            worker_counts: vec![2; 3],
            region_count: 3,
            version: VersionRange::SUPPORTED.max,
            // Many scripts are about the snapshot that a follower needs once its leader has hibernated.
            store_tuning: torpor_store::Tuning { max_stored_log_bytes: 0, ..Default::default() },
            member_tuning: Default::default(),
            credit_tuning: CreditTuning::default(),
            settings: ClusterSettings {
                is_balancing_enabled: false,
                is_merging_enabled: false,
                ..ClusterSettings::default()
            },
            latencies: Latencies {
                same_zone: Duration::from_micros(100),
                cross_zone: Duration::from_micros(700),
                scheduling: Duration::from_micros(100),
                disk: Duration::from_millis(1),
            },
            checkpoint_interval: Duration::from_secs(10),
            max_checkpoint_skew: Duration::ZERO,
            cache_miss_percent: 0,
            trace_filter: None,
        }
    }
}

impl ClusterConfig {
    /// Returns the default with the limits that [`Cluster::run_overload`](crate::Cluster) needs.
    pub fn with_scaled_limits() -> Self {
        Self {
            store_tuning: scale_store_tuning(),
            credit_tuning: scale_credit_tuning(),
            ..Self::default()
        }
    }

    /// Gives every zone of two or more stores a relay, and the frame intervals of a large cluster.
    pub fn with_placement_relays(mut self) -> Self {
        const FRAME_COST: Duration = Duration::from_millis(2);
        (self.store_tuning.max_direct_stores, self.store_tuning.placement_frame_cost) =
            (1, FRAME_COST);
        self.member_tuning.placement_frame_cost = FRAME_COST;
        self
    }

    pub(crate) fn has_scaled_limits(&self) -> bool {
        self.store_tuning.max_queued_cost == scale_store_tuning().max_queued_cost
    }

    pub(crate) fn get_initial_stores(&self) -> NodeSet {
        (FIRST_STORE_ID..).take(self.worker_counts.len()).map(NodeId).collect()
    }

    pub(crate) fn get_worker_count(&self, store: NodeId) -> usize {
        self.worker_counts[(store.0 - FIRST_STORE_ID) as usize % self.worker_counts.len()]
    }

    /// One core for each worker: a server's other cores do work that is not charged here. Only
    /// stores are charged any CPU time, so the count of another node has no effect.
    pub(crate) fn get_core_count(&self, node: NodeId) -> usize {
        self.get_worker_count(node.max(NodeId(FIRST_STORE_ID)))
    }

    pub(crate) fn draw(random: &mut Random) -> Self {
        let store_count = random.choose(&[3, 3, 3, 3, 4, 4, 5, 5, 6, 7]);
        let max_worker_count = random.draw_usize(1, 3);
        let region_count = random.choose(&[2, 3, 4, 6, 8, 12, 20, 36]);
        let mut draw_us = |values: &[u64]| Duration::from_micros(random.choose(values));
        let latencies = Latencies {
            same_zone: draw_us(&[30, 100, 300]),
            cross_zone: draw_us(&[300, 700, 2000, 5000]),
            scheduling: draw_us(&[10, 100, 1000, 3000]),
            disk: draw_us(&[200, 1000, 5000, 15_000]),
        };
        let store_tuning = match random.draw_bool(15) {
            true => scale_store_tuning(),
            false => draw_store_tuning(random, region_count as usize),
        };
        let config = Self {
            seed: random.draw_u64(),
            version: VersionRange::SUPPORTED.max,
            worker_counts: (0..store_count)
                .map(|_| random.draw_usize(1, max_worker_count))
                .collect(),
            region_count,
            member_tuning: draw_member_tuning(random, store_tuning.split_bytes),
            credit_tuning: scale_credit_tuning(),
            store_tuning,
            settings: draw_settings(random),
            latencies,
            checkpoint_interval: random.draw_log_uniform_ms(1000, 64_000),
            max_checkpoint_skew: Duration::ZERO,
            cache_miss_percent: random.choose(&[0, 10, 50, 100]),
            trace_filter: None,
        };
        config.with_drawn_storage_limits().with_drawn_credit()
    }

    /// With a limit of a few requests, they also wait and merge without an overload.
    fn with_drawn_credit(mut self) -> Self {
        if !self.has_scaled_limits() {
            let (random, default) =
                (&mut Random::new(self.seed.rotate_left(32)), CreditTuning::default());
            self.credit_tuning = CreditTuning {
                period: default.period * random.choose(&[1, 2, 4]) / 2,
                max_limit: random.choose(&[Cost::of_gets(1), Cost::of_gets(8), default.max_limit]),
            };
        }
        self
    }

    /// Keeps no entry on disk, a few pages, or as many as the default does. Half of the clusters
    /// create every replica from a table file, and half have small batches of messages.
    fn with_drawn_storage_limits(mut self) -> Self {
        let budgets = [0, 10_000, self.store_tuning.max_stored_log_bytes];
        self.store_tuning.max_stored_log_bytes = budgets[(self.seed % 3) as usize];
        let sizes = [0, self.store_tuning.min_table_bytes];
        self.store_tuning.min_table_bytes = sizes[(self.seed / 3 % 2) as usize];
        self.store_tuning.max_batch_messages = [256, 256, 3, 1][(self.seed / 6 % 4) as usize];
        self
    }

    /// Redraws the thresholds from the range of the simulated sizes and times, so that a run crosses them in
    /// both directions. A tiny or a default threshold has all data on one side.
    pub(crate) fn with_thresholds_in_data_range(mut self) -> Self {
        let random = &mut Random::new(!self.seed);
        self.store_tuning = redraw_store_tuning(random, self.store_tuning);
        let scheduling = SchedulerTuning::from_split_bytes(self.store_tuning.split_bytes);
        let member = &mut self.member_tuning;
        member.scheduling.merge_bytes = scheduling.merge_bytes;
        member.decision_retention = random.draw_log_uniform_ms(3000, 6000);
        member.checkpoint_log_bytes = random.draw_log_uniform(1000, 64_000) as usize;
        member.log_tail_bytes = random.draw_log_uniform(64, 16_384) as usize;
        member.chunk_bytes = random.draw_log_uniform(200, 6400) as usize;
        member.collection_interval = random.draw_log_uniform_ms(250, 2000);
        let retention = &mut self.settings.history_retention;
        *retention = random.draw_log_uniform_ms(1000, 4000).min(*retention);
        self
    }

    /// Draws a cluster whose stores often restart with region records from different moments, and
    /// with deletions in their logs that are already collected.
    pub(crate) fn draw_for_restarts(random: &mut Random) -> Self {
        /// About the most regions that the splits of such a run create.
        const MAX_REGION_COUNT: usize = 24;
        let mut config = Self::draw(random);
        config.worker_counts.iter_mut().for_each(|count| *count = random.draw_usize(2, 3));
        config.region_count = random.choose(&[2, 3, 4]);
        config.store_tuning = draw_store_tuning(random, MAX_REGION_COUNT);
        config.member_tuning = draw_member_tuning(random, config.store_tuning.split_bytes);
        config.member_tuning.collection_interval = Duration::from_millis(500);
        config.settings.history_retention = Duration::from_secs(1);
        config.checkpoint_interval = random.draw_log_uniform_ms(500, 16_000);
        config.max_checkpoint_skew = Duration::from_millis(random.choose(&[300, 3000, 6000]));
        config.with_drawn_storage_limits()
    }

    /// Has the limits that [`Cluster::run_fault_at_full_load`](crate::Cluster) needs.
    pub fn create_for_full_load(store_count: usize, region_count: u64) -> Self {
        let mut config = Self {
            worker_counts: vec![1; store_count],
            region_count,
            ..Self::with_scaled_limits()
        };
        // A frame to the placement service then carries as many writes as in a large cluster.
        config.store_tuning.placement_frame_cost *= OVERLOAD_CPU_SLOWDOWN;
        config
    }

    pub(crate) fn draw_for_full_load(random: &mut Random) -> Self {
        let mut config = Self {
            seed: random.draw_u64(),
            // Three stores exceed the limit: see `tests/hazards/known_gaps.rs`.
            ..Self::create_for_full_load(random.choose(&[6, 9]), random.choose(&[12, 36, 96]))
        };
        if random.draw_bool(50) {
            // A relay and the stores of its group share that time.
            config.store_tuning.max_direct_stores = 1;
            config.store_tuning.placement_frame_cost /= 5;
        }
        config
    }

    /// Draws a cluster in which each replica can move. A region's rows and its history are of about
    /// `min_table_bytes` each, so their sum often crosses that size during a pull.
    pub(crate) fn draw_for_transfers(random: &mut Random) -> Self {
        /// About the most regions that the splits of such a run create.
        const MAX_REGION_COUNT: usize = 24;
        let mut config = Self::draw(random);
        config.worker_counts = (0..6).map(|_| random.draw_usize(1, 2)).collect();
        config.region_count = random.choose(&[2, 3, 4]);
        config.store_tuning = draw_store_tuning(random, MAX_REGION_COUNT);
        let mut config = config.with_thresholds_in_data_range();
        config.store_tuning.min_table_bytes = random.draw_log_uniform(500, 4000);
        config
    }
}

/// Divides the default limits of cost and size by [`OVERLOAD_CPU_SLOWDOWN`], so that each stands for
/// the same time as on a real core.
fn scale_store_tuning() -> torpor_store::Tuning {
    let (default, divisor) = (torpor_store::Tuning::default(), OVERLOAD_CPU_SLOWDOWN as usize);
    torpor_store::Tuning {
        admission_window: torpor_store::Cost(default.admission_window.0 / divisor as u64),
        max_queued_cost: torpor_store::Cost(default.max_queued_cost.0 / divisor as u64),
        max_log_tail_bytes: default.max_log_tail_bytes / divisor,
        recent_write_bytes: default.recent_write_bytes / divisor,
        unsent_write_bytes: default.unsent_write_bytes / divisor,
        snapshot_chunk_bytes: default.snapshot_chunk_bytes / divisor,
        feed_frame_bytes: default.feed_frame_bytes / divisor,
        ..default
    }
}

fn scale_credit_tuning() -> CreditTuning {
    let default = CreditTuning::default();
    CreditTuning {
        max_limit: Cost(default.max_limit.0 / u64::from(OVERLOAD_CPU_SLOWDOWN)),
        ..default
    }
}

/// Draws each bound as tiny, small or the default. The timeouts stay, since P4 is stated for them.
fn draw_store_tuning(random: &mut Random, region_count: usize) -> torpor_store::Tuning {
    let default = torpor_store::Tuning::default();
    // A bound that limits throughput stays in proportion to the work, or P4 would fail for the
    // setting alone. The defaults take 10 batches to elect a full store, and 2 rounds to send
    // its claims.
    let tiny_campaign_count = region_count.div_ceil(10);
    let tiny_claim_count = region_count.div_ceil(8);
    torpor_store::Tuning {
        hibernation_delay: random.choose(&[Duration::from_millis(50), default.hibernation_delay]),
        max_campaigns: random.choose(&[tiny_campaign_count, default.max_campaigns]),
        max_claims_per_round: random.choose(&[tiny_claim_count, default.max_claims_per_round]),
        admission_window: random.choose(&[
            torpor_store::Cost::of_gets(16),
            torpor_store::Cost::of_gets(64),
            default.admission_window,
        ]),
        max_log_tail_bytes: random.choose(&[1, 1000, default.max_log_tail_bytes]),
        recent_write_bytes: random.choose(&[1, 2000, default.recent_write_bytes]),
        // Small, so that live feeds still read the engine.
        unsent_write_bytes: 500,
        snapshot_chunk_bytes: random.choose(&[300, 3000, default.snapshot_chunk_bytes]),
        split_bytes: random.choose(&[400, default.split_bytes, default.split_bytes]),
        leader_return_delay: random.choose(&[Duration::from_secs(1), default.leader_return_delay]),
        feed_frame_bytes: random.choose(&[500, 3000, default.feed_frame_bytes]),
        round_slice_length: random.choose(&[1, 4, default.round_slice_length]),
        ..default
    }
}

/// Names every field, so that a new one needs a decision here.
fn redraw_store_tuning(random: &mut Random, tuning: torpor_store::Tuning) -> torpor_store::Tuning {
    let mut draw_bytes = |min, max| random.draw_log_uniform(min, max) as usize;
    let split_bytes = draw_bytes(400, 12_800) as u64;
    torpor_store::Tuning {
        max_log_tail_bytes: draw_bytes(64, 65_536),
        max_stored_log_bytes: draw_bytes(512, 65_536),
        recent_write_bytes: draw_bytes(64, 65_536),
        unsent_write_bytes: draw_bytes(128, 8192),
        snapshot_chunk_bytes: draw_bytes(32, 512),
        feed_frame_bytes: draw_bytes(500, 16_000),
        min_table_bytes: draw_bytes(16, 512) as u64,
        split_bytes,
        split_write_rate: random.draw_log_uniform(8, 512) as u32,
        hibernation_delay: random.draw_log_uniform_ms(50, 1000),
        leader_return_delay: random.draw_log_uniform_ms(1000, 5000),
        round_slice_length: random.draw_log_uniform(1, 32) as usize,
        max_batch_messages: tuning.max_batch_messages,
        snapshot_bytes_per_second: random.draw_log_uniform(8 << 20, 256 << 20),
        // A move then lasts for several rounds, during which the GC safe point rises.
        rebalance_bytes_per_second: random.draw_log_uniform(4000, 32_000),
        // P4 is stated for these timeouts and rates.
        round_interval: tuning.round_interval,
        leader_timeout: tuning.leader_timeout,
        election_duration: tuning.election_duration,
        leader_returns_per_second: tuning.leader_returns_per_second,
        // These are already drawn in proportion to the work.
        max_campaigns: tuning.max_campaigns,
        max_claims_per_round: tuning.max_claims_per_round,
        admission_window: tuning.admission_window,
        max_queued_cost: tuning.max_queued_cost,
        max_direct_stores: tuning.max_direct_stores,
        placement_frame_cost: tuning.placement_frame_cost,
    }
}

fn draw_settings(random: &mut Random) -> ClusterSettings {
    let default = ClusterSettings::default();
    let seconds = Duration::from_secs;
    ClusterSettings {
        store_down_timeout: random.choose(&[seconds(5), default.store_down_timeout]),
        history_retention: random.choose(&[
            seconds(5),
            default.history_retention,
            default.history_retention,
        ]),
        retry_window: random.choose(&[seconds(5), default.retry_window, default.retry_window]),
        is_balancing_enabled: random.draw_bool(50),
        is_merging_enabled: random.draw_bool(50),
    }
}

fn draw_member_tuning(random: &mut Random, split_bytes: u64) -> torpor_placement::Tuning {
    let default = torpor_placement::Tuning::default();
    torpor_placement::Tuning {
        decision_retention: random.choose(&[Duration::from_secs(3), default.decision_retention]),
        checkpoint_log_bytes: random.choose(&[1000, 10_000, default.checkpoint_log_bytes]),
        log_tail_bytes: random.choose(&[1, 1000, default.log_tail_bytes]),
        chunk_bytes: random.choose(&[200, default.chunk_bytes]),
        collection_interval: random
            .choose(&[Duration::from_millis(500), default.collection_interval]),
        scheduling: SchedulerTuning {
            merge_delay: random.draw_log_uniform_ms(500, 8000),
            move_timeout: random.draw_log_uniform_ms(2000, 16_000),
            ..SchedulerTuning::from_split_bytes(split_bytes)
        },
        ..default
    }
}

/// Returns a key of `region`. Keys ascend with `key_index`, and the first is the split key.
pub fn get_key(region: RegionId, key_index: usize) -> Key {
    match key_index {
        0 => format!("r{:02}", region.0).into(),
        _ => format!("r{:02}/{key_index:02}", region.0).into(),
    }
}
