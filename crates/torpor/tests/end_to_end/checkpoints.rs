//! A start from a checkpoint delivers everything that the feed owes, or is refused.

use serde_json::Value;

use crate::harness::TestCluster;
use crate::named_feeds::get_checkpoint;

fn list_row_keys(lines: &[Value]) -> Vec<&str> {
    lines.iter().filter_map(|line| line["key"].as_str()).collect()
}

#[tokio::test]
async fn recreated_feed_refuses_the_old_checkpoint_until_a_seek_to_it() {
    let cluster = TestCluster::start().await;
    cluster.run_json("feed create billing --prefix a").await;
    let end_ts = cluster.put("b", "1").await;
    let lines = cluster.run_json(&format!("feed --name billing --until {end_ts}")).await;
    let checkpoint = get_checkpoint(&lines);
    cluster.run_json("feed drop billing").await;
    cluster.run("feed drop billing").await.assert_error(&["there is no feed"]);
    cluster.run_json("feed create billing --initial-scan").await;
    let consume = format!("feed --name billing --until {}", cluster.put("c", "1").await);
    let lines = cluster.run_json(&consume).await;
    assert_eq!(list_row_keys(&lines), ["b"]);
    let resume = format!("{consume} --from {checkpoint}");
    cluster.run(&resume).await.assert_error(&["another or a dropped feed"]);
    // The refusal has fenced nobody.
    cluster.run_json(&format!("feed ack billing {}", get_checkpoint(&lines))).await;
    cluster.run_json(&format!("feed seek billing --to {checkpoint}")).await;
    cluster.run_json(&resume).await;
}

#[tokio::test]
async fn feed_delivers_the_rest_of_a_limited_scan_and_refuses_a_reverse_one() {
    let cluster = TestCluster::start().await;
    for key in ["a1", "a2", "b1", "c1"] {
        cluster.put(key, "1").await;
    }
    let mut commands = Vec::new();
    for flags in ["--limit 1", "--reverse", "--reverse --limit 1", "--reverse --limit 4"] {
        let lines = cluster.run_json(&format!("scan --checkpoint {flags}")).await;
        let read_ts = lines.last().unwrap()["read_ts"].as_str().unwrap();
        commands.push(format!("feed --from {} --until {read_ts}", get_checkpoint(&lines)));
    }
    assert_eq!(list_row_keys(&cluster.run_json(&commands[0]).await), ["a2", "b1", "c1"]);
    assert_eq!(list_row_keys(&cluster.run_json(&commands[1]).await), [""; 0]);
    cluster.run(&commands[2]).await.assert_error(&["unfinished reverse scan"]);
    // These limits equal the row counts.
    assert_eq!(list_row_keys(&cluster.run_json(&commands[3]).await), [""; 0]);
    let lines = cluster.run_json("scan --checkpoint --prefix a --limit 2").await;
    cluster.run_json(&format!("feed create billing --from {}", get_checkpoint(&lines))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_feed_refuses_the_checkpoint_of_a_dropped_one_until_a_seek_to_it() {
    let (source, target) = (TestCluster::start().await, TestCluster::start_additional().await);
    let directory = source.directory.path().join("backup");
    source.run_json("feed create hold").await;
    let start_ts = source.put("a", "1").await;
    source.put("b", "1").await;
    let mut checkpoints = Vec::new();
    for (name, flags) in [("scanned", "--initial-scan"), ("rewound", "")] {
        source.run_json(&format!("feed create {name}")).await;
        let consume = format!("feed --name {name} --until {}", source.put("c", "1").await);
        let dropped = get_checkpoint(&source.run_json(&consume).await).to_string();
        source.run_json(&format!("feed drop {name}")).await;
        source.run_json(&format!("feed create {name} {flags} --from {start_ts}")).await;
        let own = get_checkpoint(&source.run_json(&consume).await).to_string();
        checkpoints.push((name, dropped, own));
    }
    source.run_json(&format!("backup {}", directory.display())).await;
    target.run_json(&format!("restore {}", directory.display())).await;
    for (name, dropped, own) in checkpoints {
        let consume = format!("feed --name {name} --until {} --from", target.put("d", "1").await);
        let output = target.run(&format!("{consume} {dropped}")).await;
        output.assert_error(&["another or a dropped feed"]);
        target.run_json(&format!("{consume} {own}")).await;
        target.run_json(&format!("feed seek {name} --to {dropped}")).await;
        target.run_json(&format!("{consume} {dropped}")).await;
    }
}

#[tokio::test]
async fn later_checkpoint_of_another_feed_continues_only_a_feed_that_was_created_from_it() {
    let cluster = TestCluster::start().await;
    let consume = async |name: &str, flags: &str| {
        let end_ts = cluster.put("a", "1").await;
        cluster.run_json(&format!("feed --name {name} --until {end_ts} {flags}")).await
    };
    let start_ts = cluster.put("a", "0").await;
    for name in ["audit", "twin", "rewound"] {
        cluster.run_json(&format!("feed create {name} --from {start_ts}")).await;
    }
    let lines = consume("rewound", "").await;
    cluster.run_json(&format!("feed seek rewound --to {}", get_checkpoint(&lines))).await;
    let lines = consume("audit", "").await;
    cluster.run_json(&format!("feed create copy --from {}", get_checkpoint(&lines))).await;
    // The consumer of audit restarts from its stored position twice, and then from its own checkpoint.
    cluster
        .run_json(&format!("feed ack audit {}", get_checkpoint(&consume("audit", "").await)))
        .await;
    let flags = format!("--from {}", get_checkpoint(&consume("audit", "").await));
    let flags = format!("--from {}", get_checkpoint(&consume("audit", &flags).await));
    for name in ["twin", "rewound"] {
        let end_ts = cluster.put("a", "1").await;
        cluster.run_json(&format!("feed --name {name} --until {end_ts}")).await;
        let command = format!("feed --name {name} --until {end_ts} {flags}");
        cluster.run(&command).await.assert_error(&["another or a dropped feed"]);
    }
    let lines = consume("copy", &flags).await;
    assert_eq!(lines.iter().filter(|line| line["type"] == "txn").count(), 3);
}
