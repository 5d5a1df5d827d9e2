//! One run from start to end: preload, periods of load, final checks and the report.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::time::MissedTickBehavior;
use torpor_proto::Timestamp;

use crate::check::{Checker, Findings, ViolationKind};
use crate::consumer::{Consumer, LAG_SAMPLE_INTERVAL, compute_lag};
use crate::generator::Generator;
use crate::key_partition::KeyPartition;
use crate::key_space::KeySpace;
use crate::load::{Load, Schedule, run_schedule};
use crate::local_thread::LocalThread;
use crate::measurements::{INTERVAL, Interval, Measurements, Recorder};
use crate::metrics::ClusterMetrics;
use crate::options::RunOptions;
use crate::preload::{Partition, PreloadKind};
use crate::process_group::ProcessGroup;
use crate::report::{Figures, Report};
use crate::shard::{RunContext, Shard};
use crate::socket_writes::{ClientTraffic, SocketWriteCounts};
use crate::store::{Cluster, Scan, Store};
use crate::value::{ValueEncoder, WriteId};

const PRELOAD_PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// For each load thread. More would make the thread slow enough to look like a silent endpoint.
const MAX_CONNECTING_CLIENTS: usize = 16;
const ACCOUNT_SCAN_CONCURRENCY: usize = 32;

/// What a session is doing, for display.
pub enum Progress<'a> {
    Stage(&'a str),
    Preload {
        written_rows: u64,
        total_rows: u64,
    },
    /// The figures of the interval that ends `elapsed` after the start of the load.
    Load {
        elapsed: Duration,
        duration: Duration,
        figures: &'a Figures,
        violation_count: u64,
    },
}

pub type ProgressCallback = Rc<dyn Fn(Progress<'_>)>;

pub struct Session<S: Store> {
    cluster: Cluster<S::Config>,
    options: RunOptions,
    context: Arc<RunContext>,
    group: Rc<ProcessGroup<S>>,
    shards: Vec<LocalThread<Shard<S>>>,
    /// The consumer's, then each shard's.
    recorders: Vec<Arc<Mutex<Recorder>>>,
    consumer: Option<Consumer<S>>,
    /// Above the preload and below the load.
    start_ts: Timestamp,
    on_progress: ProgressCallback,
}

impl<S: Store> Session<S> {
    /// Connects, preloads and attaches the feed, for a run with one process.
    pub async fn start(
        cluster: Cluster<S::Config>,
        options: RunOptions,
        on_progress: ProgressCallback,
    ) -> Result<Self> {
        let mut session = Self::join(cluster, options, on_progress).await?;
        session.prepare().await.map(|()| session)
    }

    /// Calls `use_session` when every process of the run is ready. If one of them fails, all do.
    pub async fn run<T>(
        cluster: Cluster<S::Config>,
        options: RunOptions,
        on_progress: ProgressCallback,
        use_session: impl AsyncFnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let mut session = Self::join(cluster, options, on_progress).await?;
        let group = session.group.clone();
        let work = async {
            session.prepare().await?;
            use_session(&mut session).await
        };
        group.supervise(work).await
    }

    async fn join(
        cluster: Cluster<S::Config>,
        options: RunOptions,
        on_progress: ProgressCallback,
    ) -> Result<Self> {
        options.validate()?;
        let RunOptions { workload, process_index, process_count, thread_count, .. } = &options;
        let range_count = options.get_range_count(cluster.region_count);
        let key_space = Arc::new(KeySpace::new(
            workload,
            range_count,
            options.create_run_tag(),
            options.preload_bytes,
        )?);
        let partition = match options.is_feed_partitioned {
            true => KeyPartition::new(key_space.clone(), *process_index, *process_count),
            false => KeyPartition::cover_all(key_space.clone()),
        };
        let checker = Checker::new(key_space.clone(), *process_index, *thread_count);
        let generator = Generator::new(workload, key_space.clone())?;
        let context = Arc::new(RunContext {
            checker: Arc::new(checker.with_partition(partition.clone())),
            generator: generator.with_partition(workload, partition)?,
            encoder: ValueEncoder::new(&workload.values, workload.seed),
            scan_limit: workload.reads.scan_limit,
            timeout: options.timeout,
            is_load_stopped: AtomicBool::new(false),
            key_space: key_space.clone(),
        });
        on_progress(Progress::Stage("Joining the run"));
        let settings =
            format!("{workload:?} {key_space:?} {process_count} {}", options.is_feed_partitioned);
        let client = S::connect(&cluster.client_config, &cluster.zones[0]).await?;
        Ok(Self {
            group: Rc::new(ProcessGroup::join(client, key_space, &options, &settings).await?),
            shards: Vec::new(),
            recorders: (0..=*thread_count).map(|_| Arc::default()).collect(),
            consumer: None,
            start_ts: Timestamp::ZERO,
            cluster,
            options,
            context,
            on_progress,
        })
    }

    async fn prepare(&mut self) -> Result<()> {
        self.group.compare_settings().await?;
        self.shards =
            try_join_all((0..self.options.thread_count).map(|index| self.start_shard(index)))
                .await?;
        (self.on_progress)(Progress::Stage("Preloading"));
        if !self.options.is_preload_reused {
            self.preload(PreloadKind::ColdRows).await?;
        }
        self.preload(PreloadKind::HotRows).await?;
        self.group.synchronize("preloaded").await?;

        (self.on_progress)(Progress::Stage("Attaching the feed"));
        self.start_ts = self.group.get_client().get_timestamp().await?;
        let zone =
            &self.cluster.zones[usize::from(self.options.process_index) % self.cluster.zones.len()];
        let target = (self.cluster.client_config.clone(), zone.clone());
        let (checker, recorder) = (self.context.checker.clone(), self.recorders[0].clone());
        self.consumer = Some(Consumer::start(target, checker, recorder, self.start_ts).await?);
        // The first wait covers the subscription, and the second the lag that built up meanwhile.
        self.wait_for_feed().await?;
        self.wait_for_feed().await?;
        self.group.synchronize("subscribed").await
    }

    /// Fills the clients' route caches, and runs `load` without measuring it.
    pub async fn warm_up(&self, load: Load, duration: Duration) -> Result<()> {
        (self.on_progress)(Progress::Stage("Loading the routes"));
        let load_routes = async |shard: Rc<Shard<S>>, _| {
            Ok(try_join_all(shard.get_clients().iter().map(S::load_routes)).await?)
        };
        self.run_on_shards(load_routes).await?;
        self.run_load(load, duration).await.map(drop)
    }

    async fn start_shard(&self, shard_index: usize) -> Result<LocalThread<Shard<S>>> {
        let (process_index, cluster) = (self.options.process_index, self.cluster.clone());
        let mut zone_indexes = self.options.list_client_zones(shard_index, cluster.zones.len());
        if self.options.is_cold_start {
            // This client only writes the preload.
            zone_indexes.truncate(1);
        }
        let seed = self.options.workload.seed
            ^ (u64::from(process_index) << 48 | (shard_index as u64) << 32);
        let (context, recorder) = (self.context.clone(), self.recorders[shard_index + 1].clone());
        LocalThread::start(format!("bench-{shard_index}"), async move || {
            let clients = RefCell::new(connect_clients(&cluster, zone_indexes).await?);
            let mut rng = SmallRng::seed_from_u64(seed);
            Ok(Shard {
                context,
                clients,
                recorder,
                value_rng: RefCell::new(SmallRng::from_rng(&mut rng)),
                operation_rng: RefCell::new(rng),
                last_write: Cell::new(WriteId {
                    process_index,
                    shard_index: shard_index as u16,
                    sequence: 0,
                }),
            })
        })
        .await
    }

    /// Runs `job` on every shard, with that shard's part of this process's work.
    async fn run_on_shards<R: Send + 'static>(
        &self,
        job: impl AsyncFnOnce(Rc<Shard<S>>, Partition) -> Result<R> + Clone + Send + 'static,
    ) -> Result<Vec<R>> {
        try_join_all(self.shards.iter().enumerate().map(|(index, thread)| {
            let (job, partition) = (job.clone(), Partition { index, count: self.shards.len() });
            thread.run(async move |shard| job(shard, partition).await)
        }))
        .await
    }

    async fn preload(&self, kind: PreloadKind) -> Result<()> {
        let (process_index, process_count) = self.options.get_process_position();
        let (range_count, rows_per_range) = kind.get_dimensions(&self.context);
        let total_rows = u64::from(range_count) * rows_per_range / process_count as u64;
        let row_counter = Arc::new(AtomicU64::new(0));
        let shard_counter = row_counter.clone();
        let mut preload =
            pin!(self.run_on_shards(async move |shard, Partition { index, count }| {
                // This split is disjoint across processes even if their thread counts differ.
                let partition = Partition {
                    index: index * process_count + process_index,
                    count: count * process_count,
                };
                shard.preload(kind, partition, shard_counter).await
            }));
        loop {
            if let Ok(result) = tokio::time::timeout(PRELOAD_PROGRESS_INTERVAL, &mut preload).await
            {
                return result.map(drop);
            }
            (self.on_progress)(Progress::Preload {
                written_rows: row_counter.load(Ordering::Relaxed),
                total_rows,
            });
        }
    }

    /// Returns once the feed has delivered every write that has committed so far.
    pub async fn wait_for_feed(&mut self) -> Result<()> {
        let timestamp = self.group.get_client().get_timestamp().await?;
        self.consumer
            .as_mut()
            .expect("prepare starts the consumer")
            .wait_for_resolved(timestamp)
            .await
    }

    /// Offers this process's share of `load` for `duration`, and waits for the last answers.
    pub async fn run_load(&self, load: Load, duration: Duration) -> Result<Measurements> {
        let (process_index, process_count) = self.options.get_process_position();
        let load = match load.divide(process_index, process_count) {
            Load::Open { rate } => {
                Load::Open { rate: rate * self.context.generator.get_rate_factor() }
            }
            load => load,
        };
        // Only the first process reports the servers' CPU time. A cluster that is large enough for a
        // partitioned feed has its own sampler on each machine.
        let is_scraping = process_index == 0 && !self.options.is_feed_partitioned;
        let addresses = if is_scraping { &self.cluster.metrics_addresses[..] } else { &[] };
        let credentials = self.cluster.metrics_credentials.clone();
        let metrics_before = ClusterMetrics::scrape(addresses, credentials.as_ref()).await;
        let start_time = self.group.agree_on_start_time().await?;
        if start_time > Instant::now() {
            tokio::time::sleep_until(start_time.into()).await;
        }
        self.take_interval();
        let cpu_before = get_process_cpu();
        let traffic_before = ClientTraffic::measure_since(ClientTraffic::default());
        let start_unix_ms = (UNIX_EPOCH.elapsed()? - start_time.elapsed()).as_millis() as u64;
        let schedule = Schedule { load, burst: self.options.workload.burst, start_time, duration };
        let (cluster, options) = (self.cluster.clone(), self.options.clone());
        let mut shards =
            pin!(self.run_on_shards(async move |shard, Partition { index, count }| {
                if options.is_cold_start {
                    // The operations that fall due meanwhile count this time as latency.
                    let zone_indexes = options.list_client_zones(index, cluster.zones.len());
                    shard.clients.replace(connect_clients(&cluster, zone_indexes).await?);
                }
                run_schedule(shard, Schedule { load: load.divide(index, count), ..schedule }).await
            }));

        let mut timeline = Vec::new();
        let mut ticks = tokio::time::interval(LAG_SAMPLE_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let sending_durations = loop {
            tokio::select! {
                result = &mut shards => break result?,
                _ = ticks.tick() => self.sample(&schedule, &mut timeline),
            }
        };
        timeline.push(self.take_interval());
        let (client_cpu, traffic) =
            (get_process_cpu() - cpu_before, ClientTraffic::measure_since(traffic_before));
        let metrics = ClusterMetrics::scrape(addresses, credentials.as_ref()).await;
        Ok(Measurements {
            start_unix_ms,
            duration: sending_durations
                .into_iter()
                .fold(INTERVAL * timeline.len() as u32 - INTERVAL, Duration::max),
            timeline,
            client_cpu,
            server_cpu: metrics.get_cpu_since(&metrics_before),
            socket_writes: SocketWriteCounts::new(traffic, &metrics_before, &metrics),
        })
    }

    /// Ends the session's open-loop load before its duration.
    pub(crate) fn stop_load(&self) {
        self.context.is_load_stopped.store(true, Ordering::Relaxed);
    }

    /// Samples the lag, and closes the current interval if it has ended and is not the last.
    fn sample(&self, schedule: &Schedule, timeline: &mut Vec<Interval>) {
        let checker = &self.context.checker;
        self.recorders[0].lock().resolved_lag.record(compute_lag(checker.get_resolved_ts()));
        let interval_end = INTERVAL * (timeline.len() as u32 + 1);
        let is_last = interval_end >= schedule.duration
            || self.context.is_load_stopped.load(Ordering::Relaxed);
        if !is_last && interval_end <= schedule.start_time.elapsed() {
            let interval = self.take_interval();
            (self.on_progress)(Progress::Load {
                elapsed: interval_end,
                duration: schedule.duration,
                figures: &Figures::new(&interval, INTERVAL),
                violation_count: checker.get_findings().count_violations(),
            });
            timeline.push(interval);
        }
    }

    fn take_interval(&self) -> Interval {
        let mut interval = Interval::default();
        for recorder in &self.recorders {
            let part = recorder.lock().take_interval();
            interval.merge(&part);
        }
        interval
    }

    /// Runs the final checks, and reports them with `measurements`. The first process of a run
    /// reports the merged results of all, and the others their own.
    pub async fn finish(&mut self, mut measurements: Measurements) -> Result<Report> {
        (self.on_progress)(Progress::Stage("Reading the written rows back"));
        let mut findings = self.run_final_checks().await;
        if self.options.process_count > 1 {
            (self.on_progress)(Progress::Stage("Merging the results"));
            let own_results = postcard::to_stdvec(&(&measurements, &findings))?;
            for (index, results) in (1..).zip(self.group.exchange_results(&own_results).await?) {
                let (other_measurements, other_findings) = postcard::from_bytes(&results)
                    .with_context(|| format!("cannot decode the results of process {index}"))?;
                measurements.merge(&other_measurements, self.options.is_feed_partitioned);
                findings.merge(other_findings);
            }
        }
        Ok(Report::new(&measurements, findings, self.context.key_space.range_count))
    }

    async fn run_final_checks(&mut self) -> Findings {
        let (checker, start_ts) = (self.context.checker.clone(), self.start_ts);
        let count_bad_reads = || {
            checker
                .get_findings()
                .count_violations_of(&[ViolationKind::StaleRead, ViolationKind::CorruptValue])
        };
        let bad_reads_before = count_bad_reads();
        let read_back = self
            .run_on_shards(async move |shard, partition| shard.read_back(partition, start_ts).await)
            .await;
        let read_back_violations = count_bad_reads() - bad_reads_before;
        let rows_read_back = read_back.iter().flatten().sum();
        let accounts = self.check_accounts().await.context("cannot read the accounts");
        // A failed read-back can leave reads in flight, which could return versions above any
        // timestamp that is taken now.
        let feed = self.wait_for_feed().await;
        if read_back.is_ok() && feed.is_ok() {
            checker.check_remaining();
        }
        let errors = [read_back.map(drop), accounts, feed].into_iter().filter_map(Result::err);
        let incomplete_checks = errors.map(|error| format!("{error:#}")).collect();
        Findings {
            incomplete_checks,
            rows_read_back,
            read_back_violations,
            ..checker.get_findings()
        }
    }

    async fn check_accounts(&self) -> Result<()> {
        if self.options.process_index > 0 {
            return Ok(());
        }
        let key_space = &self.context.key_space;
        let read_ts = Some(self.group.get_client().get_timestamp().await?);
        let scan_range = async |rank| {
            let range = key_space.build_run_range(rank);
            let scan = Scan { range, is_reverse: false, row_limit: u32::MAX, read_ts };
            self.group.get_client().scan(scan).await.map(|result| result.data)
        };
        let scans = stream::iter(0..key_space.account_range_count).map(scan_range);
        let accounts = scans.buffer_unordered(ACCOUNT_SCAN_CONCURRENCY).try_concat().await?;
        self.context.checker.check_accounts(&accounts);
        Ok(())
    }

    pub fn show_stage(&self, stage: &str) {
        (self.on_progress)(Progress::Stage(stage));
    }

    pub(crate) fn get_key_space(&self) -> &Arc<KeySpace> {
        &self.context.key_space
    }

    pub(crate) fn get_checker(&self) -> &Checker {
        &self.context.checker
    }
}

async fn connect_clients<S: Store>(
    cluster: &Cluster<S::Config>,
    zone_indexes: Vec<usize>,
) -> Result<Rc<[S]>> {
    let zones = zone_indexes.into_iter().map(|index| &cluster.zones[index]);
    let connections = stream::iter(zones).map(|zone| S::connect(&cluster.client_config, zone));
    Ok(connections.buffered(MAX_CONNECTING_CLIENTS).try_collect::<Vec<_>>().await?.into())
}

fn get_process_cpu() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime)
        .try_into()
        .unwrap_or_default()
}
