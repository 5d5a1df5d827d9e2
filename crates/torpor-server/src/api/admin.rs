//! The public `torpor.v1.Admin` gRPC service.

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tonic::{Request, Response, Status};
use torpor_admin::{AdminClient, ClusterChange};
use torpor_api::error::to_status;
use torpor_api::v1::admin_server::Admin;
use torpor_api::{parse_request_ts, v1};
use torpor_proto::{Error, NodeId};
use torpor_routing::Network;

use super::operations::Operations;
use super::{GrpcResult, PublicService, build_response};

type ProgressStream = BoxStream<'static, Result<v1::Progress, Status>>;

impl<N: Network> PublicService<N> {
    /// Is [`Self::begin_call`] for a call with `request_ts`. Only if `is_change` does it need that, and
    /// appear in the audit log.
    fn begin_command<T: std::fmt::Debug>(
        &self,
        request: Request<T>,
        request_ts: u64,
        is_change: bool,
    ) -> Result<(Operations<N>, T), Status> {
        let (mut operations, message) = self.begin_call(request);
        if is_change {
            operations.caller.audit_action(format!("{message:?}")).map_err(to_status)?;
            let request_ts = parse_request_ts(request_ts).map_err(to_status)?;
            operations.router = operations.router.with_command_ts(request_ts);
        }
        Ok((operations, message))
    }

    fn follow_change(
        &self,
        request_ts: u64,
        request: Request<impl Into<ClusterChange> + std::fmt::Debug>,
    ) -> GrpcResult<ProgressStream> {
        let (Operations { router, timeout, .. }, request) =
            self.begin_command(request, request_ts, true)?;
        let progress = AdminClient::new(&router).follow_change(request.into(), timeout);
        Ok(Response::new(progress.map_ok(Into::into).map_err(to_status).boxed()))
    }
}

#[tonic::async_trait]
impl<N: Network> Admin for PublicService<N> {
    async fn list_nodes(
        &self,
        request: Request<v1::ListNodesRequest>,
    ) -> GrpcResult<v1::ListNodesResponse> {
        let (Operations { router, timeout, .. }, _) = self.begin_call(request);
        build_response(AdminClient::new(&router).list_nodes(timeout).await.map(Into::into))
    }

    async fn check_stop(
        &self,
        request: Request<v1::CheckStopRequest>,
    ) -> GrpcResult<v1::CheckStopResponse> {
        let (Operations { router, timeout, .. }, request) = self.begin_call(request);
        let nodes = request.node_ids.into_iter().map(NodeId).collect();
        let reasons = AdminClient::new(&router).check_stop(nodes, timeout).await;
        build_response(
            reasons.map(|reasons| v1::CheckStopResponse { ok: reasons.is_empty(), reasons }),
        )
    }

    type DrainNodeStream = ProgressStream;

    async fn drain_node(
        &self,
        request: Request<v1::DrainNodeRequest>,
    ) -> GrpcResult<ProgressStream> {
        self.follow_change(request.get_ref().request_ts, request)
    }

    type RemoveNodeStream = ProgressStream;

    async fn remove_node(
        &self,
        request: Request<v1::RemoveNodeRequest>,
    ) -> GrpcResult<ProgressStream> {
        self.follow_change(request.get_ref().request_ts, request)
    }

    type FinalizeUpgradeStream = ProgressStream;

    async fn finalize_upgrade(
        &self,
        request: Request<v1::FinalizeUpgradeRequest>,
    ) -> GrpcResult<ProgressStream> {
        self.follow_change(request.get_ref().request_ts, request)
    }

    type SplitRegionStream = ProgressStream;

    async fn split_region(
        &self,
        request: Request<v1::SplitRegionRequest>,
    ) -> GrpcResult<ProgressStream> {
        self.follow_change(request.get_ref().request_ts, request)
    }

    type MergeRegionStream = ProgressStream;

    async fn merge_region(
        &self,
        request: Request<v1::MergeRegionRequest>,
    ) -> GrpcResult<ProgressStream> {
        if request.get_ref().boundary.is_empty() {
            return Err(to_status(Error::InvalidArgument(
                "boundary is empty; it replaces `key`, so set it to the first key of the right \
                 region, which is `range.start` of Torpor.GetRegion, and set request_ts"
                    .into(),
            )));
        }
        self.follow_change(request.get_ref().request_ts, request)
    }

    type MoveReplicaStream = ProgressStream;

    async fn move_replica(
        &self,
        request: Request<v1::MoveReplicaRequest>,
    ) -> GrpcResult<ProgressStream> {
        self.follow_change(request.get_ref().request_ts, request)
    }

    type TransferLeaderStream = ProgressStream;

    async fn transfer_leader(
        &self,
        request: Request<v1::TransferLeaderRequest>,
    ) -> GrpcResult<ProgressStream> {
        self.follow_change(request.get_ref().request_ts, request)
    }

    async fn recover_regions(
        &self,
        request: Request<v1::RecoverRegionsRequest>,
    ) -> GrpcResult<v1::RecoverRegionsResponse> {
        let v1::RecoverRegionsRequest { request_ts, confirm, .. } = *request.get_ref();
        let (Operations { router, timeout, .. }, request) =
            self.begin_command(request, request_ts, confirm)?;
        let lost = Vec::from_iter(request.lost_store_ids.into_iter().map(NodeId));
        build_response(match request.confirm {
            true => AdminClient::new(&router).recover_regions(&lost, timeout).await.map(Into::into),
            false => futures::try_join!(
                AdminClient::new(&router).list_earlier_gaps(&lost, timeout),
                AdminClient::new(&router).plan_recovery(&lost, timeout),
                AdminClient::new(&router).list_added_lost_stores(&lost, timeout)
            )
            .map(|(gaps, regions, added_stores)| v1::RecoverRegionsResponse {
                added_lost_store_ids: added_stores.into_iter().map(|store| store.0).collect(),
                ..(gaps, regions).into()
            }),
        })
    }

    type VerifyReplicasStream = BoxStream<'static, Result<v1::VerifyProgress, Status>>;

    async fn verify_replicas(
        &self,
        request: Request<v1::VerifyReplicasRequest>,
    ) -> GrpcResult<Self::VerifyReplicasStream> {
        let (Operations { router, timeout, .. }, request) = self.begin_call(request);
        let reports = AdminClient::new(&router)
            .follow_verification(request.try_into().map_err(to_status)?, timeout);
        Ok(Response::new(reports.map_ok(Into::into).map_err(to_status).boxed()))
    }

    async fn update_settings(&self, request: Request<v1::Settings>) -> GrpcResult<v1::Settings> {
        let (request_ts, changes) = (request.get_ref().request_ts, Vec::from(*request.get_ref()));
        let (Operations { router, timeout, .. }, _) =
            self.begin_command(request, request_ts, !changes.is_empty())?;
        build_response(
            AdminClient::new(&router).update_settings(changes, timeout).await.map(Into::into),
        )
    }
}
