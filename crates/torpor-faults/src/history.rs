//! The history file: one JSON record for each request, reply, feed event and fault.
//!
//! A history has its own keys and its own clock, so recorders on different machines need no clock
//! synchronization, and each file is checked by itself.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Write};
use std::marker::PhantomData;
use std::path::Path;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use torpor_client::{Increment, Timestamp};

/// Numbers the transactions of one history. It is also the prefix of every written value.
pub type TxnNumber = u64;
/// Each written key's new value, or `None` for a delete.
pub type Writes = BTreeMap<String, Option<String>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record<E = Event> {
    /// Unix microseconds at the start of the recording, plus monotonic time. Strictly ascending.
    pub time_us: u64,
    pub event: E,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// Lists every key of the history in ascending order. All are absent at this point.
    Begin {
        keys: Vec<String>,
    },
    /// Recorded before the request is sent.
    Request {
        id: u64,
        request: Request,
    },
    /// Recorded after the reply has arrived.
    Reply {
        id: u64,
        reply: Reply,
    },
    Feed {
        consumer: String,
        event: FeedEvent,
    },
    /// Names the fault that is about to be injected.
    Fault(String),
    /// Recorded after the fault has taken effect.
    OutageBegin(Outage),
    /// Recorded before the repair begins.
    OutageEnd,
    /// The freshness promise does not apply to these keys until `LagExemptionEnd`.
    LagExemptionBegin {
        keys: Vec<String>,
    },
    LagExemptionEnd,
    /// Every key has been read back, and then `final_ts` was issued.
    End {
        final_ts: Timestamp,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Read(Read),
    /// One try. A resent transaction has several, with equal contents.
    Commit(Commit),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub target: Target,
    pub freshness: Freshness,
    /// The store that must serve the read.
    pub store: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Target {
    Get(String),
    /// Distinct keys in ascending order.
    MultiGet(Vec<String>),
    Scan {
        span: Span,
        is_reverse: bool,
        limit: usize,
    },
}

/// The keys in `[start, end)`. An empty `end` is unbounded.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Span {
    pub start: String,
    pub end: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Freshness {
    Fresh,
    At(Timestamp),
    MaxStalenessMs(u64),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Commit {
    pub txn: TxnNumber,
    /// `None` if the product generates the identity. The transaction then has only puts, whose
    /// values identify it in the feed.
    pub first_try_ms: Option<u64>,
    pub conditions: Vec<(String, Expected)>,
    pub read_set: Option<ReadSet>,
    pub writes: Writes,
    /// Of every put.
    #[serde(default)]
    pub ttl_ms: Option<u64>,
    /// Their keys are not in `writes`.
    #[serde(default)]
    pub adds: BTreeMap<String, Increment>,
}

impl Commit {
    pub fn list_keys(&self) -> impl Iterator<Item = &String> {
        self.writes.keys().chain(self.adds.keys())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Expected {
    Absent,
    Value(String),
    CommitTs(Timestamp),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSet {
    pub read_ts: Timestamp,
    pub spans: Vec<Span>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub key: String,
    pub value: String,
    /// `None` if the API does not return it.
    pub commit_ts: Option<Timestamp>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadResult {
    /// The keys that exist, in the order of the reply.
    pub rows: Vec<Row>,
    pub read_ts: Option<Timestamp>,
    /// The stores that the reply names as having served it.
    pub stores: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Read(ReadResult),
    Committed(Timestamp),
    ConditionFailed {
        index: usize,
        actual: Option<Row>,
    },
    OutOfBounds {
        key: String,
        actual: i64,
    },
    Conflict,
    /// An error after which neither this try nor an earlier one has an effect.
    Refused(String),
    /// A refusal that also holds for every later try.
    Expired(String),
    /// An error after which this try may still take effect.
    Unknown(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedEvent {
    /// The consumer subscribes, and discards whatever it has received above `from_ts`.
    Subscribe {
        from_ts: Timestamp,
        is_ordered: bool,
    },
    /// `txn` is `None` if the product generated the identity.
    Txn {
        txn: Option<TxnNumber>,
        commit_ts: Timestamp,
        changes: Vec<(String, Option<String>)>,
    },
    Resolved(Timestamp),
    SpanResolved {
        span: Span,
        ts: Timestamp,
    },
    SpanGroup {
        span: Span,
        group: u64,
    },
    GroupResolved {
        group: u64,
        ts: Timestamp,
    },
    /// Follows a `Txn`: the previous value of each of its keys.
    OldValues(Vec<(String, Option<String>)>),
    /// A shard of a named feed starts at this stored checkpoint.
    Attached(Timestamp),
    /// Precedes the acknowledgements of a timestamp.
    Acknowledging(Timestamp),
    /// Every shard has confirmed this acknowledgement.
    Acknowledged(Timestamp),
    /// The answer to an acknowledgement of a consumer that has been replaced.
    StaleAcknowledgement {
        is_fenced: bool,
    },
}

impl FeedEvent {
    /// Returns whether this is a transaction of another client of the cluster.
    pub fn is_foreign_txn(&self) -> bool {
        matches!(self, Self::Txn { txn: None, changes, .. } if changes.is_empty())
    }
}

/// What must not be served while a fault lasts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outage {
    /// These stores must serve no fresh read.
    pub isolated_stores: Vec<u32>,
    /// These keys must get no fresh read and no commit.
    pub keys_without_majority: Vec<String>,
    /// Issued after the fault took effect. The resolved timestamps of those keys must stay below it.
    pub fault_ts: Option<Timestamp>,
    /// Nothing that needs a timestamp must succeed.
    pub is_timestamp_service_down: bool,
}

impl Span {
    pub fn from_key(key: &str) -> Self {
        Self { start: key.into(), end: format!("{key}\0") }
    }

    pub fn contains(&self, key: &str) -> bool {
        self.start.as_str() <= key && (self.end.is_empty() || key < self.end.as_str())
    }
}

impl Reply {
    pub fn is_error(&self) -> bool {
        matches!(self, Self::Refused(_) | Self::Expired(_) | Self::Unknown(_))
    }
}

pub struct HistoryWriter<E = Event> {
    event_type: PhantomData<fn(E)>,
    start: Instant,
    start_unix_us: u64,
    state: Mutex<WriterState>,
}

struct WriterState {
    file: BufWriter<File>,
    last_time_us: u64,
    first_error: Option<io::Error>,
}

impl<E: Serialize> HistoryWriter<E> {
    /// Fails if `path` exists.
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create_new(path)
            .with_context(|| format!("cannot create the history {}", path.display()))?;
        let state = WriterState { file: BufWriter::new(file), last_time_us: 0, first_error: None };
        let start_unix_us = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64;
        Ok(Self {
            event_type: PhantomData,
            start: Instant::now(),
            start_unix_us,
            state: Mutex::new(state),
        })
    }

    pub fn get_time_us(&self) -> u64 {
        self.start_unix_us + self.start.elapsed().as_micros() as u64
    }

    /// Reads the clock under the lock, so the order of the records is their real-time order.
    pub fn append(&self, event: E) {
        let mut state = self.state.lock();
        state.last_time_us = self.get_time_us().max(state.last_time_us + 1);
        let record = Record { time_us: state.last_time_us, event };
        let result = serde_json::to_writer(&mut state.file, &record).map_err(io::Error::from);
        if let Err(error) = result.and_then(|()| state.file.write_all(b"\n")) {
            state.first_error.get_or_insert(error);
        }
    }

    /// Also returns the first error of any earlier `append`.
    pub fn flush(&self) -> Result<()> {
        let mut state = self.state.lock();
        let result = state.first_error.take().map_or(Ok(()), Err);
        result.and_then(|()| state.file.flush()).context("cannot write the history")
    }
}

pub fn read_history<E: DeserializeOwned>(path: &Path) -> Result<Vec<Record<E>>> {
    let read_records = || -> Result<Vec<Record<E>>> {
        let records = serde_json::Deserializer::from_reader(BufReader::new(File::open(path)?));
        // A recorder that was killed leaves a partial last record.
        let records =
            records.into_iter().take_while(|record| !record.as_ref().is_err_and(|e| e.is_eof()));
        Ok(records.collect::<Result<_, _>>()?)
    };
    read_records().with_context(|| format!("cannot read the history {}", path.display()))
}
