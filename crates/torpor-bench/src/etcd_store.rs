//! Drives etcd with the simple mix, for comparison: linearizable reads, and a watch as the feed.
//!
//! A revision stands for a timestamp, so every check applies, but the resolved lag has no meaning.

use futures::{Stream, StreamExt, TryStreamExt, stream};
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::Channel;
use tonic_prost::ProstCodec;
use torpor_client::ClientConfig;
use torpor_proto::read::Row;
use torpor_proto::txn::{CommittedWrite, Mutation};
use torpor_proto::{Error, Key, KeyRange, Timestamp};

use crate::store::{Cluster, FeedItem, Locality, Modify, ReadResult, Scan, Store};
use crate::unary_store::{connect_channel, convert_status};

/// The fields of etcd's v3 API that this driver uses.
mod messages {
    use bytes::Bytes;
    use prost::Message;

    #[derive(Message)]
    pub struct Header {
        #[prost(uint64, tag = 3)]
        pub revision: u64,
    }

    #[derive(Message)]
    pub struct KeyValue {
        #[prost(bytes = "bytes", tag = 1)]
        pub key: Bytes,
        #[prost(uint64, tag = 3)]
        pub mod_revision: u64,
        #[prost(bytes = "bytes", tag = 5)]
        pub value: Bytes,
    }

    #[derive(Message)]
    pub struct RangeRequest {
        #[prost(bytes = "bytes", tag = 1)]
        pub key: Bytes,
    }

    #[derive(Message)]
    pub struct RangeResponse {
        #[prost(message, optional, tag = 1)]
        pub header: Option<Header>,
        #[prost(message, repeated, tag = 2)]
        pub rows: Vec<KeyValue>,
    }

    #[derive(Message)]
    pub struct PutRequest {
        #[prost(bytes = "bytes", tag = 1)]
        pub key: Bytes,
        #[prost(bytes = "bytes", tag = 2)]
        pub value: Bytes,
    }

    #[derive(Message)]
    pub struct Operation {
        #[prost(message, optional, tag = 2)]
        pub put: Option<PutRequest>,
    }

    #[derive(Message)]
    pub struct TxnRequest {
        #[prost(message, repeated, tag = 2)]
        pub success: Vec<Operation>,
    }

    /// The response to a put or a transaction.
    #[derive(Message)]
    pub struct WriteResponse {
        #[prost(message, optional, tag = 1)]
        pub header: Option<Header>,
    }

    #[derive(Message)]
    pub struct WatchCreateRequest {
        #[prost(bytes = "bytes", tag = 1)]
        pub key: Bytes,
        #[prost(bytes = "bytes", tag = 2)]
        pub range_end: Bytes,
        #[prost(uint64, tag = 3)]
        pub start_revision: u64,
    }

    #[derive(Message)]
    pub struct WatchRequest {
        #[prost(message, optional, tag = 1)]
        pub create: Option<WatchCreateRequest>,
    }

    #[derive(Message)]
    pub struct Event {
        #[prost(message, optional, tag = 2)]
        pub row: Option<KeyValue>,
    }

    #[derive(Message)]
    pub struct WatchResponse {
        #[prost(message, repeated, tag = 11)]
        pub events: Vec<Event>,
    }
}

pub struct EtcdStore {
    channel: Channel,
}

/// `config.endpoints` are the members' client addresses, which also serve their metrics.
pub fn describe_etcd_cluster(config: ClientConfig) -> Cluster<ClientConfig> {
    let metrics_addresses = config.endpoints.clone();
    Cluster {
        client_config: config,
        zones: vec!["etcd".into()],
        region_count: 1,
        metrics_credentials: None,
        metrics_addresses,
    }
}

fn refuse_operation<T>() -> Result<T, Error> {
    Err(Error::InvalidArgument("the etcd driver runs only workloads of puts and gets".into()))
}

fn get_revision(header: Option<messages::Header>) -> Timestamp {
    Timestamp(header.unwrap_or_default().revision)
}

/// A response holds whole revisions, in order.
fn convert_events(response: messages::WatchResponse) -> Vec<Result<FeedItem, Error>> {
    let rows: Vec<_> = response.events.into_iter().filter_map(|event| event.row).collect();
    let revisions = rows.chunk_by(|left, right| left.mod_revision == right.mod_revision);
    let transactions = revisions.map(|rows| {
        let put = |row: &messages::KeyValue| Mutation::Put {
            key: row.key.clone(),
            value: row.value.clone(),
        };
        let mut mutations: Vec<_> = rows.iter().map(put).collect();
        mutations.sort_by(|left, right| left.key().cmp(right.key()));
        let commit_ts = Timestamp(rows[0].mod_revision);
        FeedItem::Transaction(
            CommittedWrite {
                commit_ts,
                header: Default::default(),
                mutations,
                old_values: Default::default(),
            }
            .into(),
        )
    });
    let resolved = rows.last().map(|row| FeedItem::Resolved(Timestamp(row.mod_revision)));
    transactions.chain(resolved).map(Ok).collect()
}

impl EtcdStore {
    async fn get_ready_client(&self) -> Result<Grpc<Channel>, Error> {
        let mut client = Grpc::new(self.channel.clone()).max_decoding_message_size(usize::MAX);
        client.ready().await.map_err(|error| Error::Unavailable(error.to_string()))?;
        Ok(client)
    }

    async fn call<R: prost::Message + Default + 'static>(
        &self,
        path: &'static str,
        message: impl prost::Message + 'static,
    ) -> Result<R, Error> {
        let (request, path) = (tonic::Request::new(message), PathAndQuery::from_static(path));
        let response =
            self.get_ready_client().await?.unary(request, path, ProstCodec::default()).await;
        Ok(response.map_err(convert_status)?.into_inner())
    }

    async fn read_key(&self, key: Key) -> Result<messages::RangeResponse, Error> {
        self.call("/etcdserverpb.KV/Range", messages::RangeRequest { key }).await
    }
}

impl Store for EtcdStore {
    type Config = ClientConfig;

    async fn connect(config: &ClientConfig, _zone: &str) -> Result<Self, Error> {
        let addresses: Vec<_> = config.endpoints.iter().map(String::as_str).collect();
        Ok(Self { channel: connect_channel(&addresses, config.timeout, None).await? })
    }

    async fn get(&self, key: Key) -> Result<ReadResult<Option<Row>>, Error> {
        let row = self.read_key(key).await?.rows.pop();
        let data = row.map(|it| Row {
            expires_at_ms: None,
            key: it.key,
            value: it.value,
            commit_ts: Timestamp(it.mod_revision),
        });
        Ok(ReadResult { data, locality: Locality::Unknown })
    }

    async fn update(&self, _keys: &[Key], _modify: impl Modify) -> Result<Timestamp, Error> {
        refuse_operation()
    }

    async fn scan(&self, _scan: Scan) -> Result<ReadResult<Vec<Row>>, Error> {
        refuse_operation()
    }

    async fn commit(&self, mutations: Vec<Mutation>) -> Result<Timestamp, Error> {
        let convert_mutation = |mutation| match mutation {
            Mutation::Put { key, value } => Ok(messages::PutRequest { key, value }),
            _ => refuse_operation(),
        };
        let mut puts =
            mutations.into_iter().map(convert_mutation).collect::<Result<Vec<_>, _>>()?;
        let response: messages::WriteResponse = if puts.len() == 1 {
            self.call("/etcdserverpb.KV/Put", puts.remove(0)).await?
        } else {
            let success =
                puts.into_iter().map(|put| messages::Operation { put: Some(put) }).collect();
            self.call("/etcdserverpb.KV/Txn", messages::TxnRequest { success }).await?
        };
        Ok(get_revision(response.header))
    }

    async fn get_timestamp(&self) -> Result<Timestamp, Error> {
        Ok(get_revision(self.read_key("revision".into()).await?.header))
    }

    async fn subscribe(
        &self,
        range: KeyRange,
        start_ts: Timestamp,
    ) -> Result<impl Stream<Item = Result<FeedItem, Error>>, Error> {
        // In etcd's protocol, a zero byte stands for an unbounded end.
        let [key, range_end] = [range.start, range.end]
            .map(|bound| if bound.is_empty() { Key::from_static(&[0]) } else { bound });
        let create =
            messages::WatchCreateRequest { key, range_end, start_revision: start_ts.next().0 };
        let requests = stream::iter([messages::WatchRequest { create: Some(create) }])
            .chain(stream::pending());
        let path = PathAndQuery::from_static("/etcdserverpb.Watch/Watch");
        let mut client = self.get_ready_client().await?;
        let response =
            client.streaming(tonic::Request::new(requests), path, ProstCodec::default()).await;
        let responses = response.map_err(convert_status)?.into_inner().map_err(convert_status);
        Ok(responses.map_ok(|response| stream::iter(convert_events(response))).try_flatten())
    }
}
