//! An operator's requests: node lists, settings, and changes that are followed to their end.

use std::time::Duration;

use futures::Stream;
use torpor_proto::limits::check_key;
use torpor_proto::operator::{
    ClusterSettings, NodeList, OperatorRequest, OperatorResponse, Progress, Setting,
};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{Error, Key, NodeId};

use super::Router;
use crate::Network;
use crate::network::expect_response;

pub(super) const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// A change to the cluster that takes several steps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClusterChange {
    /// Moves every replica off a store, and keeps it empty.
    Drain(NodeId),
    UndoDrain(NodeId),
    /// Removes a store for good, and rebuilds its replicas in its zone.
    Remove(NodeId),
    /// Makes the key the start of a region.
    Split(Key),
    /// Merges the key's region with its left neighbor, or the first region with its right one.
    Merge(Key),
    /// Moves a replica of the key's region within its zone. `from` only guards against a mistake.
    Move {
        key: Key,
        from: Option<NodeId>,
        to: NodeId,
    },
    TransferLeader {
        key: Key,
        to: NodeId,
    },
}

impl<N: Network> Router<N> {
    pub async fn list_nodes(&self, timeout: Duration) -> Result<NodeList, Error> {
        let response = self.call_operator(OperatorRequest::ListNodes, timeout).await?;
        expect_response!(response, OperatorResponse::Nodes)
    }

    /// Returns the reasons not to stop `nodes` together. Without any, every Raft group keeps its
    /// majority.
    pub async fn check_stop(
        &self,
        nodes: Vec<NodeId>,
        timeout: Duration,
    ) -> Result<Vec<String>, Error> {
        let response = self.call_operator(OperatorRequest::CheckStop(nodes), timeout).await?;
        expect_response!(response, OperatorResponse::StopCheck)
    }

    /// Applies `changes`, of which there may be none, and returns all settings.
    pub async fn update_settings(
        &self,
        changes: Vec<Setting>,
        timeout: Duration,
    ) -> Result<ClusterSettings, Error> {
        let response =
            self.call_operator(OperatorRequest::UpdateSettings(changes), timeout).await?;
        expect_response!(response, OperatorResponse::Settings)
    }

    /// Starts `change`, and yields its progress until that is complete. `timeout` applies to each
    /// item. A refusal is `InvalidArgument`, with the reason.
    pub fn follow_change(
        &self,
        change: ClusterChange,
        timeout: Duration,
    ) -> impl Stream<Item = Result<Progress, Error>> + Send + use<N> {
        enum Step {
            Start(ClusterChange),
            Repeat(OperatorRequest),
            End,
        }
        let advance = move |(router, step): (Self, Step)| async move {
            let request = match step {
                Step::Start(change) => router.build_request(change, timeout).await?,
                Step::Repeat(request) => {
                    let network = router.get_network();
                    network.sleep_until(network.now() + PROGRESS_INTERVAL).await;
                    request
                }
                Step::End => return Ok(None),
            };
            let progress = router.fetch_progress(request.clone(), timeout).await?;
            let step =
                if progress.remaining_count == 0 { Step::End } else { Step::Repeat(request) };
            Ok(Some((progress, (router, step))))
        };
        futures::stream::try_unfold((self.clone(), Step::Start(change)), advance)
    }

    /// Returns a request that has the same meaning however often it is repeated.
    async fn build_request(
        &self,
        change: ClusterChange,
        timeout: Duration,
    ) -> Result<OperatorRequest, Error> {
        Ok(match change {
            ClusterChange::Drain(store) => OperatorRequest::Drain(store),
            ClusterChange::UndoDrain(store) => OperatorRequest::UndoDrain(store),
            ClusterChange::Remove(store) => OperatorRequest::Remove(store),
            ClusterChange::Split(key) => OperatorRequest::Split(key),
            ClusterChange::Merge(key) => {
                let range = self.find_region(key, timeout).await?.range;
                let boundary = [range.start, range.end].into_iter().find(|key| !key.is_empty());
                OperatorRequest::Merge(boundary.ok_or_else(|| {
                    Error::InvalidArgument("the cluster has only one region".into())
                })?)
            }
            ClusterChange::Move { key, from, to } => {
                if let Some(from) = from {
                    let region = self.find_region(key.clone(), timeout).await?;
                    check_move(&region, &self.list_nodes(timeout).await?, from, to)?;
                }
                OperatorRequest::Move { key, to }
            }
            ClusterChange::TransferLeader { key, to } => {
                OperatorRequest::TransferLeader { key, to }
            }
        })
    }

    /// Asks the placement leader, since another member may not know of the latest change yet.
    async fn find_region(&self, key: Key, timeout: Duration) -> Result<RegionDescriptor, Error> {
        check_key(&key)?;
        let region = self.fetch_progress(OperatorRequest::Locate(key), timeout).await?.region;
        region.ok_or_else(|| Error::Unavailable("the cluster has no regions".into()))
    }

    async fn fetch_progress(
        &self,
        request: OperatorRequest,
        timeout: Duration,
    ) -> Result<Progress, Error> {
        expect_response!(self.call_operator(request, timeout).await?, OperatorResponse::Progress)
    }

    pub(super) async fn call_operator(
        &self,
        request: OperatorRequest,
        timeout: Duration,
    ) -> Result<OperatorResponse, Error> {
        let response = self.call_placement(PlacementRequest::Operate(request), timeout).await?;
        expect_response!(response, PlacementResponse::Operator)
    }
}

fn check_move(
    region: &RegionDescriptor,
    nodes: &NodeList,
    from: NodeId,
    to: NodeId,
) -> Result<(), Error> {
    let find_zone = |store| {
        let node = nodes.nodes.iter().find(|node| node.info.id == store);
        node.map(|node| &node.info.zone)
            .ok_or_else(|| Error::InvalidArgument(format!("the cluster has no node {store}")))
    };
    let (from_zone, to_zone) = (find_zone(from)?, find_zone(to)?);
    let reason = if from == to {
        format!("store {from} is both the source and the destination")
    } else if region.find_peer(from).is_none() {
        format!("region {} has no replica on store {from}", region.id)
    } else if from_zone != to_zone {
        format!(
            "store {from} is in zone {from_zone} and store {to} in zone {to_zone}, but a region \
             keeps one replica in each zone"
        )
    } else {
        return Ok(());
    };
    Err(Error::InvalidArgument(reason))
}
