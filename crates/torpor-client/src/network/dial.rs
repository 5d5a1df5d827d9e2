//! Opens one `Direct` stream on its own TCP connection.

use std::error::Error as _;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Instant;

use futures::future::BoxFuture;
use futures::{Stream, TryFutureExt};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio_util::sync::{CancellationToken, DropGuard};
use tonic::transport::Endpoint;
use tonic::{Code, Status, Streaming};
use torpor_api::MAX_MESSAGE_BYTES;
use torpor_api::direct::direct_client::DirectClient;
use torpor_api::direct::{Envelope, FEED_HEADER, Handshake};
use torpor_tls::{ConnectFailure, Credentials, FailureKind};

use super::clock::Clock;
use super::transfer::{ObservedConnection, TransferProgress};

/// Large enough that flow control never stalls a stream within one cross-zone round trip.
const WINDOW_BYTES: u32 = 16 << 20;

#[derive(Clone)]
pub struct Target {
    /// `host:port`.
    pub address: String,
    pub expected: Handshake,
    pub is_feed: bool,
    pub credentials: Option<Credentials>,
    /// Learns the cluster's time from the node's replies.
    pub clock: Arc<Clock>,
    /// Shared by all connections to the node, since a replaced one still completes its calls.
    pub slow_transfer_time: Arc<AtomicU64>,
    /// When a TCP handshake with the node last succeeded.
    pub accept_time: Arc<Mutex<Option<Instant>>>,
}

pub type DialError = ConnectFailure;

pub fn create_dial_error(cause: impl ToString) -> DialError {
    DialError { cause: cause.to_string(), kind: FailureKind::Other }
}

impl Target {
    fn convert_status(&self, status: Status) -> DialError {
        match status.source() {
            Some(source) => DialError::classify(source, self.credentials.as_ref()),
            None if status.code() == Code::ResourceExhausted => {
                DialError { cause: status.message().into(), kind: FailureKind::Overloaded }
            }
            None if status.message().is_empty() => create_dial_error(status.code()),
            None => create_dial_error(status.message()),
        }
    }
}

/// A stream that the node has accepted. Dropping it closes the socket.
pub struct OpenStream {
    pub identity: Handshake,
    pub replies: Streaming<Envelope>,
    _transport_guard: DropGuard,
}

/// Runs the HTTP/2 tasks of one socket until the token is cancelled. A graceful close would wait
/// for the peer, so every dial of a paused node would leak a socket.
#[derive(Clone)]
struct CancellableExecutor(CancellationToken);

impl hyper::rt::Executor<BoxFuture<'static, ()>> for CancellableExecutor {
    fn execute(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(self.0.clone().run_until_cancelled_owned(task));
    }
}

/// Returns the gRPC endpoint of `address`, or `None` if that is not `host:port`.
pub fn parse_address(address: &str) -> Option<Endpoint> {
    let endpoint = Endpoint::from_shared(format!("http://{address}")).ok()?;
    let uri = endpoint.uri();
    (uri.port().is_some() && uri.host() != Some("") && uri.path() == "/").then_some(endpoint)
}

pub async fn open_stream(
    target: &Target,
    progress: Arc<TransferProgress>,
    requests: impl Stream<Item = Envelope> + Send + 'static,
) -> Result<OpenStream, DialError> {
    let cancellation = CancellationToken::new();
    let transport_guard = cancellation.clone().drop_guard();
    let dialed_target = target.clone();
    let connect = move |_| {
        ObservedConnection::dial(dialed_target.clone(), progress.clone()).map_ok(TokioIo::new)
    };
    let channel = parse_address(&target.address)
        .ok_or_else(|| create_dial_error("the address is not host:port"))?
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .executor(CancellableExecutor(cancellation))
        .connect_with_connector(tower::service_fn(connect))
        .await
        .map_err(|error| DialError::classify(&error, target.credentials.as_ref()))?;

    let mut request = tonic::Request::new(requests);
    target.expected.write(request.metadata_mut());
    if target.is_feed {
        request.metadata_mut().insert(FEED_HEADER, 1.into());
    }
    let mut client = DirectClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
    let convert_status = |status| target.convert_status(status);
    let response = client.exchange(request).await.map_err(convert_status)?;
    Ok(OpenStream {
        identity: Handshake::read(response.metadata()).map_err(convert_status)?,
        replies: response.into_inner(),
        _transport_guard: transport_guard,
    })
}
