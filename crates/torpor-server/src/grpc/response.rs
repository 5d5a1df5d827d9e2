//! Sends the response of one call, as fast as its client reads it.
//!
//! The body is polled until it yields a chunk, and then not before that has been sent. So between two
//! chunks a body may hold only charged memory: work that holds a lock, a turn or a request to a node
//! belongs in a task. If others need that memory and the client reads nothing, the call is ended.

use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::HeaderMap;
use axum::response::Response;
use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::Shared;
use futures::{StreamExt, TryStreamExt, stream};
use h2::server::SendResponse;
use h2::{Reason, SendStream};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use prost::Message;
use tonic::Status;
use torpor_api::error::to_status;
use torpor_flow::{MemoryAccount, MemoryCharge};
use torpor_proto::Error;

use super::admission::OpenCallCharge;
use super::bodies::{PREFIX_BYTES, attach_charge, encode_prefix};
use super::http2::STALL_TIMEOUT;
use super::{ClientConnection, StreamExtension};

pub const MIN_CHARGED_CHUNK_BYTES: usize = 4 << 10;
/// A stream claims at most this much of its connection's window at a time. That is also the largest
/// frame, which a PING on a slow link waits for.
pub const MAX_CLAIMED_WINDOW_BYTES: usize = 32 << 10;
const SCARCITY_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A client that reads gets the rest of its message before the error of a [`CallTermination`].
const TERMINATION_DELAY: Duration = Duration::from_secs(1);

/// An extension of a response: the account of its chunks, by default [`ClientConnection::memory`].
#[derive(Clone)]
pub struct ResponseAccount(pub Arc<MemoryAccount>);

/// An extension of a response whose body fails with the same error. It ends a call that is not read.
#[derive(Clone)]
pub struct CallTermination(pub Shared<oneshot::Receiver<Error>>);

impl CallTermination {
    /// Never returns if the sender is dropped.
    pub async fn wait_for_error(&self) -> Error {
        match self.0.clone().await {
            Ok(error) => error,
            Err(oneshot::Canceled) => pending().await,
        }
    }
}

/// An extension of a response that replaces its messages. The chunks are encoded messages with their
/// prefixes, and a message can span several.
pub type EncodedMessages = StreamExtension<Bytes>;

pub fn encode_message(message: &impl Message) -> Bytes {
    let length = message.encoded_len();
    let mut output = Vec::with_capacity(PREFIX_BYTES + length);
    output.extend(encode_prefix(length));
    message.encode_raw(&mut output);
    output.into()
}

fn build_body(messages: EncodedMessages) -> Body {
    let end = stream::iter([Ok(Frame::trailers(build_trailers(&Status::ok(""))))]);
    Body::new(StreamBody::new(messages.into_stream().map_ok(Frame::data).chain(end)))
}

fn build_trailers(status: &Status) -> HeaderMap {
    let mut trailers = HeaderMap::new();
    status.add_header(&mut trailers).expect("a status is percent-encoded");
    trailers
}

pub async fn send_response(
    response: Response,
    mut responder: SendResponse<Bytes>,
    client: &ClientConnection,
    is_unary_write: bool,
) -> Result<(), h2::Error> {
    let (mut head, body) = response.into_parts();
    let body = head.extensions.remove().map_or(body, build_body);
    let account = head.extensions.remove::<ResponseAccount>();
    let call_charge = head.extensions.remove().filter(|_| account.is_none());
    let _open_call = head.extensions.remove::<OpenCallCharge>();
    let termination = head.extensions.remove();
    let stream = responder.send_response(Response::from_parts(head, ()), body.is_end_stream())?;
    if body.is_end_stream() {
        return Ok(());
    }
    let memory = account.as_ref().map_or(&client.memory, |account| &account.0);
    let mut sender =
        BodySender { stream, client, memory, call_charge, termination, is_unary_write };
    match sender.send_chunks(body).await {
        Ok(Some(trailers)) => sender.stream.send_trailers(trailers),
        Ok(None) => sender.stream.send_data(Bytes::new(), true),
        Err(status) => sender.stream.send_trailers(build_trailers(&status)),
    }
}

struct BodySender<'a> {
    stream: SendStream<Bytes>,
    client: &'a ClientConnection,
    memory: &'a Arc<MemoryAccount>,
    /// The request and the rows of a unary call. It ends with the first chunk, which encodes them.
    call_charge: Option<Arc<MemoryCharge>>,
    termination: Option<CallTermination>,
    is_unary_write: bool,
}

impl BodySender<'_> {
    /// Returns the trailers of `body`.
    async fn send_chunks(&mut self, mut body: Body) -> Result<Option<HeaderMap>, Status> {
        loop {
            let frame = tokio::select! {
                biased;
                frame = body.frame() => frame,
                _ = poll_fn(|context| self.stream.poll_reset(context)) => return Ok(None),
            };
            let Some(frame) = frame else { return Ok(None) };
            match frame.map_err(|error| Status::from_error(error.into_inner()))?.into_data() {
                Ok(chunk) => self.send_chunk(chunk).await?,
                Err(frame) => return Ok(frame.into_trailers().ok()),
            }
        }
    }

    async fn send_chunk(&mut self, mut chunk: Bytes) -> Result<(), Status> {
        self.call_charge = None;
        if chunk.len() < MIN_CHARGED_CHUNK_BYTES {
            // An eviction would report a committed write as `unavailable`, and free no memory. Only a
            // failed condition, which has written nothing, can make the response larger.
            if !self.is_unary_write {
                self.claim_window(1).await?;
            }
            return Ok(self.stream.send_data(chunk, false)?);
        }
        let charge = self.memory.create_charge(chunk.len());
        chunk = attach_charge(chunk, charge);
        // Nothing is queued beyond the window, so ending the call frees the chunk.
        while !chunk.is_empty() {
            let byte_count = self.claim_window(chunk.len().min(MAX_CLAIMED_WINDOW_BYTES)).await?;
            self.stream.send_data(chunk.split_to(byte_count), false)?;
        }
        Ok(())
    }

    /// Returns how many bytes can be sent, from 1 to `max_bytes`.
    async fn claim_window(&mut self, max_bytes: usize) -> Result<usize, Status> {
        let Self { stream, client, memory, termination, .. } = self;
        let is_batch = Arc::ptr_eq(memory, &client.batch_memory);
        stream.reserve_capacity(max_bytes);
        while stream.capacity() == 0 {
            tokio::select! {
                biased;
                capacity = poll_fn(|context| stream.poll_capacity(context)) => {
                    capacity.unwrap_or(Err(Reason::CANCEL.into()))?;
                }
                error = wait_for_eviction(client, memory, is_batch) => return Err(to_status(error)),
                Some(error) = wait_for_termination(termination) => return Err(to_status(error)),
            }
        }
        memory.record_progress();
        if is_batch {
            client.batch_input_memory.record_progress();
        }
        Ok(stream.capacity().min(max_bytes))
    }
}

async fn wait_for_termination(termination: &Option<CallTermination>) -> Option<Error> {
    let error = termination.as_ref()?.wait_for_error().await;
    tokio::time::sleep(TERMINATION_DELAY).await;
    Some(error)
}

/// Returns once a call that sends nothing must give up what it holds.
async fn wait_for_eviction(
    client: &ClientConnection,
    memory: &MemoryAccount,
    is_batch: bool,
) -> Error {
    // `Batch` streams end first. All budgets share one total, so that can end the scarcity for the other calls.
    let extra_poll_count = if is_batch { 0 } else { 4 };
    tokio::time::sleep(STALL_TIMEOUT + extra_poll_count * SCARCITY_POLL_INTERVAL).await;
    loop {
        let is_scarce = memory.watch_scarcity();
        tokio::time::sleep(SCARCITY_POLL_INTERVAL).await;
        let holds_memory =
            memory.exceeds_guarantee() || is_batch && client.batch_input_memory.exceeds_guarantee();
        if holds_memory && is_scarce() || is_batch && client.window.is_reduced() {
            return Error::Unavailable(format!(
                "the client has read nothing of this call for {STALL_TIMEOUT:?}, and other calls need \
                 its memory; read responses promptly, or raise --memory"
            ));
        }
    }
}
