//! The reads and writes that unary calls and the `Batch` stream share.

use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use torpor_api::error::WriteError;
use torpor_api::read::{build_scan_response, parse_scan_request};
use torpor_api::v1;
use torpor_api::v1::operation::Request;
use torpor_api::v1::operation_result::Response;
use torpor_api::write::{get_try_kind, parse_identity};
use torpor_feed::FeedClient;
use torpor_flow::{MemoryCharge, estimate_coordination_cost};
use torpor_proto::limits::{MAX_READ_KEYS, MAX_TXN_KEYS, check_limit};
use torpor_proto::service_class::ServiceClass;
use torpor_proto::txn::{Outcome, TryKind, Txn};
use torpor_proto::{Error, ErrorCode, MonotonicTime};
use torpor_routing::{AddOutcome, CommitRequest, Network, ReadOptions, Router};

use super::MAX_TIMEOUT;
use crate::access::{Caller, Role};
use crate::grpc::ClientConnection;

/// The handles of one key in a decoded request, in its copies for retries, and in its result.
const ENTRY_BYTES: usize = 256;
/// It fits the largest message, also as a result of a `Batch` stream.
const MAX_RESPONSE_BYTES: usize = torpor_api::MAX_MESSAGE_BYTES - (1 << 10);

pub trait DecodedSize {
    /// Returns the memory of the running request, apart from its keys and values. One with more entries
    /// than the limits allow is refused before it waits for anything.
    fn estimate_decoded_bytes(&self) -> usize;
}

impl DecodedSize for v1::MultiGetRequest {
    fn estimate_decoded_bytes(&self) -> usize {
        self.keys.len().min(MAX_READ_KEYS) * ENTRY_BYTES
    }
}

impl DecodedSize for v1::CommitRequest {
    fn estimate_decoded_bytes(&self) -> usize {
        let read_count = self.read_set.as_ref().map_or(0, |it| it.keys.len() + it.ranges.len());
        (self.mutations.len() + self.conditions.len() + read_count).min(2 * MAX_TXN_KEYS)
            * ENTRY_BYTES
    }
}

impl DecodedSize for v1::Operation {
    fn estimate_decoded_bytes(&self) -> usize {
        match &self.request {
            Some(Request::MultiGet(request)) => request.estimate_decoded_bytes(),
            Some(Request::Commit(request)) => request.estimate_decoded_bytes(),
            _ => 0,
        }
    }
}

fn build_result<T>(
    result: Result<T, impl Into<v1::OperationError>>,
    build_response: fn(T) -> Response,
) -> Response {
    result.map_or_else(|error| Response::Error(error.into()), build_response)
}

pub struct Operations<N: Network> {
    pub router: Router<N>,
    pub timeout: Duration,
    pub caller: Caller,
    pub client: Arc<ClientConnection>,
    pub service_class: ServiceClass,
}

impl<N: Network> Operations<N> {
    /// Returns a clone with the priority and the timeout of `operation`, which charges the rows that it reads
    /// to `memory`.
    pub fn bind_operation(
        &self,
        operation: &v1::Operation,
        memory: Arc<MemoryCharge>,
    ) -> Result<Self, Error> {
        let service_class = self.service_class.lower_priority(operation.find_priority()?);
        let timeout = match operation.timeout_ms {
            0 => self.timeout,
            timeout_ms => Duration::from_millis(timeout_ms.into()).min(MAX_TIMEOUT),
        };
        Ok(Self {
            router: self.router.with_client(self.client.id, service_class, Some(memory)),
            timeout,
            caller: self.caller.clone(),
            client: self.client.clone(),
            service_class,
        })
    }

    pub async fn get(&self, request: v1::GetRequest) -> Result<v1::GetResponse, Error> {
        self.caller.check_key(Role::ReadOnly, &request.key)?;
        let options = request.options.unwrap_or_default().into();
        let result = self.router.get(request.key.clone(), options, self.timeout).await?;
        let read_ts = result.read_ts.unwrap_or_default().0;
        Ok(v1::GetResponse { row: Some(v1::Row::from_result(request.key, result)), read_ts })
    }

    pub async fn get_many(
        &self,
        request: v1::MultiGetRequest,
    ) -> Result<v1::MultiGetResponse, Error> {
        let owner = request.reserve_for.map(parse_identity).transpose()?;
        let role = if owner.is_some() { Role::ReadWrite } else { Role::ReadOnly };
        request.keys.iter().try_for_each(|key| self.caller.check_key(role, key))?;
        let (keys, options) = (&request.keys, request.options.unwrap_or_default().into());
        let snapshot = match owner {
            None => self.router.get_many(keys, options, self.timeout).await?,
            Some(owner) if options == ReadOptions::default() => {
                let reserved_keys = keys.iter().cloned().collect();
                Box::pin(self.router.reserve_and_get(owner, &reserved_keys, keys, self.timeout))
                    .await?
            }
            Some(_) => {
                let message = "reserve_for reads a fresh snapshot at the leaders; omit options";
                return Err(Error::InvalidArgument(message.into()));
            }
        };
        let rows = (request.keys.into_iter().zip(snapshot.results))
            .map(|(key, result)| v1::Row::from_result(key, result));
        let response = v1::MultiGetResponse { rows: rows.collect(), read_ts: snapshot.read_ts.0 };
        // The router's limit omits the absent keys, which this response repeats.
        check_limit(
            "response size in bytes of the read",
            response.encoded_len(),
            MAX_RESPONSE_BYTES,
        )?;
        Ok(response)
    }

    pub async fn scan(&self, request: v1::ScanRequest) -> Result<v1::ScanResponse, Error> {
        let needs_checkpoint = request.needs_checkpoint;
        let (scan, options, previous) = parse_scan_request(request)?;
        match scan.range.is_empty() {
            true => self.caller.check_role(Role::ReadOnly)?,
            false => self.caller.check_range(Role::ReadOnly, &scan.range)?,
        }
        let is_reverse = scan.is_reverse;
        if needs_checkpoint || previous.is_some() {
            let read = FeedClient::new(&self.router).scan_with_checkpoint(
                scan,
                options,
                previous.as_ref(),
                self.timeout,
            );
            let (page, checkpoint) = Box::pin(read).await?;
            return Ok(build_scan_response(page, is_reverse, Some(checkpoint)));
        }
        let page = self.router.scan(scan, options, self.timeout).await?;
        Ok(build_scan_response(page, is_reverse, None))
    }

    pub async fn commit(
        &self,
        request: v1::CommitRequest,
    ) -> Result<v1::CommitResponse, WriteError> {
        self.run_commit(request, async |outcome| outcome.try_into()).await
    }

    pub async fn add(&self, request: v1::AddRequest) -> Result<v1::AddResponse, WriteError> {
        let key = request.key.clone();
        let read_result =
            |outcome| Box::pin(AddOutcome::read_result(&self.router, key, outcome, self.timeout));
        Ok(self.run_commit(request.into(), read_result).await?.into())
    }

    async fn run_commit<T, F: Future<Output = Result<T, Error>>>(
        &self,
        request: v1::CommitRequest,
        build_response: impl FnOnce(Outcome) -> F,
    ) -> Result<T, WriteError> {
        let (try_kind, has_identity) =
            (get_try_kind(request.identity.as_ref()), request.identity.is_some());
        let deadline = self.router.get_network().now() + self.timeout;
        let txn = self.prepare_commit(request).await;
        let mut txn = txn.map_err(|error| WriteError::from_validation(error, try_kind))?;
        let commit = async {
            loop {
                match self.send_commit(&txn, try_kind, deadline).await {
                    Err(error) if error.get_code() == ErrorCode::Expired && !has_identity => {
                        self.router.restart_txn(&mut txn, deadline).await?;
                    }
                    outcome => return outcome,
                }
            }
        };
        let outcome = commit.await.map_err(|error| self.caller.mask_error(error));
        let outcome = outcome.map_err(|error| WriteError::Refused(error, try_kind))?;
        // A failed add is recorded, so its error holds for every try.
        build_response(outcome).await.map_err(|error| WriteError::from_validation(error, try_kind))
    }

    /// Its `TooLarge` and `InvalidArgument` must depend only on `request`: clients take them as final.
    async fn prepare_commit(&self, request: v1::CommitRequest) -> Result<Txn, Error> {
        let request = CommitRequest::try_from(request)?;
        self.caller.check_commit(&request.mutations, &request.conditions, &request.read_set)?;
        self.router.prepare_dated_txn(request, self.timeout).await
    }

    async fn send_commit(
        &self,
        txn: &Txn,
        try_kind: TryKind,
        deadline: MonotonicTime,
    ) -> Result<Outcome, Error> {
        let timeout = deadline - self.router.get_network().now();
        let commit = self.admit_and_commit(txn, timeout);
        match try_kind {
            TryKind::First => commit.await,
            _ => self.router.prefer_recorded_outcome(txn, timeout, commit).await,
        }
    }

    async fn admit_and_commit(&self, txn: &Txn, mut timeout: Duration) -> Result<Outcome, Error> {
        let cost = estimate_coordination_cost(txn, 0);
        let (network, mut permit) = (self.router.get_network(), None);
        if cost.is_bulk() {
            let (window, deadline) = (&self.client.limits.bulk_writes, network.now() + timeout);
            permit = Box::pin(window.acquire_permit(network, self.client.id, cost, deadline)).await;
            if permit.is_none() {
                let message =
                    "the store has too many large writes in progress; lower the request rate";
                return Err(Error::Overloaded(message.into()));
            }
            timeout = deadline - network.now();
        }
        self.router.commit_admitted_txn(txn, timeout, permit).await
    }

    pub async fn get_region(
        &self,
        request: v1::GetRegionRequest,
    ) -> Result<v1::GetRegionResponse, Error> {
        self.caller.check_key(Role::ReadOnly, &request.key)?;
        let mut info = self.router.get_region_info(request.key, self.timeout).await?;
        self.caller.mask_region_range(&mut info.descriptor.range);
        Ok(info.into())
    }

    /// Commits a request without conditions.
    pub async fn write(&self, request: v1::CommitRequest) -> Result<v1::WriteResponse, WriteError> {
        let response = self.commit(request).await?;
        if !response.committed {
            let message = "identity belongs to an earlier transaction with other contents";
            return Err(WriteError::Refused(
                Error::InvalidArgument(message.into()),
                TryKind::First,
            ));
        }
        Ok(v1::WriteResponse { commit_ts: response.commit_ts })
    }

    pub async fn run_operation(&self, operation: v1::Operation) -> v1::OperationResult {
        let response = match operation.request {
            Some(Request::Get(it)) => build_result(self.get(it).await, Response::Get),
            Some(Request::MultiGet(it)) => {
                build_result(self.get_many(it).await, Response::MultiGet)
            }
            Some(Request::Scan(it)) => build_result(self.scan(it).await, Response::Scan),
            Some(Request::Put(it)) => build_result(self.write(it.into()).await, Response::Put),
            Some(Request::Delete(it)) => {
                build_result(self.write(it.into()).await, Response::Delete)
            }
            Some(Request::Add(it)) => build_result(self.add(it).await, Response::Add),
            Some(Request::Commit(it)) => build_result(self.commit(it).await, Response::Commit),
            None => {
                let error = Error::InvalidArgument("the operation has an unknown kind".into());
                Response::Error(error.into())
            }
        };
        v1::OperationResult { id: operation.id, response: Some(response) }
    }
}
