//! Divides `--memory` among the kinds of buffers.

use torpor_proto::limits::MAX_TXN_BYTES;

const MIB: usize = 1 << 20;
/// The code, the stacks and the allocator's own memory.
const PROCESS_BYTES: usize = 32 * MIB;
/// The least memory that all buffers together get. It holds the largest message beside every guarantee.
const MIN_POOL_BYTES: usize = 128 * MIB;
/// Holds the largest message of a client, which has 64 MiB, and its decoded form.
const MIN_CLIENT_LIMIT_BYTES: usize = 80 * MIB;
/// Holds the ranges of the largest feed.
const MIN_SUBSCRIPTION_LIMIT_BYTES: usize = 33 * MIB;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, strum::EnumCount, strum::EnumIter, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum MemoryClass {
    /// The write buffers, the memtables, the row cache and the block cache.
    Engine,
    /// The applied writes that the workers keep for feeds and validation.
    RecentWrites,
    /// The log entries of the awake replicas.
    RaftLogs,
    /// The writes of the transactions that hold locks.
    Locks,
    /// The messages, checks and requests that wait for a worker or for admission, and the records that wait for the log.
    Queues,
    /// The frames that wait for the socket of a peer, and those that are partly received.
    PeerLinks,
    /// The feed polls that wait for the workers.
    FeedPolls,
    /// The key ranges of the feeds that poll this store.
    Subscriptions,
    /// The read results on their way from a worker to the store's own router.
    LocalReplies,
    /// The requests and responses of gRPC calls, and the unsent replies to Rust clients.
    Calls,
    /// The requests that the store coordinates or forwards for Rust clients and peers.
    Gateway,
    /// The events that `Feed` and `Watch` calls have not sent.
    FeedEvents,
    /// The key ranges that `Feed` and `Watch` calls keep for their lifetime.
    FeedRanges,
    /// The messages of `Batch` and `Watch` streams whose operations have not all started.
    StreamMessages,
    /// The received bytes of those streams that wait for `StreamMessages`.
    StreamWindows,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryShare {
    /// No other class can borrow these.
    pub guaranteed_bytes: usize,
    pub max_bytes: usize,
}

/// Returns what the engine and the recent writes share. A budget too small for the rest keeps some caches.
fn compute_cache_bytes(memory_bytes: usize) -> usize {
    (memory_bytes / 4 * 3).saturating_sub(112 * MIB).max(memory_bytes / 4)
}

/// Returns what all other classes share. A sixteenth is left for the replicas and for fragmentation.
fn compute_pool_bytes(memory_bytes: usize) -> usize {
    let reserved_bytes = compute_cache_bytes(memory_bytes) + PROCESS_BYTES + memory_bytes / 16;
    memory_bytes.saturating_sub(reserved_bytes).max(MIN_POOL_BYTES)
}

pub(super) fn compute_total_bytes(memory_bytes: usize) -> usize {
    compute_cache_bytes(memory_bytes) + compute_pool_bytes(memory_bytes)
}

impl MemoryClass {
    /// Replication, checks and feeds depend on a protected class, so only its own maximum limits it. What it
    /// takes beyond its guarantee is missing for the others to borrow.
    pub(super) fn is_protected(self) -> bool {
        (self as usize) < Self::Calls as usize
    }

    /// Returns how far an account's bytes may differ from those that its class counts. So the small requests
    /// of a connection never write the counter that all threads share.
    pub(super) fn get_tolerance_bytes(self) -> usize {
        match self {
            Self::Calls | Self::Gateway | Self::LocalReplies | Self::FeedPolls => 64 << 10,
            _ => 0,
        }
    }

    pub fn compute_share(self, memory_bytes: usize) -> MemoryShare {
        let cache_bytes = compute_cache_bytes(memory_bytes);
        let pool_bytes = compute_pool_bytes(memory_bytes);
        let client_bytes = (memory_bytes / 8).max(MIN_CLIENT_LIMIT_BYTES);
        let create_fixed_share = |bytes| MemoryShare { guaranteed_bytes: bytes, max_bytes: bytes };
        // The guarantee is in MiB of the smallest pool, and grows with the pool.
        let create_share = |guaranteed_mib: usize, max_bytes: usize| MemoryShare {
            guaranteed_bytes: max_bytes.min(pool_bytes / (MIN_POOL_BYTES / MIB) * guaranteed_mib),
            max_bytes,
        };
        match self {
            Self::Engine => create_fixed_share(cache_bytes / 6 * 5),
            Self::RecentWrites => create_fixed_share(cache_bytes / 6),
            Self::RaftLogs => create_share(3, memory_bytes / 16),
            Self::Locks => create_share(0, pool_bytes),
            Self::Queues => create_share(6, (memory_bytes / 8).max(2 * MAX_TXN_BYTES)),
            Self::PeerLinks => create_share(3, pool_bytes),
            Self::FeedPolls => create_share(1, client_bytes),
            Self::Subscriptions => {
                create_share(0, (memory_bytes / 8).clamp(MIN_SUBSCRIPTION_LIMIT_BYTES, 100 * MIB))
            }
            Self::LocalReplies => create_share(1, client_bytes / 2),
            Self::Calls => create_share(16, client_bytes),
            Self::Gateway => create_share(9, client_bytes),
            Self::FeedEvents => create_share(6, (memory_bytes / 4).max(60 * MIB)),
            Self::FeedRanges | Self::StreamMessages => create_share(2, client_bytes),
            Self::StreamWindows => create_share(0, client_bytes / 4),
        }
    }
}
