//! Runs a Python function as the body of the Rust client's transaction runner.
//!
//! The runner's future is suspended while Python runs the body, and lends its transaction to an [`Attempt`].

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use pyo3::prelude::*;
use tokio::sync::{mpsc, oneshot};
use torpor_api::read::build_scan_range;
use torpor_client::{Error, Key, Mutation, Scan, Transaction};

use crate::arguments::{Data, parse_keys, parse_mutation};
use crate::call::{Call, Failure};
use crate::connection::Connection;
use crate::process::{ProcessLocal, lock_mutex};
use crate::results::IntoPython;
use crate::sent_commit::SentCommit;

#[pyclass(frozen, module = "torpor._native")]
pub struct Runner {
    connection: ProcessLocal<Arc<Connection>>,
    sent_commit: SentCommit,
    refused_first_try_ms: Arc<Mutex<Option<u64>>>,
    /// Empty during a call, so that aborting the call drops the future.
    suspended: ProcessLocal<Arc<Mutex<Option<SuspendedRunner>>>>,
}

struct SuspendedRunner {
    future: BoxFuture<'static, Result<(), Failure>>,
    attempts: mpsc::UnboundedReceiver<(Arc<LentTransaction>, oneshot::Sender<()>)>,
    /// Sending commits the current attempt, and dropping aborts it.
    commit_sender: Option<oneshot::Sender<()>>,
}

struct LentTransaction {
    /// `None` once the body has ended.
    transaction: tokio::sync::Mutex<Option<Transaction>>,
    /// The writes that the next read or the commit applies, so that a write never waits for a read.
    new_writes: Mutex<VecDeque<Mutation>>,
}

#[pyclass(frozen, module = "torpor._native")]
pub struct Attempt(ProcessLocal<(Arc<Connection>, Arc<LentTransaction>)>);

impl LentTransaction {
    /// A refused add stays in the queue, so that the commit fails even if the body catches the error.
    fn apply_writes(&self, transaction: &mut Transaction) -> Result<(), Error> {
        let mut writes = lock_mutex(&self.new_writes);
        while let Some(mutation) = writes.front().cloned() {
            match mutation {
                Mutation::Put { key, value } => transaction.put(key, value),
                Mutation::ExpiringPut { key, value, expiry } => {
                    transaction.put_with_ttl(key, value, Duration::from_millis(expiry.ttl_ms))
                }
                Mutation::Delete { key } | Mutation::Expire { key } => transaction.delete(key),
                Mutation::Add { key, increment } => transaction.add(key, increment)?,
            }
            writes.pop_front();
        }
        Ok(())
    }
}

impl Runner {
    pub fn new(
        connection: Arc<Connection>,
        origin: Bytes,
        partition_key: Key,
        refused_first_try_ms: Option<u64>,
    ) -> Self {
        let sent_commit = SentCommit::new(partition_key);
        let refusal = Arc::new(Mutex::new(refused_first_try_ms));
        let (attempt_sender, attempts) = mpsc::unbounded_channel();
        let captures = (connection.clone(), sent_commit.clone(), refusal.clone());
        let future = async move {
            let (connection, sent_commit, refusal) = captures;
            let client = connection.get_client().await?;
            let router = sent_commit.create_router(&client);
            lock_mutex(&refusal).take().inspect(|it| router.record_refused_reservation(*it));
            let run_body = async move |transaction: &mut Transaction| {
                sent_commit.clear_request();
                transaction.remove_deadline();
                if let Some(key) = sent_commit.get_partition_key() {
                    transaction.set_partition_key(key);
                }
                let lent = Arc::new(LentTransaction {
                    transaction: Some(std::mem::replace(transaction, client.begin())).into(),
                    new_writes: Mutex::default(),
                });
                let (commit_sender, commit_receiver) = oneshot::channel();
                _ = attempt_sender.send((lent.clone(), commit_sender));
                let decision = commit_receiver.await;
                *transaction = lent.transaction.lock().await.take().expect("only this takes it");
                decision.map_err(|_| Failure::Finished)?;
                Ok::<_, Failure>(lent.apply_writes(transaction)?)
            };
            let result = router.run_transaction(connection.get_timeout(), origin, run_body).await;
            *lock_mutex(&refusal) = router.take_refused_first_try_ms();
            result.map(drop)
        };
        let suspended = SuspendedRunner { future: future.boxed(), attempts, commit_sender: None };
        Self {
            connection: ProcessLocal::new(connection),
            sent_commit,
            refused_first_try_ms: refusal,
            suspended: ProcessLocal::new(Arc::new(Mutex::new(Some(suspended)))),
        }
    }
}

#[pymethods]
impl Runner {
    /// Commits the previous attempt. Its result is the next one, or None after the commit has succeeded.
    fn advance(&self) -> PyResult<Call> {
        let (connection, slot) = (self.connection.get()?, self.suspended.get()?.clone());
        let attempt_connection = connection.clone();
        let call = connection.wrap_future(async move {
            let mut runner = lock_mutex(&slot).take().ok_or(Failure::Finished)?;
            runner.commit_sender.take().map(|sender| sender.send(()));
            let (lent, commit_sender) = tokio::select! {
                biased;
                result = &mut runner.future => return result.map(|()| None),
                Some(attempt) = runner.attempts.recv() => attempt,
            };
            runner.commit_sender = Some(commit_sender);
            *lock_mutex(&slot) = Some(runner);
            Ok(Some(Attempt(ProcessLocal::new((attempt_connection, lent)))))
        });
        Ok(call.with_sent_commit(self.sent_commit.clone()))
    }

    /// Returns the encoded `CommitRequest` that the last attempt may have committed.
    fn get_sent_request(&self) -> Option<Vec<u8>> {
        self.sent_commit.encode_request()
    }

    /// Aborts an unfinished attempt, whose reservations end in the background. Returns the age with which the
    /// caller's next transaction should reserve.
    fn close(&self) -> PyResult<Option<u64>> {
        let runner = lock_mutex(self.suspended.get()?).take();
        if let Some(SuspendedRunner { future, commit_sender: Some(_), .. }) = runner {
            self.connection.get()?.runtime.spawn(future);
        }
        Ok(*lock_mutex(&self.refused_first_try_ms))
    }
}

impl IntoPython for Attempt {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        Ok(Bound::new(py, self)?.into_any())
    }
}

impl Attempt {
    fn create_read<T: IntoPython>(
        &self,
        read: impl FnOnce(&mut Transaction) -> BoxFuture<'_, Result<T, Error>> + Send + 'static,
    ) -> PyResult<Call> {
        let (connection, lent) = self.0.get()?;
        let lent = lent.clone();
        Ok(connection.wrap_future(async move {
            let mut guard = lent.transaction.lock().await;
            let transaction = guard.as_mut().ok_or(Failure::Finished)?;
            lent.apply_writes(transaction)?;
            Ok(read(transaction).await?)
        }))
    }
}

#[pymethods]
impl Attempt {
    fn get_many(&self, keys: &Bound<'_, PyAny>) -> PyResult<Call> {
        let (keys, connection) = (parse_keys(keys)?, self.0.get()?.0.clone());
        self.create_read(|transaction| {
            Box::pin(async move {
                let gated_keys = if transaction.get_read_ts().is_none() { &keys[..] } else { &[] };
                let read = transaction.get_many(&keys);
                connection.read_gate.run_read(gated_keys, connection.get_timeout(), read).await
            })
        })
    }

    fn scan(
        &self,
        prefix: Data,
        start: Data,
        end: Data,
        is_reverse: bool,
        limit: Option<u64>,
    ) -> PyResult<Call> {
        let row_limit = limit.and_then(|limit| limit.try_into().ok()).unwrap_or(u32::MAX);
        self.create_read(move |transaction| match build_scan_range(&prefix.0, start.0, end.0) {
            Ok(range) if row_limit > 0 && !range.is_empty() => {
                transaction.scan(Scan { range, is_reverse, row_limit }).boxed()
            }
            result => async { result.map(|_| Vec::new()) }.boxed(),
        })
    }

    fn write(&self, key: Data, write: &Bound<'_, PyAny>) -> PyResult<()> {
        let mutation = parse_mutation(key, write)?;
        lock_mutex(&self.0.get()?.1.new_writes).push_back(mutation);
        Ok(())
    }
}
