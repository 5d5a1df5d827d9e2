//! Counts the bodies of requests and responses against their connection's memory.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use http_body_util::BodyExt;
use tonic::Status;
use torpor_api::MAX_MESSAGE_BYTES;
use torpor_api::error::to_status;
use torpor_flow::{MemoryAccount, MemoryCharge};

/// The task, the headers and the codec's buffers of one call.
const CALL_BYTES: usize = 16 << 10;
const MIN_CHARGED_CHUNK_BYTES: usize = 4 << 10;

/// Receives the single message of a call. A refused one is still read to its end and discarded,
/// since many streams that are reset in mid-transfer can end their connection.
pub async fn receive_body(
    body: Body,
    memory: &Arc<MemoryAccount>,
) -> Result<(Body, MemoryCharge), Status> {
    let mut received = Ok((Vec::new(), memory.create_charge(0)));
    let (mut body, mut byte_count) = (body.into_data_stream(), 0);
    // The codec refuses a longer message by its length prefix.
    while byte_count <= MAX_MESSAGE_BYTES + CALL_BYTES
        && let Some(chunk) = body.try_next().await.map_err(|it| Status::from_error(it.into()))?
    {
        byte_count += chunk.len();
        received = received.and_then(|(mut chunks, charge)| {
            charge.try_add_bytes(size_of::<Bytes>() + chunk.len())?;
            chunks.push(Ok::<_, Infallible>(chunk));
            Ok((chunks, charge))
        });
    }
    let (chunks, charge) = received.map_err(to_status)?;
    charge.try_add_bytes(CALL_BYTES).map_err(to_status)?;
    Ok((Body::from_stream(stream::iter(chunks)), charge))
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

/// Charges each encoded chunk until the socket has taken it. The call's own charge, an extension of
/// `response`, ends with the first one.
pub fn charge_response(mut response: Response, memory: Arc<MemoryAccount>) -> Response {
    let mut call_charge = response.extensions_mut().remove::<Arc<MemoryCharge>>();
    let mut charge_chunk = move |chunk: Bytes| {
        drop(call_charge.take());
        if chunk.len() < MIN_CHARGED_CHUNK_BYTES {
            return chunk;
        }
        Bytes::from_owner(ChargedChunk { _charge: memory.create_charge(chunk.len()), chunk })
    };
    response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&mut charge_chunk))))
}

#[cfg(test)]
mod tests {
    use torpor_flow::MemoryBudget;

    use super::*;

    #[tokio::test]
    async fn unsent_response_keeps_a_large_request_out_until_it_is_dropped() {
        let memory = MemoryBudget::new(2 << 20).open_account();
        let create_body = || Body::from(vec![0; 1 << 20]);
        let mut response = charge_response(Response::new(create_body()), memory.clone());
        let unsent_frame = response.frame().await;
        let status = receive_body(create_body(), &memory).await.err().unwrap();
        assert_eq!(status.code(), tonic::Code::ResourceExhausted);
        drop(unsent_frame);
        let (body, _) = receive_body(create_body(), &memory).await.unwrap();
        assert_eq!(body.collect().await.unwrap().to_bytes().len(), 1 << 20);
    }
}
