//! Runs many short futures of one type inside one task.
//!
//! A future has left the CPU's cache by the time its reply arrives. The pool knows which futures it will poll
//! next, so it prefetches them, which a runtime's scheduler cannot. It also polls a new future at once, in the
//! most recently vacated slot.

use std::future::poll_fn;
use std::mem;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use parking_lot::Mutex;
use tokio::task::unconstrained;
use torpor_proto::cpu_cache;

/// How many polls before its own a future is prefetched.
const PREFETCH_DISTANCE: usize = 2;

pub struct FuturePool<F> {
    slots: Vec<Slot<F>>,
    vacant_indexes: Vec<u32>,
    ready_queue: Arc<Mutex<ReadyQueue>>,
    /// Empty between calls. It is swapped with the queue's list, so that both keep their capacity.
    polled_indexes: Vec<u32>,
}

struct Slot<F> {
    future: Pin<Box<Option<F>>>,
    waker: Waker,
}

#[derive(Default)]
struct ReadyQueue {
    /// An index can repeat, or name a slot that has been vacated or reused since.
    indexes: Vec<u32>,
    task_waker: Option<Waker>,
}

struct SlotWaker {
    index: u32,
    ready_queue: Arc<Mutex<ReadyQueue>>,
}

impl Wake for SlotWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut queue = self.ready_queue.lock();
        queue.indexes.push(self.index);
        let task_waker = queue.task_waker.take();
        drop(queue);
        task_waker.into_iter().for_each(Waker::wake);
    }
}

impl<F: Future<Output = ()>> FuturePool<F> {
    pub fn new() -> Self {
        let (slots, vacant_indexes, ready_queue, polled_indexes) = Default::default();
        Self { slots, vacant_indexes, ready_queue, polled_indexes }
    }

    pub fn count_pending(&self) -> usize {
        self.slots.len() - self.vacant_indexes.len()
    }

    /// Polls the future for the first time. It is created in a closure, so that it is built in its slot.
    #[inline]
    pub fn start_future(&mut self, create_future: impl FnOnce() -> F) {
        let index = self.vacant_indexes.pop().unwrap_or_else(|| self.add_slot());
        self.slots[index as usize].future.set(Some(create_future()));
        self.poll_slot(index);
    }

    /// Returns once it has polled at least one woken future.
    pub async fn poll_woken(&mut self) {
        poll_fn(|context| self.poll_ready_queue(context)).await
    }

    /// Polls the woken futures until `event` completes.
    pub async fn run_until<T>(&mut self, event: impl Future<Output = T>) -> T {
        let mut event = pin!(event);
        poll_fn(|context| {
            // The task yields after each pass, so that the connections' tasks run too.
            _ = self.poll_ready_queue(context);
            event.as_mut().poll(context)
        })
        .await
    }

    /// Makes one pass over the woken futures. Any later wake-up wakes the task.
    fn poll_ready_queue(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let mut indexes = mem::take(&mut self.polled_indexes);
        let mut queue = self.ready_queue.lock();
        mem::swap(&mut queue.indexes, &mut indexes);
        queue.task_waker = Some(context.waker().clone());
        drop(queue);
        let get_slot = |position: usize| indexes.get(position).map(|index| *index as usize);
        for (position, index) in indexes.iter().enumerate() {
            if let Some(later_index) = get_slot(position + 2 * PREFETCH_DISTANCE) {
                cpu_cache::prefetch(&self.slots[later_index]);
            }
            if let Some(next_index) = get_slot(position + PREFETCH_DISTANCE) {
                cpu_cache::prefetch(&*self.slots[next_index].future);
            }
            self.poll_slot(*index);
        }
        let result = if indexes.is_empty() { Poll::Pending } else { Poll::Ready(()) };
        indexes.clear();
        self.polled_indexes = indexes;
        result
    }

    #[inline]
    fn poll_slot(&mut self, index: u32) {
        let Slot { future, waker } = &mut self.slots[index as usize];
        // Tokio's budget is for a whole task, and would postpone all but the first hundred futures.
        if let Some(pending) = future.as_mut().as_pin_mut()
            && pin!(unconstrained(pending)).poll(&mut Context::from_waker(waker)).is_ready()
        {
            future.set(None);
            self.vacant_indexes.push(index);
        }
    }

    #[cold]
    fn add_slot(&mut self) -> u32 {
        let index = u32::try_from(self.slots.len()).expect("the callers limit the pending futures");
        let waker = Arc::new(SlotWaker { index, ready_queue: self.ready_queue.clone() }).into();
        self.slots.push(Slot { future: Box::pin(None), waker });
        index
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn each_future_completes_once_after_a_wake_up_from_any_thread() {
        let (completed, mut pool) = (RefCell::new(Vec::new()), FuturePool::new());
        let record_number = async |receiver: oneshot::Receiver<u32>| {
            let number = receiver.await.unwrap();
            completed.borrow_mut().push(number);
        };
        for first_number in [0, 1000] {
            let senders = Vec::from_iter((0..1000).map(|_| {
                let (sender, receiver) = oneshot::channel();
                pool.start_future(|| record_number(receiver));
                sender
            }));
            assert_eq!(pool.count_pending(), 1000);
            std::thread::spawn(move || {
                (first_number..).zip(senders).for_each(|(number, it)| it.send(number).unwrap())
            });
            while pool.count_pending() > 0 {
                pool.poll_woken().await;
            }
        }
        assert_eq!(*completed.borrow(), Vec::from_iter(0..2000));
        assert_eq!(pool.slots.len(), 1000, "the second round reuses the slots");
    }
}
