//! Sends the requests of one operator's command, so that none of them acts once it is abandoned.

use std::time::Duration;

use torpor_proto::operator::{OperatorRequest, OperatorResponse, RequestTime};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::{Error, MonotonicTime, Timestamp};
use torpor_routing::{Network, Retry, Router, choose_request_ts, expect_response};

use crate::AdminClient;

pub(crate) struct OperatorCall<N: Network> {
    pub router: Router<N>,
    pub timeout: Duration,
    /// The command's timestamp, and when it arrived.
    issued: Option<(Timestamp, MonotonicTime)>,
    /// A leader may have started the change of a region. Its successor cannot always tell.
    may_have_begun: bool,
}

impl<N: Network> OperatorCall<N> {
    pub fn new(router: &Router<N>, timeout: Duration) -> Self {
        Self { router: router.clone(), timeout, issued: None, may_have_begun: false }
    }

    /// Waits before a repetition. It fails if the process was paused for longer than the timeout, since
    /// a store then relays the command of a caller that has given up.
    pub async fn delay_request(&self, delay: Duration) -> Result<(), Error> {
        let (network, wake_time) = (self.router.get_network(), self.router.compute_deadline(delay));
        network.sleep_until(wake_time).await;
        match network.now() - wake_time {
            pause if pause > self.timeout => Err(Error::Unavailable(format!(
                "the timeout expired during a pause of {pause:.1?}; repeat the request"
            ))),
            _ => Ok(()),
        }
    }

    pub async fn send_request(
        &mut self,
        request: &OperatorRequest,
    ) -> Result<OperatorResponse, Error> {
        let (router, network) = (&self.router, self.router.get_network());
        let mut retry = Retry::new(router.compute_deadline(self.timeout));
        loop {
            let (issued_ts, issued_at) = match self.issued {
                Some(issued) => issued,
                None => {
                    let fresh_ts = router.fetch_member_timestamp(&mut retry).await?;
                    let issued_ts = choose_request_ts(router.get_command_ts(), fresh_ts)?;
                    *self.issued.insert((issued_ts, network.now()))
                }
            };
            let deadline_ts = issued_ts.saturating_add(retry.get_deadline() - issued_at);
            let timed_request = PlacementRequest::OperateAt(
                request.clone(),
                RequestTime { issued_ts, deadline_ts },
            );
            let response = match router.call_member(&timed_request, &mut retry).await {
                Err(error) if self.may_have_begun => return Err(error.convert_late_refusal()),
                result => expect_response!(result?, PlacementResponse::Operator)?,
            };
            self.may_have_begun |= request.is_region_change()
                && (response != OperatorResponse::Expired || retry.may_have_effect());
            match response {
                OperatorResponse::Expired if router.get_command_ts().is_some() => {
                    return Err(Error::Superseded(format!(
                        "request_ts {issued_ts} has expired, so the call makes no further change; \
                         repeat it with a new timestamp from GetTimestamp, within its timeout of {:?}",
                        self.timeout
                    )));
                }
                OperatorResponse::Expired => self.issued = None,
                response => return Ok(response),
            }
            router.back_off(&mut retry).await?;
        }
    }
}

impl<N: Network> AdminClient<'_, N> {
    /// Sends one request that changes the cluster. It does not act after `timeout`.
    pub async fn send_operator_command(
        self,
        request: &OperatorRequest,
        timeout: Duration,
    ) -> Result<OperatorResponse, Error> {
        OperatorCall::new(self.router, timeout).send_request(request).await
    }
}
