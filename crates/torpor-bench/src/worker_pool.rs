//! Runs the operations of an open loop on tasks that are reused, the most recently idle one first.
//! A new task for each operation would take memory that is not in the CPU's cache.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Instant;

use anyhow::Result;
use tokio::task::JoinSet;
use torpor_proto::cpu_cache;

use crate::generator::Operation;
use crate::load::MAX_IN_FLIGHT_COUNT;
use crate::shard::Shard;
use crate::store::Store;

pub struct Arrival {
    pub client_index: usize,
    pub operation: Operation,
    pub scheduled_time: Instant,
}

pub struct WorkerPool<S> {
    shard: Rc<Shard<S>>,
    idle_workers: Rc<IdleWorkers>,
    workers: JoinSet<()>,
}

/// `None` once no further operation starts.
type IdleWorkers = RefCell<Option<Vec<(Rc<Mailbox>, Waker)>>>;
type Mailbox = Cell<Option<Arrival>>;

impl<S: Store> WorkerPool<S> {
    pub fn new(shard: Rc<Shard<S>>) -> Self {
        Self { shard, idle_workers: Rc::new(Some(Vec::new()).into()), workers: JoinSet::new() }
    }

    pub fn start_operation(&mut self, arrival: Arrival) {
        if let Some((mailbox, waker)) = self.idle_workers.borrow_mut().as_mut().and_then(Vec::pop) {
            mailbox.set(Some(arrival));
            waker.wake();
        } else if self.workers.len() < MAX_IN_FLIGHT_COUNT as usize {
            self.workers.spawn_local(run_worker(
                self.shard.clone(),
                self.idle_workers.clone(),
                arrival,
            ));
        } else {
            let message =
                format_args!("a load thread has {MAX_IN_FLIGHT_COUNT} operations in flight");
            self.shard.recorder.lock().record_error("not_sent".into(), &message);
        }
    }

    pub async fn finish_operations(mut self) -> Result<()> {
        self.idle_workers.take().into_iter().flatten().for_each(|(_, waker)| waker.wake());
        while self.workers.join_next().await.transpose()?.is_some() {}
        Ok(())
    }
}

async fn run_worker<S: Store>(
    shard: Rc<Shard<S>>,
    idle_workers: Rc<IdleWorkers>,
    first_arrival: Arrival,
) {
    let (mailbox, mut arrival) = (Rc::<Mailbox>::default(), Some(first_arrival));
    while let Some(Arrival { client_index, operation, scheduled_time }) = arrival {
        let mut execution = pin!(shard.execute(client_index, operation, scheduled_time));
        poll_fn(|context| {
            // The future has left the cache while it waited, and each of its levels would miss in turn.
            cpu_cache::prefetch(&*execution);
            execution.as_mut().poll(context)
        })
        .await;
        let mut registration = Some(mailbox.clone());
        arrival = poll_fn(|context| match (mailbox.take(), &mut *idle_workers.borrow_mut()) {
            (None, Some(workers)) => {
                workers.extend(registration.take().map(|it| (it, context.waker().clone())));
                Poll::Pending
            }
            (arrival, _) => Poll::Ready(arrival),
        })
        .await;
    }
}
