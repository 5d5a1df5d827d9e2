//! One checker per property. Each judges the history of a finished run.

mod durability;
pub(crate) mod expiry;
mod feed;
mod fresh_reads;
mod model;
pub(crate) mod overload;
pub(crate) mod recovery;
mod resolved_freshness;
mod resolved_safety;
pub(crate) mod restart;
mod serializability;
mod silence;
mod spans;
#[cfg(test)]
mod tests;
pub(crate) mod traffic;

use std::fmt;
use std::sync::Arc;

use torpor_proto::region::RegionDescriptor;
use torpor_proto::txn::CommittedWrite;
use torpor_proto::{NodeId, RegionId, Timestamp};

use crate::config::ClusterConfig;
use crate::coverage::Coverage;
use crate::history::{History, ObservedRow};
use crate::node_set::NodeSet;
use crate::time::VirtualTime;
use model::Model;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display)]
pub enum Property {
    #[strum(to_string = "P1 durability")]
    Durability,
    #[strum(to_string = "P2 fresh reads")]
    FreshReads,
    #[strum(to_string = "P3 resolved timestamp safety")]
    ResolvedSafety,
    #[strum(to_string = "P4 resolved timestamp freshness")]
    ResolvedFreshness,
    #[strum(to_string = "P5 silence")]
    Silence,
    #[strum(to_string = "strict serializability")]
    Serializability,
    #[strum(to_string = "feed completeness and order")]
    Feed,
    #[strum(to_string = "expiry")]
    Expiry,
    #[strum(to_string = "recovery")]
    Recovery,
    #[strum(to_string = "bounded traffic")]
    Traffic,
    /// A store has repeated a pull that its engine had not taken whole, which hides that from the others.
    #[strum(to_string = "complete transfers")]
    Transfers,
    /// An assertion failed, in the production code or in the simulator.
    #[strum(to_string = "assertion")]
    Assertion,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub property: Property,
    pub time: VirtualTime,
    pub region: Option<RegionId>,
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} at {}", self.property, self.time)?;
        if let Some(region) = self.region {
            write!(formatter, " in region {region}")?;
        }
        write!(formatter, ": {}", self.message)
    }
}

impl Property {
    pub(crate) fn report(
        self,
        time: VirtualTime,
        region: impl Into<Option<RegionId>>,
        message: String,
    ) -> Violation {
        Violation { property: self, time, region: region.into(), message }
    }
}

/// What a client reads from the cluster after the last fault and the last transaction.
pub(crate) struct Audit {
    pub time: VirtualTime,
    /// A fresh timestamp. The audit covers everything at or below it.
    pub end_ts: Timestamp,
    /// Exclusive. The history up to here may have been collected.
    pub start_ts: Timestamp,
    /// The change feed from `start_ts` on.
    pub writes: Vec<Arc<CommittedWrite>>,
    /// The rows at `end_ts` of every surviving replica.
    pub replicas: Vec<(RegionDescriptor, NodeId, Vec<ObservedRow>)>,
}

type CheckResult = Result<(), Violation>;

/// Returns the first violation of each property that the run violated.
pub(crate) fn check_history(
    config: &ClusterConfig,
    history: &History,
    audit: &Audit,
    coverage: &mut Coverage,
) -> Vec<Violation> {
    let model = Model::new(history);
    let results = [
        durability::check_durability(history, audit, &model),
        fresh_reads::check_fresh_reads(history, &model),
        resolved_safety::check_resolved_safety(history, &model),
        resolved_freshness::check_resolved_freshness(
            history,
            &model.spans,
            config.get_initial_stores() | NodeSet::MEMBERS,
            audit.time,
            coverage,
        ),
        silence::check_silence(history, config, coverage),
        serializability::check_serializability(config, history, audit, &model),
        feed::check_feeds(config, history, &model),
        expiry::check_expiries(history, audit, &model),
        overload::check_overloads(history),
        traffic::check_loaded_faults(history),
    ];
    results.into_iter().filter_map(Result::err).collect()
}
