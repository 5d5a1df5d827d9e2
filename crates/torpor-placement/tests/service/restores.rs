//! A cluster that is created from a backup.

use std::time::Duration;

use torpor_placement::{MEMBER_IDS, Tuning};
use torpor_proto::named_feed::{ChangeTotal, FeedDefinition, FeedRequest, FeedResponse, NamedFeed};
use torpor_proto::operator::Setting;
use torpor_proto::placement::{PlacementRequest, PlacementResponse, StoreReport, ToPlacement};
use torpor_proto::restore::{
    InitialFeed, RestoreDescription, RestoreRequest, RestoreSource, RestoredCluster,
};
use torpor_proto::version::{ClusterVersion, Version};
use torpor_proto::{Error, NodeId};

use crate::cluster::Cluster;
use crate::directory::join_stores;
use crate::timestamps::get_timestamp;

const MAX_HOLD: Duration = Duration::from_secs(30);

fn send_restore(
    cluster: &mut Cluster,
    request: RestoreRequest,
) -> Result<PlacementResponse, Error> {
    cluster.send_request(MEMBER_IDS[0], PlacementRequest::Restore(request))
}

fn describe_restore(cluster: &mut Cluster) -> RestoreDescription {
    match send_restore(cluster, RestoreRequest::Describe) {
        Ok(PlacementResponse::Restore(description)) => *description,
        other => panic!("unexpected response {other:?}"),
    }
}

fn request_creation(cluster: &mut Cluster, restored: &RestoredCluster) -> Result<(), Error> {
    let restored = Box::new(restored.clone());
    let request =
        RestoreRequest::CreateRegions { split_key_count: 0, split_key_hash: 0, cluster: restored };
    send_restore(cluster, request).map(drop)
}

/// The members have run for a while, and the backup's feed is a thousand times its `max_hold` behind.
fn create_restored_cluster() -> (Cluster, Vec<NodeId>, RestoredCluster) {
    let mut cluster = Cluster::start(1, Tuning::default());
    for member in MEMBER_IDS {
        cluster.get_node(member).version.record_stored(ClusterVersion::new_finalized(Version::V7));
    }
    let stores = join_stores(&mut cluster, [1, 1, 1]);
    get_timestamp(&mut cluster, MEMBER_IDS[0]);
    cluster.run_for_ms(20_000);
    let created_ts = describe_restore(&mut cluster).current_ts;
    let replay_ts = created_ts.saturating_sub(1000 * MAX_HOLD);
    let (location, backup_hash) = ("s3://backups/week".into(), "hash".into());
    let source = RestoreSource {
        location,
        encryption_key_file: None,
        backup_hash,
        restored_ts: replay_ts.next(),
        replay_ts,
        snapshot_ts: replay_ts,
        created_ts,
    };
    let feed = InitialFeed {
        name: "billing".into(),
        definition: FeedDefinition { max_hold: Some(MAX_HOLD), ..Default::default() },
        shards: vec![(replay_ts.into(), ChangeTotal { timestamp: replay_ts, total_hash: 7 })],
    };
    let restored = RestoredCluster {
        source,
        mean_region_bytes: 1000,
        has_fixed_boundaries: false,
        settings: vec![Setting::HistoryRetention(MAX_HOLD / 10)],
        feeds: vec![feed],
    };
    request_creation(&mut cluster, &restored).unwrap();
    (cluster, stores, restored)
}

/// Returns the feed after `duration`, in which `stores` report.
fn run_cluster(cluster: &mut Cluster, stores: &[NodeId], duration: Duration) -> NamedFeed {
    for _ in 0..duration.as_secs() {
        for (store, member) in stores.iter().flat_map(|store| MEMBER_IDS.map(|it| (*store, it))) {
            cluster.send_store_message(
                store,
                member,
                ToPlacement::Report(StoreReport::default().into()),
            );
        }
        get_timestamp(cluster, MEMBER_IDS[0]);
        cluster.run_for_ms(1000);
    }
    match cluster.send_request(MEMBER_IDS[0], PlacementRequest::Feed(FeedRequest::List)) {
        Ok(PlacementResponse::Feed(FeedResponse::Feeds(mut feeds))) => feeds.remove(0),
        other => panic!("unexpected response {other:?}"),
    }
}

#[test]
fn every_member_names_the_source_with_the_initial_regions_also_after_a_restart() {
    let (mut cluster, stores, restored) = create_restored_cluster();
    MEMBER_IDS.into_iter().for_each(|member| cluster.start_checkpoint(member));
    cluster.run_for_ms(2000);
    for member in MEMBER_IDS {
        cluster.crash_member(member);
        cluster.restart_member(member);
    }
    cluster.run_for_ms(3000);
    for member in MEMBER_IDS {
        let request = PlacementRequest::GetInitialRegions { store: stores[0], offset: 0, limit: 9 };
        let response = cluster.send_request(member, request);
        let Ok(PlacementResponse::RestoredRegions(regions, source)) = response else {
            panic!("unexpected response {response:?}")
        };
        assert_eq!((regions.len(), &*source), (1, &restored.source));
    }

    request_creation(&mut cluster, &restored).unwrap();
    let mut other = restored.clone();
    other.source.backup_hash = "other".into();
    let plain = PlacementRequest::CreateRegions { split_key_count: 0, split_key_hash: 0 };
    for result in [
        request_creation(&mut cluster, &other),
        cluster.send_request(MEMBER_IDS[0], plain).map(drop),
    ] {
        assert!(result.unwrap_err().to_string().contains("other contents"));
    }
    assert_eq!(describe_restore(&mut cluster).unconfirmed_source, Some(restored.source));
    send_restore(&mut cluster, RestoreRequest::Confirm).unwrap();
    assert_eq!(describe_restore(&mut cluster).unconfirmed_source, None);
}

#[test]
fn restored_history_ages_only_once_stores_of_two_zones_serve() {
    let (mut cluster, stores, _) = create_restored_cluster();
    for (store_count, duration, has_failed) in [
        (0, 2 * MAX_HOLD, false),
        (1, 2 * MAX_HOLD, false),
        (2, MAX_HOLD / 2, false),
        (2, MAX_HOLD, true),
    ] {
        let feed = run_cluster(&mut cluster, &stores[..store_count], duration);
        assert_eq!(feed.shards[0].failed_ts.is_some(), has_failed, "{store_count} stores");
    }
}
