//! Dates the calls that can undo later requests, and whose callers have set no `request_ts`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use torpor_api::pause::PauseDetector;
use torpor_proto::{Error, Timestamp};
use torpor_routing::Network;

use super::operations::Operations;

/// A store has read the calls that were waiting in its sockets this long after a pause.
const BACKLOG_DURATION: Duration = Duration::from_secs(1);
/// After a partition, TCP delivers a call's cancellation a few round trips after the call.
const CANCELLATION_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct RequestClock(Arc<PauseDetector>);

impl RequestClock {
    pub fn start() -> Self {
        Self(PauseDetector::start())
    }

    /// Returns `request_ts`, or for 0 a timestamp at which the caller was evidently still waiting.
    pub async fn resolve_request_ts<N: Network>(
        &self,
        operations: &Operations<N>,
        request_ts: u64,
    ) -> Result<Timestamp, Error> {
        if request_ts != 0 {
            return Ok(Timestamp(request_ts));
        }
        let arrival_time = Instant::now();
        let fresh_ts = operations.router.get_timestamp(operations.timeout).await?;
        self.check_not_abandoned(arrival_time).await.map(|()| fresh_ts)
    }

    /// Gives a cancellation the time to drop this future, and refuses a call that may have waited
    /// through a pause.
    pub async fn check_not_abandoned(&self, arrival_time: Instant) -> Result<(), Error> {
        tokio::time::sleep(CANCELLATION_DELAY).await;
        if self.0.get_resume_time().is_some_and(|time| arrival_time < time + BACKLOG_DURATION) {
            return Err(Error::Unavailable(
                "the store has just resumed from a pause, and cannot tell how old a call without \
                 request_ts is; the call had no effect; send it again"
                    .into(),
            ));
        }
        Ok(())
    }
}
