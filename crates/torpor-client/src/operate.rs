//! The client's operations on the cluster itself.

use std::time::Duration;

use futures::{Stream, TryStreamExt};
use torpor_admin::{Traffic, collect_traffic};
use torpor_proto::operator::BulkCommand;
use torpor_proto::placement::PlacementRequest;
use torpor_proto::traffic::Grouping;

use crate::{
    Client, ClusterChange, ClusterSettings, Error, Gap, LostRegion, NodeId, NodeList, Progress,
    RecoveryReport, Setting, VerifyOptions, VerifyReport,
};

const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(2);
/// The result does without a store that takes longer.
const TRAFFIC_TIMEOUT: Duration = Duration::from_secs(4);

impl Client {
    /// Has a node write `command` to its audit log. Only a refusal is an error, since a command can
    /// work without the placement service.
    pub async fn announce_command(&self, command: BulkCommand) -> Result<(), Error> {
        let (request, timeout) =
            (PlacementRequest::Announce(command), self.timeout.min(ANNOUNCEMENT_TIMEOUT));
        match self.get_router().call_placement(request, timeout).await {
            Err(error @ Error::PermissionDenied(_)) => Err(error),
            _ => Ok(()),
        }
    }

    /// Returns the `limit` busiest keys, regions or clients of the last 10 s, for reads and for writes.
    pub async fn get_traffic(&self, grouping: Grouping, limit: usize) -> Result<Traffic, Error> {
        collect_traffic(self.get_router(), grouping, limit, self.timeout.min(TRAFFIC_TIMEOUT) / 2)
            .await
    }

    pub async fn list_nodes(&self) -> Result<NodeList, Error> {
        self.get_admin_client().list_nodes(self.timeout).await
    }

    /// Returns the reasons not to stop `nodes` together. Without any, every region and the
    /// placement service keep their majorities.
    pub async fn check_stop(&self, nodes: Vec<NodeId>) -> Result<Vec<String>, Error> {
        self.get_admin_client().check_stop(nodes, self.timeout).await
    }

    /// Applies `changes`, of which there may be none, and returns all settings.
    pub async fn update_settings(&self, changes: Vec<Setting>) -> Result<ClusterSettings, Error> {
        self.get_admin_client().update_settings(changes, self.timeout).await
    }

    /// Starts `change`, and yields its progress until that is complete. The timeout applies to each
    /// item. A refusal is [`Error::InvalidArgument`], with the reason.
    pub fn follow_change(
        &self,
        change: ClusterChange,
    ) -> impl Stream<Item = Result<Progress, Error>> + Send + use<> {
        self.get_admin_client().follow_change(change, self.timeout)
    }

    /// Lists the regions that have no majority without the `lost` stores, and what a recovery may
    /// lose in each. It changes nothing.
    pub async fn plan_recovery(&self, lost: &[NodeId]) -> Result<Vec<LostRegion>, Error> {
        self.get_admin_client().plan_recovery(lost, self.timeout).await
    }

    /// Lists the gaps that an earlier or failed recovery of the `lost` stores can have recorded.
    pub async fn list_earlier_gaps(&self, lost: &[NodeId]) -> Result<Vec<Gap>, Error> {
        self.get_admin_client().list_earlier_gaps(lost, self.timeout).await
    }

    /// Lists the stores that a recovery adds to `lost`, because they are down during their removal.
    pub async fn list_added_lost_stores(&self, lost: &[NodeId]) -> Result<Vec<NodeId>, Error> {
        self.get_admin_client().list_added_lost_stores(lost, self.timeout).await
    }

    /// Removes the `lost` stores permanently, and rebuilds those regions from their last replicas.
    /// **It can lose acknowledged writes.** The timeout applies to each step.
    pub async fn recover_regions(&self, lost: &[NodeId]) -> Result<RecoveryReport, Error> {
        self.get_admin_client().recover_regions(lost, self.timeout).await
    }

    /// Compares the replicas of every region in `options.range`, and yields the progress and the new
    /// findings. A replica that gives no checksum within the timeout is reported as unchecked.
    pub fn follow_verification(
        &self,
        options: VerifyOptions,
    ) -> impl Stream<Item = Result<VerifyReport, Error>> + Send + use<> {
        self.get_admin_client().follow_verification(options, self.timeout)
    }

    /// Runs [`Self::follow_verification`] to its end. A difference is a result, not an error, so check
    /// [`VerifyReport::is_verified`].
    pub async fn verify_replicas(&self, options: VerifyOptions) -> Result<VerifyReport, Error> {
        self.get_admin_client().verify_replicas(options, self.timeout).await
    }

    /// Returns once `change` is complete, however long that takes.
    pub async fn apply_change(&self, change: ClusterChange) -> Result<Progress, Error> {
        self.follow_change(change).try_fold(Progress::default(), async |_, last| Ok(last)).await
    }
}
