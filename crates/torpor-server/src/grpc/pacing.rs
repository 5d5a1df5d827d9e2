//! Keeps the run queue of the client threads and the event loops short, by leaving further calls unread in their sockets.
//!
//! Refusing a unary call costs nearly as much as serving it, so only not reading it saves anything.
//! The signal is the run queue, and not the number of calls, since one that waits for a key is free.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};
use tokio::runtime::{self, Handle};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use torpor_tls::Connection;

use super::ClientConnection;
use crate::event_loop::is_loop_thread;

/// A few milliseconds of work.
const MAX_QUEUED_TASKS_PER_THREAD: usize = 256;
/// A turn comes after this many passes of the scheduler, also if other work keeps the queue long.
const MAX_YIELDS_PER_TURN: usize = 64;
const READ_QUOTA_BYTES: u64 = 64 << 10;
/// About 50 small calls.
const CONGESTED_READ_QUOTA_BYTES: u64 = 4 << 10;
/// A connection that uses its quota up with fewer calls sends large ones, whose bytes are cheap.
const MIN_SMALL_CALL_COUNT: usize = 4;

thread_local! {
    /// An event loop runs its tasks in FIFO order, and grants one quota in each pass over them. So its
    /// peer links wait for few calls, however many connections send them.
    static LOOP_TURN: Arc<Semaphore> = Arc::new(Semaphore::new(1));
}

/// Lets sources of new work proceed in FIFO order, each once the current runtime has caught up.
pub struct TurnQueue {
    turns: Semaphore,
    max_queued_tasks: usize,
}

impl TurnQueue {
    pub fn new(thread_count: usize) -> Self {
        let max_queued_tasks = thread_count * MAX_QUEUED_TASKS_PER_THREAD;
        Self { turns: Semaphore::new(thread_count), max_queued_tasks }
    }

    fn is_run_queue_long(&self) -> bool {
        Handle::current().metrics().global_queue_depth() > self.max_queued_tasks
    }

    fn is_congested(&self) -> bool {
        self.turns.available_permits() == 0 || self.is_run_queue_long()
    }

    pub async fn wait_for_turn(&self) {
        let _turn = self.turns.acquire().await;
        for _ in 0..MAX_YIELDS_PER_TURN {
            tokio::task::yield_now().await;
            if !self.is_run_queue_long() {
                return;
            }
        }
    }
}

/// Reads one gRPC connection, a quota at a time.
pub struct ReadPacer {
    client: Arc<ClientConnection>,
    quota_bytes: u64,
    /// A task, because the HTTP/2 server reads again after each call that it starts, without yielding.
    next_quota: Option<JoinHandle<u64>>,
    /// The runtime that watches the socket.
    runtime_id: runtime::Id,
}

impl ReadPacer {
    pub fn new(client: Arc<ClientConnection>) -> Self {
        let runtime_id = Handle::current().id();
        Self { client, quota_bytes: READ_QUOTA_BYTES, next_quota: None, runtime_id }
    }

    pub fn poll_read(
        &mut self,
        connection: &mut Connection,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let runtime_id = Handle::current().id();
        // After a failure, the previous runtime keeps reporting the socket's readiness.
        if std::mem::replace(&mut self.runtime_id, runtime_id) != runtime_id
            && connection.register_with_current_runtime().is_ok()
        {
            // A pending write has lost its waker.
            context.waker().wake_by_ref();
        }
        if let Some(next_quota) = &mut self.next_quota {
            self.quota_bytes = ready!(next_quota.poll_unpin(context)).unwrap_or(READ_QUOTA_BYTES);
            self.next_quota = None;
        }
        let mut reader = connection.take(self.quota_bytes.min(choose_quota(&self.client)));
        let result = ready!(Pin::new(&mut reader).poll_read(context, buffer));
        self.quota_bytes = reader.limit();
        if self.quota_bytes == 0 {
            self.next_quota = Some(tokio::spawn(wait_for_quota(self.client.clone())));
        }
        Poll::Ready(result)
    }
}

fn choose_quota(client: &ClientConnection) -> u64 {
    let has_small_calls = client.count_pending_calls() >= MIN_SMALL_CALL_COUNT;
    match has_small_calls && (is_loop_thread() || client.limits.call_turns.is_congested()) {
        true => CONGESTED_READ_QUOTA_BYTES,
        false => READ_QUOTA_BYTES,
    }
}

async fn wait_for_quota(client: Arc<ClientConnection>) -> u64 {
    let (quota_bytes, turns) = (choose_quota(&client), &client.limits.call_turns);
    if client.count_pending_calls() == 0 {
        return quota_bytes;
    }
    if is_loop_thread() {
        let _turn = LOOP_TURN.with(Arc::clone).acquire_owned().await;
        tokio::task::yield_now().await;
    } else if turns.is_congested() {
        turns.wait_for_turn().await;
    }
    quota_bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn turn_begins_once_the_run_queue_is_short() {
        let check_turn = async {
            let turns = TurnQueue::new(1);
            (0..2000).for_each(|_| drop(tokio::spawn(async {})));
            assert!(turns.is_congested());
            turns.wait_for_turn().await;
            assert!(!turns.is_congested());
        };
        tokio::spawn(check_turn).await.unwrap();
    }
}
