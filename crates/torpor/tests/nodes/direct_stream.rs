//! A store's side of the `Direct` stream, driven without the Rust client.

use futures::channel::mpsc::{self, UnboundedSender};
use tonic::{Code, Status, Streaming};
use torpor_api::direct::direct_client::DirectClient;
use torpor_api::direct::{self, Envelope, Handshake};
use torpor_proto::request::{RegionOperation, RegionRequest, Reply, Request, Response};
use torpor_proto::txn::AttemptId;
use torpor_proto::{Error, RegionId, Timestamp};

use crate::harness::{MEMBERS, STORES, TEST_TIMEOUT, TestCluster, wait_until};

struct RawStream {
    requests: UnboundedSender<Envelope>,
    replies: Streaming<Envelope>,
}

impl RawStream {
    async fn open(cluster: &TestCluster) -> Self {
        let url = format!("http://{}", cluster.nodes[STORES[0]].get_address());
        let (requests, receiver) = mpsc::unbounded();
        let mut request = tonic::Request::new(receiver);
        Handshake::default().write(request.metadata_mut());
        let mut client = DirectClient::connect(url).await.unwrap();
        Self { requests, replies: client.exchange(request).await.unwrap().into_inner() }
    }

    fn send_payload(&self, payload: Vec<u8>) {
        self.requests.unbounded_send(Envelope::new(payload)).unwrap();
    }

    /// Sends `count` copies of `operation` in one message, with the IDs from 0.
    fn send_batch(&self, operation: RegionOperation, count: u64) {
        let request = Request::Region(RegionRequest::new(RegionId(1), operation));
        let mut payload = Vec::new();
        (0..count).for_each(|id| direct::append_entry(&mut payload, id, &request));
        self.send_payload(payload);
    }

    async fn receive_batch(&mut self) -> Result<Vec<(u64, Reply)>, Status> {
        let envelope = tokio::time::timeout(TEST_TIMEOUT, self.replies.message()).await.unwrap()?;
        Ok(direct::decode_batch(&envelope.unwrap().payload).map(Result::unwrap).collect())
    }
}

#[tokio::test]
async fn stream_answers_pings_refuses_internal_operations_and_ends_at_a_malformed_batch() {
    let cluster = TestCluster::create().await;
    let mut stream = RawStream::open(&cluster).await;
    stream.send_payload(Vec::new());
    assert_eq!(stream.receive_batch().await.unwrap(), []);

    let attempt = AttemptId { begin_ts: Timestamp(1), nonce: 1 };
    stream.send_batch(
        RegionOperation::Resolve {
            txn: Default::default(),
            attempt,
            epoch: torpor_proto::Epoch(1),
            commit_ts: None,
        },
        1,
    );
    let replies = stream.receive_batch().await.unwrap();
    assert!(matches!(replies[..], [(0, Err(Error::InvalidArgument(_)))]), "{replies:?}");

    stream.send_payload(vec![9, 0x7f]);
    assert_eq!(stream.receive_batch().await.unwrap_err().code(), Code::InvalidArgument);
    cluster.connect_client().await.put("key", "value").await.unwrap();
}

#[tokio::test]
async fn burst_above_the_queue_limit_is_partly_refused_and_each_request_has_one_reply() {
    const REQUEST_COUNT: u64 = 50_000;
    let cluster = TestCluster::create().await;
    let mut stream = RawStream::open(&cluster).await;
    stream.send_batch(RegionOperation::GetReplicaStatus, REQUEST_COUNT);
    let (mut ids, mut refused_count) = (Vec::new(), 0);
    while ids.len() < REQUEST_COUNT as usize {
        for (id, reply) in stream.receive_batch().await.unwrap() {
            ids.push(id);
            match reply {
                Ok(Response::Replica(_)) => {}
                Err(Error::Overloaded(_)) => refused_count += 1,
                reply => panic!("unexpected reply {reply:?}"),
            }
        }
    }
    ids.sort_unstable();
    assert!(ids.into_iter().eq(0..REQUEST_COUNT));
    assert!((1..REQUEST_COUNT).contains(&refused_count), "{refused_count} requests were refused");

    stream.send_batch(RegionOperation::GetReplicaStatus, 1);
    assert!(matches!(stream.receive_batch().await.unwrap()[..], [(0, Ok(_))]));
}

/// Without the placement members, the restarted store waits for the confirmation of its disk.
#[tokio::test]
async fn starting_store_refuses_a_forwarded_request() {
    let mut cluster = TestCluster::create().await;
    let topology = cluster.connect_client().await.get_router().get_topology();
    let address = cluster.nodes[STORES[1]].get_address();
    let store = topology.nodes.iter().find(|node| node.addresses.client == address).unwrap().id;
    let mut stream = RawStream::open(&cluster).await;
    for slot in MEMBERS.into_iter().chain([STORES[1]]) {
        cluster.nodes[slot].kill().await;
    }
    cluster.nodes[STORES[1]].start();

    let mut payload = Vec::new();
    direct::append_entry(
        &mut payload,
        0,
        &Request::Forward { store, request: Request::Ping.into() },
    );
    wait_until("the store refuses the request", async || {
        stream.send_payload(payload.clone());
        let replies = stream.receive_batch().await.unwrap();
        matches!(&replies[0].1, Err(Error::Unavailable(message)) if message.contains("does not serve"))
    })
    .await;
}
