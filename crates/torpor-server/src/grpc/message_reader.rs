//! Assembles the messages of a `Direct` or reflection stream, and charges their bytes as they arrive.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use futures::{Stream, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use tonic::Status;
use torpor_api::error::to_status;
use torpor_flow::{MemoryAccount, MemoryCharge};
use torpor_proto::Error;

use super::MEMORY_POLL_INTERVAL;
use super::bodies::{
    PREFIX_BYTES, PROGRESS_STEP_BYTES, attach_charge, parse_stream_prefix, report_truncation,
};

/// A message that waits also holds up the later ones of its stream.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(10);

struct MessageReader<S> {
    chunks: S,
    /// The unread part of the latest chunk.
    chunk: Bytes,
    max_bytes: usize,
    memory: Arc<MemoryAccount>,
}

/// Yields each message with its prefix.
pub fn read_messages(
    chunks: impl Stream<Item = Result<Bytes, axum::Error>> + Unpin,
    max_bytes: usize,
    memory: Arc<MemoryAccount>,
) -> impl Stream<Item = Result<Bytes, Status>> {
    let reader = MessageReader { chunks, chunk: Bytes::new(), max_bytes, memory };
    stream::try_unfold(reader, async |mut reader| {
        Ok(reader.read_message().await?.map(|message| (message, reader)))
    })
}

impl<S: Stream<Item = Result<Bytes, axum::Error>> + Unpin> MessageReader<S> {
    async fn read_message(&mut self) -> Result<Option<Bytes>, Status> {
        if !self.fill_chunk().await? {
            return Ok(None);
        }
        if let Some(prefix) = self.chunk.first_chunk() {
            let length = PREFIX_BYTES + parse_stream_prefix(*prefix, self.max_bytes)?;
            if length <= self.chunk.len() {
                return Ok(Some(self.chunk.split_to(length)));
            }
        }
        let mut message = Vec::new();
        self.read_bytes(&mut message, PREFIX_BYTES).await?;
        let prefix = *message.first_chunk().expect("the prefix has been read");
        let length = PREFIX_BYTES + parse_stream_prefix(prefix, self.max_bytes)?;
        let mut charge = self.memory.create_charge(0);
        while message.len() < length {
            let next_length = length.min(message.len() + PROGRESS_STEP_BYTES);
            if next_length > charge.get_bytes() {
                let capacity = next_length.max(charge.get_bytes() * 3 / 2).min(length);
                grow_charge(&self.memory, &mut charge, capacity, length)
                    .await
                    .map_err(to_status)?;
                message.reserve_exact(capacity - message.len());
            }
            self.read_bytes(&mut message, next_length).await?;
            self.memory.record_progress();
        }
        Ok(Some(attach_charge(message.into(), charge)))
    }

    /// Returns false at the end of the stream.
    async fn fill_chunk(&mut self) -> Result<bool, Status> {
        while self.chunk.is_empty() {
            // An empty slice would keep its buffer during the wait.
            self.chunk = Bytes::new();
            match self.chunks.try_next().await.map_err(|it| Status::from_error(it.into()))? {
                Some(chunk) => self.chunk = chunk,
                None => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Extends `output` to `length` bytes.
    async fn read_bytes(&mut self, output: &mut Vec<u8>, length: usize) -> Result<(), Status> {
        while output.len() < length {
            if !self.fill_chunk().await? {
                return Err(report_truncation());
            }
            output.put((&mut self.chunk).take(length - output.len()));
        }
        Ok(())
    }
}

/// Raises `charge` to `capacity` once the whole `message_bytes` would fit. So the message that grew last can
/// always complete, and partial messages do not wait for each other in a cycle.
async fn grow_charge(
    memory: &Arc<MemoryAccount>,
    charge: &mut MemoryCharge,
    capacity: usize,
    message_bytes: usize,
) -> Result<(), Error> {
    let (held_bytes, deadline) = (charge.get_bytes(), Instant::now() + MEMORY_TIMEOUT);
    loop {
        // The check must not count the message's own bytes.
        if held_bytes > 0 {
            *charge = memory.create_charge(0);
        }
        let result = memory.check_capacity(message_bytes);
        charge.add_bytes(if result.is_ok() { capacity } else { held_bytes });
        if result.is_ok() || Instant::now() > deadline {
            return result;
        }
        sleep(MEMORY_POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use torpor_flow::MemoryBudget;

    use super::*;
    use crate::grpc::encode_prefix;

    const MIB: usize = 1 << 20;

    fn create_message(length: usize) -> Vec<u8> {
        [&encode_prefix(length)[..], &vec![7; length]].concat()
    }

    fn open_stream(
        body: &[u8],
        chunk_bytes: usize,
        memory: &Arc<MemoryAccount>,
    ) -> stream::BoxStream<'static, Result<Bytes, Status>> {
        let chunks = Vec::from_iter(body.chunks(chunk_bytes).map(Bytes::copy_from_slice));
        read_messages(stream::iter(chunks).map(Ok), 2 * MIB, memory.clone()).boxed()
    }

    #[tokio::test]
    async fn messages_are_assembled_at_every_chunk_length() {
        let messages = [5, 0, 200, 0].map(create_message);
        let (body, memory) = (messages.concat(), MemoryBudget::new(MIB).open_account());
        for chunk_bytes in 1..=body.len() {
            let actual: Vec<_> =
                open_stream(&body, chunk_bytes, &memory).try_collect().await.unwrap();
            assert_eq!(actual, messages, "chunk_bytes {chunk_bytes}");
            let truncated_stream = open_stream(&body[..body.len() - 1], chunk_bytes, &memory);
            assert!(truncated_stream.try_collect::<Vec<_>>().await.is_err());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn partial_messages_hold_only_their_share_and_all_complete() {
        let (body, budget) = (Bytes::from(create_message(MIB)), MemoryBudget::new(3 * MIB));
        let start_time = Instant::now();
        let read_slowly = async |_| {
            let chunks = stream::iter(body.chunks(16 << 10)).then(async |chunk| {
                sleep(Duration::from_millis(50)).await;
                Ok(Bytes::copy_from_slice(chunk))
            });
            let messages = read_messages(Box::pin(chunks), 2 * MIB, budget.open_account());
            assert_eq!(std::pin::pin!(messages).try_next().await.unwrap().unwrap(), body);
        };
        let read_quickly = async {
            sleep(Duration::from_millis(200)).await;
            open_stream(&body, 1000, &budget.open_account()).next().await.unwrap().unwrap();
            assert!(start_time.elapsed() < Duration::from_millis(300));
        };
        tokio::join!(futures::future::join_all((0..6).map(read_slowly)), read_quickly);
    }

    #[tokio::test(start_paused = true)]
    async fn message_is_refused_while_an_earlier_one_holds_the_memory() {
        let (body, memory) = (create_message(MIB), MemoryBudget::new(2 * MIB).open_account());
        let read_message = async |body| open_stream(body, 1000, &memory).next().await.unwrap();
        let message = read_message(&body).await.unwrap();
        assert!(read_message(&body).await.unwrap_err().message().starts_with("overloaded"));
        drop(message);
        assert_eq!(read_message(&body).await.unwrap(), body);
        let prefix = encode_prefix(3 * MIB).to_vec();
        assert!(read_message(&prefix).await.unwrap_err().message().starts_with("too_large"));
    }
}
