//! What a store tells its neighbors about its own speed, so that each can compare itself with them.

use serde::{Deserialize, Serialize};

/// What makes a store much slower than its neighbors at the same load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
pub enum Slowness {
    #[strum(serialize = "slow_cpu")]
    Cpu,
    #[strum(serialize = "slow_syncs")]
    Syncs,
    #[strum(serialize = "slow_disk_reads")]
    DiskReads,
    #[strum(serialize = "slow_network")]
    Network,
}

impl Slowness {
    /// Those that a store measures without a neighbor. A lack of CPU time also lengthens the other
    /// delays, so it is first.
    pub const LOCAL: [Self; 3] = [Self::Cpu, Self::Syncs, Self::DiskReads];
}

/// Decides what the neighbors do with the leaderships of a slow store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SlownessEvidence {
    /// Among equally fit candidates, the store is the last.
    Expired,
    /// It is also handed none.
    Earlier,
    /// They also count their links to it as slow, and so replace its leaders.
    Recent,
}

/// For each of [`Slowness::LOCAL`], how long work has waited. `None` if there was no such work.
pub type DelaysMs = [Option<u16>; Slowness::LOCAL.len()];

/// Covers the last two seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreSpeed {
    /// A high percentile over the rounds.
    pub delays_ms: DelaysMs,
    /// The estimated cost of the work that the store has received, in microseconds per second.
    pub cost_rate: u32,
}
