//! `torpor recover --placement`. The fault suite runs it under load.

use std::process::Stdio;

use serde_json::Value;
use tokio::process::Child;
use torpor_local::{PORTS_PER_NODE, PortReservation, ZONES};

use crate::harness::{REGION_COUNT, TestCluster, build_command, parse_timestamp, wait_until};

const MEMBERS: [&str; 3] = ["placement-1", "placement-2", "placement-3"];
const STORES: [&str; 3] = ["store-1", "store-2", "store-3"];

fn build_recovery_line(cluster: &TestCluster) -> String {
    let addresses = MEMBERS.map(|name| cluster.local.get_node(name).unwrap().address.clone());
    format!("recover --placement {}", addresses.join(","))
}

/// Kills the nodes and deletes their data.
async fn destroy_nodes(cluster: &TestCluster, names: &[&str]) {
    for name in names {
        cluster.local.kill_node(name).await.unwrap();
    }
    for name in names {
        std::fs::remove_dir_all(&cluster.local.get_node(name).unwrap().data_dir).unwrap();
    }
}

fn start_nodes(cluster: &mut TestCluster, names: &[&str]) {
    names.iter().for_each(|name| cluster.local.start_node(name).unwrap());
}

fn find_line<'a>(lines: &'a [Value], kind: &str) -> &'a Value {
    lines.iter().find(|line| line["type"] == kind).unwrap_or_else(|| panic!("{kind}: {lines:?}"))
}

async fn list_feed_keys(cluster: &TestCluster, end_ts: u64) -> Vec<Value> {
    let output = cluster.run(&format!("feed --name billing --auto-ack --until {end_ts}")).await;
    let txns = output.parse_json_lines().into_iter().filter(|line| line["type"] == "txn");
    txns.map(|line| line["changes"][0]["key"].clone()).collect()
}

#[tokio::test]
async fn stale_survivor_keeps_its_feeds_and_the_stores_supply_the_rest() {
    let mut cluster = TestCluster::start().await;
    let line = build_recovery_line(&cluster);
    cluster.run(&format!("{line} --yes")).await.assert_error(&["has its majority"]);
    cluster.run("settings --balancing off").await.assert_success();
    cluster.run("feed create billing").await.assert_success();
    // Once the survivor knows a later split, it has applied the feed's creation.
    let survivor = cluster.local.get_node(MEMBERS[2]).unwrap().address.clone();
    cluster.run("split b0").await.assert_success();
    wait_until("the survivor knows the split", async || {
        let status = cluster.run_json_object(&format!("status --endpoints {survivor}")).await;
        status["regions"]["total"] == REGION_COUNT + 1
    })
    .await;
    cluster.local.stop_node(MEMBERS[2]).await.unwrap();
    cluster.run("split c0").await.assert_success();
    let unknown_store = cluster.add_store("zone-a").await;
    cluster.run(&format!("move c0 --to {unknown_store}")).await.assert_success();
    let region = cluster.run_json_object("region c0").await;
    let last_ts = cluster.put("c1", "before").await;
    destroy_nodes(&cluster, &MEMBERS[..2]).await;
    start_nodes(&mut cluster, &MEMBERS);

    let plan = cluster.run_json(&line).await;
    assert!(parse_timestamp(&find_line(&plan, "placement")["survivor_ts"]) > 0);
    assert_eq!(find_line(&plan, "placement")["regions"], REGION_COUNT + 2);
    assert_eq!(find_line(&plan, "feed")["name"], "billing");
    // The plan has restarted no store, so a get with a route that the survivor knows still works.
    assert_eq!(cluster.run_json_object("get a").await["value"], Value::Null);
    let report = cluster.run_json(&format!("{line} --yes")).await;
    assert_eq!(find_line(&report, "members")["ids"][0], 1_000_001);

    let next_ts = cluster.put("c2", "after").await;
    assert!(next_ts > last_ts);
    assert_eq!(list_feed_keys(&cluster, next_ts).await, ["c1", "c2"]);
    assert_eq!(cluster.run_json_object("settings").await["balancing"], false);
    assert_eq!(
        cluster.run_json_object("region c0").await["region"],
        region["region"].as_u64().unwrap()
    );
    cluster.run("split d0").await.assert_success();
    assert!(cluster.run_json_object("region d0").await["region"].as_u64().unwrap() > 1 << 32);
    assert_eq!(cluster.add_store("zone-b").await, 1_000_004);

    // The new group replaces a member, and restarts, as any other does.
    destroy_nodes(&cluster, &MEMBERS[..1]).await;
    start_nodes(&mut cluster, &MEMBERS[..1]);
    wait_until("the member is replaced", async || {
        let nodes = cluster.run("node list --json").await.stdout;
        nodes.contains("1000005") && !nodes.contains("1000001")
    })
    .await;
    for name in MEMBERS.iter().chain(&STORES) {
        cluster.local.kill_node(name).await.unwrap();
    }
    start_nodes(&mut cluster, &[MEMBERS, STORES].concat());
    assert!(cluster.put("c3", "after").await > next_ts);
}

#[tokio::test]
async fn seek_that_the_survivor_has_missed_is_kept() {
    let mut cluster = TestCluster::start().await;
    let first_ts = cluster.put("a1", "1").await;
    let last_ts = cluster.put("a2", "2").await;
    cluster.run("feed create billing").await.assert_success();
    let survivor = cluster.local.get_node(MEMBERS[2]).unwrap().address.clone();
    cluster.run("split b0").await.assert_success();
    wait_until("the survivor knows a split that follows the feed's creation", async || {
        let status = cluster.run_json_object(&format!("status --endpoints {survivor}")).await;
        status["regions"]["total"] == REGION_COUNT + 1
    })
    .await;
    cluster.local.stop_node(MEMBERS[2]).await.unwrap();
    cluster.run(&format!("feed seek billing --to {first_ts}")).await.assert_success();
    destroy_nodes(&cluster, &MEMBERS[..2]).await;
    start_nodes(&mut cluster, &MEMBERS);
    cluster.run_json(&format!("{} --yes", build_recovery_line(&cluster))).await;
    assert_eq!(list_feed_keys(&cluster, last_ts).await, ["a2"]);
}

/// Starts a blank placement process in each zone, and returns their client addresses.
fn spawn_members(cluster: &TestCluster, ports: &PortReservation) -> (Vec<Child>, Vec<String>) {
    let spawn_member = |(index, zone): (usize, &str)| {
        let first_port = usize::from(ports.get_base_port()) + index * PORTS_PER_NODE;
        let [client, peer, http] = [0, 1, 2].map(|it| format!("127.0.0.1:{}", first_port + it));
        let mut command = build_command(["placement", "--zone", zone, "--listen", &client]);
        command.args(["--peer-listen", &peer, "--http-listen", &http, "--data-dir"]);
        command.arg(cluster.directory.path().join(zone)).stderr(Stdio::null());
        let node_directory =
            cluster.local.get_admin_directory().map(|it| it.with_file_name("node"));
        command.envs(node_directory.map(|path| ("TORPOR_TLS_DIR", path)));
        (command.stdout(Stdio::null()).spawn().unwrap(), client)
    };
    ZONES.into_iter().enumerate().map(spawn_member).unzip()
}

#[tokio::test]
async fn service_is_rebuilt_without_a_survivor_and_the_old_members_cannot_return() {
    let mut cluster = TestCluster::start_with_tls("b\nc\nd\n").await;
    cluster.run("feed create billing").await.assert_success();
    let start_ts = cluster.put("a", "acknowledged").await;
    cluster.put("b", "before").await;
    cluster.local.kill_node(MEMBERS[0]).await.unwrap();
    MEMBERS[1..].iter().for_each(|name| cluster.local.pause_node(name).unwrap());
    cluster.local.kill_node(STORES[0]).await.unwrap();
    let ports = PortReservation::new(ZONES.len() * PORTS_PER_NODE).unwrap();
    let (_members, addresses) = spawn_members(&cluster, &ports);

    let line = format!("recover --placement {}", addresses.join(","));
    start_nodes(&mut cluster, &STORES[..1]);
    let report = cluster.run_json(&format!("{line} --yes")).await;
    let summary = find_line(&report, "placement");
    assert_eq!(
        (&summary["survivor_ts"], &summary["regions"]),
        (&Value::Null, &REGION_COUNT.into())
    );

    MEMBERS[1..].iter().for_each(|name| cluster.local.resume_node(name).unwrap());
    start_nodes(&mut cluster, &MEMBERS[..1]);
    for name in MEMBERS {
        let is_removed = async || {
            cluster.local.get_node(name).unwrap().is_removed()
                && !cluster.local.is_node_running(name).unwrap()
        };
        wait_until("the old member has exited", is_removed).await;
    }
    let end_ts = cluster.put("c", "after").await;
    cluster.run("feed create billing --if-not-exists").await.assert_error(&["may have been lost"]);
    cluster.run(&format!("feed create billing --from {start_ts}")).await.assert_success();
    assert_eq!(list_feed_keys(&cluster, end_ts).await, ["b", "c"]);
    cluster.run("feed drop placement-recovery").await.assert_success();
    cluster.run("feed create other --if-not-exists").await.assert_success();
}

#[tokio::test]
async fn store_must_answer_or_be_named_as_lost_and_then_cannot_return() {
    let mut cluster = TestCluster::start().await;
    cluster.put("a", "kept").await;
    let (line, lost_id) = (build_recovery_line(&cluster), cluster.get_node_id(STORES[0]));
    destroy_nodes(&cluster, &MEMBERS).await;
    start_nodes(&mut cluster, &MEMBERS);
    cluster.run(&format!("{line} --lost {lost_id} --yes")).await.assert_error(&["is running"]);
    cluster.local.pause_node(STORES[0]).unwrap();
    wait_until("the silent store is reported", async || {
        let output = cluster.run(&format!("{line} --yes --timeout 1s")).await;
        assert!(!output.is_success, "{output:?}");
        output.stderr.contains(&format!("store {lost_id} does not answer"))
    })
    .await;

    let report = cluster.run_json(&format!("{line} --lost {lost_id} --yes")).await;
    assert_eq!(find_line(&report, "lost_store")["id"], lost_id);
    assert!(report.iter().all(|line| line["type"] != "lost_majority"), "{report:?}");
    cluster.local.resume_node(STORES[0]).unwrap();
    let is_removed = async || cluster.local.get_node(STORES[0]).unwrap().is_removed();
    wait_until("the lost store has stopped", is_removed).await;
    let new_store = cluster.add_store("zone-a").await;
    let read = format!("get a --store {new_store} --timeout 1s");
    wait_until("the new store has the key", async || {
        cluster.run(&read).await.stdout.contains("kept")
    })
    .await;
}

#[tokio::test]
async fn regions_that_lose_their_majority_are_reported_first_and_a_repetition_is_refused() {
    let mut cluster = TestCluster::start().await;
    cluster.put("a", "kept").await;
    let [first_id, second_id] = [0, 1].map(|index| cluster.get_node_id(STORES[index]));
    let line = format!("{} --lost {first_id},{second_id}", build_recovery_line(&cluster));
    destroy_nodes(&cluster, &[&MEMBERS[..], &STORES[..2]].concat()).await;
    start_nodes(&mut cluster, &MEMBERS);

    let output = cluster.run(&line).await;
    let plan = output.assert_success();
    assert_eq!(plan.matches("commits may be lost").count(), REGION_COUNT, "{plan}");
    assert!(plan.contains("those that are not listed above keep the history"), "{plan}");
    let report = cluster.run_json(&format!("{line} --yes")).await;
    let losses = report.iter().take_while(|line| line["type"] == "lost_majority");
    assert_eq!(Vec::from_iter(losses.map(|line| &line["start"])), ["", "b", "c", "d"]);
    wait_until("a repetition reports the completed recovery", async || {
        cluster.run(&format!("{line} --yes")).await.stderr.contains("recovery is complete")
    })
    .await;
}

#[tokio::test]
async fn two_members_are_recovered_once_their_witnesses_are_named_as_lost() {
    let mut cluster = TestCluster::start().await;
    let [first_id, second_id] = [0, 1].map(|index| cluster.get_node_id(STORES[index]));
    let line = build_recovery_line(&cluster);
    destroy_nodes(&cluster, &[STORES[0], STORES[1], MEMBERS[0]]).await;
    start_nodes(&mut cluster, &MEMBERS[..1]);

    cluster
        .run(&format!("{line} --lost {first_id} --yes"))
        .await
        .assert_error(&["has its majority"]);
    cluster.run(&format!("{line} --lost {first_id},{second_id} --yes")).await.assert_success();
    let store = &cluster.local.get_node(STORES[2]).unwrap().address;
    wait_until("the new members accept a change", async || {
        let output = cluster.run(&format!("settings --balancing off --endpoints {store}")).await;
        output.stdout.contains("off")
    })
    .await;
}

#[tokio::test]
async fn replaced_zones_that_reach_only_the_surviving_member_exit() {
    let cluster = TestCluster::start().await;
    let replaced_nodes = [&MEMBERS[..2], &STORES[..2]].concat();
    replaced_nodes.iter().for_each(|name| cluster.local.pause_node(name).unwrap());
    let ports = PortReservation::new(ZONES.len() * PORTS_PER_NODE).unwrap();
    let (_members, mut addresses) = spawn_members(&cluster, &ports);
    addresses[2].clone_from(&cluster.local.get_node(MEMBERS[2]).unwrap().address);
    let [first_id, second_id] = [0, 1].map(|index| cluster.get_node_id(STORES[index]));
    let line = format!("recover --placement {} --lost {first_id},{second_id}", addresses.join(","));
    wait_until("the plan states its precondition", async || {
        cluster.run(&line).await.stdout.contains("must never run again")
    })
    .await;
    cluster.run(&format!("{line} --yes")).await.assert_success();

    cluster.local.kill_node(STORES[2]).await.unwrap();
    replaced_nodes.iter().for_each(|name| cluster.local.resume_node(name).unwrap());
    for name in replaced_nodes {
        let is_removed = async || cluster.local.get_node(name).unwrap().is_removed();
        wait_until("the replaced node has recorded its removal", is_removed).await;
    }
}
