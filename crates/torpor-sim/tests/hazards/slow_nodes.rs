//! Latency while one node is slow, frozen or returning.

use std::rc::Rc;
use std::time::Duration;

use torpor_proto::NodeId;
use torpor_sim::{Fault, FaultId, Links, NodeSet};

use crate::fixture::*;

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

fn measure_max_latency(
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
