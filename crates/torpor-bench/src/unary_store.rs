//! Drives Torpor as a program with generated stubs alone would: unary gRPC calls to one store of its
//! zone, which forwards them. The feed and the checks' timestamps go through the Rust client.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::Stream;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Status};
use torpor_api::v1::torpor_client::TorporClient;
use torpor_api::v1::{self, mutation};
use torpor_client::ClientConfig;
use torpor_proto::limits::MAX_READ_KEYS;
use torpor_proto::placement::NodeRole;
use torpor_proto::read::Row;
use torpor_proto::txn::Mutation;
use torpor_proto::{Error, Key, KeyRange, NodeId, Timestamp};
use torpor_tls::{Credentials, create_grpc_connector};

use crate::TorporStore;
use crate::store::{FeedItem, Locality, Modify, ReadResult, Scan, Store};

#[derive(Clone)]
pub struct UnaryStore {
    stub: TorporClient<Channel>,
    direct: TorporStore,
    /// Of a refused reservation. The next update reserves with it.
    refused_first_try_ms: Cell<Option<u64>>,
}

/// Connects to the next of `addresses`, so that a process's clients are spread over them.
pub(crate) async fn connect_channel(
    addresses: &[&str],
    timeout: Duration,
    credentials: Option<Credentials>,
) -> Result<Channel, Error> {
    static CONNECTION_COUNT: AtomicUsize = AtomicUsize::new(0);
    let index = CONNECTION_COUNT.fetch_add(1, Ordering::Relaxed).checked_rem(addresses.len());
    let address =
        addresses[index.ok_or(Error::InvalidArgument("no endpoint to connect to".into()))?];
    let convert_error = |error| Error::Unavailable(format!("cannot connect to {address}: {error}"));
    let endpoint = Endpoint::from_shared(format!("http://{address}")).map_err(convert_error)?;
    let connector = create_grpc_connector(credentials);
    endpoint.timeout(timeout).connect_with_connector(connector).await.map_err(convert_error)
}

/// Any other failure leaves a commit's outcome open.
pub(crate) fn convert_status(status: Status) -> Error {
    match status.code() {
        Code::Aborted => Error::Conflict,
        Code::ResourceExhausted => Error::Overloaded(status.message().into()),
        _ => Error::Unavailable(status.to_string()),
    }
}

fn convert_row(row: v1::Row) -> Option<Row> {
    Some(Row {
        key: row.key,
        value: row.value?,
        commit_ts: Timestamp(row.commit_ts),
        expires_at_ms: row.expires_at_ms,
    })
}

fn create_identity(first_try_ms: u64) -> v1::TxnIdentity {
    v1::TxnIdentity {
        id: rand::random::<[u8; 16]>().to_vec().into(),
        first_try_ms,
        attempt: 1,
        ..Default::default()
    }
}

fn convert_mutation(mutation: Mutation) -> v1::Mutation {
    let kind = match mutation {
        Mutation::Put { key, value } => {
            mutation::Kind::Put(mutation::Put { key, value, ttl_ms: None })
        }
        Mutation::Delete { key } => mutation::Kind::Delete(mutation::Delete { key }),
        _ => unreachable!("a workload has only plain puts and deletes"),
    };
    v1::Mutation { kind: Some(kind) }
}

impl UnaryStore {
    async fn send_commit(
        &self,
        mutations: Vec<Mutation>,
        mut request: v1::CommitRequest,
    ) -> Result<Timestamp, Error> {
        if let Some(identity) = &mut request.identity {
            identity.record_key =
                mutations.iter().map(Mutation::key).min().cloned().unwrap_or_default();
        }
        request.mutations = mutations.into_iter().map(convert_mutation).collect();
        let response = self.stub.clone().commit(request).await.map_err(convert_status)?;
        Ok(Timestamp(response.into_inner().commit_ts))
    }
}

impl Store for UnaryStore {
    type Config = ClientConfig;

    async fn connect(config: &ClientConfig, zone: &str) -> Result<Self, Error> {
        let direct = TorporStore::connect(config, zone).await?;
        let topology = direct.get_topology();
        let stores =
            topology.nodes.iter().filter(|it| it.role == NodeRole::Store && it.zone == zone);
        let addresses: Vec<_> = stores.map(|store| store.addresses.client.as_str()).collect();
        let stub = TorporClient::new(
            connect_channel(&addresses, config.timeout, config.credentials.clone()).await?,
        )
        .max_decoding_message_size(torpor_api::MAX_MESSAGE_BYTES);
        Ok(Self { stub, direct, refused_first_try_ms: Cell::new(None) })
    }

    async fn get(&self, key: Key) -> Result<ReadResult<Option<Row>>, Error> {
        let response = self.stub.clone().get(v1::GetRequest { key, options: None }).await;
        let row = response.map_err(convert_status)?.into_inner().row.unwrap_or_default();
        let locality = self.direct.get_locality(NodeId(row.store_id));
        Ok(ReadResult { data: convert_row(row), locality })
    }

    async fn commit(&self, mutations: Vec<Mutation>) -> Result<Timestamp, Error> {
        self.send_commit(mutations, v1::CommitRequest::default()).await
    }

    /// Follows `docs/api.md`: after a conflict the read reserves its keys, and after a refusal it
    /// keeps its `first_try_ms`.
    async fn update(&self, keys: &[Key], mut modify: impl Modify) -> Result<Timestamp, Error> {
        let mut identity = self.refused_first_try_ms.take().map(create_identity);
        loop {
            let request = v1::MultiGetRequest {
                keys: keys.to_vec(),
                options: None,
                reserve_for: identity.clone(),
            };
            let response = self.stub.clone().multi_get(request).await.map_err(convert_status);
            if let (Err(Error::Overloaded(_)), Some(identity)) = (&response, &identity) {
                self.refused_first_try_ms.set(Some(identity.first_try_ms));
            }
            let v1::MultiGetResponse { rows, read_ts } = response?.into_inner();
            let mutations = modify(rows.into_iter().map(convert_row).collect())?;
            let read_set = Some(v1::ReadSet { read_ts, keys: keys.to_vec(), ranges: Vec::new() });
            match self
                .send_commit(
                    mutations,
                    v1::CommitRequest { read_set, identity, ..Default::default() },
                )
                .await
            {
                Err(Error::Conflict) => {}
                result => return result,
            }
            identity = Some(create_identity(Timestamp(read_ts).physical_ms()));
        }
    }

    async fn scan(&self, scan: Scan) -> Result<ReadResult<Vec<Row>>, Error> {
        let consistency =
            scan.read_ts.map(|read_ts| v1::read_options::Consistency::AtTs(read_ts.0));
        let mut request = v1::ScanRequest {
            start: scan.range.start,
            end: scan.range.end,
            reverse: scan.is_reverse,
            options: Some(v1::ReadOptions { consistency, store_id: 0 }),
            ..v1::ScanRequest::default()
        };
        let mut result = ReadResult { data: Vec::new(), locality: Locality::Unknown };
        loop {
            request.limit = (scan.row_limit as usize - result.data.len()).min(MAX_READ_KEYS) as u32;
            let page =
                self.stub.clone().scan(request.clone()).await.map_err(convert_status)?.into_inner();
            if let Some(row) = page.rows.first() {
                result.locality = self.direct.get_locality(NodeId(row.store_id));
            }
            result.data.extend(page.rows.into_iter().filter_map(convert_row));
            request.page_token = page.next_page_token;
            if request.page_token.is_empty() || result.data.len() >= scan.row_limit as usize {
                return Ok(result);
            }
        }
    }

    async fn get_timestamp(&self) -> Result<Timestamp, Error> {
        self.direct.get_timestamp().await
    }

    async fn subscribe(
        &self,
        range: KeyRange,
        start_ts: Timestamp,
    ) -> Result<impl Stream<Item = Result<FeedItem, Error>>, Error> {
        self.direct.subscribe(range, start_ts).await
    }
}
