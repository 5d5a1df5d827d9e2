//! Shows that each checker notices its own kind of violation in the history of a correct run.

use std::sync::Arc;
use std::time::Duration;

use torpor_proto::add::{AddFailure, Increment};
use torpor_proto::expiry::Expiry;
use torpor_proto::region::{MovePhase, Peer, ReplicaMove};
use torpor_proto::txn::{Mutation, Outcome};
use torpor_proto::{KeyRange, NodeId, RegionId, ReplicaId, Term};

use super::recovery::{audit_cluster, check_recovery};
use super::{Audit, Property, check_history};
use crate::connectivity::Connectivity;
use crate::history::{FeedRecord, History, TrafficKind, TrafficRecord};
use crate::time::VirtualTime;
use crate::{
    Cluster, ClusterConfig, ConsumerOptions, Coverage, Fault, Links, NodeSet, TxnDraft, get_key,
};

/// Runs two writes to one key, each followed by a read and an idle phase. Returns the properties
/// that fail once `corrupt` has changed the records.
fn find_violated_properties(corrupt: impl FnOnce(&mut History, &mut Audit)) -> Vec<Property> {
    find_violated_properties_after(|_| {}, corrupt)
}

/// Is [`find_violated_properties`] for a run that ends with `steps`.
fn find_violated_properties_after(
    steps: impl FnOnce(&mut Cluster),
    corrupt: impl FnOnce(&mut History, &mut Audit),
) -> Vec<Property> {
    let mut cluster = Cluster::new(ClusterConfig::default());
    cluster.start_consumer(cluster.get_clients()[1], ConsumerOptions::default());
    for value in ["first", "second"] {
        let key = get_key(RegionId(1), 0);
        cluster.advance(Duration::from_secs(1));
        cluster.put(&key, value).unwrap();
        cluster.get(&key, cluster.get_leader(RegionId(1))).unwrap();
        cluster.advance(Duration::from_secs(5));
    }
    steps(&mut cluster);
    let mut audit = audit_cluster(&mut cluster).unwrap();
    let mut history = cluster.environment.recorder.history.borrow_mut();
    super::expiry::record_expiries(&mut history, audit.time);
    corrupt(&mut history, &mut audit);
    let violations =
        check_history(&cluster.environment.config, &history, &audit, &mut Coverage::default());
    violations.iter().for_each(|violation| println!("{violation}"));
    violations.into_iter().map(|violation| violation.property).collect()
}

fn find_first_write(history: &History) -> usize {
    let events = &history.subscriptions[0].events;
    events.iter().position(|(_, event)| matches!(event, FeedRecord::Write(_))).unwrap()
}

/// No run has this store, so a test can add it to the records.
const JOINED_STORE: NodeId = NodeId(10);

fn get_time(time_ms: u64) -> VirtualTime {
    VirtualTime(1000 * time_ms)
}

/// Records that from `time_ms` on, `faults` are active and `joined_stores` also serve.
fn record_faults(history: &mut History, time_ms: u64, joined_stores: NodeSet, faults: &[Fault]) {
    let serving = history.timeline.get_throughout(get_time(1000), get_time(1000)).running;
    let connectivity =
        Connectivity::new(serving | joined_stores, Default::default(), faults.iter());
    history.timeline.record_change(get_time(time_ms), connectivity);
}

/// Records a message that the voter at `voter_index` sends as the leader of region 2 in `term`.
/// Returns its store.
fn record_leader_message(
    history: &mut History,
    time_ms: u64,
    voter_index: usize,
    term: Term,
) -> NodeId {
    record_traffic(history, time_ms, voter_index, TrafficKind::LeaderMessage(term))
}

/// Records a message or a request of the voter at `voter_index` in region 2, and returns its store.
fn record_traffic(
    history: &mut History,
    time_ms: u64,
    voter_index: usize,
    kind: TrafficKind,
) -> NodeId {
    let (time, region) = (get_time(time_ms), RegionId(2));
    let store = history.regions.get_newest(region).voters[voter_index].store;
    let index = history.traffic.partition_point(|record| record.time <= time);
    history.traffic.insert(index, TrafficRecord { time, region, store, kind });
    store
}

/// Removes the consumer's resolved timestamps of region 3 for `stall_ms`, from 2 s on.
fn stall_last_region(history: &mut History, stall_ms: u64) {
    history.subscriptions[0].events.retain(|(moment, event)| {
        let is_in_stall = (get_time(2000)..get_time(2000 + stall_ms)).contains(&moment.time);
        !(is_in_stall
            && matches!(event, FeedRecord::RangeResolved(range, _) if range.start == "r03"))
    });
}

/// Records that region 3 moves its last voter to `JOINED_STORE`, and that its first voter leaves the
/// joint configuration at 1.5 s. Returns the stores of the former voters.
fn record_move(history: &mut History) -> [NodeId; 3] {
    let mut region = history.regions.get_newest(RegionId(3)).clone();
    let stores = [0, 1, 2].map(|index| region.voters[index].store);
    let (from, to) = (region.voters[2], Peer { replica: ReplicaId(9), store: JOINED_STORE });
    for (time_ms, phase, voter) in [(1400, MovePhase::Joint, from), (1500, MovePhase::Leaving, to)]
    {
        region.epoch.0 += 1;
        region.voters[2] = voter;
        region.replica_move = Some(Box::new(ReplicaMove { from, to, phase }));
        history.regions.record_descriptor(get_time(time_ms), &region);
    }
    stores
}

#[test]
fn correct_history_passes() {
    assert_eq!(find_violated_properties(|_, _| {}), []);
}

#[test]
fn wrong_sum_passed_bound_or_untrue_failure_of_an_add_is_a_violation() {
    let increment = Increment { delta: 2, min: None, max: Some(3) };
    let create_add = |increment| vec![Mutation::Add { key: get_key(RegionId(1), 1), increment }];
    let add_twice = |cluster: &mut Cluster| {
        for _ in 0..2 {
            let draft = TxnDraft { mutations: create_add(increment), ..TxnDraft::default() };
            let commit = async |session: crate::Session<_>| session.commit(draft).await;
            cluster.execute(cluster.get_clients()[0], commit).unwrap();
        }
        cluster.advance(Duration::from_secs(1));
    };
    let check_first_add = |increment| {
        find_violated_properties_after(add_twice, |it, _| {
            it.txns[2].mutations = create_add(increment)
        })
    };
    assert_eq!(check_first_add(increment), []);
    assert_eq!(
        check_first_add(Increment { max: Some(1), ..increment }),
        [Property::Durability, Property::Serializability, Property::Feed]
    );
    assert_eq!(
        check_first_add(Increment { delta: 3, ..increment }),
        [Property::Durability, Property::Serializability, Property::Feed]
    );
    let properties = find_violated_properties_after(add_twice, |history, _| {
        let (key, failure) = (get_key(RegionId(1), 1), AddFailure::OutOfBounds { actual: 4 });
        history.txns[3].results[0].1 = Ok(Outcome::AddFailed { key, failure });
    });
    assert_eq!(properties, [Property::Serializability]);
}

#[test]
fn early_unfounded_or_missing_expiry_is_a_violation() {
    let create_put = |ttl_secs: Option<u64>| {
        let expiry = ttl_secs.map(|secs| Expiry::from_ttl(Duration::from_secs(secs)));
        vec![Mutation::create_put(get_key(RegionId(1), 1), "value".into(), expiry)]
    };
    for (sent, recorded) in
        [(Some(1), Some(1)), (Some(1), Some(3)), (Some(1), None), (None, Some(1))]
    {
        let draft = TxnDraft { mutations: create_put(sent), ..TxnDraft::default() };
        let commit_put = |cluster: &mut Cluster| {
            let commit = async |session: crate::Session<_>| session.commit(draft).await;
            cluster.execute(cluster.get_clients()[0], commit).unwrap();
            cluster.advance(Duration::from_secs(5));
        };
        let properties = find_violated_properties_after(commit_put, |it, _| {
            it.txns[2].mutations = create_put(recorded)
        });
        assert_eq!(properties.contains(&Property::Expiry), sent != recorded);
        assert_eq!(properties.is_empty(), sent == recorded);
    }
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
    for (stall_ms, expected) in [(2900, &[][..]), (3100, &[Property::ResolvedFreshness])] {
        // An idle region has one event a second, so removing events could not set the lag exactly.
        let violated = find_violated_properties(|history, _| {
            let (events, mut stall_end) = (&mut history.subscriptions[0].events, get_time(0));
            for (moment, event) in events.iter_mut() {
                if let FeedRecord::RangeResolved(range, resolved_ts) = event
                    && range.start == "r03"
                {
                    if moment.time < get_time(2000) {
                        stall_end = VirtualTime::from_timestamp(*resolved_ts)
                            + Duration::from_millis(stall_ms);
                    } else {
                        moment.time = moment.time.max(stall_end);
                    }
                }
            }
            events.sort_by_key(|(moment, _)| moment.time);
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

/// Returns whether the leader of region 2 may send an append at each of `times_ms`, if `list_faults` of its
/// voters begin at 4.5 s, and `request` arrives at 5 s.
fn are_appends_allowed(
    list_faults: impl FnOnce([NodeId; 3]) -> Vec<Fault>,
    request: TrafficKind,
    times_ms: impl IntoIterator<Item = u64>,
) -> bool {
    let violated = find_violated_properties(|history, _| {
        let voters = &history.regions.get_newest(RegionId(2)).voters;
        let faults = list_faults([0, 1, 2].map(|index| voters[index].store));
        record_faults(history, 4500, NodeSet::EMPTY, &faults);
        record_traffic(history, 5000, 0, request);
        for time_ms in times_ms {
            record_leader_message(history, time_ms, 0, Term(1));
        }
    });
    !violated.contains(&Property::Silence)
}

#[test]
fn write_pays_for_a_bounded_number_of_messages_and_none_of_them_extends_its_time() {
    let is_allowed = |times_ms: &[u64]| {
        are_appends_allowed(|_| Vec::new(), TrafficKind::WriteRequest, times_ms.to_vec())
    };
    assert!(is_allowed(&[6900; 24]));
    assert!(!is_allowed(&[5100; 25]));
    assert!(!is_allowed(&[5100, 6100, 6900, 7100]));
}

#[test]
fn idle_region_stays_silent_during_faults_that_leave_its_leader_fit() {
    let cases: [fn([NodeId; 3]) -> Vec<Links>; 4] = [
        |_| vec![Links::between(NodeId(1), NodeId(2))],
        |_| vec![Links::between(NodeSet::MEMBERS, NodeSet::MEMBERS)],
        |voters| vec![Links::around(NodeSet::MEMBERS), Links::between(voters[0], voters[1])],
        |voters| vec![Links::one_way(voters[1], voters[0])],
    ];
    for list_links in cases {
        let list_faults = |voters| list_links(voters).into_iter().map(Fault::CutLinks).collect();
        assert!(!are_appends_allowed(list_faults, TrafficKind::ReadRequest, [6000]));
    }
}

#[test]
fn follower_that_is_down_keeps_no_budget_open() {
    let crash = |voters: [_; 3]| vec![Fault::Crash { node: voters[2], is_power_loss: true }];
    for request in [TrafficKind::WriteRequest, TrafficKind::LockRequest, TrafficKind::Change] {
        assert!(are_appends_allowed(crash, request, [6000]));
        assert!(!are_appends_allowed(crash, request, [9100]));
    }
}

#[test]
fn impaired_follower_allows_retries_at_a_bounded_rate_and_only_after_a_write() {
    let hang = |voters: [_; 3]| vec![Fault::HangDisk(voters[2])];
    assert!(are_appends_allowed(hang, TrafficKind::WriteRequest, (5000..11_000).step_by(20)));
    assert!(!are_appends_allowed(hang, TrafficKind::WriteRequest, (5000..11_000).step_by(15)));
    assert!(!are_appends_allowed(hang, TrafficKind::ReadRequest, [6000]));
}

#[test]
fn leadership_may_try_to_return_twice_and_not_indefinitely() {
    for (times_ms, is_allowed) in
        [(&[5000, 8000][..], true), (&[5000, 8000, 11_000], false), (&[15_000], false)]
    {
        let violated = find_violated_properties(|history, _| {
            record_leader_message(history, 1000, 1, Term(2));
            for time_ms in times_ms {
                record_traffic(history, *time_ms, 1, TrafficKind::ElectionRequest);
            }
        });
        assert_eq!(violated.is_empty(), is_allowed, "{times_ms:?} gave {violated:?}");
    }
}

#[test]
fn leader_of_a_lower_term_counts_only_after_the_old_disk_of_the_previous_one() {
    for (restored_index, is_allowed) in [(None, false), (Some(2), false), (Some(0), true)] {
        let violated = find_violated_properties(|history, _| {
            record_leader_message(history, 900, 0, Term(3));
            if let Some(index) = restored_index {
                let node = history.regions.get_newest(RegionId(2)).voters[index].store;
                history.restored_disks.push((get_time(950), node));
            }
            record_leader_message(history, 1000, 1, Term(2));
            // Only a leader that is not the preferred one may hand over.
            record_traffic(history, 5000, 1, TrafficKind::ElectionRequest);
        });
        assert_eq!(violated.is_empty(), is_allowed, "{restored_index:?} gave {violated:?}");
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
                Connectivity::new(serving, Default::default(), std::iter::once(&isolation)),
            );
        });
        assert_eq!(violated, [Property::Silence]);
    }
}

#[test]
fn isolated_store_may_send_only_what_was_due_and_only_for_300_ms() {
    const PREFERRED: usize = 0;
    const LEADER: usize = 1;
    // The isolation begins at 11 s. Each case lists the voters that send, and when.
    let cases: [(_, &[_], _); 7] = [
        (LEADER, &[(LEADER, 11_290)], true),
        (LEADER, &[(LEADER, 11_310)], false),
        (PREFERRED, &[(PREFERRED, 11_010)], false),
        (PREFERRED, &[(LEADER, 10_990), (PREFERRED, 11_290)], true),
        (PREFERRED, &[(LEADER, 10_990), (PREFERRED, 11_310)], false),
        (PREFERRED, &[(LEADER, 10_690), (PREFERRED, 11_010)], false),
        (PREFERRED, &[(LEADER, 11_010), (PREFERRED, 11_020)], false),
    ];
    for (isolated_index, messages, is_allowed) in cases {
        let violated = find_violated_properties(|history, _| {
            let region = RegionId(2);
            let voters = history.regions.get_newest(region).voters.clone();
            for &(voter_index, time_ms) in [(LEADER, 1000)].iter().chain(messages) {
                let (time, store) = (get_time(time_ms), voters[voter_index].store);
                let kind = match voter_index {
                    LEADER if time_ms == 1000 => TrafficKind::LeaderMessage(Term(2)),
                    LEADER => TrafficKind::ElectionRequest,
                    _ => TrafficKind::OtherMessage,
                };
                let index = history.traffic.partition_point(|record| record.time <= time);
                history.traffic.insert(index, TrafficRecord { time, region, store, kind });
            }
            let isolation = Fault::CutLinks(Links::around(voters[isolated_index].store));
            record_faults(history, 11_000, NodeSet::EMPTY, &[isolation]);
        });
        assert_eq!(violated.is_empty(), is_allowed, "{messages:?} gave {violated:?}");
    }
}

#[test]
fn isolated_store_has_only_300_ms_after_another_fault_among_the_voters() {
    for (time_ms, is_allowed) in [(11_290, true), (11_310, false)] {
        let violated = find_violated_properties(|history, _| {
            let (region, time) = (RegionId(2), get_time(time_ms));
            let voters = history.regions.get_newest(region).voters.clone();
            let (store, kind) = (voters[2].store, TrafficKind::ElectionRequest);
            let index = history.traffic.partition_point(|record| record.time <= time);
            history.traffic.insert(index, TrafficRecord { time, region, store, kind });
            let cut = Fault::CutLinks(Links::between(voters[0].store, voters[1].store));
            record_faults(history, 9000, NodeSet::EMPTY, std::slice::from_ref(&cut));
            let isolation = Fault::CutLinks(Links::around(store));
            record_faults(history, 11_000, NodeSet::EMPTY, &[cut, isolation]);
        });
        assert_eq!(violated.is_empty(), is_allowed, "time_ms {time_ms} gave {violated:?}");
    }
}

#[test]
fn leadership_may_return_only_after_a_second_without_a_noticeable_absence() {
    // The preferred leader restarts, and is then paused. The leader hands over at 11 s.
    for (restart_ms, pause_ms, resume_ms, is_allowed) in [
        (9900, 10_100, 10_840, true),
        (9900, 10_100, 10_860, false),
        (10_010, 10_100, 10_250, false),
        (9900, 10_900, 11_050, false),
    ] {
        let violated = find_violated_properties(|history, _| {
            let node = history.regions.get_newest(RegionId(2)).voters[0].store;
            record_leader_message(history, 1000, 1, Term(2));
            record_traffic(history, 11_000, 1, TrafficKind::ElectionRequest);
            let crash = Fault::Crash { node, is_power_loss: false };
            record_faults(history, 7900, NodeSet::EMPTY, &[crash]);
            record_faults(history, restart_ms, NodeSet::EMPTY, &[]);
            record_faults(history, pause_ms, NodeSet::EMPTY, &[Fault::PauseProcess(node)]);
            record_faults(history, resume_ms, NodeSet::EMPTY, &[]);
        });
        let case = (restart_ms, pause_ms, resume_ms);
        assert_eq!(violated.is_empty(), is_allowed, "{case:?} gave {violated:?}");
    }
}

#[test]
fn return_of_leadership_excuses_extra_checks_only_at_its_voters_and_only_across_it() {
    // Leadership returns at 11 s. Each time has six extra checks.
    for (is_voter, extra_times_ms, is_allowed) in [
        (true, [10_990, 11_010], true),
        (true, [11_010, 11_020], false),
        (false, [10_990, 11_010], false),
    ] {
        let violated = find_violated_properties(|history, _| {
            record_leader_message(history, 1000, 1, Term(2));
            record_traffic(history, 10_980, 1, TrafficKind::ElectionRequest);
            let voter = record_leader_message(history, 11_000, 0, Term(3));
            let sender = if is_voter { voter } else { NodeId(JOINED_STORE.0 + 1) };
            let mut times_ms = extra_times_ms.repeat(6);
            times_ms.extend((6050..16_000).step_by(100));
            times_ms.sort();
            let checks = times_ms.into_iter().map(|it| (get_time(it), sender, JOINED_STORE));
            history.checks.extend(checks);
        });
        let case = (is_voter, extra_times_ms);
        assert_eq!(violated.is_empty(), is_allowed, "{case:?} gave {violated:?}");
    }
}

#[test]
fn only_a_recently_broken_session_excuses_extra_checks() {
    let (member, store, neighbor) = (NodeId(1), NodeId(4), NodeId(5));
    for (peer, delay_secs, extra_count, is_allowed) in [
        (neighbor, 1, 20, true),
        (neighbor, 1, 400, false),
        (neighbor, 9, 20, false),
        (member, 1, 20, false),
    ] {
        let steps = |cluster: &mut Cluster| {
            cluster.break_connections(store, peer);
            cluster.advance(Duration::from_secs(delay_secs));
        };
        let violated = find_violated_properties_after(steps, |history, _| {
            let time = history.checks.last().unwrap().0;
            history.checks.extend(std::iter::repeat_n((time, store, neighbor), extra_count));
        });
        let case = (peer, delay_secs, extra_count);
        assert_eq!(violated.is_empty(), is_allowed, "{case:?} gave {violated:?}");
    }
}

#[test]
fn stall_is_excused_only_if_the_consumer_had_no_time_to_learn_of_the_reachable_store() {
    for (join_ms, expected) in [(1300, &[][..]), (1100, &[Property::ResolvedFreshness])] {
        let violated = find_violated_properties(|history, _| {
            let stores = NodeSet::from(record_move(history));
            let consumer = history.subscriptions[0].node;
            let cut = Fault::CutLinks(Links::between(consumer, stores | NodeSet::MEMBERS));
            record_faults(history, join_ms, JOINED_STORE.into(), &[]);
            record_faults(history, 1700, JOINED_STORE.into(), &[cut]);
            record_faults(history, 8000, JOINED_STORE.into(), &[]);
            stall_last_region(history, 6000);
        });
        assert_eq!(violated, expected);
    }
}

#[test]
fn joint_configuration_excuses_no_stall_after_its_end() {
    // The indexes of the former voters that are down at 1.6 s and from 1.7 s on. Voter 0 has left the
    // joint configuration, and voter 2 is replaced.
    let cases: [([&[usize]; 2], _); 5] = [
        ([&[], &[0, 2]], false),
        ([&[], &[0]], false),
        ([&[], &[1, 2]], false),
        ([&[0], &[1, 2]], false),
        ([&[], &[0, 1]], true),
    ];
    for (down_indexes, is_allowed) in cases {
        let violated = find_violated_properties(|history, _| {
            let stores = record_move(history);
            for (time_ms, indexes) in
                [(1600, down_indexes[0]), (1700, down_indexes[1]), (8000, &[])]
            {
                let crash =
                    |index: &usize| Fault::Crash { node: stores[*index], is_power_loss: true };
                let faults: Vec<_> = indexes.iter().map(crash).collect();
                record_faults(history, time_ms, JOINED_STORE.into(), &faults);
            }
            stall_last_region(history, 6000);
        });
        assert_eq!(violated.is_empty(), is_allowed, "{down_indexes:?} gave {violated:?}");
    }
}

#[test]
fn mild_loss_and_delay_excuse_neither_a_stall_nor_an_append() {
    // Each case lists the loss in percent, the delay and the reordering of overlapping faults.
    let cases: [(&[_], _); 6] = [
        (&[(2, 200, false)], true),
        (&[(0, 50, true)], true),
        (&[(3, 0, false)], false),
        (&[(0, 201, false)], false),
        (&[(0, 51, true)], false),
        (&[(0, 150, false), (0, 150, false)], false),
    ];
    for (degradations, is_mild) in cases {
        let faults =
            Vec::from_iter(degradations.iter().map(|&(loss_percent, delay_ms, is_reordering)| {
                let (links, max_delay) =
                    (Links::between(NodeSet::ALL, NodeSet::ALL), Duration::from_millis(delay_ms));
                Fault::DegradeLinks { links, loss_percent, max_delay, is_reordering }
            }));
        let violated = find_violated_properties(|history, _| {
            record_faults(history, 1500, NodeSet::EMPTY, &faults);
            stall_last_region(history, 6000);
            record_leader_message(history, 9000, 0, Term(1));
        });
        let expected =
            if is_mild { &[Property::ResolvedFreshness, Property::Silence][..] } else { &[] };
        assert_eq!(violated, expected, "{degradations:?}");
    }
}
