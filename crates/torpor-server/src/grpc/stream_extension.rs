//! Passes the messages of a streaming call around the codec, as an extension of its request or response.
//!
//! The codec handles only whole messages, and keeps a buffer of the largest one until the call ends.

use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tonic::{Request, Status, Streaming};

#[derive(Clone)]
pub struct StreamExtension<T>(Arc<Mutex<BoxStream<'static, Result<T, Status>>>>);

impl<T> StreamExtension<T> {
    pub fn new(stream: impl Stream<Item = Result<T, Status>> + Send + 'static) -> Self {
        Self(Arc::new(Mutex::new(stream.boxed())))
    }

    pub fn into_stream(self) -> BoxStream<'static, Result<T, Status>> {
        Arc::into_inner(self.0).expect("no layer clones the extensions").into_inner()
    }
}

pub fn take_request_stream<T: Clone + 'static>(
    request: &mut Request<Streaming<T>>,
) -> BoxStream<'static, Result<T, Status>> {
    let messages = request.extensions_mut().remove().map(StreamExtension::into_stream);
    messages.expect("the server adds it to every call with a stream of requests")
}
