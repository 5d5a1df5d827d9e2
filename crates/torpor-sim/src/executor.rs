//! A single-threaded executor that polls tasks in the order in which they were woken.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use futures::future::LocalBoxFuture;
use parking_lot::Mutex;

/// The most polls in one run. Tasks that exceed it keep waking each other without waiting.
const MAX_POLL_COUNT: usize = 1_000_000;

type ReadyQueue = Arc<Mutex<VecDeque<usize>>>;

/// The tasks of one process. Dropping the executor cancels them, as a crash does.
#[derive(Default)]
pub(crate) struct Executor {
    slots: Vec<Slot>,
    free_slots: Vec<usize>,
    ready_queue: ReadyQueue,
}

struct Slot {
    future: Option<LocalBoxFuture<'static, ()>>,
    /// Outlives the task. A late wake-up polls the slot's next task, which futures must tolerate.
    waker: Waker,
}

struct SlotWaker {
    slot_index: usize,
    ready_queue: ReadyQueue,
}

impl Wake for SlotWaker {
    fn wake(self: Arc<Self>) {
        self.ready_queue.lock().push_back(self.slot_index);
    }
}

impl Executor {
    pub fn spawn(&mut self, future: LocalBoxFuture<'static, ()>) {
        let slot_index = self.free_slots.pop().unwrap_or_else(|| {
            let slot_index = self.slots.len();
            let waker = Arc::new(SlotWaker { slot_index, ready_queue: self.ready_queue.clone() });
            self.slots.push(Slot { future: None, waker: waker.into() });
            slot_index
        });
        self.slots[slot_index].future = Some(future);
        self.ready_queue.lock().push_back(slot_index);
    }

    pub fn has_ready_tasks(&self) -> bool {
        !self.ready_queue.lock().is_empty()
    }

    /// Polls tasks until every one of them waits.
    pub fn run_until_stalled(&mut self) {
        for _ in 0..MAX_POLL_COUNT {
            let Some(slot_index) = self.ready_queue.lock().pop_front() else { return };
            let slot = &mut self.slots[slot_index];
            if let Some(future) = &mut slot.future
                && future.as_mut().poll(&mut Context::from_waker(&slot.waker)).is_ready()
            {
                slot.future = None;
                self.free_slots.push(slot_index);
            }
        }
        panic!("tasks are still ready after {MAX_POLL_COUNT} polls at one instant");
    }
}
