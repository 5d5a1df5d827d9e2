//! The streaming calls. Each does its work in a task, since a response is polled only while its
//! client reads.

use std::sync::Arc;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Extensions, Status};
use torpor_api::error::to_status;
use torpor_api::feed::{convert_feed, parse_feed_request};
use torpor_api::feed_delivery::{DeliveryRecorder, record_delivery};
use torpor_api::{parse_request_ts, v1};
use torpor_feed::{FeedClient, FeedOptions, FeedStart, RegionMemory};
use torpor_proto::Error;
use torpor_proto::limits::{MAX_READ_KEYS, check_feed_bounds};
use torpor_routing::{DeletePrefixOptions, DeletionCounts, Network};

use super::feed_encoding::FeedEncoder;
use super::feed_source::FeedSource;
use super::isolation::call_placement_unless_isolated;
use super::operations::Operations;
use crate::grpc::{EncodedMessages, ResponseAccount, encode_message};

/// Well below the 4 MiB that gRPC clients accept by default. A stream that is not read holds a few.
pub const TARGET_MESSAGE_BYTES: usize = 256 << 10;
/// The copies of one range's handle that a feed and its subscription keep.
const FEED_RANGE_BYTES: usize = 384;

/// Returns the extensions of the call's response, which hold its messages. The keys of `request` are
/// slices of its `request_bytes`, or of a buffer that has its own charge.
pub async fn serve_feed<N: Network>(
    operations: Operations<N>,
    request: v1::FeedRequest,
    request_bytes: usize,
) -> Result<Extensions, Error> {
    let (Operations { router, timeout, caller, client, .. }, is_auto_ack) =
        (operations, request.auto_ack);
    let name = Some(request.name.clone()).filter(|name| !name.is_empty());
    name.iter().try_for_each(|name| caller.authorize_consumer_change("consume", name))?;
    // The end of each prefix's range is a copy.
    let prefix_bytes: usize = request.prefixes.iter().map(Bytes::len).sum();
    let range_bytes: usize = request.ranges.iter().map(|it| it.start.len() + it.end.len()).sum();
    check_feed_bounds(prefix_bytes + range_bytes)?;
    let request_charge = client.limits.memory.feed_requests.open_account().create_charge(0);
    request_charge.try_add_bytes(prefix_bytes)?;
    let (options, format) = parse_feed_request(request)?;
    // Lists above their limits are not charged, so they must not wait for anything.
    options.validate()?;
    let predecessor = (name.as_ref()).and_then(|name| {
        client.limits.feed_sessions.find_predecessor(name, get_shard_index(&options))
    });
    let is_replacement = predecessor.is_some();
    let permit = match (options.has_old_values, predecessor.flatten()) {
        (false, _) => None,
        (true, None) => Some(Arc::new(client.limits.admit_old_value_feed()?)),
        (true, permit) => permit,
    };
    let range_count = options.ranges.len().min(MAX_READ_KEYS);
    request_charge.try_add_bytes(request_bytes + range_count * FEED_RANGE_BYTES)?;
    if name.is_none() {
        caller.check_feed(&options.ranges)?;
    }
    let mut region_memory =
        RegionMemory::new(client.limits.create_feed_region_charge(name.is_some()));
    region_memory.is_replacement = is_replacement;
    if let Some(name) = &name {
        let reserve = Box::pin(FeedClient::new(&router).reserve_feed_regions(
            name,
            &mut region_memory,
            timeout,
        ));
        call_placement_unless_isolated(&router, reserve).await?;
    }
    let subscribe = FeedClient::new(&router).subscribe_within(
        options,
        caller.get_ranges().map(Vec::from),
        timeout,
    );
    let mut feed = call_placement_unless_isolated(&router, subscribe)
        .await
        .inspect_err(|error| caller.audit_feed_error(error))?;
    feed.defer_old_values();
    feed.charge_regions(region_memory);
    let recorder =
        name.map(|name| DeliveryRecorder { router: router.clone(), name, is_auto_ack, timeout });
    let checkpoints = feed.get_checkpoint_table();
    let start = feed.get_checkpoint(feed.get_start_ts());
    let session = start.consumer.map_or(0, |consumer| consumer.session.0);
    let encoder = Arc::new(FeedEncoder {
        router: router.clone(),
        limits: client.limits.clone(),
        session,
        scan_ts: start.timestamp,
        unsent_txns: Arc::default(),
        txn_reader: feed.create_txn_reader(),
    });
    // A consumer needs its session even if the call fails before the first checkpoint.
    let empty_response = Ok(encode_message(&v1::FeedResponse { events: Vec::new(), session }));
    let first_chunks = stream::iter(start.consumer.map(|_| empty_response));
    let (limits, memory) = (client.limits.clone(), client.limits.memory.feed_events.open_account());
    let call = (recorder.as_ref().zip(start.consumer)).map(|(recorder, consumer)| {
        limits.feed_sessions.register_call(&recorder.name, consumer, permit.clone())
    });
    let mut extensions = Extensions::new();
    if let Some(call) = &call {
        extensions.insert(call.termination.clone());
    }
    let unsent_txns = encoder.unsent_txns.clone();
    let source =
        FeedSource { feed, limits, memory: memory.clone(), unsent_txns }.spawn_reader(call);
    let later_chunks = record_delivery(convert_feed(source, checkpoints, format)?, recorder)
        .map_ok(move |mut events| {
            let _held = (&permit, &request_charge);
            events.iter_mut().for_each(|event| caller.mask_feed_event(event));
            encoder.clone().encode_events(events)
        })
        .try_flatten();
    extensions.insert(EncodedMessages::new(first_chunks.chain(later_chunks).map_err(to_status)));
    extensions.insert(ResponseAccount(memory));
    Ok(extensions)
}

fn get_shard_index(options: &FeedOptions) -> u32 {
    let start_index = match &options.start {
        FeedStart::Checkpoint(checkpoint) => checkpoint.consumer.map(|it| it.shard.index),
        FeedStart::Now | FeedStart::After(_) => None,
    };
    options.named.as_ref().and_then(|named| named.shard_index).or(start_index).unwrap_or(0)
}

/// Runs `source` to its end or its first error, unless the result is dropped. The items wait without
/// a limit, so they must be small or charged.
pub fn spawn_stream<T: Send + 'static>(
    mut source: BoxStream<'static, Result<T, Status>>,
) -> BoxStream<'static, Result<T, Status>> {
    let (sender, receiver) = mpsc::unbounded();
    let task = AbortOnDropHandle::new(tokio::spawn(async move {
        while let Some(item) = source.next().await {
            let is_last = item.is_err();
            if sender.unbounded_send(item).is_err() || is_last {
                return;
            }
        }
    }));
    receiver
        .inspect(move |_| {
            let _task = &task;
        })
        .boxed()
}

/// Runs in the call's own task, so that a cancellation ends it at once. It holds nothing between items.
pub fn serve_delete_prefix<N: Network>(
    operations: &Operations<N>,
    request: &v1::DeletePrefixRequest,
) -> Result<BoxStream<'static, Result<v1::DeletePrefixResponse, Status>>, Error> {
    operations.caller.authorize_prefix_deletion(&request.prefix)?;
    let batch_counts = operations.router.delete_prefix(
        &request.prefix,
        DeletePrefixOptions {
            origin: request.origin.clone(),
            request_ts: Some(parse_request_ts(request.request_ts)?),
        },
        operations.timeout,
    )?;
    let mut totals = DeletionCounts::default();
    let build_response = move |counts| {
        totals += counts;
        let DeletionCounts { deleted_count, kept_count } = totals;
        v1::DeletePrefixResponse { deleted_count, kept_count }
    };
    let caller = operations.caller.clone();
    Ok(batch_counts
        .map_ok(build_response)
        .map_err(move |it| to_status(caller.mask_error(it)))
        .boxed())
}

/// Splits `items` into chunks that pass `TARGET_MESSAGE_BYTES` only if they hold a single item.
pub fn split_by_size<T: prost::Message>(
    items: impl IntoIterator<Item = T>,
) -> impl Iterator<Item = Vec<T>> {
    let mut items = items.into_iter().peekable();
    std::iter::from_fn(move || {
        let mut chunk = vec![items.next()?];
        let mut byte_count = chunk[0].encoded_len();
        while let Some(item) = items.next_if(|item| {
            byte_count += item.encoded_len();
            byte_count <= TARGET_MESSAGE_BYTES
        }) {
            chunk.push(item);
        }
        Some(chunk)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_item_gets_its_own_message() {
        let items = [10, 10, 3 * TARGET_MESSAGE_BYTES, 10].map(|length| vec![1u8; length]);
        let chunk_lengths: Vec<_> = split_by_size(items).map(|chunk| chunk.len()).collect();
        assert_eq!(chunk_lengths, [2, 1, 1]);
    }
}
