//! Read-modify-writes of two regions beside other writers of their keys, between distant zones.

use std::time::Duration;

use torpor_proto::limits::RESERVATION_TIMEOUT;
use torpor_proto::message::NodeMessage;
use torpor_proto::request::{RegionOperation, Request};
use torpor_proto::{Error, Key, NodeId};
use torpor_routing::Transaction;
use torpor_sim::{ClusterConfig, Fault, Links, MessageFilter, NodeSet, Pending, get_key};

use crate::distant_zones::get_zone;
use crate::fixture::*;

/// The indexes of the keys that other clients write, and the number of writers of each.
const WRITER_CASES: [(&[usize], u32); 5] =
    [(&[0], 1), (&[1], 1), (&[0], 8), (&[1], 8), (&[0, 1], 8)];
const RESERVATIONS_OF_NEXT_REGION: MessageFilter = MessageFilter {
    name: "RESERVATIONS_OF_NEXT_REGION",
    matches: |message| {
        matches!(message, NodeMessage::Request { request, .. }
            if matches!(&**request, Request::Region(it)
                if it.region == NEXT_REGION && matches!(it.operation, RegionOperation::Reserve(_))))
    },
};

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
fn start_writers(
    script: &mut Script,
    client: NodeId,
    round_trip: Duration,
    hot_indexes: &[usize],
    writer_count: u32,
) {
    for _ in 0..writer_count {
        script.advance(4 * round_trip / writer_count);
        for index in hot_indexes {
            let draft = create_draft(&list_keys()[*index..=*index], "hot");
            script.start_loop(client, async move |it, _| it.commit(draft.clone()).await.is_ok());
        }
    }
    script.advance(2 * SECOND);
}

fn check_commits(round_trip: Duration, hot_indexes: &[usize], writer_count: u32) {
    for seed in 0..3 {
        let mut script = create_script(seed, round_trip);
        let client = script.get_clients()[seed as usize];
        start_writers(&mut script, client, round_trip, hot_indexes, writer_count);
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
    for (hot_indexes, writer_count) in WRITER_CASES {
        check_commits(100 * MILLISECOND, hot_indexes, writer_count);
    }
}

#[test]
fn transaction_passes_the_writers_of_its_keys_at_a_round_trip_of_200_ms() {
    for (hot_indexes, writer_count) in WRITER_CASES {
        check_commits(200 * MILLISECOND, hot_indexes, writer_count);
    }
}

/// The history does not record these transactions, so the script runs no checker.
#[test]
fn transaction_with_several_reads_passes_the_writers_of_its_keys() {
    for round_trip in [100 * MILLISECOND, 200 * MILLISECOND] {
        for seed in 0..3 {
            let mut script = create_script(seed, round_trip);
            let client = script.get_clients()[seed as usize];
            start_writers(&mut script, client, round_trip, &[0, 1], 8);
            let result = script.execute(client, async |session| {
                let body = async |txn: &mut Transaction<_>| {
                    for key in list_keys() {
                        txn.get(key.clone()).await?;
                        txn.put(key, "1");
                    }
                    Ok::<_, Error>(())
                };
                session.get_router().run_transaction(10 * SECOND, Default::default(), body).await
            });
            assert!(result.is_ok(), "{result:?} at {round_trip:?} with seed {seed}");
        }
    }
}

/// A client reserves a key of `REGION`, and then waits for the other region. It dies `holder_lifetime` after that
/// grant. Returns the time from that grant to the one for the next client.
fn measure_reservation(round_trip: Duration, holder_lifetime: Duration) -> Duration {
    let mut script = create_script(0, round_trip);
    script.advance(2 * SECOND);
    script.hold_all_messages(RESERVATIONS_OF_NEXT_REGION);
    let holder = script.find_client(script.find_leader(REGION).unwrap());
    let waiter = script.get_clients().into_iter().find(|it| *it != holder).unwrap();
    let start_reservation = |script: &mut Script, client| {
        script.spawn(client, async |session| {
            let (router, keys) = (session.get_router(), list_keys());
            let (owner, reserved_keys) = (router.create_identity(), keys.iter().cloned().collect());
            router.reserve_and_get(owner, &reserved_keys, &keys, 10 * SECOND).await.is_ok()
        })
    };
    start_reservation(&mut script, holder);
    script.wait_for_count("reservations", SECOND);
    let (grant_time, grant_count) = (script.get_time(), script.get_count("reservations"));
    start_reservation(&mut script, waiter);
    let mut holder = Some(holder);
    while script.get_count("reservations") == grant_count {
        let age = script.get_time() - grant_time;
        assert!(age < 5 * SECOND, "the waiter has got no reservation");
        if let Some(holder) = holder.take_if(|_| age >= holder_lifetime) {
            script.cut_power(holder);
        }
        script.advance(MILLISECOND);
    }
    script.get_time() - grant_time
}

#[test]
fn reservation_ends_within_500_ms_of_its_holders_death() {
    for holder_lifetime in (0..8).map(|step| step * 170 * MILLISECOND) {
        let duration = measure_reservation(200 * MILLISECOND, holder_lifetime);
        let expected = holder_lifetime..=holder_lifetime + RESERVATION_TIMEOUT + 5 * MILLISECOND;
        assert!(expected.contains(&duration), "{duration:?} for a death after {holder_lifetime:?}");
    }
}

#[test]
fn renewals_lengthen_a_reservation_only_between_distant_zones_and_up_to_a_limit() {
    for (round_trip_ms, expected) in [(2, RESERVATION_TIMEOUT), (200, 2500 * MILLISECOND)] {
        let duration = measure_reservation(round_trip_ms * MILLISECOND, Duration::MAX);
        assert!(
            duration.abs_diff(expected) < 5 * MILLISECOND,
            "{duration:?} at {round_trip_ms} ms"
        );
    }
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

/// A turn takes about ten round trips, so the keys refuse a part of these transactions.
#[test]
fn two_keys_keep_their_rate_under_twelve_transactions() {
    for round_trip in [100 * MILLISECOND, 200 * MILLISECOND] {
        let (mut commit_count, mut duration) = (0, Duration::ZERO);
        for seed in 0..4 {
            let mut script = create_script(seed, round_trip);
            let (start_time, clients) = (script.get_time(), script.get_clients());
            let clients = clients.into_iter().cycle().take(12);
            for task in Vec::from_iter(clients.map(|it| start_transactions(&mut script, it))) {
                commit_count += script.wait_for_task(task).unwrap() as u32;
            }
            duration += script.get_time() - start_time;
            script.run_checkers();
        }
        assert!(duration < 14 * round_trip * commit_count, "{commit_count} in {duration:?}");
    }
}
