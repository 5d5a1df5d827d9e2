//! Read-modify-writes across regions that take turns at one key.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_proto::txn::Outcome;
use torpor_proto::{RegionId, Timestamp};
use torpor_sim::{Fault, Pending, filters, get_key};

use crate::fixture::*;

const REGION_COUNT: u64 = 12;

/// Starts a transfer between the hot key and another account, which also writes a third region.
fn start_transfer(script: &mut Script, index: u64) -> Pending<WriteResult> {
    let get_other_key = |offset| {
        let region = RegionId(2 + (index + offset) % (REGION_COUNT - 1));
        get_key(region, (index / (REGION_COUNT - 1) % 40 + 40 * offset) as usize)
    };
    let mut accounts = vec![get_key(REGION, 5), get_other_key(0)];
    accounts.sort();
    let mut keys = [accounts.clone(), vec![get_other_key(1)]].concat();
    keys.sort();
    let mutations = create_draft(&keys, index.to_string()).mutations;
    let client = script.get_clients()[index as usize % 3];
    script.spawn(client, async move |session| {
        session
            .with_timeout(3 * SECOND)
            .run_until_commit(&accounts, Duration::ZERO, mutations)
            .await
    })
}

/// Returns the results of those transfers that have not committed.
fn run_transfers(
    script: &mut Script,
    count: u64,
    interval: Duration,
    mut step: impl FnMut(&mut Script, u64),
) -> Vec<WriteResult> {
    for region in (2..=REGION_COUNT).map(RegionId) {
        let accounts = Vec::from_iter((0..40).map(|index| get_key(region, index)));
        let commit = script.start_commit(&accounts, "0");
        script.wait_for_commit(commit);
    }
    let transfers = Vec::from_iter((0..count).map(|index| {
        step(script, index);
        script.advance(interval);
        start_transfer(script, index)
    }));
    let results = transfers.into_iter().map(|it| script.wait_for_task(it).unwrap());
    results.filter(|result| !matches!(result, Ok(Outcome::Committed(_)))).collect()
}

#[test]
fn waiter_reads_the_value_of_its_predecessor_at_the_resolution() {
    run_script_with_config(create_config(3, REGION_COUNT), |script| {
        assert_eq!(run_transfers(script, 100, MILLISECOND, |_, _| {}), []);
        let handoff_count = script.get_count("reservation_handoffs");
        assert!(handoff_count >= 90, "{handoff_count} handoffs");
    });
}

#[test]
fn reservation_after_the_decision_gets_a_fresh_snapshot() {
    run_script(|script| {
        let resolutions = script.hold_all_messages(filters::RESOLVE_REQUESTS);
        let commit = script.start_cross_region_commit();
        script.wait_for_commit(commit);
        let later_ts = script.put(&get_key(RegionId(3), 0), "later").unwrap();
        let client = script.consumer;
        let read = script.spawn(client, async |session| -> Option<Timestamp> {
            let (router, keys) = (session.get_router(), [get_key(NEXT_REGION, 5)]);
            let (owner, reserved_keys) = (router.create_identity(), BTreeSet::from(keys.clone()));
            Some(router.reserve_and_get(owner, &reserved_keys, &keys, SECOND).await.ok()?.read_ts)
        });
        script.wait_for_count("lock_waits", SECOND);
        script.repair(resolutions);
        assert!(script.wait_for_task(read).unwrap() > Some(later_ts));
    });
}

/// The key is offered about three quarters of what it can commit.
#[test]
fn no_transfer_at_a_hot_key_fails_when_a_store_freezes() {
    for store_index in 0..6 {
        let mut script = Script::new(create_config(6, REGION_COUNT));
        let store = script.get_stores().to_vec()[store_index];
        let failures = run_transfers(&mut script, 400, 25 * MILLISECOND, |script, index| {
            if index == 100 {
                script.inject(Fault::PauseProcess(store));
            }
        });
        assert_eq!(failures, [], "store {store} is frozen");
        script.run_checkers();
    }
}
