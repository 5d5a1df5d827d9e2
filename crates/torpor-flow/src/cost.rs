//! Estimates the work that a request causes, from its keys, bytes and regions.

use std::time::Duration;

use torpor_proto::read::ReadTarget;
use torpor_proto::request::RegionOperation;
use torpor_proto::txn::Txn;

/// Microseconds of CPU time on a fast core. Only the ratios between costs matter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cost(pub u64);

const REQUEST_COST: u64 = 20;
const KEY_COST: u64 = 5;
const BYTES_PER_COST: u64 = 100;
/// A lock, its resolution and the coordinator's two requests.
const PART_COST: u64 = 80;
/// Most scans with a high row limit end early, at the end of their region.
const MAX_SCAN_COST: u64 = 2000;
/// A dearer request is bulk work: about 100 KB or 200 keys.
const MAX_INTERACTIVE_COST: u64 = 1000;

impl Cost {
    pub fn is_bulk(self) -> bool {
        self.0 > MAX_INTERACTIVE_COST
    }

    pub const fn of_bytes(bytes: usize) -> Self {
        Self(bytes as u64 / BYTES_PER_COST)
    }

    /// For one replica to log, apply and store entries. A typical one has 700 bytes.
    pub const fn of_log_bytes(bytes: usize) -> Self {
        Self::of_bytes(4 * bytes)
    }

    pub const fn convert_to_bytes(self) -> usize {
        self.0.saturating_mul(BYTES_PER_COST) as usize
    }

    /// A byte that is read is only copied, so it costs a quarter of one that is written.
    pub const fn of_response_bytes(bytes: usize) -> Self {
        Self::of_bytes(bytes / 4)
    }

    /// For the deleted keys that a scan passes. They cost little, since read threads run in parallel.
    pub const fn of_skipped_keys(count: usize) -> Self {
        Self(count as u64 / 4)
    }

    pub const fn of_gets(count: u64) -> Self {
        Self(count * (REQUEST_COST + KEY_COST))
    }
}

/// Each class has its own window, so that no kind of request can starve another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkClass {
    Read,
    BulkRead,
    Write,
    /// A coordinator has admitted the transaction, and it may hold keys elsewhere.
    Lock,
    BulkWrite,
}

impl WorkClass {
    pub const ALL: [Self; 5] =
        [Self::Read, Self::BulkRead, Self::Write, Self::Lock, Self::BulkWrite];

    /// Returns how long a request may wait for admission. Bulk work is dear to send again.
    pub fn get_max_wait(self) -> Duration {
        match self {
            Self::Read | Self::Write | Self::Lock => Duration::from_millis(500),
            Self::BulkRead | Self::BulkWrite => Duration::from_millis(1500),
        }
    }
}

fn estimate_txn_cost(txn: &Txn) -> u64 {
    let key_count = txn.mutations.len() + txn.conditions.len() + txn.read_set.spans.len();
    REQUEST_COST + KEY_COST * key_count as u64 + txn.count_bytes() as u64 / BYTES_PER_COST
}

pub fn estimate_coordination_cost(txn: &Txn, part_count: usize) -> Cost {
    Cost(estimate_txn_cost(txn) + PART_COST * part_count as u64)
}

/// Returns `None` for an operation that completes admitted or refused work, and so is never held back.
pub fn classify_operation(operation: &RegionOperation) -> Option<(WorkClass, Cost)> {
    let estimate_get_cost = |key_count: usize| REQUEST_COST + KEY_COST * key_count as u64;
    let (class, cost) = match operation {
        RegionOperation::Read(read) => match &read.target {
            ReadTarget::Keys(keys) => (WorkClass::Read, estimate_get_cost(keys.len())),
            ReadTarget::Scan { row_limit, .. }
            | ReadTarget::ScanWithPartitionHashes { row_limit, .. } => {
                (WorkClass::BulkRead, MAX_SCAN_COST.min(2 * REQUEST_COST + u64::from(*row_limit)))
            }
        },
        RegionOperation::GetReplicaStatus | RegionOperation::DescribeSurvivor => {
            (WorkClass::Read, REQUEST_COST)
        }
        RegionOperation::Checksum(_) | RegionOperation::MeasureHistory(_) => {
            (WorkClass::BulkRead, MAX_SCAN_COST / 4)
        }
        RegionOperation::Reserve(request) => {
            (WorkClass::Write, estimate_get_cost(request.keys.len()))
        }
        RegionOperation::Commit(txn) => (WorkClass::Write, estimate_txn_cost(txn)),
        RegionOperation::Lock(lock) => (WorkClass::Lock, estimate_txn_cost(&lock.part)),
        RegionOperation::Resolve { .. }
        | RegionOperation::RecordOutcome(_)
        | RegionOperation::FindOutcome { .. }
        | RegionOperation::Release(_) => return None,
    };
    let class = match class {
        _ if !Cost(cost).is_bulk() => class,
        WorkClass::Read | WorkClass::BulkRead => WorkClass::BulkRead,
        WorkClass::Write | WorkClass::Lock | WorkClass::BulkWrite => WorkClass::BulkWrite,
    };
    Some((class, Cost(cost)))
}
