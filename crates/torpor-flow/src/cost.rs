//! Estimates the work that a request causes, from its keys, bytes and regions.

use std::time::Duration;

use torpor_proto::read::{ReadRequest, ReadTarget};
use torpor_proto::request::{RegionOperation, RegionRequest};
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

    /// Returns an upper bound of the size of requests that cost this much.
    pub const fn estimate_bytes(self) -> usize {
        (self.0 * BYTES_PER_COST) as usize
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

    /// For the keys that a scan visits, whether it returns them or not.
    pub const fn of_visited_keys(count: usize) -> Self {
        Self(count as u64)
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
    BackgroundRead,
    Write,
    /// A coordinator has admitted the transaction, and it may hold keys elsewhere.
    Lock,
    BulkWrite,
    BackgroundWrite,
}

impl WorkClass {
    pub const ALL: [Self; 7] = [
        Self::Read,
        Self::BulkRead,
        Self::BackgroundRead,
        Self::Write,
        Self::Lock,
        Self::BulkWrite,
        Self::BackgroundWrite,
    ];

    pub fn is_read(self) -> bool {
        matches!(self, Self::Read | Self::BulkRead | Self::BackgroundRead)
    }

    pub fn is_background(self) -> bool {
        matches!(self, Self::BackgroundRead | Self::BackgroundWrite)
    }

    /// Returns how long a request may wait for admission. Bulk work is dear to send again.
    pub fn get_max_wait(self) -> Duration {
        match self {
            Self::Read | Self::Write | Self::Lock => Duration::from_millis(500),
            Self::BulkRead | Self::BulkWrite => Duration::from_millis(1500),
            Self::BackgroundRead | Self::BackgroundWrite => Duration::from_secs(3),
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
            ReadTarget::Scan { row_limit, .. } => {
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
        // A worker only copies the frame.
        RegionOperation::CommitTable(table) => {
            (WorkClass::BulkWrite, REQUEST_COST + Cost::of_response_bytes(table.frame.len()).0)
        }
        RegionOperation::Lock(lock) => (WorkClass::Lock, estimate_txn_cost(&lock.part)),
        RegionOperation::AdmitCoordination { cost } => (WorkClass::Write, *cost),
        RegionOperation::Resolve { .. }
        | RegionOperation::RecordOutcome(_)
        | RegionOperation::FindOutcome { .. }
        | RegionOperation::Release(_) => return None,
    };
    let class = match class {
        _ if !Cost(cost).is_bulk() => class,
        _ if class.is_read() => WorkClass::BulkRead,
        _ => WorkClass::BulkWrite,
    };
    Some((class, Cost(cost)))
}

/// Is [`classify_operation`] at the priority of `request`.
pub fn classify_request(request: &RegionRequest) -> Option<(WorkClass, Cost)> {
    let (class, cost) = classify_operation(&request.operation)?;
    Some(match &request.operation {
        _ if !request.requester.is_background() => (class, cost),
        // Its coordinator has waited for admission, and foreground work may wait for its other locks.
        RegionOperation::Lock(_) => (class, cost),
        // The keys that it visits count as the cost of its response.
        RegionOperation::Read(ReadRequest { target: ReadTarget::Scan { .. }, .. }) => {
            (WorkClass::BackgroundRead, Cost::of_gets(4))
        }
        _ if class.is_read() => (WorkClass::BackgroundRead, cost),
        _ => (WorkClass::BackgroundWrite, cost),
    })
}
