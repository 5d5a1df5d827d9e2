//! `torpor verify`: compares the replicas of each region.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::pin::pin;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use futures::TryStreamExt;
use indicatif::HumanCount;
use torpor_api::v1;
use torpor_client::{Key, KeyRange, VerifyOptions};

use crate::bulk::format_amount;
use crate::client_args::ClientArgs;
use crate::format::{JsonObject, describe_range, describe_timestamp, escape_bytes};
use crate::output::{print_json, print_line};
use crate::parse::create_bytes_parser;
use crate::progress::start_spinner;

/// The text output lists this many unchecked replicas of each store, and counts the others.
const MAX_LISTED_REPLICAS: u64 = 10;

#[derive(clap::Args)]
#[command(after_help = "The exit status is 0 only if every replica was checked and none differs. \
A replica that gives no checksum within --timeout is reported as unchecked.")]
pub struct Args {
    /// Only the keys with this prefix
    #[arg(long, value_parser = create_bytes_parser())]
    prefix: Option<Key>,
    /// Only the keys from this one on
    #[arg(long, value_parser = create_bytes_parser(), value_name = "KEY")]
    start: Option<Key>,
    /// Only the keys below this one
    #[arg(long, value_parser = create_bytes_parser(), value_name = "KEY")]
    end: Option<Key>,
    /// What each store scans per second; a region counts as at least 1KB [default: 20MB]
    #[arg(long, value_name = "SIZE")]
    rate: Option<ByteSize>,
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let options = VerifyOptions::try_from(v1::VerifyReplicasRequest {
        prefix: args.prefix.unwrap_or_default(),
        start: args.start.unwrap_or_default(),
        end: args.end.unwrap_or_default(),
        bytes_per_second: args.rate.map(|rate| rate.as_u64()),
    })?;
    let client = args.client.connect().await?;
    let total = match options.range == KeyRange::default() {
        true => format!(" of {}", HumanCount(client.get_router().get_topology().region_count)),
        false => String::new(),
    };
    let spinner = start_spinner("Verifying");
    let mut printer = Printer { is_json: args.client.json, unchecked_counts: BTreeMap::new() };
    let mut reports = pin!(client.follow_verification(options).map_ok(v1::VerifyProgress::from));
    while let Some(progress) = reports.try_next().await? {
        let amount = format_amount(progress.row_count, progress.byte_count);
        let region_count = HumanCount(progress.region_count);
        spinner.set_message(format!("Verifying: {region_count}{total} regions, {amount}"));
        let print_result = spinner.suspend(|| printer.print_progress(&progress));
        // A closed standard output must not turn a finding into the exit status 0.
        if progress.complete || print_result.is_err() {
            return check_findings(&progress).and(print_result);
        }
    }
    unreachable!("the last item of a verification is complete, or an error")
}

fn check_findings(progress: &v1::VerifyProgress) -> Result<()> {
    let (divergent_count, unchecked_count) =
        (progress.divergent_region_count, progress.unchecked_replica_count);
    ensure!(
        divergent_count == 0,
        "the replicas of {divergent_count} regions differ; compare their rows with `torpor get KEY \
         --store ID --at TS`, since two that agree can both be wrong. Make a right replica the leader \
         with `torpor transfer-leader`, and only then rebuild each wrong one with `torpor move`"
    );
    ensure!(
        unchecked_count == 0,
        "{unchecked_count} replicas were not checked; see `torpor status`, and verify again when \
         their stores have caught up"
    );
    Ok(())
}

struct Printer {
    is_json: bool,
    /// By store ID.
    unchecked_counts: BTreeMap<u32, u64>,
}

impl Printer {
    fn print_progress(&mut self, progress: &v1::VerifyProgress) -> Result<()> {
        if self.is_json {
            let divergences = progress.divergences.iter().map(format_divergence);
            let unchecked = progress.unchecked_replicas.iter().map(format_unchecked);
            let summary = progress.complete.then(|| format_summary(progress));
            return divergences.chain(unchecked).chain(summary).try_for_each(|it| print_json(&it));
        }
        for divergence in &progress.divergences {
            print_line(describe_divergence(divergence)?)?;
        }
        for v1::UncheckedReplica { region_id, range, store_id, reason } in
            &progress.unchecked_replicas
        {
            let count = self.unchecked_counts.entry(*store_id).or_default();
            *count += 1;
            if *count <= MAX_LISTED_REPLICAS {
                let range = describe_range(range.clone());
                print_line(format_args!(
                    "Region {region_id}, {range}: not checked at store {store_id}: {reason}"
                ))?;
            }
        }
        if progress.complete { self.print_summary(progress) } else { Ok(()) }
    }

    fn print_summary(&self, progress: &v1::VerifyProgress) -> Result<()> {
        for (store, count) in self.unchecked_counts.iter().filter(|it| *it.1 > MAX_LISTED_REPLICAS)
        {
            let count = HumanCount(*count);
            print_line(format_args!(
                "Store {store}: {count} replicas not checked; --json lists them all"
            ))?;
        }
        let verdict = match progress.verified {
            true => "all replicas are equal".into(),
            false => format!(
                "{} regions differ, {} replicas not checked",
                HumanCount(progress.divergent_region_count),
                HumanCount(progress.unchecked_replica_count)
            ),
        };
        print_line(format_args!(
            "Compared {} regions ({}) at timestamp {}: {verdict}",
            HumanCount(progress.region_count),
            format_amount(progress.row_count, progress.byte_count),
            describe_timestamp(progress.read_ts)
        ))
    }
}

fn describe_divergence(divergence: &v1::Divergence) -> Result<String> {
    let v1::Divergence { region_id, range, store_ids, key_count, first_keys, missing_rows } =
        divergence;
    let stores = Vec::from_iter(store_ids.iter().map(|id| format!("store {id}"))).join(" and ");
    let range = describe_range(range.clone());
    let mut text = format!("Region {region_id}, {range}: {key_count} keys differ at {stores}");
    for v1::DivergentKey { key, read_ts, versions } in first_keys {
        write!(text, "\n  key \"{}\" at timestamp {read_ts}", escape_bytes(key))?;
        for v1::ReplicaVersion { store_id, commit_ts, value_hash } in versions {
            write!(text, "\n    store {store_id}: ")?;
            match value_hash {
                Some(hash) => write!(text, "committed at {commit_ts}, value hash {hash:016x}")?,
                None => text.push_str("absent"),
            }
        }
    }
    let counts = missing_rows.iter().map(|it| format!("{} at store {}", it.row_count, it.store_id));
    write!(text, "\n  rows that are absent or older: {}", Vec::from_iter(counts).join(", "))?;
    Ok(text)
}

fn format_divergence(divergence: &v1::Divergence) -> JsonObject {
    let format_version = |version: &v1::ReplicaVersion| {
        JsonObject::default()
            .add("store_id", version.store_id)
            .add_timestamp("commit_ts", version.commit_ts)
            .add("value_hash", version.value_hash.map(|hash| format!("{hash:016x}")))
    };
    let first_keys = divergence.first_keys.iter().map(|key| {
        JsonObject::default()
            .add_bytes("key", Some(&key.key))
            .add_timestamp("read_ts", key.read_ts)
            .add_list("versions", key.versions.iter().map(format_version))
    });
    let missing_rows = (divergence.missing_rows.iter())
        .map(|it| JsonObject::default().add("store_id", it.store_id).add("rows", it.row_count));
    JsonObject::default()
        .add("type", "divergence")
        .add("region", divergence.region_id)
        .add_range(divergence.range.clone())
        .add("store_ids", &divergence.store_ids[..])
        .add("keys", divergence.key_count)
        .add_list("missing_rows", missing_rows)
        .add_list("first_keys", first_keys)
}

fn format_unchecked(replica: &v1::UncheckedReplica) -> JsonObject {
    JsonObject::default()
        .add("type", "unchecked")
        .add("region", replica.region_id)
        .add_range(replica.range.clone())
        .add("store_id", replica.store_id)
        .add("reason", &*replica.reason)
}

fn format_summary(progress: &v1::VerifyProgress) -> JsonObject {
    JsonObject::default()
        .add("type", "summary")
        .add("verified", progress.verified)
        .add_timestamp("read_ts", progress.read_ts)
        .add("regions", progress.region_count)
        .add("rows", progress.row_count)
        .add("bytes", progress.byte_count)
        .add("divergent_regions", progress.divergent_region_count)
        .add("unchecked_replicas", progress.unchecked_replica_count)
}
