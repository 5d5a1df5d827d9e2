//! Keeps the run queue of the client threads and the event loops short, by leaving further calls unread in their sockets.
//!
//! Refusing a unary call costs nearly as much as serving it, so only not reading it saves anything.
//! The signal is the run queue, and not the number of calls, since one that waits for a key is free.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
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
/// The connections whose input can wait in an event loop's run queue. It is about a millisecond of work.
const MAX_QUEUED_READS: usize = 32;
/// The run queue of a loop with fewer tasks is short anyway.
const MAX_UNPACED_TASK_COUNT: usize = 256;

thread_local! {
    /// With thousands of connections in the run queue, Raft messages would wait for so long that the
    /// leaders count as stalled, and their elections would keep the stores overloaded.
    static LOOP_READS: Arc<Semaphore> = Arc::new(Semaphore::new(MAX_QUEUED_READS));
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

    pub async fn acquire_permit(&self) {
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
    /// They have been read, and are returned with the next quota.
    deferred_bytes: Bytes,
    /// The loop has admitted this connection's input, until the socket is empty or the quota is used up.
    is_admitted: bool,
    /// The runtime that watches the socket.
    runtime_id: runtime::Id,
}

impl ReadPacer {
    pub fn new(client: Arc<ClientConnection>) -> Self {
        let runtime_id = Handle::current().id();
        let (next_quota, deferred_bytes, is_admitted) = Default::default();
        Self {
            client,
            quota_bytes: READ_QUOTA_BYTES,
            next_quota,
            deferred_bytes,
            is_admitted,
            runtime_id,
        }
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
        if !self.deferred_bytes.is_empty() {
            let length = self.deferred_bytes.len().min(buffer.remaining());
            buffer.put_slice(&self.deferred_bytes.split_to(length));
            return Poll::Ready(Ok(()));
        }
        let (old_length, was_admitted) =
            (buffer.filled().len(), std::mem::take(&mut self.is_admitted));
        let mut reader = connection.take(self.quota_bytes.min(choose_quota(&self.client)));
        let result = ready!(Pin::new(&mut reader).poll_read(context, buffer));
        self.quota_bytes = reader.limit();
        self.is_admitted = self.quota_bytes > 0;
        if self.quota_bytes == 0 {
            self.next_quota = Some(tokio::spawn(wait_for_quota(self.client.clone())));
        } else if !was_admitted
            && buffer.filled().len() > old_length
            && is_loop_thread()
            && let Some(admission) = queue_read(self.quota_bytes)
        {
            self.deferred_bytes = Bytes::copy_from_slice(&buffer.filled()[old_length..]);
            buffer.set_filled(old_length);
            self.next_quota = Some(admission);
            return self.poll_read(connection, context, buffer);
        }
        Poll::Ready(result)
    }
}

/// Counts a read in the current thread's run queue. If that is full, returns a task that waits outside
/// it, in FIFO order, and then yields `quota_bytes`.
fn queue_read(quota_bytes: u64) -> Option<JoinHandle<u64>> {
    if Handle::current().metrics().num_alive_tasks() <= MAX_UNPACED_TASK_COUNT {
        return None;
    }
    let reads = LOOP_READS.with(Arc::clone);
    if let Ok(permit) = reads.clone().try_acquire_owned() {
        tokio::spawn(async move { drop(permit) });
        return None;
    }
    Some(tokio::spawn(async move {
        let _permit = reads.acquire_owned().await;
        tokio::task::yield_now().await;
        quota_bytes
    }))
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
        turns.acquire_permit().await;
    }
    quota_bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn task_waits_for_few_reads_of_many_connections() {
        const CONNECTION_COUNT: usize = 3000;
        let served_reads = Arc::new(parking_lot::Mutex::new(Vec::new()));
        let connections = Vec::from_iter((0..CONNECTION_COUNT).map(|index| {
            let served_reads = served_reads.clone();
            tokio::spawn(async move {
                if let Some(admission) = queue_read(1) {
                    admission.await.unwrap();
                }
                served_reads.lock().push(index);
                std::future::pending::<()>().await;
            })
        }));
        let peer_reads = served_reads.clone();
        let count = tokio::spawn(async move { peer_reads.lock().len() }).await.unwrap();
        assert_eq!(count, MAX_QUEUED_READS);
        while served_reads.lock().len() < connections.len() {
            tokio::task::yield_now().await;
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn turn_begins_once_the_run_queue_is_short() {
        let check_turn = async {
            let turns = TurnQueue::new(1);
            (0..2000).for_each(|_| drop(tokio::spawn(async {})));
            assert!(turns.is_congested());
            turns.acquire_permit().await;
            assert!(!turns.is_congested());
        };
        tokio::spawn(check_turn).await.unwrap();
    }
}
