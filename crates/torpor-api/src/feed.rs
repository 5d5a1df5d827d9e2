//! Converts a feed consumer's events into the events that users see, in the `Feed` call and in
//! `torpor feed`.

use std::time::Duration;

use futures::{Stream, StreamExt};
use prost::bytes::Bytes;
use tokio::time::{Instant, MissedTickBehavior};
use torpor_feed::{
    CheckpointTable, Delivery, FeedEvent, FeedOptions, FeedStart, NamedShard, RegionTable,
};
use torpor_proto::limits::check_limit;
use torpor_proto::named_feed::check_feed_end;
use torpor_proto::read::Row;
use torpor_proto::txn::{CommittedWrite, Mutation};
use torpor_proto::{Error, KeyRange, Timestamp};

use crate::error::invalid_argument;
use crate::parse_request_ts;
use crate::v1::feed_event::Event;
use crate::v1::{self, feed_request};

/// Under a second, so that each region is reported in every second despite scheduling delays.
const REGION_REPORT_INTERVAL: Duration = Duration::from_millis(900);
/// A larger advance of the feed's minimum ends a stall, to whose lag the wait for the next report would
/// add. A replay advances that far all the time, so each interval has at most one early report.
const MAX_UNREPORTED_ADVANCE: Duration = Duration::from_millis(1200);
/// A few check rounds, after which the feed normally knows every region.
const FIRST_REGION_REPORT_DELAY: Duration = Duration::from_millis(300);
/// Leaves space in a message for the transaction's other fields.
const MAX_TXN_EVENT_BYTES: usize = crate::MAX_MESSAGE_BYTES - (1 << 20);

/// Which events a user asked for, and where they end.
#[derive(Clone, Copy, Debug)]
pub struct FeedFormat {
    pub delivery: v1::Delivery,
    /// Inclusive.
    pub until_ts: Timestamp,
}

pub fn parse_feed_request(request: v1::FeedRequest) -> Result<(FeedOptions, FeedFormat), Error> {
    let delivery = v1::Delivery::try_from(request.delivery)
        .map_err(|_| invalid_argument(format!("delivery {} is unknown", request.delivery)))?;
    let start = match request.from {
        None => FeedStart::Now,
        Some(feed_request::From::FromTs(ts)) => FeedStart::After(Timestamp(ts)),
        Some(feed_request::From::FromCheckpoint(text)) => FeedStart::Checkpoint(text.parse()?),
    };
    if request.name.is_empty() && (request.shard.is_some() || request.auto_ack) {
        return Err(invalid_argument("shard and auto_ack require the name of a feed"));
    }
    let max_txn_bytes = match request.max_txn_bytes {
        0 => MAX_TXN_EVENT_BYTES,
        byte_count => byte_count as usize,
    };
    check_limit("max_txn_bytes", max_txn_bytes, MAX_TXN_EVENT_BYTES)?;
    let is_new_consumer = !request.name.is_empty() && request.session == 0;
    let named = NamedShard { name: request.name, shard_index: request.shard };
    let options = FeedOptions {
        ranges: join_ranges(&request.prefixes, request.ranges),
        start,
        delivery: match delivery {
            v1::Delivery::Ordered => Delivery::Ordered,
            v1::Delivery::PerRegion | v1::Delivery::PerRegionCompact => Delivery::PerRegion,
        },
        has_initial_scan: request.initial_scan,
        has_old_values: request.old_values,
        skipped_origins: request.skip_origins,
        skipped_id_prefix: None,
        uses_reserved_capacity: false,
        accepted_gaps: request.accept_gaps.into_iter().map(Timestamp).collect(),
        named: Some(named).filter(|named| !named.name.is_empty()),
        resumed_session: (request.session != 0).then_some(Timestamp(request.session)),
        request_ts: is_new_consumer.then(|| parse_request_ts(request.request_ts)).transpose()?,
        expected_shard_count: Some(request.expected_shard_count).filter(|count| *count != 0),
        needs_full_scan: request.needs_full_scan,
        max_txn_bytes: Some(max_txn_bytes),
        until_ts: (request.until_ts != 0).then_some(Timestamp(request.until_ts)),
    };
    let until_ts = options.until_ts.unwrap_or(Timestamp::MAX);
    Ok((options, FeedFormat { delivery, until_ts }))
}

pub(crate) fn join_ranges(prefixes: &[Bytes], ranges: Vec<v1::KeyRange>) -> Vec<KeyRange> {
    let prefix_ranges = prefixes
        .iter()
        .map(|prefix| KeyRange { start: prefix.clone(), ..KeyRange::from_prefix(prefix) });
    prefix_ranges.chain(ranges.into_iter().map(KeyRange::from)).collect()
}

/// Converts `source`, the feed of `checkpoints`. An item can be empty.
pub fn convert_feed<S: Stream<Item = Result<Vec<FeedEvent>, Error>>>(
    source: S,
    checkpoints: CheckpointTable,
    format: FeedFormat,
) -> Result<impl Stream<Item = Result<Vec<Event>, Error>> + use<S>, Error> {
    check_feed_end(checkpoints.get_start_ts(), format.until_ts)?;
    let converter = Converter {
        resolved_ts: checkpoints.get_start_ts(),
        checkpoints,
        format,
        regions: RegionTable::default(),
        early_report_ts: None,
        is_finished: false,
    };
    let first_report = Instant::now() + FIRST_REGION_REPORT_DELAY;
    let mut reports = tokio::time::interval_at(first_report, REGION_REPORT_INTERVAL);
    reports.set_missed_tick_behavior(MissedTickBehavior::Delay);

    let state = (Box::pin(source), converter, reports);
    Ok(futures::stream::try_unfold(
        state,
        move |(mut source, mut converter, mut reports)| async move {
            if converter.is_finished {
                return Ok(None);
            }
            let events = tokio::select! {
                _ = reports.tick(), if format.delivery == v1::Delivery::PerRegion => {
                    converter.early_report_ts =
                        Some(converter.resolved_ts.saturating_add(MAX_UNREPORTED_ADVANCE));
                    converter.report_regions().collect()
                }
                events = source.next() => match events {
                    Some(events) => converter.convert_events(events?),
                    None => return Ok(None),
                },
            };
            Ok(Some((events, (source, converter, reports))))
        },
    ))
}

/// Drops the changes above `until_ts`, and therefore reports no resolved timestamp above it.
struct Converter {
    checkpoints: CheckpointTable,
    format: FeedFormat,
    regions: RegionTable,
    resolved_ts: Timestamp,
    /// The regions are reported as soon as `resolved_ts` passes this.
    early_report_ts: Option<Timestamp>,
    is_finished: bool,
}

impl Converter {
    fn convert_events(&mut self, events: Vec<FeedEvent>) -> Vec<Event> {
        let FeedFormat { delivery, until_ts } = self.format;
        let mut output = Vec::new();
        for event in events {
            match event {
                FeedEvent::Txn(write) | FeedEvent::TxnPart(write) if write.commit_ts > until_ts => {
                }
                FeedEvent::Txn(write) => output.push(Event::Txn(convert_txn(&write))),
                FeedEvent::TxnPart(write) => {
                    output.push(Event::Txn(v1::FeedTxn { continued: true, ..convert_txn(&write) }));
                }
                FeedEvent::Resolved(ts) if ts < until_ts => {
                    self.resolved_ts = ts;
                    output.push(self.build_resolved(ts));
                }
                FeedEvent::Resolved(_) => {
                    output.extend(self.report_regions());
                    output.push(self.build_resolved(until_ts));
                    self.is_finished = true;
                    break;
                }
                FeedEvent::ScanPage { rows, checkpoint } => {
                    output.extend(rows.into_iter().map(convert_row));
                    output.push(Event::ScanProgress(v1::ScanProgress {
                        ts: checkpoint.timestamp.0,
                        checkpoint: checkpoint.to_string(),
                        complete: checkpoint.scan_key.is_none(),
                    }));
                }
                FeedEvent::Gap { gap, is_accepted } => {
                    output.push(Event::Gap(v1::Gap { accepted: is_accepted, ..(*gap).into() }));
                }
                FeedEvent::RescanPage(rows) => output.extend(rows.into_iter().map(convert_row)),
                _ if delivery == v1::Delivery::PerRegion => self.regions.apply(&event),
                FeedEvent::Region { region, range, group } => {
                    let range = Some(range.into());
                    output.push(Event::Region(v1::RegionMembership {
                        region_id: region.0,
                        range,
                        group,
                    }));
                }
                FeedEvent::GroupResolved { group, ts } => {
                    let ts = ts.min(until_ts).0;
                    output.push(Event::GroupResolved(v1::GroupResolved { group, ts }));
                }
            }
        }
        if !self.is_finished && self.early_report_ts.take_if(|ts| *ts < self.resolved_ts).is_some()
        {
            output.extend(self.report_regions());
        }
        output
    }

    fn build_resolved(&self, timestamp: Timestamp) -> Event {
        let checkpoint = self.checkpoints.get_checkpoint(timestamp).to_string();
        Event::Resolved(v1::Resolved { ts: timestamp.0, checkpoint })
    }

    fn report_regions(&self) -> impl Iterator<Item = Event> {
        self.regions.iter().map(|(region, range, ts)| {
            Event::RegionResolved(v1::RegionResolved {
                region_id: region.0,
                range: Some(range.clone().into()),
                ts: ts.min(self.format.until_ts).0,
            })
        })
    }
}

pub fn convert_txn(write: &CommittedWrite) -> v1::FeedTxn {
    let changes = (write.mutations.iter()).map(|mutation| v1::Change {
        key: mutation.key().clone(),
        value: mutation.value().cloned(),
        old_value: write.get_old_value(mutation.key()).cloned(),
        expires_at_ms: mutation.get_expiry().map(|expiry| expiry.deadline_ms),
        expired: matches!(mutation, Mutation::Expire { .. }),
    });
    v1::FeedTxn {
        commit_ts: write.commit_ts.0,
        id: Bytes::copy_from_slice(&write.header.id.0),
        changes: changes.collect(),
        origin: write.header.origin.clone(),
        continued: false,
    }
}

fn convert_row(Row { key, value, commit_ts, expires_at_ms }: Row) -> Event {
    Event::Row(v1::Row {
        key,
        value: Some(value),
        commit_ts: commit_ts.0,
        store_id: 0,
        expires_at_ms,
    })
}

#[cfg(test)]
mod tests {
    use futures::{TryStreamExt, stream};
    use torpor_feed::Checkpoint;
    use torpor_proto::{ClusterId, RegionId};

    use super::*;

    /// Returns the time of each report in 4 s, for a region that is at `get_resolved_ms(time_ms)`.
    async fn list_report_times_ms(get_resolved_ms: fn(u64) -> u64) -> Vec<u128> {
        let start_time = Instant::now();
        let source = stream::iter((50..4000).step_by(100)).then(async |time_ms| {
            tokio::time::sleep_until(start_time + Duration::from_millis(time_ms)).await;
            let (region, range) = (RegionId(1), KeyRange::default());
            let ts = Timestamp::from_physical_ms(get_resolved_ms(time_ms));
            Ok(vec![
                FeedEvent::GroupResolved { group: 1, ts },
                FeedEvent::Region { region, range, group: 1 },
                FeedEvent::Resolved(ts),
            ])
        });
        let checkpoints = CheckpointTable::new(Checkpoint::new(ClusterId(1), Timestamp::ZERO));
        let format = FeedFormat { delivery: v1::Delivery::PerRegion, until_ts: Timestamp::MAX };
        let times =
            convert_feed(source, checkpoints, format).unwrap().try_filter_map(async |events| {
                let has_report =
                    events.iter().any(|event| matches!(event, Event::RegionResolved(_)));
                Ok(has_report.then(|| start_time.elapsed().as_millis()))
            });
        times.try_collect().await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn regions_are_reported_as_soon_as_a_stall_ends() {
        assert_eq!(list_report_times_ms(|time_ms| time_ms).await, [300, 1200, 2100, 3000, 3900]);
        let after_stall = list_report_times_ms(|time_ms| if time_ms < 2200 { 0 } else { time_ms });
        assert_eq!(after_stall.await, [300, 1200, 2100, 2250, 3000, 3900]);
        assert_eq!(list_report_times_ms(|time_ms| 100 * time_ms).await.len(), 10);
    }
}
