//! An endpoint that belongs to another cluster.

use tonic::Code;
use torpor_api::v1::PutRequest;
use torpor_api::v1::torpor_client::TorporClient;

use crate::grpc::{assert_error, open_channel};
use crate::harness::TestCluster;

#[tokio::test]
async fn no_request_runs_in_another_cluster() {
    let (cluster, other) = (TestCluster::start().await, TestCluster::start_additional().await);
    let (own, foreign) = (cluster.local.get_endpoints(), &other.local.get_endpoints()[0]);
    let status = cluster.run_json_object("status").await;
    let id = status["cluster_id"].as_str().unwrap();

    let line = format!("put pinned 1 --cluster-id {id} --endpoints {foreign}");
    cluster.run(&format!("{line},{}", own[0])).await.assert_success();
    cluster.run(&format!("{line} --timeout 1s")).await.assert_error(&["[unavailable]"]);

    let send_put = async |target: &TestCluster, header: &str| {
        let mut request =
            tonic::Request::new(PutRequest { key: "grpc".into(), ..Default::default() });
        request.metadata_mut().insert("torpor-cluster-id", header.parse().unwrap());
        TorporClient::new(open_channel(target, 0).await).put(request).await
    };
    assert_error(send_put(&other, id).await, Code::Unavailable, "unavailable");
    assert_error(send_put(&other, "production").await, Code::InvalidArgument, "invalid_argument");
    let response = send_put(&cluster, id).await.unwrap();
    assert_eq!(response.metadata().get("torpor-cluster-id").unwrap(), id);

    assert_eq!(cluster.run_json("scan").await.len(), 2);
    assert_eq!(other.run_json("scan").await.len(), 0);
}
