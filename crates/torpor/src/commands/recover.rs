//! `torpor recover`: regions that have lost their majority permanently.

use anyhow::{Result, ensure};
use torpor_api::v1;
use torpor_client::{Error, Gap, LostRegion, NodeId};
use torpor_server::PlacementRecoveryOptions;

use super::feed::format_gap;
use crate::client_args::ClientArgs;
use crate::format::{JsonObject, describe_period_after, describe_range};
use crate::output::{print_json, print_line, print_notice};

pub(super) const PRECONDITION: &str = "The lost nodes must never run again: power them off or delete their data first. Two zones that \
     are only paused or disconnected can still serve as the old cluster until they reach a surviving \
     node, and the writes that they acknowledge are lost.";

#[derive(clap::Args)]
#[command(after_help = PRECONDITION)]
pub struct Args {
    /// The IDs of the stores whose data is lost
    #[arg(long, value_delimiter = ',', value_name = "ID")]
    #[arg(required_unless_present_any = ["placement", "restored"])]
    lost: Vec<u32>,
    /// Recover the placement service instead, on the three placement processes with these --listen
    /// addresses. Each is the surviving member or has an empty data directory
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT")]
    placement: Vec<String>,
    /// Recover a cluster whose nodes were started on copies of their data directories, such as disk
    /// snapshots. Each region continues from its most recent copy
    #[arg(long)]
    restored: bool,
    /// Accept the loss and recover; without this, only print what may be lost
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    client: ClientArgs,
}

/// Returns the options of a command that calls the nodes directly, since the placement service is down.
pub fn create_recovery_options(args: &ClientArgs) -> PlacementRecoveryOptions {
    let config = args.build_config();
    PlacementRecoveryOptions {
        endpoints: config.endpoints,
        cluster_id: config.cluster_id,
        members: Vec::new(),
        lost_stores: Vec::new(),
        is_restored: false,
        credentials: config.credentials,
        timeout: config.timeout,
    }
}

pub async fn run(args: Args) -> Result<()> {
    let (lost, is_json) = (Vec::from_iter(args.lost.into_iter().map(NodeId)), args.client.json);
    if args.restored || !args.placement.is_empty() {
        let options = PlacementRecoveryOptions {
            members: args.placement,
            lost_stores: lost,
            is_restored: args.restored,
            ..create_recovery_options(&args.client)
        };
        return super::recover_placement::run(options, args.yes, is_json).await;
    }
    let print_text = |text: &str| if is_json { Ok(()) } else { print_line(text) };
    let client = args.client.connect().await?;
    let regions = client.plan_recovery(&lost).await.map_err(explain_plan_error)?;
    let print_gaps = |gaps: Vec<Gap>| gaps.into_iter().try_for_each(|gap| print_gap(gap, is_json));
    if regions.is_empty() {
        let gaps = client.list_earlier_gaps(&lost).await?;
        print_text(match gaps.is_empty() {
            true => "No region has two voters on these stores, so nothing is lost.",
            false => "No region is left to recover. Earlier runs have recorded these gaps:",
        })?;
        if !args.yes {
            return print_gaps(gaps);
        }
    }
    let added_stores =
        if regions.is_empty() { Vec::new() } else { client.list_added_lost_stores(&lost).await? };
    for store in added_stores {
        let warning = format!(
            "Store {store} is down during its removal, so it counts as lost too, and must never run \
             again after the recovery."
        );
        // Programs can rely on the types of the JSON lines.
        if is_json { print_notice(warning) } else { print_line(warning)? }
    }
    regions.into_iter().try_for_each(|region| print_region(region, is_json))?;
    if !args.yes {
        print_gaps(client.list_earlier_gaps(&lost).await?)?;
        print_text(PRECONDITION)?;
        return print_text("Nothing has changed. Pass --yes to remove the stores and recover.");
    }
    let report = match client.recover_regions(&lost).await {
        Ok(report) => report,
        Err(error) => {
            // If this request fails too, the repetition prints the gaps.
            print_gaps(client.list_earlier_gaps(&lost).await.unwrap_or_default())?;
            return Err(error.into());
        }
    };
    print_gaps(report.gaps)?;
    ensure!(
        report.refused_regions.is_empty(),
        "{} regions cannot be recovered; use `torpor restore` to restore a backup into a new cluster",
        report.refused_regions.len()
    );
    Ok(())
}

fn explain_plan_error(error: Error) -> Error {
    match error {
        Error::Unavailable(reason) => Error::Unavailable(format!(
            "{reason}. If only one zone has running stores, all three placement members must run: \
             start or replace a missing one first"
        )),
        error => error,
    }
}

fn print_gap(gap: Gap, is_json: bool) -> Result<()> {
    if is_json { print_json(&format_gap(gap.into())) } else { print_line(describe_gap(&gap)) }
}

pub(super) fn describe_gap(gap: &Gap) -> String {
    format!(
        "Commits {} may be lost in {} spans. Feeds over them stop until --accept-gap {}.",
        describe_period_after(gap.get_from_ts().0),
        gap.spans.len(),
        gap.to_ts
    )
}

fn print_region(region: LostRegion, is_json: bool) -> Result<()> {
    let v1::LostRegion { region_id, range, complete_ts, refusal } = region.into();
    if is_json {
        let object = JsonObject::default().add("type", "region").add("region", region_id);
        return print_json(&match refusal.is_empty() {
            true => object.add_range(range).add_timestamp("complete_ts", complete_ts),
            false => object.add_range(range).add("refusal", refusal),
        });
    }
    let loss = match refusal.is_empty() {
        true => format!("commits {} may be lost", describe_period_after(complete_ts)),
        false => format!("needs `torpor restore`, because {refusal}"),
    };
    print_line(format_args!("Region {region_id}, {}: {loss}", describe_range(range)))
}
