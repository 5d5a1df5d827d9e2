//! `torpor status`.

use torpor_api::v1;

use super::upgrade::describe_release;
use crate::client_args::ClientArgs;
use crate::format::{
    JsonObject, UNCONFIRMED_NOTE, describe_blocker, describe_range, describe_timestamp,
    escape_bytes, format_table,
};
use crate::output::{print_json, print_line};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let status = args.client.connect().await?.get_overview().await?.into();
    if args.client.json {
        print_json(&format_json(&status))
    } else {
        print_line(format_text(&status))
    }
}

pub fn describe_liveness(is_up: bool, is_unknown: bool) -> &'static str {
    match (is_up, is_unknown) {
        (true, _) => "up",
        (false, true) => "unknown",
        (false, false) => "down",
    }
}

fn find_lag_ms(store: &v1::Node) -> Option<u64> {
    (store.up && !store.catching_up).then_some(store.resolved_lag_ms)
}

fn format_json(status: &v1::GetStatusResponse) -> JsonObject {
    let format_node = |node: &v1::Node| {
        JsonObject::default()
            .add("id", node.id)
            .add("zone", &*node.zone)
            .add("address", &*node.address)
            .add("http_address", &*node.http_address)
            .add("state", describe_liveness(node.up, node.condition == "unknown"))
            .add("up", node.up)
            .add_node_version(&node.version)
    };
    let stores = status.stores.iter().map(|store| {
        format_node(store)
            .add("replicas", store.replica_count)
            .add("leaders", store.leader_count)
            .add("condition", &*store.condition)
            .add("resolved_lag_ms", find_lag_ms(store))
    });
    let members = (status.placement_members.iter())
        .map(|member| format_node(member).add("leader", member.id == status.placement_leader_id));
    let counts = status.regions.unwrap_or_default();
    let regions = JsonObject::default()
        .add("total", counts.total)
        .add("hibernated", counts.hibernated)
        .add("active", counts.active)
        .add("leaderless", counts.leaderless)
        .add("under_replicated", find_directory_count(status, counts.under_replicated))
        .add("without_majority", find_directory_count(status, counts.without_majority));
    let problems = status.problems.iter().map(|problem| {
        JsonObject::default().add("code", &*problem.code).add("message", &*problem.message)
    });
    let contended_keys = status.contended_keys.iter().map(|contended| {
        JsonObject::default()
            .add_bytes("key", Some(&contended.key))
            .add("conflicts", contended.conflict_count)
    });
    let object = JsonObject::default()
        .add("cluster_id", status.cluster_id.to_string())
        .add("active_version", status.active_version)
        .add_list("stores", stores)
        .add_list("placement", members)
        .add_object("regions", regions)
        .add("health", &*status.health)
        .add_list("problems", problems)
        .add_list("contended_keys", contended_keys)
        .add("contended_keys_incomplete", status.contended_keys_incomplete)
        .add("confirmed", status.confirmed);
    let Some(region) = &status.blocking_region else {
        return object.add("blocking_region", None::<u64>);
    };
    let region = JsonObject::default()
        .add("region", region.region_id)
        .add_range(region.range.clone())
        .add("store_id", region.store_id)
        .add_timestamp("resolved_ts", region.resolved_ts)
        .add("blocker", &*region.blocker);
    object.add_object("blocking_region", region)
}

/// Returns `count`, which only a placement member knows, if one has answered.
fn find_directory_count(status: &v1::GetStatusResponse, count: u64) -> Option<u64> {
    status.placement_members.iter().any(|member| member.up).then_some(count)
}

fn describe_regions(status: &v1::GetStatusResponse) -> String {
    let counts @ v1::RegionCounts { total, hibernated, active, .. } =
        status.regions.unwrap_or_default();
    let under_replicated = find_directory_count(status, counts.under_replicated)
        .map_or("unknown".into(), |count| count.to_string());
    let mut text = format!(
        "{total} total, {hibernated} hibernated, {active} active, {under_replicated} under-replicated"
    );
    for (count, label) in
        [(counts.leaderless, "leaderless"), (counts.without_majority, "without a majority")]
    {
        if count > 0 {
            text += &format!(", {count} {label}");
        }
    }
    text
}

fn describe_blocking_region(region: &v1::BlockingRegion) -> String {
    format!(
        "region {} {} at {}: {}",
        region.region_id,
        describe_range(region.range.clone()),
        describe_timestamp(region.resolved_ts),
        describe_blocker(&region.blocker)
    )
}

/// Returns a section to append to the text, which is empty without conflicts.
fn describe_contention(status: &v1::GetStatusResponse) -> String {
    if status.contended_keys.is_empty() && !status.contended_keys_incomplete {
        return String::new();
    }
    let note =
        if status.contended_keys_incomplete { " (incomplete: a store did not answer)" } else { "" };
    let rows = status
        .contended_keys
        .iter()
        .map(|it| [it.conflict_count.to_string(), escape_bytes(&it.key)]);
    let table = format_table(["CONFLICTS", "KEY"], rows);
    format!("\n\nMost contended keys of the last 10 to 20 s{note}:\n{table}")
}

fn format_text(status: &v1::GetStatusResponse) -> String {
    let format_node = |node: &v1::Node, role: &str, [replicas, leaders, lag]: [String; 3]| {
        let [zone, address] = [&node.zone, &node.address].map(|text| escape_bytes(text.as_bytes()));
        [
            node.id.to_string(),
            role.into(),
            zone,
            address,
            node.condition.clone(),
            replicas,
            leaders,
            lag,
            describe_release(&node.version),
        ]
    };
    let members = status.placement_members.iter().map(|member| {
        let is_leader = member.id == status.placement_leader_id;
        let role = if is_leader { "placement (leader)" } else { "placement" };
        format_node(member, role, Default::default())
    });
    let stores = status.stores.iter().map(|store| {
        let lag = find_lag_ms(store).map(|lag_ms| format!("{lag_ms} ms")).unwrap_or_default();
        format_node(
            store,
            "store",
            [store.replica_count.to_string(), store.leader_count.to_string(), lag],
        )
    });
    let header =
        ["ID", "ROLE", "ZONE", "ADDRESS", "STATE", "REPLICAS", "LEADERS", "LAG", "RELEASE"];
    let (regions, health) = (describe_regions(status), &status.health);
    let problems = String::from_iter(status.problems.iter().flat_map(|it| ["\n  ", &it.message]));
    // Nobody reports on a region whose three stores are down.
    let down_count = status.stores.iter().filter(|store| !store.up).count();
    let no_region = if down_count < 3 { "nothing" } else { "no region on a live store" };
    format!(
        "Cluster {}{}\nHealth: {health}{problems}\nRegions: {regions}\n\
         Resolved timestamp held back by: {}\n\n{}{}",
        status.cluster_id,
        if status.confirmed { "" } else { UNCONFIRMED_NOTE },
        status.blocking_region.as_ref().map_or(no_region.into(), describe_blocking_region),
        format_table(header, members.chain(stores)),
        describe_contention(status)
    )
}
