//! After the faults end, the cluster returns to full service. The audit then reads all of its data.

use std::time::Duration;

use futures::future::join_all;
use torpor_proto::keys::get_successor;
use torpor_proto::operator::{ClusterSettings, NodeSummary};
use torpor_proto::region::RegionDescriptor;
use torpor_proto::txn::{Mutation, Outcome};
use torpor_proto::{Error, Key, RegionId, Timestamp, Value};
use torpor_routing::{Freshness, ReadOptions, Scan};

use super::{Audit, CheckResult, Property, Violation};
use crate::cluster::Cluster;
use crate::config::AUDITOR;
use crate::history::{FeedRecord, ObservedRow};
use crate::node::Runtime;
use crate::node_set::NodeSet;
use crate::regions::get_voter_stores;
use crate::session::{ConsumerOptions, FeedProgress, Session, TxnDraft};
use torpor_proto::operator::{NodeState, OperatorRequest, OperatorResponse, Setting};

/// The time after the last repair by which every node serves, and then the timeout of each probe.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(5);
const SETTLE_TIMEOUT: Duration = Duration::from_secs(30);
const FEED_TIMEOUT: Duration = Duration::from_secs(20);

/// Checks that every region commits writes, alone and with another region, and that every replica
/// serves reads. A node on an old disk is excused.
pub(crate) fn check_recovery(cluster: &mut Cluster) -> CheckResult {
    let get_servers = |cluster: &Cluster| {
        (cluster.get_stores() | cluster.get_members()) - cluster.get_lost_nodes()
    };
    let deadline = cluster.get_time() + RECOVERY_TIMEOUT;
    while let missing = (get_servers(cluster) | AUDITOR) - cluster.get_serving_nodes()
        && !missing.is_empty()
    {
        if cluster.get_time() >= deadline {
            let message = format!("nodes {missing:?} do not serve");
            return Err(Property::Recovery.report(cluster.get_time(), None, message));
        }
        cluster.advance(Duration::from_millis(10));
    }
    let settle_start = cluster.get_time();
    wait_until_settled(cluster, SETTLE_TIMEOUT)?;
    let remaining_timeout = SETTLE_TIMEOUT.saturating_sub(cluster.get_time() - settle_start);
    let regions = cluster.get_regions();
    probe_regions(cluster, probe_writes)?;
    // A region without a leader can hold a change that no one has applied or reported. The writes
    // have committed it, and the resulting regions must commit too.
    if cluster.get_regions() != regions {
        wait_until_settled(cluster, remaining_timeout)?;
        probe_regions(cluster, probe_writes)?;
    }
    let servers = get_servers(cluster);
    probe_regions(cluster, async move |session, region, _| {
        probe_reads(session, get_first_key(region), get_voter_stores(region) & servers).await
    })
}

/// Runs `probe` on all regions at once. It also gets the next region.
fn probe_regions(
    cluster: &mut Cluster,
    probe: impl AsyncFn(&Session<Runtime>, &RegionDescriptor, &RegionDescriptor) -> Result<(), String>
    + 'static,
) -> CheckResult {
    let regions = cluster.get_regions();
    let results = cluster.execute(AUDITOR, async move |session| {
        let session = &session.with_timeout(RECOVERY_TIMEOUT);
        let probes = regions.iter().enumerate().map(async |(index, region)| {
            let next_region = &regions[(index + 1) % regions.len()];
            probe(session, region, next_region).await.map_err(|error| (region.id, error))
        });
        join_all(probes).await
    });
    let failure = results.into_iter().collect::<Result<(), _>>();
    failure
        .map_err(|(region, message)| Property::Recovery.report(cluster.get_time(), region, message))
}

/// Stops the optional scheduling, and waits until every change has ended and every removed store
/// has been rebuilt.
fn wait_until_settled(cluster: &mut Cluster, timeout: Duration) -> CheckResult {
    let retention = ClusterSettings::default().history_retention;
    let settings = vec![
        Setting::Balancing(false),
        Setting::Merging(false),
        Setting::HistoryRetention(retention),
        Setting::RetryWindow(ClusterSettings::default().retry_window),
    ];
    let deadline = cluster.get_time() + timeout;
    let mut state = format!("{:?}", cluster.operate(OperatorRequest::UpdateSettings(settings)));
    let mut previous_regions = Vec::new();
    while cluster.get_time() < deadline {
        let regions = cluster.get_regions();
        if let Ok(OperatorResponse::Nodes(list)) = cluster.operate(OperatorRequest::ListNodes) {
            let is_emptying =
                |node: &&NodeSummary| node.state != NodeState::Active && node.replica_count > 0;
            let emptying: Vec<_> = list
                .nodes
                .iter()
                .filter(is_emptying)
                .map(|node| (node.info.id, node.state))
                .collect();
            let moving = regions.iter().find(|region| region.replica_move.is_some());
            if list.operation_count == 0
                && emptying.is_empty()
                && moving.is_none()
                && !is_replacement_pending(cluster)
                && regions == previous_regions
            {
                return Ok(());
            }
            let (operation_count, members) = (list.operation_count, cluster.get_members());
            state = format!(
                "{operation_count} operations, stores {emptying:?}, members {members:?}, {moving:?}"
            );
            // A drain can be stuck for lack of another store in its zone.
            for (store, _) in
                emptying.into_iter().filter(|(_, state)| *state == NodeState::Draining)
            {
                cluster.start_operation(OperatorRequest::UndoDrain(store), RECOVERY_TIMEOUT);
            }
        }
        previous_regions = regions;
        cluster.advance(Duration::from_millis(500));
    }
    Err(Property::Recovery.report(
        cluster.get_time(),
        None,
        format!("the regions do not settle: {state}"),
    ))
}

/// A successor that has lost its own disk stays a learner until another process joins.
fn is_replacement_pending(cluster: &Cluster) -> bool {
    let successor = cluster.get_members().iter().last().expect("the service has members");
    cluster.is_replacing_member() && !cluster.get_lost_nodes().contains(successor)
}

fn get_first_key(region: &RegionDescriptor) -> Key {
    if region.range.start.is_empty() { Key::from_static(b"\0") } else { region.range.start.clone() }
}

async fn probe_writes(
    session: &Session<Runtime>,
    region: &RegionDescriptor,
    next_region: &RegionDescriptor,
) -> Result<(), String> {
    let [key, other_key] = [region, next_region].map(get_first_key);
    let value = Value::from(format!("probe of {key:?}"));
    for mut keys in [vec![key.clone()], vec![key.clone(), get_successor(&other_key)]] {
        keys.sort();
        keys.dedup();
        let put = |key| Mutation::Put { key, value: value.clone() };
        let draft =
            TxnDraft { mutations: keys.iter().cloned().map(put).collect(), ..TxnDraft::default() };
        let result = session.commit(draft).await;
        if !matches!(result, Ok(Outcome::Committed(_))) {
            return Err(format!("a write to {keys:?} gave {result:?}"));
        }
    }
    Ok(())
}

async fn probe_reads(session: &Session<Runtime>, key: Key, stores: NodeSet) -> Result<(), String> {
    for store in stores.iter() {
        let options = ReadOptions { freshness: Freshness::Fresh, store: Some(store) };
        let result = session.get(key.clone(), options).await;
        result.map_err(|error| format!("a read at store {store} gave {error:?}"))?;
    }
    Ok(())
}

pub(crate) fn audit_cluster(cluster: &mut Cluster) -> Result<Audit, Violation> {
    let report_error = |cluster: &Cluster, region: Option<RegionId>, step: String, error: Error| {
        Property::Recovery.report(cluster.get_time(), region, format!("{step} gave {error:?}"))
    };
    let end_ts = cluster
        .execute(AUDITOR, async |session| {
            session.get_router().get_timestamp(RECOVERY_TIMEOUT).await
        })
        .map_err(|error| report_error(cluster, None, "a timestamp request".into(), error))?;

    // The scans run one at a time, since together they would exceed the scaled `max_queued_cost`.
    let mut replicas = Vec::new();
    for region in cluster.get_regions() {
        for store in (get_voter_stores(&region) - cluster.get_lost_nodes()).iter() {
            let scan = Scan { range: region.range.clone(), is_reverse: false, row_limit: 1000 };
            let options = ReadOptions { freshness: Freshness::At(end_ts), store: Some(store) };
            let task = async move |session: Session<Runtime>| session.scan_all(scan, options).await;
            let (rows, step) = (cluster.execute(AUDITOR, task), format!("a scan at store {store}"));
            let rows = rows.map_err(|error| report_error(cluster, Some(region.id), step, error))?;
            replicas.push((region.clone(), store, rows.iter().map(ObservedRow::from).collect()));
        }
    }

    let start_ts = cluster
        .creation_ts
        .max(end_ts.saturating_sub(cluster.environment.config.settings.history_retention));
    read_whole_feed(cluster, start_ts, end_ts)?;
    let history = cluster.environment.recorder.history.borrow();
    let subscription = history.subscriptions.iter().rfind(|record| record.node == AUDITOR);
    let events = &subscription.expect("the auditor has subscribed").events;
    let writes = events.iter().filter_map(|(_, event)| match event {
        FeedRecord::Write(write) if write.commit_ts <= end_ts => Some(write.clone()),
        _ => None,
    });
    Ok(Audit { time: cluster.get_time(), start_ts, end_ts, writes: writes.collect(), replicas })
}

fn read_whole_feed(cluster: &mut Cluster, start_ts: Timestamp, end_ts: Timestamp) -> CheckResult {
    let progress = FeedProgress::starting_after(start_ts);
    let options =
        ConsumerOptions { is_ordered: true, progress: progress.clone(), ..Default::default() };
    let pending =
        cluster.spawn(AUDITOR, async move |session| session.consume_feed(options, end_ts).await);
    let has_ended = cluster.run_until(cluster.get_time() + FEED_TIMEOUT, |_| pending.has_ended());
    match has_ended.then(|| cluster.wait_for_task(pending)).flatten() {
        Some(Ok(())) => Ok(()),
        result => {
            let message =
                format!("a feed up to {end_ts:?} stopped at {progress:?} with {result:?}");
            Err(Property::Recovery.report(cluster.get_time(), None, message))
        }
    }
}
