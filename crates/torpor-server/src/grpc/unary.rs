//! Serves the frequent unary calls in an event loop, without the router, its layers and tonic's codec.
//!
//! It runs the same checks and handlers as they do. A call that fails a check is left to them, and so is
//! a large or unusual message.

use std::future::poll_fn;
use std::sync::Arc;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Request, Response};
use bytes::Bytes;
use futures::future::BoxFuture;
use h2::RecvStream;
use h2::server::SendResponse;
use tonic::Status;
use tonic::metadata::GRPC_CONTENT_TYPE;
use tonic::service::Routes;
use torpor_api::direct::CLUSTER_HEADER;
use torpor_api::service_class::read_service_class;
use torpor_flow::MemoryCharge;
use torpor_proto::ClusterId;

use super::bodies::{self, PREFIX_BYTES, encode_prefix};
use super::response::{MIN_CHARGED_CHUNK_BYTES, send_response};
use super::{ClientConnection, EncodedMessages, call_routes, cluster_check};
use crate::access::Caller;
use crate::process::Process;

/// Decoding and validating a larger request would hold up an event loop.
const MAX_INLINE_REQUEST_BYTES: usize = 32 << 10;
const CLUSTER_HEADER_NAME: HeaderName = HeaderName::from_static(CLUSTER_HEADER);
const ENCODING_HEADER_NAME: HeaderName = HeaderName::from_static("grpc-encoding");

#[derive(Clone, Copy, strum::EnumString)]
pub enum UnaryMethod {
    Get,
    MultiGet,
    Put,
    Delete,
    Add,
    Commit,
}

pub trait UnaryService: Send + Sync {
    /// Takes a message without its prefix, and returns one with it.
    fn call_method(
        &self,
        method: UnaryMethod,
        request: Request<Bytes>,
    ) -> BoxFuture<'_, Result<Bytes, Status>>;
}

/// The public gRPC services of a store that serves.
pub struct PublicServices {
    pub routes: Routes,
    unary_service: Arc<dyn UnaryService>,
    cluster: ClusterId,
    cluster_header: HeaderValue,
}

impl PublicServices {
    pub fn new(routes: Routes, unary_service: Arc<dyn UnaryService>, cluster: ClusterId) -> Self {
        Self { routes, unary_service, cluster, cluster_header: cluster.0.into() }
    }
}

/// A call whose caller, cluster and encoding have been checked.
pub struct UnaryCall {
    method: UnaryMethod,
    services: Arc<PublicServices>,
    client: Arc<ClientConnection>,
}

impl UnaryCall {
    pub fn admit_request(
        process: &Process,
        client: &Arc<ClientConnection>,
        caller: &Caller,
        request: &Request<RecvStream>,
    ) -> Option<Self> {
        let (path, headers) = (request.uri().path(), request.headers());
        let method = path.strip_prefix("/torpor.v1.Torpor/")?.parse().ok()?;
        let services = process.public_services.get().filter(|_| process.get_core().is_ok())?;
        caller.has_role_of_path(path).then_some(())?;
        if let Some(header) = headers.get(CLUSTER_HEADER_NAME) {
            cluster_check::check_header(header, services.cluster).ok()?;
        }
        read_service_class(headers).ok()?;
        (headers.get(ENCODING_HEADER_NAME).is_none_or(|encoding| encoding == "identity"))
            .then(|| Self { method, services: services.clone(), client: client.clone() })
    }

    pub async fn serve_request(
        self,
        request: Request<RecvStream>,
        mut responder: SendResponse<Bytes>,
    ) -> Result<(), h2::Error> {
        let (pending_call, (mut head, stream)) =
            (self.client.pending_calls.clone(), request.into_parts());
        let body = bodies::read_chunks(stream, self.client.window.clone());
        let (chunks, charge) =
            match bodies::receive_chunks(head.uri.path(), body, &self.client.memory).await {
                Ok((chunks, charge)) => (chunks, Arc::new(charge)),
                Err(status) => return self.send_response(status.into_http(), responder).await,
            };
        let Some(message) = find_small_message(&chunks) else {
            let runtime = self.client.limits.client_runtime.clone();
            runtime.spawn(self.serve_with_routes(head, chunks, charge, responder));
            return Ok(());
        };
        head.extensions.insert(charge.clone());
        let call = self
            .services
            .unary_service
            .call_method(self.method, Request::from_parts(head, message));
        let result = run_until_reset(call, &mut responder).await?;
        drop(pending_call);
        let message = match result {
            Ok(message) => message,
            Err(status) => return self.send_response(status.into_http(), responder).await,
        };
        let mut response = Response::new(());
        response.headers_mut().insert(CONTENT_TYPE, GRPC_CONTENT_TYPE);
        if message.len() >= MIN_CHARGED_CHUNK_BYTES {
            response
                .extensions_mut()
                .insert(EncodedMessages::new(futures::stream::iter([Ok(message)])));
            response.extensions_mut().insert(charge);
            return self.send_response(response.map(|()| Body::empty()), responder).await;
        }
        drop(charge);
        response.headers_mut().insert(CLUSTER_HEADER_NAME, self.services.cluster_header.clone());
        // The limit on a connection's streams bounds the small responses that wait for its window.
        let mut stream = responder.send_response(response, false)?;
        stream.send_data(message, false)?;
        stream.send_trailers(HeaderMap::from_iter([(
            Status::GRPC_STATUS,
            HeaderValue::from_static("0"),
        )]))
    }

    async fn serve_with_routes(
        self,
        head: Parts,
        chunks: Vec<Bytes>,
        charge: Arc<MemoryCharge>,
        mut responder: SendResponse<Bytes>,
    ) -> Result<(), h2::Error> {
        let pending_call = self.client.pending_calls.clone();
        let routes = self.services.routes.clone();
        let run_route = async |request| call_routes(routes, request).await;
        let call = bodies::call_route(run_route, head, chunks, charge);
        let response = run_until_reset(call, &mut responder).await?;
        drop(pending_call);
        self.send_response(response, responder).await
    }

    async fn send_response(
        &self,
        mut response: Response<Body>,
        responder: SendResponse<Bytes>,
    ) -> Result<(), h2::Error> {
        response.headers_mut().insert(CLUSTER_HEADER_NAME, self.services.cluster_header.clone());
        let is_write = !matches!(self.method, UnaryMethod::Get | UnaryMethod::MultiGet);
        Box::pin(send_response(response, responder, &self.client, is_write)).await
    }
}

/// Drops `call` if the client resets its stream.
pub async fn run_until_reset<T>(
    call: impl Future<Output = T>,
    responder: &mut SendResponse<Bytes>,
) -> Result<T, h2::Error> {
    tokio::select! {
        biased;
        result = call => Ok(result),
        reason = poll_fn(|context| responder.poll_reset(context)) => Err(reason?.into()),
    }
}

/// Returns the message of a body that consists of exactly one, which is small and not compressed.
fn find_small_message(chunks: &[Bytes]) -> Option<Bytes> {
    let message_bytes = chunks.iter().map(Bytes::len).sum::<usize>().checked_sub(PREFIX_BYTES)?;
    if message_bytes > MAX_INLINE_REQUEST_BYTES {
        return None;
    }
    // A key that referred to a chunk would keep the connection's whole read buffer alive.
    let body = Bytes::from(chunks.concat());
    body.starts_with(&encode_prefix(message_bytes)).then(|| body.slice(PREFIX_BYTES..))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_one_small_uncompressed_message_is_served_inline() {
        let find_message = |chunks: &[&[u8]]| {
            find_small_message(&Vec::from_iter(chunks.iter().copied().map(Bytes::copy_from_slice)))
        };
        assert_eq!(find_message(&[b"\0\0\0\0\x02ab"]).unwrap(), "ab");
        assert_eq!(find_message(&[b"\0\0", b"\0\0\x02a", b"b"]).unwrap(), "ab");
        let large_bytes = MAX_INLINE_REQUEST_BYTES + 1;
        let large = [&encode_prefix(large_bytes)[..], &vec![0; large_bytes]].concat();
        for body in [&b""[..], b"\0\0\0\0\x02a", b"\0\0\0\0\x02abc", b"\x01\0\0\0\x02ab", &large] {
            assert_eq!(find_message(&[body]), None);
        }
    }
}
