//! Atomic adds through the command, gRPC and the Rust client.

use futures::future::try_join_all;
use serde_json::json;
use tonic::Code;
use torpor_api::v1::{self, torpor_client::TorporClient};
use torpor_client::{AddOutcome, Error, Increment};

use crate::grpc::{assert_error, open_channel};
use crate::harness::TestCluster;

#[tokio::test]
async fn every_interface_adds_within_bounds() {
    let cluster = TestCluster::start().await;
    cluster.put("text", "one").await;
    check_commands(&cluster).await;
    check_grpc(&cluster).await;
    check_rust_client(&cluster).await;
}

async fn check_commands(cluster: &TestCluster) {
    let result = cluster.run_json_object("add a1 7").await;
    assert_eq!(result, json!({"committed": true, "commit_ts": result["commit_ts"], "value": "7"}));
    let result = cluster.run_json_object("add a1 -9 --min -1").await;
    assert_eq!(result, json!({"committed": false, "value": "7"}));
    cluster.run("add text 1").await.assert_error(&["invalid_argument", "\"text\""]);
    cluster.run(&format!("add a1 {}", i64::MAX)).await.assert_error(&["overflows", "\"a1\""]);

    let txn =
        json!({"mutations": [{"add": "d1", "delta": 5}, {"add": "a1", "delta": -5, "min": 0}]});
    assert_eq!(cluster.run_txn(&txn).await.parse_json_object()["committed"], true);
    assert_eq!(
        cluster.run_txn(&txn).await.parse_json_object(),
        json!({"committed": false, "failed_add": "a1", "actual": {"value": "2"}})
    );
    assert_eq!(cluster.run("get a1 d1").await.assert_success(), "a1\t2\nd1\t5\n");
}

async fn check_grpc(cluster: &TestCluster) {
    let mut stub = TorporClient::new(open_channel(cluster, 0).await);
    let first_try_ms =
        stub.get_timestamp(v1::GetTimestampRequest {}).await.unwrap().get_ref().time_ms;
    let identity = v1::TxnIdentity { id: vec![1; 16].into(), first_try_ms, ..Default::default() };
    let unidentified =
        v1::AddRequest { key: "b1".into(), delta: 2, max: Some(5), ..Default::default() };
    let identified = v1::AddRequest { identity: Some(identity), ..unidentified.clone() };
    let first = stub.add(identified.clone()).await.unwrap().into_inner();
    assert_eq!((first.committed, first.value), (true, 2));
    for expected in [(true, 4), (false, 4)] {
        let response = stub.add(unidentified.clone()).await.unwrap().into_inner();
        assert_eq!((response.committed, response.value), expected);
    }
    assert_eq!(stub.add(identified).await.unwrap().into_inner(), first);

    let mut repeated = v1::CommitRequest::from(unidentified.clone());
    repeated.mutations.extend_from_within(..);
    assert_error(stub.commit(repeated).await, Code::InvalidArgument, "invalid_argument");
    let result = stub.add(v1::AddRequest { key: "text".into(), ..unidentified }).await;
    assert_error(result, Code::InvalidArgument, "invalid_argument");
}

async fn check_rust_client(cluster: &TestCluster) {
    let client = cluster.connect().await;
    let transactions = (0..20).map(|index| {
        client.transact(async move |txn| {
            txn.put(format!("d/{index}"), "row");
            txn.add("c1", 3)?;
            txn.add("c1", -1)
        })
    });
    try_join_all(transactions).await.unwrap();
    let increment = Increment { max: Some(40), ..1.into() };
    assert_eq!(client.add("c1", increment).await, Ok(AddOutcome::OutOfBounds { actual: 40 }));
    let result = client.transact(async |txn| txn.add("c1", increment)).await;
    assert!(matches!(result, Err(Error::OutOfBounds(_))), "{result:?}");
    let mut txn = client.begin();
    txn.add("c1", 2).unwrap();
    assert_eq!(txn.get("c1".into()).await.unwrap().unwrap(), "42");
}
