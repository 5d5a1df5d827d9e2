//! Receives the bodies of requests, within their connection's memory.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::Request;
use axum::http::request::Parts;
use axum::response::Response;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use h2::RecvStream;
use tonic::Status;
use torpor_api::MAX_MESSAGE_BYTES;
use torpor_api::error::{WriteError, to_status};
use torpor_flow::{MemoryAccount, MemoryCharge};
use torpor_proto::Error;
use torpor_proto::limits::check_limit;
use torpor_proto::txn::TryKind;

use super::attempt_scanner::AttemptScanner;
use super::window::{MIN_STREAM_WINDOW_BYTES, ReceiveWindow};

/// The task, the headers and the codec's buffers of one call.
pub const CALL_BYTES: usize = 16 << 10;
const MAX_BODY_BYTES: usize = MAX_MESSAGE_BYTES + CALL_BYTES;
/// The allocator returns one buffer of this size as soon as the codec has copied it, but would keep the
/// pages of its chunks. No transaction is that large.
const MIN_JOINED_MESSAGE_BYTES: usize = 22 << 20;
/// A call that has sent less reserves no address space.
const MAX_UNJOINED_BYTES: usize = 1 << 20;
/// A gRPC message begins with a compression flag and its length.
pub const PREFIX_BYTES: usize = 5;
/// A message whose memory is already charged makes progress with each part of this size.
pub const PROGRESS_STEP_BYTES: usize = 64 << 10;

pub fn encode_prefix(message_bytes: usize) -> [u8; PREFIX_BYTES] {
    let mut prefix = [0; PREFIX_BYTES];
    prefix[1..].copy_from_slice(&(message_bytes as u32).to_be_bytes());
    prefix
}

/// Returns the length of the message. The codec's own refusal would have the status of `too_old`.
fn parse_prefix([_, length @ ..]: [u8; PREFIX_BYTES], max_bytes: usize) -> Result<usize, Error> {
    let byte_count = u32::from_be_bytes(length) as usize;
    check_limit("message size in bytes", byte_count, max_bytes).map(|()| byte_count)
}

/// Is [`parse_prefix`] for a message that does not pass the codec.
pub fn parse_stream_prefix(prefix: [u8; PREFIX_BYTES], max_bytes: usize) -> Result<usize, Status> {
    match prefix[0] {
        0 => parse_prefix(prefix, max_bytes).map_err(to_status),
        _ => Err(Status::unimplemented("the message is compressed; turn compression off")),
    }
}

pub fn report_truncation() -> Status {
    Status::internal("the stream ends inside a message")
}

pub fn read_chunks(
    mut stream: RecvStream,
    window: Arc<ReceiveWindow>,
) -> impl Stream<Item = Result<Bytes, axum::Error>> {
    let (mut byte_count, mut registration) = (0, None);
    stream::poll_fn(move |context| {
        let chunk = std::task::ready!(stream.poll_data(context)?);
        byte_count += chunk.as_ref().map_or(0, Bytes::len);
        if byte_count >= MIN_STREAM_WINDOW_BYTES {
            registration.get_or_insert_with(|| window.register_stream(stream.flow_control()));
        }
        let release =
            |chunk: Bytes| stream.flow_control().release_capacity(chunk.len()).map(|()| chunk);
        std::task::Poll::Ready(chunk.map(release))
    })
    .map_err(|error: h2::Error| axum::Error::new(Status::from(error)))
}

pub fn join_chunks(chunks: Vec<Bytes>) -> Body {
    Body::from_stream(stream::iter(chunks).map(Ok::<_, Status>))
}

/// Passes the received `chunks` to a route. Its request and its response both hold their `charge`.
pub async fn call_route(
    run_route: impl AsyncFnOnce(Request) -> Response,
    mut head: Parts,
    chunks: Vec<Bytes>,
    charge: Arc<MemoryCharge>,
) -> Response {
    head.extensions.insert(charge.clone());
    let mut response = run_route(Request::from_parts(head, join_chunks(chunks))).await;
    response.extensions_mut().insert(charge);
    response
}

/// Receives the single message of a call to `path`.
pub async fn receive_chunks(
    path: &str,
    body: impl Stream<Item = Result<Bytes, axum::Error>> + Unpin,
    memory: &Arc<MemoryAccount>,
) -> Result<(Vec<Bytes>, MemoryCharge), Status> {
    let (mut chunks, charge) = (Vec::new(), memory.create_charge(0));
    let mut body = body.inspect(|_| memory.record_progress()).fuse();
    let (mut byte_count, mut prefix) = (0, [0; PREFIX_BYTES]);
    let (mut admission, mut tail) = (Ok(()), Vec::new());
    while admission.is_ok()
        && byte_count <= MAX_BODY_BYTES
        && let Some(chunk) = body.try_next().await.map_err(|it| Status::from_error(it.into()))?
    {
        prefix.iter_mut().skip(byte_count).zip(&chunk).for_each(|(target, byte)| *target = *byte);
        byte_count += chunk.len();
        let length = parse_prefix(prefix, MAX_MESSAGE_BYTES);
        match length {
            Ok(length @ MIN_JOINED_MESSAGE_BYTES..) if byte_count > MAX_UNJOINED_BYTES => {
                // The reserved pages take no memory until they are written.
                tail.reserve_exact(
                    (length + PREFIX_BYTES + chunk.len()).saturating_sub(byte_count),
                );
                tail.extend_from_slice(&chunk);
            }
            _ => chunks.push(chunk.clone()),
        }
        admission = length.and_then(|_| charge.try_add_bytes(size_of::<Bytes>() + chunk.len()));
    }
    if !tail.is_empty() {
        chunks.push(tail.into());
    }
    if let Err(error) = admission.and_then(|()| charge.try_add_bytes(CALL_BYTES)) {
        drop(charge);
        let try_kind = discard_body(path, stream::iter(chunks).map(Ok).chain(body)).await?;
        return Err(WriteError::from_validation(error, try_kind).into());
    }
    Ok((chunks, charge))
}

/// Reads `body` to its end and discards it, since many streams that are reset in mid-transfer can end
/// their connection, and since the status of a write depends on its attempt number.
pub async fn discard_body(
    path: &str,
    mut body: impl Stream<Item = Result<Bytes, axum::Error>> + Unpin,
) -> Result<TryKind, Status> {
    let (mut scanner, mut byte_count) = (AttemptScanner::new(path), 0);
    while byte_count <= MAX_BODY_BYTES {
        match body.next().await {
            Some(Ok(chunk)) => {
                byte_count += chunk.len();
                scanner.scan_chunk(&chunk);
            }
            Some(Err(error)) => return Err(Status::from_error(error.into())),
            None => break,
        }
    }
    Ok(scanner.get_try_kind())
}

/// Returns `chunk`, whose last slice releases `charge`.
pub fn attach_charge(chunk: Bytes, charge: impl Send + 'static) -> Bytes {
    Bytes::from_owner(ChargedChunk { chunk, _charge: charge })
}

struct ChargedChunk<T> {
    chunk: Bytes,
    _charge: T,
}

impl<T> AsRef<[u8]> for ChargedChunk<T> {
    fn as_ref(&self) -> &[u8] {
        &self.chunk
    }
}

#[cfg(test)]
mod tests {
    use http_body_util::BodyExt;
    use torpor_api::v1;
    use torpor_flow::MemoryBudget;

    use super::*;

    #[tokio::test]
    async fn write_without_memory_gets_overloaded_only_in_its_first_try() {
        use tonic::Code::{ResourceExhausted, Unknown};
        let memory = MemoryBudget::new(2 << 20).open_account();
        let _charge = memory.create_charge(2 << 20);
        for (attempt, expected) in [
            (None, ResourceExhausted),
            (Some(1), ResourceExhausted),
            (Some(0), Unknown),
            (Some(2), Unknown),
        ] {
            let identity = attempt.map(|attempt| v1::TxnIdentity { attempt, ..Default::default() });
            let put =
                v1::PutRequest { value: vec![0; 1 << 20].into(), identity, ..Default::default() };
            let mut message = crate::grpc::encode_message(&put);
            let chunks = [message.split_to(1 << 20), message].map(Ok::<_, Status>);
            let body = Body::from_stream(stream::iter(chunks));
            let status = receive_chunks("/torpor.v1.Torpor/Put", body.into_data_stream(), &memory)
                .await
                .err()
                .unwrap();
            assert_eq!(status.code(), expected, "attempt {attempt:?}");
        }
    }

    #[tokio::test]
    async fn largest_message_is_received_whole_and_mostly_in_one_buffer() {
        let memory = MemoryBudget::new(2 * MAX_MESSAGE_BYTES).open_account();
        let payload = (0..MAX_MESSAGE_BYTES).map(|index| (index % 251) as u8);
        let message = Bytes::from_iter(encode_prefix(MAX_MESSAGE_BYTES).into_iter().chain(payload));
        let body = stream::iter(message.chunks(400_000).map(|it| Ok(message.slice_ref(it))));
        let (chunks, _) = receive_chunks("", body, &memory).await.unwrap();
        assert!(chunks.len() == 3 && chunks.concat() == message);
    }

    #[tokio::test]
    async fn unsent_response_keeps_a_large_request_out_until_it_is_dropped() {
        let memory = MemoryBudget::new(2 << 20).open_account();
        let create_body = || Body::from(vec![0; 1 << 20]).into_data_stream();
        let unsent_slice =
            attach_charge(vec![0; 1 << 20].into(), memory.create_charge(1 << 20)).slice(..1);
        let status = receive_chunks("", create_body(), &memory).await.err().unwrap();
        assert_eq!(status.code(), tonic::Code::ResourceExhausted);
        drop(unsent_slice);
        let (chunks, _) = receive_chunks("", create_body(), &memory).await.unwrap();
        assert_eq!(join_chunks(chunks).collect().await.unwrap().to_bytes().len(), 1 << 20);
    }
}
