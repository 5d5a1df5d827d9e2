//! A window whose waiters are futures.

use futures::channel::oneshot;
use parking_lot::Mutex;
use torpor_flow::{Admission, Cost, Permit, Window, WorkClass};
use torpor_proto::MonotonicTime;
use torpor_proto::request::ClientId;

use crate::Network;
use crate::network::run_until;

const QUEUED_WINDOW_COUNT: u64 = 8;

pub struct AsyncWindow {
    window: Mutex<Window<oneshot::Sender<Permit>>>,
    class: WorkClass,
}

/// Dropping it admits the next waiters.
pub struct AsyncPermit<'a> {
    window: &'a AsyncWindow,
    permit: Option<Permit>,
    receiver: Option<oneshot::Receiver<Permit>>,
}

impl AsyncWindow {
    pub fn new(size: Cost, class: WorkClass) -> Self {
        let window = Window::new(size, Cost(QUEUED_WINDOW_COUNT * size.0), class.get_max_wait());
        Self { window: Mutex::new(window), class }
    }

    /// Returns `None` if the work is refused.
    pub async fn acquire_permit(
        &self,
        network: &impl Network,
        client: ClientId,
        cost: Cost,
        deadline: MonotonicTime,
    ) -> Option<AsyncPermit<'_>> {
        let mut result = AsyncPermit { window: self, permit: None, receiver: None };
        let now = network.now();
        let receiver = {
            let mut window = self.window.lock();
            result.permit = window.try_admit(cost);
            if result.permit.is_some() {
                return Some(result);
            }
            let (sender, receiver) = oneshot::channel();
            window.enqueue(sender, client, cost, deadline, now).ok()?;
            result.receiver.insert(receiver)
        };
        let expiry = deadline.min(now + self.class.get_max_wait());
        result.permit = Some(run_until(network, expiry, receiver).await?.ok()?);
        Some(result)
    }
}

impl Drop for AsyncPermit<'_> {
    fn drop(&mut self) {
        // The receiver of a cancelled waiter can hold a permit too.
        (self.permit, self.receiver) = (None, None);
        let mut window = self.window.window.lock();
        // Each waiter enforces its own expiry, and a permit for one that has left is dropped here.
        while let Some(admission) = window.poll_waiter(MonotonicTime::default()) {
            if let Admission::Granted(sender, permit) = admission {
                _ = sender.send(permit);
            }
        }
    }
}
