//! The gateway's view of the store that it runs in.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::sync::oneshot;
use torpor_gateway::Host;
use torpor_proto::feed::FeedPoll;
use torpor_proto::inspection::Inspection;
use torpor_proto::placement::{Decision, DecisionRequest, Topology};
use torpor_proto::request::{RegionRequest, Reply, Request, Response};
use torpor_proto::txn::AttemptId;
use torpor_proto::version::Version;
use torpor_proto::{MonotonicTime, NodeId, RegionId, Timestamp};
use torpor_routing::{CallError, Network};
use torpor_store::ControlInput;

use super::Store;

use super::worker::WorkerItem;
use crate::clock;
use crate::latency::RequestKind;
use crate::outbox::ReplyTarget;

pub struct StoreHost(pub(super) Arc<Store>);

impl StoreHost {
    async fn submit_item(
        &self,
        worker_index: usize,

        bytes: usize,
        create_item: impl FnOnce(ReplyTarget) -> WorkerItem,
    ) -> Reply {
        let (sender, receiver) = oneshot::channel();
        let item =
            create_item(ReplyTarget::Gateway { sender, memory: self.0.local_reply_memory.clone() });
        let worker = &self.0.workers[worker_index];
        if !self.0.queue_limits.reserve_space(&mut worker.inbox.get_backlogs(), &item, bytes) {
            return Err(self.0.report_overload());
        }
        worker.inbox.push_items([(item, bytes)]);
        receiver.await.expect("a worker answers every request").0
    }
}

impl Network for StoreHost {
    async fn call(
        &self,
        node: NodeId,
        request: Request,
        deadline: MonotonicTime,
    ) -> Result<Reply, CallError> {
        let transport = &self.0.node.transport;
        let lane = match &request {
            Request::Region(it) => {
                transport.choose_worker_lane(node, self.get_worker_index(it.region))
            }
            request => transport.choose_call_lane(node, request),
        };
        let request = match self.0.config.version.is_active(Version::V7) {
            true => request.wrap_service_class(),
            false => request,
        };
        transport.call_on_lane(node, lane, request, deadline).await
    }

    async fn sleep_until(&self, deadline: MonotonicTime) {
        tokio::time::sleep_until(clock::convert_to_instant(deadline).into()).await;
    }

    fn now(&self) -> MonotonicTime {
        clock::get_time()
    }

    fn get_unix_ms(&self) -> u64 {
        clock::get_unix_ms()
    }

    fn has_cluster_time(&self) -> bool {
        clock::has_cluster_time()
    }

    fn get_cluster_ms(&self) -> u64 {
        clock::get_cluster_ms()
    }

    fn get_slow_transfer_time(&self, node: NodeId) -> MonotonicTime {
        self.0.node.transport.get_slow_transfer_time(node)
    }

    fn list_silent_neighbors(&self) -> Option<Vec<NodeId>> {
        self.0.control.list_silent_neighbors()
    }

    fn get_random(&self) -> u64 {
        rand::random()
    }

    fn learn_topology(&self, topology: &Topology) {
        self.0.node.topology.merge_topology(topology);
    }
}

impl Host for StoreHost {
    fn find_observed_timestamp(&self) -> Option<(Timestamp, MonotonicTime)> {
        clock::find_observed_timestamp()
    }

    fn get_worker_count(&self) -> usize {
        self.0.workers.len()
    }

    fn get_worker_index(&self, region: RegionId) -> usize {
        self.0.config.get_worker_index(region)
    }

    async fn call_worker(&self, worker_index: usize, request: RegionRequest) -> Reply {
        let bytes = torpor_node::estimate_request_bytes(&request.operation);
        let create_item = |target| {
            WorkerItem::from_request(target, request, self.now(), bytes, &self.0.queue_limits)
        };
        self.submit_item(worker_index, bytes, create_item).await
    }

    async fn poll_worker(&self, worker_index: usize, poll: Box<FeedPoll>) -> Reply {
        let create_item = |target| WorkerItem::PollFeed { target, poll };
        self.submit_item(worker_index, 0, create_item).await
    }

    async fn get_timestamp(&self) -> Option<Timestamp> {
        self.0.request_timestamp().await.expect("the control answers every request")
    }

    async fn decide(&self, request: DecisionRequest) -> Option<Decision> {
        self.0.request_decision(request).await.expect("the control answers every request")
    }

    fn finalize(&self, attempt: AttemptId) {
        self.0.run_control([ControlInput::Finalize(attempt)]);
    }

    async fn inspect_store(&self, inspection: Inspection) -> Reply {
        self.0.inspect(inspection).await
    }

    async fn run_backup_job(&self, job: Bytes, is_restore: bool) -> Reply {
        Ok(Response::BackupJob(self.0.backup_service.run_job(job, is_restore).await))
    }

    fn record_coordination(&self, duration: Duration, reply: &Reply) {
        self.0.node.metrics.latencies.record_request(
            RequestKind::CrossRegionCommit,
            duration,
            reply,
        );
    }

    fn spawn(&self, future: BoxFuture<'static, ()>) {
        self.0.choose_gateway_runtime().spawn(future);
    }
}
