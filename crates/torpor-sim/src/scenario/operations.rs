//! Draws client operations over a few hot keys.

use std::time::Duration;

use torpor_proto::add::{Increment, format_counter};
use torpor_proto::expiry::Expiry;
use torpor_proto::region::RegionDescriptor;
use torpor_proto::txn::{Condition, Expected, Mutation, ReadSet};
use torpor_proto::{Error, Key, KeyRange, Timestamp};
use torpor_routing::{Freshness, Network, ReadOptions, Scan};

use super::Profile;
use crate::checker::expiry::MAX_AWAITED_TTL_MS;
use crate::cluster::Cluster;
use crate::config::get_key;
use crate::random::Random;
use crate::regions::get_voter_stores;
use crate::session::{Session, TxnDraft};

#[derive(Clone, Copy, Debug, strum::VariantArray)]
pub(super) enum OperationKind {
    Get,
    GetAtReplica,
    GetMany,
    Scan,
    PastRead,
    Put,
    WriteInOneRegion,
    WriteAcrossRegions,
    ConditionalWrite,
    ReadSetWrite,
    InteractiveInOneRegion,
    InteractiveAcrossRegions,
}

impl OperationKind {
    pub fn is_write(self) -> bool {
        !matches!(
            self,
            Self::Get | Self::GetAtReplica | Self::GetMany | Self::Scan | Self::PastRead
        )
    }
}

pub(super) enum Operation {
    Get(Key, ReadOptions),
    GetMany(Vec<Key>, ReadOptions),
    Scan(Scan, ReadOptions),
    /// Reads `read_keys`, and commits `mutations` if they still hold what was read.
    Commit {
        read_keys: Vec<Key>,
        guard: Guard,
        mutations: Vec<Mutation>,
        try_delays: Vec<Duration>,
    },
    Interactive {
        keys: Vec<Key>,
        scan: Option<Scan>,
        think_duration: Duration,
        mutations: Vec<Mutation>,
    },
}

/// How a commit depends on what it read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Guard {
    ValueConditions,
    TimestampConditions,
    ReadSet,
    /// The last key is the read set, and the others have value conditions.
    ReadSetAndConditions,
}

impl Operation {
    /// The session records the result. Under faults any operation may fail.
    pub async fn run<N: Network>(self, session: Session<N>) {
        let is_pinned = matches!(&self, Self::Get(_, options) | Self::GetMany(_, options) | Self::Scan(_, options) if options.store.is_some());
        // Such a transaction reports an add to a value that is no integer as an error.
        let may_fail = matches!(&self, Self::Interactive { mutations, .. } if mutations.iter().any(Mutation::is_add));
        let error = match self {
            Self::Get(key, options) => session.get(key, options).await.err(),
            Self::GetMany(keys, options) => session.get_many(&keys, options).await.err(),
            Self::Scan(scan, options) => session.scan_all(scan, options).await.err(),
            Self::Commit { read_keys, guard, mutations, try_delays } => {
                match create_draft(&session, &read_keys, guard, mutations).await {
                    Ok(draft) => {
                        let results = session.commit_repeatedly(draft, &try_delays).await;
                        results.into_iter().find_map(Result::err)
                    }
                    Err(error) => Some(error),
                }
            }
            Self::Interactive { keys, scan, think_duration, mutations } => {
                session.run_interactive(&keys, scan, think_duration, mutations).await.err()
            }
        };
        let error =
            error.filter(|it| !(may_fail && it.to_string().starts_with("cannot add to key")));
        let is_rejected = matches!(error, Some(Error::InvalidArgument(_) | Error::TooLarge(_)));
        // The store that a read names may have no replica of its keys any more.
        assert!(is_pinned || !is_rejected, "a valid operation gave {error:?}");
    }
}

async fn create_draft<N: Network>(
    session: &Session<N>,
    read_keys: &[Key],
    guard: Guard,
    mutations: Vec<Mutation>,
) -> Result<TxnDraft, Error> {
    let mut draft = TxnDraft { mutations, ..TxnDraft::default() };
    if read_keys.is_empty() {
        return Ok(draft);
    }
    let response = session.get_many(read_keys, ReadOptions::default()).await?;
    let condition_count = match guard {
        Guard::ReadSet => 0,
        Guard::ReadSetAndConditions => read_keys.len() - 1,
        Guard::ValueConditions | Guard::TimestampConditions => read_keys.len(),
    };
    let (condition_keys, read_keys) = read_keys.split_at(condition_count);
    if !read_keys.is_empty() {
        let spans = read_keys.iter().map(|key| KeyRange::from_key(key)).collect();
        draft.read_set = ReadSet { read_ts: response.read_ts, spans };
    }
    for (key, result) in condition_keys.iter().zip(response.results).rev() {
        let expected = match result.row {
            None => Expected::Absent,
            Some(row) if guard != Guard::TimestampConditions => Expected::Value(row.value),
            Some(row) => Expected::CommitTs(row.commit_ts),
        };
        draft.conditions.push(Condition { key: key.clone(), expected });
    }
    Ok(draft)
}

pub(super) struct KeySpace {
    regions: Vec<RegionDescriptor>,
    /// Indexes into `regions`.
    hot_regions: Vec<usize>,
    /// The share of operations that pick any region.
    cold_percent: u32,
    keys_per_region: usize,
}

impl KeySpace {
    pub fn draw(random: &mut Random, regions: Vec<RegionDescriptor>, profile: Profile) -> Self {
        let key_counts: &[usize] =
            if profile == Profile::Transfers { &[12, 24] } else { &[1, 2, 4, 12] };
        let hot_region_count = random.draw_usize(2, 5);
        Self {
            hot_regions: (0..hot_region_count)
                .map(|_| random.draw_usize(0, regions.len() - 1))
                .collect(),
            cold_percent: random.choose(&[0, 2, 10, 100]),
            keys_per_region: random.choose(key_counts),
            regions,
        }
    }
}

pub(super) struct OperationGenerator {
    random: Random,
    key_space: KeySpace,
    creation_ts: Timestamp,
    profile: Profile,
    repeat_percent: u32,
    /// If it is not 0, nearly every other value is an integer too.
    add_percent: u32,
    ttl_percent: u32,
    value_count: u64,
}

impl OperationGenerator {
    pub fn new(
        mut random: Random,
        key_space: KeySpace,
        creation_ts: Timestamp,
        profile: Profile,
    ) -> Self {
        Self {
            repeat_percent: random.choose(&[0, 10, 50]),
            add_percent: random.choose(&[0, 0, 0, 30, 90]),
            ttl_percent: random.choose(&[0, 0, 0, 0, 20, 80]),
            random,
            key_space,
            creation_ts,
            profile,
            value_count: 0,
        }
    }

    pub fn draw_operation(&mut self, kind: OperationKind, cluster: &Cluster) -> Operation {
        use OperationKind as Kind;
        let region = self.draw_region(kind);
        let is_one_region = match kind {
            Kind::WriteInOneRegion | Kind::InteractiveInOneRegion | Kind::GetAtReplica => true,
            Kind::WriteAcrossRegions | Kind::InteractiveAcrossRegions => false,
            _ => self.random.draw_bool(50),
        };
        let scope = is_one_region.then_some(region);
        match kind {
            Kind::Get => Operation::Get(self.draw_key(Some(region)), ReadOptions::default()),
            Kind::GetAtReplica => Operation::Get(
                self.draw_key(scope),
                self.draw_options(cluster, scope, Freshness::Fresh),
            ),
            Kind::GetMany => Operation::GetMany(
                self.draw_keys(scope),
                self.draw_options(cluster, scope, Freshness::Fresh),
            ),
            Kind::Scan => Operation::Scan(
                self.draw_scan(scope),
                self.draw_options(cluster, scope, Freshness::Fresh),
            ),
            Kind::PastRead => {
                let freshness = self.draw_past_freshness(cluster);
                let options = self.draw_options(cluster, scope, freshness);
                match self.random.draw_usize(0, 2) {
                    0 => Operation::Get(self.draw_key(scope), options),
                    1 => Operation::GetMany(self.draw_keys(scope), options),
                    _ => Operation::Scan(self.draw_scan(scope), options),
                }
            }
            Kind::Put
            | Kind::WriteInOneRegion
            | Kind::WriteAcrossRegions
            | Kind::ConditionalWrite
            | Kind::ReadSetWrite => self.draw_commit(kind, scope),
            Kind::InteractiveInOneRegion | Kind::InteractiveAcrossRegions => {
                Operation::Interactive {
                    keys: self.draw_keys(scope),
                    scan: self.random.draw_bool(40).then(|| self.draw_scan(scope)),
                    think_duration: self.random.draw_log_uniform_ms(1, 256),
                    mutations: self.draw_mutations(scope),
                }
            }
        }
    }

    fn draw_commit(&mut self, kind: OperationKind, scope: Option<usize>) -> Operation {
        let mut mutations = self.draw_mutations(scope);
        let (mut read_keys, mut guard) = (Vec::new(), Guard::ReadSet);
        match kind {
            OperationKind::Put => mutations.truncate(1),
            OperationKind::ReadSetWrite => {
                read_keys = self.draw_keys(scope);
                guard = self.random.choose(&[Guard::ReadSet, Guard::ReadSetAndConditions]);
            }
            OperationKind::ConditionalWrite => {
                read_keys = self.draw_keys(scope);
                guard = self.random.choose(&[Guard::ValueConditions, Guard::TimestampConditions]);
                if self.random.draw_bool(10) {
                    mutations.clear();
                }
            }
            _ => {}
        }
        let mut try_delays = vec![Duration::ZERO];
        while try_delays.len() < 3 && self.random.draw_bool(self.repeat_percent) {
            try_delays.push(self.random.draw_log_uniform_ms(1, 4096));
        }
        Operation::Commit { read_keys, guard, mutations, try_delays }
    }

    /// Reads pick cold regions more often than writes do, since they must not wake them.
    fn draw_region(&mut self, kind: OperationKind) -> usize {
        let extra_percent = if kind.is_write() { 0 } else { 15 };
        if self.random.draw_bool(self.key_space.cold_percent + extra_percent) {
            return self.random.draw_usize(0, self.key_space.regions.len() - 1);
        }
        self.random.choose(&self.key_space.hot_regions)
    }

    /// `scope` is the index of a region, or `None` for any.
    fn draw_key(&mut self, scope: Option<usize>) -> Key {
        let region_index = scope.unwrap_or_else(|| self.draw_region(OperationKind::Put));
        let key_index = self.random.draw_usize(0, self.key_space.keys_per_region - 1);
        get_key(self.key_space.regions[region_index].id, key_index)
    }

    fn draw_keys(&mut self, scope: Option<usize>) -> Vec<Key> {
        let key_count = self.random.draw_usize(1 + usize::from(scope.is_none()), 3);
        let mut keys: Vec<_> = (0..key_count).map(|_| self.draw_key(scope)).collect();
        keys.sort();
        keys.dedup();
        keys
    }

    fn draw_mutations(&mut self, scope: Option<usize>) -> Vec<Mutation> {
        let keys = self.draw_keys(scope).into_iter();
        let mutations = keys.map(|key| {
            self.value_count += 1;
            if self.random.draw_bool(self.add_percent) {
                return Mutation::Add { key, increment: self.draw_increment() };
            }
            match self.random.draw_usize(0, 19) {
                0..3 => Mutation::Delete { key },
                12.. if self.profile == Profile::Restarts => Mutation::Delete { key },
                3 => Mutation::Put { key, value: "".into() },
                10.. if self.profile == Profile::Transfers && self.add_percent == 0 => {
                    Mutation::Put { key, value: format!("v{:-<100}", self.value_count).into() }
                }
                _ if self.add_percent > 0 => {
                    Mutation::Put { key, value: format_counter(self.value_count as i64 % 9) }
                }
                4 => Mutation::Put { key, value: format!("v{:-<300}", self.value_count).into() },
                _ => Mutation::Put { key, value: format!("v{}", self.value_count).into() },
            }
        });
        let mutations = Vec::from_iter(mutations).into_iter().map(|mutation| match mutation {
            Mutation::Put { key, value } if self.random.draw_bool(self.ttl_percent) => {
                let expiry =
                    Expiry::from_ttl(self.random.draw_log_uniform_ms(1, MAX_AWAITED_TTL_MS));
                Mutation::ExpiringPut { key, value, expiry }
            }
            mutation => mutation,
        });
        mutations.collect()
    }

    fn draw_increment(&mut self) -> Increment {
        Increment {
            delta: self.random.choose(&[-3, -2, -1, 1, 2, 3]),
            min: self.random.choose(&[None, None, Some(0), Some(2)]),
            max: self.random.choose(&[None, None, Some(8)]),
        }
    }

    fn draw_scan(&mut self, scope: Option<usize>) -> Scan {
        let region_index = scope.unwrap_or_else(|| self.draw_region(OperationKind::Scan));
        let extra_region_count = if scope.is_some() { 0 } else { self.random.draw_usize(1, 3) };
        let regions = &self.key_space.regions;
        let last_index = (region_index + extra_region_count).min(regions.len() - 1);
        let mut range = KeyRange::new(
            regions[region_index].range.start.clone(),
            regions[last_index].range.end.clone(),
        );
        if self.random.draw_bool(30) {
            range.start = self.draw_key(Some(region_index));
        }
        let end = self.draw_key(Some(last_index));
        if self.random.draw_bool(30) && end > range.start {
            range.end = end;
        }
        Scan {
            range,
            is_reverse: self.random.draw_bool(50),
            row_limit: self.random.choose(&[2, 5, 100]),
        }
    }

    fn draw_options(
        &mut self,
        cluster: &Cluster,
        scope: Option<usize>,
        freshness: Freshness,
    ) -> ReadOptions {
        let stores = scope.map(|index| {
            get_voter_stores(&cluster.find_region(&self.key_space.regions[index].range.start))
                .to_vec()
        });
        ReadOptions { freshness, store: stores.map(|stores| self.random.choose(&stores)) }
    }

    fn draw_past_freshness(&mut self, cluster: &Cluster) -> Freshness {
        if self.random.draw_bool(30) {
            return Freshness::MaxStaleness(self.random.draw_log_uniform_ms(50, 6400));
        }
        let history = cluster.environment.recorder.history.borrow();
        let mut known_timestamps =
            history.txns.iter().rev().filter_map(|txn| txn.get_acknowledgement());
        let known_ts = known_timestamps.nth(self.random.choose(&[0, 0, 1, 5, 50]));
        let read_ts = known_ts.map_or(self.creation_ts.next(), |(_, commit_ts)| commit_ts);
        Freshness::At(if known_ts.is_some() && self.random.draw_bool(70) {
            read_ts
        } else {
            read_ts.previous()
        })
    }
}
