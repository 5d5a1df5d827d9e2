//! Receives the bodies of requests, within their connection's memory.

use std::sync::Arc;

use axum::body::Body;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use h2::RecvStream;
use tonic::Status;
use torpor_api::MAX_MESSAGE_BYTES;
use torpor_api::error::WriteError;
use torpor_flow::{MemoryAccount, MemoryCharge};
use torpor_proto::Error;
use torpor_proto::limits::check_limit;

use super::attempt_scanner::AttemptScanner;
use super::window::{MIN_STREAM_WINDOW_BYTES, ReceiveWindow};

/// The task, the headers and the codec's buffers of one call.
const CALL_BYTES: usize = 16 << 10;
const MAX_BODY_BYTES: usize = MAX_MESSAGE_BYTES + CALL_BYTES;
/// A message of this size is charged as a whole before it arrives.
const MIN_STREAMED_MESSAGE_BYTES: usize = 4 << 20;
/// A gRPC message begins with a compression flag and its length.
pub const PREFIX_BYTES: usize = 5;

pub fn encode_prefix(message_bytes: usize) -> [u8; PREFIX_BYTES] {
    let mut prefix = [0; PREFIX_BYTES];
    prefix[1..].copy_from_slice(&(message_bytes as u32).to_be_bytes());
    prefix
}

/// Returns the length of the message. The codec's own refusal would have the status of `too_old`.
pub fn parse_prefix([_, length @ ..]: [u8; PREFIX_BYTES]) -> Result<usize, Error> {
    let byte_count = u32::from_be_bytes(length) as usize;
    check_limit("message size in bytes", byte_count, MAX_MESSAGE_BYTES).map(|()| byte_count)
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

/// The admitted body of a call with one message.
pub struct RequestBody {
    pub chunks: Vec<Bytes>,
    /// The rest of a large message. The codec copies it as it arrives, so it is in memory only once.
    remainder: Option<Body>,
}

impl RequestBody {
    pub fn into_body(self) -> Body {
        let remainder = self.remainder.unwrap_or_default().into_data_stream();
        Body::from_stream(stream::iter(self.chunks).map(Ok).chain(remainder))
    }
}

/// Receives the single message of a call to `path`, or the beginning of a large one.
pub async fn receive_body(
    path: &str,
    body: impl Stream<Item = Result<Bytes, axum::Error>> + Unpin + Send + 'static,
    memory: &Arc<MemoryAccount>,
) -> Result<(RequestBody, MemoryCharge), Status> {
    let (mut chunks, charge, mut body) = (Vec::new(), memory.create_charge(0), body.fuse());
    let (mut byte_count, mut prefix) = (0, [0; PREFIX_BYTES]);
    let (mut admission, mut unreceived_bytes) = (Ok(()), 0);
    while admission.is_ok()
        && unreceived_bytes == 0
        && byte_count <= MAX_BODY_BYTES
        && let Some(chunk) = body.try_next().await.map_err(|it| Status::from_error(it.into()))?
    {
        memory.record_progress();
        prefix.iter_mut().skip(byte_count).zip(&chunk).for_each(|(target, byte)| *target = *byte);
        byte_count += chunk.len();
        admission = parse_prefix(prefix).and_then(|length| {
            if byte_count >= PREFIX_BYTES && length >= MIN_STREAMED_MESSAGE_BYTES {
                unreceived_bytes = (PREFIX_BYTES + length).saturating_sub(byte_count);
            }
            charge.try_add_bytes(size_of::<Bytes>() + chunk.len() + unreceived_bytes)
        });
        chunks.push(chunk);
    }
    if let Err(error) = admission.and_then(|()| charge.try_add_bytes(CALL_BYTES)) {
        drop(charge);
        return Err(refuse_call(path, stream::iter(chunks).map(Ok).chain(body), error).await);
    }
    let remainder =
        (unreceived_bytes > 0).then(|| limit_body(body, unreceived_bytes, memory.clone()));
    Ok((RequestBody { chunks, remainder }, charge))
}

fn limit_body(
    body: impl Stream<Item = Result<Bytes, axum::Error>> + Send + 'static,
    mut max_bytes: usize,
    memory: Arc<MemoryAccount>,
) -> Body {
    Body::from_stream(body.map(move |chunk| {
        let chunk = chunk.map_err(|error| Status::from_error(error.into()))?;
        memory.record_progress();
        max_bytes = (max_bytes.checked_sub(chunk.len()))
            .ok_or_else(|| Status::internal("the call has more than one request message"))?;
        Ok::<_, Status>(chunk)
    }))
}

/// Reads `body` to its end and discards it, since many streams that are reset in mid-transfer can end
/// their connection, and since the status of a write depends on its attempt number.
pub async fn refuse_call(
    path: &str,
    mut body: impl Stream<Item = Result<Bytes, axum::Error>> + Unpin,
    error: Error,
) -> Status {
    let (mut scanner, mut byte_count) = (AttemptScanner::new(path), 0);
    while byte_count <= MAX_BODY_BYTES {
        match body.next().await {
            Some(Ok(chunk)) => {
                byte_count += chunk.len();
                scanner.scan_chunk(&chunk);
            }
            Some(Err(error)) => return Status::from_error(error.into()),
            None => break,
        }
    }
    WriteError::from_validation(error, scanner.get_try_kind()).into()
}

/// Returns `chunk`, whose last slice releases `charge`.
pub fn attach_charge(chunk: Bytes, charge: MemoryCharge) -> Bytes {
    Bytes::from_owner(ChargedChunk { chunk, _charge: charge })
}

struct ChargedChunk {
    chunk: Bytes,
    _charge: MemoryCharge,
}

impl AsRef<[u8]> for ChargedChunk {
    fn as_ref(&self) -> &[u8] {
        &self.chunk
    }
}

#[cfg(test)]
mod tests {
    use http_body_util::BodyExt;
    use torpor_api::v1;
    use torpor_flow::{MemoryClass, MemoryHierarchy};

    use super::*;

    #[tokio::test]
    async fn write_without_memory_gets_overloaded_only_in_its_first_try() {
        use tonic::Code::{ResourceExhausted, Unknown};
        let memory = MemoryHierarchy::with_total_bytes(2 << 20).open_account(MemoryClass::Calls);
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
            let status = receive_body("/torpor.v1.Torpor/Put", body.into_data_stream(), &memory)
                .await
                .err()
                .unwrap();
            assert_eq!(status.code(), expected, "attempt {attempt:?}");
        }
    }

    #[tokio::test]
    async fn large_message_is_charged_by_its_prefix_and_admits_no_further_bytes() {
        let memory = MemoryHierarchy::with_total_bytes(64 << 20).open_account(MemoryClass::Calls);
        for extra_bytes in [0, 1] {
            let chunks = [encode_prefix(8 << 20).to_vec(), vec![0; (8 << 20) + extra_bytes]];
            let body = stream::iter(chunks).map(|chunk| Ok(chunk.into()));
            let (body, charge) = receive_body("", body, &memory).await.unwrap();
            assert_eq!((body.chunks.len(), charge.get_bytes() >> 20), (1, 8));
            assert_eq!(body.into_body().collect().await.is_ok(), extra_bytes == 0);
        }
    }

    #[tokio::test]
    async fn unsent_response_keeps_a_large_request_out_until_it_is_dropped() {
        let memory = MemoryHierarchy::with_total_bytes(2 << 20).open_account(MemoryClass::Calls);
        let create_body = || Body::from(vec![0; 1 << 20]).into_data_stream();
        let unsent_slice =
            attach_charge(vec![0; 1 << 20].into(), memory.create_charge(1 << 20)).slice(..1);
        let status = receive_body("", create_body(), &memory).await.err().unwrap();
        assert_eq!(status.code(), tonic::Code::ResourceExhausted);
        drop(unsent_slice);
        let (body, _) = receive_body("", create_body(), &memory).await.unwrap();
        assert_eq!(body.into_body().collect().await.unwrap().to_bytes().len(), 1 << 20);
    }
}
