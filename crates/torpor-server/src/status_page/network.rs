//! Lets a node of either role route requests like a client, over its peer connections.

use std::sync::Arc;

use tokio::sync::oneshot;
use tokio::time::{sleep_until, timeout_at};
use torpor_proto::request::{Reply, Request};
use torpor_proto::{MonotonicTime, NodeId};
use torpor_routing::{CallError, Network};

use crate::clock;
use crate::node::ReceivedRequest;
use crate::outbox::ReplyTarget;
use crate::process::Process;

pub struct PeerNetwork(pub Arc<Process>);

impl Network for PeerNetwork {
    async fn call(
        &self,
        to: NodeId,
        request: Request,
        deadline: MonotonicTime,
    ) -> Result<Reply, CallError> {
        let node = self.0.get_node().map_err(|_| CallError::NotSent)?;
        if to != node.membership.node {
            return node.transport.call_node(to, request, deadline).await;
        }
        let (sender, receiver) = oneshot::channel();
        let request =
            ReceivedRequest { target: ReplyTarget::Local(sender), request, encoded_bytes: 0 };
        node.get_core().ok_or(CallError::NotSent)?.handle_batch(Vec::new(), vec![request]);
        let reply = timeout_at(clock::convert_to_instant(deadline).into(), receiver).await;
        reply.ok().and_then(Result::ok).ok_or(CallError::NoReply)
    }

    async fn sleep_until(&self, deadline: MonotonicTime) {
        sleep_until(clock::convert_to_instant(deadline).into()).await;
    }

    fn now(&self) -> MonotonicTime {
        clock::get_time()
    }

    fn get_unix_ms(&self) -> u64 {
        clock::get_unix_ms()
    }

    fn get_random(&self) -> u64 {
        rand::random()
    }
}
