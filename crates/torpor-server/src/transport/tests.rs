//! Tests of two transports on loopback.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use torpor_log::SyncPosition;
use torpor_proto::placement::{NodeAddresses, NodeInfo, NodeRole, Topology};
use torpor_proto::version::VersionRange;
use torpor_tls::{Authority, CertificateRequest, Role};
use torpor_witness::Incarnation;

use super::handshake::Hello;
use super::*;

const CLUSTER: ClusterId = ClusterId(7);
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

struct Recorder(mpsc::UnboundedSender<Bytes>);

impl FrameHandler for Recorder {
    fn create_handshake(&self, _peer: NodeId) -> NodeMessage {
        NodeMessage::Witness(Bytes::new())
    }

    fn handle_frames(&self, _from: NodeId, _lane: Lane, frames: Vec<Frame>) {
        for (message, _) in frames.into_iter().flat_map(|frame| frame.messages) {
            if let NodeMessage::Member(payload) = message {
                let _ = self.0.send(payload);
            }
        }
    }
}

struct TestNode {
    transport: Arc<Transport>,
    address: String,
    received: mpsc::UnboundedReceiver<Bytes>,
}

impl TestNode {
    async fn start(node: u32, silence_timeout: Duration) -> Self {
        Self::start_with_credentials(node, silence_timeout, None).await
    }

    async fn start_with_credentials(
        node: u32,
        silence_timeout: Duration,
        credentials: Option<Credentials>,
    ) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap().into_std().unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let topology = Topology { cluster: CLUSTER, nodes: Vec::new(), region_count: 0 };
        let transport = Transport::new(
            LocalNode {
                membership: Membership { cluster: CLUSTER, node: NodeId(node) },
                credentials,
                version: Default::default(),
            },
            create_stamp(),
            Arc::new(TopologyCache::new(topology)),
            Arc::default(),
            TransportThreads {
                // Each test then covers links with and without an event loop.
                event_loops: Vec::from_iter(
                    (node == 2)
                        .then(|| EventLoop::start_group(1, Arc::default()).unwrap().remove(0)),
                ),
                control_runtime: Handle::current(),
                runtime: Handle::current(),
            },
        );
        let (sender, received) = mpsc::unbounded_channel();
        transport.start(listener, Arc::new(Recorder(sender)), silence_timeout).unwrap();
        Self { transport, address, received }
    }

    fn add_peer(&self, peer: u32, address: &str) {
        let addresses = NodeAddresses { peer: address.to_owned(), ..NodeAddresses::default() };
        let info =
            NodeInfo { id: NodeId(peer), role: NodeRole::Store, zone: "a".into(), addresses };
        let topology = Topology { cluster: CLUSTER, nodes: vec![info], region_count: 0 };
        self.transport.topology.merge_topology(&topology);
    }

    fn send_payload(&self, to: u32, payload: impl Into<Bytes>) -> bool {
        self.transport.send_message(
            NodeId(to),
            Lane::Worker(0),
            &NodeMessage::Member(payload.into()),
        )
    }

    async fn receive_payload(&mut self) -> Bytes {
        timeout(TEST_TIMEOUT, self.received.recv()).await.unwrap().unwrap()
    }

    fn get_metric(&self, metric: Metric) -> u64 {
        self.transport.metrics.get_value(metric)
    }
}

fn create_stamp() -> Stamp {
    Stamp { incarnation: Incarnation { counter: 1, random_id: 1 }, position: SyncPosition(1) }
}

async fn start_pair(silence_timeout: Duration) -> (TestNode, TestNode) {
    let first = TestNode::start(1, silence_timeout).await;
    let second = TestNode::start(2, silence_timeout).await;
    first.add_peer(2, &second.address);
    second.add_peer(1, &first.address);
    (first, second)
}

async fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is false after {TEST_TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Forwards connections. A cut connection stays open and silent for good, like one in TCP backoff.
#[derive(Default)]
struct Proxy {
    is_cut: AtomicBool,
    cut: CancellationToken,
    /// The connections accepted during the cut that their dialer has not closed.
    open_dial_count: AtomicUsize,
}

impl Proxy {
    async fn start(target: String) -> (Arc<Self>, String) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (proxy, address) = (Arc::new(Self::default()), listener.local_addr().unwrap());
        let acceptor = proxy.clone();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(acceptor.clone().forward_connection(socket, target.clone()));
            }
        });
        (proxy, address.to_string())
    }

    async fn forward_connection(self: Arc<Self>, mut socket: TcpStream, target: String) {
        if self.is_cut.load(Ordering::SeqCst) {
            self.open_dial_count.fetch_add(1, Ordering::SeqCst);
            let _ = socket.read_to_end(&mut Vec::new()).await;
            self.open_dial_count.fetch_sub(1, Ordering::SeqCst);
            return;
        }
        let cut = if self.cut.is_cancelled() { CancellationToken::new() } else { self.cut.clone() };
        let mut upstream = TcpStream::connect(target).await.unwrap();
        let forward = tokio::io::copy_bidirectional(&mut socket, &mut upstream);
        if cut.run_until_cancelled(forward).await.is_none() {
            std::future::pending::<()>().await;
        }
    }

    fn cut_connections(&self) {
        self.is_cut.store(true, Ordering::SeqCst);
        self.cut.cancel();
    }
}

/// Returns two connected nodes, of which only the first can dial, through the proxy.
async fn start_proxied_pair(silence_timeout: Duration) -> (TestNode, TestNode, Arc<Proxy>) {
    let first = TestNode::start(1, silence_timeout).await;
    let mut second = TestNode::start(2, silence_timeout).await;
    let (proxy, address) = Proxy::start(second.address.clone()).await;
    first.add_peer(2, &address);
    first.send_payload(2, "first");
    assert_eq!(second.receive_payload().await, "first");
    (first, second, proxy)
}

#[tokio::test]
async fn concurrent_senders_keep_their_order_through_a_full_socket() {
    const MESSAGE_COUNT: u8 = 200;
    let (first, mut second, _proxy) = start_proxied_pair(TEST_TIMEOUT).await;
    // This thread runs the receiver too, so nothing is read until every sender has finished.
    std::thread::scope(|scope| {
        for sender_index in 0..4 {
            let first = &first;
            scope.spawn(move || {
                for sequence in 0..MESSAGE_COUNT {
                    assert!(first.send_payload(2, [sender_index, sequence].repeat(20_000)));
                }
            });
        }
    });
    let mut expected_sequences = [0; 4];
    while expected_sequences != [MESSAGE_COUNT; 4] {
        let payload = second.receive_payload().await;
        let expected = &mut expected_sequences[usize::from(payload[0])];
        assert_eq!(payload, [payload[0], *expected].repeat(20_000));
        *expected += 1;
    }
}

#[tokio::test]
async fn simultaneous_dials_settle_on_a_connection_for_both_directions() {
    let (mut first, mut second) = start_pair(TEST_TIMEOUT).await;
    first.send_payload(2, "dial");
    second.send_payload(1, "dial");
    // Outlasts the replaced connection.
    tokio::time::sleep(Duration::from_millis(1500)).await;
    let count_dials = |nodes: [&TestNode; 2]| nodes.map(|node| node.get_metric(Metric::PeerDials));
    let dial_counts = count_dials([&first, &second]);
    first.send_payload(2, "settled");
    second.send_payload(1, "settled");
    while second.receive_payload().await != "settled" {}
    while first.receive_payload().await != "settled" {}
    assert_eq!(count_dials([&first, &second]), dial_counts);
}

#[tokio::test]
async fn one_way_traffic_is_acknowledged_and_never_redialed() {
    let (first, second, _proxy) = start_proxied_pair(Duration::from_millis(600)).await;
    let dial_count = first.get_metric(Metric::PeerDials);
    for _ in 0..20 {
        first.send_payload(2, "one way");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(first.get_metric(Metric::PeerDials), dial_count);
    assert_eq!(second.get_metric(Metric::PeerDials), 0);
}

#[tokio::test]
async fn silent_connection_is_replaced_without_accumulating_sockets() {
    let (first, mut second, proxy) = start_proxied_pair(Duration::from_millis(120)).await;
    proxy.cut_connections();
    wait_until(|| {
        first.transport.send_message(NodeId(2), Lane::Control, &NodeMessage::Member("lost".into()));
        first.send_payload(2, "lost");
        first.get_metric(Metric::PeerDials) > 16
    })
    .await;
    assert!((1..=10).contains(&proxy.open_dial_count.load(Ordering::SeqCst)));

    proxy.is_cut.store(false, Ordering::SeqCst);
    wait_until(|| {
        first.send_payload(2, "healed");
        second.received.try_recv().is_ok_and(|payload| payload == "healed")
    })
    .await;
    wait_until(|| proxy.open_dial_count.load(Ordering::SeqCst) == 0).await;
}

#[tokio::test]
async fn silent_connection_without_new_frames_is_closed_and_needs_no_dial() {
    let (mut first, second, proxy) = start_proxied_pair(Duration::from_millis(120)).await;
    // The peer's handshake precedes this. If it arrived after the cut, it would count as an answer.
    second.send_payload(1, "last");
    assert_eq!(first.receive_payload().await, "last");
    proxy.cut_connections();
    first.send_payload(2, "lost");
    let link = first.transport.get_link(NodeId(2), Lane::Worker(0));
    wait_until(|| !link.has_working_connection()).await;
    wait_until(|| !link.has_working_connection() && !link.needs_dial()).await;
}

#[tokio::test]
async fn queue_of_a_stuck_peer_drops_frames_and_spares_the_other_lane() {
    let (first, mut second, _proxy) = start_proxied_pair(TEST_TIMEOUT).await;
    let payload = Bytes::from(vec![0; 1 << 20]);
    let queued_count = (0..200).take_while(|_| first.send_payload(2, payload.clone())).count();
    assert!((64..200).contains(&queued_count), "{queued_count} frames were queued");
    assert!(first.transport.send_message(
        NodeId(2),
        Lane::Bulk,
        &NodeMessage::Member("bulk".into())
    ));
    while second.receive_payload().await != "bulk" {}
}

#[tokio::test]
async fn frame_after_a_dropped_announcement_follows_a_new_handshake() {
    let (first, mut second) = start_pair(TEST_TIMEOUT).await;
    assert!(first.send_payload(2, "before"));
    assert_eq!(second.receive_payload().await, "before");
    // No task runs meanwhile, so the queue fills.
    let payload = Bytes::from(vec![0; 1 << 20]);
    while first.send_payload(2, payload.clone()) {}
    first.transport.get_link(NodeId(2), Lane::Worker(0)).record_announcement();
    assert!(!first.send_payload(2, "announcement"));
    wait_until(|| {
        first.send_payload(2, "after");
        std::iter::from_fn(|| second.received.try_recv().ok()).any(|payload| payload == "after")
    })
    .await;
    assert!(second.get_metric(Metric::PeerConnectionsOpened) > 1, "the connection has stayed open");
}

#[tokio::test]
async fn call_fails_before_its_deadline_when_the_port_is_closed() {
    let first = TestNode::start(1, TEST_TIMEOUT).await;
    let closed_socket = tokio::net::TcpSocket::new_v4().unwrap();
    closed_socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    first.add_peer(2, &closed_socket.local_addr().unwrap().to_string());
    let deadline = clock::get_time() + 2 * TEST_TIMEOUT;
    let call = first.transport.call_node(NodeId(2), Request::GetTimestamp, deadline);
    assert!(timeout(TEST_TIMEOUT, call).await.unwrap().is_err());
}

#[tokio::test]
async fn handshake_refuses_another_cluster_or_node() {
    let node = TestNode::start(2, TEST_TIMEOUT).await;
    for (cluster, to, expected) in [(ClusterId(8), 2, "cluster 8"), (CLUSTER, 3, "dialed node 3")] {
        let hello = Hello::new(
            VersionRange::SUPPORTED,
            cluster,
            NodeId(1),
            NodeId(to),
            Lane::Interactive,
            0,
        );
        let error = handshake::dial(&node.address, None, hello).await.err().unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test]
async fn malformed_frame_closes_only_its_connection() {
    let (first, mut second, _proxy) = start_proxied_pair(TEST_TIMEOUT).await;
    let (mut corrupt, mut undecodable) = (Vec::new(), Vec::new());
    frame::append_frame(&mut corrupt, &create_stamp(), &[]);
    *corrupt.last_mut().unwrap() ^= 1;
    frame::append_frame(&mut undecodable, &create_stamp(), &[0x7f; 3]);
    for bytes in [corrupt, undecodable, vec![0xff; 8]] {
        let hello = Hello::new(
            VersionRange::SUPPORTED,
            CLUSTER,
            NodeId(3),
            NodeId(2),
            Lane::Interactive,
            0,
        );
        let dial = handshake::dial(&second.address, None, hello).await.unwrap();
        let mut stream = dial.confirm().await.unwrap();
        stream.source.write_all(&bytes).await.unwrap();
        while timeout(TEST_TIMEOUT, stream.fill_buffer()).await.unwrap().is_ok() {}
    }
    assert_eq!(second.get_metric(Metric::PeerMalformedFrames), 3);
    let dial_count = first.get_metric(Metric::PeerDials);
    first.send_payload(2, "unaffected");
    assert_eq!(second.receive_payload().await, "unaffected");
    assert_eq!(first.get_metric(Metric::PeerDials), dial_count);
}

#[tokio::test]
async fn thread_writes_through_tls_by_itself_and_a_task_continues_at_a_full_socket() {
    let directory = tempfile::tempdir().unwrap();
    let (hosts, lifetime) = (vec!["127.0.0.1".into()], Duration::from_secs(3600));
    let request =
        CertificateRequest { name: "node".into(), principal: Role::Node.into(), hosts, lifetime };
    let authority = Authority::create(&directory.path().join("ca"), lifetime).unwrap();
    authority.issue_credentials(&request, directory.path()).unwrap();
    let credentials = Some(Credentials::load(&directory).unwrap());
    let first = TestNode::start_with_credentials(1, TEST_TIMEOUT, credentials.clone()).await;
    let mut second = TestNode::start_with_credentials(2, TEST_TIMEOUT, credentials).await;
    first.add_peer(2, &second.address);
    first.send_payload(2, "connect");
    assert_eq!(second.receive_payload().await, "connect");

    // The runtime's only thread is blocked meanwhile, so no task writes and nothing reads.
    let large_payload = Bytes::from(vec![7; 32 << 20]);
    let write_count = first.get_metric(Metric::PeerSocketWrites);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            assert!(first.send_payload(2, "small") && first.send_payload(2, large_payload.clone()));
            assert!(first.send_payload(2, "queued"));
        });
    });
    // The second write could start only because the first had completed.
    assert_eq!(first.get_metric(Metric::PeerSocketWrites), write_count + 2);
    for expected in ["small".into(), large_payload, "queued".into()] {
        assert!(second.receive_payload().await == expected);
    }
}
