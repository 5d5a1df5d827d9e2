//! Keeps the locks of an attempt in many regions from timing out while it takes the remaining ones.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use parking_lot::Mutex;
use torpor_proto::MonotonicTime;
use torpor_proto::placement::{ATTEMPT_LEASE_DURATION, DecisionIntent, DecisionRequest};
use torpor_proto::txn::AttemptId;

use super::{Gateway, Host};

const RENEWALS_PER_LEASE: u32 = 5;
/// The renewals pause if no part has been answered for this long, so a stuck attempt is aborted.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);

impl<H: Host> Gateway<H> {
    /// Runs `locking`, which sets `answer_time` whenever a part is answered.
    pub(super) async fn run_with_lease<T>(
        &self,
        attempt: AttemptId,
        answer_time: &Mutex<MonotonicTime>,
        locking: impl Future<Output = T>,
    ) -> T {
        let (host, mut locking) = (self.get_host(), pin!(locking));
        loop {
            let timer = host.sleep_until(host.now() + ATTEMPT_LEASE_DURATION / RENEWALS_PER_LEASE);
            if let Either::Left((output, _)) = select(locking.as_mut(), pin!(timer)).await {
                return output;
            }
            if host.now() - *answer_time.lock() < PROGRESS_TIMEOUT {
                self.send_intent(attempt, DecisionIntent::Renew);
            }
        }
    }

    /// Does not wait for the answer.
    pub(super) fn send_intent(&self, attempt: AttemptId, intent: DecisionIntent) {
        let gateway = self.clone();
        self.get_host().spawn(Box::pin(async move {
            gateway.get_host().decide(DecisionRequest { attempt, intent }).await;
        }));
    }
}
