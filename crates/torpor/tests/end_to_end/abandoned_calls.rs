//! Calls that a store reads after their caller has given up.

use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use torpor_api::v1::{self, admin_client::AdminClient, torpor_client::TorporClient};

use crate::grpc::open_channel;
use crate::harness::TestCluster;

/// Each connection is one trial of the race.
const CONNECTION_COUNT: usize = 16;

#[tokio::test(flavor = "multi_thread")]
async fn abandoned_call_at_a_resumed_store_deletes_no_later_write() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let mut stubs = Vec::new();
    for _ in 0..CONNECTION_COUNT {
        let mut stub = TorporClient::new(open_channel(&cluster, 0).await);
        stub.get_timestamp(v1::GetTimestampRequest::default()).await.unwrap();
        stubs.push(stub);
    }
    let request_ts = client.put("a", "earlier").await.unwrap().0;
    let mut request =
        v1::DeletePrefixRequest { prefix: "a".into(), request_ts, ..Default::default() };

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

    request.request_ts = client.get_timestamp().await.unwrap().0;
    let responses = stubs[0].delete_prefix(request).await.unwrap().into_inner();
    responses.try_collect::<Vec<_>>().await.unwrap();
    assert!(client.get("a").await.unwrap().is_none());
}

#[tokio::test]
async fn call_that_could_undo_later_work_is_refused_without_request_ts() {
    let cluster = TestCluster::start().await;
    let channel = open_channel(&cluster, 0).await;
    let (mut stub, mut admin) = (TorporClient::new(channel.clone()), AdminClient::new(channel));
    let to = Some(v1::seek_feed_request::To::ToNow(true));
    let statuses = [
        stub.delete_prefix(v1::DeletePrefixRequest::default()).await.err(),
        stub.create_feed(v1::CreateFeedRequest::default()).await.err(),
        stub.feed(v1::FeedRequest { name: "billing".into(), ..Default::default() }).await.err(),
        stub.seek_feed(v1::SeekFeedRequest { to, ..Default::default() }).await.err(),
        stub.drop_feed(v1::DropFeedRequest::default()).await.err(),
        admin.drain_node(v1::DrainNodeRequest::default()).await.err(),
        admin.remove_node(v1::RemoveNodeRequest::default()).await.err(),
        admin.split_region(v1::SplitRegionRequest::default()).await.err(),
        admin
            .merge_region(v1::MergeRegionRequest { boundary: "b".into(), request_ts: 0 })
            .await
            .err(),
        admin.move_replica(v1::MoveReplicaRequest::default()).await.err(),
        admin.transfer_leader(v1::TransferLeaderRequest::default()).await.err(),
        admin
            .update_settings(v1::Settings { merging: Some(false), ..Default::default() })
            .await
            .err(),
    ];
    for (index, status) in statuses.into_iter().enumerate() {
        let message = status.as_ref().map_or("success", tonic::Status::message);
        assert!(
            message.starts_with("invalid_argument: request_ts is required"),
            "call {index}: {message}"
        );
    }
    let settings = admin.update_settings(v1::Settings::default()).await.unwrap();
    assert_eq!(settings.get_ref().merging, Some(true));
}
