//! Keeps the locks of an attempt in many regions from timing out while it takes the remaining ones.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use parking_lot::Mutex;
use torpor_proto::limits::LOCK_TIMEOUT;
use torpor_proto::placement::{ATTEMPT_LEASE_DURATION, DecisionIntent, DecisionRequest};
use torpor_proto::txn::AttemptId;
use torpor_proto::{MonotonicTime, TxnId};

use super::{Gateway, Host};

const RENEWALS_PER_LEASE: u32 = 5;
/// The renewals pause if no part has been answered for this long, so a stuck attempt is aborted.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);
/// Together with the longest interval between two queries of a lock, this is `LOCK_TIMEOUT`.
const CALLER_TIMEOUT: Duration = Duration::from_secs(1);

impl<H: Host> Gateway<H> {
    /// Runs `locking`, which sets `answer_time` whenever a part is answered.
    pub(crate) async fn run_with_lease<T>(
        &self,
        txn: TxnId,
        attempt: AttemptId,
        answer_time: &Mutex<MonotonicTime>,
        locking: impl Future<Output = T>,
    ) -> T {
        let (host, mut locking) = (self.get_host(), pin!(locking));
        // Any attempt gets `LOCK_TIMEOUT`, also if its caller's messages wait behind a large upload.
        self.shared.caller_deadlines.lock().insert(txn, host.now() + LOCK_TIMEOUT);
        loop {
            let timer = host.sleep_until(host.now() + ATTEMPT_LEASE_DURATION / RENEWALS_PER_LEASE);
            if let Either::Left((output, _)) = select(locking.as_mut(), pin!(timer)).await {
                self.shared.caller_deadlines.lock().remove(&txn);
                return output;
            }
            if host.now() - *answer_time.lock() < PROGRESS_TIMEOUT && !self.is_caller_silent(txn) {
                self.send_intent(attempt, DecisionIntent::Renew);
            }
        }
    }

    pub(crate) fn record_keep_alive(&self, txn: TxnId) {
        if let Some(deadline) = self.shared.caller_deadlines.lock().get_mut(&txn) {
            *deadline = (*deadline).max(self.get_host().now() + CALLER_TIMEOUT);
        }
    }

    /// Is false unless `txn` has a lease.
    pub(crate) fn is_caller_silent(&self, txn: TxnId) -> bool {
        let deadlines = self.shared.caller_deadlines.lock();
        deadlines.get(&txn).is_some_and(|deadline| *deadline <= self.get_host().now())
    }

    /// Does not wait for the answer.
    pub(crate) fn send_intent(&self, attempt: AttemptId, intent: DecisionIntent) {
        let gateway = self.clone();
        self.get_host().spawn(Box::pin(async move {
            gateway.get_host().decide(DecisionRequest { attempt, intent }).await;
        }));
    }
}
