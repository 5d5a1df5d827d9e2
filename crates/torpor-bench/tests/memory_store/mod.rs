//! A serializable in-memory store with injectable faults.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use torpor_bench::store::{FeedItem, Locality, Modify, ReadResult, Scan, Store};
use torpor_proto::read::Row;
use torpor_proto::txn::{CommittedWrite, Mutation, ReadSet, TxnHeader};
use torpor_proto::{Error, Key, KeyRange, Timestamp};

/// Each affects every tenth commit, or every call of its kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Fault {
    #[default]
    None,
    /// Not a bug: the outcome is unknown, and half of these commits take effect.
    UnknownOutcomes,
    StaleGets,
    LostWrites,
    AppliedRefusals,
    NoValidation,
}

#[derive(Default)]
pub struct State {
    pub fault: Fault,
    /// Oldest first.
    pub versions: BTreeMap<Key, Vec<Row>>,
    log: Vec<Arc<CommittedWrite>>,
    last_ts: Timestamp,
    commit_count: u64,
}

impl State {
    fn issue_timestamp(&mut self) -> Timestamp {
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
        self.last_ts = self.last_ts.next().max(Timestamp::from_physical_ms(now_ms));
        self.last_ts
    }

    fn get_newest(&self, key: &Key) -> Option<&Row> {
        self.versions.get(key)?.last()
    }

    fn apply(&mut self, mutations: Vec<Mutation>, commit_ts: Timestamp) {
        for mutation in &mutations {
            let row = Row {
                expires_at_ms: None,
                key: mutation.key().clone(),
                value: mutation.value().unwrap().clone(),
                commit_ts,
            };
            self.versions.entry(row.key.clone()).or_default().push(row);
        }
        self.log.push(Arc::new(CommittedWrite::new(commit_ts, TxnHeader::default(), mutations)));
    }
}

pub struct MemoryStore(Arc<Mutex<State>>);

impl MemoryStore {
    async fn validate_and_commit(
        &self,
        mutations: Vec<Mutation>,
        read_set: ReadSet,
    ) -> Result<Timestamp, Error> {
        tokio::task::yield_now().await;
        let mut state = self.0.lock();
        let mut read_rows = read_set.spans.iter().filter_map(|span| state.get_newest(&span.start));
        if state.fault != Fault::NoValidation
            && read_rows.any(|row| row.commit_ts > read_set.read_ts)
        {
            return Err(Error::Conflict);
        }
        state.commit_count += 1;
        let commit_ts = state.issue_timestamp();
        // The processes of a run exchange their results through the store.
        let is_coordination = mutations[0].key().starts_with(b"bench/runs/");
        let is_affected = state.commit_count.is_multiple_of(10) && !is_coordination;
        let fault = if is_affected { state.fault } else { Fault::None };
        let is_dropped = fault == Fault::LostWrites
            || (fault == Fault::UnknownOutcomes && state.commit_count.is_multiple_of(20));
        if !is_dropped {
            state.apply(mutations, commit_ts);
        }
        match fault {
            Fault::UnknownOutcomes => Err(Error::OutcomeUnknown("injected".into())),
            Fault::AppliedRefusals => Err(Error::Overloaded("injected".into())),
            _ => Ok(commit_ts),
        }
    }
}

impl Store for MemoryStore {
    type Config = Arc<Mutex<State>>;

    async fn connect(state: &Self::Config, _zone: &str) -> Result<Self, Error> {
        Ok(Self(state.clone()))
    }

    async fn get(&self, key: Key) -> Result<ReadResult<Option<Row>>, Error> {
        tokio::task::yield_now().await;
        let state = self.0.lock();
        let versions = state.versions.get(&key).map_or(&[][..], Vec::as_slice);
        let row = if state.fault == Fault::StaleGets { versions.first() } else { versions.last() };
        Ok(ReadResult { data: row.cloned(), locality: Locality::Local })
    }

    async fn update(&self, keys: &[Key], mut modify: impl Modify) -> Result<Timestamp, Error> {
        loop {
            let (rows, read_ts) = {
                let mut state = self.0.lock();
                (
                    keys.iter().map(|key| state.get_newest(key).cloned()).collect(),
                    state.issue_timestamp(),
                )
            };
            let spans = keys.iter().map(|key| KeyRange::from_key(key)).collect();
            match self.validate_and_commit(modify(rows)?, ReadSet { read_ts, spans }).await {
                Err(Error::Conflict) => {}
                result => return result,
            }
        }
    }

    async fn scan(&self, scan: Scan) -> Result<ReadResult<Vec<Row>>, Error> {
        let (state, read_ts) = (self.0.lock(), scan.read_ts.unwrap_or(Timestamp::MAX));
        let keys = state.versions.range(scan.range.start..scan.range.end);
        let rows = keys
            .filter_map(|(_, versions)| versions.iter().rfind(|row| row.commit_ts <= read_ts))
            .cloned();
        let row_limit = scan.row_limit as usize;
        let data = if scan.is_reverse {
            rows.rev().take(row_limit).collect()
        } else {
            rows.take(row_limit).collect()
        };
        Ok(ReadResult { data, locality: Locality::Local })
    }

    async fn commit(&self, mutations: Vec<Mutation>) -> Result<Timestamp, Error> {
        self.validate_and_commit(mutations, ReadSet::default()).await
    }

    async fn get_timestamp(&self) -> Result<Timestamp, Error> {
        Ok(self.0.lock().issue_timestamp())
    }

    async fn subscribe(
        &self,
        range: KeyRange,
        start_ts: Timestamp,
    ) -> Result<impl Stream<Item = Result<FeedItem, Error>>, Error> {
        let frames = stream::unfold(start_ts, async |from_ts| {
            tokio::time::sleep(Duration::from_millis(10)).await;
            let mut state = self.0.lock();
            let resolved_ts = state.issue_timestamp();
            let writes =
                state.log[state.log.partition_point(|write| write.commit_ts <= from_ts)..].to_vec();
            let items = writes
                .into_iter()
                .map(FeedItem::Transaction)
                .chain([FeedItem::Resolved(resolved_ts)]);
            Some((stream::iter(items), resolved_ts))
        });
        Ok(frames.flatten().filter_map(move |item| {
            let FeedItem::Transaction(write) = &item else { return ready(Some(Ok(item))) };
            let mutations = write.mutations.iter().filter(|it| range.contains(it.key()));
            let mutations: Vec<_> = mutations.cloned().collect();
            ready((!mutations.is_empty()).then(|| {
                let part = CommittedWrite::new(write.commit_ts, write.header.clone(), mutations);
                Ok(FeedItem::Transaction(Arc::new(part)))
            }))
        }))
    }
}
