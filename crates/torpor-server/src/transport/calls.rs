//! The requests that this node has sent to others, and that wait for a reply.

use std::sync::LazyLock;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use torpor_flow::WriteInterner;
use torpor_proto::NodeId;
use torpor_proto::message::Lane;
use torpor_proto::request::{Reply, Response};
use torpor_proto::txn::CommittedWrite;

struct Waiter {
    peer: NodeId,
    lane: Lane,
    sender: oneshot::Sender<Reply>,
}

struct CallTable {
    next_id: u64,
    waiters: FxHashMap<u64, Waiter>,
}

pub struct PendingCalls(Mutex<CallTable>);

/// Several `Feed` calls can each get a frame with the same large write.
static RECEIVED_WRITES: LazyLock<WriteInterner<CommittedWrite>> = LazyLock::new(Default::default);

/// Dropping it abandons the call.
pub struct PendingCall<'a> {
    calls: &'a PendingCalls,
    pub id: u64,
    pub reply: oneshot::Receiver<Reply>,
}

impl PendingCalls {
    /// IDs start at a random value, so that a reply to an earlier process matches no call.
    pub fn new() -> Self {
        Self(Mutex::new(CallTable { next_id: rand::random(), waiters: FxHashMap::default() }))
    }

    pub fn register_call(&self, peer: NodeId, lane: Lane) -> PendingCall<'_> {
        let (sender, reply) = oneshot::channel();
        let mut table = self.0.lock();
        table.next_id = table.next_id.wrapping_add(1);
        let id = table.next_id;
        table.waiters.insert(id, Waiter { peer, lane, sender });
        PendingCall { calls: self, id, reply }
    }

    pub fn complete_call(&self, id: u64, mut reply: Reply) {
        let waiter = self.0.lock().waiters.remove(&id);
        if let Some(waiter) = waiter {
            if let Ok(Response::Feed(frame) | Response::FeedAfterRecovery { frame, .. }) =
                &mut reply
            {
                let writes = frame.batches.iter_mut().flat_map(|batch| &mut batch.writes);
                writes.for_each(|write| RECEIVED_WRITES.deduplicate_write(write));
            }
            let _ = waiter.sender.send(reply);
        }
    }

    pub fn fail_call(&self, id: u64) {
        self.0.lock().waiters.remove(&id);
    }

    pub fn fail_calls(&self, peer: NodeId, lane: Lane) {
        self.0.lock().waiters.retain(|_, waiter| (waiter.peer, waiter.lane) != (peer, lane));
    }
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        self.calls.0.lock().waiters.remove(&self.id);
    }
}
