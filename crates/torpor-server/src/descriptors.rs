//! Divides the limit on open files, so that no number of connections keeps a node from opening a file.

use anyhow::{Result, ensure};
use rustix::process::{Resource, getrlimit};

const MIN_LIMIT: usize = 256;
/// For the log, the files that RocksDB writes or holds beyond its cache, and the runtimes.
const GENERAL_RESERVE: usize = 96;
/// One connection for each lane, and another that is replacing it.
const DESCRIPTORS_PER_NODE: usize = 4;
/// Each event loop has its own connection to each neighbor.
const MAX_NEIGHBOR_COUNT: usize = 16;

#[derive(Clone, Copy)]
pub struct DescriptorBudget {
    limit: usize,
}

impl DescriptorBudget {
    pub fn from_process_limit() -> Self {
        Self { limit: getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize) }
    }

    pub fn check_limit(self) -> Result<()> {
        ensure!(
            self.limit >= MIN_LIMIT,
            "the limit on open files is {}, and a node needs {MIN_LIMIT}; raise it with `ulimit -n` \
             or LimitNOFILE",
            self.limit
        );
        Ok(())
    }

    /// Bounds each of: HTTP connections, peer handshakes, and gRPC connections that are being refused.
    pub fn get_auxiliary_limit(self) -> usize {
        (self.limit / 32).min(4096)
    }

    /// Returns the most gRPC connections of a node in a cluster of `node_count` nodes. Most nodes of
    /// a large cluster are never dialed, so their reserve is capped.
    pub fn get_client_limit(self, node_count: usize, loop_count: usize) -> usize {
        let reserve = GENERAL_RESERVE
            + torpor_rocksdb::compute_max_open_files(self.limit)
            + 3 * self.get_auxiliary_limit();
        let remainder = self.limit.saturating_sub(reserve);
        let peer_reserve =
            DESCRIPTORS_PER_NODE * node_count + loop_count * node_count.min(MAX_NEIGHBOR_COUNT);
        remainder.saturating_sub(peer_reserve).max(remainder / 8)
    }
}
