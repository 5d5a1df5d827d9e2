//! Latency while one node is slow, frozen or returning.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use torpor_proto::NodeId;
use torpor_proto::message::NodeMessage;
use torpor_proto::operator::{OperatorRequest, OperatorResponse};
use torpor_routing::ReadOptions;
use torpor_sim::{Fault, FaultId, Links, MessageFilter, NodeSet, filters, get_key};

use crate::fixture::*;
use crate::region_changes::CHILD;

const MESSAGES_OF_CHILD: MessageFilter = MessageFilter {
    name: "MESSAGES_OF_CHILD",
    matches: |message| matches!(message, NodeMessage::Region(it) if it.region == CHILD),
};

fn delay_messages(script: &mut Script, from: impl Into<NodeSet>, delay_ms: u32) -> FaultId {
    script.inject(Fault::DelayLinks(Links::one_way(from, NodeSet::ALL), delay_ms * MILLISECOND))
}

/// Starts a client in each zone, which gets timestamps through that zone's store.
fn start_timestamp_loops(script: &mut Script) -> Vec<Rc<LoopStatistics>> {
    let clients = script.get_clients().into_iter().take(3);
    Vec::from_iter(clients.map(|client| {
        script.start_loop(client, async |session, _| {
            session.get_router().get_timestamp(MAX_LAG).await.is_ok()
        })
    }))
}

pub fn measure_max_latency(
    script: &mut Script,
    loops: &[Rc<LoopStatistics>],
    duration: Duration,
) -> Duration {
    for statistics in loops {
        statistics.max_latency.take();
        statistics.success_count.take();
    }
    script.advance(duration);
    assert!(loops.iter().all(|statistics| statistics.success_count.get() > 0));
    loops.iter().map(|statistics| statistics.max_latency.get()).max().unwrap()
}

#[test]
fn timestamps_avoid_a_slow_member_within_3_s() {
    for (delay_ms, member_index) in
        [100, 200].into_iter().flat_map(|ms| [(ms, 0), (ms, 1), (ms, 2)])
    {
        run_script(|script| {
            let loops = start_timestamp_loops(script);
            delay_messages(script, NodeSet::MEMBERS.to_vec()[member_index], delay_ms);
            script.advance(3 * SECOND);
            let leader = script.get_placement_leader();
            let latency = measure_max_latency(script, &loops, 10 * SECOND);
            assert!(latency < 20 * MILLISECOND, "{latency:?} with delay_ms {delay_ms}");
            assert_eq!(script.get_placement_leader(), leader);
        });
    }
}

/// The answers arrive within the store's timeout for a member.
#[test]
fn store_leaves_a_member_behind_a_slow_link_and_returns() {
    run_script(|script| {
        let loops = start_timestamp_loops(script);
        let member = NodeSet::MEMBERS.iter().find(|it| is_same_zone(*it, script.leader)).unwrap();
        let link = Links::one_way(member, script.leader);
        let delay = script.inject(Fault::DelayLinks(link, 100 * MILLISECOND));
        script.advance(3 * SECOND);
        assert!(measure_max_latency(script, &loops, 5 * SECOND) < 20 * MILLISECOND);

        script.repair(delay);
        script.advance(2 * SECOND);
        script.cut_links(script.leader, NodeSet::MEMBERS - member);
        assert!(measure_max_latency(script, &loops, SECOND) < 20 * MILLISECOND);
    });
}

#[test]
fn failed_timestamp_leader_interrupts_every_store_briefly() {
    let isolate = |node| Fault::CutLinks(Links::between(node, NodeSet::ALL));
    let kill = |node| Fault::Crash { node, is_power_loss: false };
    for (create_fault, limit_ms) in
        [(Fault::PauseProcess as fn(NodeId) -> Fault, 400), (isolate, 400), (kill, 150)]
    {
        run_script(|script| {
            let loops = start_timestamp_loops(script);
            script.advance(SECOND);
            let fault = create_fault(script.get_placement_leader().unwrap());
            script.inject(fault.clone());
            let latency = measure_max_latency(script, &loops, 3 * SECOND);
            println!("{fault:?}: {latency:?}");
            assert!(latency < limit_ms * MILLISECOND);
        });
    }
}

/// Starts a reader in the zone of `store`. Also returns the number of reads that `store` has served.
pub fn start_zone_reader(
    script: &mut Script,
    store: NodeId,
) -> (Rc<LoopStatistics>, Rc<Cell<usize>>) {
    let local_count = Rc::new(Cell::new(0));
    let shared_count = local_count.clone();
    let statistics = script.start_loop(script.find_client(store), async move |session, _| {
        let result = session.get(get_key(REGION, 0), ReadOptions::default()).await.unwrap();
        shared_count.update(|count| count + usize::from(result.store == store));
        true
    });
    (statistics, local_count)
}

#[test]
fn requests_leave_a_slow_store_and_reads_return() {
    for delay_ms in [100, 200] {
        run_script(|script| {
            let (reader, local_count) = start_zone_reader(script, script.leader);
            let loops = [reader.clone(), script.start_writer(script.key.clone())];
            let delay = delay_messages(script, script.leader, delay_ms);
            script.advance(4 * SECOND);
            let latency = measure_max_latency(script, &loops, 5 * SECOND);
            assert!(latency < 30 * MILLISECOND, "{latency:?} with delay_ms {delay_ms}");

            script.repair(delay);
            script.advance(4 * SECOND);
            // The leadership returns in the second interval, which sends the read in flight elsewhere.
            for max_remote_count in [0, 1, 0] {
                local_count.take();
                measure_max_latency(script, &loops, SECOND);
                let remote_count = reader.success_count.get().abs_diff(local_count.get());
                assert!(remote_count <= max_remote_count, "{remote_count} remote reads");
            }
        });
    }
}

#[test]
fn requests_complete_soon_after_the_election_that_follows_a_freeze() {
    for phase_ms in (0..100).step_by(10) {
        run_script(|script| {
            let mut loops = Vec::new();
            for (index, store) in script.get_stores().iter().enumerate() {
                loops.push(start_zone_reader(script, store).0);
                loops.push(script.start_loop(
                    script.find_client(store),
                    async move |session, _| {
                        session.put(get_key(REGION, index as _), "new").await.unwrap();
                        true
                    },
                ));
            }
            script.advance(SECOND + phase_ms * MILLISECOND);
            let (leader, paused_at) = (script.leader, script.get_time());
            let pause = script.inject(Fault::PauseProcess(leader));
            script.wait_for_new_leader(FAILOVER_TIMEOUT);
            let elected_at = script.get_time();
            loops.iter().for_each(|statistics| statistics.success_count.set(0));
            script.wait_until(MAX_LAG, |_| loops.iter().all(|it| it.success_count.get() > 0));
            let delay = script.get_time() - elected_at;
            script.advance(3 * SECOND);
            script.repair(pause);
            script.advance(300 * MILLISECOND);
            let readers = Vec::from_iter(loops.iter().step_by(2).cloned());
            let latency = measure_max_latency(script, &readers, 4 * SECOND);
            println!(
                "election after {:?}, requests {delay:?} later, longest read on the return {latency:?}",
                elected_at - paused_at
            );
            assert!(delay < 120 * MILLISECOND && latency < 30 * MILLISECOND);
        });
    }
}

pub fn check_stop(script: &mut Script, store: NodeId) -> Vec<String> {
    let client = script.consumer;
    script
        .execute(client, async move |session| {
            session.get_admin_client().check_stop(vec![store], SECOND).await
        })
        .unwrap()
}

#[test]
fn stop_is_refused_until_a_restarted_store_has_its_snapshots() {
    // A store that has missed a split has no replica whose lag it could report.
    for (has_split, outage_ms) in [(false, 100), (false, 1000), (false, 5000), (true, 5000)] {
        run_script(|script| {
            let (leader, [restarted, other]) = script.get_roles();
            assert_eq!(check_stop(script, other), [""; 0]);
            let crash = script.cut_power(restarted);
            script.put_value("new");
            if has_split {
                script.start_split();
            }
            script.advance(outage_ms * MILLISECOND);
            let filter = if has_split { MESSAGES_OF_CHILD } else { filters::REGION_MESSAGES };
            let hold = script.hold_messages([leader, other], restarted, filter);
            script.repair(crash);
            script.wait_until(MAX_LAG, |script| script.get_serving_nodes().contains(restarted));
            for _ in 0..60 {
                script.advance(100 * MILLISECOND);
                assert_ne!(check_stop(script, other), [""; 0], "outage_ms {outage_ms}");
            }
            assert!(check_stop(script, other)[0].contains("its replicas are catching up"));

            script.repair(hold);
            script.advance(4 * SECOND);
            assert_eq!(check_stop(script, other), [""; 0]);
        });
    }
}

/// Only the leader and the store to be removed hold "new".
#[test]
fn store_is_not_removed_while_another_voter_is_behind() {
    run_script_with_config(create_config(6, 1), |script| {
        let [lagging, removed] = script.followers;
        let cut = script.make_snapshot_necessary(lagging);
        let hold = script.hold_messages(NodeSet::ALL, lagging, filters::SNAPSHOT_CHUNKS);
        script.repair(cut);
        script.advance(MAX_LAG);
        assert!(script.is_behind(lagging) && script.get_count("log_only_starts") == 0);

        let error = script.operate(OperatorRequest::Remove(removed)).unwrap_err();
        assert!(error.to_string().contains("its replicas are catching up"), "{error}");
        let successor = script.start_join(removed, true);
        script.advance(SECOND);
        assert!(!successor.has_answer());

        script.repair(hold);
        script.operate(OperatorRequest::Remove(removed)).unwrap();
    });
}

/// Asserts that `store` is retired only after the repair of `fault`, which keeps another voter behind.
fn assert_retirement_waits(script: &mut Script, store: NodeId, fault: FaultId) {
    let can_retire = |script: &mut Script| {
        let response = script.operate(OperatorRequest::CheckRetirement(store));
        response.unwrap() == OperatorResponse::StopCheck(Vec::new())
    };
    for step in 0..100 {
        script.advance(100 * MILLISECOND);
        assert_eq!(script.get_count("snapshots"), 0);
        assert!(!can_retire(script), "store {store} can be retired at step {step}");
    }
    script.repair(fault);
    script.advance(2 * MAX_LAG);
    assert!(can_retire(script));
}

/// The failed store holds one of two copies of "new". The lagging voter becomes log-only if it gets an offer.
#[test]
fn failed_store_is_not_retired_while_another_voter_is_behind() {
    for filter in [filters::SNAPSHOT_CHUNKS, filters::REGION_MESSAGES] {
        for is_leader in [false, true] {
            run_script_with_config(create_config(3, 1), |script| {
                let [lagging, other] = script.followers;
                let failed = if is_leader { script.leader } else { other };
                let cut = script.make_snapshot_necessary(lagging);
                let hold = script.hold_messages(NodeSet::ALL, lagging, filter);
                script.repair(cut);
                script.advance(MAX_LAG);
                script.cut_power(failed);
                assert_retirement_waits(script, failed, hold);
            });
        }
    }
}

/// No leader reports the lagging voter, which does not know that it has missed "new".
#[test]
fn failed_store_is_not_retired_while_the_other_voters_are_partitioned() {
    run_script_with_config(create_config(3, 1), |script| {
        let (failed, [lagging, _]) = script.get_roles();
        let cut = script.make_snapshot_necessary(lagging);
        script.cut_power(failed);
        assert_retirement_waits(script, failed, cut);
    });
}
