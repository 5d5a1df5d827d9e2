//! Roles and prefixes in the public gRPC API, through generated stubs and third-party clients.

use futures::stream;
use prost::Message;
use tokio::process::Command;
use tonic::{Code, Status};
use torpor_api::v1::admin_client::AdminClient;
use torpor_api::v1::torpor_client::TorporClient;
use torpor_api::v1::{self, condition, feed_event, operation, operation_result};
use torpor_client::KeyRange;

use super::*;

#[track_caller]
fn assert_status_denied<T: Debug>(result: Result<T, Status>) {
    crate::grpc::assert_error(result, Code::PermissionDenied, "permission_denied");
}

fn build_put(key: &'static str) -> v1::PutRequest {
    v1::PutRequest { key: key.into(), value: "value".into(), ..Default::default() }
}

#[tokio::test]
async fn each_method_refuses_keys_outside_the_prefixes() {
    let secure = SecureCluster::start().await;
    let channel = secure.open_channel(&secure.issue_client("limited", LIMITED_ROLE).await).await;
    let mut stub = TorporClient::new(channel.clone());
    stub.put(build_put("b/1")).await.unwrap();
    assert_status_denied(stub.put(build_put("a/x")).await);
    assert_status_denied(
        stub.delete(v1::DeleteRequest { key: "a/x".into(), ..Default::default() }).await,
    );
    assert_status_denied(stub.get(v1::GetRequest { key: "a/x".into(), options: None }).await);
    let keys = vec!["b/1".into(), "a/x".into()];
    assert_status_denied(
        stub.multi_get(v1::MultiGetRequest { keys, options: None, reserve_for: None }).await,
    );
    assert_status_denied(stub.scan(v1::ScanRequest::default()).await);
    assert_status_denied(stub.feed(v1::FeedRequest::default()).await);
    assert_status_denied(stub.get_region(v1::GetRegionRequest { key: "a/x".into() }).await);
    let name = "billing".into();
    assert_status_denied(stub.feed(v1::FeedRequest { name, ..Default::default() }).await);
    assert_status_denied(stub.list_feeds(v1::ListFeedsRequest::default()).await);
    assert_status_denied(stub.create_feed(v1::CreateFeedRequest::default()).await);
    assert_status_denied(stub.acknowledge_feed(v1::AcknowledgeFeedRequest::default()).await);
    let deletion = v1::DeletePrefixRequest { prefix: "b".into(), ..Default::default() };
    assert_status_denied(stub.delete_prefix(deletion).await);
    assert_status_denied(AdminClient::new(channel).list_nodes(v1::ListNodesRequest {}).await);

    let commit = v1::CommitRequest::from(build_put("b/1"));
    let expected = Some(condition::Expected::Absent(true));
    let conditions = vec![v1::Condition { key: "a/x".into(), expected }];
    assert_status_denied(stub.commit(v1::CommitRequest { conditions, ..commit.clone() }).await);
    let read_set = Some(v1::ReadSet { read_ts: 1, keys: vec!["a/x".into()], ranges: Vec::new() });
    assert_status_denied(stub.commit(v1::CommitRequest { read_set, ..commit }).await);

    let mut admin = TorporClient::new(secure.open_channel(&secure.load_credentials("admin")).await);
    admin.put(build_put("c/1")).await.unwrap();
    let first_page = admin.scan(v1::ScanRequest { limit: 1, ..Default::default() }).await.unwrap();
    let (page_token, prefix) = (first_page.into_inner().next_page_token, "b/".into());
    let request = v1::ScanRequest { page_token, prefix, ..Default::default() };
    assert_status_denied(stub.scan(request).await);
}

#[tokio::test]
async fn read_only_client_cannot_write_in_a_batch_or_see_other_boundaries() {
    let secure = SecureCluster::start().await;
    let reader = secure.issue_client("reader", "--role read-only --prefix b/").await;
    let mut stub = TorporClient::new(secure.open_channel(&reader).await);
    assert_status_denied(stub.put(build_put("b/1")).await);
    let request = Some(operation::Request::Put(build_put("b/1")));
    let batch = v1::BatchRequest {
        operations: vec![v1::Operation { id: 1, request, ..Default::default() }],
    };
    let mut responses = stub.batch(stream::iter([batch])).await.unwrap().into_inner();
    let response = responses.message().await.unwrap().unwrap().results.remove(0).response;
    let Some(operation_result::Response::Error(error)) = response else { panic!("{response:?}") };
    assert_eq!(error.code, "permission_denied");

    let allowed_range = KeyRange::from_prefix(b"b/");
    let region = stub.get_region(v1::GetRegionRequest { key: "b/1".into() }).await.unwrap();
    assert_eq!(KeyRange::from(region.into_inner().range.unwrap()), KeyRange::new("b/", "b/5"));
    for delivery in [v1::Delivery::PerRegion, v1::Delivery::PerRegionCompact] {
        let (prefixes, delivery) = (vec!["b/".into()], delivery.into());
        let request = v1::FeedRequest { prefixes, delivery, ..Default::default() };
        let mut feed = stub.feed(request).await.unwrap().into_inner();
        let mut ranges = Vec::new();
        while ranges.len() < 2 {
            let events = limit_time(feed.message()).await.unwrap().unwrap().events;
            ranges.extend(events.into_iter().filter_map(|event| match event.event? {
                feed_event::Event::RegionResolved(resolved) => resolved.range.map(KeyRange::from),
                feed_event::Event::Region(membership) => membership.range.map(KeyRange::from),
                _ => None,
            }));
        }
        assert!(ranges.iter().all(|range| allowed_range.contains_range(range)), "{ranges:?}");
    }
}

#[tokio::test]
async fn third_party_clients_need_a_certificate_except_for_probes() {
    let secure = SecureCluster::start().await;
    secure.issue_client("limited", LIMITED_ROLE).await;
    let node = secure.cluster.local.get_node("store-1").unwrap();
    let run_program = async |program: &str, line: String| {
        let mut command = Command::new(program);
        command.args(line.split_whitespace()).current_dir(secure.get_tls_directory());
        let output = limit_time(command.output()).await.unwrap();
        (
            output.status.success(),
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
        )
    };
    let curl = format!("--silent --noproxy * --cacert ca/ca.crt https://{}", node.http_address);
    assert_eq!(run_program("curl", format!("{curl}/readyz")).await.1, "ready\n");
    assert!(
        run_program("curl", format!("{curl}/metrics")).await.1.starts_with("permission_denied")
    );
    if !is_installed("grpcurl") {
        return;
    }
    let call = async |flags: &str, body: &str, method: &str| {
        run_program("grpcurl", format!("{flags} -d {body} {} torpor.v1.{method}", node.address))
            .await
    };
    let limited = "-cacert ca/ca.crt -cert limited/tls.crt -key limited/tls.key";
    // In base64, these are `b/1` and `a/x`.
    let (own_key, other_key) = (r#"{"key":"Yi8x"}"#, r#"{"key":"YS94"}"#);
    assert!(call(limited, own_key, "Torpor/Put").await.0);
    for flags in ["-connect-timeout 2 -plaintext", "-connect-timeout 2 -cacert ca/ca.crt"] {
        assert!(!call(flags, own_key, "Torpor/Get").await.0, "{flags}");
    }
    let key_calls = ["Torpor/Get", "Torpor/Put", "Torpor/Delete"].map(|method| (other_key, method));
    let other_calls = ["Torpor/Scan", "Torpor/Feed", "Admin/ListNodes", "Direct/Bootstrap"];
    for (body, method) in key_calls.into_iter().chain(other_calls.map(|method| ("{}", method))) {
        let (is_success, text) = call(limited, body, method).await;
        assert!(!is_success && text.contains("permission_denied"), "{method}: {text}");
    }
}

/// Returns the paths of all methods of `Admin`.
fn list_admin_paths() -> Vec<String> {
    let descriptors = prost_types::FileDescriptorSet::decode(torpor_api::FILE_DESCRIPTOR_SET);
    let services = descriptors.unwrap().file.into_iter().flat_map(|file| file.service);
    let methods = services.filter(|it| it.name() == "Admin").flat_map(|it| it.method);
    methods.map(|method| format!("/torpor.v1.Admin/{}", method.name())).collect()
}

/// Sends an empty message, which changes nothing.
async fn is_call_denied(channel: &Channel, path: &str) -> bool {
    let mut client = tonic::client::Grpc::new(channel.clone());
    client.ready().await.unwrap();
    let codec = torpor_api::request_codec::RequestCodec::<(), ()>::default();
    let call = client.server_streaming(tonic::Request::new(()), path.parse().unwrap(), codec);
    limit_time(call).await.is_err_and(|status| status.code() == Code::PermissionDenied)
}

#[tokio::test]
async fn every_operator_method_needs_the_admin_role() {
    let (secure, mut paths) = (SecureCluster::start().await, list_admin_paths());
    assert!(paths.len() > 10, "{paths:?}");
    // The request names another feed than the certificates.
    let feed_methods = ["CreateFeed", "SeekFeed", "DropFeed", "AcknowledgeFeed"];
    paths.extend(feed_methods.map(|method| format!("/torpor.v1.Torpor/{method}")));
    for role in ["monitor", "read-only --feed a", "backup", "read-write --feed a", "admin"] {
        let credentials = secure.issue_client("caller", &format!("--role {role}")).await;
        let channel = secure.open_channel(&credentials).await;
        for path in &paths {
            assert_eq!(is_call_denied(&channel, path).await, role != "admin", "{role}: {path}");
        }
    }
}

#[tokio::test]
async fn client_with_prefixes_learns_only_the_names_of_its_own_feeds() {
    let secure = SecureCluster::start().await;
    secure.cluster.run("feed create billing --prefix b/").await.assert_success();
    for (flags, expected) in [
        ("--role monitor", true),
        ("--role read-only --prefix b/ --feed billing", true),
        (LIMITED_ROLE, false),
    ] {
        let credentials = secure.issue_client("caller", flags).await;
        let mut stub = TorporClient::new(secure.open_channel(&credentials).await);
        let client = secure.connect(&credentials).await.unwrap();
        let statuses = [
            format!("{:?}", stub.get_status(v1::GetStatusRequest {}).await.unwrap()),
            format!("{:?}", client.get_overview().await.unwrap()),
        ];
        let mut metrics = String::new();
        for node in secure.cluster.local.get_nodes() {
            metrics += &fetch_path(&node.http_address, "/metrics", Some(&credentials)).await;
        }
        assert!(expected || !statuses[0].contains("billing"), "{}", statuses[0]);
        assert_eq!(
            [&statuses[1], &metrics].map(|it| it.contains("billing")),
            [expected; 2],
            "{flags}"
        );
    }
}
