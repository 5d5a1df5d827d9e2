//! Stores that execute the scheduler's commands and report the results, late and out of order.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use torpor_placement::{MEMBER_IDS, Tuning};
use torpor_proto::audit::{CopysetAudit, ReplicaAudit};
use torpor_proto::operator::{OperatorRequest, OperatorResponse, Progress};
use torpor_proto::placement::{
    BatchId, DiskSpace, FromPlacement, GcSafePoint, NodeAddresses, PULL_REPORT_INTERVAL,
    PlacementRequest, PlacementResponse, RegionReport, RegionStatistics, ReplicaLoad, StoreReport,
    ToPlacement,
};
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::region::{
    MovePhase, Peer, RegionAction, RegionCommand, RegionDescriptor, ReplicaMove,
};
use torpor_proto::version::VersionRange;
use torpor_proto::{
    Epoch, Error, Key, KeyRange, MonotonicTime, NodeId, RegionId, ReplicaId, Timestamp,
};

use crate::cluster::Cluster;
use crate::directory::create_regions;

const TICK_MS: u64 = 20;
const REPORT_RETRY_INTERVAL: Duration = Duration::from_millis(300);
/// With the two later phases, a move of a small region takes 0.4 s.
const LEARNING_DURATION: Duration = Duration::from_millis(360);
const SNAPSHOT_BYTES_PER_MS: u64 = 50_000;

pub fn make_key(index: u64) -> Key {
    format!("key/{index:012}").into()
}

pub struct MockRegion {
    pub descriptor: RegionDescriptor,
    pub size_bytes: u64,
    pub write_rate: u32,
    pub entry_cost: u32,
    /// By zone index.
    pub read_cost_rates: [u32; 3],
}

impl MockRegion {
    pub fn get_write_cost_rate(&self) -> u32 {
        self.write_rate * self.entry_cost
    }
}

#[derive(Default)]
pub struct MockStore {
    pub zone_index: usize,
    pub is_down: bool,
    pub report: StoreReport,
    pub missing_voter_count: u64,
    /// Its learners never catch up, and no report shows why.
    pub ignores_snapshots: bool,
    /// If set, the store reports the size of its replicas as its disk use.
    pub capacity_bytes: Option<u64>,
    pub gc_safe_point: GcSafePoint,
    pub range_safe_points: RangeSafePoints,
    /// Each with the time from which it may be sent.
    queue: Vec<(MonotonicTime, RegionReport)>,
    batch: Option<(BatchId, MonotonicTime, Vec<RegionReport>)>,
}

pub struct MockCluster {
    pub cluster: Cluster,
    pub stores: BTreeMap<NodeId, MockStore>,
    /// The committed state of every region.
    pub regions: BTreeMap<RegionId, MockRegion>,
    pub max_report_delay_ms: u64,
    pub rollback_probability: f64,
    pub command_count: u64,
    pub moved_replica_count: u64,
    pub moved_bytes: u64,
    pub changed_at: MonotonicTime,
    /// The pairs of stores that do not reach each other.
    pub cut_links: BTreeSet<(NodeId, NodeId)>,
    /// The regions with a move, and when its phase can end.
    pub moves: BTreeMap<RegionId, MonotonicTime>,
    split_commands: BTreeMap<RegionId, RegionCommand>,
    tick_count: u64,
}

impl MockCluster {
    pub fn start_without_regions(seed: u64, tuning: Tuning, stores_per_zone: usize) -> Self {
        let mut mock = Self {
            cluster: Cluster::start(seed, tuning),
            stores: BTreeMap::new(),
            regions: BTreeMap::new(),
            max_report_delay_ms: 40,
            rollback_probability: 0.0,
            command_count: 0,
            moved_replica_count: 0,
            moved_bytes: 0,
            changed_at: MonotonicTime(0),
            cut_links: BTreeSet::new(),
            moves: BTreeMap::new(),
            split_commands: BTreeMap::new(),
            tick_count: 0,
        };
        mock.add_stores(stores_per_zone);
        mock
    }

    /// Region `i` starts at `make_key(1000 * i)`.
    pub fn start(seed: u64, tuning: Tuning, stores_per_zone: usize, region_count: u64) -> Self {
        let mut mock = Self::start_without_regions(seed, tuning, stores_per_zone);
        create_regions(
            &mut mock.cluster,
            &Vec::from_iter((1..region_count).map(|index| make_key(1000 * index))),
        );
        mock.cluster.run_for_ms(100);
        for descriptor in mock.list_routes(MEMBER_IDS[0]) {
            mock.regions.insert(
                descriptor.id,
                MockRegion {
                    descriptor,
                    size_bytes: 0,
                    write_rate: 0,
                    entry_cost: 30,
                    read_cost_rates: [0; 3],
                },
            );
        }
        mock.run_for_seconds(3);
        mock
    }

    pub fn join_store(
        &mut self,
        token: u64,
        zone_index: usize,
        peer: &str,
        replaces: Option<NodeId>,
    ) -> Result<PlacementResponse, Error> {
        let addresses = NodeAddresses { peer: peer.into(), ..Default::default() };
        let zone = format!("zone-{}", zone_index + 1);
        let response = self.send_request(PlacementRequest::Join {
            token,
            zone,
            addresses,
            replaces,
            versions: VersionRange::SUPPORTED,
        })?;
        if let PlacementResponse::Joined { store, .. } = response {
            self.stores.entry(store).or_default().zone_index = zone_index;
        }
        Ok(response)
    }

    /// Repeats the request as a joining store does, for longer than an audit takes.
    pub fn replace_store(
        &mut self,
        token: u64,
        zone_index: usize,
        peer: &str,
        replaces: Option<NodeId>,
    ) -> Result<PlacementResponse, Error> {
        self.join_store(token, zone_index, peer, replaces).or_else(|_| {
            self.run_for_ms(400);
            self.join_store(token, zone_index, peer, replaces)
        })
    }

    /// The store with ID `n` has the token `n` and the peer address `store-n`.
    pub fn add_stores(&mut self, count_per_zone: usize) {
        for index in 0..3 * count_per_zone {
            let id = self.stores.len() as u64 + 4;
            self.join_store(id, index % 3, &format!("store-{id}"), None).unwrap();
        }
    }

    pub fn get_store(&mut self, id: u32) -> &mut MockStore {
        self.stores.get_mut(&NodeId(id)).unwrap()
    }

    pub fn cut_store(&mut self, store: u32, others: &[u32]) {
        let links = others.iter().flat_map(|other| [(store, *other), (*other, store)]);
        self.cut_links.extend(links.map(|(from, to)| (NodeId(from), NodeId(to))));
    }

    pub fn find_region(&self, key: &[u8]) -> &MockRegion {
        self.regions.values().find(|region| region.descriptor.range.contains(key)).unwrap()
    }

    pub fn count_replicas(&self, store: u32) -> usize {
        self.regions.values().filter(|it| it.descriptor.find_peer(NodeId(store)).is_some()).count()
    }

    pub fn send_request(&mut self, request: PlacementRequest) -> Result<PlacementResponse, Error> {
        let member = self.cluster.get_roles()[1];
        self.cluster.send_request(member, request)
    }

    pub fn send_operator_request(
        &mut self,
        request: OperatorRequest,
    ) -> Result<OperatorResponse, Error> {
        loop {
            match self.send_request(PlacementRequest::Operate(request.clone()))? {
                PlacementResponse::Operator(OperatorResponse::Pending) => self.run_for_ms(TICK_MS),
                PlacementResponse::Operator(response) => return Ok(response),
                other => panic!("unexpected response {other:?}"),
            }
        }
    }

    /// Repeats a drain or a removal until it has begun.
    pub fn begin_request(&mut self, request: OperatorRequest) {
        for _ in 0..100 {
            self.run_tick();
            let response = self.send_operator_request(request.clone()).unwrap();
            if !format!("{response:?}").contains("has not begun") {
                return;
            }
        }
        panic!("{request:?} did not begin");
    }

    /// Repeats `request` until its progress is complete.
    pub fn complete_request(&mut self, request: OperatorRequest) -> Progress {
        for _ in 0..3000 {
            match self.send_operator_request(request.clone()) {
                Ok(OperatorResponse::Progress(progress)) if progress.remaining_count == 0 => {
                    return progress;
                }
                Ok(OperatorResponse::Progress(_)) | Err(Error::Unavailable(_)) => {
                    self.run_for_ms(200)
                }
                other => panic!("{request:?} gave {other:?}"),
            }
        }
        panic!("{request:?} did not complete");
    }

    pub fn list_routes(&mut self, member: NodeId) -> Vec<RegionDescriptor> {
        let (mut routes, mut range) = (Vec::new(), KeyRange::default());
        while routes.is_empty() || !range.start.is_empty() {
            let request = PlacementRequest::GetRoutes { range: range.clone(), limit: u32::MAX };
            let Ok(PlacementResponse::Regions(page)) = self.cluster.send_request(member, request)
            else {
                panic!("member {member} has no routes")
            };
            range.start = page[page.len() - 1].range.end.clone();
            routes.extend(page);
        }
        routes
    }

    pub fn assert_directory_is_current(&mut self) {
        let mut expected = Vec::from_iter(self.regions.values().map(|it| it.descriptor.clone()));
        expected.sort_by(|a, b| a.range.start.cmp(&b.range.start));
        for member in self.cluster.get_roles() {
            assert!(self.list_routes(member) == expected, "member {member} has other routes");
        }
    }

    /// The region's leader reports these statistics.
    pub fn set_statistics(
        &mut self,
        id: RegionId,
        size_bytes: u64,
        write_rate: u32,
        split_key: Option<Key>,
    ) {
        let region = self.regions.get_mut(&id).unwrap();
        (region.size_bytes, region.write_rate) = (size_bytes, write_rate);
        let descriptor = region.descriptor.clone();
        if let Some(leader) = self.find_leader(&descriptor) {
            self.queue_report(
                leader,
                descriptor,
                Some(RegionStatistics { size_bytes, write_rate, split_key }),
            );
        }
    }

    pub fn run_for_seconds(&mut self, seconds: u64) {
        self.run_for_ms(1000 * seconds);
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        (0..duration_ms / TICK_MS).for_each(|_| self.run_tick());
    }

    /// Runs until no region has changed for 10 s, and returns the time until the last change.
    pub fn run_until_idle(&mut self) -> Duration {
        let started_at = self.cluster.now;
        while self.cluster.now - self.changed_at.max(started_at) < Duration::from_secs(10) {
            assert!(
                self.cluster.now - started_at < Duration::from_secs(3600),
                "scheduling never ends"
            );
            self.run_tick();
        }
        self.changed_at - started_at
    }

    fn run_tick(&mut self) {
        self.tick_count += 1;
        self.cluster.run_for_ms(TICK_MS);
        for (store, message) in std::mem::take(&mut self.cluster.store_messages) {
            self.handle_message(store, message);
        }
        let due_moves = self.moves.iter().filter(|(_, time)| self.cluster.now >= **time);
        Vec::from_iter(due_moves.map(|(id, _)| *id))
            .into_iter()
            .for_each(|id| self.continue_move(id));
        if self.tick_count.is_multiple_of(PULL_REPORT_INTERVAL.as_millis() as u64 / TICK_MS) {
            self.queue_pull_reports();
        }
        if self.tick_count.is_multiple_of(5000 / TICK_MS) {
            let hot_regions = self.regions.iter().filter(|(_, region)| region.write_rate > 0);
            for (id, size_bytes, write_rate) in
                Vec::from_iter(hot_regions.map(|(id, it)| (*id, it.size_bytes, it.write_rate)))
            {
                self.set_statistics(id, size_bytes, write_rate, None);
            }
            self.queue_load_reports();
        }
        let now = self.cluster.now;
        for (&id, store) in self.stores.iter_mut().filter(|(_, store)| !store.is_down) {
            if (self.tick_count + u64::from(id.0)).is_multiple_of(1000 / TICK_MS) {
                let voters = self.regions.values().flat_map(|it| &it.descriptor.voters);
                store.report.voter_count = voters.filter(|voter| voter.store == id).count() as u64
                    - store.missing_voter_count;
                let cut_stores =
                    self.cut_links.iter().filter(|link| link.0 == id).map(|link| link.1);
                let mut silent_neighbors = cut_stores.filter(|other| {
                    let mut descriptors = self.regions.values().map(|it| &it.descriptor);
                    descriptors.any(|it| {
                        it.voters.iter().any(|voter| voter.store == id)
                            && it.find_peer(*other).is_some()
                    })
                });
                store.report.silent_neighbors = std::array::from_fn(|_| silent_neighbors.next());
                if let Some(capacity_bytes) = store.capacity_bytes {
                    let regions =
                        self.regions.values().filter(|it| it.descriptor.find_peer(id).is_some());
                    let used_bytes = regions.map(|region| region.size_bytes).sum();
                    let free_bytes =
                        capacity_bytes.checked_sub(used_bytes).expect("no move overfills a disk");
                    store.report.disk_space = Some(DiskSpace { used_bytes, free_bytes });
                }
                for member in MEMBER_IDS {
                    self.cluster.send_store_message(
                        id,
                        member,
                        ToPlacement::Report(store.report.into()),
                    );
                }
            }
            if store.batch.is_none() {
                let due = store.queue.extract_if(.., |(time, _)| now >= *time).take(512);
                let reports = Vec::from_iter(due.map(|(_, report)| report));
                let batch_id = BatchId { incarnation: 1, sequence: self.tick_count };
                store.batch = (!reports.is_empty()).then_some((batch_id, now, reports));
            }
            if let Some((batch_id, send_at, reports)) =
                store.batch.as_mut().filter(|it| now >= it.1)
            {
                *send_at = now + REPORT_RETRY_INTERVAL;
                let member = *MEMBER_IDS.choose(&mut self.cluster.rng).unwrap();
                let message = ToPlacement::Regions { id: *batch_id, reports: reports.clone() };
                self.cluster.send_store_message(id, member, message);
            }
        }
    }

    fn handle_message(&mut self, to: NodeId, message: FromPlacement) {
        let store = self.stores.get_mut(&to).unwrap();
        match message {
            FromPlacement::Commands(commands, _) => {
                commands.into_iter().for_each(|it| self.handle_command(to, it))
            }
            FromPlacement::ClusterVersion(version) => {
                store.report.version.stored = store.report.version.stored.merge(version)
            }
            FromPlacement::AuditRequest => self.send_audit(to),
            FromPlacement::HoldingFeed(_) => {}
            FromPlacement::RangeSafePoints(points) => {
                store.range_safe_points = store.range_safe_points.merge(&points)
            }
            FromPlacement::GcSafePoint(point) => {
                store.gc_safe_point = store.gc_safe_point.merge(point)
            }
            FromPlacement::Regions { id, is_removed } => {
                let Some((_, _, reports)) = store.batch.take_if(|batch| batch.0 == id) else {
                    return;
                };
                assert_eq!(reports.len(), is_removed.len());
                for (report, is_removed) in reports.into_iter().zip(is_removed) {
                    let region = self.regions.get(&report.descriptor.id);
                    let is_live =
                        region.is_some_and(|it| it.descriptor.find_store(report.replica).is_some());
                    assert!(!(is_removed && is_live), "the replica of {report:?} is live");
                }
            }
            other => panic!("unexpected message {other:?}"),
        }
    }

    /// The replicas of a running mock store are always current.
    fn send_audit(&mut self, store: NodeId) {
        if self.stores[&store].is_down {
            return;
        }
        let resolved_ts = Timestamp::MAX;
        let mut audit = ReplicaAudit { synced_ts: resolved_ts, ..Default::default() };
        let replica =
            CopysetAudit { replica_count: 1, resolved_ts, acknowledged_ts: [resolved_ts; 3] };
        for region in self.regions.values() {
            let mut copyset = std::array::from_fn(|index| region.descriptor.voters[index].store);
            copyset.sort_unstable();
            if copyset.contains(&store) {
                audit.add_replicas(copyset, replica);
            }
        }
        for member in MEMBER_IDS {
            self.cluster.send_store_message(store, member, ToPlacement::Audit(audit.clone()));
        }
    }

    fn handle_command(&mut self, store: NodeId, command: RegionCommand) {
        if command.action == RegionAction::AnnounceMove {
            return;
        }
        self.command_count += 1;
        if let RegionAction::Split { child, .. } = command.action {
            assert_eq!(*self.split_commands.entry(child).or_insert(command.clone()), command);
        }
        let Some(mut descriptor) =
            self.regions.get(&command.region).map(|it| it.descriptor.clone())
        else {
            return;
        };
        if descriptor.epoch != command.epoch
            || self.find_leader(&descriptor).is_none_or(|it| it.store != store)
        {
            return;
        }
        match (command.action, descriptor.replica_move.take().map(|change| change.phase)) {
            (RegionAction::CancelMove, Some(MovePhase::Learning)) => {
                _ = self.moves.remove(&descriptor.id)
            }
            (_, Some(_)) | (RegionAction::CancelMove | RegionAction::AnnounceMove, None) => return,
            (RegionAction::Split { key, child }, None) => {
                return self.split_region(descriptor, key, child);
            }
            (RegionAction::Merge { source }, None) => {
                return self.merge_regions(descriptor, *source);
            }
            (RegionAction::Recover { .. }, None) => panic!("the mock has no disaster recovery"),
            (RegionAction::PreferLeader(leader), None) => {
                let index =
                    descriptor.voters.iter().position(|voter| voter.store == leader).unwrap();
                descriptor.voters.swap(0, index);
            }
            (RegionAction::Move { from, to }, None) => {
                assert!(from != to && self.stores[&from].zone_index == self.stores[&to].zone_index);
                let from = descriptor.find_peer(from).unwrap();
                let to = Peer { replica: ReplicaId(descriptor.epoch.0 + 3), store: to };
                descriptor.replica_move =
                    Some(Box::new(ReplicaMove { from, to, phase: MovePhase::Learning }));
                let transfer_ms = self.regions[&descriptor.id].size_bytes / SNAPSHOT_BYTES_PER_MS;
                self.moves.insert(
                    descriptor.id,
                    self.cluster.now + LEARNING_DURATION + Duration::from_millis(transfer_ms),
                );
            }
        }
        self.commit_next_epoch(descriptor);
    }

    fn split_region(&mut self, mut parent: RegionDescriptor, key: Key, child: RegionId) {
        assert!(key > parent.range.start && parent.range.ends_after(&key));
        let region = self.regions.get_mut(&parent.id).unwrap();
        (region.size_bytes, region.write_rate) = (region.size_bytes / 2, region.write_rate / 2);
        let range = KeyRange::new(key.clone(), std::mem::replace(&mut parent.range.end, key));
        let descriptor = RegionDescriptor { id: child, range, ..parent.clone() };
        let child_region = MockRegion { descriptor: descriptor.clone(), ..*region };
        assert!(self.regions.insert(child, child_region).is_none(), "region {child} exists");
        self.commit_next_epoch(parent);
        self.commit_next_epoch(descriptor);
    }

    fn merge_regions(&mut self, mut target: RegionDescriptor, source: RegionDescriptor) {
        let get_stores =
            |it: &RegionDescriptor| BTreeSet::from_iter(it.list_peers().map(|peer| peer.store));
        assert!(
            target.range.end == source.range.start && get_stores(&target) == get_stores(&source)
        );
        if self.regions.get(&source.id).is_none_or(|region| region.descriptor != source) {
            return;
        }
        if self.cluster.rng.random_bool(self.rollback_probability) {
            return self.commit_next_epoch(source);
        }
        self.regions.get_mut(&target.id).unwrap().size_bytes +=
            self.regions.remove(&source.id).unwrap().size_bytes;
        (target.epoch, target.range.end) = (target.epoch.max(source.epoch), source.range.end);
        self.commit_next_epoch(target);
    }

    fn continue_move(&mut self, id: RegionId) {
        let mut descriptor = self.regions[&id].descriptor.clone();
        let Some(leader) = self.find_leader(&descriptor) else { return };
        let change = descriptor.replica_move.as_mut().unwrap();
        let target = &self.stores[&change.to.store];
        let is_cut = self.cut_links.contains(&(leader.store, change.to.store));
        match change.phase {
            MovePhase::Learning if target.is_down || target.ignores_snapshots || is_cut => return,
            MovePhase::Learning => change.phase = MovePhase::Joint,
            MovePhase::Joint => {
                change.phase = MovePhase::Leaving;
                *descriptor.voters.iter_mut().find(|voter| **voter == change.from).unwrap() =
                    change.to;
            }
            MovePhase::Leaving => {
                descriptor.replica_move = None;
                self.moves.remove(&id);
                self.moved_replica_count += 1;
                self.moved_bytes += self.regions[&id].size_bytes;
            }
        }
        self.commit_next_epoch(descriptor);
    }

    fn commit_next_epoch(&mut self, mut descriptor: RegionDescriptor) {
        descriptor.epoch = Epoch(descriptor.epoch.0 + 1);
        self.changed_at = self.cluster.now;
        descriptor.list_peers().for_each(|peer| self.queue_report(peer, descriptor.clone(), None));
        let region = self.regions.get_mut(&descriptor.id).unwrap();
        region.descriptor = descriptor;
    }

    fn queue_report(
        &mut self,
        peer: Peer,
        descriptor: RegionDescriptor,
        statistics: Option<RegionStatistics>,
    ) {
        let delay =
            Duration::from_millis(self.cluster.rng.random_range(0..=self.max_report_delay_ms));
        let report = RegionReport {
            descriptor,
            replica: peer.replica,
            statistics,
            load: None,
            is_retained: false,
        };
        self.stores.get_mut(&peer.store).unwrap().queue.push((self.cluster.now + delay, report));
    }

    fn queue_pull_reports(&mut self) {
        let transfers = self.moves.iter().filter(|(_, end_time)| self.cluster.now < **end_time);
        for id in Vec::from_iter(transfers.map(|(id, _)| *id)) {
            let descriptor = self.regions[&id].descriptor.clone();
            let learner = descriptor.replica_move.as_ref().unwrap().to;
            if !self.stores[&learner.store].ignores_snapshots {
                self.queue_report(learner, descriptor, None);
            }
        }
    }

    fn queue_load_reports(&mut self) {
        let regions = self.regions.values();
        for region in regions.filter(|it| it.write_rate > 0 || it.read_cost_rates != [0; 3]) {
            let leader = self.find_leader(&region.descriptor);
            for &voter in &region.descriptor.voters {
                let store = self.stores.get_mut(&voter.store).unwrap();
                let load = ReplicaLoad {
                    read_cost_rate: region.read_cost_rates[store.zone_index],
                    write_cost_rate: (leader == Some(voter)).then(|| region.get_write_cost_rate()),
                };
                let report = RegionReport {
                    descriptor: region.descriptor.clone(),
                    replica: voter.replica,
                    statistics: None,
                    load: Some(load),
                    is_retained: false,
                };
                store.queue.push((self.cluster.now, report));
            }
        }
    }

    /// Returns the first live voter that reaches another.
    fn find_leader(&self, descriptor: &RegionDescriptor) -> Option<Peer> {
        let live_voters =
            descriptor.voters.iter().copied().filter(|it| !self.stores[&it.store].is_down);
        live_voters.clone().find(|leader| {
            (live_voters.clone())
                .any(|it| it != *leader && !self.cut_links.contains(&(leader.store, it.store)))
        })
    }
}
