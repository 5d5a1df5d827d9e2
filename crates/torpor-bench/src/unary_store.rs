//! Drives Torpor as a program with generated stubs alone would: one unary gRPC call per get or commit,
//! at one store of its zone, which forwards it. Everything else goes through the Rust client.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::Stream;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Status};
use torpor_api::v1::torpor_client::TorporClient;
use torpor_api::v1::{self, mutation};
use torpor_client::ClientConfig;
use torpor_proto::placement::NodeRole;
use torpor_proto::read::Row;
use torpor_proto::txn::{Mutation, ReadSet};
use torpor_proto::{Error, Key, NodeId, Timestamp};

use crate::TorporStore;
use crate::store::{FeedItem, ReadResult, Scan, Store};

pub struct UnaryStore {
    stub: TorporClient<Channel>,
    direct: TorporStore,
}

/// Connects to the next of `addresses`, so that a process's clients are spread over them.
pub(crate) async fn connect_channel(
    addresses: &[&str],
    timeout: Duration,
) -> Result<Channel, Error> {
    static CONNECTION_COUNT: AtomicUsize = AtomicUsize::new(0);
    let index = CONNECTION_COUNT.fetch_add(1, Ordering::Relaxed).checked_rem(addresses.len());
    let address =
        addresses[index.ok_or(Error::InvalidArgument("no endpoint to connect to".into()))?];
    let convert_error = |error| Error::Unavailable(format!("cannot connect to {address}: {error}"));
    let endpoint = Endpoint::from_shared(format!("http://{address}")).map_err(convert_error)?;
    endpoint.timeout(timeout).connect().await.map_err(convert_error)
}

/// Any other failure leaves a commit's outcome open.
pub(crate) fn convert_status(status: Status) -> Error {
    match status.code() {
        Code::Aborted => Error::Conflict,
        _ => Error::Unavailable(status.to_string()),
    }
}

fn convert_mutation(mutation: Mutation) -> v1::Mutation {
    let kind = match mutation {
        Mutation::Put { key, value } => mutation::Kind::Put(mutation::Put { key, value }),
        Mutation::Delete { key } => mutation::Kind::Delete(mutation::Delete { key }),
    };
    v1::Mutation { kind: Some(kind) }
}

impl Store for UnaryStore {
    type Config = ClientConfig;

    async fn connect(config: &ClientConfig, zone: &str) -> Result<Self, Error> {
        let direct = TorporStore::connect(config, zone).await?;
        let topology = direct.get_topology();
        let stores =
            topology.nodes.iter().filter(|it| it.role == NodeRole::Store && it.zone == zone);
        let addresses: Vec<_> = stores.map(|store| store.addresses.client.as_str()).collect();
        let stub = TorporClient::new(connect_channel(&addresses, config.timeout).await?);
        Ok(Self { stub, direct })
    }

    async fn get(&self, key: Key) -> Result<ReadResult<Option<Row>>, Error> {
        let response = self.stub.clone().get(v1::GetRequest { key, options: None }).await;
        let row = response.map_err(convert_status)?.into_inner().row.unwrap_or_default();
        let (key, commit_ts) = (row.key, Timestamp(row.commit_ts));
        let data = row.value.map(|value| Row { key, value, commit_ts });
        Ok(ReadResult { data, locality: self.direct.get_locality(NodeId(row.store_id)) })
    }

    async fn commit(
        &self,
        mutations: Vec<Mutation>,
        read_set: ReadSet,
    ) -> Result<Timestamp, Error> {
        let (read_ts, ranges) =
            (read_set.read_ts.0, Vec::from_iter(read_set.spans.into_iter().map(Into::into)));
        let request = v1::CommitRequest {
            mutations: mutations.into_iter().map(convert_mutation).collect(),
            read_set: (!ranges.is_empty()).then(|| v1::ReadSet {
                read_ts,
                keys: Vec::new(),
                ranges,
            }),
            ..v1::CommitRequest::default()
        };
        let response = self.stub.clone().commit(request).await.map_err(convert_status)?;
        Ok(Timestamp(response.into_inner().commit_ts))
    }

    async fn get_snapshot(&self, keys: &[Key]) -> Result<(Vec<Option<Row>>, Timestamp), Error> {
        self.direct.get_snapshot(keys).await
    }

    async fn scan(&self, scan: Scan) -> Result<ReadResult<Vec<Row>>, Error> {
        self.direct.scan(scan).await
    }

    async fn get_timestamp(&self) -> Result<Timestamp, Error> {
        self.direct.get_timestamp().await
    }

    async fn subscribe(
        &self,
        start_ts: Timestamp,
    ) -> Result<impl Stream<Item = Result<FeedItem, Error>>, Error> {
        self.direct.subscribe(start_ts).await
    }
}
