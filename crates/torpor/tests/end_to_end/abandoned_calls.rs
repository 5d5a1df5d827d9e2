//! Calls that a connected client cancels while their store is paused.

use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use torpor_api::v1::{self, torpor_client::TorporClient};

use crate::grpc::open_channel;
use crate::harness::TestCluster;

/// Each connection is one trial of the race.
const CONNECTION_COUNT: usize = 16;

/// The client stays connected, so the resumed store gets both the cancellation and an answer to its PING.
#[tokio::test(flavor = "multi_thread")]
async fn resumed_store_drops_an_abandoned_call_without_request_ts() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let mut stubs = Vec::new();
    for _ in 0..CONNECTION_COUNT {
        let mut stub = TorporClient::new(open_channel(&cluster, 0).await);
        stub.get_timestamp(v1::GetTimestampRequest::default()).await.unwrap();
        stubs.push(stub);
    }
    let request = v1::DeletePrefixRequest { prefix: "a".into(), ..Default::default() };

    cluster.local.pause_node("store-1").unwrap();
    // SIGSTOP takes effect asynchronously.
    tokio::time::sleep(Duration::from_millis(500)).await;
    let calls = join_all(stubs.iter_mut().map(|stub| stub.delete_prefix(request.clone())));
    assert!(tokio::time::timeout(Duration::from_millis(500), calls).await.is_err());
    client.put("a", "later").await.unwrap();
    cluster.local.resume_node("store-1").unwrap();
    for stub in &mut stubs {
        stub.get_timestamp(v1::GetTimestampRequest::default()).await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(client.get("a").await.unwrap().is_some(), "an abandoned call deleted a later write");

    // The same request deletes the key if its caller waits.
    let responses = stubs[0].delete_prefix(request).await.unwrap().into_inner();
    responses.try_collect::<Vec<_>>().await.unwrap();
    assert!(client.get("a").await.unwrap().is_none());
}
