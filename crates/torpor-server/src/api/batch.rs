//! The `Batch` call. It reads an operation only once there is capacity for it.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, poll};
use prost::Message;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};
use tonic::Status;
use torpor_api::error::WriteError;
use torpor_api::v1;
use torpor_api::v1::operation::Request;
use torpor_api::v1::operation_result::Response;
use torpor_flow::{MemoryAccount, MemoryCharge};
use torpor_proto::Error;
use torpor_proto::service_class::Priority;
use torpor_routing::Network;

use super::operations::{DecodedSize, Operations};
use super::streams::{spawn_stream, split_by_size};
use crate::credit::SharedIssuer;
use crate::grpc::{ClientConnection, MEMORY_POLL_INTERVAL, encode_message};

const MAX_CONCURRENT_OPERATIONS: usize = 512;
const OPERATIONS_PER_TURN: usize = 128;
/// The future and a small result of one operation.
const OPERATION_BYTES: usize = 6 << 10;
/// A slower operation probably waits for a region or a key, and no longer counts toward
/// `MAX_CONCURRENT_OPERATIONS`.
const SLOW_OPERATION_DURATION: Duration = Duration::from_secs(1);
/// How long the only operation of a stream waits for memory.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(30);

/// What an operation holds until the transport takes its result.
struct Admitted {
    memory: Arc<MemoryCharge>,
    permit: Option<OwnedSemaphorePermit>,
    _marker: Arc<()>,
}

/// What a stream's responses tell its client about its admission.
#[derive(Clone)]
struct StreamCredit {
    issuer: Arc<SharedIssuer>,
    priority: Priority,
    permits: Arc<Semaphore>,
    started_count: Arc<AtomicU64>,
}

impl StreamCredit {
    /// As many operations as can be in progress may be in transit too, so that the stream never idles.
    fn build_message(&self) -> v1::BatchCredit {
        let credit = self.issuer.get_credit(self.priority);
        let free_count = self.permits.available_permits() + MAX_CONCURRENT_OPERATIONS;
        let convert_delay = |delay: Duration| delay.as_micros().try_into().unwrap_or(u32::MAX);
        v1::BatchCredit {
            operation_limit: self.started_count.load(Relaxed) + free_count as u64,
            queue_delay_us: convert_delay(credit.queue_delay),
            max_send_delay_us: convert_delay(credit.max_send_delay),
        }
    }
}

struct Admission {
    client: Arc<ClientConnection>,
    memory: Arc<MemoryAccount>,
    credit: StreamCredit,
    /// Each admitted operation holds a clone.
    marker: Arc<()>,
    operation_count: usize,
}

impl Admission {
    /// `None` is a ping, whose answer needs memory like a result.
    async fn admit_operation(
        &mut self,
        operation: Option<v1::Operation>,
    ) -> (Option<v1::Operation>, Result<Admitted, Error>) {
        let Some(operation) = operation else {
            return (None, self.wait_for_capacity(false, 0, 0).await);
        };
        let (operation, admitted) = self.wait_with_operation(operation).await;
        self.credit.started_count.fetch_add(1, Relaxed);
        (Some(operation), admitted)
    }

    /// An operation with lists waits in its encoded form, since only that is charged until its admission.
    async fn wait_with_operation(
        &mut self,
        operation: v1::Operation,
    ) -> (v1::Operation, Result<Admitted, Error>) {
        // It can wait for a commit that comes later in this stream.
        let is_reservation =
            matches!(&operation.request, Some(Request::MultiGet(it)) if it.reserve_for.is_some());
        let list_bytes = operation.estimate_decoded_bytes();
        let mut wait =
            pin!(self.wait_for_capacity(!is_reservation, list_bytes, operation.encoded_len()));
        if list_bytes <= OPERATION_BYTES {
            return (operation, wait.await);
        }
        if let Poll::Ready(admitted) = poll!(&mut wait) {
            return (operation, admitted);
        }
        let encoded = Bytes::from(operation.encode_to_vec());
        drop(operation);
        let admitted = wait.await;
        (v1::Operation::decode(encoded).expect("it is the encoding of an operation"), admitted)
    }

    async fn wait_for_capacity(
        &mut self,
        needs_permit: bool,
        list_bytes: usize,
        encoded_bytes: usize,
    ) -> Result<Admitted, Error> {
        self.operation_count += 1;
        if self.operation_count.is_multiple_of(OPERATIONS_PER_TURN) {
            self.client.limits.call_turns.acquire_permit().await;
        }
        let permit = match needs_permit {
            true => self.credit.permits.clone().acquire_owned().await.ok(),
            false => None,
        };
        let decoded_bytes = OPERATION_BYTES + list_bytes;
        let (memory, bytes) = (&self.memory, decoded_bytes + encoded_bytes);
        while memory.check_capacity(bytes).is_err() && Arc::strong_count(&self.marker) > 1 {
            tokio::time::sleep(MEMORY_POLL_INTERVAL).await;
        }
        // The operation's own message may hold the memory, so its encoded bytes must not be waited for.
        let mut deadline = None;
        while let Err(error) = memory.check_capacity(decoded_bytes) {
            if Instant::now() > *deadline.get_or_insert(Instant::now() + MEMORY_TIMEOUT) {
                return Err(error);
            }
            tokio::time::sleep(MEMORY_POLL_INTERVAL).await;
        }
        Ok(Admitted {
            memory: memory.create_charge(bytes).into(),
            permit,
            _marker: self.marker.clone(),
        })
    }
}

async fn run_operation<N: Network>(
    operations: Arc<Operations<N>>,
    operation: Option<v1::Operation>,
    admission: Result<Admitted, Error>,
) -> (Option<v1::OperationResult>, Option<Admitted>) {
    let Some(operation) = operation else { return (None, admission.ok()) };
    let build_refusal = |error| {
        let response =
            Some(Response::Error(WriteError::Refused(error, operation.get_try_kind()).into()));
        Some(v1::OperationResult { id: operation.id, response })
    };
    let mut admitted = match admission {
        Ok(admitted) => admitted,
        Err(error) => return (build_refusal(error), None),
    };
    let operations = match operations.bind_operation(&operation, admitted.memory.clone()) {
        Ok(operations) => operations,
        Err(error) => return (build_refusal(error), Some(admitted)),
    };
    let mut run = pin!(operations.run_operation(operation));
    let result = match timeout(SLOW_OPERATION_DURATION, &mut run).await {
        Ok(result) => result,
        Err(_) => {
            admitted.permit = None;
            run.await
        }
    };
    (Some(result), Some(admitted))
}

pub fn serve_batches<N: Network>(
    operations: Operations<N>,
    requests: BoxStream<'static, Result<v1::BatchRequest, Status>>,
) -> BoxStream<'static, Result<Bytes, Status>> {
    let credit = StreamCredit {
        issuer: operations.client.limits.credit.clone(),
        priority: operations.service_class.priority,
        permits: Semaphore::new(MAX_CONCURRENT_OPERATIONS).into(),
        started_count: Arc::default(),
    };
    let admission = Admission {
        client: operations.client.clone(),
        memory: operations.client.batch_memory.open_stream_account(),
        credit: credit.clone(),
        marker: Arc::default(),
        operation_count: 0,
    };
    let requests = requests.map_ok(|batch| {
        let ping = batch.operations.is_empty().then_some(None);
        stream::iter(batch.operations.into_iter().map(Some).chain(ping)).map(Ok)
    });
    let requests = requests.try_flatten();
    // The status of a refused message follows the results of the earlier ones, which may have committed.
    let (status_sender, status) = oneshot::channel::<Status>();
    let state = (requests.boxed(), admission, status_sender);
    let admitted =
        stream::unfold(state, async |(mut requests, mut admission, status_sender)| match requests
            .next()
            .await?
        {
            Ok(operation) => {
                let admitted = admission.admit_operation(operation).await;
                Some((admitted, (requests, admission, status_sender)))
            }
            Err(status) => {
                _ = status_sender.send(status);
                None
            }
        });
    let operations = Arc::new(operations);
    let results = (admitted.boxed())
        .map(move |(operation, admitted)| run_operation(operations.clone(), operation, admitted))
        .buffer_unordered(usize::MAX)
        .map(Ok)
        .chain(stream::once(status).filter_map(async |status| status.ok().map(Err)));
    // Each result holds its admission, which bounds the results that wait.
    spawn_stream(results.boxed())
        .try_ready_chunks(MAX_CONCURRENT_OPERATIONS)
        .flat_map(move |chunk| {
            let (results, status) = chunk.map_or_else(|it| (it.0, Some(it.1)), |it| (it, None));
            let has_only_pings = !results.is_empty() && results.iter().all(|it| it.0.is_none());
            let results =
                results.into_iter().filter_map(|(result, admitted)| Some((result?, admitted)));
            let (results, admissions): (Vec<_>, Vec<_>) = results.unzip();
            let (mut admissions, credit) = (admissions.into_iter(), credit.clone());
            let messages = split_by_size(results).chain(has_only_pings.then(Vec::new));
            let responses = messages.map(move |results| {
                admissions.by_ref().take(results.len()).for_each(drop);
                Ok(encode_message(&v1::BatchResponse {
                    results,
                    credit: Some(credit.build_message()),
                }))
            });
            stream::iter(responses.chain(status.map(Err)))
        })
        .boxed()
}
