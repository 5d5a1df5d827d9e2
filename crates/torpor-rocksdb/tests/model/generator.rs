//! Seeded keys, ranges, timestamps and batches.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use torpor_engine::{Engine, WriteBatch};
use torpor_proto::expiry::Expiry;
use torpor_proto::placement::GcSafePoint;
use torpor_proto::raft::EntryData;
use torpor_proto::txn::{
    CommittedWrite, ContentHash, Mutation, Outcome, RecordedOutcome, RetryKey, RetryRecord,
    TxnHeader, slice_mutations,
};
use torpor_proto::write_view::EncodedCommit;
use torpor_proto::{Key, KeyRange, RegionId, Timestamp, TxnId};

/// The record of this region holds the number of batches written so far.
const COUNTER_REGION: RegionId = RegionId(u64::MAX);

#[derive(Clone, Default)]
pub struct Batch {
    pub writes: Vec<Arc<CommittedWrite>>,
    pub retry_records: Vec<RetryRecord>,
    pub region_records: Vec<(RegionId, Vec<u8>)>,
    /// Is deleted and flushed after the writes.
    pub deleted_range: Option<KeyRange>,
}

impl Batch {
    pub fn write_to(&self, engine: &dyn Engine) {
        let Self { mut writes, retry_records, region_records, deleted_range } = self.clone();
        let mut commits = Vec::new();
        // Half of the writes arrive as a replica applies them: encoded, and with a retry record.
        writes.retain(|write| {
            // No GC safe point of a run reaches it.
            let first_try_ms = write.commit_ts.physical_ms() + 86_400_000;
            let data = EntryData::encode(&(write, first_try_ms, ContentHash([1; 8])));
            let commit = EncodedCommit::parse(&data, 0).filter(|_| write.commit_ts.0 % 2 == 0);
            commit.map(|commit| commits.push(commit)).is_none()
        });
        engine.write(WriteBatch {
            writes,
            retry_records,
            commits,
            region_records,
            ..WriteBatch::default()
        });
        if let Some(range) = deleted_range {
            engine.delete_range(&range);
            engine.flush();
            assert!(!engine.has_data(&range), "{range:?} has data after its deletion");
        }
    }
}

pub struct Generator {
    pub rng: SmallRng,
    /// Short keys give long histories, and long keys give many rows.
    max_key_bytes: usize,
    /// Every generated key has it, and every range lies within it.
    pub key_prefix: &'static [u8],
    now: Timestamp,
    /// No write or read is below it.
    pub point: GcSafePoint,
    /// The highest range safe point. No read is below it.
    span_ts: Timestamp,
    used_timestamps: BTreeSet<Timestamp>,
    writes: Vec<CommittedWrite>,
    pub retry_records: Vec<RetryRecord>,
}

impl Generator {
    pub fn new(seed: u64, max_key_bytes: usize) -> Self {
        Self {
            rng: SmallRng::seed_from_u64(seed),
            max_key_bytes,
            key_prefix: &[],
            now: Timestamp::from_physical_ms(1_800_000_000_000),
            point: GcSafePoint::default(),
            span_ts: Timestamp::ZERO,
            used_timestamps: BTreeSet::new(),
            writes: Vec::new(),
            retry_records: Vec::new(),
        }
    }

    /// The alphabet holds the bytes that the key encoding treats specially.
    pub fn generate_key(&mut self) -> Key {
        let length = self.rng.random_range(1..=self.max_key_bytes);
        let suffix = (0..length).map(|_| [0, 1, b'a', b'/', 0xff].choose(&mut self.rng).unwrap());
        self.key_prefix.iter().chain(suffix).copied().collect()
    }

    pub fn get_scope(&self) -> KeyRange {
        KeyRange::from_prefix(self.key_prefix)
    }

    pub fn list_written_keys(&self) -> Vec<Key> {
        let keys = self.writes.iter().flat_map(|write| &write.mutations).map(Mutation::key);
        BTreeSet::from_iter(keys.filter(|key| key.starts_with(self.key_prefix)))
            .into_iter()
            .cloned()
            .collect()
    }

    pub fn generate_range(&mut self) -> KeyRange {
        let (start, end) = (self.generate_key(), self.generate_key());
        let scope = self.get_scope();
        match self.rng.random_range(0..8) {
            0 => scope,
            1 => KeyRange::new(start, scope.end),
            2 => KeyRange::new(scope.start, end),
            3 => KeyRange::from_key(&start),
            4 => KeyRange::from_prefix(&start),
            5 => KeyRange::new(start, end),
            _ => KeyRange::new(start.clone().min(end.clone()), start.max(end)),
        }
    }

    fn generate_value(&mut self) -> Bytes {
        let max_bytes = if self.rng.random_ratio(1, 50) { 40_000 } else { 100 };
        let length = self.rng.random_range(0..max_bytes);
        (0..length).map(|_| self.rng.random::<u8>()).collect()
    }

    /// Unless `is_newest`, one timestamp in five is far in the past, as in a snapshot.
    fn generate_commit_ts(&mut self, is_newest: bool) -> Timestamp {
        loop {
            let step_bits = self.rng.random_range(0..29);
            self.now.0 += self.rng.random_range(1..=1 << step_bits);
            let age = if !is_newest && self.rng.random_ratio(1, 5) {
                self.rng.random_range(0..1 << 34)
            } else {
                0
            };
            let commit_ts = Timestamp(self.now.0 - age);
            if commit_ts > self.point.history_ts && self.used_timestamps.insert(commit_ts) {
                return commit_ts;
            }
        }
    }

    pub fn generate_read_ts(&mut self) -> Timestamp {
        let commit_ts = self.writes.choose(&mut self.rng).map_or(self.now, |write| write.commit_ts);
        let choices = [Timestamp::ZERO, Timestamp::MAX, self.now, commit_ts, commit_ts.previous()];
        self.point.history_ts.max(self.span_ts).max(*choices.choose(&mut self.rng).unwrap())
    }

    /// The new point is less than `1 << max_age_bits` below the newest commit.
    pub fn raise_point(&mut self, max_age_bits: u32) {
        let history_ts = Timestamp(self.now.0 - self.rng.random_range(0..1 << max_age_bits));
        let first_try_ms = self.now.physical_ms() - self.rng.random_range(0..30_000);
        self.point = self.point.merge(GcSafePoint { history_ts, first_try_ms });
    }

    pub fn raise_span_ts(&mut self) -> Timestamp {
        self.span_ts = self.span_ts.max(Timestamp(self.now.0 - self.rng.random_range(0..1 << 28)));
        self.span_ts
    }

    fn generate_txn(&mut self, is_newest: bool) {
        let commit_ts = self.generate_commit_ts(is_newest);
        let id = TxnId(self.rng.random());
        let origin = Bytes::from_static(&b"origin"[..self.rng.random_range(0..=6)]);
        let header = TxnHeader { id, origin, partition_hash: self.rng.random() };
        let keys: BTreeSet<_> =
            (0..self.rng.random_range(1..=4)).map(|_| self.generate_key()).collect();
        let anchor_key = keys.first().unwrap().clone();
        let mutations = keys.into_iter().map(|key| match self.rng.random_ratio(1, 5) {
            true => Mutation::Delete { key },
            false => Mutation::Put { key, value: self.generate_value() },
        });
        // This draws no number, so that each seed keeps its keys and values.
        let mutations = mutations.map(|mutation| match (mutation, header.partition_hash % 4) {
            (Mutation::Put { key, value }, 0) => Mutation::ExpiringPut {
                key,
                value,
                expiry: Expiry { ttl_ms: 7, deadline_ms: commit_ts.0 },
            },
            (Mutation::Delete { key }, 0) => Mutation::Expire { key },
            (mutation, _) => mutation,
        });
        let mutations = mutations.collect();
        self.writes.push(CommittedWrite::new(commit_ts, header, mutations));
        let outcome = match self.rng.random_range(0..8) {
            0 => Outcome::Conflict,
            1 => {
                let actual = Some((self.generate_value(), commit_ts.previous()));
                Outcome::ConditionFailed { condition_index: 3, actual }
            }
            _ => Outcome::Committed(commit_ts),
        };
        let first_try_ms = commit_ts.physical_ms() + 5000 - self.rng.random_range(0..20_000);
        let key = RetryKey { anchor_key, id, first_try_ms };
        self.retry_records.push(RetryRecord {
            key,
            recorded_ts: commit_ts,
            outcome: RecordedOutcome::new(outcome, Some(Default::default())),
        });
    }

    /// Returns one whole transaction above all earlier ones, as a region's log holds it.
    pub fn generate_commit(&mut self) -> Batch {
        self.generate_txn(true);
        // Retry records would otherwise fill most chunks of an export.
        let has_record = self.rng.random_ratio(1, 20);
        let is_needed = |record: &&RetryRecord| {
            has_record && record.key.first_try_ms >= self.point.first_try_ms
        };
        Batch {
            writes: Vec::from_iter(self.writes.last().cloned().map(Arc::new)),
            retry_records: Vec::from_iter(self.retry_records.last().filter(is_needed).cloned()),
            ..Batch::default()
        }
    }

    /// Mixes new transactions with repeated ones, each whole or cut to a key range.
    pub fn generate_batch(&mut self, batch_count: usize) -> Batch {
        let mut batch = Batch::default();
        for _ in 0..self.rng.random_range(0..12) {
            self.generate_txn(false);
            let last_index = self.writes.len() - 1;
            let is_repeat = self.rng.random_ratio(1, 4);
            let index = if is_repeat { self.rng.random_range(0..=last_index) } else { last_index };
            let mut write = self.writes[index].clone();
            if self.rng.random_ratio(1, 3) {
                write.mutations =
                    slice_mutations(&write.mutations, &self.generate_range()).to_vec();
            }
            if write.commit_ts > self.point.history_ts {
                batch.writes.push(Arc::new(write));
            }
            let record = &self.retry_records[index];
            if record.key.first_try_ms >= self.point.first_try_ms && self.rng.random_ratio(3, 4) {
                batch.retry_records.push(record.clone());
            }
        }
        let region = RegionId(1 << self.rng.random_range(0..20));
        batch.region_records.push((region, self.generate_value().to_vec()));
        batch.region_records.push((COUNTER_REGION, batch_count.to_be_bytes().to_vec()));
        batch.deleted_range = self.rng.random_ratio(1, 60).then(|| self.generate_range());
        batch
    }
}
