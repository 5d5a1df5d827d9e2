//! The streaming calls. Each advances only as fast as the client reads, which bounds its memory.

use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use tonic::Status;
use torpor_api::error::to_status;
use torpor_api::feed::{convert_feed, parse_feed_request};
use torpor_api::feed_delivery::{DeliveryRecorder, record_delivery};
use torpor_api::v1;
use torpor_proto::{Error, KeyRange, Timestamp};
use torpor_routing::{DeletePrefixOptions, Feed, FeedEvent, Network};

use super::operations::Operations;
use crate::access::Role;
use crate::clock;
use crate::grpc::SharedLimits;

/// Well below the 4 MiB that gRPC clients accept by default. A stream that is not read holds a few.
const TARGET_MESSAGE_BYTES: usize = 256 << 10;
/// Feeds with less lag hold the same writes as the store's own buffer of recent ones.
const MAX_LIVE_LAG_MS: u64 = 1000;

/// Feeds that are behind share one memory budget, and take turns so that they delay no live one.
fn read_feed<N: Network>(
    feed: Feed<N>,
    limits: Arc<SharedLimits>,
) -> impl Stream<Item = Result<Vec<FeedEvent>, Error>> {
    stream::unfold((feed, limits, None), |(mut feed, limits, mut lag_marker)| async move {
        let lag_ms = clock::get_cluster_ms().saturating_sub(feed.get_resolved_ts().physical_ms());
        let mut buffer_bytes = limits.memory.get_limit_bytes();
        if lag_ms > MAX_LIVE_LAG_MS {
            lag_marker.get_or_insert_with(|| limits.lagging_feeds.clone());
            limits.catch_up_turns.wait_for_turn().await;
            // The count includes the original, so a single feed gets a quarter.
            buffer_bytes /= 2 * Arc::strong_count(&limits.lagging_feeds);
        } else {
            lag_marker = None;
        }
        feed.limit_order_buffer(buffer_bytes);
        Some((feed.read_events().await, (feed, limits, lag_marker)))
    })
}

pub async fn serve_feed<N: Network>(
    operations: Operations<N>,
    request: v1::FeedRequest,
) -> Result<BoxStream<'static, Result<v1::FeedResponse, Status>>, Error> {
    let (Operations { router, timeout, caller, client }, is_auto_ack) =
        (operations, request.auto_ack);
    let permit = request.old_values.then(|| client.limits.admit_old_value_feed()).transpose()?;
    let (options, format) = parse_feed_request(request)?;
    let name = options.named.as_ref().map(|named| named.name.clone());
    match &name {
        Some(name) => caller.check_named_feed_consumer(name)?,
        None => caller.check_feed(&options.ranges)?,
    }
    let mut feed =
        router.subscribe_within(options, caller.get_ranges().map(Vec::from), timeout).await?;
    feed.set_memory_account(client.memory.clone());
    let recorder = name.map(|name| DeliveryRecorder { router, name, is_auto_ack, timeout });
    let start = feed.get_checkpoint(feed.get_start_ts());
    let session = start.consumer.map_or(0, |consumer| consumer.session.0);
    // A consumer needs its session even if the call fails before the first checkpoint.
    let first_events = stream::iter(start.consumer.map(|_| Ok(Vec::new())));
    let source = read_feed(feed, client.limits.clone());
    let later_events = record_delivery(convert_feed(source, start, format)?, recorder)
        .map_err(to_status)
        .map_ok(move |mut events| {
            events.iter_mut().for_each(|event| caller.mask_feed_event(event));
            events.into_iter().map(|event| v1::FeedEvent { event: Some(event) })
        })
        .map_ok(|events| stream::iter(split_by_size(events)).map(Ok))
        .try_flatten();
    let build_response = move |events| {
        let _held_permit = &permit;
        v1::FeedResponse { events, session }
    };
    Ok(first_events.chain(later_events).map_ok(build_response).boxed())
}

pub fn serve_delete_prefix<N: Network>(
    operations: &Operations<N>,
    request: &v1::DeletePrefixRequest,
    request_ts: Timestamp,
) -> Result<BoxStream<'static, Result<v1::DeletePrefixResponse, Status>>, Error> {
    operations.caller.check_range(Role::ReadWrite, &KeyRange::from_prefix(&request.prefix))?;
    let key_counts = operations.router.delete_prefix(
        &request.prefix,
        DeletePrefixOptions { origin: request.origin.clone(), request_ts: Some(request_ts) },
        operations.timeout,
    )?;
    let mut deleted_count = 0;
    let build_response = move |key_count| {
        deleted_count += key_count;
        v1::DeletePrefixResponse { deleted_count }
    };
    Ok(key_counts.map_ok(build_response).map_err(to_status).boxed())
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
