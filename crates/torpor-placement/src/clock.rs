//! A member's view of time: its own running time for timeouts, and the members' median wall clock.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_proto::disaster::PLACEMENT_CONTACT_TIMEOUT;
use torpor_proto::version::NodeVersion;
use torpor_proto::{MonotonicTime, NodeId};

/// The time for which this process has been running, without its pauses.
pub(crate) type RunningTime = Duration;

/// The member asks to be flushed at least this often, so that it can tell a pause from idleness.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(60);
/// The part of a gap between two calls that counts as running time. The rest was a pause.
const MAX_RUNNING_GAP: Duration = Duration::from_millis(80);
/// After a longer pause, a store that has kept reporting could look silent.
const MAX_UNNOTICED_PAUSE: Duration = Duration::from_secs(1);
/// Covers several attempts of a store to connect to its neighbors.
const RESUMPTION_DELAY: Duration = Duration::from_secs(1);
/// A relayed sample has two transit times, so it replaces only a direct one that is this much older.
const RELAYED_SAMPLE_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Clock {
    pub monotonic: MonotonicTime,
    pub running: RunningTime,
    pub unix_ms: u64,
    /// The start of the process, or the end of its latest long pause.
    pub resumed_at: RunningTime,
    resumption_end: RunningTime,
}

impl Clock {
    pub fn new(monotonic: MonotonicTime, unix_ms: u64) -> Self {
        Self {
            monotonic,
            running: RunningTime::ZERO,
            unix_ms,
            resumed_at: RunningTime::ZERO,
            resumption_end: RunningTime::ZERO,
        }
    }

    pub fn advance(&mut self, monotonic: MonotonicTime, unix_ms: u64) {
        self.running += (monotonic - self.monotonic).min(MAX_RUNNING_GAP);
        if monotonic - self.monotonic > MAX_UNNOTICED_PAUSE {
            self.resumed_at = self.running;
        }
        if monotonic - self.monotonic >= PLACEMENT_CONTACT_TIMEOUT {
            self.resumption_end = self.running + RESUMPTION_DELAY;
        }
        self.monotonic = self.monotonic.max(monotonic);
        self.unix_ms = unix_ms;
    }

    /// Returns whether a pause has just ended that was long enough for a disaster recovery. Stores that
    /// were paused and replaced with this member need that time to learn of their removal.
    pub fn is_resuming(&self) -> bool {
        self.running < self.resumption_end
    }

    /// Returns when the driver must call again for `deadline` to be met.
    pub fn get_poll_time(&self, deadline: RunningTime) -> MonotonicTime {
        // `MonotonicTime` counts microseconds. Rounding down would ask for a call that is too early.
        let round_up = Duration::from_nanos(999);
        self.monotonic + (deadline.saturating_sub(self.running).min(MAX_POLL_INTERVAL) + round_up)
    }
}

/// The members' median wall clock, and the monotonic time at which it was computed.
#[derive(Clone, Copy)]
pub(crate) struct ClockReading {
    pub monotonic: MonotonicTime,
    pub median_ms: u64,
}

/// What another member said about itself in its latest message.
#[derive(Clone, Copy)]
pub(crate) struct PeerSample {
    pub received_at: MonotonicTime,
    pub unix_ms: u64,
    pub sync_latency: Duration,
    pub version: NodeVersion,
    pub is_stopping: bool,
}

impl PeerSample {
    pub fn estimate_unix_ms(&self, clock: &Clock) -> u64 {
        self.unix_ms.saturating_add((clock.monotonic - self.received_at).as_millis() as u64)
    }
}

/// The latest sample of each other member.
#[derive(Default)]
pub(crate) struct PeerSamples {
    samples: BTreeMap<NodeId, PeerSample>,
    /// Samples of one member's clock that another has passed on. They show no liveness.
    relayed_samples: BTreeMap<NodeId, PeerSample>,
    /// When another member last said that it had heard each store.
    pub store_contacts: BTreeMap<NodeId, MonotonicTime>,
    /// The voters of the other two zones. Only their clocks and disks count.
    pub voters: [NodeId; 2],
}

impl PeerSamples {
    pub fn record(&mut self, member: NodeId, sample: PeerSample) {
        self.samples.insert(member, sample);
    }

    pub fn get(&self, member: NodeId) -> Option<PeerSample> {
        self.samples.get(&member).copied()
    }

    pub fn list_recent_senders(
        &self,
        now: MonotonicTime,
        max_age: Duration,
    ) -> impl Iterator<Item = NodeId> {
        let recent = self.samples.iter().filter(move |(_, it)| now - it.received_at < max_age);
        recent.map(|(member, _)| *member)
    }

    pub fn record_relayed(&mut self, member: NodeId, sample: PeerSample) {
        self.relayed_samples.insert(member, sample);
    }

    /// Returns the clock of the voter that is not `receiver`, if that was heard within `max_age`.
    pub fn find_third_clock(
        &self,
        receiver: NodeId,
        clock: &Clock,
        max_age: Duration,
    ) -> Option<(NodeId, u64)> {
        let voter = self.voters.into_iter().find(|voter| *voter != receiver)?;
        let sample = self.get(voter).filter(|it| clock.monotonic - it.received_at < max_age)?;
        Some((voter, sample.estimate_unix_ms(clock)))
    }

    fn find_clock_sample(&self, member: NodeId) -> Option<PeerSample> {
        let (direct, relayed) = (self.get(member), self.relayed_samples.get(&member).copied());
        let is_newer = |it: &PeerSample| {
            direct.is_none_or(|direct| it.received_at > direct.received_at + RELAYED_SAMPLE_DELAY)
        };
        relayed.filter(is_newer).or(direct)
    }

    fn list_voter_samples(&self) -> impl Iterator<Item = &PeerSample> {
        self.voters.iter().filter_map(|voter| self.samples.get(voter))
    }

    /// Returns the sync latencies of the members that were heard within `max_age`.
    pub fn get_sync_latencies(
        &self,
        now: MonotonicTime,
        max_age: Duration,
    ) -> impl Iterator<Item = Duration> {
        let recent = self.list_voter_samples().filter(move |peer| now - peer.received_at < max_age);
        recent.map(|peer| peer.sync_latency)
    }

    /// Returns the median of the members' wall clocks.
    ///
    /// A peer's clock is extrapolated from its latest sample, also when it is down. The transit time
    /// is ignored, so the estimate is never ahead. Of only two clocks the lower one counts, because
    /// a timestamp that is too high cannot be taken back.
    pub fn get_median_unix_ms(&self, clock: &Clock) -> u64 {
        let mut estimates = self
            .voters
            .iter()
            .filter_map(|voter| Some(self.find_clock_sample(*voter)?.estimate_unix_ms(clock)));
        match (estimates.next(), estimates.next()) {
            (Some(first), Some(second)) => {
                clock.unix_ms.clamp(first.min(second), first.max(second))
            }
            (Some(only), None) => clock.unix_ms.min(only),
            (None, _) => clock.unix_ms,
        }
    }
}
