//! After the faults end, the cluster returns to full service. The audit then reads all of its data.

use std::time::Duration;

use futures::future::join_all;
use torpor_proto::txn::{Mutation, Outcome};
use torpor_proto::{Error, NodeId, RegionId, Timestamp};
use torpor_routing::{Freshness, ReadOptions, Scan};

use super::{Audit, CheckResult, Property, Violation};
use crate::cluster::Cluster;
use crate::config::{AUDITOR, get_key};
use crate::history::{FeedRecord, ObservedRow, get_voter_stores};
use crate::node::Runtime;
use crate::session::{ConsumerOptions, FeedProgress, Session, TxnDraft};

/// The time after the last repair by which every node serves, and then the timeout of each probe.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(5);
const FEED_TIMEOUT: Duration = Duration::from_secs(20);

/// Checks that every region commits writes, alone and with another region, and that every replica
/// serves reads. Only a node on an old disk is excused, until stores can be replaced.
pub(crate) fn check_recovery(cluster: &mut Cluster) -> CheckResult {
    let servers = (cluster.get_stores() | crate::NodeSet::MEMBERS) - cluster.get_old_disk_nodes();
    let deadline = cluster.get_time() + RECOVERY_TIMEOUT;
    while !cluster.get_serving_nodes().contains_all(servers | AUDITOR) {
        if cluster.get_time() >= deadline {
            let message = format!("nodes {:?} do not serve", servers - cluster.get_serving_nodes());
            return Err(Property::Recovery.report(cluster.get_time(), None, message));
        }
        cluster.advance(Duration::from_millis(10));
    }
    let regions = cluster.get_regions();
    let results = cluster.execute(AUDITOR, async move |session| {
        let session = &session.with_timeout(RECOVERY_TIMEOUT);
        let probes = regions.iter().enumerate().map(async |(index, region)| {
            let stores = (get_voter_stores(region) & servers).to_vec();
            let partner = regions[(index + 1) % regions.len()].id;
            probe_region(session, region.id, partner, stores)
                .await
                .map_err(|error| (region.id, error))
        });
        join_all(probes).await
    });
    let failure = results.into_iter().collect::<Result<(), _>>();
    failure
        .map_err(|(region, message)| Property::Recovery.report(cluster.get_time(), region, message))
}

async fn probe_region(
    session: &Session<Runtime>,
    region: RegionId,
    partner: RegionId,
    stores: Vec<NodeId>,
) -> Result<(), String> {
    let key = get_key(region, 0);
    for mut keys in [vec![key.clone()], vec![key.clone(), get_key(partner, 1)]] {
        keys.sort();
        let put = |key| Mutation::Put { key, value: format!("probe of {region}").into() };
        let draft =
            TxnDraft { mutations: keys.iter().cloned().map(put).collect(), ..TxnDraft::default() };
        let result = session.commit(draft).await;
        if !matches!(result, Ok(Outcome::Committed(_))) {
            return Err(format!("a write to {keys:?} gave {result:?}"));
        }
    }
    for store in stores {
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

    let mut scans = Vec::new();
    for region in cluster.get_regions() {
        for store in (get_voter_stores(&region) - cluster.get_old_disk_nodes()).iter() {
            let scan = Scan { range: region.range.clone(), is_reverse: false, row_limit: 1000 };
            let options = ReadOptions { freshness: Freshness::At(end_ts), store: Some(store) };
            let task = async move |session: Session<Runtime>| session.scan_all(scan, options).await;
            scans.push((region.id, store, cluster.spawn(AUDITOR, task)));
        }
    }
    let mut replicas = Vec::new();
    for (region, store, pending) in scans {
        let rows = cluster.wait_for_task(pending).expect("the auditor never crashes");
        let step = format!("a scan at store {store}");
        let rows = rows.map_err(|error| report_error(cluster, Some(region), step, error))?;
        replicas.push((region, store, rows.iter().map(ObservedRow::from).collect()));
    }

    read_whole_feed(cluster, end_ts)?;
    let history = cluster.environment.recorder.history.borrow();
    let subscription = history.subscriptions.iter().rfind(|record| record.node == AUDITOR);
    let events = &subscription.expect("the auditor has subscribed").events;
    let writes = events.iter().filter_map(|(_, event)| match event {
        FeedRecord::Write(write) if write.commit_ts <= end_ts => Some(write.clone()),
        _ => None,
    });
    Ok(Audit { time: cluster.get_time(), end_ts, writes: writes.collect(), replicas })
}

fn read_whole_feed(cluster: &mut Cluster, end_ts: Timestamp) -> CheckResult {
    let progress = FeedProgress::starting_after(cluster.creation_ts);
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
