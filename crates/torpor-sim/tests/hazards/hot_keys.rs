//! Read-modify-writes across regions that take turns at one key.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_proto::message::NodeMessage;
use torpor_proto::read::ReserveRequest;
use torpor_proto::request::{RegionOperation, Request};
use torpor_proto::txn::{LockRequest, Outcome};
use torpor_proto::{RegionId, Timestamp};
use torpor_sim::{
    ClusterConfig, Fault, MessageFilter, NodeSet, Pending, SentMessage, filters, get_key,
};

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

const LOCKS_OF_NEXT_REGION: MessageFilter = MessageFilter {
    name: "LOCKS_OF_NEXT_REGION",
    matches: |message| {
        matches!(message, NodeMessage::Request { request, .. }
            if matches!(&**request, Request::Region(it)
                if it.region == NEXT_REGION && matches!(it.operation, RegionOperation::Lock(_))))
    },
};

/// Delivers a copy of the captured `lock` request, with the operation that `convert` returns.
fn deliver_operation(
    script: &mut Script,
    (sent, mut lock): (SentMessage, NodeMessage),
    convert: impl FnOnce(LockRequest) -> RegionOperation,
) {
    if let NodeMessage::Request { request, .. } = &mut lock
        && let Request::Region(request) = &mut **request
        && let RegionOperation::Lock(operation) = request.operation.clone()
    {
        request.operation = convert(*operation);
    }
    script.deliver_message(sent.from, sent.to, lock);
    script.advance(20 * MILLISECOND);
}

/// Only a deposed leader gets the resolution of a lock that it has not applied: both are delayed copies,
/// and later writes may have followed. The script makes up that resolution, so it runs no checker.
#[test]
fn resolution_answers_a_reservation_only_if_its_lock_is_applied() {
    for is_lock_applied in [true, false] {
        let (mut script, key) = (Script::new(ClusterConfig::default()), get_key(NEXT_REGION, 5));
        script.hold_all_messages(filters::COMMIT_DECISION_REQUESTS);
        script.hold_all_messages(LOCKS_OF_NEXT_REGION);
        script.start_cross_region_commit();
        let lock = script.capture_message(LOCKS_OF_NEXT_REGION, SECOND).unwrap();
        script.hold_messages(lock.0.to, lock.0.from, filters::REPLIES);
        deliver_operation(&mut script, lock.clone(), |lock| {
            RegionOperation::Reserve(Box::new(ReserveRequest {
                owner: lock.part.get_identity(),
                keys: [key.clone()].into_iter().collect(),
                holds_other_keys: false,
                needs_read: false,
                lifetime: SECOND,
            }))
        });
        let client = script.consumer;
        script.spawn(client, async move |session| {
            let (router, keys) = (session.get_router(), [key]);
            let (owner, reserved_keys) = (router.create_identity(), BTreeSet::from(keys.clone()));
            router.reserve_and_get(owner, &reserved_keys, &keys, 3 * SECOND).await.is_ok()
        });
        script.wait_for_count("lock_waits", SECOND);
        if !is_lock_applied {
            script.hold_messages(NodeSet::ALL, lock.0.to, MESSAGES_OF_NEXT_REGION);
        }
        script.advance(MILLISECOND);
        deliver_operation(&mut script, lock.clone(), |lock| {
            RegionOperation::Lock(Box::new(LockRequest { holds_other_keys: true, ..lock }))
        });
        let commit_ts = Some(script.fetch_timestamp());
        deliver_operation(&mut script, lock, |LockRequest { part, attempt, epoch, .. }| {
            RegionOperation::Resolve { txn: part.header.id, attempt, epoch, commit_ts }
        });
        assert_eq!(script.get_count("reservation_handoffs"), u64::from(is_lock_applied));
    }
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
