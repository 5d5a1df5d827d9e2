//! The `Batch` call. It reads an operation only once there is capacity for it.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use prost::Message;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, Streaming};
use torpor_api::v1;
use torpor_api::v1::operation::Request;
use torpor_flow::MemoryCharge;
use torpor_routing::Network;

use super::operations::Operations;
use super::streams::split_by_size;
use crate::grpc::ClientConnection;

const MAX_CONCURRENT_OPERATIONS: usize = 512;
const OPERATIONS_PER_TURN: usize = 128;
/// The future and a small result of one operation.
const OPERATION_BYTES: usize = 6 << 10;
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// What an operation holds until the transport takes its result.
struct Admitted {
    memory: Arc<MemoryCharge>,
    _permit: Option<OwnedSemaphorePermit>,
}

async fn admit_operation(
    client: &ClientConnection,
    permits: Arc<Semaphore>,
    index: usize,
    operation: &v1::Operation,
) -> Admitted {
    if (index + 1).is_multiple_of(OPERATIONS_PER_TURN) {
        client.limits.call_turns.wait_for_turn().await;
    }
    let permit = match &operation.request {
        // It can wait for a commit that comes later in this stream.
        Some(Request::MultiGet(request)) if request.reserve_for.is_some() => None,
        _ => permits.acquire_owned().await.ok(),
    };
    let bytes = OPERATION_BYTES + operation.encoded_len();
    while client.memory.check_capacity(bytes).is_err() {
        tokio::time::sleep(MEMORY_POLL_INTERVAL).await;
    }
    Admitted { memory: Arc::new(client.memory.create_charge(bytes)), _permit: permit }
}

pub fn serve_batches<N: Network>(
    operations: Operations<N>,
    requests: Streaming<v1::BatchRequest>,
) -> BoxStream<'static, Result<v1::BatchResponse, Status>> {
    // Each result holds its admission, which bounds the channel.
    let (sender, receiver) = mpsc::unbounded();
    // A task, so that rows are charged when they arrive, also while the client reads nothing.
    let task = AbortOnDropHandle::new(tokio::spawn(async move {
        let (operations, permits) =
            (&operations, &Arc::new(Semaphore::new(MAX_CONCURRENT_OPERATIONS)));
        let admitted_operations = requests
            .map_ok(|batch| stream::iter(batch.operations).map(Ok::<_, Status>))
            .try_flatten()
            .enumerate()
            .then(|(index, operation)| async move {
                let operation = operation?;
                let admitted =
                    admit_operation(&operations.client, permits.clone(), index, &operation).await;
                Ok::<_, Status>((operation, admitted))
            });
        let results = admitted_operations.boxed().map_ok(|(operation, admitted)| async move {
            let operations = operations.with_memory(admitted.memory.clone());
            Ok((operations.run_operation(operation).await, admitted))
        });
        results.try_buffer_unordered(usize::MAX).map(Ok).boxed().forward(sender).await
    }));
    receiver
        .try_ready_chunks(MAX_CONCURRENT_OPERATIONS)
        .map_err(|error| error.1)
        .map_ok(move |results| {
            let _task = &task;
            let (results, admissions): (Vec<_>, Vec<_>) = results.into_iter().unzip();
            let mut admissions = admissions.into_iter();
            stream::iter(split_by_size(results)).map(move |results| {
                admissions.by_ref().take(results.len()).for_each(drop);
                Ok(v1::BatchResponse { results })
            })
        })
        .try_flatten()
        .boxed()
}
