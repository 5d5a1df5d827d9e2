//! Tests of the network against a mock node.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Instant;

use futures::StreamExt;
use futures::stream::BoxStream;
use tonic::transport::server::TcpIncoming;
use tonic::{Status, Streaming};
use torpor_api::direct::direct_server::{Direct, DirectServer};
use torpor_api::direct::{Envelope, accept_handshake, append_entry, decode_batch};
use torpor_proto::placement::{NodeAddresses, NodeRole, PlacementResponse};
use torpor_proto::request::Response;
use torpor_proto::version::VersionRange;
use torpor_proto::{ErrorCode, RegionId, Timestamp};

use super::*;

/// In the year 2096, so the local clock is behind.
const CLUSTER_TIME_MS: u64 = 4_000_000_000_000;
const CLUSTER: ClusterId = ClusterId(77);
const NODE: NodeId = NodeId(4);
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Answers `GetTopology`, `GetTimestamp` and `Ping`, and holds any other request forever.
#[derive(Default)]
struct MockNode {
    address: String,
    cluster: ClusterId,
    stream_count: AtomicUsize,
    /// Streams with a lower index than this send nothing more, like one behind a partition.
    silenced_stream_count: AtomicUsize,
    batch_count: AtomicUsize,
    /// Includes the refused streams.
    dial_count: AtomicUsize,
    held_count: AtomicUsize,
}

impl MockNode {
    async fn start() -> Arc<Self> {
        Self::start_in_cluster(CLUSTER)
    }

    fn start_in_cluster(cluster: ClusterId) -> Arc<Self> {
        let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = incoming.local_addr().unwrap().to_string();
        let node = Arc::new(Self { address, cluster, ..Self::default() });
        let service = DirectServer::new(MockService(node.clone()));
        tokio::spawn(tonic::transport::Server::builder().serve_with_incoming(service, incoming));
        node
    }

    async fn connect(&self) -> DirectNetwork {
        let config = ClientConfig { timeout: TEST_TIMEOUT, ..ClientConfig::new([&self.address]) };
        DirectNetwork::connect(&config).await.unwrap().0
    }

    fn get_topology(&self) -> Topology {
        let addresses = NodeAddresses { client: self.address.clone(), ..NodeAddresses::default() };
        let node = NodeInfo { id: NODE, role: NodeRole::Store, zone: "a".into(), addresses };
        Topology { cluster: self.cluster, nodes: vec![node], region_count: 1 }
    }

    fn answer_batch(&self, payload: &[u8]) -> Envelope {
        self.batch_count.fetch_add(1, SeqCst);
        let mut replies = Vec::new();
        for (id, request) in decode_batch(payload).map(Result::unwrap) {
            let response = match request {
                Request::GetTimestamp => Response::Timestamp(Timestamp(id)),
                Request::Placement(_) => {
                    Response::Placement(Box::new(PlacementResponse::Topology(self.get_topology())))
                }
                Request::Ping => Response::Done,
                _ => {
                    self.held_count.fetch_add(1, SeqCst);
                    continue;
                }
            };
            append_entry(&mut replies, id, &Reply::Ok(response));
        }
        Envelope {
            payload: replies.into(),
            cluster_time_ms: Some(CLUSTER_TIME_MS),
            ..Envelope::default()
        }
    }
}

struct MockService(Arc<MockNode>);

#[tonic::async_trait]
impl Direct for MockService {
    type ExchangeStream = BoxStream<'static, Result<Envelope, Status>>;

    async fn exchange(
        &self,
        request: tonic::Request<Streaming<Envelope>>,
    ) -> Result<tonic::Response<Self::ExchangeStream>, Status> {
        self.0.dial_count.fetch_add(1, SeqCst);
        let headers =
            accept_handshake(request.metadata(), self.0.cluster, NODE, VersionRange::SUPPORTED)?;
        let node = self.0.clone();
        let stream_index = node.stream_count.fetch_add(1, SeqCst);
        let replies = request.into_inner().filter_map(move |envelope| {
            let is_silenced = stream_index < node.silenced_stream_count.load(SeqCst);
            let reply = envelope.map(|envelope| node.answer_batch(&envelope.payload));
            std::future::ready((!is_silenced).then_some(reply))
        });
        Ok(tonic::Response::from_parts(headers, replies.boxed(), Default::default()))
    }

    async fn bootstrap(
        &self,
        _: tonic::Request<Envelope>,
    ) -> Result<tonic::Response<Envelope>, Status> {
        Err(Status::unimplemented("the mock node has no bootstrap"))
    }
}

async fn call_node(
    network: &DirectNetwork,
    request: Request,
    timeout: Duration,
) -> Result<Reply, CallError> {
    network.call(NODE, request, network.now() + timeout).await
}

#[tokio::test]
async fn concurrent_calls_share_a_message_and_get_their_own_replies() {
    let node = MockNode::start().await;
    let network = node.connect().await;
    let calls = (0..1000).map(|_| call_node(&network, Request::GetTimestamp, TEST_TIMEOUT));
    let replies = futures::future::join_all(calls).await;

    // The topology request had ID 0, and the mock echoes each ID.
    for (id, reply) in (1..).zip(replies) {
        assert_eq!(reply, Ok(Ok(Response::Timestamp(Timestamp(id)))));
    }
    assert!(node.batch_count.load(SeqCst) < 100);
}

#[tokio::test]
async fn first_transaction_is_dated_by_the_cluster_time() {
    let node = MockNode::start().await;
    let router = torpor_routing::Router::new(node.connect().await, None, node.get_topology());
    let mutations = vec![crate::Mutation::Delete { key: "a".into() }];
    let txn = router.prepare_txn(crate::CommitRequest { mutations, ..Default::default() }).unwrap();
    assert!(txn.first_try_ms >= CLUSTER_TIME_MS, "first_try_ms is {}", txn.first_try_ms);
}

#[tokio::test]
async fn unanswered_call_ends_at_its_deadline() {
    let node = MockNode::start().await;
    let network = node.connect().await;
    let held_request = Request::Coordinate(crate::Txn::default().into());
    let (timeout, start_time) = (Duration::from_millis(400), Instant::now());
    assert_eq!(call_node(&network, held_request, timeout).await, Err(CallError::NoReply));
    assert!(start_time.elapsed() >= timeout - Duration::from_millis(1));
}

#[tokio::test]
async fn silent_connection_is_replaced_and_no_request_is_resent() {
    let node = MockNode::start().await;
    let network = node.connect().await;
    node.silenced_stream_count.store(node.stream_count.load(SeqCst), SeqCst);

    let call_until_answered = async {
        while call_node(&network, Request::GetTimestamp, SILENCE_TIMEOUT).await.is_err() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        biased;
        result = call_node(&network, Request::GetTimestamp, TEST_TIMEOUT) => {
            panic!("the call on the silent connection ended with {result:?}")
        }
        () = call_until_answered => assert!(node.stream_count.load(SeqCst) > 1),
    }
}

#[tokio::test]
async fn call_with_a_silence_timeout_outlasts_a_wait_but_not_a_silence() {
    let node = MockNode::start().await;
    let network = node.connect().await;
    let (request, deadline) =
        (Request::Coordinate(crate::Txn::default().into()), network.now() + TEST_TIMEOUT);
    // Long enough for the mock to answer on a loaded machine.
    let timeout = 4 * SILENCE_TIMEOUT;
    let mut call =
        std::pin::pin!(network.call_until_silent(NODE, request, deadline, Some(timeout)));
    assert!(tokio::time::timeout(timeout + SILENCE_TIMEOUT, &mut call).await.is_err());

    node.silenced_stream_count.store(usize::MAX, SeqCst);
    assert_eq!(call.await, Err(CallError::NoReply));
    assert!(network.now() < deadline);
}

#[tokio::test]
async fn node_with_another_id_gets_no_request() {
    let node = MockNode::start().await;
    let network = node.connect().await;
    let mut topology = node.get_topology();
    topology.nodes[0].id = NodeId(5);
    network.learn_topology(&topology);
    let result = network.call(NodeId(5), Request::GetTimestamp, network.now() + TEST_TIMEOUT).await;
    assert_eq!(result, Err(CallError::NotSent));
}

#[tokio::test]
async fn silent_endpoint_is_skipped_or_reported() {
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let silent_address = silent_listener.local_addr().unwrap().to_string();
    let node = MockNode::start().await;
    let config = ClientConfig::new([&silent_address, &node.address]);
    let (_, topology) = DirectNetwork::connect(&config).await.unwrap();
    assert_eq!(topology.cluster, CLUSTER);

    let config = ClientConfig { timeout: SILENCE_TIMEOUT, ..ClientConfig::new([&silent_address]) };
    let error = DirectNetwork::connect(&config).await.err().unwrap();
    assert_eq!(error.get_code(), ErrorCode::Unavailable);
    assert!(error.to_string().contains(&format!("{silent_address}: no answer")), "{error}");
}

#[tokio::test]
async fn node_that_accepts_connections_but_is_slow_gets_few_dials() {
    let [store, endpoint] = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let node = MockNode::start().await;
    let (network, mut topology) = (node.connect().await, node.get_topology());
    topology.nodes[0].addresses.client = store.local_addr().unwrap().to_string();
    network.learn_topology(&topology);
    let config = ClientConfig::new([endpoint.local_addr().unwrap().to_string()]);
    let (config, start_time) =
        (ClientConfig { timeout: 5 * SILENCE_TIMEOUT, ..config }, Instant::now());
    _ = tokio::join!(
        call_node(&network, Request::Ping, TEST_TIMEOUT),
        DirectNetwork::connect(&config)
    );

    for listener in [store, endpoint] {
        listener.set_nonblocking(true).unwrap();
        let dial_count = listener.incoming().take_while(Result::is_ok).count() as u64;
        assert!(dial_count <= 2 + start_time.elapsed().as_secs(), "{dial_count} dials");
    }
}

#[tokio::test]
async fn failed_nodes_share_the_redials_of_one_client() {
    const NODE_COUNT: u32 = 50;
    let (node, start_time) = (MockNode::start().await, Instant::now());
    let (network, mut topology) = (node.connect().await, node.get_topology());
    // The mock refuses every stream that expects one of these IDs.
    let ids = (100..100 + NODE_COUNT).map(NodeId);
    topology.nodes = ids.clone().map(|id| NodeInfo { id, ..topology.nodes[0].clone() }).collect();
    network.learn_topology(&topology);
    let first_count = node.dial_count.load(SeqCst) + NODE_COUNT as usize;
    for id in ids {
        let result = network.call(id, Request::Ping, network.now() + TEST_TIMEOUT).await;
        assert_eq!(result, Err(CallError::NotSent));
    }
    while node.dial_count.load(SeqCst) < first_count + 4 {
        tokio::time::sleep(SILENCE_TIMEOUT).await;
    }
    let redial_count = (node.dial_count.load(SeqCst) - first_count) as u128;
    assert!(redial_count <= 1 + start_time.elapsed().as_millis() / 125, "{redial_count} redials");
}

#[tokio::test]
async fn busy_client_sends_a_waiting_request_only_once() {
    let node = MockNode::start().await;
    let router = torpor_routing::Router::new(node.connect().await, None, node.get_topology());
    let block_thread = async {
        for _ in 0..5 {
            std::thread::sleep(SILENCE_TIMEOUT);
            tokio::task::yield_now().await;
        }
        tokio::time::sleep(2 * SILENCE_TIMEOUT).await;
    };
    tokio::select! {
        biased;
        result = router.inspect_replica(RegionId(1), NODE, TEST_TIMEOUT) => panic!("{result:?}"),
        () = block_thread => assert_eq!(node.held_count.load(SeqCst), 1),
    }
}

#[tokio::test]
async fn dial_outlasts_a_pause_of_the_client() {
    let (first_node, node) = (MockNode::start().await, MockNode::start().await);
    let network = first_node.connect().await;
    network.learn_topology(&node.get_topology());
    let pause = async {
        tokio::task::yield_now().await;
        std::thread::sleep(2 * SILENCE_TIMEOUT);
    };
    let (result, ()) =
        tokio::join!(call_node(&network, Request::GetTimestamp, TEST_TIMEOUT), pause);
    assert!(matches!(result, Ok(Ok(_))), "{result:?}");
}

#[tokio::test]
async fn endpoint_of_another_cluster_is_outvoted_or_reported() {
    let nodes = [ClusterId(9), CLUSTER, CLUSTER].map(MockNode::start_in_cluster);
    let addresses = nodes.each_ref().map(|node| &node.address);
    let config = ClientConfig { timeout: TEST_TIMEOUT, ..ClientConfig::new(addresses) };
    assert_eq!(DirectNetwork::connect(&config).await.unwrap().1.cluster, CLUSTER);

    let config = ClientConfig { endpoints: config.endpoints[..2].to_vec(), ..config };
    let error = DirectNetwork::connect(&config).await.err().unwrap();
    assert!(error.to_string().contains(&format!("{} to cluster 9", addresses[0])), "{error}");
}
