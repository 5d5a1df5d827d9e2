//! One load thread's state, and the execution and checking of single operations.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use smallvec::SmallVec;
use torpor_proto::txn::{Mutation, ReadSet};
use torpor_proto::{Error, ErrorCode, Key, KeyRange};

use crate::check::{Checker, WriteOutcome, WriteSet};
use crate::generator::{Generator, Operation};
use crate::key_space::{KeySpace, RowIndex, Target};
use crate::measurements::Recorder;
use crate::store::{Locality, Scan, Store};
use crate::value::{Header, ValueEncoder, WriteId};

/// A conflict is retried as the client library's transactions do it. Without a backoff, the retries
/// of one contended row would load its store more than the whole workload does.
const MIN_CONFLICT_BACKOFF: Duration = Duration::from_millis(2);
const MAX_CONFLICT_BACKOFF: Duration = Duration::from_millis(128);

/// What the threads of one process share.
pub struct RunContext {
    pub key_space: Arc<KeySpace>,
    pub checker: Arc<Checker>,
    pub generator: Generator,
    pub encoder: ValueEncoder,
    pub scan_limit: u32,
    /// A transaction is not repeated after this time, from its scheduled time.
    pub timeout: Duration,
    /// Ends an open-loop load before its duration.
    pub is_load_stopped: AtomicBool,
}

pub struct Shard<S> {
    pub context: Arc<RunContext>,
    pub clients: Vec<S>,
    pub recorder: Arc<Mutex<Recorder>>,
    /// Draws arrivals and operations. Values use another generator, so that the order of
    /// completions cannot change the operations that a seed produces.
    pub operation_rng: RefCell<SmallRng>,
    pub value_rng: RefCell<SmallRng>,
    pub last_write: Cell<WriteId>,
}

/// A key that a transaction writes. `header.write` is set at the commit.
struct Write {
    target: Target,
    key: Key,
    header: Header,
}

impl<S: Store> Shard<S> {
    /// Executes `operation`, checks its result, and records its latency from `scheduled_time`.
    pub async fn execute(
        &self,
        client_index: usize,
        operation: Operation,
        scheduled_time: Instant,
    ) {
        let client = &self.clients[client_index % self.clients.len()];
        // The futures of scans and transactions are boxed, so that the task of a get stays small.
        let result = match operation {
            Operation::Get(row) => self.get_row(client, row).await.map(Some),
            Operation::GetCold { rank, index } => {
                self.get_cold_row(client, rank, index).await.map(Some)
            }
            Operation::ScanEvents(row) => Box::pin(self.scan_events(client, row)).await.map(Some),
            _ => Box::pin(self.run_transaction(client, operation, scheduled_time))
                .await
                .map(|()| None),
        };
        let latency = scheduled_time.elapsed();
        let mut recorder = self.recorder.lock();
        match result {
            Ok(Some(locality)) => {
                recorder.reads.record(latency);
                recorder.counts.local_reads += u64::from(locality == Locality::Local);
                recorder.counts.remote_reads += u64::from(locality == Locality::Remote);
            }
            Ok(None) => recorder.transactions.record(latency),
            Err(error) => recorder.record_error(error.get_code().to_string(), &error),
        }
    }

    pub async fn get_row(&self, client: &S, row: RowIndex) -> Result<Locality, Error> {
        let RunContext { key_space, checker, .. } = &*self.context;
        let key = key_space.build_key(Target::Row(row));
        let floor = checker.begin_read(row);
        let result = client.get(key.clone()).await?;
        checker.check_get(&floor, &key, result.data.as_ref());
        Ok(result.locality)
    }

    async fn get_cold_row(&self, client: &S, rank: u32, index: u64) -> Result<Locality, Error> {
        let key = self.context.key_space.build_cold_key(rank, index);
        let result = client.get(key.clone()).await?;
        self.context.checker.check_cold_get(&key, result.data.as_ref());
        Ok(result.locality)
    }

    pub async fn scan_events(&self, client: &S, row: RowIndex) -> Result<Locality, Error> {
        let RunContext { key_space, checker, scan_limit, .. } = &*self.context;
        let range = key_space.build_event_range(row);
        let floor = checker.begin_read(row);
        let scan = Scan { range, is_reverse: true, row_limit: *scan_limit, read_ts: None };
        let result = client.scan(scan).await?;
        checker.check_event_scan(&floor, *scan_limit, &result.data);
        Ok(result.locality)
    }

    async fn run_transaction(
        &self,
        client: &S,
        operation: Operation,
        scheduled_time: Instant,
    ) -> Result<(), Error> {
        let mut backoff_limit = MIN_CONFLICT_BACKOFF;
        loop {
            match self.try_transaction(client, operation).await {
                Err(Error::Conflict) if scheduled_time.elapsed() < self.context.timeout => {
                    self.recorder.lock().counts.conflicts += 1;
                    let factor = self.value_rng.borrow_mut().random_range(0.5..1.0);
                    tokio::time::sleep(backoff_limit.mul_f64(factor)).await;
                    backoff_limit = (2 * backoff_limit).min(MAX_CONFLICT_BACKOFF);
                }
                result => return result,
            }
        }
    }

    async fn try_transaction(&self, client: &S, operation: Operation) -> Result<(), Error> {
        let mut writes = SmallVec::<[Write; 3]>::new();
        let mut add_write = |target| {
            let key = self.context.key_space.build_key(target);
            writes.push(Write { target, key, header: Header::default() });
        };
        let mut read_set = ReadSet::default();
        match operation {
            Operation::Put(row) => add_write(Target::Row(row)),
            Operation::AppendEvent(row) => {
                add_write(Target::Row(row));
                add_write(Target::Event(row, self.context.checker.allocate_event(row)));
            }
            Operation::ReadModifyWrite(row) => {
                add_write(Target::Row(row));
                read_set = self.read_predecessors(client, &mut writes).await?;
            }
            Operation::Transfer { shipment, source, destination, amount } => {
                [source, destination, shipment].map(Target::Row).into_iter().for_each(add_write);
                read_set = self.read_predecessors(client, &mut writes[..2]).await?;
                writes[0].header.balance -= amount;
                writes[1].header.balance += amount;
            }
            Operation::Get(_) | Operation::GetCold { .. } | Operation::ScanEvents(_) => {
                unreachable!("{operation:?} is not a transaction")
            }
        }
        self.commit(client, writes, read_set).await
    }

    /// Reads the rows of `writes` in one snapshot, and copies their checksums and balances.
    async fn read_predecessors(&self, client: &S, writes: &mut [Write]) -> Result<ReadSet, Error> {
        let checker = &self.context.checker;
        let (keys, floors): (SmallVec<[_; 2]>, SmallVec<[_; 2]>) = writes
            .iter()
            .map(|write| (write.key.clone(), checker.begin_read(write.target.get_row())))
            .unzip();
        let (rows, read_ts) = client.get_snapshot(&keys).await?;
        for ((write, floor), row) in writes.iter_mut().zip(&floors).zip(&rows) {
            if let Some((header, checksum)) = checker.check_get(floor, &write.key, row.as_ref()) {
                write.header = Header { predecessor: checksum, ..header };
            }
        }
        Ok(ReadSet { read_ts, spans: keys.iter().map(|key| KeyRange::from_key(key)).collect() })
    }

    async fn commit(
        &self,
        client: &S,
        writes: SmallVec<[Write; 3]>,
        read_set: ReadSet,
    ) -> Result<(), Error> {
        let RunContext { checker, encoder, .. } = &*self.context;
        self.last_write.update(|id| WriteId { sequence: id.sequence + 1, ..id });
        let id = self.last_write.get();
        let (mutations, write_set): (Vec<Mutation>, WriteSet) = writes
            .into_iter()
            .map(|Write { target, key, header }| {
                let header = Header { write: id, ..header };
                let (value, checksum) =
                    encoder.encode(&key, &header, &mut self.value_rng.borrow_mut());
                (Mutation::Put { key, value }, (target, checksum))
            })
            .unzip();
        let pending_write = checker.begin_write(id, write_set).ok_or_else(|| {
            Error::Overloaded(
                "the load generator has too many writes that the feed has not delivered".into(),
            )
        })?;
        let result = client.commit(mutations, read_set).await;
        let outcome = match result.as_ref().map_err(Error::get_code) {
            Ok(commit_ts) => WriteOutcome::Committed(*commit_ts),
            Err(ErrorCode::OutcomeUnknown | ErrorCode::Unavailable) => WriteOutcome::Unknown,
            Err(_) => WriteOutcome::Failed,
        };
        checker.finish_write(pending_write, outcome);
        result.map(drop)
    }
}
