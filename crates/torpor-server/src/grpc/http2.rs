//! Runs one HTTP/2 connection. Feeds have their own threads, so that no frame waits behind a call.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http2::Builder;
use hyper_util::rt::{TokioIo, TokioTimer};
use torpor_api::direct::FEED_HEADER;
use tower::ServiceExt;

use super::bodies::charge_response;
use super::clients::MAX_RESERVING_CALLS;
use super::{ClientConnection, ReadPacer, SharedLimits};
use crate::connection::AcceptedConnection;

/// A stream that is held back can fill its window, so the window follows the node's memory.
const STREAM_WINDOWS_PER_MEMORY_LIMIT: usize = 128;
const MAX_STREAM_WINDOW_BYTES: usize = 4 << 20;
const MAX_FRAME_BYTES: u32 = 1 << 20;
/// The holder of a reservation finds a stream for its commit, however many callers wait for it.
const MAX_STREAMS: usize = MAX_RESERVING_CALLS + 256;
/// Frees the streams of a client that has vanished without closing its connection.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(60);
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// The server spawns each call directly after the service has selected its runtime.
#[derive(Clone)]
struct CallExecutor(Arc<ClientConnection>);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for CallExecutor {
    fn execute(&self, call: F) {
        self.0.get_runtime().spawn(call);
    }
}

pub fn serve_connection(
    mut socket: AcceptedConnection,
    router: Router,
    limits: &Arc<SharedLimits>,
) {
    let (client, peer) = (limits.register_connection(), socket.get_peer());
    socket.read_pacer = Some(ReadPacer::new(client.clone()));
    let caller = client.clone();
    let service = hyper::service::service_fn(move |mut request: Request<Incoming>| {
        match request.uri().path() {
            "/torpor.v1.Torpor/AcknowledgeFeed" => {}
            "/torpor.v1.Direct/Exchange" => {
                caller.select_runtime(request.headers().contains_key(FEED_HEADER))
            }
            path => caller.select_runtime(path == "/torpor.v1.Torpor/Feed"),
        }
        request.extensions_mut().insert(peer.clone());
        request.extensions_mut().insert(caller.clone());
        let memory = caller.memory.clone();
        router.clone().oneshot(request).map_ok(|response| charge_response(response, memory))
    });
    let window_bytes = (limits.memory.get_limit_bytes() / STREAM_WINDOWS_PER_MEMORY_LIMIT)
        .min(MAX_STREAM_WINDOW_BYTES) as u32;
    let connection = Builder::new(CallExecutor(client.clone()))
        .timer(TokioTimer::new())
        .initial_stream_window_size(window_bytes)
        .initial_connection_window_size(4 * window_bytes)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_concurrent_streams(MAX_STREAMS as u32)
        // After a pause of this process, every call of a connection may have timed out.
        .max_pending_accept_reset_streams(MAX_STREAMS)
        .keep_alive_interval(KEEPALIVE_INTERVAL)
        .serve_connection(TokioIo::new(socket), service);
    spawn_connection(connection.map(drop).boxed(), client);
}

fn spawn_connection(mut connection: BoxFuture<'static, ()>, client: Arc<ClientConnection>) {
    client.get_runtime().clone().spawn(async move {
        tokio::select! {
            () = &mut connection => {}
            () = client.runtime_changed.notified() => spawn_connection(connection, client.clone()),
            () = wait_for_stall(&client) => tracing::warn!(
                "closing a gRPC connection that has read no response for {STALL_TIMEOUT:?}, because \
                 other clients need its memory"
            ),
        }
    });
}

async fn wait_for_stall(client: &ClientConnection) {
    loop {
        tokio::time::sleep(STALL_TIMEOUT).await;
        if client.memory.poll_stall() {
            return;
        }
    }
}
