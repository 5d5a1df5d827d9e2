//! `torpor recover --placement` and `--restored`, which both found a new placement service.

use anyhow::Result;
use torpor_proto::named_feed::NamedFeed;
use torpor_proto::placement::NodeInfo;
use torpor_server::{
    InDoubtTxn, MajorityLoss, PlacementRecovery, PlacementRecoveryOptions, RebuildReport,
};

use super::feed::format_gap;
use super::recover::describe_gap;
use crate::format::{JsonObject, describe_period_after, describe_range};
use crate::output::{print_json, print_line};

pub async fn run(
    options: PlacementRecoveryOptions,
    is_confirmed: bool,
    is_json: bool,
) -> Result<()> {
    let is_restored = options.is_restored;
    let recovery = PlacementRecovery::prepare(options).await?;
    let lost_stores = recovery.get_lost_stores().to_vec();
    // The plan also refuses, before any change, a cluster that cannot be recovered.
    let plan = recovery.plan().await?;
    let losses = recovery.list_majority_losses().await?;
    let printer = Printer { is_json, has_majority_loss: !losses.is_empty() };
    losses.into_iter().try_for_each(|loss| printer.print_majority_loss(loss))?;
    if is_restored {
        let count = recovery.count_outdated_replicas().await?;
        printer.print_record(
            JsonObject::default().add("type", "rollback").add("outdated_replicas", count),
            format!(
                "Each region continues from its most recent copy, which replaces {count} older \
                 replicas. Later commits are lost, and a transaction across regions can be \
                 incomplete."
            ),
        )?;
    }
    if !is_confirmed {
        printer.print_report(&plan, &lost_stores)?;
        printer.print_text(super::recover::PRECONDITION)?;
        return printer
            .print_text("Nothing has changed. Pass --yes to restart the stores and recover.");
    }
    let mut hold_name = plan.get_hold_name();
    let handle_report = |report: RebuildReport| {
        hold_name = report.get_hold_name();
        printer.print_outcome(report, &lost_stores)
    };
    let members = recovery.run(handle_report).await?;
    let member_ids = members.map(|member| member.id.0);
    printer.print_record(
        JsonObject::default()
            .add("type", "members")
            .add("ids", member_ids.to_vec())
            .add("hold", hold_name.as_str()),
        format!(
            "The placement service has the new members {member_ids:?}. The feed \
             {hold_name} holds the history for 7 days: drop it once the settings and the \
             named feeds are as they should be."
        ),
    )
}

struct Printer {
    is_json: bool,
    has_majority_loss: bool,
}

impl Printer {
    fn print_text(&self, text: &str) -> Result<()> {
        if self.is_json { Ok(()) } else { print_line(text) }
    }

    fn print_record(&self, object: JsonObject, text: String) -> Result<()> {
        if self.is_json { print_json(&object) } else { print_line(text) }
    }

    fn print_majority_loss(&self, MajorityLoss { range, region }: MajorityLoss) -> Result<()> {
        let object = (JsonObject::default().add("type", "lost_majority"))
            .add("region", region.map(|id| id.0))
            .add_range(Some(range.clone().into()));
        let keys = describe_range(Some(range.into()));
        let text = match region {
            Some(id) => format!(
                "Region {id}, {keys}: has lost its majority, so acknowledged commits may be lost."
            ),
            None => format!("Keys {keys}: no replica survives, so they need `torpor restore`."),
        };
        self.print_record(object, text)
    }

    fn print_outcome(&self, report: RebuildReport, lost_stores: &[NodeInfo]) -> Result<()> {
        self.print_report(&report, lost_stores)?;
        report.gap.map_or(Ok(()), |gap| {
            self.print_record(format_gap(gap.clone().into()), describe_gap(&gap))
        })
    }

    fn print_report(&self, report: &RebuildReport, lost_stores: &[NodeInfo]) -> Result<()> {
        let RebuildReport { survivor_ts, region_count, history_ts, .. } = *report;
        let object = (JsonObject::default().add("type", "placement"))
            .add("survivor_ts", survivor_ts.map(|ts| ts.to_string()))
            .add("regions", region_count)
            .add_timestamp("history_ts", history_ts.0);
        let loss = match survivor_ts {
            Some(ts) => format!(
                "A member survives. Changes to settings, drains and named feeds {} are lost.",
                describe_period_after(ts.0)
            ),
            None => "No member survives. All settings, drains and named feeds are lost.".into(),
        };
        let history_period = describe_period_after(history_ts.0);
        let regions = match self.has_majority_loss {
            true => format!("Of the {region_count} regions, those that are not listed above"),
            false => format!("The {region_count} regions"),
        };
        let kept = format!("{regions} keep the history that they have {history_period}.");
        self.print_record(object, format!("{loss}\n{kept}"))?;
        for NodeInfo { id, .. } in lost_stores {
            self.print_record(
                JsonObject::default().add("type", "lost_store").add("id", id.0),
                format!("Store {id}: is removed. Run `torpor recover --lost` afterwards."),
            )?;
        }
        for gap in &report.earlier_gaps {
            let object = (JsonObject::default().add("type", "earlier_gap"))
                .add_timestamp("from_ts", gap.get_from_ts().0)
                .add_timestamp("to_ts", gap.to_ts.0);
            self.print_record(object, format!("From an earlier run: {}", describe_gap(gap)))?;
        }
        report.feeds.iter().try_for_each(|feed| self.print_feed(feed))?;
        report.txns.iter().try_for_each(|txn| self.print_txn(txn))
    }

    fn print_feed(&self, feed: &NamedFeed) -> Result<()> {
        for (index, shard) in feed.shards.iter().enumerate() {
            let (name, acknowledged_ts) = (&feed.name, shard.acknowledged.timestamp.0);
            let object = JsonObject::default().add("type", "feed").add("name", name.as_str());
            self.print_record(
                object.add("shard", index).add_timestamp("acknowledged_ts", acknowledged_ts),
                format!(
                    "Feed {name}, shard {index}: acknowledgements {} are lost.",
                    describe_period_after(acknowledged_ts)
                ),
            )?;
        }
        Ok(())
    }

    fn print_txn(&self, InDoubtTxn { id, ranges, commit_ts }: &InDoubtTxn) -> Result<()> {
        let ranges = ranges.iter().map(|range| Some(range.clone().into()));
        let object = (JsonObject::default().add("type", "txn").add("id", id.to_string()))
            .add("commit_ts", commit_ts.map(|ts| ts.to_string()))
            .add_list("spans", ranges.clone().map(|range| JsonObject::default().add_range(range)));
        let outcome = match commit_ts {
            Some(ts) => format!("is completed, since a part of it has committed at {ts}"),
            None => "is rolled back, although it may have been acknowledged".into(),
        };
        let keys = Vec::from_iter(ranges.map(describe_range)).join(", ");
        self.print_record(object, format!("Transaction {id}, {keys}: {outcome}."))
    }
}
