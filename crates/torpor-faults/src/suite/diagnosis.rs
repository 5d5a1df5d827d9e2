//! Describes the cluster of a failed scenario, for a reader who has only the output.

use futures::future::join_all;
use torpor_proto::region::RegionDescriptor;

use super::testbed::{Testbed, read_log};

const LOG_TAIL_LINE_COUNT: usize = 12;
const MAX_LINE_BYTES: usize = 400;

impl Testbed {
    /// Returns the end of each node's log, the status, and the replicas of each region with a problem.
    pub async fn describe_cluster(&self) -> String {
        let mut lines = Vec::new();
        for node in self.cluster.get_nodes() {
            let log = read_log(node).unwrap_or_else(|error| error.to_string());
            let skipped_count = log.lines().count().saturating_sub(LOG_TAIL_LINE_COUNT);
            lines.push(format!("the log of node {} ({}) ends with:", node.id, node.name));
            lines.extend(log.lines().skip(skipped_count).map(|line| format!("  {line}")));
        }
        match self.get_client().get_status().await {
            Ok(status) => {
                lines.push(format!("placement leader: {:?}", status.placement_leader));
                lines.push(format!("{:?}", status.regions));
                let down_nodes = status.nodes.iter().filter(|node| !node.is_up);
                lines.extend(down_nodes.map(|node| format!("node {} is down", node.info.id)));
            }
            Err(error) => lines.push(format!("GetStatus failed: {error}")),
        }
        let regions = self.recording.list_regions();
        lines.extend(join_all(regions.iter().map(|it| self.describe_region(it))).await.concat());
        lines.iter_mut().for_each(|line| line.truncate(line.floor_char_boundary(MAX_LINE_BYTES)));
        lines.join("\n")
    }

    /// Returns no line if every replica follows one leader, advances, and serves a fresh get.
    async fn describe_region(&self, descriptor: &RegionDescriptor) -> Vec<String> {
        let region = match self.get_client().get_region(descriptor.range.start.clone()).await {
            Ok(region) => region,
            Err(error) => return vec![format!("region {} has no status: {error}", descriptor.id)],
        };
        let mut is_healthy = region.replicas.iter().all(|(_, status)| {
            status.as_ref().is_ok_and(|it| it.blocker.is_none() && it.leader == region.leader)
        });
        let mut lines = vec![format!("{:?}", region.descriptor)];
        let key = self.get_keys().iter().find(|key| descriptor.range.contains(key.as_bytes()));
        for (store, status) in &region.replicas {
            lines.push(format!("  store {store}: {status:?}"));
            if let Some(key) = key
                && let Err(error) = self.recording.send_get(key, Some(store.0)).await
            {
                is_healthy = false;
                lines.push(format!("  store {store}: {error}"));
            }
        }
        if is_healthy { Vec::new() } else { lines }
    }
}
