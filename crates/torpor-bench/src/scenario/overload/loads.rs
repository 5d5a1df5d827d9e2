//! The loads of the overload scenario. Each stays within the documented limits of a request.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tonic::transport::Channel;
use torpor_api::v1;
use torpor_api::v1::torpor_client::TorporClient;
use torpor_client::{
    Client, ClientConfig, Error, ErrorCode, FeedEvent, FeedOptions, Key, KeyRange, Mutation,
    NodeRole, ScanOptions, Timestamp, Value,
};

use super::ZONE;
use crate::scenario::corners::format_key;
use crate::unary_store::{connect_channel, convert_status};

pub const REGION_COUNT: usize = 1000;
const GRPC_CONNECTION_COUNT: usize = 100;
const LARGE_VALUE_BYTES: usize = 1_000_000;
const SMALL_VALUE_BYTES: usize = 100;
const MULTI_GET_KEY_COUNT: usize = 30;
const IMPORT_ROW_COUNT: usize = 3_000_000;
const CONCURRENT_IMPORT_COUNT: usize = 4;
const LATE_FEED_COUNT: usize = 3;
const FAILURE_DELAY: Duration = Duration::from_millis(100);

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    strum::EnumString,
    strum::IntoStaticStr,
    strum::VariantArray,
    strum::VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum OverloadCase {
    /// 30,000 unary puts and gets in flight.
    Unary,
    /// 100 `Batch` streams of puts and gets, each with 10,000 operations at once.
    Batch,
    /// 50,000 puts and gets in flight from one Rust client.
    GreedyClient,
    /// 250 puts of 1 MB a second.
    LargeValues,
    /// The same as unary calls.
    UnaryLargeValues,
    /// 30 puts of 1 MB a second, and 500 at once.
    LargeBurst,
    /// 32 transactions of 8 MB in flight.
    LargeTxns,
    /// 1,000 transactions of 1,000 keys in flight.
    ManyKeys,
    /// 200 transactions in 1,000 regions in flight.
    ManyRegions,
    /// 1,000 scan pages of 10,000 rows at once.
    ScanBurst,
    /// 20 scans a second for the first row after 90,000 deleted ones, and 2,000 at once.
    QueueHead,
    /// An import of 3 million rows of 19 bytes.
    Import,
    /// The same rows, in four imports at once.
    Imports,
    /// A restore of those rows.
    Restore,
    /// 100 unary multi-gets of 30 MB in flight.
    MultiGets,
    /// 160 `Feed` calls that start 100 MB behind, and read one message a second.
    SlowFeeds,
    /// 1,000 transactions of 150 keys in flight, with four consumers of old values.
    OldValues,
    /// The same with 16 consumers.
    ManyOldValues,
    /// 1,000 transactions of 10 keys in flight, with 31 consumers.
    ManyFeeds,
    /// 200 transactions of 150 keys a second, with three consumers of old values that must not cause
    /// throttling: a slow one, a hung one, and one that replays history.
    LateFeeds,
}

impl OverloadCase {
    pub const NAMES: &[&str] = <Self as strum::VariantNames>::VARIANTS;

    /// Returns the number of consumers whose lag is measured.
    pub(super) fn get_consumer_count(self) -> usize {
        match self {
            Self::OldValues => 4,
            Self::ManyOldValues => 16,
            Self::ManyFeeds => 31,
            _ => 1,
        }
    }
}

#[derive(Default)]
struct Arrivals {
    in_flight_count: u32,
    burst_count: u32,
    rate: u32,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct OutcomeCounts {
    pub served: u64,
    /// With `overloaded`.
    pub refused: u64,
    pub failed: u64,
    pub first_failure: Option<String>,
}

pub struct LoadGenerator {
    case: OverloadCase,
    client: Client,
    stubs: Vec<TorporClient<Channel>>,
    random_bytes: Value,
    start_ts: Timestamp,
    backup_directory: PathBuf,
    outcomes: Mutex<OutcomeCounts>,
}

fn format_row_key(region_index: usize, row_index: usize) -> Key {
    format_key(region_index % REGION_COUNT, &format!("row-{row_index:08}"))
}

async fn import_rows(client: &Client, index: usize, row_count: usize) -> Result<()> {
    let lines = (0..row_count).map(move |row| format!("i{index}/{row:08},{row:08}\n"));
    let format_input = || String::from_iter(["key,value\n".to_owned()].into_iter().chain(lines));
    let input = std::io::Cursor::new(tokio::task::spawn_blocking(format_input).await?);
    torpor_bulk::import_rows(client, input, Default::default(), &Default::default()).await.map(drop)
}

/// Writes the backup of [`OverloadCase::Restore`], using another cluster than the overloaded one.
pub async fn prepare_backup(client: &Client, directory: &Path) -> Result<()> {
    import_rows(client, 0, IMPORT_ROW_COUNT).await?;
    torpor_bulk::create_backup(client, directory, Default::default(), &Default::default()).await?;
    Ok(())
}

impl LoadGenerator {
    /// Connects, and writes the rows that `case` reads. Only a restore uses `backup_directory`.
    pub async fn prepare_case(
        config: &ClientConfig,
        case: OverloadCase,
        backup_directory: &Path,
    ) -> Result<Arc<Self>> {
        let client = Client::connect(config.clone()).await?;
        let topology = client.get_topology();
        let store = topology.list_nodes(NodeRole::Store).find(|node| node.zone == ZONE);
        let addresses = [store.context("the first zone has no store")?.addresses.client.as_str()];
        let connections =
            (0..GRPC_CONNECTION_COUNT).map(|_| connect_channel(&addresses, config.timeout, None));
        let create_stub = |channel| {
            TorporClient::new(channel).max_decoding_message_size(torpor_api::MAX_MESSAGE_BYTES)
        };
        let generator = Self {
            case,
            stubs: try_join_all(connections).await?.into_iter().map(create_stub).collect(),
            random_bytes: rand::random_iter().take(2 * LARGE_VALUE_BYTES).collect(),
            start_ts: client.get_timestamp().await?,
            backup_directory: backup_directory.into(),
            outcomes: Mutex::default(),
            client,
        };
        generator.write_initial_rows().await?;
        Ok(Arc::new(generator))
    }

    async fn write_initial_rows(&self) -> Result<(), Error> {
        let (region_count, row_count, value_bytes) = match self.case {
            OverloadCase::ScanBurst => (10, 10_000, SMALL_VALUE_BYTES),
            OverloadCase::QueueHead => (1, 90_000, SMALL_VALUE_BYTES),
            OverloadCase::MultiGets => (MULTI_GET_KEY_COUNT, 1, LARGE_VALUE_BYTES),
            OverloadCase::SlowFeeds => (100, 1000, 1000),
            _ => return Ok(()),
        };
        let client = self.client.with_overload_wait();
        for region_index in 0..region_count {
            let puts = (0..row_count).map(|row| self.create_put(region_index, row, value_bytes));
            for batch in Vec::from_iter(puts).chunks(250) {
                client.write(batch.to_vec()).await?;
            }
        }
        if matches!(self.case, OverloadCase::QueueHead) {
            client.delete_prefix(&format_key(0, "row-"))?.try_collect::<Vec<_>>().await?;
            client.write(vec![self.create_put(0, row_count, value_bytes)]).await?;
        }
        Ok(())
    }

    /// Sends requests for `duration`, and waits for their answers. `scale` multiplies their number.
    pub async fn run_load(
        self: &Arc<Self>,
        duration: Duration,
        scale: f64,
    ) -> Result<OutcomeCounts> {
        use OverloadCase::*;
        let none = Arrivals::default();
        let Arrivals { in_flight_count, burst_count, rate } = match self.case {
            Unary => Arrivals { in_flight_count: 30_000, ..none },
            GreedyClient => Arrivals { in_flight_count: 50_000, ..none },
            Batch | MultiGets => Arrivals { in_flight_count: 100, ..none },
            LargeValues | UnaryLargeValues => Arrivals { rate: 250, ..none },
            LargeBurst => Arrivals { rate: 30, burst_count: 500, ..none },
            LargeTxns => Arrivals { in_flight_count: 32, ..none },
            ManyKeys | OldValues | ManyOldValues | ManyFeeds => {
                Arrivals { in_flight_count: 1000, ..none }
            }
            ManyRegions => Arrivals { in_flight_count: 200, ..none },
            ScanBurst => Arrivals { burst_count: 1000, ..none },
            QueueHead => Arrivals { rate: 20, burst_count: 2000, ..none },
            Import | Restore => Arrivals { burst_count: 1, ..none },
            Imports => Arrivals { burst_count: CONCURRENT_IMPORT_COUNT as u32, ..none },
            SlowFeeds => Arrivals { burst_count: 160, ..none },
            LateFeeds => Arrivals { rate: 200, burst_count: LATE_FEED_COUNT as u32, ..none },
        };
        let [in_flight_count, burst_count, rate] = [in_flight_count, burst_count, rate]
            .map(|count| (f64::from(count) * scale).ceil() as u32);
        let (start_time, mut tasks) = (Instant::now(), JoinSet::new());
        let (end_time, initial_count) = (start_time + duration, in_flight_count + burst_count);
        let scheduled_count = (duration * rate).as_secs() as u32;
        for index in 0..initial_count + scheduled_count {
            if let Some(position) = index.checked_sub(initial_count) {
                sleep_until(start_time + Duration::from_secs(position.into()) / rate).await;
            }
            let generator = self.clone();
            tasks.spawn(async move {
                loop {
                    let result = generator.send_request(index as usize, end_time).await;
                    let is_failure = result.is_err();
                    generator.record_outcome(result);
                    if is_failure {
                        sleep(FAILURE_DELAY).await;
                    }
                    if index >= in_flight_count || Instant::now() >= end_time {
                        break;
                    }
                }
            });
        }
        tasks.join_all().await;
        Ok(self.outcomes.lock().clone())
    }

    fn record_outcome(&self, result: Result<(), Error>) {
        let mut outcomes = self.outcomes.lock();
        match result {
            Ok(()) => outcomes.served += 1,
            Err(error) if error.get_code() == ErrorCode::Overloaded => outcomes.refused += 1,
            Err(error) => {
                outcomes.failed += 1;
                outcomes.first_failure.get_or_insert_with(|| error.to_string());
            }
        }
    }

    fn create_value(&self, value_bytes: usize) -> Value {
        let offset = rand::random_range(0..LARGE_VALUE_BYTES);
        self.random_bytes.slice(offset..offset + value_bytes)
    }

    fn create_put(&self, region_index: usize, row_index: usize, value_bytes: usize) -> Mutation {
        Mutation::Put {
            key: format_row_key(region_index, row_index),
            value: self.create_value(value_bytes),
        }
    }

    /// Starts at a random one of a million rows.
    fn create_adjacent_puts(&self, region_index: usize, row_count: usize) -> Vec<Mutation> {
        let first_row = rand::random_range(0..1_000_000 / row_count) * row_count;
        let rows = first_row..first_row + row_count;
        rows.map(|row| self.create_put(region_index, row, SMALL_VALUE_BYTES)).collect()
    }

    fn create_put_request(&self, index: usize, value_bytes: usize) -> v1::PutRequest {
        let (key, value) = (format_row_key(index, index), self.create_value(value_bytes));
        v1::PutRequest { key, value, ..Default::default() }
    }

    fn get_stub(&self, index: usize) -> TorporClient<Channel> {
        self.stubs[index % self.stubs.len()].clone()
    }

    /// Requests with different indexes write different keys.
    async fn send_request(self: &Arc<Self>, index: usize, end_time: Instant) -> Result<(), Error> {
        use OverloadCase::*;
        let write = async |puts| self.client.write(puts).await.map(drop);
        let scan = async |region_index, limit| {
            let range = KeyRange::from_prefix(&format_key(region_index, "row-"));
            self.client.scan(range, ScanOptions { limit: Some(limit), ..Default::default() }).await
        };
        let result = match self.case {
            LargeValues | LargeBurst => {
                return write(vec![self.create_put(index % 30, index, LARGE_VALUE_BYTES)]).await;
            }
            LargeTxns => {
                return write(Vec::from_iter(
                    (0..8).map(|row| self.create_put(index, row, LARGE_VALUE_BYTES)),
                ))
                .await;
            }
            ManyKeys => {
                return write(Vec::from_iter(
                    (0..1000).map(|row| self.create_put(index, row, SMALL_VALUE_BYTES)),
                ))
                .await;
            }
            LateFeeds if index < LATE_FEED_COUNT => {
                return timeout_at(end_time, Box::pin(self.read_feed_late(index)))
                    .await
                    .unwrap_or(Ok(()));
            }
            OldValues | ManyOldValues | LateFeeds => {
                return write(self.create_adjacent_puts(index, 150)).await;
            }
            ManyFeeds => return write(self.create_adjacent_puts(index, 10)).await,
            ManyRegions => {
                return write(Vec::from_iter(
                    (0..REGION_COUNT)
                        .map(|region| self.create_put(region, index, SMALL_VALUE_BYTES)),
                ))
                .await;
            }
            ScanBurst => return scan(index % 10, 10_000).await.map(drop),
            QueueHead => return scan(0, 1).await.map(drop),
            Import | Imports | Restore => {
                let result = Box::pin(self.run_bulk_command(index)).await;
                return result.map_err(|error| Error::Unavailable(format!("{error:#}")));
            }
            GreedyClient if rand::random() => {
                return self.client.get(format_row_key(index, index)).await.map(drop);
            }
            GreedyClient => {
                return write(vec![self.create_put(index, index, SMALL_VALUE_BYTES)]).await;
            }
            Unary if rand::random() => {
                let request = v1::GetRequest { key: format_row_key(index, index), options: None };
                self.get_stub(index).get(request).await.map(drop)
            }
            Unary => self
                .get_stub(index)
                .put(self.create_put_request(index, SMALL_VALUE_BYTES))
                .await
                .map(drop),
            UnaryLargeValues => self
                .get_stub(index)
                .put(self.create_put_request(index, LARGE_VALUE_BYTES))
                .await
                .map(drop),
            MultiGets => {
                let keys =
                    (0..MULTI_GET_KEY_COUNT).map(|region| format_row_key(region, 0)).collect();
                let request = v1::MultiGetRequest { keys, ..Default::default() };
                self.get_stub(index).multi_get(request).await.map(drop)
            }
            Batch => self.run_batch_stream(index, end_time).await,
            SlowFeeds => self.read_feed_slowly(index, end_time).await,
        };
        result.map_err(convert_status)
    }

    async fn run_bulk_command(&self, index: usize) -> Result<()> {
        let Self { client, backup_directory, .. } = self;
        match self.case {
            OverloadCase::Restore => {
                let (options, progress) = Default::default();
                torpor_bulk::restore_backup(client, backup_directory, options, &progress)
                    .await
                    .map(drop)
            }
            OverloadCase::Import => import_rows(client, index, IMPORT_ROW_COUNT).await,
            _ => import_rows(client, index, IMPORT_ROW_COUNT / CONCURRENT_IMPORT_COUNT).await,
        }
    }

    /// Records the outcome of each operation, and cancels the stream at `end_time`.
    async fn run_batch_stream(
        self: &Arc<Self>,
        index: usize,
        end_time: Instant,
    ) -> tonic::Result<()> {
        use v1::operation::Request;
        let generator = self.clone();
        let create_operation = move |id: usize| {
            let put = generator.create_put_request(index * 1000 + id % 1000, SMALL_VALUE_BYTES);
            let request = match id % 2 {
                0 => Request::Put(put),
                _ => Request::Get(v1::GetRequest { key: put.key, options: None }),
            };
            v1::Operation { id: id as u64, request: Some(request), ..Default::default() }
        };
        let batches = stream::iter(0..10_000).map(create_operation).chunks(100);
        let requests = batches.map(|operations| v1::BatchRequest { operations });
        let mut responses = self.get_stub(index).batch(requests).await?.into_inner();
        while Instant::now() < end_time
            && let Some(response) = responses.message().await?
        {
            for result in response.results {
                self.record_outcome(match result.response {
                    Some(v1::operation_result::Response::Error(error)) => Err(match &*error.code {
                        "overloaded" => Error::Overloaded(error.message),
                        _ => Error::Unavailable(error.message),
                    }),
                    _ => Ok(()),
                });
            }
        }
        Ok(())
    }

    /// Consumer 0 pauses after each resolved timestamp, 1 hangs, and 2 resumes after 5 s.
    async fn read_feed_late(&self, index: usize) -> Result<(), Error> {
        let options = FeedOptions { has_old_values: true, ..FeedOptions::default() };
        let mut feed = self.client.subscribe(options).await?;
        let resume_time = Instant::now() + Duration::from_secs(5);
        while let Some(event) = feed.try_next().await? {
            match (event, index) {
                (FeedEvent::Resolved(_), 0) => sleep(Duration::from_secs(2)).await,
                (FeedEvent::Resolved(_), 1) => std::future::pending().await,
                (FeedEvent::Resolved(_), _) => sleep_until(resume_time).await,
                _ => {}
            }
        }
        Ok(())
    }

    async fn read_feed_slowly(&self, index: usize, end_time: Instant) -> tonic::Result<()> {
        let from = Some(v1::feed_request::From::FromTs(self.start_ts.0));
        let request = v1::FeedRequest { from, ..Default::default() };
        let mut responses = self.get_stub(index).feed(request).await?.into_inner();
        while Instant::now() < end_time && responses.message().await?.is_some() {
            sleep(Duration::from_secs(1)).await;
        }
        Ok(())
    }
}
