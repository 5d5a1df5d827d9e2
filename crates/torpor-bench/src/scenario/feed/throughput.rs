//! The highest rate of a consumer: it replays a backlog, so that the writers do not limit it.

use std::time::Instant;

use anyhow::{Context, Result};
use serde::Serialize;
use torpor_api::v1::feed_event::Event;
use torpor_api::v1::torpor_client::TorporClient;
use torpor_api::{MAX_MESSAGE_BYTES, v1};
use torpor_client::{Client, CreateFeedOptions, FeedDefinition, NodeRole, ShardBy, Timestamp};

use super::replay::{Backlog, Digest, DigestBuilder, Outage, ReplayFigures};
use crate::scenario::phases::{Experiment, PhasePlan, PhasedReport, run_prepared_phases};
use crate::scenario::process_usage::read_process_usage;
use crate::scenario::temporary_cluster::TemporaryCluster;
use crate::session::ProgressCallback;

const SHARDED_FEED_NAME: &str = "bench-shards";

#[derive(Debug, Serialize)]
pub struct ThroughputResult {
    pub backlog_txns: u64,
    pub rust_client: ReplayCost,
    pub shards: u32,
    /// The sum over the shards, whose `Feed` calls are spread over the stores.
    pub grpc: ReplayCost,
}

/// The CPU times depend less than the rates on what else the machine runs.
#[derive(Debug, Serialize)]
pub struct ReplayCost {
    #[serde(flatten)]
    pub figures: ReplayFigures,
    pub consumer_cpu_us_per_txn: f64,
    pub cluster_cpu_us_per_txn: f64,
}

/// The load of the warm-up is the backlog.
pub async fn run_throughput(
    plan: &PhasePlan,
    shard_count: u32,
    on_progress: ProgressCallback,
) -> Result<PhasedReport<ThroughputResult>> {
    let operation = async |experiment: &mut Experiment<'_>, outage: Outage| {
        let Experiment { cluster, session, client, .. } = experiment;
        session.stop_load();
        // The requests that an overload has queued would compete with the replay until they expire.
        tokio::time::sleep(plan.options.timeout).await;
        let backlog = outage.finish(client).await?;
        session.show_stage("Replaying through the Rust client");
        let rust_client = measure_cost(cluster, &backlog, backlog.replay_feed(client)).await?;
        session.show_stage("Replaying through the Feed call");
        let grpc =
            measure_cost(cluster, &backlog, replay_shards(client, &backlog, shard_count)).await?;
        let backlog_txns = backlog.digest.txn_count;
        Ok(ThroughputResult { backlog_txns, rust_client, shards: shard_count, grpc })
    };
    run_prepared_phases(plan, on_progress, Outage::start, operation).await
}

async fn measure_cost(
    cluster: &TemporaryCluster,
    backlog: &Backlog,
    replay: impl Future<Output = Result<ReplayFigures>>,
) -> Result<ReplayCost> {
    let read_cpu_times = || -> Result<_> {
        let nodes = read_process_usage(cluster.nodes.get_nodes().iter().map(|node| node.pid))?;
        Ok([read_process_usage([std::process::id()])?.cpu, nodes.cpu])
    };
    let (before, figures, after) = (read_cpu_times()?, replay.await?, read_cpu_times()?);
    let [consumer_cpu_us_per_txn, cluster_cpu_us_per_txn] = [0, 1].map(|index| {
        (after[index] - before[index]).as_micros() as f64 / backlog.digest.txn_count.max(1) as f64
    });
    Ok(ReplayCost { figures, consumer_cpu_us_per_txn, cluster_cpu_us_per_txn })
}

async fn replay_shards(
    client: &Client,
    backlog: &Backlog,
    shard_count: u32,
) -> Result<ReplayFigures> {
    let definition = FeedDefinition {
        shard_count,
        shard_by: Some(ShardBy::Transaction),
        ..FeedDefinition::default()
    };
    let options =
        CreateFeedOptions { definition, start_ts: Some(backlog.start_ts), allows_existing: false };
    client.create_feed(SHARDED_FEED_NAME, options).await?;
    let (topology, start_time) = (client.get_topology(), Instant::now());
    let stores = topology.nodes.iter().filter(|node| node.role == NodeRole::Store);
    let tasks = (0..shard_count).zip(stores.cycle()).map(|(shard_index, store)| {
        tokio::spawn(digest_shard(store.addresses.client.clone(), shard_index, backlog.end_ts))
    });
    let mut digest = Digest::default();
    for task in Vec::from_iter(tasks) {
        digest = digest.merge(task.await??);
    }
    backlog.check_replay(digest, start_time)
}

async fn digest_shard(address: String, shard_index: u32, end_ts: Timestamp) -> Result<Digest> {
    let mut stub = TorporClient::connect(format!("http://{address}")).await?;
    let request = v1::FeedRequest {
        request_ts: stub.get_timestamp(v1::GetTimestampRequest {}).await?.get_ref().timestamp,
        name: SHARDED_FEED_NAME.into(),
        shard: Some(shard_index),
        until_ts: end_ts.0,
        ..v1::FeedRequest::default()
    };
    let mut stream =
        stub.max_decoding_message_size(MAX_MESSAGE_BYTES).feed(request).await?.into_inner();
    let mut builder = DigestBuilder::new(end_ts);
    while let Some(response) = stream.message().await? {
        for event in response.events {
            if let Event::Txn(txn) = event.event.context("a feed event has no kind")? {
                let changes = txn.changes.iter().map(|it| (&it.key[..], it.value.as_deref()));
                builder.add_txn(Timestamp(txn.commit_ts), changes)?;
            }
        }
    }
    Ok(builder.digest)
}
