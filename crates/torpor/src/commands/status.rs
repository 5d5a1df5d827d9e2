//! `torpor status`.

use torpor_api::v1;

use crate::client_args::ClientArgs;
use crate::format::{JsonObject, escape_bytes, format_table};
use crate::output::{print_json, print_line};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let status = args.client.connect().await?.get_status().await?.into();
    if args.client.json {
        print_json(&format_json(&status))
    } else {
        print_line(format_text(&status))
    }
}

fn get_state(node: &v1::Node) -> &'static str {
    if node.up { "up" } else { "down" }
}

fn format_json(status: &v1::GetStatusResponse) -> JsonObject {
    let format_node = |node: &v1::Node| {
        JsonObject::default()
            .add("id", node.id)
            .add("zone", &*node.zone)
            .add("address", &*node.address)
            .add("http_address", &*node.http_address)
            .add("state", get_state(node))
            .add("up", node.up)
    };
    let stores = status.stores.iter().map(|store| {
        format_node(store).add("replicas", store.replica_count).add("leaders", store.leader_count)
    });
    let members = (status.placement_members.iter())
        .map(|member| format_node(member).add("leader", member.id == status.placement_leader_id));
    let counts = status.regions.unwrap_or_default();
    let regions = JsonObject::default()
        .add("total", counts.total)
        .add("hibernated", counts.hibernated)
        .add("active", counts.active)
        .add("under_replicated", counts.under_replicated);
    JsonObject::default()
        .add("cluster_id", status.cluster_id.to_string())
        .add_list("stores", stores)
        .add_list("placement", members)
        .add_object("regions", regions)
}

fn format_text(status: &v1::GetStatusResponse) -> String {
    let format_node = |node: &v1::Node, role: &str, [replicas, leaders]: [String; 2]| {
        let [zone, address] = [&node.zone, &node.address].map(|text| escape_bytes(text.as_bytes()));
        [node.id.to_string(), role.into(), zone, address, get_state(node).into(), replicas, leaders]
    };
    let members = status.placement_members.iter().map(|member| {
        let is_leader = member.id == status.placement_leader_id;
        let role = if is_leader { "placement (leader)" } else { "placement" };
        format_node(member, role, Default::default())
    });
    let stores = status.stores.iter().map(|store| {
        let counts = [store.replica_count, store.leader_count].map(|count| count.to_string());
        format_node(store, "store", counts)
    });
    let header = ["ID", "ROLE", "ZONE", "ADDRESS", "STATE", "REPLICAS", "LEADERS"];
    let v1::RegionCounts { total, hibernated, active, under_replicated } =
        status.regions.unwrap_or_default();
    format!(
        "Cluster {}\nRegions: {total} total, {hibernated} hibernated, {active} active, \
         {under_replicated} under-replicated\n\n{}",
        status.cluster_id,
        format_table(header, members.chain(stores))
    )
}
