//! Sends the requests of a history through the generated stubs of the public gRPC service.

use std::time::Duration;

use anyhow::Result;
use tonic::Status;
use tonic::transport::{Channel, Endpoint};
use torpor_api::error::ERROR_CODE_TRAILER;
use torpor_api::v1::read_options::Consistency;
use torpor_api::v1::torpor_client::TorporClient;
use torpor_api::v1::{self, condition, mutation};
use torpor_client::ErrorCode;

use super::keys::{KeySpace, decode_text, encode_span, encode_text};
use crate::history::{
    Commit, Expected, Freshness, Increment, Read, ReadResult, Reply, Row, Target, Timestamp,
};

const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);

pub type Stub = TorporClient<Channel>;

/// The stub connects on demand, and detects a machine that has lost power by HTTP/2 pings.
pub fn create_stub(address: &str) -> Result<Stub> {
    let endpoint = Endpoint::from_shared(format!("http://{address}"))?
        .connect_timeout(KEEPALIVE_INTERVAL)
        .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_INTERVAL * 5);
    let stub = TorporClient::new(endpoint.connect_lazy());
    Ok(stub.max_decoding_message_size(torpor_api::MAX_MESSAGE_BYTES))
}

pub struct GrpcCall<'a> {
    pub stub: Stub,
    pub key_space: &'a KeySpace,
    pub timeout: Duration,
}

impl GrpcCall<'_> {
    pub async fn send_read(mut self, read: &Read) -> Reply {
        let timeout = self.timeout;
        await_reply(timeout, async { self.read_rows(read).await.map(Reply::Read) }).await
    }

    pub async fn send_commit(mut self, commit: &Commit, attempt: u32) -> Reply {
        await_reply(self.timeout, self.commit(commit, attempt)).await
    }

    fn build_request<T>(&self, message: T) -> tonic::Request<T> {
        let mut request = tonic::Request::new(message);
        request.set_timeout(self.timeout);
        request
    }

    async fn read_rows(&mut self, read: &Read) -> Result<ReadResult, Status> {
        let consistency = match read.freshness {
            Freshness::Fresh => None,
            Freshness::At(ts) => Some(Consistency::AtTs(ts.0)),
            Freshness::MaxStalenessMs(ms) => Some(Consistency::MaxStalenessMs(ms)),
        };
        let options = Some(v1::ReadOptions { consistency, store_id: read.store.unwrap_or(0) });
        let mut result = ReadResult::default();
        match &read.target {
            Target::Get(key) => {
                let request = self.build_request(v1::GetRequest { key: encode_text(key), options });
                let response = self.stub.get(request).await?.into_inner();
                self.add_rows(&mut result, response.row.as_slice(), response.read_ts);
            }
            Target::MultiGet(keys) => {
                let keys = keys.iter().map(|key| encode_text(key)).collect();
                let request =
                    self.build_request(v1::MultiGetRequest { keys, options, reserve_for: None });
                let response = self.stub.multi_get(request).await?.into_inner();
                self.add_rows(&mut result, &response.rows, response.read_ts);
            }
            Target::Scan { span, is_reverse, limit } => {
                let mut scan = v1::ScanRequest {
                    start: encode_text(&span.start),
                    end: encode_text(&span.end),
                    reverse: *is_reverse,
                    // Smaller than `limit`, so that page tokens are used.
                    limit: limit.div_ceil(2) as u32,
                    options,
                    ..v1::ScanRequest::default()
                };
                loop {
                    let request = self.build_request(scan.clone());
                    let page = self.stub.scan(request).await?.into_inner();
                    self.add_rows(&mut result, &page.rows, page.read_ts);
                    scan.page_token = page.next_page_token;
                    if scan.page_token.is_empty() || result.rows.len() >= *limit {
                        break;
                    }
                }
                result.rows.truncate(*limit);
            }
        }
        Ok(result)
    }

    fn add_rows(&self, result: &mut ReadResult, rows: &[v1::Row], read_ts: u64) {
        result.read_ts = result.read_ts.or((read_ts != 0).then_some(Timestamp(read_ts)));
        result.stores.extend(rows.iter().map(|row| row.store_id));
        let present_rows = rows.iter().filter_map(|row| {
            let (key, value) = (decode_text(&row.key), decode_text(row.value.as_ref()?));
            Some(Row { key, value, commit_ts: Some(Timestamp(row.commit_ts)) })
        });
        result.rows.extend(present_rows.filter(|row| self.key_space.is_own_key(&row.key)));
    }

    async fn commit(&mut self, commit: &Commit, attempt: u32) -> Result<Reply, Status> {
        let request = self.build_commit_request(commit, attempt);
        let is_blind =
            request.conditions.is_empty() && request.read_set.is_none() && commit.adds.is_empty();
        if let ([v1::Mutation { kind: Some(kind) }], true) = (&request.mutations[..], is_blind) {
            let identity = request.identity;
            let response = match kind.clone() {
                mutation::Kind::Put(mutation::Put { key, value, ttl_ms }) => {
                    let request = self.build_request(v1::PutRequest {
                        ttl_ms,
                        key,
                        value,
                        identity,
                        ..Default::default()
                    });
                    self.stub.put(request).await?
                }
                mutation::Kind::Delete(mutation::Delete { key }) => {
                    let request = self.build_request(v1::DeleteRequest {
                        key,
                        identity,
                        ..Default::default()
                    });
                    self.stub.delete(request).await?
                }
                mutation::Kind::Add(_) => unreachable!("an add is not blind"),
            };
            return Ok(Reply::Committed(Timestamp(response.into_inner().commit_ts)));
        }
        let request = self.build_request(request);
        let response = self.stub.commit(request).await?.into_inner();
        if response.committed {
            return Ok(Reply::Committed(Timestamp(response.commit_ts)));
        }
        if let Some(failure) = response.failed_add {
            return Ok(Reply::OutOfBounds {
                key: decode_text(&failure.key),
                actual: failure.actual_value,
            });
        }
        let failure = response.failed_condition.unwrap_or_default();
        let commit_ts = Timestamp(failure.actual_commit_ts);
        let actual = failure.actual_value.map(|value| (decode_text(&value), commit_ts));
        Ok(super::build_failed_condition(commit, failure.index, actual))
    }

    fn build_commit_request(&self, commit: &Commit, attempt: u32) -> v1::CommitRequest {
        let mutations = commit.writes.iter().map(|(key, value)| {
            let key = encode_text(key);
            let kind = match value.as_deref().map(encode_text) {
                Some(value) => {
                    mutation::Kind::Put(mutation::Put { key, value, ttl_ms: commit.ttl_ms })
                }
                None => mutation::Kind::Delete(mutation::Delete { key }),
            };
            v1::Mutation { kind: Some(kind) }
        });
        let adds = commit.adds.iter().map(|(key, &Increment { delta, min, max })| {
            let add = mutation::Add { key: encode_text(key), delta, min, max };
            v1::Mutation { kind: Some(mutation::Kind::Add(add)) }
        });
        let conditions = commit.conditions.iter().map(|(key, expected)| {
            let expected = match expected {
                Expected::Absent => condition::Expected::Absent(true),
                Expected::Value(value) => condition::Expected::Value(encode_text(value)),
                Expected::CommitTs(ts) => condition::Expected::CommitTs(ts.0),
            };
            v1::Condition { key: encode_text(key), expected: Some(expected) }
        });
        let id = self.key_space.encode_txn_id(commit.txn).to_vec().into();
        v1::CommitRequest {
            conditions: conditions.collect(),
            mutations: mutations.chain(adds).collect(),
            read_set: commit.read_set.as_ref().map(|read_set| v1::ReadSet {
                read_ts: read_set.read_ts.0,
                keys: Vec::new(),
                ranges: read_set.spans.iter().map(|span| encode_span(span).into()).collect(),
            }),
            identity: commit.first_try_ms.map(|first_try_ms| v1::TxnIdentity {
                id,
                first_try_ms,
                record_key: commit
                    .list_keys()
                    .min()
                    .map(|key| encode_text(key))
                    .unwrap_or_default(),
                attempt,
            }),
            ..v1::CommitRequest::default()
        }
    }
}

fn convert_status(status: &Status) -> Reply {
    let message = format!("gRPC {:?}: {}", status.code(), status.message());
    let code = status.metadata().get(ERROR_CODE_TRAILER);
    match code.and_then(|code| code.to_str().ok()?.parse().ok()) {
        Some(ErrorCode::Conflict) => Reply::Conflict,
        Some(ErrorCode::Expired) => Reply::Expired(message),
        Some(ErrorCode::Overloaded | ErrorCode::DiskFull) => Reply::Refused(message),
        _ => Reply::Unknown(message),
    }
}

async fn await_reply(
    timeout: Duration,
    call: impl Future<Output = Result<Reply, Status>>,
) -> Reply {
    match tokio::time::timeout(timeout, call).await {
        Ok(Ok(reply)) => reply,
        Ok(Err(status)) => convert_status(&status),
        Err(_) => Reply::Unknown(format!("no gRPC response within {timeout:?}")),
    }
}
