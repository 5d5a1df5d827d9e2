//! The comparison of replicas: it finds every difference, and reports none between equal replicas.

use std::cell::Cell;

use torpor_admin::{VerifyOptions, VerifyReport};
use torpor_proto::operator::OperatorRequest;
use torpor_proto::txn::Mutation;
use torpor_proto::{Key, KeyRange, NodeId, RegionId, Timestamp};
use torpor_sim::{Fault, Pending, filters, get_key};

use crate::fixture::*;
use crate::region_changes::CHILD;

/// One row of `LARGE_VALUE` fills a chunk at this rate, and takes about a second.
const SLOW_RATE: u64 = 1000;
const LARGE_VALUE: &[u8] = &[7; 1000];

impl Script {
    fn start_verification(&mut self, options: VerifyOptions) -> Pending<VerifyReport> {
        let client = self.get_clients()[0];
        self.spawn(client, async |session| {
            session.get_admin_client().verify_replicas(options, 2 * MAX_LAG).await.unwrap()
        })
    }

    pub fn verify_replicas(&mut self, options: VerifyOptions) -> VerifyReport {
        let verification = self.start_verification(options);
        self.wait_for_task(verification).unwrap()
    }

    fn write_large_rows(&mut self, region: RegionId) {
        let draft =
            create_draft(&Vec::from_iter((0..8).map(|it| get_key(region, it))), LARGE_VALUE);
        let client = self.consumer;
        self.execute(client, async |session| session.commit(draft).await).unwrap();
    }
}

fn create_slow_options() -> VerifyOptions {
    VerifyOptions { bytes_per_second: SLOW_RATE, ..VerifyOptions::default() }
}

fn list_unchecked(report: &VerifyReport) -> Vec<(RegionId, NodeId)> {
    let mut replicas =
        Vec::from_iter(report.unchecked_replicas.iter().map(|it| (it.region, it.store)));
    replicas.sort_unstable();
    replicas
}

#[test]
fn verification_wakes_no_region_and_keeps_its_rate() {
    run_script_with_config(create_config(3, 80), |script| {
        let get_counts =
            |it: &Script| ["wakeups", "region_messages"].map(|name| it.get_count(name));
        let (counts, start_time) = (get_counts(script), script.get_time());
        let report = script
            .verify_replicas(VerifyOptions { bytes_per_second: 20_000, ..Default::default() });

        assert!(report.is_verified(), "{report:?}");
        assert_eq!((report.region_count, report.row_count), (80, 1));
        assert_eq!(get_counts(script), counts);
        // Each region counts as 1,000 bytes.
        let duration = script.get_time() - start_time;
        assert!((3900 * MILLISECOND..5 * SECOND).contains(&duration), "{duration:?}");
    });
}

#[test]
fn verification_waits_for_a_replica_that_is_behind() {
    run_script(|script| {
        let held = script.hold_messages(script.leader, script.followers[0], MESSAGES_OF_REGION);
        script.put_value("new");
        let verification = script.start_verification(VerifyOptions::default());
        script.advance(SECOND);
        assert!(script.is_behind(script.followers[0]));
        script.repair(held);

        let report = script.wait_for_task(verification).unwrap();
        assert!(report.is_verified(), "{report:?}");
    });
}

#[test]
fn verification_includes_a_commit_that_is_still_a_lock() {
    run_script(|script| {
        script.hold_all_messages(filters::RESOLVE_REQUESTS);
        let commit = script.start_cross_region_commit();
        script.wait_for_commit(commit);
        let count_locks =
            |region| script.get_status(region, script.find_leader(region).unwrap()).lock_count;
        assert!(count_locks(REGION) + count_locks(NEXT_REGION) > 0);

        let report = script.verify_replicas(VerifyOptions::default());
        assert!(report.is_verified() && report.row_count == 3, "{report:?}");
    });
}

#[test]
fn verification_compares_each_row_once_while_regions_merge_and_split() {
    run_script(|script| {
        script.write_large_rows(REGION);
        script.write_large_rows(NEXT_REGION);
        let verification = script.start_verification(create_slow_options());
        script.advance(SECOND);
        script.merge_regions();
        script.advance(SECOND / 2);
        script.start_split();
        script.wait_until(SECOND, |script| script.find_leader(CHILD).is_some());
        assert!(!verification.has_ended());

        let report = script.wait_for_task(verification).unwrap();
        assert!(report.is_verified() && report.row_count == 16, "{report:?}");
    });
}

#[test]
fn verification_follows_a_replica_that_leaves_a_silent_store() {
    run_script_with_config(create_config(6, 3), |script| {
        script.write_large_rows(REGION);
        let range = script.get_descriptor(REGION).range;
        let verification =
            script.start_verification(VerifyOptions { range, ..create_slow_options() });
        script.advance(2 * SECOND);
        script.cut_power(script.followers[0]);
        let to = script.start_move(REGION, script.followers[0]);
        script.wait_for_move(REGION, to);

        let report = script.wait_for_task(verification).unwrap();
        assert!(report.is_verified() && report.row_count == 8, "{report:?}");
    });
}

#[test]
fn parent_of_a_split_gives_no_checksum_of_the_childs_keys() {
    run_script(|script| {
        let follower = script.followers[0];
        // The directory keeps the parent's route.
        let held_reports = script.hold_all_messages(filters::REGION_REPORTS);
        script.start_split();
        script.wait_until(SECOND, |script| script.inspect_replica(CHILD, follower).is_some());
        let verification = script.start_verification(VerifyOptions::default());
        script.advance(SECOND);
        assert!(!verification.has_ended());
        script.repair(held_reports);

        let report = script.wait_for_task(verification).unwrap();
        assert!(report.is_verified(), "{report:?}");
        assert_eq!(report.region_count, script.get_regions().len() as u64);
    });
}

#[test]
fn verification_outlasts_the_retention_of_its_first_timestamp() {
    run_script_with_config(create_collection_config(), |script| {
        script.write_large_rows(REGION);
        script.write_large_rows(NEXT_REGION);
        let verification = script.start_verification(create_slow_options());
        script.advance(SECOND);
        // The versions at the first timestamp are collected before the verification reaches them.
        script.write_large_rows(NEXT_REGION);

        let report = script.wait_for_task(verification).unwrap();
        assert!(script.get_age(report.read_ts) > 15 * SECOND);
        assert!(report.is_verified() && report.row_count == 16, "{report:?}");
    });
}

#[test]
fn silent_or_isolated_store_is_unchecked_and_costs_one_timeout() {
    let is_silent = Cell::new(false);
    run_script_with_config(create_config(3, 80), |script| {
        let store = script.followers[0];
        is_silent.set(!is_silent.get());
        let (_, expected_reason) = match is_silent.get() {
            true => (script.inject(Fault::PauseProcess(store)), "does not answer"),
            false => (script.cut_links(store, script.get_stores()), "resolved timestamp is below"),
        };
        script.advance(MAX_LAG);
        let start_time = script.get_time();
        // At this rate 20 regions are compared at a time, so waiting for each would take four timeouts.
        let report = script
            .verify_replicas(VerifyOptions { bytes_per_second: 20_000, ..Default::default() });

        assert!(!report.is_verified() && report.divergences.is_empty());
        assert_eq!(
            list_unchecked(&report),
            Vec::from_iter((1..=80).map(|id| (RegionId(id), store)))
        );
        assert!(report.unchecked_replicas.iter().all(|it| it.reason.contains(expected_reason)));
        assert_eq!(report.row_count, 1, "the two other replicas are compared");
        assert!(script.get_time() - start_time < 4 * MAX_LAG);
    });
}

#[test]
fn only_reachable_replica_is_unchecked_too() {
    run_script(|script| {
        script.cut_links(script.get_clients()[0], script.followers);
        let range = KeyRange::from_key(&script.key);
        let report = script.verify_replicas(VerifyOptions { range, ..VerifyOptions::default() });

        let expected = Vec::from_iter(script.get_stores().iter().map(|store| (REGION, store)));
        assert_eq!((list_unchecked(&report), report.row_count), (expected, 0));
    });
}

/// Returns a key of `REGION` that no client reads or writes.
fn get_unused_key(index: u8) -> Key {
    [&get_key(REGION, 0)[..], &[index]].concat().into()
}

#[test]
fn deletions_that_only_one_replica_still_holds_are_no_difference() {
    run_script(|script| {
        script.put(&get_key(REGION, 1), "after the deletions").unwrap();
        let deletions = (0..100).map(|index| Mutation::Delete { key: get_unused_key(index) });
        let store = script.followers[0];
        script.write_to_engine(store, Timestamp(1), deletions.collect());

        let report = script.verify_replicas(VerifyOptions::default());
        assert!(report.is_verified() && report.row_count == 2, "{report:?}");
    });
}

/// The history checkers do not run, since this script corrupts a replica.
#[test]
fn verification_names_the_region_the_store_and_the_keys_that_differ() {
    let mut script = Script::new(create_config(3, 3));
    script.write_large_rows(REGION);
    let (store, keys) = (script.followers[0], [2, 4, 7].map(|index| get_key(REGION, index)));
    let put =
        |key: &Key, value: &'static [u8]| Mutation::Put { key: key.clone(), value: value.into() };
    let commit_ts = script.fetch_timestamp();
    for other_store in (script.get_stores() - store).iter() {
        script.write_to_engine(other_store, commit_ts, vec![put(&keys[2], b"right")]);
    }
    // The last three are a missing row, another commit timestamp, and another value.
    let mut mutations = Vec::from_iter((0..9).map(|index| put(&get_unused_key(index), b"")));
    mutations.extend([
        Mutation::Delete { key: keys[0].clone() },
        put(&keys[1], LARGE_VALUE),
        put(&keys[2], b"wrong"),
    ]);
    script.write_to_engine(store, commit_ts, mutations.clone());

    let report = script.verify_replicas(VerifyOptions::default());
    let [divergence] = &report.divergences[..] else { panic!("{report:?}") };
    assert!(!report.is_verified() && report.unchecked_replicas.is_empty());
    assert_eq!(
        (divergence.region, &divergence.stores, divergence.key_count),
        (REGION, &[store].into(), 12)
    );
    assert!(
        divergence
            .first_keys
            .iter()
            .map(|it| &it.key)
            .eq(mutations[..10].iter().map(Mutation::key))
    );
    for (other_store, version) in &divergence.first_keys[9].versions {
        assert_eq!(version.is_none(), *other_store == store);
    }
    for key in (0..8).map(|index| get_key(REGION, index)) {
        let options = VerifyOptions { range: KeyRange::from_key(&key), ..VerifyOptions::default() };
        assert_eq!(script.verify_replicas(options).is_verified(), !keys.contains(&key), "{key:?}");
    }
}

#[test]
fn two_replicas_without_rows_are_rebuilt_from_the_third_although_one_of_them_leads() {
    run_script_with_config(create_config(6, 2), |script| {
        let (leader, [complete_store, follower]) = script.get_roles();
        let lost_keys = [1, 2, 3].map(|index| get_key(REGION, index));
        for key in &lost_keys {
            script.put(key, "new").unwrap();
        }
        script.advance(MAX_LAG);
        // The last key remains, so the two replicas agree with each other.
        let lost_range = KeyRange::new(lost_keys[0].clone(), lost_keys[2].clone());
        for store in [leader, follower] {
            script.delete_from_engine(store, &lost_range);
        }
        let report = script.verify_replicas(VerifyOptions::default());
        let expected_counts = [(leader, 2), (follower, 2), (complete_store, 0)].into();
        assert_eq!(report.divergences[0].missing_row_counts, expected_counts);

        let key = script.key.clone();
        let transfer = OperatorRequest::TransferLeader { key: key.clone(), to: complete_store };
        script.operate(transfer).unwrap();
        for store in [leader, follower] {
            let to = script.find_spare_store(store);
            script.operate(OperatorRequest::Move { key: key.clone(), to }).unwrap();
        }
        assert!(script.verify_replicas(VerifyOptions::default()).is_verified());
    });
}
