//! One closed-loop client, which draws its operations at random.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::keys::{KEYS_PER_RANGE, decode_text, encode_text};
use super::{Recording, rust_client};
use crate::history::{
    Commit, Expected, Freshness, Increment, Read, ReadResult, ReadSet, Reply, Request, Row, Span,
    Target, Timestamp,
};

/// Short, so that a client that meets an outage soon turns to the regions that still serve.
const READ_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_COMMIT_TIMEOUT_MS: u64 = 1500;
const MAX_THINK_TIME_MS: u64 = 10;
const REMEMBERED_COMMIT_COUNT: usize = 200;
/// The keys that get adds, in two ranges whose other writes are rare.
const COUNTER_INDEXES: [usize; 2] = [4 * KEYS_PER_RANGE, 5 * KEYS_PER_RANGE];

pub struct WorkloadClient {
    recording: Arc<Recording>,
    rng: SmallRng,
    /// Earlier commits, which are resent later and whose timestamps serve for past reads.
    sent_commits: VecDeque<(Commit, Option<Timestamp>)>,
}

impl WorkloadClient {
    pub fn new(recording: Arc<Recording>, seed: u64) -> Self {
        Self { recording, rng: SmallRng::seed_from_u64(seed), sent_commits: VecDeque::new() }
    }

    pub async fn run(mut self) {
        while !self.recording.is_load_stopped.load(Relaxed) {
            let choice_count = if self.recording.is_read_only.load(Relaxed) { 55 } else { 113 };
            match self.rng.random_range(0..choice_count) {
                0..55 => self.run_read().await,
                55..70 => self.run_blind_write().await,
                70..80 => self.run_conditional_write().await,
                80..90 => self.run_transaction().await,
                90..94 => self.run_library_transaction().await,
                94..100 => self.resend_commit().await,
                100..110 => self.run_adds().await,
                _ => self.run_expiring_write().await,
            }
            let think_time_ms = self.rng.random_range(0..MAX_THINK_TIME_MS);
            tokio::time::sleep(Duration::from_millis(think_time_ms)).await;
        }
    }

    async fn run_read(&mut self) {
        let key_space = &self.recording.key_space;
        let index = match self.rng.random_bool(0.3) {
            true => self.rng.random_range(0..key_space.keys.len()),
            false => key_space.choose_skewed_index(&mut self.rng),
        };
        let key = key_space.keys[index].clone();
        let replicas = self.recording.find_replica_stores(&key);
        let (target, store) = match self.rng.random_range(0..10) {
            0..5 => (Target::Get(key), replicas.choose(&mut self.rng).copied()),
            5 => (Target::Get(key), None),
            6 => (self.choose_scan(index, KEYS_PER_RANGE), replicas.choose(&mut self.rng).copied()),
            7 => (self.choose_scan(index, 8 * KEYS_PER_RANGE), None),
            _ => (Target::MultiGet(self.choose_keys(6)), None),
        };
        let past_ts = self.choose_sent_commit().and_then(|(_, commit_ts)| commit_ts);
        let freshness = match (self.rng.random_range(0..20), past_ts) {
            (0 | 1, Some(ts)) => Freshness::At(ts),
            (2, Some(ts)) => Freshness::At(ts.previous()),
            (3, _) => Freshness::MaxStalenessMs(1000),
            _ => Freshness::Fresh,
        };
        self.send_read(Read { target, freshness, store }).await;
    }

    async fn run_blind_write(&mut self) {
        let max_key_count = if self.rng.random_bool(0.6) { 1 } else { 4 };
        let keys = self.choose_keys(max_key_count);
        let has_identity = self.rng.random_bool(0.9);
        let commit = self.build_commit(keys, has_identity);
        self.send_commit(commit).await;
    }

    async fn run_expiring_write(&mut self) {
        let (keys, ttl_ms) = (self.choose_keys(3), Some(1 << self.rng.random_range(0..12)));
        let commit = Commit { ttl_ms, ..self.build_commit(keys, true) };
        self.send_commit(commit).await;
    }

    /// Adds to one or both counters, often together with another write.
    async fn run_adds(&mut self) {
        let written_keys = if self.rng.random() { self.choose_keys(1) } else { Vec::new() };
        let mut commit = self.build_commit(written_keys, true);
        for _ in 0..self.rng.random_range(1..=2) {
            let keys = &self.recording.key_space.keys;
            let key = &keys[COUNTER_INDEXES[self.rng.random_range(0..2)] % keys.len()];
            let increment =
                Increment { delta: self.rng.random_range(-3..=3), min: Some(0), max: Some(20) };
            commit.writes.remove(key);
            commit.adds.insert(key.clone(), increment);
        }
        let counter_keys = Vec::from_iter(commit.adds.keys().cloned());
        // Another operation has put text there.
        if let Reply::Refused(message) | Reply::Unknown(message) = self.send_commit(commit).await
            && message.contains("cannot add to key")
        {
            let mut reset = self.build_commit(counter_keys, true);
            reset.writes.values_mut().for_each(|value| *value = None);
            self.send_commit(reset).await;
        }
    }

    async fn run_conditional_write(&mut self) {
        let mut conditions = Vec::new();
        for key in self.choose_keys(2) {
            let target = Target::Get(key.clone());
            let read = Read { target, freshness: Freshness::Fresh, store: None };
            let Some(mut result) = self.send_read(read).await else { return };
            let expected = match result.rows.pop() {
                Some(Row { commit_ts: Some(ts), .. }) if self.rng.random() => {
                    Expected::CommitTs(ts)
                }
                Some(row) if self.rng.random_bool(0.8) => Expected::Value(row.value),
                _ => Expected::Absent,
            };
            conditions.push((key, expected));
        }
        let keys = match self.rng.random() {
            true => conditions.iter().map(|(key, _)| key.clone()).collect(),
            false => self.choose_keys(2),
        };
        let commit = Commit { conditions, ..self.build_commit(keys, true) };
        self.send_commit(commit).await;
    }

    /// Often writes other keys than it read, so a missed validation shows as write skew.
    async fn run_transaction(&mut self) {
        let keys = self.choose_keys(3);
        let mut spans: Vec<_> = keys.iter().map(|key| Span::from_key(key)).collect();
        let target = Target::MultiGet(keys.clone());
        let read = Read { target, freshness: Freshness::Fresh, store: None };
        let Some(ReadResult { read_ts: Some(read_ts), rows, .. }) = self.send_read(read).await
        else {
            return;
        };
        let mut conditions = Vec::new();
        if keys.len() > 1 && self.rng.random_bool(0.3) {
            spans.remove(0);
            let row = rows.into_iter().find(|row| row.key == keys[0]);
            conditions.push((
                keys[0].clone(),
                row.map_or(Expected::Absent, |it| Expected::Value(it.value)),
            ));
        }
        if self.rng.random_bool(0.3) {
            let index = self.recording.key_space.choose_skewed_index(&mut self.rng);
            let span = self.recording.key_space.build_span(index, KEYS_PER_RANGE);
            spans.push(span.clone());
            let target = Target::Scan { span, is_reverse: false, limit: KEYS_PER_RANGE };
            let read = Read { target, freshness: Freshness::At(read_ts), store: None };
            if self.send_read(read).await.is_none() {
                return;
            }
        }
        let keys = match self.rng.random_range(0..3) {
            0 => keys,
            1 => keys[..1].to_vec(),
            _ => self.choose_keys(2),
        };
        let read_set = Some(ReadSet { read_ts, spans });
        let commit = Commit { read_set, conditions, ..self.build_commit(keys, true) };
        self.send_commit(commit).await;
    }

    /// Uses the Rust client's `Transaction`, which builds the read set and the identity by itself.
    async fn run_library_transaction(&mut self) {
        let recording = self.recording.clone();
        let client = recording.clients.choose(&mut self.rng).expect("a recording has a client");
        let mut transaction = client.with_timeout(READ_TIMEOUT).begin();
        let keys = self.choose_keys(3);
        let target = Target::MultiGet(keys.clone());
        let request = Request::Read(Read { target, freshness: Freshness::Fresh, store: None });
        let read_keys = async {
            let encoded_keys: Vec<_> = keys.iter().map(|key| encode_text(key)).collect();
            let values = match transaction.get_many(&encoded_keys).await {
                Ok(values) => values,
                Err(error) => return rust_client::convert_error(error),
            };
            let rows = keys.iter().zip(values).filter_map(|(key, value)| {
                Some(Row { key: key.clone(), value: decode_text(&value?), commit_ts: None })
            });
            let read_ts = transaction.get_read_ts();
            Reply::Read(ReadResult { rows: rows.collect(), read_ts, stores: Vec::new() })
        };
        let reply = recording.record_call(request, read_keys).await;
        let Reply::Read(ReadResult { read_ts: Some(read_ts), .. }) = reply else { return };

        let spans = keys.iter().map(|key| Span::from_key(key)).collect();
        let written_keys = self.choose_keys(2);
        let read_set = Some(ReadSet { read_ts, spans });
        let commit = Commit { read_set, ..self.build_commit(written_keys, false) };
        for (key, value) in &commit.writes {
            transaction.put(key.clone(), value.clone().unwrap_or_default());
        }
        let send_commit = async {
            transaction.commit().await.map_or_else(rust_client::convert_error, Reply::Committed)
        };
        recording.record_call(Request::Commit(commit), send_commit).await;
    }

    /// Resends an earlier commit whatever its outcome was, often after a fault has intervened.
    async fn resend_commit(&mut self) {
        if let Some((commit, _)) = self.choose_sent_commit() {
            self.send_commit_once(&commit, 2).await;
        }
    }

    async fn send_read(&mut self, read: Read) -> Option<ReadResult> {
        let transport = self.recording.choose_transport(&mut self.rng);
        self.recording.send_read(transport, read, READ_TIMEOUT).await.ok()
    }

    async fn send_commit(&mut self, commit: Commit) -> Reply {
        let mut reply = self.send_commit_once(&commit, 1).await;
        if commit.first_try_ms.is_none() {
            return reply;
        }
        // The other unknown outcomes stay unknown, so their locks are abandoned.
        if reply.is_error() && self.rng.random_bool(0.7) {
            reply = self.send_commit_once(&commit, 2).await;
        }
        if self.sent_commits.len() == REMEMBERED_COMMIT_COUNT {
            self.sent_commits.pop_front();
        }
        let commit_ts = if let Reply::Committed(ts) = reply { Some(ts) } else { None };
        self.sent_commits.push_back((commit, commit_ts));
        reply
    }

    async fn send_commit_once(&mut self, commit: &Commit, attempt: u32) -> Reply {
        // A very short timeout makes the resent request race with the first one.
        let max_timeout_ms = if self.rng.random_bool(0.05) { 5 } else { MAX_COMMIT_TIMEOUT_MS };
        let timeout_ms = self.rng.random_range(max_timeout_ms / 5..=max_timeout_ms);
        let transport = self.recording.choose_transport(&mut self.rng);
        self.recording
            .send_commit(transport, commit, attempt, Duration::from_millis(timeout_ms))
            .await
    }

    fn choose_sent_commit(&mut self) -> Option<(Commit, Option<Timestamp>)> {
        let index = self.rng.random_range(0..self.sent_commits.len().max(1));
        self.sent_commits.get(index).cloned()
    }

    /// Returns 1 to `max_key_count` ascending keys, in half of the calls from one range.
    fn choose_keys(&mut self, max_key_count: usize) -> Vec<String> {
        let key_space = &self.recording.key_space;
        let first_index = key_space.choose_skewed_index(&mut self.rng);
        let range_start = first_index - first_index % KEYS_PER_RANGE;
        let is_one_range: bool = self.rng.random();
        let key_count = self.rng.random_range(1..=max_key_count);
        let indexes = (0..key_count).map(|_| match is_one_range {
            true => range_start + self.rng.random_range(0..KEYS_PER_RANGE),
            false => key_space.choose_skewed_index(&mut self.rng),
        });
        let indexes: BTreeSet<_> = indexes.collect();
        indexes.into_iter().map(|index| key_space.keys[index].clone()).collect()
    }

    /// The scan begins in the range of the key at `index`, and covers at most `key_count` keys.
    fn choose_scan(&mut self, index: usize, key_count: usize) -> Target {
        let span = self.recording.key_space.build_span(index - index % KEYS_PER_RANGE, key_count);
        let limit = self.rng.random_range(1..=key_count);
        Target::Scan { span, is_reverse: self.rng.random(), limit }
    }

    fn build_commit(&mut self, keys: Vec<String>, has_identity: bool) -> Commit {
        let mut commit = self.recording.build_puts(keys);
        if !has_identity {
            return Commit { first_try_ms: None, ..commit };
        }
        for value in commit.writes.values_mut() {
            value.take_if(|_| self.rng.random_bool(0.15));
        }
        commit
    }
}
