//! The settings of a store's protocol logic.

use std::time::Duration;

use torpor_flow::Cost;
use torpor_proto::batch::WorkerInterval;
use torpor_proto::placement::PLACEMENT_FRAME_COST;
use torpor_proto::version::LocalVersion;
use torpor_proto::{NodeId, RegionId};

#[derive(Clone, Debug)]
pub struct StoreConfig {
    pub store: NodeId,
    /// At least 1, and higher at every start of this store. Durable before the store sends anything.
    pub incarnation: u64,
    /// The placement members, the nearest first.
    pub placement_members: Vec<NodeId>,
    pub worker_count: usize,
    /// Seeds the randomized election retries.
    pub seed: u64,
    pub version: LocalVersion,
    pub tuning: Tuning,
}

impl StoreConfig {
    #[cfg(test)]
    pub(crate) fn create_for_test() -> Self {
        Self {
            store: NodeId(4),
            incarnation: 1,
            placement_members: vec![NodeId(1)],
            worker_count: 1,
            seed: 0,
            version: LocalVersion::default(),
            tuning: Tuning::default(),
        }
    }

    /// Returns the index of the worker that owns `region`.
    pub fn get_worker_index(&self, region: RegionId) -> usize {
        WorkerInterval::get_owner_index(region, self.worker_count)
    }

    pub fn get_worker_interval(&self, worker_index: usize) -> WorkerInterval {
        WorkerInterval { index: worker_index as u16, count: self.worker_count as u16 }
    }
}

/// Timeouts and bounds. None of them affects safety.
#[derive(Clone, Debug)]
pub struct Tuning {
    pub round_interval: Duration,
    /// A neighbor that has been silent for this long is suspected.
    pub leader_timeout: Duration,
    /// The time that a voter allows each better-ranked voter to win an election.
    pub election_duration: Duration,
    /// A replica with no work for this long hibernates.
    pub hibernation_delay: Duration,
    /// The most campaigns that one worker has in progress.
    pub max_campaigns: usize,
    /// The most claims that one worker adds to one new session in one round.
    pub max_claims_per_round: usize,
    /// The claims or replicas that a round handles before the worker serves requests again.
    pub round_slice_length: usize,
    /// The most messages in a batch to another store, which handles them without interruption.
    pub max_batch_messages: u16,
    /// The cost of the requests of one class that one worker has in progress.
    pub admission_window: Cost,
    /// The cost of those that wait for admission, which bounds their memory.
    pub max_queued_cost: Cost,
    /// The bytes of log entries that one worker keeps in memory.
    pub max_log_tail_bytes: usize,
    /// The bytes of log entries that one worker keeps on disk for followers that are behind.
    pub max_stored_log_bytes: usize,
    /// The bytes of recent writes that one worker keeps in memory for feeds and validation.
    pub recent_write_bytes: usize,
    /// The further bytes that it keeps while a live feed has not received them.
    pub unsent_write_bytes: usize,
    pub snapshot_chunk_bytes: usize,
    /// A new replica of at least this size is written as a table file.
    pub min_table_bytes: u64,
    /// One worker adds no further batch with writes to a feed frame of this size.
    pub feed_frame_bytes: usize,
    /// The rate at which the store receives snapshot data.
    pub snapshot_bytes_per_second: u64,
    /// The same for new replicas of regions that have lost no voter, if it is lower.
    pub rebalance_bytes_per_second: u64,
    /// A region whose newest versions are larger than this asks to be split.
    pub split_bytes: u64,
    /// A region that appends more entries per second than this asks to be split.
    pub split_write_rate: u32,
    /// A store must have been healthy for this long before leadership moves back to it.
    pub leader_return_delay: Duration,
    /// The most leaderships per second that move back to one worker.
    pub leader_returns_per_second: u32,
    /// The stores of a larger zone reach the placement service through relays. At least 1.
    pub max_direct_stores: usize,
    /// All senders to one member or relay together send one frame in this time.
    pub placement_frame_cost: Duration,
}

impl Tuning {
    /// The time that another node has for an answer that needs no disk.
    pub fn get_response_timeout(&self) -> Duration {
        self.leader_timeout + self.round_interval * 7 / 2
    }

    /// The time that a round or a log sync may take. A store that is only busy stays below it.
    pub fn get_stall_timeout(&self) -> Duration {
        self.get_response_timeout() + self.round_interval * 4
    }

    /// The longest time between two check messages of a store that runs.
    pub fn get_heartbeat_interval(&self) -> Duration {
        self.round_interval * 2
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            round_interval: Duration::from_millis(100),
            leader_timeout: Duration::from_millis(400),
            election_duration: Duration::from_millis(250),
            hibernation_delay: Duration::from_secs(1),
            max_campaigns: 8192,
            max_claims_per_round: 16_384,
            round_slice_length: 128,
            max_batch_messages: 256,
            admission_window: Cost::of_gets(1024),
            max_queued_cost: Cost::of_gets(16_384),
            max_log_tail_bytes: 256 << 20,
            max_stored_log_bytes: 256 << 20,
            recent_write_bytes: 64 << 20,
            unsent_write_bytes: 32 << 20,
            snapshot_chunk_bytes: 1 << 20,
            min_table_bytes: 1 << 20,
            feed_frame_bytes: 2 << 20,
            snapshot_bytes_per_second: 256 << 20,
            rebalance_bytes_per_second: 48 << 20,
            split_bytes: 40_000_000,
            split_write_rate: 10_000,
            leader_return_delay: Duration::from_secs(5),
            leader_returns_per_second: 250,
            max_direct_stores: 24,
            placement_frame_cost: PLACEMENT_FRAME_COST,
        }
    }
}
