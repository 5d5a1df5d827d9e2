//! `torpor upgrade`: the versions of a rolling upgrade, and its last step.

use anyhow::Result;
use torpor_api::v1;
use torpor_client::{Client, ClusterChange};

use super::change::wait_for_change;
use super::status::describe_liveness;
use crate::client_args::ClientArgs;
use crate::format::{JsonObject, escape_bytes, format_table};
use crate::output::{print_json, print_line};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show each node's version and the cluster's, and the next step
    Status(ClientArgs),
    /// Activate the newest version that every node supports. The previous release cannot return afterwards
    Finalize(ClientArgs),
}

#[derive(Clone, Copy)]
enum UpgradePhase {
    /// No node supports more than the active version.
    Current,
    Mixed,
    Ready,
    Finalizing,
}

impl UpgradePhase {
    fn from_nodes(list: &v1::ListNodesResponse) -> Self {
        let active = list.active_version;
        let find_version = |node: &v1::NodeSummary| node.version.clone().filter(|_| node.up);
        let versions = Vec::from_iter(list.nodes.iter().map(find_version));
        let newer_count = versions.iter().flatten().filter(|it| it.supported > active).count();
        if list.prepared_version > active || versions.iter().flatten().any(|it| it.active < active)
        {
            Self::Finalizing
        } else if newer_count == versions.len() {
            Self::Ready
        } else if newer_count > 0 {
            Self::Mixed
        } else {
            Self::Current
        }
    }

    /// Returns the name in JSON, and the advice.
    fn describe_phase(self) -> (&'static str, &'static str) {
        match self {
            Self::Current => ("current", "There is nothing to finalize."),
            Self::Mixed => (
                "mixed",
                "Some nodes are down or run the previous release. Any node can still return to it.",
            ),
            Self::Ready => (
                "ready",
                "Every node runs the new release. Run `torpor upgrade finalize`, or return to the \
                 previous release.",
            ),
            Self::Finalizing => (
                "finalizing",
                "The finalization ends once every node runs the new release or is removed.",
            ),
        }
    }
}

pub async fn run(args: Args) -> Result<()> {
    match args.action {
        Action::Status(args) => print_status(&args, &args.connect().await?).await,
        Action::Finalize(args) => {
            let client = args.connect().await?;
            wait_for_change(&args, &client, "Finalizing", ClusterChange::FinalizeUpgrade).await?;
            print_status(&args, &client).await
        }
    }
}

/// Returns the release of a node for a table, which is empty if no report has arrived.
pub fn describe_release(version: &Option<v1::NodeVersion>) -> String {
    version.as_ref().map(|version| version.release.clone()).unwrap_or_default()
}

impl JsonObject {
    pub fn add_node_version(self, version: &Option<v1::NodeVersion>) -> Self {
        let version = version.as_ref();
        self.add("release", version.map(|it| &*it.release))
            .add("supported_version", version.map(|it| it.supported))
            .add("prepared_version", version.map(|it| it.prepared))
            .add("active_version", version.map(|it| it.active))
    }
}

async fn print_status(args: &ClientArgs, client: &Client) -> Result<()> {
    let mut list: v1::ListNodesResponse = client.list_nodes().await?.into();
    // A store whose removal has begun counts while it runs.
    list.nodes.retain(|node| node.up || node.membership != "removed");
    let (phase, advice) = UpgradePhase::from_nodes(&list).describe_phase();
    let (active, prepared) = (list.active_version, list.prepared_version);
    if args.json {
        let nodes = list.nodes.iter().map(|node| {
            let object = JsonObject::default().add("id", node.id).add("role", &*node.role);
            object.add("zone", &*node.zone).add("up", node.up).add_node_version(&node.version)
        });
        let object = JsonObject::default().add("phase", phase).add("active_version", active);
        return print_json(&object.add("prepared_version", prepared).add_list("nodes", nodes));
    }
    let rows = list.nodes.iter().map(|node| {
        let versions = node.version.as_ref().map(|it| [it.supported, it.prepared, it.active]);
        let [supported, prepared, active] =
            versions.map(|it| it.map(|version| version.to_string())).unwrap_or_default();
        [
            node.id.to_string(),
            node.role.clone(),
            escape_bytes(node.zone.as_bytes()),
            describe_liveness(node.up, node.unknown).into(),
            describe_release(&node.version),
            supported,
            prepared,
            active,
        ]
    });
    let header = ["ID", "ROLE", "ZONE", "STATE", "RELEASE", "SUPPORTED", "PREPARED", "ACTIVE"];
    let table = format_table(header, rows);
    print_line(format_args!("Cluster version {active} is active. {advice}\n\n{table}"))
}
