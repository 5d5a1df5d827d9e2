//! A model of the stores and the placement service. All replicas share one copy of the data.

use std::collections::{BTreeMap, VecDeque};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use torpor_proto::placement::{
    Decision, DecisionIntent, DecisionRequest, NodeInfo, NodeRole, PlacementRequest,
    PlacementResponse, Topology,
};
use torpor_proto::read::{Consistency, ReadRequest, ReadResponse, ReadTarget, Row};
use torpor_proto::region::{Peer, RegionDescriptor, ReplicaStatus};
use torpor_proto::request::{RegionOperation, RegionRequest, Reply, Response};
use torpor_proto::route_page::RoutePage;
use torpor_proto::timeline::TimelineStatus;
use torpor_proto::txn::{
    AttemptId, CommittedWrite, Expected, LockRequest, LockResponse, Outcome, Txn,
};
use torpor_proto::{
    ClusterId, Epoch, Error, Key, KeyRange, LogIndex, MonotonicTime, NodeId, RegionId, ReplicaId,
    Term, Timestamp, TxnId,
};

use super::feed::FeedModel;
use super::make_key;

pub const STORES: [u32; 6] = [1, 2, 3, 4, 5, 6];
const MEMBERS: [u32; 3] = [7, 8, 9];

/// What happens to one request for a commit decision.
#[derive(Clone, Copy)]
pub enum DecisionFault {
    Abort,
    LoseRequest,
    LoseReply,
    /// The leaders have resolved the committed attempt, and its record has been collected.
    Expire,
}

pub struct Model {
    pub now: MonotonicTime,
    pub rng: SmallRng,
    /// In key order. The first voter leads.
    pub regions: Vec<RegionDescriptor>,
    /// What the placement members answer, until `publish_routes`.
    directory: Vec<RegionDescriptor>,
    next_region_id: u64,
    last_ts: Timestamp,
    pub writes: Vec<CommittedWrite>,
    /// The most rows in one read response.
    pub max_response_rows: usize,
    /// This store refuses every request for a lock.
    pub overloaded_store: Option<NodeId>,
    /// Every commit is refused, as if this key had too many waiters.
    pub contended_key: Option<Key>,
    /// This region refuses every lock, as if an older transaction held its keys.
    pub busy_region: Option<RegionId>,
    pub locks: Vec<(RegionId, LockRequest)>,
    pub retry_records: BTreeMap<TxnId, Outcome>,
    pub decision_faults: VecDeque<DecisionFault>,
    pub decisions: BTreeMap<AttemptId, Decision>,
    pub finalized: Vec<AttemptId>,
    pub feed: FeedModel,
}

impl Model {
    pub fn new(seed: u64, region_count: usize) -> Self {
        let get_bound = |i| if i % region_count == 0 { Key::new() } else { make_key(10 * i) };
        let regions: Vec<_> = (0..region_count)
            .map(|index| RegionDescriptor {
                replica_move: None,
                id: RegionId(index as u64 + 1),
                epoch: Epoch(1),
                range: KeyRange::new(get_bound(index), get_bound(index + 1)),
                voters: (index..index + 3)
                    .map(|i| Peer {
                        replica: ReplicaId(STORES[i % 6]),
                        store: NodeId(STORES[i % 6]),
                    })
                    .collect(),
            })
            .collect();
        Self {
            now: MonotonicTime::default(),
            rng: SmallRng::seed_from_u64(seed),
            directory: regions.clone(),
            regions,
            next_region_id: region_count as u64 + 1,
            last_ts: Timestamp::ZERO,
            writes: Vec::new(),
            max_response_rows: usize::MAX,
            overloaded_store: None,
            contended_key: None,
            busy_region: None,
            locks: Vec::new(),
            retry_records: BTreeMap::new(),
            decision_faults: VecDeque::new(),
            decisions: BTreeMap::new(),
            finalized: Vec::new(),
            feed: FeedModel::default(),
        }
    }

    pub fn get_topology(&self) -> Topology {
        let nodes = STORES.into_iter().chain(MEMBERS).map(|id| NodeInfo {
            id: NodeId(id),
            role: if STORES.contains(&id) { NodeRole::Store } else { NodeRole::Placement },
            zone: ["c", "a", "b"][id as usize % 3].into(),
            addresses: Default::default(),
        });
        let region_count = self.directory.len() as u64;
        Topology { cluster: ClusterId(1), nodes: nodes.collect(), region_count }
    }

    pub fn get_unix_ms(&self) -> u64 {
        1_800_000_000_000 + self.now.0 / 1000
    }

    pub fn issue_timestamp(&mut self) -> Timestamp {
        self.last_ts = self.last_ts.next().max(Timestamp::from_physical_ms(self.get_unix_ms()));
        self.last_ts
    }

    /// Moves the leadership of every region that `store` leads to its next voter.
    pub fn replace_leader(&mut self, store: NodeId) {
        let regions = self.regions.iter_mut().filter(|region| region.voters[0].store == store);
        regions.for_each(|region| region.voters.rotate_left(1));
    }

    /// Splits, merges or moves a region that holds one of the first `key_count` keys.
    pub fn change_random_region(&mut self, key_count: usize) {
        let key = make_key(self.rng.random_range(0..key_count));
        let index = self.regions.partition_point(|region| region.range.start <= key) - 1;
        match self.rng.random_range(0..3) {
            0 if self.regions[index].range.start < key => {
                let mut child = self.regions[index].clone();
                (child.id, child.range.start) = (RegionId(self.next_region_id), key.clone());
                self.next_region_id += 1;
                child.epoch.0 += 1;
                self.regions[index].range.end = key;
                self.regions.insert(index + 1, child);
            }
            1 if index + 1 < self.regions.len() => {
                let end = self.regions[index + 1].range.end.clone();
                let start = self.regions[index].range.start.clone();
                let source = self.regions.remove(index + self.rng.random_range(0..2));
                self.regions[index].epoch = self.regions[index].epoch.max(source.epoch);
                self.regions[index].range = KeyRange::new(start, end);
            }
            _ => {
                let peer = &mut self.regions[index].voters[self.rng.random_range(0..3)];
                peer.store = NodeId((peer.store.0 + 2) % 6 + 1);
            }
        }
        self.regions[index].epoch.0 += 1;
    }

    /// Moves every replica of stores 1 to 3 to the other store of its zone.
    pub fn evacuate_first_stores(&mut self) {
        for region in &mut self.regions {
            region.voters.iter_mut().for_each(|peer| peer.store.0 = (peer.store.0 - 1) % 3 + 4);
            region.epoch.0 += 1;
        }
        self.publish_routes();
    }

    pub fn publish_routes(&mut self) {
        self.directory = self.regions.clone();
    }

    pub fn serve_placement(&self, request: PlacementRequest) -> Reply {
        let find_routes = |range: KeyRange| {
            self.directory.iter().filter(move |region| region.range.overlaps(&range)).cloned()
        };
        let response = match request {
            PlacementRequest::GetTopologyAbove(NodeId(0)) => {
                PlacementResponse::Topology(self.get_topology())
            }
            PlacementRequest::GetTopologyAbove(_) => PlacementResponse::Done,
            PlacementRequest::CheckHistory(position) if position.timestamp > self.last_ts => {
                return Err(Error::InvalidArgument("the timestamp is in the future".into()));
            }
            PlacementRequest::CheckHistory(_) | PlacementRequest::RaiseBound(_) => {
                let status = TimelineStatus { current_ts: self.last_ts, ..Default::default() };
                PlacementResponse::Timeline(status)
            }
            PlacementRequest::GetTopology => PlacementResponse::Topology(self.get_topology()),
            PlacementRequest::GetRoutes { range, limit } => {
                let limit = (limit as usize).min(self.max_response_rows);
                PlacementResponse::Regions(find_routes(range).take(limit).collect())
            }
            PlacementRequest::GetRoutesOfRanges { ranges, limit } => {
                let mut regions = Vec::from_iter(ranges.into_iter().flat_map(find_routes));
                regions.dedup();
                regions.truncate((limit as usize).min(self.max_response_rows));
                PlacementResponse::Regions(regions)
            }
            PlacementRequest::GetRoutesAround(query) => {
                let (position, regions) = (query.get_position(), &self.directory);
                let count = regions.partition_point(|it| position.is_at_or_above(&it.range.start));
                let radius = (query.radius as usize).min(self.max_response_rows - 1);
                let indexes = count.saturating_sub(radius + 1)..regions.len().min(count + radius);
                let page = RoutePage::from_descriptors(&regions[indexes])?;
                PlacementResponse::Routes(page.select_regions(&query).unwrap())
            }
            PlacementRequest::GetRouteIndex => {
                let regions = self.directory.iter().step_by(128).skip(1);
                PlacementResponse::RouteIndex(regions.map(|it| it.range.start.clone()).collect())
            }
            request => panic!("the model does not serve {request:?}"),
        };
        Ok(Response::Placement(response.into()))
    }

    pub fn locate_keys(&self, store: NodeId, keys: &[Key]) -> Response {
        let count_starts = |key| self.regions.partition_point(|it| it.range.start <= key);
        let regions = keys.iter().map(|key| &self.regions[count_starts(key) - 1]);
        let regions = regions.filter(|region| region.find_peer(store).is_some());
        Response::Placement(PlacementResponse::Regions(regions.cloned().collect()).into())
    }

    /// Moves the first replica of a region to `store`, and publishes that.
    pub fn move_replica(&mut self, region_index: usize, store: NodeId) {
        let region = &mut self.regions[region_index];
        (region.voters[0].store, region.epoch) = (store, Epoch(region.epoch.0 + 1));
        self.publish_routes();
    }

    pub fn find_replica(&self, store: NodeId, region: RegionId) -> Option<&RegionDescriptor> {
        self.regions.iter().find(|other| other.id == region && other.find_peer(store).is_some())
    }

    pub fn serve_region(&mut self, store: NodeId, request: RegionRequest) -> Reply {
        let RegionRequest { region, operation, .. } = request;
        let descriptor = self.find_replica(store, region).ok_or(Error::StaleRoute(region))?;
        let (range, leader) = (&descriptor.range, descriptor.voters[0].store);
        match operation {
            RegionOperation::AdmitCoordination { .. } => panic!("the mock has no admission"),
            RegionOperation::DescribeSurvivor => panic!("the mock has no disaster recovery"),
            RegionOperation::Checksum(_) => panic!("the mock has no checksums"),
            RegionOperation::Reserve(request)
                if request.keys.iter().all(|key| range.contains(key)) =>
            {
                let (target, consistency) =
                    (ReadTarget::Keys(request.keys), Consistency::FreshSnapshot);
                Ok(Response::Read(self.serve_read(store, ReadRequest { target, consistency })))
            }
            RegionOperation::Reserve(_) => Err(Error::StaleRoute(region)),
            RegionOperation::Release(_) => Ok(Response::Done),
            RegionOperation::MeasureHistory(_) => panic!("the mock has no named feeds"),
            RegionOperation::Read(read) if read.target.is_within(range) => {
                Ok(Response::Read(self.serve_read(store, read)))
            }
            RegionOperation::Read(_) => Err(Error::StaleRoute(region)),
            RegionOperation::GetReplicaStatus => Ok(Response::Replica(Box::new(ReplicaStatus {
                store,
                term: Term(1),
                leader: Some(leader),
                is_hibernated: true,
                applied_index: LogIndex(1),
                resolved_ts: self.last_ts,
                lock_count: 0,
                blocker: None,
            }))),
            _ if store != leader => Err(Error::NotLeader { region, leader: Some(leader) }),
            RegionOperation::Commit(_) | RegionOperation::Lock(_)
                if self.overloaded_store == Some(store) =>
            {
                Err(Error::Overloaded("too many pending requests".into()))
            }
            RegionOperation::Commit(_) if let Some(key) = &self.contended_key => {
                Err(Error::Contended(key.clone()))
            }
            RegionOperation::Lock(_) if self.busy_region == Some(region) => {
                Err(Error::Busy(region))
            }
            RegionOperation::Commit(txn) if txn.is_within(range) => {
                Ok(Response::Outcome(self.commit_txn(*txn)))
            }
            RegionOperation::Lock(lock) if lock.part.is_within(range) => {
                Ok(Response::Lock(self.lock_part(region, *lock)))
            }
            RegionOperation::Commit(_) | RegionOperation::Lock(_) => Err(Error::StaleRoute(region)),
            RegionOperation::Resolve { attempt, commit_ts, .. } => {
                self.resolve_locks(attempt, commit_ts, Some(region));
                Ok(Response::Done)
            }
            RegionOperation::CommitTable(_) => unreachable!("no test commits a table"),
            RegionOperation::FindOutcome { query, .. } => Ok(self
                .retry_records
                .get(&query.0.id)
                .cloned()
                .map_or(Response::Done, Response::Outcome)),
            RegionOperation::RecordOutcome(it) => Ok(Response::Outcome(
                self.retry_records.entry(it.key.id).or_insert(it.outcome.unwrap()).clone(),
            )),
        }
    }

    pub fn get_rows(&self, read_ts: Timestamp) -> BTreeMap<Key, Row> {
        let mut rows = BTreeMap::new();
        for write in self.writes.iter().filter(|write| write.commit_ts <= read_ts) {
            for mutation in &write.mutations {
                let (key, commit_ts) = (mutation.key().clone(), write.commit_ts);
                match mutation.value().cloned() {
                    Some(value) => {
                        rows.insert(key.clone(), Row { key, value, commit_ts, expires_at_ms: None })
                    }
                    None => rows.remove(&key),
                };
            }
        }
        rows
    }

    fn serve_read(&mut self, store: NodeId, read: ReadRequest) -> ReadResponse {
        let read_ts = match read.consistency {
            Consistency::At(read_ts) => read_ts,
            _ => self.issue_timestamp(),
        };
        let rows = self.get_rows(read_ts).into_values();
        let mut rows: Vec<_> = rows.filter(|row| read.target.contains(&row.key)).collect();
        let mut limit = self.max_response_rows;
        if let ReadTarget::Scan { is_reverse, row_limit, .. } = read.target {
            limit = limit.min(row_limit as usize);
            if is_reverse {
                rows.reverse();
            }
        }
        rows.truncate(limit);
        let last_covered_key = rows.get(limit - 1).map(|row| row.key.clone());
        let read_ts = Some(read_ts).filter(|_| read.consistency != Consistency::Fresh);
        ReadResponse { rows: rows.into(), last_covered_key, read_ts, store }
    }

    fn find_refusal(&self, txn: &Txn) -> Option<Outcome> {
        let rows =
            if txn.conditions.is_empty() { BTreeMap::new() } else { self.get_rows(Timestamp::MAX) };
        for (condition_index, condition) in (0..).zip(&txn.conditions) {
            let actual = rows.get(&condition.key).map(|row| (row.value.clone(), row.commit_ts));
            let value =
                actual.clone().map_or(Expected::Absent, |(value, _)| Expected::Value(value));
            if condition.expected != value {
                return Some(Outcome::ConditionFailed { condition_index, actual });
            }
        }
        let later_writes = self.writes.iter().filter(|w| w.commit_ts > txn.read_set.read_ts);
        let mut keys = later_writes.flat_map(|write| &write.mutations).map(|m| m.key());
        let is_read = |key: &Key| txn.read_set.spans.iter().any(|span| span.contains(key));
        keys.any(is_read).then_some(Outcome::Conflict)
    }

    fn commit_txn(&mut self, txn: Txn) -> Outcome {
        let id = txn.header.id;
        let outcome = self.retry_records.get(&id).cloned().or_else(|| self.find_refusal(&txn));
        let outcome = outcome.unwrap_or_else(|| {
            let commit_ts = self.issue_timestamp();
            self.apply_txn(txn, commit_ts);
            Outcome::Committed(commit_ts)
        });
        self.retry_records.entry(id).or_insert(outcome).clone()
    }

    pub fn apply_txn(&mut self, Txn { header, mutations, .. }: Txn, commit_ts: Timestamp) {
        self.writes.push(CommittedWrite::new(commit_ts, header, mutations));
    }

    /// The model's locks block nothing, so a test runs no conflicting transactions at one time.
    fn lock_part(&mut self, region: RegionId, lock: LockRequest) -> LockResponse {
        let record = self.retry_records.get(&lock.part.header.id);
        if let Some(outcome) = record.filter(|_| lock.anchor_key.is_some()) {
            return LockResponse::Finished(outcome.clone());
        }
        if let Some(outcome) = self.find_refusal(&lock.part) {
            return LockResponse::Refused(outcome);
        }
        if !self.locks.contains(&(region, lock.clone())) {
            self.locks.push((region, lock));
        }
        LockResponse::Locked
    }

    fn resolve_locks(
        &mut self,
        attempt: AttemptId,
        commit_ts: Option<Timestamp>,
        region: Option<RegionId>,
    ) {
        let is_resolved = |(lock_region, lock): &mut (RegionId, LockRequest)| {
            lock.attempt == attempt && region.is_none_or(|region| region == *lock_region)
        };
        for (_, lock) in self.locks.extract_if(.., is_resolved).collect::<Vec<_>>() {
            assert_eq!(
                commit_ts,
                self.get_commit_ts(attempt),
                "a resolution contradicts the decision"
            );
            let Some(commit_ts) = commit_ts else { continue };
            if lock.anchor_key.is_some() {
                self.retry_records.insert(lock.part.header.id, Outcome::Committed(commit_ts));
            }
            self.apply_txn(lock.part, commit_ts);
        }
    }

    fn get_commit_ts(&self, attempt: AttemptId) -> Option<Timestamp> {
        match self.decisions.get(&attempt) {
            Some(Decision::Committed(commit_ts)) => Some(*commit_ts),
            _ => None,
        }
    }

    pub fn decide(
        &mut self,
        DecisionRequest { attempt, intent }: DecisionRequest,
    ) -> Option<Decision> {
        if intent == DecisionIntent::Renew {
            return Some(Decision::Undecided { as_of: self.issue_timestamp() });
        }
        if intent == DecisionIntent::Abort {
            return Some(*self.decisions.entry(attempt).or_insert(Decision::Aborted));
        }
        let fault = self.decision_faults.pop_front();
        let decision = match fault {
            Some(DecisionFault::LoseRequest) => return None,
            Some(DecisionFault::Abort) => Decision::Aborted,
            Some(DecisionFault::Expire) => {
                self.resolve_locks(attempt, self.get_commit_ts(attempt), None);
                return Some(Decision::Expired);
            }
            Some(DecisionFault::LoseReply) | None => Decision::Committed(self.issue_timestamp()),
        };
        let decision = *self.decisions.entry(attempt).or_insert(decision);
        Some(decision).filter(|_| !matches!(fault, Some(DecisionFault::LoseReply)))
    }

    /// Removes the locks of aborted attempts, as a leader does when it queries an old lock.
    pub fn remove_aborted_locks(&mut self) {
        let decisions = &self.decisions;
        self.locks.retain(|(_, lock)| decisions.get(&lock.attempt) != Some(&Decision::Aborted));
    }

    pub fn finalize(&mut self, attempt: AttemptId) {
        assert!(self.locks.iter().all(|(_, lock)| lock.attempt != attempt), "a lock remains");
        self.finalized.push(attempt);
    }
}
