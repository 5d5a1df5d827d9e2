//! One load thread's state, and the execution and checking of single operations.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use rand::rngs::SmallRng;
use smallvec::SmallVec;
use torpor_proto::read::Row;
use torpor_proto::txn::Mutation;
use torpor_proto::{Error, ErrorCode, Key};

use crate::check::{Checker, PendingWrite, WriteOutcome, WriteSet};
use crate::generator::{Generator, Operation};
use crate::key_space::{KeySpace, RowIndex, Target};
use crate::measurements::Recorder;
use crate::store::{Locality, Scan, Store};
use crate::value::{Header, ValueEncoder, WriteId};

/// What the threads of one process share.
pub struct RunContext {
    pub key_space: Arc<KeySpace>,
    pub checker: Arc<Checker>,
    pub generator: Generator,
    pub encoder: ValueEncoder,
    pub scan_limit: u32,
    /// The timeout of one call.
    pub timeout: Duration,
    /// Ends an open-loop load before its duration.
    pub is_load_stopped: AtomicBool,
}

pub struct Shard<S> {
    pub context: Arc<RunContext>,
    pub clients: RefCell<Rc<[S]>>,
    pub recorder: Arc<Mutex<Recorder>>,
    /// Draws arrivals and operations. Values use another generator, so that the order of
    /// completions cannot change the operations that a seed produces.
    pub operation_rng: RefCell<SmallRng>,
    pub value_rng: RefCell<SmallRng>,
    pub last_write: Cell<WriteId>,
}

impl<S: Store> Shard<S> {
    pub fn get_clients(&self) -> Rc<[S]> {
        self.clients.borrow().clone()
    }

    /// Executes `operation`, checks its result, and records its latency from `scheduled_time`.
    pub async fn execute(&self, client: &S, operation: Operation, scheduled_time: Instant) {
        // The futures of scans and updates are boxed, so that every future stays small.
        let result = match operation {
            Operation::Get(row) => self.get_row(client, row).await.map(Some),
            Operation::GetCold { rank, index } => {
                self.get_cold_row(client, rank, index).await.map(Some)
            }
            Operation::ScanEvents(row) => Box::pin(self.scan_events(client, row)).await.map(Some),
            _ => self.run_transaction(client, operation).await.map(|()| None),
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

    async fn run_transaction(&self, client: &S, operation: Operation) -> Result<(), Error> {
        let RunContext { key_space, checker, .. } = &*self.context;
        // The transaction reads its first rows, and adds one of `amounts` to the balance of each.
        let (targets, amounts): (&[_], &[_]) = match operation {
            Operation::Put(row) => (&[Target::Row(row)], &[]),
            Operation::AppendEvent(row) => {
                (&[Target::Row(row), Target::Event(row, checker.allocate_event(row))], &[])
            }
            Operation::ReadModifyWrite(row) => (&[Target::Row(row)], &[0]),
            Operation::Transfer { shipment, source, destination, amount } => {
                (&[source, destination, shipment].map(Target::Row), &[-amount, amount])
            }
            Operation::Get(_) | Operation::GetCold { .. } | Operation::ScanEvents(_) => {
                unreachable!("{operation:?} is not a transaction")
            }
        };
        let keys = SmallVec::<[_; 3]>::from_iter(targets.iter().map(|it| key_space.build_key(*it)));
        let begin_reads = || {
            SmallVec::<[_; 2]>::from_iter(
                targets[..amounts.len()].iter().map(|it| checker.begin_read(it.get_row())),
            )
        };
        let (mut floors, mut pending_write) = (begin_reads(), None);
        let mut modify = |rows: Vec<Option<Row>>| {
            if let Some(conflicted_write) = pending_write.take() {
                checker.finish_write(conflicted_write, WriteOutcome::Failed);
                self.recorder.lock().counts.conflicts += 1;
            }
            let mut headers = [Header::default(); 3];
            for (index, row) in rows.iter().enumerate() {
                if let Some((header, checksum)) =
                    checker.check_get(&floors[index], &keys[index], row.as_ref())
                {
                    headers[index] = Header { predecessor: checksum, ..header };
                }
                headers[index].balance += amounts[index];
            }
            floors = begin_reads();
            let (mutations, write) = self.begin_write(targets, &keys, headers)?;
            pending_write = Some(write);
            Ok(mutations)
        };
        let result = match amounts.len() {
            0 => client.commit(modify(Vec::new())?).await,
            read_count => Box::pin(client.update(&keys[..read_count], modify)).await,
        };
        let outcome = match result.as_ref().map_err(Error::get_code) {
            Ok(commit_ts) => WriteOutcome::Committed(*commit_ts),
            Err(ErrorCode::OutcomeUnknown | ErrorCode::Unavailable) => WriteOutcome::Unknown,
            Err(_) => WriteOutcome::Failed,
        };
        pending_write.into_iter().for_each(|write| checker.finish_write(write, outcome));
        result.map(drop)
    }

    /// Encodes the values of one commit, and tells the checker about it.
    fn begin_write(
        &self,
        targets: &[Target],
        keys: &[Key],
        headers: [Header; 3],
    ) -> Result<(Vec<Mutation>, PendingWrite), Error> {
        let RunContext { checker, encoder, .. } = &*self.context;
        self.last_write.update(|id| WriteId { sequence: id.sequence + 1, ..id });
        let id = self.last_write.get();
        let (mutations, write_set): (Vec<Mutation>, WriteSet) =
            (targets.iter().zip(keys).zip(headers))
                .map(|((&target, key), header)| {
                    let header = Header { write: id, ..header };
                    let (value, checksum) =
                        encoder.encode(key, &header, &mut self.value_rng.borrow_mut());
                    (Mutation::Put { key: key.clone(), value }, (target, checksum))
                })
                .unzip();
        let pending_write = checker.begin_write(id, write_set).ok_or_else(|| {
            Error::Overloaded(
                "the load generator has too many writes that the feed has not delivered".into(),
            )
        })?;
        Ok((mutations, pending_write))
    }
}
