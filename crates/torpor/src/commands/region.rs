//! `torpor region`: the region that holds a key.

use torpor_api::v1;
use torpor_client::Key;

use crate::client_args::ClientArgs;
use crate::format::{
    JsonObject, UNCONFIRMED_NOTE, describe_blocker, describe_move, describe_range,
    describe_timestamp, format_table,
};
use crate::output::{print_json, print_line};
use crate::parse::create_bytes_parser;

#[derive(clap::Args)]
pub struct Args {
    /// Any key in the region; it need not exist
    #[arg(value_parser = create_bytes_parser())]
    key: Key,
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let region = args.client.connect().await?.get_region(args.key).await?.into();
    if args.client.json {
        print_json(&format_json(&region))
    } else {
        print_line(format_text(&region))
    }
}

fn find_leader(region: &v1::GetRegionResponse) -> Option<&v1::Replica> {
    let mut replicas = region.replicas.iter();
    replicas.find(|replica| replica.reachable && replica.store_id == region.leader_store_id)
}

fn get_replica_state(replica: &v1::Replica) -> &'static str {
    match (replica.reachable, replica.hibernated) {
        (false, _) => "unreachable",
        (true, true) => "hibernated",
        (true, false) => "active",
    }
}

fn get_region_state(region: &v1::GetRegionResponse) -> &'static str {
    match find_leader(region) {
        _ if region.resolved_ts == 0 => "unavailable",
        Some(leader) => get_replica_state(leader),
        None => "unknown",
    }
}

/// Returns what holds back the region's resolved timestamp.
fn find_blocker(region: &v1::GetRegionResponse) -> Option<&str> {
    let reachable_replicas = region.replicas.iter().filter(|replica| replica.reachable);
    let blocker = match reachable_replicas.clone().max_by_key(|replica| replica.resolved_ts) {
        Some(most_advanced) if !most_advanced.blocker.is_empty() => &most_advanced.blocker,
        _ if region.resolved_ts != 0 => return None,
        _ if 2 * reachable_replicas.count() <= region.replicas.len() => "no_majority",
        _ => "no_leader",
    };
    Some(blocker)
}

fn format_json(region: &v1::GetRegionResponse) -> JsonObject {
    let replicas = region.replicas.iter().map(|replica| {
        let object = JsonObject::default()
            .add("store_id", replica.store_id)
            .add("state", get_replica_state(replica));
        if !replica.reachable {
            return object;
        }
        object
            .add("leader", replica.store_id == region.leader_store_id)
            .add("term", replica.term)
            .add("applied_index", replica.applied_index)
            .add_timestamp("resolved_ts", replica.resolved_ts)
            .add("locks", replica.lock_count)
            .add("blocker", Some(&*replica.blocker).filter(|blocker| !blocker.is_empty()))
    });
    JsonObject::default()
        .add("region", region.region_id)
        .add("epoch", region.epoch)
        .add_range(region.range.clone())
        .add("state", get_region_state(region))
        .add("leader", Some(region.leader_store_id).filter(|store_id| *store_id != 0))
        .add_timestamp("resolved_ts", region.resolved_ts)
        .add("confirmed", region.resolved_ts != 0)
        .add("blocker", find_blocker(region))
        .add_move(region.replica_move.as_ref())
        .add_list("replicas", replicas)
}

fn format_text(region: &v1::GetRegionResponse) -> String {
    let rows = region.replicas.iter().map(|replica| {
        let is_leader = replica.store_id == region.leader_store_id;
        let mut row = [
            replica.store_id.to_string(),
            get_replica_state(replica).into(),
            if is_leader { "leader" } else { "follower" }.into(),
            replica.term.to_string(),
            replica.applied_index.to_string(),
            replica.lock_count.to_string(),
            describe_timestamp(replica.resolved_ts),
            replica.blocker.clone(),
        ];
        if !replica.reachable {
            row[2..].fill(String::new());
        }
        row
    });
    let header = ["STORE", "STATE", "ROLE", "TERM", "APPLIED", "LOCKS", "RESOLVED", "HELD BACK BY"];
    let describe_line = |change| format!("Moving: {}\n", describe_move(change));
    let move_line = region.replica_move.as_ref().map(describe_line).unwrap_or_default();
    format!(
        "Region {}, epoch {}: {}\nState: {}{}\n{move_line}Resolved: {}\nHeld back by: {}\n\n{}",
        region.region_id,
        region.epoch,
        describe_range(region.range.clone()),
        get_region_state(region),
        if region.resolved_ts == 0 { UNCONFIRMED_NOTE } else { "" },
        describe_timestamp(region.resolved_ts),
        find_blocker(region).map_or("nothing".into(), describe_blocker),
        format_table(header, rows)
    )
}
