//! Decodes and encodes the messages of the calls that an event loop serves.

use axum::http;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use prost::Message;
use tonic::{Request, Status};
use torpor_api::v1::torpor_server::Torpor;
use torpor_routing::Network;

use super::{GrpcResult, PublicService};
use crate::grpc::{UnaryMethod, UnaryService, encode_message};

impl<N: Network> UnaryService for PublicService<N> {
    fn call_method(
        &self,
        method: UnaryMethod,
        request: http::Request<Bytes>,
    ) -> BoxFuture<'_, Result<Bytes, Status>> {
        match method {
            UnaryMethod::Get => call_handler(request, |it| self.get(it)),
            UnaryMethod::MultiGet => call_handler(request, |it| self.multi_get(it)),
            UnaryMethod::Put => call_handler(request, |it| self.put(it)),
            UnaryMethod::Delete => call_handler(request, |it| self.delete(it)),
            UnaryMethod::Add => call_handler(request, |it| self.add(it)),
            UnaryMethod::Commit => call_handler(request, |it| self.commit(it)),
        }
    }
}

/// A malformed message gets the status that tonic's codec gives it.
fn call_handler<'a, T: Message + Default, R: Message + 'a>(
    request: http::Request<Bytes>,
    handler: impl FnOnce(Request<T>) -> BoxFuture<'a, GrpcResult<R>>,
) -> BoxFuture<'a, Result<Bytes, Status>> {
    let (head, message) = request.into_parts();
    match T::decode(message) {
        Ok(message) => handler(Request::from_http(http::Request::from_parts(head, message)))
            .map(|result| result.map(|response| encode_message(response.get_ref())))
            .boxed(),
        Err(error) => std::future::ready(Err(Status::internal(error.to_string()))).boxed(),
    }
}
