//! Shows that each checker notices its own kind of violation in the history of a correct run.

use std::sync::Arc;
use std::time::Duration;

use torpor_proto::txn::Outcome;
use torpor_proto::{KeyRange, RegionId, Term};

use super::recovery::{audit_cluster, check_recovery};
use super::{Audit, Property, check_history};
use crate::connectivity::Connectivity;
use crate::history::{FeedRecord, History, TrafficKind, TrafficRecord};
use crate::time::VirtualTime;
use crate::{Cluster, ClusterConfig, ConsumerOptions, Coverage, Fault, Links, get_key};

/// Runs two writes to one key, each followed by a read and an idle phase. Returns the properties
/// that fail once `corrupt` has changed the records.
fn find_violated_properties(corrupt: impl FnOnce(&mut History, &mut Audit)) -> Vec<Property> {
    let mut cluster = Cluster::new(ClusterConfig::default());
    cluster.start_consumer(cluster.get_clients()[1], ConsumerOptions::default());
    for value in ["first", "second"] {
        let key = get_key(RegionId(1), 0);
        cluster.advance(Duration::from_secs(1));
        cluster.put(&key, value).unwrap();
        cluster.get(&key, cluster.get_leader(RegionId(1))).unwrap();
        cluster.advance(Duration::from_secs(5));
    }
    let mut audit = audit_cluster(&mut cluster).unwrap();
    let mut history = cluster.environment.recorder.history.borrow_mut();
    corrupt(&mut history, &mut audit);
    let violations =
        check_history(&cluster.environment.config, &history, &audit, &mut Coverage::default());
    violations.into_iter().map(|violation| violation.property).collect()
}

fn find_first_write(history: &History) -> usize {
    let events = &history.subscriptions[0].events;
    events.iter().position(|(_, event)| matches!(event, FeedRecord::Write(_))).unwrap()
}

#[test]
fn correct_history_passes() {
    assert_eq!(find_violated_properties(|_, _| {}), []);
}

#[test]
fn lost_version_or_row_violates_durability() {
    assert_eq!(
        find_violated_properties(|_, audit| _ = audit.writes.remove(0)),
        [Property::Durability]
    );
    assert_eq!(
        find_violated_properties(|_, audit| audit.replicas[0].2.clear()),
        [Property::Durability]
    );
}

#[test]
fn stale_read_violates_fresh_reads() {
    let violated = find_violated_properties(|history, _| {
        history.reads[1].rows = history.reads[0].rows.clone()
    });
    assert_eq!(violated, [Property::FreshReads, Property::Serializability]);
}

#[test]
fn read_from_the_future_violates_serializability() {
    let violated = find_violated_properties(|history, _| {
        history.reads[0].rows = history.reads[1].rows.clone()
    });
    assert_eq!(violated, [Property::Serializability]);
}

#[test]
fn effect_of_a_failed_or_repeated_transaction_violates_serializability() {
    let violated =
        find_violated_properties(|history, _| history.txns[0].results[0].1 = Ok(Outcome::Conflict));
    assert_eq!(violated, [Property::Serializability]);
    let violated = find_violated_properties(|_, audit| {
        let mut repeated = (*audit.writes[0]).clone();
        repeated.commit_ts = repeated.commit_ts.next();
        audit.writes.push(Arc::new(repeated));
    });
    assert_eq!(violated, [Property::Serializability]);
}

#[test]
fn write_below_a_published_value_violates_resolved_safety() {
    let violated = find_violated_properties(|history, _| {
        let index = find_first_write(history);
        history.subscriptions[0].events.remove(index);
    });
    assert_eq!(violated, [Property::ResolvedSafety, Property::Feed]);
}

#[test]
fn falling_value_violates_resolved_safety() {
    let violated = find_violated_properties(|history, _| {
        let subscription = &mut history.subscriptions[0];
        let moment = subscription.events.last().unwrap().0;
        subscription.events.push((
            moment,
            FeedRecord::RangeResolved(KeyRange::new("r02", "r03"), subscription.start_ts),
        ));
    });
    assert!(violated.contains(&Property::ResolvedSafety), "{violated:?}");
}

#[test]
fn repeated_write_violates_feed() {
    let violated = find_violated_properties(|history, audit| {
        let index = find_first_write(history);
        let events = &mut history.subscriptions[0].events;
        events.insert(index, (events[index].0, FeedRecord::Write(audit.writes[0].clone())));
    });
    assert_eq!(violated, [Property::Feed]);
}

#[test]
fn stall_of_one_region_violates_resolved_freshness_only_above_3_seconds() {
    for (stall_ms, expected) in [(2500, &[][..]), (3100, &[Property::ResolvedFreshness])] {
        let violated = find_violated_properties(|history, _| {
            history.subscriptions[0].events.retain(|(moment, event)| {
                let is_in_stall = (2000..2000 + stall_ms).contains(&(moment.time.0 / 1000));
                !(is_in_stall
                    && matches!(event, FeedRecord::RangeResolved(range, _) if range.start == "r03"))
            });
        });
        assert_eq!(violated, expected);
    }
}

#[test]
fn message_of_an_idle_region_violates_silence() {
    for kind in [TrafficKind::LeaderMessage(Term(1)), TrafficKind::ReadMessage] {
        let violated = find_violated_properties(|history, audit| {
            let store = history.regions.get_newest(RegionId(2)).voters[0].store;
            let time = audit.time - Duration::from_secs(1);
            let index = history.traffic.partition_point(|record| record.time <= time);
            history.traffic.insert(index, TrafficRecord { time, region: RegionId(2), store, kind });
        });
        assert_eq!(violated, [Property::Silence]);
    }
}

#[test]
fn unrepaired_partition_violates_recovery() {
    let mut cluster = Cluster::new(ClusterConfig::default());
    let leader = cluster.get_leader(RegionId(1));
    cluster.inject(Fault::CutLinks(Links::around(leader)));
    assert_eq!(check_recovery(&mut cluster).unwrap_err().property, Property::Recovery);
}

#[test]
fn message_of_an_isolated_store_violates_silence() {
    for (is_displaced, isolation_ms) in [(true, 500), (true, 1100), (false, 500)] {
        let violated = find_violated_properties(|history, audit| {
            let region = RegionId(2);
            let store = history.regions.get_newest(region).voters[usize::from(is_displaced)].store;
            let time = audit.time - Duration::from_secs(1);
            let mut insert_record = |time, kind| {
                let index = history.traffic.partition_point(|record| record.time <= time);
                history.traffic.insert(index, TrafficRecord { time, region, store, kind });
            };
            insert_record(VirtualTime(1_000_000), TrafficKind::LeaderMessage(Term(2)));
            insert_record(time, TrafficKind::OtherMessage);
            let serving = history.timeline.get_throughout(time, time).running;
            let isolation = Fault::CutLinks(Links::around(store));
            history.timeline.record_change(
                time - Duration::from_millis(isolation_ms),
                Connectivity::new(serving, std::iter::once(&isolation)),
            );
        });
        assert_eq!(violated, [Property::Silence]);
    }
}
