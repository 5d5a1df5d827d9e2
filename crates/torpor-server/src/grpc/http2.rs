//! Runs one HTTP/2 connection. Feeds have their own threads, so that no frame waits behind a call.
//!
//! It uses h2 without hyper, which hides the flow control that backpressure and stall detection need.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::Request;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use h2::RecvStream;
use h2::server::{Builder, SendResponse};
use tokio::runtime::Handle;
use torpor_api::direct::FEED_HEADER;
use torpor_api::v1;
use torpor_tls::SocketLabel;
use tower::ServiceExt;

use super::attempt_scanner::find_identity_tag;
use super::batch_body::open_batch_body;
use super::bodies::read_chunks;
use super::clients::{MAX_RESERVING_CALLS, RuntimeKind};
use super::response::send_response;
use super::unary::{UnaryCall, run_until_reset};
use super::window::WindowController;
use super::{
    ACKNOWLEDGE_PATH, BATCH_PATH, ClientConnection, EXCHANGE_PATH, FEED_PATH, ReadPacer,
    SharedLimits, WATCH_PATH,
};
use crate::connection::AcceptedConnection;
use crate::process::Process;

const HEALTH_CHECK_PATH: &str = "/grpc.health.v1.Health/Check";
const MAX_FRAME_BYTES: u32 = 1 << 20;
const MAX_HEADER_BYTES: u32 = 16 << 10;
/// h2 closes a connection whose unread frames exceed a budget, and counts each as 256 bytes. With this
/// factor, a window of the shortest operations fits until their calls' tasks have read it.
const FRAME_BUDGET_PER_WINDOW_BYTE: usize = 32;
/// The holder of a reservation finds a stream for its commit, however many callers wait for it.
const MAX_STREAMS: usize = MAX_RESERVING_CALLS + 256;
/// h2 keeps a stream until its reset is written, so a client that reads nothing could queue any number.
const MAX_RETAINED_STREAMS: usize = 16 * MAX_STREAMS;
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(10);

pub fn serve_connection(
    mut socket: AcceptedConnection,
    router: Router,
    process: &Arc<Process>,
    limits: &Arc<SharedLimits>,
) {
    let client = limits.register_connection();
    socket.read_pacer = Some(ReadPacer::new(client.clone()));
    spawn_connection(
        accept_calls(socket, router, process.clone(), client.clone()).map(drop).boxed(),
        client,
    );
}

async fn accept_calls(
    socket: AcceptedConnection,
    router: Router,
    process: Arc<Process>,
    client: Arc<ClientConnection>,
) -> Result<(), h2::Error> {
    let (caller, is_refused) = (socket.get_caller(), socket.is_refused);
    let _name = process.client_names.add_connection(client.id, &caller);
    let mut drain_token = Some(process.connection_drain.register_connection());
    let (label, window) = (socket.get_label(), &client.window);
    let mut connection = Builder::new()
        .initial_window_size(window.stream_bytes as u32)
        .initial_connection_window_size(window.get_base_bytes() as u32)
        .data_frame_budget(FRAME_BUDGET_PER_WINDOW_BYTE * window.get_base_bytes())
        .max_frame_size(MAX_FRAME_BYTES)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_concurrent_streams(MAX_STREAMS as u32)
        // After a pause of this process, every call of a connection may have timed out.
        .max_pending_accept_reset_streams(MAX_STREAMS)
        // That limit counts every refused stream and late frame in the connection's lifetime.
        .max_local_error_reset_streams(None)
        .handshake(socket)
        .await?;
    let pings = connection.ping_pong().expect("it is taken once");
    let accept = async {
        let mut window_controller = WindowController::new(window.clone());
        let mut drain_start = std::pin::pin!(process.connection_drain.wait_for_start().fuse());
        while let Some(call) = poll_fn(|context| {
            if drain_start.as_mut().poll(context).is_ready() {
                connection.graceful_shutdown();
            }
            if connection.num_wired_streams() > MAX_RETAINED_STREAMS {
                tracing::warn!("closing a gRPC connection with over {MAX_RETAINED_STREAMS} streams whose frames it has not read");
                return Poll::Ready(None);
            }
            let call = connection.poll_accept(context);
            window_controller.update_windows(&mut connection, context);
            call
        })
        .await
        {
            let (mut request, responder) = call?;
            request.extensions_mut().insert(caller.clone());
            request.extensions_mut().insert(client.clone());
            if !is_refused && let Some(call) = UnaryCall::admit_request(&process, &client, &caller, &request) {
                let runtime = client.select_runtime(RuntimeKind::EventLoop, &label);
                runtime.spawn(call.serve_request(request, responder));
            } else {
                match request.uri().path() {
                    // The Rust client resends its requests to other nodes.
                    EXCHANGE_PATH => drop(drain_token.take()),
                    HEALTH_CHECK_PATH => process.readiness.record_probe(caller.address),
                    _ => {}
                }
                let runtime = select_runtime(&client, &request, &label);
                let event_loop = is_client_exchange(&request).then(|| client.find_event_loop());
                let call = serve_call(request, responder, router.clone(), client.clone()).map(drop);
                match event_loop.flatten() {
                    Some(event_loop) => event_loop.clone().spawn_hosted(call.boxed()),
                    None => drop(runtime.spawn(call)),
                }
            }
        }
        Ok(())
    };
    tokio::select! {
        result = accept => result,
        result = client.pinger.send_pings(pings) => result,
        () = wait_for_stall(&client) => Ok(()),
    }
}

/// Returns whether `request` opens the stream of a Rust client's reads and writes.
fn is_client_exchange(request: &Request<RecvStream>) -> bool {
    request.uri().path() == EXCHANGE_PATH && !request.headers().contains_key(FEED_HEADER)
}

fn select_runtime<'a>(
    client: &'a ClientConnection,
    request: &Request<RecvStream>,
    label: &SocketLabel,
) -> &'a Handle {
    let runtime_kind = match request.uri().path() {
        ACKNOWLEDGE_PATH => return client.get_runtime(),
        _ if is_client_exchange(request) => RuntimeKind::EventLoop,
        EXCHANGE_PATH | FEED_PATH | WATCH_PATH => RuntimeKind::Feed,
        _ => RuntimeKind::Client,
    };
    client.select_runtime(runtime_kind, label)
}

async fn serve_call(
    request: Request<RecvStream>,
    mut responder: SendResponse<Bytes>,
    router: Router,
    client: Arc<ClientConnection>,
) -> Result<(), h2::Error> {
    let (mut head, stream) = request.into_parts();
    let is_unary_write = find_identity_tag(head.uri.path()).is_some();
    let body = if head.uri.path() == BATCH_PATH {
        head.extensions.insert(open_batch_body::<v1::BatchRequest>(stream, client.clone()));
        Body::empty()
    } else if head.uri.path() == WATCH_PATH {
        head.extensions.insert(open_batch_body::<v1::WatchRequest>(stream, client.clone()));
        Body::empty()
    } else {
        Body::from_stream(read_chunks(stream, client.window.clone()))
    };
    let request = Request::from_parts(head, body);
    let Ok(response) = run_until_reset(router.oneshot(request), &mut responder).await?;
    send_response(response, responder, &client, is_unary_write).await
}

fn spawn_connection(mut connection: BoxFuture<'static, ()>, client: Arc<ClientConnection>) {
    client.get_runtime().clone().spawn(async move {
        let host_change =
            poll_fn(|_| if client.has_changed_host() { Poll::Ready(()) } else { Poll::Pending });
        tokio::select! {
            biased;
            () = host_change => spawn_connection(connection, client.clone()),
            () = client.runtime_changed.notified() => spawn_connection(connection, client.clone()),
            () = &mut connection => {}
        }
    });
}

/// Covers what no single call can release: the bytes that wait for a socket that is not read.
async fn wait_for_stall(client: &ClientConnection) {
    let accounts = [
        &client.memory,
        &client.acknowledgement_memory,
        &client.feed_frame_memory,
        &client.batch_memory,
        &client.batch_input_memory,
        &client.direct_memory,
        &client.watch_snapshot_memory,
    ];
    let mut stall_counts = accounts.map(|_| 0);
    // Three intervals, so that ending the stalled calls comes first.
    while !stall_counts.contains(&3) {
        tokio::time::sleep(STALL_TIMEOUT / 2).await;
        for (count, account) in stall_counts.iter_mut().zip(accounts) {
            *count = if account.poll_stall() { *count + 1 } else { 0 };
        }
    }
    tracing::warn!(
        "closing a gRPC connection that has read no response for {STALL_TIMEOUT:?}, because other \
         clients need its memory"
    );
}
