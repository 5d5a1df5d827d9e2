//! Keeps the cluster version in the data directory. [`torpor_proto::version`] describes the protocol.

use std::sync::Arc;

use torpor_proto::version::{ClusterVersion, LocalVersion, VersionRange};

use crate::fatal;
use crate::metrics::Gauge;
use crate::process::Process;

impl Process {
    /// Has `version` stored soon, and does not wait for the disk.
    pub fn request_version(&self, version: ClusterVersion) {
        self.requested_version.send_modify(|requested| *requested = requested.merge(version));
    }

    /// Stops the process, with an unchanged directory, if the cluster has passed its binary.
    pub async fn store_requested_versions(self: Arc<Self>) {
        let mut requests = self.requested_version.subscribe();
        loop {
            let request = requests.wait_for(|it| self.version.get_stored().is_behind(*it));
            let requested = *request.await.expect("the process owns the sender");
            let version = self.version.get_stored().merge(requested);
            if let Err(reason) = VersionRange::SUPPORTED.check_cluster(version) {
                fatal::stop_with_error(reason);
            }
            let process = self.clone();
            let write_identity =
                move || process.update_identity(|it| it.version = it.version.merge(version));
            if let Ok(Err(error)) = tokio::task::spawn_blocking(write_identity).await {
                fatal::stop_with_error(error);
            }
            let ClusterVersion { prepared, active } = version;
            tracing::info!(%prepared, %active, "the cluster version has changed");
        }
    }
}

pub fn collect_gauges(version: &LocalVersion) -> [Gauge; 3] {
    let node = version.get_node_version();
    [
        ("supported_version", "The highest version that the binary supports.", node.supported),
        ("prepared_version", "The version below which no downgrade goes.", node.stored.prepared),
        ("active_version", "The version that the node writes.", node.stored.active),
    ]
    .map(|(name, help, version)| Gauge(name, help, version.0.into()))
}
