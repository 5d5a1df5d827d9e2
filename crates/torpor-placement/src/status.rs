//! The stores' latest reports, and the cluster status that a member derives from them.

use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_proto::placement::{NodeInfo, NodeStatus, RegionCounts, StoreReport};
use torpor_proto::{MonotonicTime, NodeId};

use crate::directory::Directory;

/// A node that has been silent for this long is down. Stores report once a second.
pub(crate) const NODE_TIMEOUT: Duration = Duration::from_millis(2500);

/// Not replicated: every store reports to every member.
#[derive(Default)]
pub(crate) struct StoreReports(FxHashMap<NodeId, (MonotonicTime, StoreReport)>);

impl StoreReports {
    pub fn record(&mut self, now: MonotonicTime, store: NodeId, report: StoreReport) {
        self.0.insert(store, (now, report));
    }

    pub fn get_store_status(&self, now: MonotonicTime, store: &NodeInfo) -> NodeStatus {
        NodeStatus {
            info: store.clone(),
            is_up: self.get_recent_report(now, store.id).is_some(),
            report: self.0.get(&store.id).map(|(_, report)| *report),
        }
    }

    pub fn count_regions(&self, now: MonotonicTime, directory: &Directory) -> RegionCounts {
        let total = directory.count_regions();
        let (mut leader_count, mut awake_count) = (0, 0);
        for report in directory.list_stores().filter_map(|s| self.get_recent_report(now, s.id)) {
            leader_count += report.leader_count;
            awake_count += report.awake_leader_count;
        }
        // The reports differ in age, so two stores can both count a region whose leader has moved.
        let active = awake_count.min(total);
        let is_up = |store| self.get_recent_report(now, store).is_some();
        RegionCounts {
            total,
            active,
            hibernated: leader_count.min(total).saturating_sub(active),
            under_replicated: directory.count_under_replicated(is_up),
        }
    }

    fn get_recent_report(&self, now: MonotonicTime, store: NodeId) -> Option<&StoreReport> {
        let (received_at, report) = self.0.get(&store)?;
        (now - *received_at < NODE_TIMEOUT).then_some(report)
    }
}
