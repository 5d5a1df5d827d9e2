//! Metrics, logs, and what `status`, `region` and the status page say about a damaged cluster.

use std::collections::BTreeSet;
use std::process::Stdio;

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::harness::{TestCluster, build_command, limit_time, wait_until};

const MONITORING_FILES: [&str; 3] = [
    include_str!("../../../../deploy/monitoring/alerts.yml"),
    include_str!("../../../../deploy/monitoring/dashboard.json"),
    include_str!("../../../../docs/monitoring.md"),
];
/// Only a node with TLS has it.
const CERTIFICATE_METRIC: &str = "torpor_certificate_expiry_time_seconds";

async fn fetch_body(cluster: &TestCluster, node: &str, path: &str) -> String {
    let address = &cluster.local.get_node(node).unwrap().http_address;
    let (mut socket, mut response) = (TcpStream::connect(address).await.unwrap(), String::new());
    socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
    limit_time(socket.read_to_string(&mut response)).await.unwrap();
    response.split_once("\r\n\r\n").unwrap().1.into()
}

async fn fetch_metric(cluster: &TestCluster, node: &str, series: &str) -> f64 {
    let page = fetch_body(cluster, node, "/metrics").await;
    let value = page.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
    value.unwrap_or_else(|| panic!("no {series} in {page}")).parse().unwrap()
}

/// Returns null while the node has no status to give.
async fn fetch_document(cluster: &TestCluster, node: &str) -> Value {
    serde_json::from_str(&fetch_body(cluster, node, "/status.json").await).unwrap_or_default()
}

fn list_metric_names(text: &str) -> impl Iterator<Item = &str> {
    let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
    let is_metric = |word: &&str| word.starts_with("torpor_") || word.starts_with("process_");
    words.filter(is_metric).filter(|word| !word.ends_with('_'))
}

async fn wait_for_blocker(cluster: &TestCluster, blocker: &str) -> Value {
    let mut status = Value::Null;
    wait_until(&format!("status names {blocker}"), async || {
        status = cluster.run_json_object("status").await;
        status["blocking_region"]["blocker"] == blocker
    })
    .await;
    status
}

#[tokio::test]
async fn every_metric_in_the_alerts_dashboard_and_manual_exists() {
    let cluster = TestCluster::start().await;
    let pages = fetch_body(&cluster, "store-1", "/metrics").await
        + &fetch_body(&cluster, "placement-1", "/metrics").await;
    let exported: BTreeSet<_> = list_metric_names(&pages).chain([CERTIFICATE_METRIC]).collect();
    for text in MONITORING_FILES {
        let names: BTreeSet<_> = list_metric_names(text).collect();
        assert!(names.len() > 10, "{names:?}");
        assert_eq!(Vec::from_iter(names.difference(&exported)), Vec::<&&str>::new());
    }
    assert!(!pages.contains("region=\""), "a metric has a per-region label");
}

#[tokio::test]
async fn each_kind_of_request_is_measured() {
    let cluster = TestCluster::start().await;
    cluster.put("a", "1").await;
    cluster.run("get a").await.assert_success();
    let mutations = json!([{ "put": "a", "value": "2" }, { "put": "d", "value": "2" }]);
    cluster.run_txn(json!({ "mutations": mutations })).await.assert_success();
    for kind in ["read", "commit", "cross_region_commit"] {
        let series = format!("torpor_request_duration_seconds_count{{kind=\"{kind}\"}}");
        let mut count = 0.0;
        for store in ["store-1", "store-2", "store-3"] {
            count += fetch_metric(&cluster, store, &series).await;
        }
        assert!(count >= 1.0, "{series} is {count}");
    }
    for (role, kind) in
        [("store", "peer_control"), ("placement", "peer_interactive"), ("client", "http")]
    {
        let labels = format!("destination_role=\"{role}\",kind=\"{kind}\"}} ");
        let page = fetch_body(&cluster, "store-1", "/metrics").await;
        let lines = page.lines().filter(|line| line.starts_with("torpor_socket_writes_total"));
        let counts = lines.filter_map(|line| line.split_once(&labels)?.1.parse::<u64>().ok());
        assert!(counts.sum::<u64>() > 0, "no socket write has {labels} in {page}");
    }
    for (kind, is_cross_zone) in [("peer_control", true), ("http", false)] {
        let series = format!("torpor_cross_zone_bytes_total{{kind=\"{kind}\"}}");
        assert_eq!(fetch_metric(&cluster, "store-1", &series).await > 0.0, is_cross_zone, "{kind}");
    }
    wait_until("both roles serve the map of 4 regions", async || {
        let documents = [
            fetch_document(&cluster, "store-1").await,
            fetch_document(&cluster, "placement-1").await,
        ];
        documents.iter().all(|it| it["key_map"]["cells"][3]["start"] == "d")
    })
    .await;
    assert_eq!(fetch_metric(&cluster, "placement-1", "torpor_regions").await, 4.0);
}

#[tokio::test]
async fn page_shows_a_region_that_is_only_read_and_a_drain() {
    let cluster = TestCluster::start().await;
    let store = cluster.add_store("zone-a").await;
    cluster.run(&format!("node drain {store}")).await.assert_success();
    let client = cluster.connect().await;
    wait_until("the page shows the reads and the drain", async || {
        for _ in 0..100 {
            client.get("b/read").await.unwrap();
        }
        let document = fetch_document(&cluster, "placement-1").await;
        let mut nodes = document["cluster"]["nodes"].as_array().into_iter().flatten();
        document["key_map"]["busiest"][0]["key"] == "b/read"
            && nodes.any(|node| node["id"] == store && node["state"] == "draining")
    })
    .await;
}

#[tokio::test]
async fn page_knows_no_conflicts_without_a_store() {
    let cluster = TestCluster::start().await;
    for name in ["store-1", "store-2", "store-3"] {
        cluster.local.kill_node(name).await.unwrap();
    }
    wait_until("the conflicts are unknown", async || {
        fetch_document(&cluster, "placement-1").await["cluster"]["contended_keys_incomplete"]
            == true
    })
    .await;
}

#[tokio::test]
async fn contended_key_is_listed_by_status_and_the_page() {
    let cluster = TestCluster::start().await;
    wait_until("every view names the key", async || {
        // A client that has seen the conflict would reserve the key.
        let client = cluster.connect().await;
        let mut txn = client.begin();
        txn.get("b<hot>\n".into()).await.unwrap();
        client.put("b<hot>\n", "1").await.unwrap();
        txn.put("b<hot>\n", "2");
        assert!(txn.commit().await.is_err());
        let document = fetch_document(&cluster, "placement-1").await;
        document["cluster"]["contended_keys"][0]["key"] == r"b<hot>\n"
            && cluster.run_json_object("status").await["contended_keys"][0]["key"] == "b<hot>\n"
            && cluster.run("status").await.assert_success().contains(r"b<hot>\n")
    })
    .await;
}

#[tokio::test]
async fn hibernated_region_without_a_majority_is_named_until_it_recovers() {
    let mut cluster = TestCluster::start().await;
    wait_until("every region hibernates", async || {
        cluster.run_json_object("status").await["regions"]["hibernated"] == 4
    })
    .await;
    cluster.local.kill_node("store-2").await.unwrap();
    cluster.local.kill_node("store-3").await.unwrap();

    let status = wait_for_blocker(&cluster, "no_majority").await;
    assert_eq!(status["confirmed"], false);
    assert_eq!(status["blocking_region"]["store_id"], cluster.get_node_id("store-1"));
    let region = cluster.run_json_object("region c").await;
    assert_eq!((&region["confirmed"], &region["blocker"]), (&json!(false), &json!("no_majority")));
    let log_path = cluster.local.get_node("store-1").unwrap().get_log_path();
    wait_until("the lag is logged and exported", async || {
        let log = std::fs::read_to_string(&log_path).unwrap();
        log.contains("neighbors are suspected")
            && log.contains("a resolved timestamp is late")
            && fetch_metric(&cluster, "store-1", "torpor_resolved_lag_seconds").await > 3.0
    })
    .await;

    // No live store is left to report a late region.
    cluster.local.kill_node("store-1").await.unwrap();
    wait_until("a member shows the loss of every store", async || {
        let status = &fetch_document(&cluster, "placement-1").await["cluster"];
        status["regions"]["leaderless"] == 4
            && status["problems"][0]["code"] == "no_majority"
            && status["health"] == "unconfirmed"
    })
    .await;

    cluster.local.start_node("store-1").unwrap();
    cluster.local.start_node("store-2").unwrap();
    wait_until("no region is late", async || {
        let status = cluster.run_json_object("status").await;
        status["confirmed"] == true
            && status["health"] == "degraded"
            && status["blocking_region"].is_null()
    })
    .await;
}

#[tokio::test]
async fn stores_answer_while_the_whole_placement_service_is_down() {
    let cluster = TestCluster::start().await;
    for member in ["placement-1", "placement-2", "placement-3"] {
        cluster.local.kill_node(member).await.unwrap();
    }
    let status = wait_for_blocker(&cluster, "timestamp_service").await;
    assert_eq!(status["confirmed"], false);
    assert_eq!(status["regions"]["total"], 4);
    assert_eq!(status["regions"]["under_replicated"], Value::Null);
    assert_eq!(status["placement"][0]["state"], "down");
    assert!(cluster.run("status").await.assert_success().contains("unconfirmed"));

    wait_until("region names the timestamp service", async || {
        let region = cluster.run_json_object("region c5").await;
        assert_eq!((&region["start"], &region["confirmed"]), (&json!("c"), &json!(false)));
        region["blocker"] == "timestamp_service"
    })
    .await;
    wait_until("the page names the timestamp service", async || {
        let document = fetch_document(&cluster, "store-1").await;
        document["cluster"]["blocking_region"]["blocker"] == "timestamp_service"
    })
    .await;
}

#[tokio::test]
async fn cluster_is_not_healthy_from_the_moment_that_no_store_answers() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let get_health = async || client.get_overview().await.unwrap().get_health();
    wait_until("the cluster is healthy", async || get_health().await == "healthy").await;
    for store in ["store-1", "store-2", "store-3"] {
        cluster.local.kill_node(store).await.unwrap();
    }
    assert_eq!(get_health().await, "unconfirmed");
}

#[tokio::test]
async fn log_is_json_on_request() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = build_command(["placement", "--log-format=json", "--zone=a"]);
    command.args(["listen", "peer-listen", "http-listen"].map(|it| format!("--{it}=127.0.0.1:0")));
    command.arg("--data-dir").arg(directory.path().join("node"));
    let mut child = command.stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    let line = limit_time(lines.next_line()).await.unwrap().unwrap();
    let event: Value = serde_json::from_str(&line).expect(&line);
    assert_eq!(event["level"], "INFO");
    assert!(event["message"].as_str().unwrap().contains("torpor init"), "{event}");
}

#[tokio::test]
async fn top_names_the_busiest_key_region_and_client() {
    let cluster = TestCluster::start_with_tls("b\nc\n").await;
    let client = cluster.connect().await;
    let region = client.get_region("b/hot").await.unwrap().descriptor.id.0;
    crate::harness::wait_until("top shows the requests", async || {
        client.put("c/written", "1").await.unwrap();
        for key in ["a/cold", "b/hot", "b/hot", "b/hot"] {
            client.get(key).await.unwrap();
        }
        let keys = cluster.run_json_object("top").await;
        let regions = cluster.run_json_object("top --by region").await;
        let clients = cluster.run_json_object("top --by client").await;
        (&keys["reads"][0]["key"], &keys["writes"][0]["key"])
            == (&"b/hot".into(), &"c/written".into())
            && regions["reads"][0]["region"] == region
            && clients["reads"][0]["client"] == "admin at 127.0.0.1"
    })
    .await;
    assert!(cluster.run("top --by client").await.assert_success().contains("EXAMPLE KEY"));
}

#[tokio::test]
async fn top_charges_a_write_across_regions_to_its_client() {
    let cluster = TestCluster::start_with_tls("b\nc\n").await;
    let client = cluster.connect().await;
    let put =
        |key: &'static str| torpor_client::Mutation::Put { key: key.into(), value: "1".into() };
    crate::harness::wait_until("top shows only that client's writes", async || {
        client.write(vec![put("a"), put("b"), put("c")]).await.unwrap();
        let writes = cluster.run_json_object("top --by client").await["writes"].take();
        writes[0]["client"] == "admin at 127.0.0.1" && writes[1].is_null()
    })
    .await;
}

#[tokio::test]
async fn request_that_waits_for_a_paused_leader_is_logged_with_its_client_and_phases() {
    let cluster = TestCluster::start().await;
    cluster.put("a", "1").await;
    let leader = cluster.connect().await.get_region("a").await.unwrap().leader.unwrap().0;
    let stores = cluster.local.get_nodes().iter().filter(|node| node.name.starts_with("store"));
    let (leaders, followers): (Vec<_>, Vec<_>) = stores.partition(|node| node.id == leader);
    crate::harness::wait_until("a slow request is logged", async || {
        cluster.local.pause_node(&leaders[0].name).unwrap();
        cluster.local.pause_node(&followers[1].name).unwrap();
        cluster.run(&format!("get a --store {} --timeout 1s", followers[0].id)).await;
        [leaders[0], followers[1]]
            .iter()
            .for_each(|it| cluster.local.resume_node(&it.name).unwrap());
        let log = std::fs::read_to_string(followers[0].get_log_path()).unwrap();
        let fragments = ["slow request operation=\"read\"", "client=\"127.0.0.1\"", "region_ms="];
        log.lines().any(|line| fragments.iter().all(|fragment| line.contains(fragment)))
    })
    .await;
}
