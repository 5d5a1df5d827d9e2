//! The gRPC server: the `Direct` service, health, reflection and a store's public services.

mod cluster_check;
mod direct;
mod reply_queue;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use futures::StreamExt;
use futures::channel::mpsc;
use tokio::net::TcpListener;
use tonic::Status;
use tonic::service::Routes;
use tonic::transport::Server;
use tonic_health::pb::health_server::HealthServer;
use tonic_health::server::HealthService;
use torpor_api::direct::direct_server::DirectServer;
use torpor_api::error::to_status;
use torpor_api::{FILE_DESCRIPTOR_SET, MAX_MESSAGE_BYTES};
use torpor_proto::Error;
use torpor_proto::placement::NodeRole;
use torpor_tls::Service;
use tower::ServiceExt;

use self::cluster_check::check_cluster;
use self::direct::DirectService;
pub use self::reply_queue::ReplyQueue;
use crate::acceptor::Acceptor;
use crate::access::paths::authorize_grpc;
use crate::connection::AcceptedConnection;
use crate::process::Process;

const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
const MAX_FRAME_BYTES: u32 = 1 << 20;
const MAX_STREAMS_PER_CONNECTION: u32 = 1024;
/// Frees the streams of a client that has vanished without closing its connection.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(60);

pub async fn serve_grpc(listener: TcpListener, process: Arc<Process>) -> anyhow::Result<()> {
    let configure_reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let direct = DirectServer::new(DirectService::new(process.clone()))
        .max_decoding_message_size(MAX_MESSAGE_BYTES);
    let acceptor = Acceptor::new(listener, Service::Grpc, &process);
    let (refused_sender, refused_connections) = mpsc::unbounded();
    let refusal_server = refuse_calls(refused_connections, process.clone());
    let cluster_check = axum::middleware::from_fn_with_state(process.clone(), check_cluster);
    let router = Routes::new(direct)
        .add_service(HealthServer::new(HealthService::from_health_reporter(process.health.clone())))
        .add_service(configure_reflection().build_v1()?)
        .add_service(configure_reflection().build_v1alpha()?)
        .into_axum_router()
        .fallback(move |request| call_public_service(process.clone(), request))
        .layer(cluster_check)
        .layer(axum::middleware::from_fn(authorize_grpc));

    let state = (acceptor, refused_sender);
    let connections = futures::stream::unfold(state, async |(mut acceptor, refused_sender)| {
        loop {
            match acceptor.accept_connection().await {
                // The acceptor's limit bounds the channel.
                connection if connection.is_refused => {
                    refused_sender.unbounded_send(connection).ok()?
                }
                connection => {
                    return Some((io::Result::Ok(connection), (acceptor, refused_sender)));
                }
            }
        }
    });
    let server = Server::builder()
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        // After a pause of this process, every call of a connection may have timed out.
        .http2_max_pending_accept_reset_streams(Some(MAX_STREAMS_PER_CONNECTION as usize))
        .http2_keepalive_interval(Some(KEEPALIVE_INTERVAL))
        .add_routes(router.into())
        .serve_with_incoming(connections);
    tokio::try_join!(server, refusal_server)?;
    Ok(())
}

/// Tells the clients above the connection limit why they are not served.
async fn refuse_calls(
    connections: mpsc::UnboundedReceiver<AcceptedConnection>,
    process: Arc<Process>,
) -> Result<(), tonic::transport::Error> {
    let router = axum::Router::new().fallback(async move || -> Response {
        let message = format!(
            "the node has reached its limit of {} client connections; close idle clients, or raise \
             the node's limit on open files",
            process.get_client_limit()
        );
        to_status(Error::Overloaded(message)).into_http()
    });
    let connections = connections.map(io::Result::Ok);
    Server::builder().add_routes(router.into()).serve_with_incoming(connections).await
}

/// The public services exist only once the store serves. Until then a call gets the reason.
async fn call_public_service(process: Arc<Process>, request: Request) -> Response {
    let status = match (process.public_routes.get(), process.get_core()) {
        (Some(routes), Ok(_)) => return routes.clone().oneshot(request).await.into_response(),
        _ if process.get_identity().role == NodeRole::Placement => {
            Status::unimplemented("this node is a placement member; send the request to a store")
        }
        _ => Status::unavailable(process.get_phase().to_string()),
    };
    status.into_http()
}
