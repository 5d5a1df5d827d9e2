//! Each way to choose the background priority.

use torpor_api::v1::{self, torpor_client::TorporClient};
use torpor_client::Priority;

use super::*;
use crate::harness::wait_until;

impl SecureCluster {
    async fn count_background_requests(&self) -> u64 {
        let (credentials, mut total_count) = (self.load_credentials("admin"), 0);
        for store in ["store-1", "store-2", "store-3"] {
            let page = self.fetch_node_path(store, "/metrics", Some(&credentials)).await;
            let line = page.lines().find(|it| it.starts_with("torpor_background_requests_total"));
            total_count += line.unwrap().rsplit(' ').next().unwrap().parse::<u64>().unwrap();
        }
        total_count
    }

    async fn assert_background<T>(&self, description: &str, call: impl Future<Output = T>) -> T {
        let old_count = self.count_background_requests().await;
        let result = call.await;
        wait_until(description, async || self.count_background_requests().await > old_count).await;
        result
    }
}

fn build_get(priority: &str) -> tonic::Request<v1::GetRequest> {
    let mut request = tonic::Request::new(v1::GetRequest { key: "b/1".into(), options: None });
    request.metadata_mut().insert("torpor-priority", priority.parse().unwrap());
    request
}

#[tokio::test]
async fn flag_header_option_and_certificate_choose_the_priority() {
    let secure = SecureCluster::start().await;
    let admin = secure.load_credentials("admin");
    let mut stub = TorporClient::new(secure.open_channel(&admin).await);
    for line in ["put b/1 x", "scan", "export --priority foreground"] {
        secure.run_as("admin", line).await.assert_success();
    }
    stub.get(build_get("foreground")).await.unwrap();
    let result = stub.get(build_get("low")).await;
    crate::grpc::assert_error(result, tonic::Code::InvalidArgument, "invalid_argument");
    assert_eq!(secure.count_background_requests().await, 0);

    for line in
        ["get b/1 --priority background", "export", "backup copy", "delete --prefix b --yes"]
    {
        secure.assert_background(line, secure.run_as("admin", line)).await.assert_success();
    }
    secure.assert_background("header", stub.get(build_get("background"))).await.unwrap();
    let client = secure.connect(&admin).await.unwrap().with_priority(Priority::Background);
    secure.assert_background("Rust option", client.put("b/1", "y")).await.unwrap();

    let limited = secure.issue_client("batch", "--role read-write --priority background").await;
    let call = secure.run_as("batch", "put b/1 z --priority foreground");
    secure.assert_background("certificate", call).await.assert_success();
    let mut stub = TorporClient::new(secure.open_channel(&limited).await);
    secure.assert_background("gRPC certificate", stub.get(build_get("foreground"))).await.unwrap();
}
