//! Read-modify-writes of two regions beside other writers of their keys, between distant zones.

use std::time::Duration;

use torpor_proto::{Key, NodeId};
use torpor_sim::{ClusterConfig, Fault, Links, NodeSet, Pending, get_key};

use crate::distant_zones::get_zone;
use crate::fixture::*;

fn list_keys() -> Vec<Key> {
    let mut keys = vec![get_key(REGION, 0), get_key(NEXT_REGION, 0)];
    keys.sort();
    keys
}

fn create_script(seed: u64, round_trip: Duration) -> Script {
    let mut script = Script::new(ClusterConfig { seed, ..create_config(3, 3) });
    let commit = script.start_commit(&list_keys(), "0");
    script.wait_for_commit(commit);
    for zone in script.get_stores().iter().map(get_zone) {
        script.inject(Fault::DelayLinks(Links::one_way(zone, NodeSet::ALL - zone), round_trip / 2));
    }
    script
}

/// The task runs three transactions, and returns how many have committed within their 10 s.
fn start_transactions(script: &mut Script, client: NodeId) -> Pending<usize> {
    script.spawn(client, async |session| {
        let (session, keys, mut commit_count) = (session.with_timeout(10 * SECOND), list_keys(), 0);
        for _ in 0..3 {
            let mutations = create_draft(&keys, "1").mutations;
            let result = session.run_until_commit(&keys, Duration::ZERO, mutations).await;
            commit_count += usize::from(result.and_then(|it| it.into_commit_ts()).is_ok());
        }
        commit_count
    })
}

/// `writer_count` loops put the key at each of `hot_indexes`. Eight keep a write in flight at all times.
fn check_commits(round_trip: Duration, hot_indexes: &[usize], writer_count: u32) {
    for seed in 0..3 {
        let mut script = create_script(seed, round_trip);
        let client = script.get_clients()[seed as usize];
        for _ in 0..writer_count {
            script.advance(4 * round_trip / writer_count);
            for index in hot_indexes {
                let draft = create_draft(&list_keys()[*index..=*index], "hot");
                script
                    .start_loop(client, async move |it, _| it.commit(draft.clone()).await.is_ok());
            }
        }
        script.advance(2 * SECOND);
        let transactions = start_transactions(&mut script, client);
        assert_eq!(
            script.wait_for_task(transactions),
            Some(3),
            "a transaction has starved beside {writer_count} writers of {hot_indexes:?} with seed {seed}"
        );
        script.run_checkers();
    }
}

#[test]
fn transaction_passes_the_writers_of_its_keys_at_a_round_trip_of_100_ms() {
    for (hot_indexes, writer_count) in
        [(&[0][..], 1), (&[1], 1), (&[0], 8), (&[1], 8), (&[0, 1], 8)]
    {
        check_commits(100 * MILLISECOND, hot_indexes, writer_count);
    }
}

/// An open bug. From the grant to the arrival of the commit, a reservation needs four round trips.
#[test]
#[should_panic(expected = "a transaction has starved")]
fn transaction_passes_the_writers_of_its_keys_at_a_round_trip_of_200_ms() {
    check_commits(200 * MILLISECOND, &[0], 8);
}

#[test]
fn transactions_of_three_zones_take_turns() {
    for round_trip_ms in [30, 60, 100] {
        for seed in 0..3 {
            let mut script = create_script(seed, round_trip_ms * MILLISECOND);
            let clients = script.get_clients();
            let tasks = [0, 1, 2].map(|index| start_transactions(&mut script, clients[index]));
            let commit_counts = tasks.map(|task| script.wait_for_task(task));
            assert_eq!(commit_counts, [Some(3); 3], "{round_trip_ms} ms with seed {seed}");
            script.run_checkers();
        }
    }
}
