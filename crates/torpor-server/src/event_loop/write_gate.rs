//! Makes a task's socket write wait for the end of its event loop's iteration.

use std::cell::{Cell, OnceCell};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{AcqRel, Release};
use std::task::{Context, Poll};

use futures::task::AtomicWaker;

use super::{EventLoop, FlushState, Output};

thread_local! {
    pub(super) static CURRENT_LOOP: OnceCell<Arc<EventLoop>> = const { OnceCell::new() };
    /// The thread's loop runs the tasks that complete its writes.
    pub(super) static IS_FLUSHING: Cell<bool> = const { Cell::new(false) };
}

#[derive(Default)]
pub struct WriteGate {
    is_open: AtomicBool,
    waker: AtomicWaker,
    flush_state: FlushState,
}

impl WriteGate {
    /// Is ready once for each iteration of the calling thread's loop, and always on any other thread.
    pub fn poll_open(self: &Arc<Self>, context: &mut Context<'_>) -> Poll<()> {
        CURRENT_LOOP.with(|event_loop| match event_loop.get() {
            Some(event_loop) if !self.is_open.swap(false, AcqRel) && !IS_FLUSHING.get() => {
                self.waker.register(context.waker());
                event_loop.schedule_flush(self);
                Poll::Pending
            }
            _ => Poll::Ready(()),
        })
    }
}

impl Output for WriteGate {
    fn get_flush_state(&self) -> &FlushState {
        &self.flush_state
    }

    fn flush_output(self: Arc<Self>) -> bool {
        self.is_open.store(true, Release);
        self.waker.wake();
        false
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    #[tokio::test]
    async fn gate_opens_after_the_runnable_tasks_of_a_loop_and_at_once_elsewhere() {
        let gate = Arc::<WriteGate>::default();
        assert!(gate.poll_open(&mut Context::from_waker(std::task::Waker::noop())).is_ready());
        let event_loop = EventLoop::start_group(1, Arc::default()).unwrap().remove(0);
        let wait_for_gate = async move {
            let other_task = tokio::spawn(async {});
            poll_fn(|context| gate.poll_open(context)).await;
            other_task.is_finished()
        };
        assert!(event_loop.runtime.spawn(wait_for_gate).await.unwrap());
    }
}
