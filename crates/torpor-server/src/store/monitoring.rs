//! A store's gauges, its answers to inspections, and the log of its state changes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::oneshot;
use torpor_proto::check::Health;
use torpor_proto::inspection::{
    Inspection, KeySearch, MAX_LOCATED_KEYS, StoreActivity, rank_contended_keys,
};
use torpor_proto::inventory::Inventory;
use torpor_proto::limits::{MAX_RESOLVED_LAG_MS, check_limit};
use torpor_proto::placement::PlacementResponse;
use torpor_proto::request::{Reply, Response};
use torpor_proto::{Error, NodeId};
use torpor_store::{Counter, Worker};

use super::Store;

use super::worker::WorkerItem;
use crate::metrics::Gauge;

/// The most awake leaders in a store's answer to `GetActivity`.
const MAX_AWAKE_LEADERS: usize = 8192;
const LOG_INTERVAL: Duration = Duration::from_secs(1);
/// Elections are summarized once they end, or after this many intervals.
const MAX_ELECTION_INTERVALS: u32 = 10;

impl Store {
    pub fn collect_gauges(&self) -> Vec<Gauge> {
        let (report, suspects) = self.control.get_state();
        let disk = *self.disk_use.lock();
        let counts = [
            ("replicas", "Replicas on this store.", report.replica_count),
            ("leaders", "Replicas that lead their region.", report.leader_count),
            ("awake_replicas", "Replicas that are not hibernated.", report.awake_replica_count),
            ("awake_leaders", "Leaders that are not hibernated.", report.awake_leader_count),
            (
                "suspected_neighbors",
                "Neighbors that are silent or unhealthy.",
                suspects.len() as u64,
            ),
            ("disk_available_bytes", "Free space for the data directory.", disk.available_bytes),
        ];
        let flags = [
            (
                "healthy",
                "1 if the store has timestamps and log syncs.",
                report.health == Health::Healthy,
            ),
            (
                "timestamps_missing",
                "1 if the store gets no timestamps.",
                report.health == Health::NoTimestamps,
            ),
            (
                "disk_stalled",
                "1 if the log or the engine is stalled.",
                matches!(report.health, Health::DiskStalled | Health::EngineStalled),
            ),
            (
                "slow",
                "1 if the store is much slower than its neighbors.",
                report.slowness.is_some(),
            ),
            ("disk_full", "1 if the store refuses new data.", report.is_disk_full),
            ("catching_up", "1 from a restart until the lag is known.", report.is_catching_up),
        ];
        let lag_seconds = match report.is_catching_up {
            true => f64::NAN,
            false => report.resolved_lag_ms as f64 / 1000.0,
        };
        let measurements = [
            (
                "resolved_lag_seconds",
                "Age of the lowest resolved timestamp on this store.",
                lag_seconds,
            ),
            (
                "disk_used_ratio",
                "Used fraction of the disk, or of its set capacity.",
                disk.percent / 100.0,
            ),
        ];
        (counts.into_iter().map(|(name, help, count)| (name, help, count as f64)))
            .chain(flags.map(|(name, help, flag)| (name, help, flag.into())))
            .chain(measurements)
            .map(|(name, help, value)| Gauge(name, help, value))
            .collect()
    }

    pub async fn inspect(&self, inspection: Inspection) -> Reply {
        Ok(match inspection {
            Inspection::GetReport => Response::Report(self.control.get_state().0.into()),
            Inspection::GetSlowestReplica => {
                Response::Slowest(self.control.get_slowest_replica().map(Box::new))
            }
            Inspection::GetActivity => {
                let limit = MAX_AWAKE_LEADERS / self.workers.len();
                let awake_leaders =
                    self.query_workers(move |it| it.list_awake_leaders(limit)).await?;
                let latency_counts = self.node.metrics.latencies.count_requests();
                let failure_count = self.node.metrics.latencies.count_failures();
                Response::Activity(
                    StoreActivity { latency_counts, failure_count, awake_leaders }.into(),
                )
            }
            Inspection::GetContendedKeys => {
                let keys = self.query_workers(Worker::list_contended_keys).await?;
                Response::ContendedKeys(rank_contended_keys(keys))
            }
            Inspection::GetTraffic(grouping) => {
                let (now, workers) = (crate::clock::get_time(), self.workers.iter());
                let entries = workers
                    .flat_map(|it| it.traffic.list_entries(now, grouping, self.config.store));
                let names = &self.process.client_names;
                Response::Traffic(names.summarize_traffic(entries, grouping, self.config.store))
            }
            Inspection::NameClients(ids) => Response::ClientNames(
                ids.into_iter().map(|id| self.process.client_names.get_name(id)).collect(),
            ),
            Inspection::ConfirmSeek { name, seek_ts } => {
                self.process.recovery_state.saved_excerpt.confirm_seek(&name, seek_ts).await?;
                Response::Done
            }
            Inspection::ListSurvivors(key) => Response::Survivors(
                self.query_workers(move |worker| worker.list_survivors(&key)).await?,
            ),
            Inspection::LocateKeys(search) => {
                if let KeySearch::Indexed(keys) = &search {
                    check_limit("key count of the route search", keys.len(), MAX_LOCATED_KEYS)?;
                }
                let search = Arc::new(search);
                let descriptors = self.query_workers(move |worker| worker.locate_keys(&search));
                Response::Placement(PlacementResponse::Regions(descriptors.await?).into())
            }
        })
    }

    pub async fn take_inventory(&self) -> Result<Inventory, Error> {
        let mut inventory = Inventory::default();
        for part in self.query_workers(|worker| vec![worker.take_inventory()]).await? {
            inventory.merge(part);
        }
        Ok(inventory)
    }

    /// Runs `query` on every worker's thread, and joins the results.
    async fn query_workers<T: Send + 'static>(
        &self,
        query: impl Fn(&Worker) -> Vec<T> + Clone + Send + 'static,
    ) -> Result<Vec<T>, Error> {
        let mut receivers = Vec::new();
        for handle in &self.workers {
            let ((sender, receiver), query) = (oneshot::channel(), query.clone());
            let run_query = move |worker: &Worker| drop(sender.send(query(worker)));
            let item = WorkerItem::Query(Box::new(run_query));
            if !self.queue_limits.reserve_space(&mut handle.inbox.get_backlogs(), &item, 0) {
                return Err(self.report_overload());
            }
            handle.inbox.push_items([(item, 0)]);
            receivers.push(receiver);
        }
        let results = join_all(receivers).await.into_iter();
        Ok(results.flat_map(|result| result.expect("a worker runs every query")).collect())
    }

    /// Samples the store's state, so the number of lines follows time and never the region count.
    pub async fn log_state_changes(self: Arc<Self>) {
        let mut log = StateLog::default();
        loop {
            tokio::time::sleep(LOG_INTERVAL).await;
            let (report, suspects) = self.control.get_state();
            log.log_health(report.health);
            log.log_suspects(suspects);
            let [won, lost] =
                [Counter::Elections, Counter::StepDowns].map(|it| self.sum_counter(it));
            log.log_elections((won, lost), report.leader_count);
            let (lag_ms, replica) = (report.resolved_lag_ms, report.slowest_replica);
            match (std::mem::replace(&mut log.is_late, lag_ms > MAX_RESOLVED_LAG_MS), replica) {
                (false, Some(replica)) if log.is_late => {
                    let blocker = replica.blocker.map(tracing::field::display);
                    let region = replica.region.0;
                    tracing::warn!(region, blocker, lag_ms, "a resolved timestamp is late");
                }
                (true, _) if !log.is_late => tracing::info!("every resolved timestamp is current"),
                _ => {}
            }
        }
    }

    fn sum_counter(&self, counter: Counter) -> u64 {
        self.workers.iter().map(|it| it.counters.lock().get(counter)).sum()
    }
}

/// What has been logged so far.
#[derive(Default)]
struct StateLog {
    health: Health,
    suspects: Vec<NodeId>,
    is_late: bool,
    /// Elections won and leaderships lost: as of the last summary, and of the last interval.
    logged_elections: (u64, u64),
    previous_elections: (u64, u64),
    election_interval_count: u32,
}

impl StateLog {
    fn log_health(&mut self, health: Health) {
        match std::mem::replace(&mut self.health, health) {
            previous if previous == health => {}
            _ if health == Health::Healthy => tracing::info!("the store is healthy again"),
            _ => tracing::warn!(%health, "the store is unhealthy"),
        }
    }

    fn log_suspects(&mut self, suspects: Vec<NodeId>) {
        let subtract = |left: &[NodeId], right: &[NodeId]| {
            Vec::from_iter(left.iter().filter(|id| !right.contains(id)).map(|id| id.0))
        };
        if let stores @ [_, ..] = &subtract(&suspects, &self.suspects)[..] {
            tracing::warn!(?stores, "neighbors are suspected");
        }
        if let stores @ [_, ..] = &subtract(&self.suspects, &suspects)[..] {
            tracing::info!(?stores, "neighbors are no longer suspected");
        }
        self.suspects = suspects;
    }

    fn log_elections(&mut self, totals: (u64, u64), leader_count: u64) {
        if totals == self.logged_elections {
            return;
        }
        self.election_interval_count += 1;
        let has_ended = std::mem::replace(&mut self.previous_elections, totals) == totals;
        if has_ended || self.election_interval_count >= MAX_ELECTION_INTERVALS {
            let logged = std::mem::replace(&mut self.logged_elections, totals);
            let (won_count, lost_count) = (totals.0 - logged.0, totals.1 - logged.1);
            tracing::info!(won_count, lost_count, leader_count, "leadership has changed");
            self.election_interval_count = 0;
        }
    }
}
