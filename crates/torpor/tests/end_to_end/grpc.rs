//! The public gRPC API, through generated stubs alone.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{TryStreamExt, stream};
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Status};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;
use tonic_reflection::pb::v1::server_reflection_response::MessageResponse;
use torpor_api::v1::torpor_client::TorporClient;
use torpor_api::v1::{self, condition, feed_event, mutation, operation, operation_result};

use crate::harness::{REGION_COUNT, TEST_TIMEOUT, TestCluster, limit_time, wait_until};

pub async fn open_channel(cluster: &TestCluster, store_index: usize) -> Channel {
    let uri = format!("http://{}", cluster.local.get_endpoints()[store_index]);
    Endpoint::from_shared(uri).unwrap().connect().await.unwrap()
}

async fn connect_stub(cluster: &TestCluster, store_index: usize) -> TorporClient<Channel> {
    TorporClient::new(open_channel(cluster, store_index).await)
}

fn build_put(key: &'static str, value: &'static str) -> v1::Mutation {
    let put = mutation::Put { key: key.into(), value: value.into(), ttl_ms: None };
    v1::Mutation { kind: Some(mutation::Kind::Put(put)) }
}

fn build_commit(mutations: impl Into<Vec<v1::Mutation>>) -> v1::CommitRequest {
    v1::CommitRequest { mutations: mutations.into(), ..Default::default() }
}

#[track_caller]
pub fn assert_error<T: std::fmt::Debug>(
    result: Result<T, Status>,
    grpc_code: Code,
    stable_code: &str,
) {
    let status = result.unwrap_err();
    assert_eq!(status.code(), grpc_code, "{status:?}");
    assert_eq!(status.metadata().get("torpor-error-code").unwrap(), stable_code);
    assert!(status.message().starts_with(stable_code), "{status:?}");
}

#[tokio::test]
async fn store_offers_reflection_health_status_and_region() {
    let cluster = TestCluster::start().await;
    let channel = open_channel(&cluster, 0).await;
    let message_request = Some(MessageRequest::FileContainingSymbol("torpor.v1.Torpor".into()));
    let requests = stream::iter([ServerReflectionRequest { message_request, host: String::new() }]);
    let mut reflection = ServerReflectionClient::new(channel.clone());
    let mut responses = reflection.server_reflection_info(requests).await.unwrap().into_inner();
    let response = responses.message().await.unwrap().unwrap().message_response;
    assert!(matches!(response, Some(MessageResponse::FileDescriptorResponse(_))), "{response:?}");

    let health = HealthClient::new(channel.clone()).check(HealthCheckRequest::default()).await;
    assert_eq!(health.unwrap().into_inner().status(), ServingStatus::Serving);

    let mut stub = TorporClient::new(channel);
    let status = stub.get_status(v1::GetStatusRequest {}).await.unwrap().into_inner();
    assert_eq!((status.stores.len(), status.placement_members.len()), (3, 3));
    assert_eq!(status.regions.unwrap().total, REGION_COUNT as u64);
    let region =
        stub.get_region(v1::GetRegionRequest { key: "c1".into() }).await.unwrap().into_inner();
    assert_eq!(region.range, Some(v1::KeyRange { start: "c".into(), end: "d".into() }));
    assert_eq!(region.replicas.len(), 3);
}

#[tokio::test]
async fn commit_checks_conditions_and_read_set_and_is_safe_to_resend() {
    let cluster = TestCluster::start().await;
    let (mut stub, mut other_stub) =
        (connect_stub(&cluster, 0).await, connect_stub(&cluster, 1).await);
    let time = stub.get_timestamp(v1::GetTimestampRequest {}).await.unwrap().into_inner();
    // As from a client whose clock is 2 hours ahead.
    let first_try_ms = time.time_ms + 7_200_000;
    let expected = Some(condition::Expected::Absent(true));
    let mut request = v1::CommitRequest {
        conditions: vec![v1::Condition { key: "a1".into(), expected }],
        identity: Some(v1::TxnIdentity {
            id: vec![7; 16].into(),
            first_try_ms,
            ..Default::default()
        }),
        ..build_commit([build_put("d1", ""), build_put("a1", "v")])
    };
    let response = stub.commit(request.clone()).await.unwrap().into_inner();
    assert!(response.committed);
    assert_eq!(other_stub.commit(request.clone()).await.unwrap().into_inner(), response);
    request.identity = None;
    let failed = stub.commit(request).await.unwrap().into_inner().failed_condition.unwrap();
    assert_eq!(
        (failed.actual_value, failed.actual_commit_ts),
        (Some("v".into()), response.commit_ts)
    );

    let keys = vec!["d1".into(), "b1".into()];
    let request = v1::MultiGetRequest { keys: keys.clone(), options: None, reserve_for: None };
    let snapshot = other_stub.multi_get(request).await.unwrap().into_inner();
    let values: Vec<_> = snapshot.rows.into_iter().map(|row| row.value).collect();
    assert_eq!(values, [Some("".into()), None]);

    let read_set = Some(v1::ReadSet { read_ts: snapshot.read_ts, keys, ranges: vec![] });
    let request = v1::CommitRequest { read_set, ..build_commit([build_put("c1", "derived")]) };
    assert!(stub.commit(request.clone()).await.unwrap().into_inner().committed);
    stub.delete(v1::DeleteRequest { key: "d1".into(), ..Default::default() }).await.unwrap();
    assert_error(stub.commit(request).await, Code::Aborted, "conflict");
}

#[tokio::test]
async fn page_token_keeps_the_snapshot_at_another_store() {
    let cluster = TestCluster::start().await;
    let (mut stub, mut other_stub) =
        (connect_stub(&cluster, 0).await, connect_stub(&cluster, 2).await);
    stub.commit(build_commit(["a1", "a2", "b1", "d1"].map(|key| build_put(key, "old"))))
        .await
        .unwrap();
    let request = v1::ScanRequest { reverse: true, limit: 1, ..Default::default() };
    let mut page = stub.scan(request).await.unwrap().into_inner();
    stub.commit(build_commit([build_put("a1", "new"), build_put("a3", "new")])).await.unwrap();

    let (read_ts, mut rows) = (page.read_ts, page.rows);
    while !page.next_page_token.is_empty() {
        let request =
            v1::ScanRequest { page_token: page.next_page_token, limit: 2, ..Default::default() };
        page = other_stub.scan(request).await.unwrap().into_inner();
        assert!(page.read_ts == read_ts && page.rows.len() <= 2, "{page:?}");
        rows.append(&mut page.rows);
    }
    assert_eq!(
        rows.iter().map(|row| &row.key[..]).collect::<Vec<_>>(),
        [b"d1", b"b1", b"a2", b"a1"]
    );
    assert!(rows.iter().all(|row| row.value() == b"old"));
}

#[tokio::test]
async fn batch_answers_each_operation_and_feed_delivers_the_writes() {
    let cluster = TestCluster::start().await;
    let mut stub = connect_stub(&cluster, 1).await;
    let mut feed = stub.feed(v1::FeedRequest::default()).await.unwrap().into_inner();

    let mut operations = vec![v1::Operation::default()];
    operations.extend((1..=1000).map(|id| {
        let put = v1::PutRequest {
            key: format!("b{id}").into(),
            value: "v".into(),
            ..Default::default()
        };
        v1::Operation { id, request: Some(operation::Request::Put(put)), ..Default::default() }
    }));
    let responses = stub.batch(stream::iter([v1::BatchRequest { operations }])).await.unwrap();
    let responses: Vec<_> = limit_time(responses.into_inner().try_collect()).await.unwrap();
    let mut written_keys = BTreeMap::new();
    for result in responses.into_iter().flat_map(|response| response.results) {
        match result.response.unwrap() {
            operation_result::Response::Put(put) => {
                written_keys.insert(put.commit_ts, format!("b{}", result.id));
            }
            operation_result::Response::Error(error) if result.id == 0 => {
                assert_eq!(error.code, "invalid_argument");
            }
            response => panic!("operation {} gave {response:?}", result.id),
        }
    }
    assert_eq!(written_keys.len(), 1000);

    while !written_keys.is_empty() {
        for event in limit_time(feed.message()).await.unwrap().unwrap().events {
            if let Some(feed_event::Event::Txn(txn)) = event.event {
                let (commit_ts, key) = written_keys.pop_first().unwrap();
                assert_eq!((txn.commit_ts, &txn.changes[0].key[..]), (commit_ts, key.as_bytes()));
            }
        }
    }
}

#[tokio::test]
async fn batch_states_its_credit_and_takes_priorities_and_timeouts() {
    let cluster = TestCluster::start().await;
    let mut stub = connect_stub(&cluster, 1).await;
    let (sender, requests) = futures::channel::mpsc::unbounded();
    let mut request = tonic::Request::new(requests);
    request.metadata_mut().insert("torpor-group", "analysts".parse().unwrap());
    let mut responses = stub.batch(request).await.unwrap().into_inner();
    let mut exchange = async |operations: Vec<v1::Operation>| {
        sender.unbounded_send(v1::BatchRequest { operations }).unwrap();
        let response = limit_time(responses.message()).await.unwrap().unwrap();
        let result = response.results.into_iter().next().and_then(|result| result.response);
        (result, response.credit.unwrap().operation_limit)
    };
    assert_eq!(exchange(Vec::new()).await, (None, 1024));

    let create_put = |key: &str, priority: i32, timeout_ms: u32| {
        let put = v1::PutRequest { key: key.to_owned().into(), ..Default::default() };
        vec![v1::Operation {
            id: 0,
            request: Some(operation::Request::Put(put)),
            priority,
            timeout_ms,
        }]
    };
    // The leaders of these keys are on different stores, so some requests cross a peer link.
    for (key, expected_limit) in ["a", "b", "c", "d"].into_iter().zip(1025..) {
        let (result, limit) = exchange(create_put(key, v1::Priority::Low.into(), 60_000)).await;
        assert!(matches!(result, Some(operation_result::Response::Put(_))), "{result:?}");
        assert!((expected_limit - 1..=expected_limit).contains(&limit), "limit {limit}");
    }
    let (result, _) = exchange(create_put("a", 99, 0)).await;
    assert!(
        matches!(&result, Some(operation_result::Response::Error(it)) if it.message.contains("priority 99"))
    );

    let mut request = tonic::Request::new(v1::GetRequest { key: "a".into(), options: None });
    request.metadata_mut().insert("torpor-priority", "urgent".parse().unwrap());
    assert_eq!(stub.get(request).await.unwrap_err().code(), Code::InvalidArgument);

    for store in ["store-1", "store-3"] {
        cluster.local.kill_node(store).await.unwrap();
    }
    let start_time = std::time::Instant::now();
    let (result, _) = exchange(create_put("a", 0, 50)).await;
    assert!(matches!(result, Some(operation_result::Response::Error(_))), "{result:?}");
    assert!(start_time.elapsed() < Duration::from_secs(9), "the default timeout has applied");
}

#[tokio::test]
async fn waiting_reservations_leave_streams_for_other_calls_of_their_connection() {
    let cluster = TestCluster::start().await;
    let stub = connect_stub(&cluster, 0).await;
    let time = stub.clone().get_timestamp(v1::GetTimestampRequest {}).await.unwrap().into_inner();
    // Without a majority, every admitted reservation waits until its deadline.
    cluster.local.kill_node("store-2").await.unwrap();
    cluster.local.kill_node("store-3").await.unwrap();
    let mut calls = tokio::task::JoinSet::from_iter((1..=2000_u128).map(|id| {
        let (id, mut stub) = (id.to_be_bytes().to_vec().into(), stub.clone());
        let reserve_for =
            Some(v1::TxnIdentity { id, first_try_ms: time.time_ms, ..Default::default() });
        let mut request = tonic::Request::new(v1::MultiGetRequest {
            keys: vec!["a1".into()],
            options: None,
            reserve_for,
        });
        request.set_timeout(TEST_TIMEOUT);
        async move { stub.multi_get(request).await }
    }));
    for _ in 1024..2000 {
        let result = limit_time(calls.join_next()).await.unwrap().unwrap();
        assert_error(result, Code::ResourceExhausted, "overloaded");
    }
    limit_time(stub.clone().get_timestamp(v1::GetTimestampRequest {})).await.unwrap();
    while calls.try_join_next().is_some() {}
    assert!(!calls.is_empty(), "the call was answered only after every reservation had ended");
}

#[tokio::test]
async fn refused_requests_have_stable_codes_and_change_nothing() {
    let cluster = TestCluster::start().await;
    let mut stub = connect_stub(&cluster, 0).await;
    let unknown_kind = build_commit([build_put("a1", "v"), v1::Mutation { kind: None }]);
    assert_error(stub.commit(unknown_kind).await, Code::InvalidArgument, "invalid_argument");
    let oversized =
        v1::PutRequest { key: "a1".into(), value: vec![0; 9 << 20].into(), ..Default::default() };
    assert_error(stub.put(oversized).await, Code::InvalidArgument, "too_large");
    let empty_mutations = build_commit(vec![v1::Mutation::default(); 600_000]);
    assert_error(stub.commit(empty_mutations).await, Code::InvalidArgument, "too_large");
    assert_error(
        stub.get(v1::GetRequest::default()).await,
        Code::InvalidArgument,
        "invalid_argument",
    );
    let bad_token = v1::ScanRequest { page_token: "garbage".into(), ..Default::default() };
    assert_error(stub.scan(bad_token).await, Code::InvalidArgument, "invalid_argument");
    let bad_delivery = v1::FeedRequest { delivery: 99, ..Default::default() };
    assert_error(stub.feed(bad_delivery).await, Code::InvalidArgument, "invalid_argument");
    assert!(stub.scan(v1::ScanRequest::default()).await.unwrap().into_inner().rows.is_empty());

    cluster.local.kill_node("store-2").await.unwrap();
    cluster.local.kill_node("store-3").await.unwrap();
    // On a loaded machine the deadline can pass before the store's answer arrives.
    wait_until("the store names the cause before the deadline", async || {
        let mut request = tonic::Request::new(v1::GetRequest { key: "a1".into(), options: None });
        request.set_timeout(Duration::from_secs(3));
        stub.get(request).await.unwrap_err().message().starts_with("unavailable")
    })
    .await;
}
