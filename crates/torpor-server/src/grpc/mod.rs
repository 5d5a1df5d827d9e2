//! The gRPC server: the `Direct` service, health, reflection and a store's public services.

mod admission;
mod attempt_scanner;
mod batch_body;
mod bodies;
mod clients;
mod cluster_check;
mod direct;
mod feed_body;
mod http2;
mod message_reader;
mod pacing;
mod pings;
mod redirect;
mod reply_queue;
mod response;
mod stream_buffer;
mod stream_extension;
mod unary;
mod window;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use tokio::net::TcpListener;
use tonic::service::Routes;
use tonic_health::pb::health_server::HealthServer;
use tonic_health::server::HealthService;
use torpor_api::direct::direct_server::DirectServer;
use torpor_api::{FILE_DESCRIPTOR_SET, MAX_MESSAGE_BYTES};
use torpor_proto::Error;
use torpor_proto::placement::NodeRole;
use torpor_tls::Service;
use tower::ServiceExt;

use self::admission::admit_call;
pub use self::admission::refuse_request;
pub use self::bodies::{attach_charge, encode_prefix};
pub use self::clients::{ClientConnection, SharedLimits};
use self::cluster_check::check_cluster;
use self::direct::DirectService;
pub use self::feed_body::LargeFeedRequest;
pub use self::pacing::ReadPacer;
pub use self::reply_queue::ReplyQueue;
pub use self::response::{CallTermination, EncodedMessages, ResponseAccount, encode_message};
pub use self::stream_extension::{StreamExtension, take_request_stream};
pub use self::unary::{PublicServices, UnaryMethod, UnaryService};
use crate::acceptor::Acceptor;
use crate::access::paths::authorize_grpc;
use crate::process::Process;

const ACKNOWLEDGE_PATH: &str = "/torpor.v1.Torpor/AcknowledgeFeed";
const BATCH_PATH: &str = "/torpor.v1.Torpor/Batch";
const EXCHANGE_PATH: &str = "/torpor.v1.Direct/Exchange";
const FEED_PATH: &str = "/torpor.v1.Torpor/Feed";
const WATCH_PATH: &str = "/torpor.v1.Torpor/Watch";
pub const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub async fn serve_grpc(
    listener: TcpListener,
    process: Arc<Process>,
    limits: Arc<SharedLimits>,
) -> anyhow::Result<()> {
    let configure_reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let direct = DirectServer::new(DirectService::new(process.clone()))
        .max_decoding_message_size(MAX_MESSAGE_BYTES);
    let mut acceptor = Acceptor::new(listener, Service::Grpc, &process);
    let refusal_router = create_refusal_router(process.clone());
    let cluster_check = axum::middleware::from_fn_with_state(process.clone(), check_cluster);
    let fallback_process = process.clone();
    let router = Routes::new(direct)
        .add_service(HealthServer::new(HealthService::from_health_reporter(
            process.readiness.get_health_reporter(),
        )))
        .add_service(configure_reflection().build_v1()?)
        .add_service(configure_reflection().build_v1alpha()?)
        .into_axum_router()
        .fallback(move |request| call_public_service(fallback_process.clone(), request))
        .layer(axum::middleware::from_fn(admit_call))
        .layer(cluster_check)
        .layer(axum::middleware::from_fn(authorize_grpc));

    // Prepares the routes once, instead of for each call.
    let router: Router = router.with_state(());
    loop {
        let socket = tokio::select! {
            socket = acceptor.accept_connection() => socket,
            () = process.connection_drain.wait_for_start() => return Ok(()),
        };
        let router = if socket.is_refused { &refusal_router } else { &router };
        http2::serve_connection(socket, router.clone(), &process, &limits);
    }
}

/// Tells the clients above the connection limit why they are not served.
fn create_refusal_router(process: Arc<Process>) -> Router {
    Router::new().fallback(async move |request: Request| -> Response {
        let message = format!(
            "the node has reached its limit of {} client connections; close idle clients, or raise \
             the node's limit on open files",
            process.get_client_limit()
        );
        refuse_request(request, Error::Overloaded(message)).await
    })
}

async fn call_routes(routes: Routes, request: Request) -> Response {
    routes.oneshot(request).await.into_response()
}

/// The public services exist only once the store serves. Until then a call gets the reason.
async fn call_public_service(process: Arc<Process>, request: Request) -> Response {
    match (process.public_services.get(), process.get_core()) {
        (Some(services), Ok(_)) => call_routes(services.routes.clone(), request).await,
        _ if process.get_identity().role == NodeRole::Placement => {
            redirect::redirect_to_stores(&process, request).await.into_http()
        }
        _ => refuse_request(request, Error::Unavailable(process.get_phase().to_string())).await,
    }
}
