//! Creating, refusing, renewing and replacing certificates.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use super::*;
use crate::harness::{limit_time, wait_until};
use crate::upgrades::send_future_hello;

#[tokio::test]
async fn cert_writes_private_files_and_refuses_bad_input() {
    let directory = tempfile::tempdir().unwrap();
    let run = async |line: &str| run_in_directory(directory.path(), line).await;
    run("cert node node --ca ca --host a").await.assert_error(&["torpor cert ca"]);
    run("cert ca ca").await.assert_success();
    run("cert node node --ca ca --host db1.example,::1").await.assert_success();
    for (path, expected) in [("ca", 0o700), ("ca/ca.key", 0o600), ("node/tls.key", 0o600)] {
        let mode = fs::metadata(directory.path().join(path)).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, expected, "{path}");
    }
    run("cert ca ca").await.assert_error(&["already exists"]);
    run("cert node ca --ca ca --host a").await.assert_error(&["key of an authority"]);
    run("cert node other --ca ca --host a:7400").await.assert_error(&["without a port"]);
    run("cert client other --ca ca --role admin --prefix a").await.assert_error(&["limited"]);
    run("cert client other --ca ca --role read-only --prefix=").await.assert_error(&["prefix"]);
    run("cert client other --ca ca --role node").await.assert_error(&["read-only"]);
    assert!(!directory.path().join("other").exists());
}

#[tokio::test]
async fn node_refuses_to_start_without_suitable_credentials() {
    let directory = tempfile::tempdir().unwrap();
    let run = async |line: &str| run_in_directory(directory.path(), line).await;
    let listeners = ["--listen", "--peer-listen", "--http-listen"];
    let build_line = |wildcard_flag: &str| {
        let get_host = |flag| if flag == wildcard_flag { "0.0.0.0" } else { "127.0.0.1" };
        let flags = listeners.map(|flag| format!("{flag} {}:0", get_host(flag)));
        format!("placement --data-dir data --zone a {}", flags.join(" "))
    };
    for flag in listeners {
        run(&build_line(flag)).await.assert_error(&[flag, "TLS", "torpor cert", "--insecure"]);
    }
    run("cert ca ca").await.assert_success();
    run("cert client admin --ca ca --role admin").await.assert_success();
    run("cert node node --ca ca --host db1.example").await.assert_success();
    let start = async |flags: &str| run(&format!("{} {flags}", build_line(""))).await;
    start("--tls-dir admin").await.assert_error(&["admin role", "torpor cert node"]);
    start("--tls-dir node").await.assert_error(&["not valid for 127.0.0.1", "--host"]);
    start("--tls-dir node --insecure").await.assert_error(&["both set"]);
    start("--tls-dir absent").await.assert_error(&["absent", "ca.crt"]);
    fs::copy(directory.path().join("admin/tls.key"), directory.path().join("node/tls.key"))
        .unwrap();
    start("--tls-dir node").await.assert_error(&["tls.key is not the key of tls.crt"]);
    assert!(!directory.path().join("data").exists());
}

#[tokio::test]
async fn only_a_node_certificate_reaches_the_peer_protocol() {
    let secure = SecureCluster::start().await;
    let address = &secure.cluster.local.get_node("store-1").unwrap().peer_address;
    let answer = send_future_hello(address, Some(&secure.load_credentials("node"))).await;
    assert!(answer.contains("protocol versions"), "{answer:?}");
    let writer = secure.issue_client("writer", "--role read-write").await;
    for credentials in [Some(&secure.load_credentials("admin")), Some(&writer), None] {
        let answer = send_future_hello(address, credentials).await;
        assert!(!answer.contains("protocol versions"), "{answer:?}");
    }
}

#[tokio::test]
async fn client_without_a_trusted_certificate_is_told_why() {
    let secure = SecureCluster::start().await;
    let directory = secure.get_tls_directory();
    secure.run_cert("ca other-ca").await;
    secure.run_cert("client other --ca other-ca --role admin").await;
    let error = secure.connect(&secure.load_credentials("other")).await.map(drop).unwrap_err();
    assert!(error.to_string().contains("UnknownIssuer"), "{error}");

    // The client now trusts the nodes, so the refusal is theirs.
    concatenate_files(&directory, &["ca/ca.crt", "other-ca/ca.crt"], "other/ca.crt");
    assert_denied(secure.connect(&secure.load_credentials("other")).await.map(drop));

    let mut plaintext = secure.cluster.build_command("get key --timeout 5s");
    run_command(plaintext.env_remove("TORPOR_TLS_DIR"), b"").await.assert_error(&["--tls-dir"]);
}

#[tokio::test]
async fn open_connection_ends_when_its_certificate_expires() {
    let secure = SecureCluster::start().await;
    let credentials = secure.issue_client("brief", "--role read-only --lifetime 15s").await;
    let client = secure.connect(&credentials).await.unwrap();
    client.get("key").await.unwrap();
    let client = client.with_timeout(Duration::from_secs(3));
    wait_until("the certificate expires", async || {
        Credentials::load(credentials.get_directory()).is_err()
    })
    .await;
    wait_until("reads fail", async || client.get("key").await.is_err()).await;
    assert_denied(secure.connect(&credentials).await.map(drop));

    secure.run_cert("client brief --ca ca --role read-only").await;
    wait_until("the client reloads", async || client.get("key").await.is_ok()).await;
}

#[tokio::test]
async fn running_client_takes_the_prefixes_of_a_renewed_certificate() {
    let secure = SecureCluster::start().await;
    let credentials = secure.issue_client("renewed", LIMITED_ROLE).await;
    let client = secure.connect(&credentials).await.unwrap();
    // Both keys are in one region, so the writes share a connection.
    client.put("d/key", "value").await.unwrap();
    assert_denied(client.put("e/key", "value").await);
    secure.run_cert("client renewed --ca ca --role read-write --prefix e/").await;
    wait_until("only the new prefix is allowed", async || {
        client.put("e/key", "value").await.is_ok()
            && matches!(client.put("d/key", "value").await, Err(Error::PermissionDenied(_)))
    })
    .await;
}

#[tokio::test]
async fn feed_ends_with_an_error_when_its_certificate_expires() {
    let secure = SecureCluster::start().await;
    let credentials = secure.issue_client("brief", "--role read-only --lifetime 15s").await;
    let client = secure.connect(&credentials).await.unwrap();
    let mut feed = client.subscribe(Default::default()).await.unwrap();
    let result = limit_time(async {
        loop {
            if let result @ Err(_) = feed.read_events().await {
                break result;
            }
        }
    });
    assert_denied(result.await);
}

#[tokio::test]
async fn revoked_certificate_loses_its_connections_and_stays_revoked() {
    let secure = SecureCluster::start().await;
    let directory = secure.get_tls_directory();
    let first = secure.issue_client("first", "--role read-write").await;
    let second = secure.issue_client("second", "--role read-write").await;
    let client = secure.connect(&first).await.unwrap();
    client.put("key", "1").await.unwrap();

    secure.run_cert("ca other-ca").await;
    let run = async |line: &str| run_in_directory(&directory, line).await;
    run("cert revoke first --ca other-ca").await.assert_error(&["first/tls.crt", "its issuer is"]);
    run("cert revoke ca/ca.crt --ca ca").await.assert_error(&["is an authority"]);
    run("cert revoke --serial xyz --ca ca").await.assert_error(&["not hexadecimal"]);
    secure.run_cert("revoke first --ca ca").await;
    secure.run_cert(&format!("revoke --serial {} --ca ca", second.get_serial())).await;
    concatenate_files(&directory, &["ca/ca.crl"], "node/ca.crl");
    wait_for_log_lines(&secure, "reloaded the TLS credentials", 1).await;
    let client = client.with_timeout(Duration::from_secs(3));
    wait_until("reads fail", async || client.get("key").await.is_err()).await;
    audit_log::wait_for_audit_line(&secure, &["denied", "connect to", "Revoked"]).await;

    fs::write(directory.join("node/ca.crl"), "").unwrap();
    wait_for_log_lines(&secure, "expected revocation lists", 1).await;
    for credentials in [&first, &second] {
        assert_denied(secure.connect(credentials).await.map(drop));
    }
    let renewed = secure.issue_client("first", "--role read-write").await;
    secure.connect(&renewed).await.unwrap().put("key", "2").await.unwrap();
    let metrics = secure.fetch_path("/metrics", Some(&renewed)).await;
    assert!(metrics.contains("torpor_revoked_certificates 2"), "{metrics}");

    // A client with the list refuses a revoked node.
    secure.run_cert("revoke node --ca ca").await;
    let informed = secure.issue_client("informed", "--role read-only").await;
    assert_denied(secure.connect(&informed).await.map(drop));
}

#[tokio::test]
async fn every_list_of_an_authority_applies_and_an_older_file_revives_nothing() {
    let secure = SecureCluster::start().await;
    let directory = secure.get_tls_directory();
    let mut revoked = Vec::new();
    fs::create_dir(directory.join("ca-copy")).unwrap();
    for name in ["ca.crt", "ca.key"] {
        fs::copy(directory.join("ca").join(name), directory.join("ca-copy").join(name)).unwrap();
    }
    for name in ["first", "second", "third"] {
        revoked.push(secure.issue_client(name, "--role read-write").await);
    }
    // Neither list holds the certificates of the other.
    secure.run_cert("revoke first --ca ca-copy").await;
    secure.run_cert("revoke second third --ca ca").await;
    let versions = [&["ca-copy/ca.crl", "ca/ca.crl"][..], &["ca-copy/ca.crl"]];
    for (index, sources) in versions.into_iter().enumerate() {
        concatenate_files(&directory, sources, "new.crl");
        fs::rename(directory.join("new.crl"), directory.join("node/ca.crl")).unwrap();
        wait_for_log_lines(&secure, "reloaded the TLS credentials", index + 1).await;
        for credentials in &revoked {
            assert_denied(secure.connect(credentials).await.map(drop));
        }
    }
}

#[tokio::test]
async fn expired_authority_issues_nothing_and_its_certificates_lose_their_connections() {
    let secure = SecureCluster::start().await;
    let directory = secure.get_tls_directory();
    secure.run_cert("ca brief-ca --lifetime 20s").await;
    concatenate_files(&directory, &["brief-ca/ca.crt", "ca/ca.crt"], "brief-ca/ca.crt");
    concatenate_files(&directory, &["brief-ca/ca.crt"], "node/ca.crt");
    secure.run_cert("client early --ca brief-ca --role read-only").await;
    let credentials = Credentials::load(directory.join("early")).unwrap();
    let remaining_seconds =
        credentials.get_expiry_seconds() as i64 - jiff::Timestamp::now().as_second();
    assert!(remaining_seconds <= 20, "the expiry ignores the authority: {remaining_seconds} s");
    wait_for_log_lines(&secure, "reloaded the TLS credentials", 1).await;

    let client = secure.connect(&credentials).await.unwrap();
    let mut feed = client.subscribe(Default::default()).await.unwrap();
    let result = limit_time(async {
        loop {
            if let result @ Err(_) = feed.read_events().await {
                break result;
            }
        }
    });
    assert_denied(result.await);
    let output = run_in_directory(&directory, "cert client late --ca brief-ca --role admin").await;
    output.assert_error(&["has expired"]);
    assert!(!directory.join("late").exists());
}

fn concatenate_files(directory: &Path, sources: &[&str], target: &str) {
    let contents = sources.iter().flat_map(|source| fs::read(directory.join(source)).unwrap());
    fs::write(directory.join(target), contents.collect::<Vec<u8>>()).unwrap();
}

/// Waits until every node has logged `message` at least `count` times.
async fn wait_for_log_lines(secure: &SecureCluster, message: &str, count: usize) {
    for node in secure.cluster.local.get_nodes() {
        let read_log = || fs::read_to_string(node.get_log_path()).unwrap();
        wait_until(message, async || read_log().matches(message).count() >= count).await;
    }
}

#[tokio::test]
async fn authority_is_replaced_without_a_restart_and_invalid_files_are_ignored() {
    let secure = SecureCluster::start().await;
    let directory = secure.get_tls_directory();
    let client = secure.cluster.connect().await;
    let certificate = fs::read(directory.join("node/tls.crt")).unwrap();
    fs::write(directory.join("node/tls.crt"), "damaged").unwrap();
    wait_for_log_lines(&secure, "keeping the previous TLS credentials", 1).await;
    secure.cluster.put("key", "1").await;
    fs::write(directory.join("node/tls.crt"), certificate).unwrap();

    secure.run_cert("ca new-ca").await;
    fs::copy(directory.join("new-ca/ca.crt"), directory.join("new-only.crt")).unwrap();
    let revoked = secure.issue_client("revoked", "--role admin").await;
    for target in ["new-ca/ca.crt", "node/ca.crt", "admin/ca.crt", "revoked/ca.crt"] {
        concatenate_files(&directory, &["new-only.crt", "ca/ca.crt"], target);
    }
    wait_for_log_lines(&secure, "reloaded the TLS credentials", 1).await;
    secure.run_cert("node node --ca new-ca --host 127.0.0.1").await;
    secure.run_cert("client admin --ca new-ca --role admin").await;
    wait_for_log_lines(&secure, "reloaded the TLS credentials", 2).await;
    let revoked_client = secure.connect(&revoked).await.unwrap();
    revoked_client.put("key", "2").await.unwrap();

    concatenate_files(&directory, &["new-only.crt"], "node/ca.crt");
    wait_for_log_lines(&secure, "reloaded the TLS credentials", 3).await;
    let revoked_client = revoked_client.with_timeout(Duration::from_secs(3));
    wait_until("reads fail", async || revoked_client.get("key").await.is_err()).await;
    assert_denied(secure.connect(&revoked).await.map(drop));
    client.put("key", "3").await.unwrap();
}
