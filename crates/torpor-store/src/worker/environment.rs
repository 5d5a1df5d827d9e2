//! The inputs that every component of a worker reads. Only the worker updates them.

use std::sync::Arc;
use std::time::Duration;

use torpor_proto::check::Health;
use torpor_proto::disaster::Gap;
use torpor_proto::{MonotonicTime, Timestamp};

use crate::internal::RoundInput;
use crate::liveness::Liveness;
use crate::read::PlacementContact;
use crate::{StoreConfig, VoteFloors};
use torpor_engine::{CachedEngine, Engine};

pub(crate) struct Environment {
    pub config: StoreConfig,
    pub engine: CachedEngine,
    pub liveness: Arc<Liveness>,
    pub vote_floors: Arc<VoteFloors>,
    /// Those of the recoveries of the placement service, which no region's state records.
    pub gaps: Arc<[Gap]>,
    pub now: MonotonicTime,
    /// The time that the store has run without its pauses, as of the latest round.
    pub running_time: Duration,
    /// The timestamp of the latest round. No write at or below it is appended any more.
    pub round_ts: Timestamp,
    /// The newest timestamp known to have been issued.
    pub newest_ts: Timestamp,
    /// Arrives with the timestamps of proposals, so it is set before the first of them is appended.
    pub retry_window: Duration,
    pub placement_contact: PlacementContact,
    /// Extra rounds can be milliseconds apart, so only one round in each interval repeats requests.
    pub is_retry_round: bool,
    next_retry_round_at: MonotonicTime,
    last_round_at: MonotonicTime,
}

impl Environment {
    pub fn new(
        config: StoreConfig,
        engine: Arc<dyn Engine>,
        liveness: Arc<Liveness>,
        now: MonotonicTime,
    ) -> Self {
        Self {
            config,
            engine: CachedEngine::new(engine),
            liveness,
            vote_floors: Arc::default(),
            gaps: Arc::default(),
            now,
            running_time: Duration::ZERO,
            round_ts: Timestamp::ZERO,
            newest_ts: Timestamp::ZERO,
            retry_window: Duration::MAX,
            placement_contact: PlacementContact::default(),
            is_retry_round: false,
            next_retry_round_at: MonotonicTime::default(),
            last_round_at: now,
        }
    }

    pub(super) fn start_round(&mut self, round: &RoundInput) {
        let (now, interval) = (self.now, self.get_rounds(1));
        self.running_time = round.running_time;
        self.round_ts = round.round_ts;
        self.newest_ts = self.newest_ts.max(round.round_ts);
        self.placement_contact = round.placement_contact;
        self.last_round_at = now;
        self.is_retry_round = now >= self.next_retry_round_at;
        if self.is_retry_round {
            // The margin is for the jitter of the regular rounds.
            self.next_retry_round_at =
                (self.next_retry_round_at + interval).max(now + interval / 2);
        }
    }

    /// While another worker is stuck, no round runs, so this one is not told of the store's health.
    pub fn is_self_suspected(&self) -> bool {
        self.liveness.status.health != Health::Healthy
            || self.now - self.last_round_at > self.config.tuning.get_stall_timeout()
    }

    /// Returns whether `liveness` and the watermarks may be outdated.
    pub fn is_round_late(&self) -> bool {
        self.now - self.last_round_at > self.config.tuning.leader_timeout
    }

    /// Returns a duration of `count` round intervals.
    pub fn get_rounds(&self, count: u32) -> Duration {
        count * self.config.tuning.round_interval
    }
}
