//! The methods of `torpor.Client` and `torpor.aio.Client`.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use torpor_api::named_feed::{parse_seek_target, parse_start_checkpoint};
use torpor_api::v1;
use torpor_client::{
    AddOutcome, ClientConfig, ClusterId, CommitRequest, Credentials, Error, Mutation, Outcome,
};

use crate::arguments::{
    Data, decode_message, parse_condition, parse_duration, parse_increment, parse_keys,
    parse_mutation, parse_read_options,
};
use crate::call::Call;
use crate::connection::Connection;
use crate::feed::Feed;
use crate::process::{ProcessLocal, get_runtime, lock_mutex};
use crate::results::IntoPython;
use crate::scan::Scanner;
use crate::sent_commit::SentCommit;
use crate::transaction::Runner;
use crate::watch::Watch;

/// 100 years. A longer timeout has the same effect, and can overflow a deadline.
const MAX_TIMEOUT_S: f64 = 100.0 * 365.0 * 24.0 * 3600.0;

#[pyclass(frozen, module = "torpor._native")]
pub struct Client {
    config: ClientConfig,
    tls_directory: Option<PathBuf>,
    /// `None` once the client is closed. A child process replaces its parent's connection.
    connection: Mutex<Option<ProcessLocal<Arc<Connection>>>>,
}

impl Client {
    /// A child process keeps the cluster, the nodes and the last valid credentials of `inherited`.
    fn create_connection(&self, inherited: Option<&Connection>) -> PyResult<Arc<Connection>> {
        let config = inherited.map_or_else(|| self.config.clone(), Connection::get_learned_config);
        let load_credentials = |directory| match &config.credentials {
            Some(credentials) => credentials.reopen_after_fork(),
            None => Credentials::load(directory),
        };
        let credentials = self.tls_directory.as_ref().map(load_credentials).transpose();
        let credentials =
            credentials.map_err(|error| match error.downcast_ref::<std::io::Error>() {
                Some(cause) => std::io::Error::new(cause.kind(), format!("{error:#}")).into(),
                None => PyValueError::new_err(format!(
                    "tls_dir has invalid or mismatched files: {error:#}"
                )),
            })?;
        let config = ClientConfig { credentials, ..config };
        Ok(Arc::new(Connection::new(config, get_runtime()?)))
    }

    fn get_connection(&self) -> PyResult<Arc<Connection>> {
        let mut slot = lock_mutex(&self.connection);
        let local = slot.as_mut().ok_or_else(|| PyValueError::new_err("the client is closed"))?;
        if let Some(connection) = local.get_mut() {
            return Ok(connection.clone());
        }
        let connection = self.create_connection(local.get_inherited().map(Arc::as_ref))?;
        *local = ProcessLocal::new(connection.clone());
        Ok(connection)
    }

    /// `finish` turns the outcome of `request` into the call's result.
    fn create_commit<T: IntoPython, F: Future<Output = Result<T, Error>> + Send>(
        &self,
        request: CommitRequest,
        Data(partition_key): Data,
        finish: impl FnOnce(torpor_client::Client, Outcome) -> F + Send + 'static,
    ) -> PyResult<Call> {
        let sent_commit = SentCommit::new(partition_key);
        let request = CommitRequest { partition_key: sent_commit.get_partition_key(), ..request };
        let recorder = sent_commit.clone();
        let call = self.get_connection()?.create_call(async move |client| {
            let outcome =
                recorder.create_router(&client).commit(request, client.get_timeout()).await?;
            finish(client, outcome).await
        });
        Ok(call.with_sent_commit(sent_commit))
    }
}

#[pymethods]
impl Client {
    #[new]
    fn new(
        endpoints: Vec<String>,
        zone: Option<String>,
        cluster_id: Option<u64>,
        tls_directory: Option<PathBuf>,
        timeout: f64,
    ) -> PyResult<Self> {
        let timeout = parse_duration("timeout", timeout.min(MAX_TIMEOUT_S))?;
        let config = ClientConfig {
            zone,
            cluster_id: cluster_id.map(ClusterId),
            timeout,
            // A program can start before its cluster does.
            refusal_timeout: timeout,
            ..ClientConfig::new(endpoints)
        };
        let client = Self { config, tls_directory, connection: Mutex::default() };
        *lock_mutex(&client.connection) = Some(ProcessLocal::new(client.create_connection(None)?));
        Ok(client)
    }

    fn close(&self) {
        let mut local = lock_mutex(&self.connection).take();
        if let Some(connection) = local.as_mut().and_then(ProcessLocal::get_mut) {
            connection.closing.cancel();
        }
    }

    fn get(&self, key: Data, at_ts: Option<u64>, max_staleness: Option<f64>) -> PyResult<Call> {
        let options = parse_read_options(at_ts, max_staleness)?;
        Ok(self.get_connection()?.create_call(async move |client| {
            Ok(client.get_with(key.0, options).await?.row.map(|row| row.value))
        }))
    }

    fn get_many(
        &self,
        keys: &Bound<'_, PyAny>,
        at_ts: Option<u64>,
        max_staleness: Option<f64>,
    ) -> PyResult<Call> {
        let (keys, options) = (parse_keys(keys)?, parse_read_options(at_ts, max_staleness)?);
        let connection = self.get_connection()?;
        if keys.is_empty() {
            return Ok(connection.wrap_future(async { Ok(keys) }));
        }
        Ok(connection.create_call(async move |client| {
            let results = client.get_many(&keys, options).await?.results;
            Ok(Vec::from_iter(results.into_iter().map(|result| result.row)))
        }))
    }

    fn create_scanner(
        &self,
        request: &[u8],
        limit: Option<u64>,
        at_ts: Option<u64>,
        max_staleness: Option<f64>,
    ) -> PyResult<Scanner> {
        let options = parse_read_options(at_ts, max_staleness)?;
        Ok(Scanner::new(self.get_connection()?, decode_message(request)?, limit, options))
    }

    /// Its result is the commit timestamp.
    fn write(
        &self,
        key: Data,
        write: &Bound<'_, PyAny>,
        origin: Data,
        partition_key: Data,
    ) -> PyResult<Call> {
        let mutations = vec![parse_mutation(key, write)?];
        let request = CommitRequest { mutations, origin: origin.0, ..CommitRequest::default() };
        self.create_commit(request, partition_key, async |_, outcome| outcome.into_commit_ts())
    }

    fn add(
        &self,
        key: Data,
        add: &Bound<'_, PyAny>,
        origin: Data,
        partition_key: Data,
    ) -> PyResult<Call> {
        let mutations =
            vec![Mutation::Add { key: key.0.clone(), increment: parse_increment(add)? }];
        let request = CommitRequest { mutations, origin: origin.0, ..CommitRequest::default() };
        self.create_commit(request, partition_key, async move |client, outcome| {
            AddOutcome::read_result(client.get_router(), key.0, outcome, client.get_timeout()).await
        })
    }

    fn commit(
        &self,
        writes: &Bound<'_, PyAny>,
        conditions: &Bound<'_, PyAny>,
        origin: Data,
        partition_key: Data,
    ) -> PyResult<Call> {
        let mutations = writes.call_method0("items")?.try_iter()?.map(|item| {
            let (key, write) = item?.extract()?;
            parse_mutation(key, &write)
        });
        let conditions = conditions.try_iter()?.map(|condition| parse_condition(&condition?));
        let request = CommitRequest {
            mutations: mutations.collect::<PyResult<_>>()?,
            conditions: conditions.collect::<PyResult<_>>()?,
            origin: origin.0,
            ..CommitRequest::default()
        };
        self.create_commit(request, partition_key, async |_, it| v1::CommitResponse::try_from(it))
    }

    fn resend_commit(&self, request: &[u8]) -> PyResult<Call> {
        let message: v1::CommitRequest = decode_message(request)?;
        let connection = self.get_connection()?;
        let call = connection.clone().wrap_future(async move {
            let client = connection.get_client().await.map_err(|error| {
                Error::OutcomeUnknown(format!("an earlier try may have committed: {error}"))
            })?;
            let txn = client.get_router().prepare_txn(message.try_into()?)?;
            let outcome = client.get_router().resend_txn(&txn, client.get_timeout()).await?;
            Ok(v1::CommitResponse::try_from(outcome)?)
        });
        Ok(call.with_sent_commit(SentCommit::from_resend(Bytes::copy_from_slice(request))))
    }

    fn create_runner(
        &self,
        origin: Data,
        partition_key: Data,
        refused_first_try_ms: Option<u64>,
    ) -> PyResult<Runner> {
        Ok(Runner::new(self.get_connection()?, origin.0, partition_key.0, refused_first_try_ms))
    }

    fn open_feed(&self, request: &[u8]) -> PyResult<Feed> {
        Ok(Feed::new(self.get_connection()?, decode_message(request)?))
    }

    fn watch(&self, prefixes: &Bound<'_, PyAny>) -> PyResult<Call> {
        let (prefixes, connection) = (parse_keys(prefixes)?, self.get_connection()?);
        let start_watch = async move |client: torpor_client::Client| {
            Ok(Watch::new(connection, client.watch(prefixes)))
        };
        Ok(self.get_connection()?.create_call(start_watch))
    }

    fn create_feed(&self, request: &[u8]) -> PyResult<Call> {
        let request: v1::CreateFeedRequest = decode_message(request)?;
        Ok(self.get_connection()?.create_call(async move |client| {
            let (name, checkpoint) = (request.name.clone(), parse_start_checkpoint(&request)?);
            match checkpoint {
                Some(it) => client.create_feed_from(&name, request.try_into()?, &it).await,
                None => client.create_feed(&name, request.try_into()?).await,
            }
        }))
    }

    fn list_feeds(&self) -> PyResult<Call> {
        Ok(self.get_connection()?.create_call(async |client| client.list_feeds().await))
    }

    fn seek_feed(&self, request: &[u8]) -> PyResult<Call> {
        let v1::SeekFeedRequest { name, shard, to, .. } = decode_message(request)?;
        Ok(self.get_connection()?.create_call(async move |client| {
            client.seek_feed(&name, shard, parse_seek_target(to)?).await
        }))
    }

    fn drop_feed(&self, name: String) -> PyResult<Call> {
        Ok(self.get_connection()?.create_call(async move |client| client.drop_feed(&name).await))
    }
}
