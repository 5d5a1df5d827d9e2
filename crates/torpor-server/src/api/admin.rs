//! The public `torpor.v1.Admin` gRPC service.

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tonic::{Request, Response, Status};
use torpor_api::error::to_status;
use torpor_api::v1;
use torpor_api::v1::admin_server::Admin;
use torpor_proto::NodeId;
use torpor_routing::{ClusterChange, Network};

use super::operations::Operations;
use super::{GrpcResult, PublicService, build_response};

type ProgressStream = BoxStream<'static, Result<v1::Progress, Status>>;

impl<N: Network> PublicService<N> {
    async fn follow_change(
        &self,
        request: Request<impl Into<ClusterChange>>,
    ) -> GrpcResult<ProgressStream> {
        let (Operations { router, timeout, .. }, request) = self.begin_change(request);
        let progress = router.follow_change(request.into(), timeout);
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
        build_response(router.list_nodes(timeout).await.map(Into::into))
    }

    async fn check_stop(
        &self,
        request: Request<v1::CheckStopRequest>,
    ) -> GrpcResult<v1::CheckStopResponse> {
        let (Operations { router, timeout, .. }, request) = self.begin_call(request);
        let nodes = request.node_ids.into_iter().map(NodeId).collect();
        let reasons = router.check_stop(nodes, timeout).await;
        build_response(
            reasons.map(|reasons| v1::CheckStopResponse { ok: reasons.is_empty(), reasons }),
        )
    }

    type DrainNodeStream = ProgressStream;

    async fn drain_node(
        &self,
        request: Request<v1::DrainNodeRequest>,
    ) -> GrpcResult<ProgressStream> {
        self.follow_change(request).await
    }

    type RemoveNodeStream = ProgressStream;

    async fn remove_node(
        &self,
        request: Request<v1::RemoveNodeRequest>,
    ) -> GrpcResult<ProgressStream> {
        self.follow_change(request).await
    }

    type SplitRegionStream = ProgressStream;

    async fn split_region(
        &self,
        request: Request<v1::SplitRegionRequest>,
    ) -> GrpcResult<ProgressStream> {
        self.follow_change(request).await
    }

    type MergeRegionStream = ProgressStream;

    async fn merge_region(
        &self,
        request: Request<v1::MergeRegionRequest>,
    ) -> GrpcResult<ProgressStream> {
        self.follow_change(request).await
    }

    type MoveReplicaStream = ProgressStream;

    async fn move_replica(
        &self,
        request: Request<v1::MoveReplicaRequest>,
    ) -> GrpcResult<ProgressStream> {
        self.follow_change(request).await
    }

    type TransferLeaderStream = ProgressStream;

    async fn transfer_leader(
        &self,
        request: Request<v1::TransferLeaderRequest>,
    ) -> GrpcResult<ProgressStream> {
        self.follow_change(request).await
    }

    async fn recover_regions(
        &self,
        request: Request<v1::RecoverRegionsRequest>,
    ) -> GrpcResult<v1::RecoverRegionsResponse> {
        let (Operations { router, timeout, .. }, request) = self.begin_change(request);
        router.confirm_dated_request(timeout).await.map_err(to_status)?;
        let lost = Vec::from_iter(request.lost_store_ids.into_iter().map(NodeId));
        build_response(match request.confirm {
            true => router.recover_regions(&lost, timeout).await.map(Into::into),
            false => futures::try_join!(
                router.list_earlier_gaps(&lost, timeout),
                router.plan_recovery(&lost, timeout),
                router.list_added_lost_stores(&lost, timeout)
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
        let reports = router.follow_verification(request.try_into().map_err(to_status)?, timeout);
        Ok(Response::new(reports.map_ok(Into::into).map_err(to_status).boxed()))
    }

    async fn update_settings(&self, request: Request<v1::Settings>) -> GrpcResult<v1::Settings> {
        let (Operations { router, timeout, .. }, request) = self.begin_change(request);
        build_response(router.update_settings(request.into(), timeout).await.map(Into::into))
    }
}
