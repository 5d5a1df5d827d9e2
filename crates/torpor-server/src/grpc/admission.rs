//! Charges every call to its connection before a route sees it, and refuses calls ahead of their handler.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use futures::StreamExt;
use tonic::Status;
use torpor_api::direct::Envelope;
use torpor_api::error::{WriteError, to_status};
use torpor_api::request_codec::decode_request;
use torpor_api::service_class::read_service_class;
use torpor_api::{FILE_DESCRIPTOR_SET, MAX_MESSAGE_BYTES};
use torpor_flow::MemoryCharge;
use torpor_proto::Error;
use torpor_proto::txn::TryKind;

use super::attempt_scanner::find_identity_tag;
use super::bodies::{self, CALL_BYTES, PREFIX_BYTES};
use super::feed_body::receive_feed_request;
use super::message_reader::read_messages;
use super::{
    ACKNOWLEDGE_PATH, BATCH_PATH, ClientConnection, EXCHANGE_PATH, FEED_PATH, StreamExtension,
    WATCH_PATH,
};

const HEALTH_WATCH_PATH: &str = "/grpc.health.v1.Health/Watch";
const REFLECTION_PATH_PREFIX: &str = "/grpc.reflection.";
/// A request holds one name.
const MAX_REFLECTION_REQUEST_BYTES: usize = 4 << 10;
/// One in the service's task, one in its channel, and one in the codec.
const UNREAD_REFLECTION_RESPONSE_COUNT: usize = 3;

/// An extension of a response, which is kept until the call ends.
#[derive(Clone)]
pub struct OpenCallCharge {
    _charge: Arc<MemoryCharge>,
}

/// The innermost layer of the router. A path that it does not know is charged as a call with one message.
pub async fn admit_call(request: Request, next: Next) -> Response {
    if let Err(error) = read_service_class(request.headers()) {
        return refuse_request(request, error).await;
    }
    run_admitted_call(request, next).await.unwrap_or_else(Status::into_http)
}

async fn run_admitted_call(request: Request, next: Next) -> Result<Response, Status> {
    let client = ClientConnection::from_extensions(request.extensions());
    let (mut head, body) = request.into_parts();
    let (path, chunks) = (head.uri.path(), body.into_data_stream());
    let (body, call_bytes) = match path {
        // Their messages are already in an extension, from `open_batch_body`.
        BATCH_PATH | WATCH_PATH => (Body::empty(), CALL_BYTES),
        EXCHANGE_PATH => {
            let messages = read_messages(chunks, MAX_MESSAGE_BYTES, client.direct_memory.clone());
            let envelopes =
                messages.map(|it| decode_request::<Envelope>(it?.slice(PREFIX_BYTES..)));
            head.extensions.insert(StreamExtension::new(envelopes));
            (Body::empty(), CALL_BYTES)
        }
        _ if path.starts_with(REFLECTION_PATH_PREFIX) => {
            let memory = client.direct_memory.clone();
            let messages = read_messages(chunks, MAX_REFLECTION_REQUEST_BYTES, memory);
            let response_bytes = UNREAD_REFLECTION_RESPONSE_COUNT * FILE_DESCRIPTOR_SET.len();
            (Body::from_stream(messages), CALL_BYTES + response_bytes)
        }
        _ => {
            let _pending_call = client.pending_calls.clone();
            let memory = match path {
                ACKNOWLEDGE_PATH => &client.acknowledgement_memory,
                _ => &client.memory,
            };
            let (chunks, charge) = match path {
                FEED_PATH => receive_feed_request(&mut head, chunks, &client).await?,
                _ => bodies::receive_chunks(path, chunks, memory).await?,
            };
            if head.uri.path() != HEALTH_WATCH_PATH {
                let run_route = async |request| next.run(request).await;
                return Ok(bodies::call_route(run_route, head, chunks, charge.into()).await);
            }
            (bodies::join_chunks(chunks), charge.get_bytes())
        }
    };
    let charge = client.open_call_memory.create_charge(0);
    charge.try_add_bytes(call_bytes).map_err(to_status)?;
    let mut response = next.run(Request::from_parts(head, body)).await;
    response.extensions_mut().insert(OpenCallCharge { _charge: charge.into() });
    Ok(response)
}

/// Consumes a unary write, whose refusal depends on its attempt number. Any other call is a first try.
pub async fn read_try_kind(request: Request) -> Result<TryKind, Status> {
    let (head, body) = request.into_parts();
    match find_identity_tag(head.uri.path()) {
        Some(_) => bodies::discard_body(head.uri.path(), body.into_data_stream()).await,
        None => Ok(TryKind::First),
    }
}

/// The response to a call that reaches no handler. An earlier try of a write may have committed elsewhere.
pub async fn refuse_request(request: Request, error: Error) -> Response {
    let try_kind = read_try_kind(request).await;
    try_kind.map_or_else(|status| status, |it| WriteError::Refused(error, it).into()).into_http()
}
