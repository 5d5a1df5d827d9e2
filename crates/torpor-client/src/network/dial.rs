//! Opens one `Direct` stream on its own TCP connection.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use http::Uri;
use http::header::{CONTENT_TYPE, TE};
use parking_lot::Mutex;
use tonic::metadata::{GRPC_CONTENT_TYPE, MetadataMap};
use tonic::{Code, Status};
use torpor_api::direct::{FEED_HEADER, Handshake};
use torpor_api::service_class::ServiceHeaders;
use torpor_routing::PingBudget;
use torpor_tls::{ConnectFailure, Credentials, FailureKind};

use super::SILENCE_TIMEOUT;
use super::adaptive_timeout::AdaptiveTimeout;
use super::clock::Clock;
use super::counters;
use super::stream::EnvelopeStream;
use super::transfer::{ObservedConnection, TransferProgress};

const EXCHANGE_PATH: &str = "/torpor.v1.Direct/Exchange";
/// Large enough that flow control never stalls a stream within one cross-zone round trip.
const WINDOW_BYTES: u32 = 16 << 20;

#[derive(Clone)]
pub struct Target {
    /// `host:port`.
    pub address: String,
    pub expected: Handshake,
    pub is_feed: bool,
    pub service_headers: ServiceHeaders,
    pub credentials: Option<Credentials>,
    /// Learns the cluster's time from the node's replies.
    pub clock: Arc<Clock>,
    /// Shared by all connections to the node, since a replaced one still completes its calls.
    pub slow_transfer_time: Arc<AtomicU64>,
    /// Shared by the links of one client.
    pub silence_timeout: Arc<AdaptiveTimeout>,
    /// Shared by the links of one client.
    pub ping_budget: Arc<PingBudget>,
    /// When a TCP handshake with the node last succeeded.
    pub accept_time: Arc<Mutex<Option<Instant>>>,
}

pub type DialError = ConnectFailure;

pub fn create_dial_error(cause: impl ToString) -> DialError {
    DialError { cause: cause.to_string(), kind: FailureKind::Other }
}

impl Target {
    /// That of a feed is fixed, since its failover bounds the lag.
    pub fn get_silence_timeout(&self) -> Duration {
        if self.is_feed {
            SILENCE_TIMEOUT
        } else {
            self.silence_timeout.get_duration(Instant::now())
        }
    }

    /// After repeated late answers, the nodes or this process are overloaded.
    pub fn is_congested(&self) -> bool {
        self.silence_timeout.get_duration(Instant::now()) > 2 * SILENCE_TIMEOUT
    }

    /// Pings must not add to an overload. A feed's are exempt, since its failover bounds the lag.
    pub fn should_defer_ping(&self) -> bool {
        !self.is_feed
            && (self.is_congested() || !self.ping_budget.has_capacity(self.clock.get_time()))
    }

    fn build_request(&self) -> Option<http::Request<()>> {
        let mut headers = MetadataMap::new();
        self.expected.write(&mut headers);
        self.service_headers.write(&mut headers);
        if self.is_feed {
            headers.insert(FEED_HEADER, 1.into());
        }
        let mut request = http::Request::post(parse_address(&self.address)?);
        *request.headers_mut()? = headers.into_headers();
        request.header(CONTENT_TYPE, GRPC_CONTENT_TYPE).header(TE, "trailers").body(()).ok()
    }

    fn classify_error(&self, error: h2::Error) -> DialError {
        match error.get_io() {
            Some(error) => DialError::classify(error, self.credentials.as_ref()),
            None => DialError::classify(&error, self.credentials.as_ref()),
        }
    }
}

fn convert_status(status: Status) -> DialError {
    match status.code() {
        Code::ResourceExhausted => {
            DialError { cause: status.message().into(), kind: FailureKind::Overloaded }
        }
        code if status.message().is_empty() => create_dial_error(code),
        _ => create_dial_error(status.message()),
    }
}

/// Returns the URI of the `Direct` stream at `address`, or `None` if that is not `host:port`.
pub fn parse_address(address: &str) -> Option<Uri> {
    let uri = Uri::try_from(format!("http://{address}{EXCHANGE_PATH}")).ok()?;
    (uri.port().is_some() && uri.host() != Some("") && uri.path() == EXCHANGE_PATH).then_some(uri)
}

/// Returns the stream and the node's identity, once the node has accepted the stream.
pub async fn open_stream(
    target: &Target,
    progress: Arc<TransferProgress>,
) -> Result<(EnvelopeStream, Handshake), DialError> {
    let request =
        target.build_request().ok_or_else(|| create_dial_error("the address is not host:port"))?;
    counters::record_dial();
    let socket = (ObservedConnection::dial(target.clone(), progress).await)
        .map_err(|error| DialError::classify(&error, target.credentials.as_ref()))?;
    let accept_time = Instant::now();
    let exchange_headers = async {
        let (mut client, mut transport) = h2::client::Builder::new()
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .enable_push(false)
            .handshake(socket)
            .await?;
        let (mut response, requests) = client.send_request(request, false)?;
        // A stream's copy of an I/O error lacks the TLS alert, so the transport's is preferred.
        let response = tokio::select! {
            biased;
            result = &mut transport => result.and(response.await),
            response = &mut response => response,
        };
        Ok((transport, requests, response?.into_parts()))
    };
    let (transport, requests, (head, replies)) =
        exchange_headers.await.map_err(|error| target.classify_error(error))?;
    target.silence_timeout.record_answer(accept_time.elapsed(), Instant::now());
    if let Some(status) = Status::from_header_map(&head.headers) {
        return Err(convert_status(status));
    }
    let identity =
        Handshake::read(&MetadataMap::from_headers(head.headers)).map_err(convert_status)?;
    Ok((EnvelopeStream::new(transport, requests, replies), identity))
}
