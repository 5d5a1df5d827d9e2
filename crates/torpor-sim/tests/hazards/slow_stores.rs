//! A store that is slower than its neighbors loses its reads and leaderships, and the status names it.

use std::time::Duration;

use torpor_proto::NodeId;
use torpor_proto::check::Health;
use torpor_proto::placement::NodeStatus;
use torpor_routing::Freshness;
use torpor_sim::{ClusterConfig, Fault, Links, get_key};

use crate::fixture::*;
use crate::slow_nodes::{measure_max_latency, start_zone_reader};

fn describe_state(script: &mut Script, store: NodeId) -> String {
    get_node_status(script, store).describe_state()
}

fn get_node_status(script: &mut Script, store: NodeId) -> NodeStatus {
    let client = script.find_client(script.followers[0]);
    let overview = script
        .execute(client, async |it| it.get_admin_client().get_overview(MAX_LAG).await.unwrap());
    overview.status.nodes.into_iter().find(|node| node.info.id == store).unwrap()
}

fn create_slow_disk(node: NodeId) -> Fault {
    Fault::SlowDisk { node, max_latency: 300 * MILLISECOND }
}

/// Injects a fault of the leader's store. With `pulse`, the fault stops for a moment after each such time.
fn assert_work_leaves_and_returns(
    expected_state: &str,
    has_writes: bool,
    pulse: Option<Duration>,
    create_fault: impl Fn(&Script) -> Fault,
) {
    let cache_miss_percent = if has_writes { 0 } else { 100 };
    run_script_with_config(ClusterConfig { cache_miss_percent, ..Default::default() }, |script| {
        let store = script.leader;
        let (reader, local_count) = start_zone_reader(script, store);
        let mut loops = vec![reader.clone()];
        loops.extend(script.followers.map(|follower| start_zone_reader(script, follower).0));
        loops.extend(has_writes.then(|| script.start_writer(get_key(REGION, 1))));
        script.advance(6 * SECOND);

        let fault = create_fault(script);
        let mut fault_id = script.inject(fault.clone());
        let mut run_fault = |script: &mut Script, duration: Duration| {
            let Some(pulse) = pulse else { return script.advance(duration) };
            for _ in 0..duration.div_duration_f32(pulse) as u32 {
                script.advance(pulse);
                script.repair(fault_id);
                script.advance(10 * MILLISECOND);
                fault_id = script.inject(fault.clone());
            }
        };
        run_fault(script, 3 * SECOND);
        local_count.take();
        reader.success_count.take();
        run_fault(script, SECOND);
        assert!(reader.success_count.get() >= 20, "{} reads", reader.success_count.get());
        assert_eq!(local_count.get(), 0);
        assert!(script.followers.contains(&script.find_leader(REGION).unwrap()));
        if pulse.is_none() {
            let latency = measure_max_latency(script, &loops[..3], SECOND / 2);
            assert!(latency < 30 * MILLISECOND, "a read took {latency:?}");
        }
        script.repair(fault_id);
        assert_eq!(describe_state(script, store), expected_state);

        script.wait_until(30 * SECOND, |script| script.find_leader(REGION) == Some(store));
        // A router returns the reads over 3.5 s.
        script.advance(4 * SECOND);
        local_count.take();
        measure_max_latency(script, &loops, SECOND);
        assert_eq!(local_count.get(), reader.success_count.get());
        assert_eq!(describe_state(script, store), "up");
    });
}

#[test]
fn work_leaves_a_store_with_a_hung_disk() {
    assert_work_leaves_and_returns("disk_stalled", true, None, |it| Fault::HangDisk(it.leader));
}

#[test]
fn work_leaves_a_store_with_slow_syncs() {
    assert_work_leaves_and_returns("slow_syncs", true, None, |it| create_slow_disk(it.leader));
}

#[test]
fn work_leaves_a_store_with_slow_disk_reads() {
    assert_work_leaves_and_returns("slow_disk_reads", false, None, |it| {
        create_slow_disk(it.leader)
    });
}

#[test]
fn work_leaves_a_store_that_gets_little_cpu_time() {
    let pulse = Some(150 * MILLISECOND);
    assert_work_leaves_and_returns("slow_cpu", true, pulse, |it| Fault::PauseProcess(it.leader));
}

/// Its clients' pings are answered promptly.
#[test]
fn work_leaves_a_store_with_slow_links_to_its_neighbors() {
    assert_work_leaves_and_returns("slow_network", true, None, |script| {
        Fault::DelayLinks(Links::one_way(script.leader, script.followers), 100 * MILLISECOND)
    });
}

#[test]
fn slow_store_serves_a_read_that_no_other_replica_can() {
    run_script(|script| {
        let store = script.followers[1];
        script.start_writer(get_key(NEXT_REGION, 1));
        script.inject(create_slow_disk(store));
        script.advance(4 * SECOND);
        assert_eq!(describe_state(script, store), "slow_syncs");
        assert_eq!(script.read_value(store, Freshness::Fresh).unwrap(), "old");

        let client = script.find_client(store);
        script.cut_links(client, script.get_stores() - store);
        let (reader, _) = start_zone_reader(script, store);
        measure_max_latency(script, &[reader], 3 * SECOND);
    });
}

#[test]
fn stores_whose_disks_are_all_slow_keep_their_work() {
    run_script(|script| {
        script.start_writer(get_key(REGION, 1));
        for store in script.get_stores().iter() {
            start_zone_reader(script, store);
            script.inject(create_slow_disk(store));
        }
        script.advance(20 * SECOND);
        assert_eq!(script.get_count("reads_redirected"), 0);
        assert_eq!(script.find_leader(REGION), Some(script.leader));
    });
}

#[test]
fn leadership_returns_after_a_claim_response_that_outlasts_the_return_delay() {
    run_script_with_config(create_short_return_config(), |script| {
        let node = script.leader;
        script.start_writer(get_key(NEXT_REGION, 1));
        script.advance(3 * SECOND);
        let fault = script.inject(Fault::SlowDisk { node, max_latency: 4 * SECOND });
        script.advance(1200 * MILLISECOND);
        script.repair(fault);
        script.advance(4 * SECOND);
        assert_ne!(script.find_leader(REGION), Some(node));
        script.wait_until(6 * SECOND, |script| script.find_leader(REGION) == Some(node));
    });
}

fn create_short_return_config() -> ClusterConfig {
    let mut config = create_config(3, 2);
    config.store_tuning.leader_return_delay = SECOND;
    config
}

/// The verdict deposes a leader only while the other voters reach each other.
#[test]
fn leadership_does_not_return_to_a_slow_store_while_its_neighbors_are_cut_from_each_other() {
    run_script_with_config(create_short_return_config(), |script| {
        let (store, [first, second]) = script.get_roles();
        script.start_writer(get_key(NEXT_REGION, 1));
        let fault = script.inject(create_slow_disk(store));
        script.advance(8 * SECOND);
        script.repair(fault);
        let cut = script.cut_links(first, second);
        script.advance(3 * SECOND);
        assert_eq!(describe_state(script, store), "slow_syncs");
        assert_ne!(script.find_leader(REGION), Some(store));

        script.repair(cut);
        script.wait_until(2 * MAX_LAG, |script| script.find_leader(REGION) == Some(store));
    });
}

#[test]
fn store_is_not_rated_slow_after_its_stall_has_ended() {
    run_script_with_config(create_short_return_config(), |script| {
        let store = script.leader;
        script.start_writer(get_key(NEXT_REGION, 1));
        script.advance(3 * SECOND);
        let hang = script.inject(Fault::HangDisk(store));
        script.advance(1400 * MILLISECOND);
        script.repair(hang);
        script.advance(MAX_LAG);
        // If the leaders have reported its lag, the store still counts as catching up.
        let report = get_node_status(script, store).report.unwrap();
        assert_eq!((report.slowness, report.health), (None, Health::Healthy));
        assert_eq!(script.find_leader(REGION), Some(store));
        script.advance(MAX_LAG);
        assert_eq!(describe_state(script, store), "up");
    });
}

/// Idle neighbors measure no sync, so the verdict expires between the two phases of writes.
#[test]
fn one_hang_of_a_disk_across_an_idle_phase_is_no_relapse() {
    let mut config = create_config(3, 1);
    config.store_tuning.leader_return_delay = SECOND;
    run_script_with_config(config, |script| {
        let preferred = script.leader;
        let hang = script.inject(Fault::HangDisk(preferred));
        for idle_duration in [7 * SECOND, 100 * MILLISECOND] {
            for _ in 0..40 {
                script.put_value("new");
                script.advance(50 * MILLISECOND);
            }
            script.advance(idle_duration);
        }
        script.repair(hang);
        script.wait_until(6 * SECOND, |script| script.find_leader(REGION) == Some(preferred));
    });
}
