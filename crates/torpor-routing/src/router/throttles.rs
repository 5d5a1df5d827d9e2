//! Makes a client's requests wait in this process after a store has refused one.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use torpor_flow::{Cost, CreditCharge, CreditClass, Throttle};
use torpor_proto::MonotonicTime;
use torpor_proto::request::ClientId;

use crate::Network;

/// A gateway serves many clients, and throttles only those that were refused.
type ThrottleKey = (ClientId, CreditClass);

/// Those of one store.
#[derive(Default)]
pub(super) struct Throttles {
    /// The latest of their ends, so that a request to a healthy store takes no lock.
    end_time: AtomicU64,
    by_key: Mutex<BTreeMap<ThrottleKey, Throttle<oneshot::Sender<bool>>>>,
}

/// A request's turn, or its position in the queue for one. Dropping it admits the next waiters.
pub(super) struct ThrottlePermit<'a, N: Network> {
    network: &'a N,
    throttles: &'a Throttles,
    key: ThrottleKey,
    cost: Cost,
    state: PermitState,
}

enum PermitState {
    Waiting(oneshot::Receiver<bool>),
    Granted,
    Refused,
}

impl Throttles {
    #[inline]
    pub fn may_be_active(&self, now: MonotonicTime) -> bool {
        now.0 < self.end_time.load(Relaxed)
    }

    pub fn record_refusal(&self, client: ClientId, class: CreditClass, now: MonotonicTime) {
        let mut by_key = self.by_key.lock();
        if !by_key.contains_key(&(client, class)) {
            by_key.retain(|_, throttle| !throttle.is_unused(now));
        }
        let end_time = by_key.entry((client, class)).or_default().extend_activity(now);
        self.end_time.fetch_max(end_time.0, Relaxed);
    }

    /// Returns `None` if no throttle applies.
    pub fn request_permit<'a, N: Network>(
        &'a self,
        network: &'a N,
        client: ClientId,
        CreditCharge { class, cost }: CreditCharge,
        timeout: Option<Duration>,
        arrival_time: MonotonicTime,
    ) -> Option<ThrottlePermit<'a, N>> {
        let (key, now, mut by_key) = ((client, class), network.now(), self.by_key.lock());
        let throttle = by_key.get_mut(&key).filter(|throttle| throttle.is_active(now))?;
        let state = if throttle.try_acquire(cost) {
            PermitState::Granted
        } else {
            let (sender, receiver) = oneshot::channel();
            throttle.push_waiter(sender, cost, timeout, arrival_time, now);
            self.end_time.fetch_max(throttle.extend_activity(now).0, Relaxed);
            PermitState::Waiting(receiver)
        };
        Some(ThrottlePermit { network, throttles: self, key, cost, state })
    }
}

impl<N: Network> ThrottlePermit<'_, N> {
    pub fn is_granted(&self) -> bool {
        matches!(self.state, PermitState::Granted)
    }

    /// Returns once the permit is granted or refused.
    pub async fn wait_for_decision(&mut self) {
        if let PermitState::Waiting(decision) = &mut self.state {
            let is_granted = decision.await.expect("a throttle with waiters is not removed");
            self.state = if is_granted { PermitState::Granted } else { PermitState::Refused };
        }
    }

    /// See [`Throttle::compute_store_timeout`].
    pub fn compute_store_timeout(&self, timeout: Duration, wait: Duration) -> Duration {
        self.update_throttle(|throttle| throttle.compute_store_timeout(timeout, wait))
    }

    pub fn record_success(&self) {
        self.update_throttle(|throttle| throttle.record_success(self.cost));
    }

    /// See [`Throttle::record_refusal`].
    pub fn record_refusal(&self) -> u32 {
        self.update_throttle(|throttle| throttle.record_refusal(self.cost))
    }

    fn update_throttle<T>(
        &self,
        update: impl FnOnce(&mut Throttle<oneshot::Sender<bool>>) -> T,
    ) -> T {
        update(
            self.throttles
                .by_key
                .lock()
                .get_mut(&self.key)
                .expect("a used throttle is not removed"),
        )
    }
}

impl<N: Network> Drop for ThrottlePermit<'_, N> {
    fn drop(&mut self) {
        let is_granted = match &mut self.state {
            PermitState::Waiting(decision) => {
                // The throttle counts a grant only if its sending succeeds, which it cannot after this.
                let _by_key = self.throttles.by_key.lock();
                decision.close();
                decision.try_recv() == Ok(Some(true))
            }
            state => matches!(state, PermitState::Granted),
        };
        if is_granted {
            let notify =
                |waiter: oneshot::Sender<bool>, is_granted| waiter.send(is_granted).is_ok();
            let now = self.network.now();
            self.update_throttle(|throttle| throttle.release_cost(self.cost, now, notify));
        }
    }
}
