//! Gets, scans and interactive transactions, also while regions change.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use torpor_flow::MemoryBudget;
use torpor_proto::request::Request;
use torpor_proto::txn::{Mutation, TxnIdentity};
use torpor_proto::{Error, ErrorCode, Key, KeyRange, NodeId, Timestamp, Value};
use torpor_routing::{CommitRequest, Freshness, ReadOptions, Scan};

use crate::mock::{Cluster, TIMEOUT, make_commit, make_key, make_put, run_test};

const KEY_COUNT: usize = 200;

fn draw_scan(rng: &mut SmallRng) -> Scan {
    let mut draw_bound =
        || if rng.random_bool(0.2) { Key::new() } else { make_key(rng.random_range(0..KEY_COUNT)) };
    let range = KeyRange::new(draw_bound(), draw_bound());
    Scan { range, is_reverse: rng.random(), row_limit: rng.random_range(1..40) }
}

/// Overwrites random keys and changes regions, so that a read outside its snapshot is detected.
fn disturb_cluster(cluster: &Cluster, rng: &mut SmallRng) {
    let model = &mut cluster.lock().model;
    for _ in 0..5 {
        let commit_ts = model.issue_timestamp();
        let mutations = vec![make_put(rng.random_range(0..KEY_COUNT), &commit_ts.to_string())];
        model.apply_txn(torpor_proto::txn::Txn { mutations, ..Default::default() }, commit_ts);
    }
    model.change_random_region(KEY_COUNT);
    model.publish_routes();
    model.max_response_rows = rng.random_range(1..8);
}

#[test]
fn paged_scans_return_one_snapshot_while_regions_change() {
    for seed in 0..100 {
        run_test(seed, 20, async move |cluster| {
            let (router, rng) = (cluster.create_router("a"), &mut SmallRng::seed_from_u64(seed));
            for _ in 0..10 {
                let scan = draw_scan(rng);
                let (mut remaining, mut rows) = (Some(scan.range.clone()), Vec::new());
                let mut options = ReadOptions::default();
                while let Some(range) = remaining {
                    disturb_cluster(&cluster, rng);
                    let page = router.scan(Scan { range, ..scan }, options, TIMEOUT).await.unwrap();
                    assert!(page.rows.len() <= scan.row_limit as usize);
                    rows.extend(page.rows.into_iter().map(|found| found.row));
                    (options.freshness, remaining) = (Freshness::At(page.read_ts), page.remaining);
                }
                let Freshness::At(read_ts) = options.freshness else { unreachable!() };
                let mut expected =
                    Vec::from_iter(cluster.lock().model.get_rows(read_ts).into_values());
                expected.retain(|row| scan.range.contains(&row.key));
                if scan.is_reverse {
                    expected.reverse();
                }
                assert_eq!(rows, expected, "seed {seed}, {scan:?}");
            }
        });
    }
}

#[test]
fn multi_get_returns_one_snapshot_in_request_order_while_regions_change() {
    for seed in 0..50 {
        run_test(seed, 20, async move |cluster| {
            let (router, rng) = (cluster.create_router("b"), &mut SmallRng::seed_from_u64(seed));
            let (writer_cluster, mut writer_rng) = (cluster.clone(), rng.clone());
            cluster.spawn(async move {
                loop {
                    disturb_cluster(&writer_cluster, &mut writer_rng);
                    writer_cluster.sleep(Duration::from_millis(3)).await;
                }
            });
            for key_count in [0, 1, 5, 50, 300] {
                let keys: Vec<_> =
                    (0..key_count).map(|_| make_key(rng.random_range(0..KEY_COUNT))).collect();
                let response =
                    router.get_many(&keys, ReadOptions::default(), TIMEOUT).await.unwrap();
                let rows = cluster.lock().model.get_rows(response.read_ts);
                let expected: Vec<_> = keys.iter().map(|key| rows.get(key).cloned()).collect();
                let actual: Vec<_> = response.results.into_iter().map(|found| found.row).collect();
                assert_eq!(actual, expected, "seed {seed}");
            }
        });
    }
}

#[test]
fn transaction_reads_its_own_writes_over_the_snapshot() {
    for seed in 0..50 {
        run_test(seed, 20, async move |cluster| {
            let (router, rng) = (cluster.create_router("c"), &mut SmallRng::seed_from_u64(seed));
            (0..20).for_each(|_| disturb_cluster(&cluster, rng));
            let get_values = || {
                let rows = cluster.lock().model.get_rows(Timestamp::MAX).into_values();
                rows.map(|row| (row.key, row.value)).collect::<BTreeMap<Key, Value>>()
            };
            let (mut txn, mut expected) = (router.begin(TIMEOUT), get_values());
            for _ in 0..20 {
                let keys = [(); 4].map(|()| make_key(rng.random_range(0..KEY_COUNT)));
                txn.put(keys[0].clone(), "own");
                expected.insert(keys[0].clone(), "own".into());
                txn.delete(keys[1].clone());
                expected.remove(&keys[1]);
                let values = keys.clone().map(|key| expected.get(&key).cloned());
                assert_eq!(txn.get_many(&keys).await.unwrap(), values);
                assert_eq!(txn.get(keys[2].clone()).await.unwrap(), values[2]);

                let scan = draw_scan(rng);
                let mut rows = Vec::from_iter(expected.clone());
                rows.retain(|(key, _)| scan.range.contains(key));
                if scan.is_reverse {
                    rows.reverse();
                }
                rows.truncate(scan.row_limit as usize);
                assert_eq!(txn.scan(scan.clone()).await.unwrap(), rows, "seed {seed}, {scan:?}");
            }
            txn.commit().await.unwrap();
            cluster.sleep(Duration::from_secs(1)).await;
            assert_eq!(get_values(), expected, "seed {seed}");
        });
    }
}

#[test]
fn scan_conflicts_with_an_insert_only_before_its_last_row() {
    for (inserted_index, is_reverse, has_conflict) in
        [(15, false, true), (25, false, false), (15, true, false), (35, true, true)]
    {
        run_test(0, 5, async move |cluster| {
            let router = cluster.create_router("a");
            router.commit(make_commit(&[22], "old"), TIMEOUT).await.unwrap();
            let mut txn = router.begin(TIMEOUT);
            let scan = Scan { range: KeyRange::default(), is_reverse, row_limit: 1 };
            assert_eq!(txn.scan(scan).await.unwrap().len(), 1);
            router.commit(make_commit(&[inserted_index], "new"), TIMEOUT).await.unwrap();
            txn.put(make_key(49), "result");
            assert_eq!(txn.commit().await.err(), has_conflict.then_some(Error::Conflict));
        });
    }
}

#[test]
fn transaction_runner_repeats_the_body_after_a_conflict() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        let increments = (0..10).map(|_| {
            router.run_transaction(TIMEOUT, Default::default(), async |txn| {
                let count = txn.get(make_key(0)).await?.map_or(0, |value| value[0]);
                txn.put(make_key(0), vec![count + 1]);
                Ok::<_, Error>(count)
            })
        });
        let mut counts: Vec<_> =
            join_all(increments).await.into_iter().map(|r| r.unwrap().0).collect();
        counts.sort();
        assert_eq!(counts, Vec::from_iter(0..10));
    });
}

#[test]
fn scan_of_empty_regions_fans_out_and_loads_routes_in_pages() {
    for is_reverse in [false, true] {
        run_test(0, 3000, async move |cluster| {
            let router = cluster.create_router("a");
            let scan = Scan { range: KeyRange::default(), is_reverse, row_limit: 10 };
            let (page, duration) =
                cluster.measure(router.scan(scan, ReadOptions::default(), TIMEOUT)).await;
            assert_eq!(page.unwrap().remaining, None);
            assert!(duration < Duration::from_millis(100), "{duration:?}");
            assert_eq!(
                cluster.take_call_count(
                    |_, call| matches!(call, Request::GetRoutes(it) if !it.needs_index)
                ),
                12
            );
        });
    }
}

#[test]
fn concurrent_misses_load_a_route_once() {
    run_test(0, 3000, async |cluster| {
        let router = cluster.create_router("a");
        let gets = (0..100).map(|_| router.get(make_key(500), ReadOptions::default(), TIMEOUT));
        assert!(join_all(gets).await.iter().all(Result::is_ok));
        assert_eq!(
            cluster.take_call_count(
                |_, call| matches!(call, Request::GetRoutes(it) if !it.needs_index)
            ),
            1
        );
    });
}

#[test]
fn read_is_served_in_its_zone_or_at_the_pinned_store() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("b");
        let get_store = async |store: Option<u32>| {
            let options = ReadOptions { store: store.map(NodeId), ..ReadOptions::default() };
            router.get(make_key(0), options, TIMEOUT).await.map(|result| result.store.0)
        };
        assert_eq!(get_store(None).await, Ok(2));
        assert_eq!(get_store(Some(3)).await, Ok(3));
        assert!(matches!(get_store(Some(4)).await, Err(Error::InvalidArgument(_))));
        cluster.lock().faults.frozen.insert(NodeId(3));
        assert!(matches!(get_store(Some(3)).await, Err(Error::Unavailable(_))));
    });
}

#[test]
fn last_mutation_of_a_key_wins_and_invalid_input_sends_nothing() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        let delete = Mutation::Delete { key: make_key(1) };
        let mutations = vec![make_put(2, "a"), make_put(1, "b"), make_put(2, "c"), delete.clone()];
        let txn = router.prepare_txn(CommitRequest { mutations, ..Default::default() }).unwrap();
        assert_eq!(txn.mutations, [delete, make_put(2, "c")]);

        let oversized = router.commit(make_commit(&[0], &"x".repeat(2 << 20)), TIMEOUT).await;
        assert!(matches!(oversized, Err(Error::TooLarge(_))));
        let empty_key = router.get(Key::new(), ReadOptions::default(), TIMEOUT).await;
        assert!(matches!(empty_key, Err(Error::InvalidArgument(_))));
        assert_eq!(cluster.take_call_count(|_, _| true), 0);
    });
}

#[test]
fn multi_get_with_outdated_routes_ends_before_its_timeout() {
    for seed in 0..20 {
        run_test(seed, 300, async |cluster| {
            let router = cluster.create_router("a");
            router.load_routes(TIMEOUT).await.unwrap();
            (0..600).for_each(|_| cluster.lock().model.change_random_region(3000));
            cluster.lock().model.publish_routes();
            let keys = Vec::from_iter((0..3000).step_by(3).map(make_key));
            let read = router.get_many(&keys, ReadOptions::default(), TIMEOUT);
            let (result, duration) = cluster.measure(read).await;
            assert_eq!(result.unwrap().results.len(), keys.len());
            assert!(duration < TIMEOUT / 2, "{duration:?}");
        });
    }
}

#[test]
fn every_repetition_of_a_key_counts_toward_the_response_limit_and_the_memory() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        router.commit(make_commit(&[0], &"x".repeat(1 << 20)), TIMEOUT).await.unwrap();
        for (key_count, memory_mib, expected) in [
            (31, 64, Ok(31)),
            (31, 16, Err(ErrorCode::Overloaded)),
            (33, 64, Err(ErrorCode::TooLarge)),
            (10_000, 64, Err(ErrorCode::TooLarge)),
        ] {
            for reserved_keys in [BTreeSet::new(), BTreeSet::from([make_key(0)])] {
                let charge = MemoryBudget::new(memory_mib << 20).open_account().create_charge(0);
                let router =
                    router.with_client(Default::default(), Default::default(), Some(charge.into()));
                let owner = TxnIdentity { id: Default::default(), first_try_ms: 0 };
                let keys = vec![make_key(0); key_count];
                let result = router.reserve_and_get(owner, &reserved_keys, &keys, TIMEOUT).await;
                let actual = result.map(|it| it.results.len()).map_err(|error| error.get_code());
                assert_eq!(actual, expected, "{key_count} keys, reserved: {reserved_keys:?}");
            }
        }
    });
}

#[test]
fn read_of_no_region_refuses_a_future_timestamp() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        let issued_ts = cluster.lock().model.issue_timestamp();
        for (read_ts, expected) in
            [(issued_ts, Ok(issued_ts)), (Timestamp::MAX, Err(ErrorCode::InvalidArgument))]
        {
            let options = ReadOptions { freshness: Freshness::At(read_ts), store: None };
            let scan = Scan { range: KeyRange::new("a", "a"), is_reverse: false, row_limit: 1 };
            for result in [
                router.get_many(&[], options, TIMEOUT).await.map(|it| it.read_ts),
                router.scan(scan, options, TIMEOUT).await.map(|it| it.read_ts),
            ] {
                assert_eq!(result.map_err(|error| error.get_code()), expected);
            }
        }
    });
}

#[test]
fn read_at_a_chosen_store_waits_only_if_that_can_replace_a_removed_voter() {
    run_test(0, 1, async |cluster| {
        let (router, successor) = (cluster.create_router("a"), NodeId(4));
        let mut topology = cluster.lock().model.get_topology();
        topology.nodes.retain(|node| ![1, 6].contains(&node.id.0));
        router.merge_topology(&topology);
        let read_at = |store| {
            let options = ReadOptions { store: Some(store), ..ReadOptions::default() };
            cluster.measure(router.get(make_key(0), options, TIMEOUT))
        };
        for store in [NodeId(5), NodeId(6)] {
            let (result, duration) = read_at(store).await;
            assert_eq!(result.unwrap_err().get_code(), ErrorCode::InvalidArgument);
            assert!(duration < Duration::from_millis(100), "{duration:?}");
        }

        let repaired_cluster = cluster.clone();
        cluster.spawn(async move {
            repaired_cluster.sleep(Duration::from_secs(2)).await;
            let model = &mut repaired_cluster.lock().model;
            model.regions[0].voters[0].store = successor;
            model.regions[0].epoch.0 += 1;
            model.publish_routes();
        });
        assert_eq!(read_at(successor).await.0.unwrap().store, successor);
    });
}
