//! Open-loop loads near and far above the capacity of the stores, whose cores are slowed down meanwhile.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_proto::txn::Mutation;
use torpor_proto::{Error, KeyRange, RegionId, Value};
use torpor_routing::{ReadOptions, Scan};

use super::{Cluster, Pending};
use crate::checker::overload::RECOVERY_DURATION;
use crate::checker::traffic::{self, LoadedFaultRecord, TrafficMeter};
use crate::config::{OVERLOAD_CPU_SLOWDOWN, get_key};
use crate::fault::Fault;
use crate::history::{LoadRecord, OverloadRecord};
use crate::node::{AnySession, Runtime};
use crate::session::{Session, TxnDraft};

const REGIONS: [RegionId; 2] = [RegionId(1), RegionId(2)];
const LOAD_CLIENT_COUNT: usize = 3;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the light load is measured before the overload, and after the recovery.
const MEASUREMENT_DURATION: Duration = Duration::from_secs(1);
const LIGHT_LOAD_KINDS: [LoadKind; 4] =
    [LoadKind::Get, LoadKind::Scan, LoadKind::Put, LoadKind::CrossRegionPut];
const LIGHT_LOAD_RATE: u32 = 5;
/// The requests a second for each store. As in the Remora mix, 27% are writes.
const FULL_LOAD_RATES: [(LoadKind, u32); 3] =
    [(LoadKind::Get, 135), (LoadKind::Put, 35), (LoadKind::CrossRegionPut, 15)];

/// The sizes stand for 64 times as much on a real core.
#[derive(Clone, Copy, Debug, strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum LoadKind {
    Get,
    /// Up to 80 rows.
    Scan,
    Put,
    CrossRegionPut,
    /// 16 keys in each of two regions.
    WidePut,
    /// 16 KB.
    LargePut,
}

impl LoadKind {
    /// Returns a number of requests per second that is several times what the stores can serve.
    fn get_overload_rate(self) -> u32 {
        match self {
            Self::Get => 5000,
            Self::Put => 3000,
            Self::Scan | Self::CrossRegionPut => 1000,
            Self::WidePut | Self::LargePut => 400,
        }
    }

    async fn send_request(
        self,
        session: Session<Runtime>,
        regions: [RegionId; 2],
        index: usize,
    ) -> Result<(), Error> {
        let (key_index, options) = (12 + index % 80, ReadOptions::default());
        let (region_count, key_indexes, value_bytes) = match self {
            Self::Get => {
                // Waiting gets of one key merge, so most need a key of their own to exceed the capacity.
                let suffix =
                    if index.is_multiple_of(7) { String::new() } else { format!("/{index}") };
                let key = [&get_key(regions[0], key_index), suffix.as_bytes()].concat();
                return session.get(key.into(), options).await.map(drop);
            }
            Self::Scan => {
                let range = KeyRange::new(get_key(regions[0], 12), get_key(regions[0], 92));
                let scan = Scan { range, is_reverse: false, row_limit: 80 };
                return session.scan_page(scan, options).await.map(drop);
            }
            Self::Put => (1, key_index..key_index + 1, 8),
            Self::CrossRegionPut => (2, key_index..key_index + 1, 8),
            Self::WidePut => (2, 12 + index % 5 * 16..28 + index % 5 * 16, 8),
            Self::LargePut => (1, 92 + index % 4..93 + index % 4, 16 << 10),
        };
        let value = Value::from(vec![b'a' + (index % 23) as u8; value_bytes]);
        let keys = BTreeSet::from_iter(&regions[..region_count])
            .into_iter()
            .flat_map(|region| key_indexes.clone().map(|it| get_key(*region, it)));
        let mutations = keys.map(|key| Mutation::Put { key, value: value.clone() }).collect();
        session.commit(TxnDraft { mutations, ..TxnDraft::default() }).await.map(drop)
    }
}

impl Cluster {
    /// Multiplies the CPU time of every worker's steps by `factor`.
    pub fn set_cpu_slowdown(&mut self, factor: u32) {
        self.environment.cpu_slowdown = factor;
    }

    /// Runs a light load on slow cores, and adds an overload of each of `kinds` for
    /// `overload_duration`. The checkers judge the served rate, the recovery and any consumer's lag.
    ///
    /// # Panics
    /// Unless the cluster has the limits of [`ClusterConfig::with_scaled_limits`](crate::ClusterConfig).
    pub fn run_overload(&mut self, kinds: &[LoadKind], overload_duration: Duration) {
        assert!(self.environment.config.has_scaled_limits(), "store_tuning is not scaled");
        let preload = self.start_load(LoadKind::WidePut, 5, Duration::from_secs(1));
        self.finish_load(preload);

        self.environment.cpu_slowdown = OVERLOAD_CPU_SLOWDOWN;
        let duration = 2 * MEASUREMENT_DURATION + overload_duration + RECOVERY_DURATION;
        let light_load = LIGHT_LOAD_KINDS.map(|it| self.start_load(it, LIGHT_LOAD_RATE, duration));
        self.advance(MEASUREMENT_DURATION);
        let interval = self.get_time()..self.get_time() + overload_duration;
        let excess_load = self.start_excess_load(kinds, overload_duration);
        let overload = OverloadRecord {
            interval,
            light_requests: self.finish_load(light_load.into_iter().flatten()),
            excess_requests: self.finish_load(excess_load),
        };
        self.environment.recorder.history.borrow_mut().overloads.push(overload);
        self.environment.cpu_slowdown = 1;
    }

    pub(crate) fn start_excess_load(
        &mut self,
        kinds: &[LoadKind],
        duration: Duration,
    ) -> Vec<Pending<LoadRecord>> {
        let text = format_args!("overload of {kinds:?} for {duration:?}");
        self.environment.trace.record_fault(self.environment.now, text);
        let start_load =
            |kind: &LoadKind| self.start_load(*kind, kind.get_overload_rate(), duration);
        kinds.iter().flat_map(start_load).collect()
    }

    /// Runs a full load over all regions on slow cores, and injects the faults of `create_faults` for
    /// `fault_duration`. The checkers judge each node's traffic, the campaigns and the recovery.
    ///
    /// # Panics
    /// Unless the cluster has the limits of [`ClusterConfig::with_scaled_limits`](crate::ClusterConfig).
    pub fn run_fault_at_full_load(
        &mut self,
        fault_duration: Duration,
        create_faults: impl FnOnce(&mut Self) -> Vec<Fault>,
    ) {
        assert!(self.environment.config.has_scaled_limits(), "store_tuning is not scaled");
        self.environment.cpu_slowdown = OVERLOAD_CPU_SLOWDOWN;
        let duration = 4 * MEASUREMENT_DURATION + fault_duration + traffic::RECOVERY_DURATION;
        let (stores, region_count) = (self.get_stores(), self.environment.config.region_count);
        let choose_regions = |index| {
            let first = 1 + index % region_count;
            let second = 1 + (first + index / region_count % (region_count - 1)) % region_count;
            [first, second].map(RegionId)
        };
        let load = FULL_LOAD_RATES.map(|(kind, rate)| {
            let rate = rate * stores.iter().count() as u32;
            self.start_region_load(kind, rate, duration, choose_regions)
        });
        self.advance(MEASUREMENT_DURATION);
        let reference = self.measure_traffic(|it| it.advance(2 * MEASUREMENT_DURATION));
        let count_campaigns = |cluster: &Self| {
            ["store", "placement"].map(|it| cluster.get_coverage().get_count(it, "campaigns"))
        };
        let earlier_counts = count_campaigns(self);
        let faults = create_faults(self);
        let description = format!("{faults:?} for {fault_duration:.1?} from {}", self.get_time());
        let traffic = self.measure_traffic(|cluster| {
            faults.into_iter().for_each(|fault| _ = cluster.inject(fault));
            cluster.advance(fault_duration);
            cluster.repair_all();
            cluster.environment.traffic_meter.iter_mut().for_each(|it| it.is_recovering = true);
            cluster.advance(traffic::RECOVERY_DURATION);
            cluster.environment.traffic_meter.iter_mut().for_each(|it| it.is_recovering = false);
            cluster.advance(MEASUREMENT_DURATION);
        });
        let record = LoadedFaultRecord {
            description,
            stores,
            members: self.get_members(),
            region_count,
            reference,
            traffic,
            region_campaign_count: count_campaigns(self)[0] - earlier_counts[0],
            member_campaign_count: count_campaigns(self)[1] - earlier_counts[1],
            recovered_interval: self.get_time() - MEASUREMENT_DURATION..self.get_time(),
            requests: self.finish_load(load.into_iter().flatten()),
        };
        self.environment.recorder.history.borrow_mut().loaded_faults.push(record);
        self.environment.cpu_slowdown = 1;
    }

    fn measure_traffic(&mut self, run: impl FnOnce(&mut Self)) -> TrafficMeter {
        self.environment.traffic_meter = Some(TrafficMeter::new(self.get_time()));
        run(self);
        self.environment.traffic_meter.take().expect("it was set above")
    }

    fn start_load(
        &mut self,
        kind: LoadKind,
        rate: u32,
        duration: Duration,
    ) -> Vec<Pending<LoadRecord>> {
        self.start_region_load(kind, rate, duration, |_| REGIONS)
    }

    /// Starts `rate` requests a second. A client that is down sends none.
    fn start_region_load(
        &mut self,
        kind: LoadKind,
        rate: u32,
        duration: Duration,
        choose_regions: impl Fn(u64) -> [RegionId; 2],
    ) -> Vec<Pending<LoadRecord>> {
        let (clients, interval) = (self.get_clients(), Duration::from_secs(1) / rate);
        let start_request = |index: u32| {
            let client = clients[index as usize % LOAD_CLIENT_COUNT];
            let AnySession::Client(session) = self.create_session(client)? else { return None };
            let delay = interval * index + self.environment.random.draw_duration(interval);
            let recorder = self.environment.recorder.clone();
            let regions = choose_regions(u64::from(index) / LOAD_CLIENT_COUNT as u64);
            Some(self.spawn_future(client, async move {
                session.sleep(delay).await;
                let (session, start_time) =
                    (session.with_timeout(REQUEST_TIMEOUT), recorder.now.get());
                let result = Box::pin(kind.send_request(session, regions, index as usize)).await;
                LoadRecord { kind, start_time, latency: recorder.now.get() - start_time, result }
            }))
        };
        (0..(duration * rate).as_secs() as u32).filter_map(start_request).collect()
    }

    /// Lets time pass until every request has ended.
    pub(crate) fn finish_load(
        &mut self,
        requests: impl IntoIterator<Item = Pending<LoadRecord>>,
    ) -> Vec<LoadRecord> {
        requests.into_iter().filter_map(|request| self.wait_for_task(request)).collect()
    }
}
