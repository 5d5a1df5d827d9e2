//! Roles and prefixes on the `Direct` stream, through the Rust client, raw requests and the CLI.

use futures::{StreamExt, TryStreamExt, stream};
use torpor_api::direct::direct_client::DirectClient;
use torpor_api::direct::{self, Envelope, Handshake};
use torpor_api::v1::AcknowledgeFeedRequest;
use torpor_api::v1::torpor_client::TorporClient;
use torpor_client::{
    CommitRequest, Condition, Expected, FeedEvent, FeedOptions, FeedStart, Key, KeyRange, Mutation,
    NodeId, ReadSet, ScanOptions, Timestamp, Txn,
};
use torpor_proto::feed::{FeedPoll, SubscriptionId};
use torpor_proto::operator::OperatorRequest;
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::read::{Consistency, ReadRequest, ReadTarget};
use torpor_proto::request::{RegionOperation, RegionRequest, Reply, Request, Response};
use torpor_proto::route_page::Position;
use torpor_proto::route_request::RouteQuery;
use torpor_proto::txn::AttemptId;
use torpor_proto::version::VersionRange;
use torpor_proto::{Epoch, RegionId};

use super::*;
use crate::named_feeds::get_checkpoint;

/// Sends `request` without the Rust client, whose routing would be refused first.
async fn send_request(channel: &Channel, request: &Request) -> Reply {
    send_requests(channel, std::slice::from_ref(request)).await.remove(0)
}

/// Sends one batch, and returns the replies in the order of their arrival.
async fn send_requests(channel: &Channel, requests: &[Request]) -> Vec<Reply> {
    let mut payload = Vec::new();
    (1..).zip(requests).for_each(|(id, request)| direct::append_entry(&mut payload, id, request));
    let envelopes = stream::iter([Envelope::new(payload)]).chain(stream::pending());
    let mut call = tonic::Request::new(envelopes);
    Handshake::default().write(call.metadata_mut());
    let mut replies = DirectClient::new(channel.clone()).exchange(call).await.unwrap().into_inner();
    let mut results = Vec::new();
    while results.len() < requests.len() {
        let envelope = limit_time(replies.message()).await.unwrap().unwrap();
        results.extend(direct::decode_batch::<Reply>(&envelope.payload).map(|it| it.unwrap().1));
    }
    results
}

fn build_put(key: &'static str) -> Mutation {
    Mutation::Put { key: key.into(), value: "value".into() }
}

fn build_read(target: ReadTarget) -> RegionOperation {
    RegionOperation::Read(ReadRequest { target, consistency: Consistency::Fresh })
}

fn build_poll(ranges: Vec<KeyRange>) -> Request {
    let (removed, added, ceiling) = (Vec::new(), Vec::new(), Timestamp::MAX);
    let (subscription, sequence, is_immediate) = (SubscriptionId(1), 0, true);
    let filter = Default::default();
    let poll = FeedPoll {
        subscription,
        sequence,
        ranges,
        filter,
        removed,
        added,
        ceiling,
        is_immediate,
        max_frame_bytes: None,
        is_reserved: false,
    };
    Request::PollFeed(Box::new(poll))
}

/// Each is refused to a client with [`LIMITED_ROLE`]. `region` also holds keys that it may use.
fn list_forbidden_requests(region: RegionId, allowed_txn: &Txn) -> Vec<Request> {
    let conditions = vec![Condition { key: "a/x".into(), expected: Expected::Absent }];
    let read_set = ReadSet { read_ts: Timestamp(1), spans: vec![KeyRange::new("a/x", "b/1")] };
    let txns = [
        Txn { mutations: vec![build_put("a/x"), build_put("b/1")], ..allowed_txn.clone() },
        Txn { mutations: vec![Mutation::Delete { key: "a/x".into() }], ..allowed_txn.clone() },
        Txn { conditions, ..allowed_txn.clone() },
        Txn { read_set, ..allowed_txn.clone() },
    ];
    let attempt = AttemptId { begin_ts: Timestamp(1), nonce: 1 };
    let range = KeyRange::new("a/x", "b/1");
    let operations = [
        build_read(ReadTarget::Keys([Key::from("a/x"), Key::from("b/1")].into_iter().collect())),
        build_read(ReadTarget::Scan {
            range,
            is_reverse: true,
            row_limit: 1,
            shard: Default::default(),
        }),
        RegionOperation::Resolve {
            txn: Default::default(),
            attempt,
            epoch: Epoch(1),
            commit_ts: None,
        },
    ];
    let placement_requests = [
        PlacementRequest::GetRoutes { range: KeyRange::default(), limit: 10 },
        PlacementRequest::GetRoutesAround(RouteQuery::new(
            Position::Before(b""),
            KeyRange::default(),
            10,
        )),
        PlacementRequest::GetInitialRegions { store: NodeId(4), offset: 0, limit: 10 },
        PlacementRequest::CreateRegions { split_key_count: 0, split_key_hash: 0 },
        PlacementRequest::Operate(OperatorRequest::Split("b/3".into())),
    ];
    let commits = txns.iter().map(|txn| RegionOperation::Commit(txn.clone().into()));
    (operations.into_iter().chain(commits))
        .map(|operation| Request::Region(RegionRequest::new(region, operation)))
        .chain(txns.iter().map(|txn| Request::Coordinate(txn.clone().into())))
        .chain(placement_requests.map(|request| Request::Placement(request.into())))
        .chain([build_poll(Vec::new()), build_poll(vec![KeyRange::new("b/", "d0")])])
        .collect()
}

#[tokio::test]
async fn raw_request_outside_the_prefixes_is_refused_also_when_forwarded() {
    let secure = SecureCluster::start().await;
    let admin = secure.cluster.connect().await;
    let channel = secure.open_channel(&secure.issue_client("limited", LIMITED_ROLE).await).await;
    let region = admin.get_region("b/1").await.unwrap().descriptor.id;
    let request = CommitRequest { mutations: vec![build_put("b/1")], ..Default::default() };
    let txn = admin.prepare_txn(request).unwrap();
    let store = NodeId(secure.cluster.local.get_node("store-2").unwrap().id);
    for request in list_forbidden_requests(region, &txn) {
        assert_denied(send_request(&channel, &request).await);
        let forward = Request::Forward { store, request: request.into() };
        assert_denied(send_request(&channel, &forward).await);
    }

    let reader = secure.issue_client("reader", "--role read-only").await;
    let coordinate = Request::Coordinate(txn.into());
    assert_denied(send_request(&secure.open_channel(&reader).await, &coordinate).await);
    assert_eq!(admin.scan(KeyRange::default(), ScanOptions::default()).await.unwrap(), []);

    let (zone, addresses) = ("zone-a".into(), Default::default());
    let join = PlacementRequest::Join {
        token: 1,
        zone,
        addresses,
        replaces: None,
        versions: VersionRange::SUPPORTED,
    };
    let admin_channel = secure.open_channel(&secure.load_credentials("admin")).await;
    assert_denied(send_request(&admin_channel, &Request::Placement(join.into())).await);

    let routes = PlacementRequest::GetRoutes { range: KeyRange::new("b/1", ""), limit: 10 };
    let forward = Request::Forward { store, request: Request::Placement(routes.into()).into() };
    let reply = send_request(&channel, &forward).await;
    let Ok(Response::Placement(response)) = reply else { panic!("{reply:?}") };
    let PlacementResponse::Regions(regions) = *response else { panic!("{response:?}") };
    let ranges: Vec<_> = regions.into_iter().map(|region| region.range).collect();
    assert_eq!(ranges, [KeyRange::new("b/", "b/5"), KeyRange::new("b/5", "b0")]);
}

#[tokio::test]
async fn limited_client_reads_writes_and_follows_only_its_prefixes() {
    let secure = SecureCluster::start().await;
    let admin = secure.cluster.connect().await;
    let client = secure.connect(&secure.issue_client("limited", LIMITED_ROLE).await).await.unwrap();
    admin.write(["a/x", "b/2"].map(build_put).into()).await.unwrap();
    let start = FeedStart::After(client.get_timestamp().await.unwrap());
    client.write(["b/1", "b/7", "d/1"].map(build_put).into()).await.unwrap();
    admin.write(["a/x", "b/2", "c/1", "e/1"].map(build_put).into()).await.unwrap();

    for is_reverse in [false, true] {
        let options = ScanOptions { is_reverse, ..Default::default() };
        assert_eq!(client.scan(KeyRange::from_prefix(b"b/"), options).await.unwrap().len(), 3);
        assert_denied(client.scan(KeyRange::default(), options).await);
        assert_denied(client.scan(KeyRange::new("b/", "d0"), options).await);
    }
    assert!(client.get("d/1").await.unwrap().is_some());
    assert_denied(client.get("a/x").await);
    assert_denied(client.put("c/1", "changed").await);
    assert_denied(client.get_region("a/x").await);
    let range = client.get_region("d/1").await.unwrap().descriptor.range;
    assert_eq!(range, KeyRange::from_prefix(b"d/"));

    let ranges = vec![KeyRange::from_prefix(b"b/"), KeyRange::from_prefix(b"d/")];
    let options = FeedOptions { ranges, start, has_old_values: true, ..Default::default() };
    let mut feed = client.subscribe(options).await.unwrap();
    let mut keys = Vec::new();
    while keys.len() < 4 {
        if let FeedEvent::Txn(write) = limit_time(feed.try_next()).await.unwrap().unwrap() {
            assert!(write.old_values.iter().all(|(key, _)| key == "b/2"), "{write:?}");
            keys.extend(write.mutations.iter().map(|mutation| mutation.key().clone()));
        }
    }
    assert_eq!(keys, ["b/1", "b/7", "d/1", "b/2"]);
    let mut whole_feed = client.subscribe(FeedOptions::default()).await.unwrap();
    assert_denied(limit_time(whole_feed.try_next()).await);
}

#[tokio::test]
async fn commands_report_the_missing_role_and_logs_and_metrics_hold_no_values() {
    const SECRET: &str = "value-that-no-log-may-hold";
    let secure = SecureCluster::start().await;
    let reader = secure.issue_client("reader", "--role read-only").await;
    secure.issue_client("writer", "--role read-write").await;
    secure.cluster.local.kill_node("store-1").await.unwrap();
    let node = secure.cluster.local.get_node("store-1").unwrap();
    let log_file = std::fs::File::create(node.get_log_path()).unwrap();
    let mut command = build_command(&node.command[1..]);
    let _traced_store = command.env("RUST_LOG", "trace").stderr(log_file).spawn().unwrap();
    let directory = secure.get_tls_directory();
    let run_as = async |name: &str, line: &str| {
        let mut command = secure.cluster.build_command(line);
        run_command(command.env("TORPOR_TLS_DIR", directory.join(name)), b"").await
    };
    let put = format!("put b/1 {SECRET}");
    run_as("writer", &put).await.assert_success();
    let get = format!("get b/1 --store {}", secure.cluster.get_node_id("store-1"));
    assert_eq!(run_as("reader", &get).await.assert_success().trim_end(), SECRET);
    run_as("reader", "status").await.assert_success();
    run_as("reader", &put).await.assert_error(&["[permission_denied]", "read-write role"]);
    for line in ["split b/3", "node drain 4", "settings --merging off", "init"] {
        run_as("writer", line).await.assert_error(&["[permission_denied]", "admin role"]);
    }
    run_as("admin", "split b/3").await.assert_success();

    let metrics = secure.fetch_path("/metrics", Some(&reader)).await;
    assert!(metrics.contains("torpor_certificate_expiry_time_seconds"), "{metrics}");
    assert!(secure.fetch_path("/other", Some(&reader)).await.starts_with("HTTP/1.1 403"));
    assert!(!secure.fetch_path("/metrics", None).await.contains("HTTP/1.1"));

    let key_pem = std::fs::read_to_string(directory.join("node/tls.key")).unwrap();
    let log = std::fs::read_to_string(node.get_log_path()).unwrap();
    assert!(log.contains("TRACE"));
    for secret in [SECRET, key_pem.lines().nth(1).unwrap()] {
        assert!(!log.contains(secret) && !metrics.contains(secret));
    }
}

#[tokio::test]
async fn named_feeds_and_prefix_deletion_need_their_roles() {
    let secure = SecureCluster::start().await;
    let limited = secure.issue_client("limited", LIMITED_ROLE).await;
    let reader = secure.issue_client("reader", "--role read-only").await;
    let writer = secure.issue_client("writer", "--role read-write").await;
    let consumer =
        secure.issue_client("consumer", "--role read-only --prefix a/ --feed billing").await;
    let other_feed = secure.issue_client("other-feed", "--role read-write --feed audit").await;
    let other_keys =
        secure.issue_client("other-keys", "--role read-only --prefix b/ --feed billing").await;
    let run_as = async |credentials: &Credentials, line: &str| {
        let mut command = secure.cluster.build_command(line);
        run_command(command.env("TORPOR_TLS_DIR", credentials.get_directory()), b"").await
    };
    secure.cluster.run("feed create billing --prefix a/ --initial-scan").await.assert_success();
    let consume = format!("feed --name billing --until {}", secure.cluster.put("a/x", "1").await);
    let output = run_as(&consumer, &consume).await;
    let lines = output.assert_success().lines().map(|line| serde_json::from_str(line).unwrap());
    let checkpoint = get_checkpoint(&Vec::from_iter(lines)).to_owned();
    assert!(output.assert_success().contains("a/x"));
    let acknowledge = format!("feed ack billing {checkpoint}");
    for (credentials, line) in [
        (&writer, "feed create other"),
        (&writer, "feed drop billing"),
        (&reader, &consume),
        (&writer, &consume),
        (&writer, &acknowledge),
        (&other_feed, &consume),
        (&other_feed, &acknowledge),
        (&other_keys, &consume),
        (&other_keys, &acknowledge),
        (&consumer, "put a/x 2"),
        (&consumer, "feed seek billing --to now"),
        (&limited, &consume),
        (&limited, "watch a/"),
        (&limited, "feed list"),
        (&limited, "feed status billing"),
        (&limited, "delete --prefix a/ --yes"),
    ] {
        run_as(credentials, line).await.assert_error(&["[permission_denied]"]);
    }
    run_as(&reader, "feed status billing").await.assert_success();
    run_as(&limited, "delete --prefix b/ --yes").await.assert_success();
    let request = AcknowledgeFeedRequest { name: "billing".into(), checkpoint };
    let denied = Err(tonic::Code::PermissionDenied);
    for (credentials, expected) in
        [(&other_feed, denied), (&other_keys, denied), (&consumer, Ok(()))]
    {
        let mut stub = TorporClient::new(secure.open_channel(credentials).await);
        let result = stub.acknowledge_feed(request.clone()).await;
        assert_eq!(result.map(drop).map_err(|status| status.code()), expected);
    }
    // No refused request has fenced the consumer.
    run_as(&consumer, &acknowledge).await.assert_success();
}

#[tokio::test]
async fn polls_with_the_right_to_one_feed_leave_subscriptions_to_another() {
    let secure = SecureCluster::start().await;
    let build_reserved_poll = |id| {
        let Request::PollFeed(poll) = build_poll(vec![KeyRange::default()]) else { unreachable!() };
        let poll = FeedPoll { subscription: SubscriptionId(id), is_reserved: true, ..*poll };
        Request::PollFeed(poll.into())
    };
    let mut channels = Vec::new();
    for name in ["audit", "billing"] {
        let credentials =
            secure.issue_client(name, &format!("--role read-only --feed {name}")).await;
        channels.push(secure.open_channel(&credentials).await);
    }
    // A store frees the subscriptions that have not been polled for a second, so a slow one refuses none.
    let first_id = std::cell::Cell::new(1);
    crate::harness::wait_until("a poll is refused for the share of its feed", async || {
        let ids = first_id.replace(first_id.get() + 1100)..first_id.get();
        let replies =
            send_requests(&channels[0], &Vec::from_iter(ids.map(build_reserved_poll))).await;
        replies
            .iter()
            .any(|it| matches!(it, Err(Error::Overloaded(cause)) if cause.contains("of this feed")))
    })
    .await;
    send_request(&channels[1], &build_reserved_poll(0)).await.unwrap();
}
