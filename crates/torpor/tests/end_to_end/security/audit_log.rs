//! The audit log, and the roles `monitor` and `backup`.

use torpor_api::v1::admin_client::AdminClient;
use torpor_api::v1::torpor_client::TorporClient;
use torpor_api::v1::{DeletePrefixRequest, DropFeedRequest, GetRequest, SplitRegionRequest};

use super::*;
use crate::harness::wait_until;
use crate::named_feeds::get_checkpoint;

fn read_audit_lines(secure: &SecureCluster) -> Vec<String> {
    let nodes = secure.cluster.local.get_nodes();
    let logs = String::from_iter(
        nodes.iter().map(|it| std::fs::read_to_string(it.get_log_path()).unwrap()),
    );
    logs.lines().filter(|line| line.contains(" audit ")).map(Into::into).collect()
}

pub(super) async fn wait_for_audit_line(secure: &SecureCluster, fragments: &[&str]) {
    wait_until(&format!("the audit log has {fragments:?}"), async || {
        read_audit_lines(secure).iter().any(|line| fragments.iter().all(|it| line.contains(it)))
    })
    .await;
}

#[tokio::test]
async fn administrative_and_denied_calls_are_logged_with_their_caller_and_no_value() {
    let secure = SecureCluster::start().await;
    let limited = secure.issue_client("limited", LIMITED_ROLE).await;
    secure.issue_client("other-keys", "--role read-only --prefix b/ --feed billing").await;
    secure.issue_client("reader", "--role read-only").await;
    secure.run_as("limited", "put b/ordinary private-value").await.assert_success();
    for (name, line, result, action) in [
        ("admin", "feed create billing --prefix a/", "allowed", r#"create feed \"billing\""#),
        ("other-keys", "feed --name billing", "denied", r#"consume feed \"billing\""#),
        ("limited", "feed drop billing", "denied", r#"drop feed \"billing\""#),
        ("admin", "feed drop billing", "allowed", r#"drop feed \"billing\""#),
        ("admin", "backup backup", "allowed", r#"action="backup""#),
        ("admin", "settings --merging off", "allowed", "Merging(false)"),
        ("limited", "node remove 4 --yes", "denied", "Remove(NodeId(4))"),
        ("reader", "verify", "denied", "verify replicas"),
        ("limited", "put a/x private-value", "denied", "a/x"),
        ("limited", "delete --prefix a/ --yes", "denied", "delete prefix a/"),
        ("limited", "export --prefix a/", "denied", "export keys [a/, a0)"),
        ("limited", "delete --prefix d/ --yes", "allowed", "delete prefix d/"),
    ] {
        assert_eq!(secure.run_as(name, line).await.is_success, result == "allowed", "{line}");
        let serial = secure.load_credentials(name).get_serial().to_string();
        let caller = format!("address=127.0.0.1 client={name:?}");
        wait_for_audit_line(&secure, &[&format!("result={result:?}"), action, &caller, &serial])
            .await;
    }

    let mut stub = TorporClient::new(secure.open_channel(&limited).await);
    let key = "a/\nforged audit line".into();
    stub.get(GetRequest { key, ..Default::default() }).await.unwrap_err();
    wait_for_audit_line(&secure, &["denied", "access to key a/", "forged audit line"]).await;
    stub.drop_feed(DropFeedRequest::default()).await.unwrap_err();
    wait_for_audit_line(&secure, &["denied", "Torpor/DropFeed"]).await;
    assert!(secure.fetch_path("/status.json", Some(&limited)).await.starts_with("HTTP/1.1 403"));
    wait_for_audit_line(&secure, &["denied", "fetch /status.json"]).await;
    let mut admin = AdminClient::new(secure.open_channel(&secure.load_credentials("admin")).await);
    let request_ts = secure.cluster.connect().await.get_timestamp().await.unwrap().0;
    admin.split_region(SplitRegionRequest { key: "b/3".into(), request_ts }).await.unwrap();
    wait_for_audit_line(&secure, &["allowed", "SplitRegionRequest", "b/3"]).await;

    let prefixes = ["x", "y"].map(|suffix| format!("d/{}{suffix}", "k".repeat(300)));
    for prefix in prefixes {
        let request =
            DeletePrefixRequest { prefix: prefix.into(), request_ts, ..Default::default() };
        stub.delete_prefix(request).await.unwrap();
    }
    wait_until("each deletion has a line", async || {
        read_audit_lines(&secure).concat().matches("delete prefix d/kkk").count() == 2
    })
    .await;

    secure.cluster.run("feed create tracking").await.assert_success();
    let consume = format!("feed --name tracking --until {}", secure.cluster.put("a/x", "1").await);
    let output = secure.cluster.run(&consume).await;
    let events = output.assert_success().lines().map(|line| serde_json::from_str(line).unwrap());
    let acknowledge = format!("feed ack tracking {}", get_checkpoint(&Vec::from_iter(events)));
    secure.cluster.run(&acknowledge).await.assert_success();
    for action in [r#"consume feed \"tracking\""#, r#"acknowledge feed \"tracking\""#] {
        wait_for_audit_line(&secure, &["allowed", action]).await;
    }

    let lines = read_audit_lines(&secure).concat();
    assert_eq!(lines.matches("consume ").count(), lines.matches("consume feed").count());
    assert!(!lines.contains("private-value") && !lines.contains("b/ordinary"), "{lines}");
}

#[tokio::test]
async fn monitor_sees_no_key_and_backup_holds_history_but_changes_no_row() {
    let secure = SecureCluster::start().await;
    let monitor = secure.issue_client("monitor", "--role monitor").await;
    secure.issue_client("backup", "--role backup").await;
    secure.issue_client("writer", "--role read-write").await;
    secure.cluster.put("a/secret", "1").await;
    secure.cluster.run("feed create billing").await.assert_success();

    assert!(secure.run_as("monitor", "status").await.assert_success().contains("Health: "));
    assert!(secure.fetch_path("/metrics", Some(&monitor)).await.contains("torpor_serving 1"));
    secure.run_as("backup", "backup files --keep-history 2days").await.assert_success();
    assert!(secure.cluster.run("feed list").await.assert_success().contains("torpor-hold-"));
    assert!(!read_audit_lines(&secure).concat().contains("denied"));
    for (name, line) in [
        ("monitor", "get a/secret"),
        ("monitor", "scan"),
        ("monitor", "region a/secret"),
        ("monitor", "feed"),
        ("monitor", "feed list"),
        ("monitor", "backup other-files"),
        ("backup", "put a/secret 2"),
        ("backup", "restore files"),
        ("backup", "split b/3"),
        ("backup", "feed drop billing"),
        ("backup", "feed create other"),
        ("writer", "feed create torpor-hold-other --max-hold 1h"),
    ] {
        secure.run_as(name, line).await.assert_error(&["[permission_denied]"]);
    }
}
