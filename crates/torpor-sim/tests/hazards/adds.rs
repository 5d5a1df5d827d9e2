//! Transactions that share the lock of one counter. The checkers verify every sum that is read or fed.

use torpor_proto::add::{AddFailure, Increment};
use torpor_proto::message::NodeMessage;
use torpor_proto::placement::ToPlacement;
use torpor_proto::txn::{Condition, Expected, Mutation, Outcome};
use torpor_proto::{Key, NodeId};
use torpor_routing::Freshness::{Fresh, FreshSnapshot};
use torpor_sim::{ClusterConfig, MessageFilter, NodeSet, Pending, TxnDraft, filters, get_key};

use crate::fixture::*;

const DECISION_REQUESTS: MessageFilter = MessageFilter {
    name: "DECISION_REQUESTS",
    matches: |message| matches!(message, NodeMessage::ToPlacement(ToPlacement::Decisions { .. })),
};

fn get_counter_key() -> Key {
    get_key(NEXT_REGION, 0)
}

/// With `other_index`, the transaction also writes that key of `REGION`, whose leader coordinates it.
fn create_add(other_index: Option<usize>, increment: Increment) -> TxnDraft {
    let other_key = other_index.map(|index| get_key(REGION, 1 + index));
    let mut draft = create_draft(other_key.as_slice(), "other");
    draft.mutations.push(Mutation::Add { key: get_counter_key(), increment });
    draft
}

fn start_add(
    script: &mut Script,
    other_index: Option<usize>,
    increment: Increment,
) -> Pending<WriteResult> {
    let (client, draft) = (script.get_clients()[0], create_add(other_index, increment));
    script.key = get_counter_key();
    script.spawn(client, async |session| session.commit(draft).await)
}

fn wait_for_lock_count(script: &mut Script, store: NodeId, lock_count: usize) {
    script.wait_until(SECOND, |it| {
        it.get_status(NEXT_REGION, store).lock_count as usize == lock_count
    });
}

#[test]
fn adds_in_one_region_and_across_regions_do_not_wait_for_an_undecided_add() {
    run_script(|script| {
        let (coordinator, (leader, follower)) = (script.leader, script.get_next_region_roles());
        let requests =
            script.hold_messages(coordinator, NodeSet::MEMBERS, filters::COMMIT_DECISION_REQUESTS);
        let undecided =
            Vec::from_iter((0..8).map(|index| start_add(script, Some(index), 100.into())));
        script.wait_until(SECOND, |it| it.get_status(NEXT_REGION, leader).lock_count == 8);
        for expected in ["1", "2"] {
            let add = start_add(script, None, 1.into());
            script.wait_for_commit(add);
            assert_eq!(script.read_value(follower, Fresh).unwrap(), expected);
        }
        script.wait_until(SECOND, |it| it.get_status(NEXT_REGION, leader).lock_count == 8);
        assert_eq!(script.get_count("add_redirects"), 2);
        script.repair(requests);
        undecided.into_iter().for_each(|add| _ = script.wait_for_commit(add));
        assert_eq!(script.read_value(follower, Fresh).unwrap(), "802");
        assert_eq!(script.get_count("lock_waits"), 0);
    });
}

#[test]
fn concurrent_adds_take_exactly_what_their_bound_allows() {
    run_script(|script| {
        script.put(&get_counter_key(), "10").unwrap();
        let increment = Increment { delta: -1, min: Some(0), max: None };
        let adds = Vec::from_iter(
            (0..24).map(|index| start_add(script, (index % 4 > 0).then_some(index), increment)),
        );
        let outcomes = adds.into_iter().map(|add| script.wait_for_task(add).unwrap().unwrap());
        let failures = Vec::from_iter(outcomes.filter(|it| !matches!(it, Outcome::Committed(_))));
        let failure = AddFailure::OutOfBounds { actual: 0 };
        assert_eq!(failures, vec![Outcome::AddFailed { key: get_counter_key(), failure }; 14]);
    });
}

#[test]
fn new_leader_with_a_cold_cache_resolves_inherited_adds_in_timestamp_order() {
    let config = ClusterConfig { cache_miss_percent: 100, ..ClusterConfig::default() };
    run_script_with_config(config, |script| {
        let (leader, follower) = script.get_next_region_roles();
        script.put(&get_counter_key(), "1000").unwrap();
        script.hold_all_messages(filters::RESOLVE_REQUESTS);
        let adds =
            Vec::from_iter((0..8).map(|index| start_add(script, Some(index), (1 << index).into())));
        adds.into_iter().for_each(|add| _ = script.wait_for_commit(add));
        assert_eq!(script.get_status(NEXT_REGION, leader).lock_count, 8);
        script.cut_power(leader);
        script.advance(MAX_LAG);
        assert_eq!(script.get_status(NEXT_REGION, follower).lock_count, 0);
        assert_eq!(script.read_value(follower, Fresh).unwrap(), "1255");
    });
}

#[test]
fn resent_add_counts_once() {
    run_script(|script| {
        for other_index in [None, Some(0)] {
            let (client, draft) = (script.consumer, create_add(other_index, 1.into()));
            let delays = [0, 1, 3, 500].map(|count| count * MILLISECOND);
            let results = script.execute(client, async move |session| {
                session.commit_repeatedly(draft, &delays).await
            });
            assert!(
                results.iter().all(|it| matches!(it, Ok(Outcome::Committed(_)))),
                "{results:?}"
            );
        }
        script.key = get_counter_key();
        assert_eq!(script.read_value(script.leader, Fresh).unwrap(), "2");
    });
}

#[test]
fn get_does_not_return_a_sum_without_a_later_lock_that_commits_first() {
    run_script(|script| {
        let (coordinator, (leader, follower)) = (script.leader, script.get_next_region_roles());
        script.put(&get_counter_key(), "1000").unwrap();
        let request = script.hold_messages(coordinator, NodeSet::MEMBERS, DECISION_REQUESTS);
        let seen = start_add(script, Some(0), 100.into());
        wait_for_lock_count(script, leader, 1);
        script.advance(10 * MILLISECOND);
        let query = script.hold_messages(follower, NodeSet::MEMBERS, DECISION_REQUESTS);
        let read = script.start_read(follower, Fresh);
        script.wait_for_count("read_lock_queries", SECOND);
        // The follower reads its engine before it learns of the second add.
        let appends = script.hold_messages(leader, follower, MESSAGES_OF_NEXT_REGION);
        let unseen = start_add(script, None, 1.into());
        let unseen_ts = script.wait_for_commit(unseen);
        script.repair(request);
        assert!(script.wait_for_commit(seen) > unseen_ts);
        script.repair(query);
        assert_eq!(script.wait_for_read(read).unwrap(), "1000");
        script.repair(appends);
    });
}

#[test]
fn snapshot_counts_an_add_once_if_it_is_resolved_during_the_read() {
    run_script(|script| {
        let (_, follower) = script.get_next_region_roles();
        script.put(&get_counter_key(), "1000").unwrap();
        let resolutions = script.hold_all_messages(filters::RESOLVE_REQUESTS);
        let add = start_add(script, Some(0), 1.into());
        script.wait_for_commit(add);
        let query = script.hold_messages(follower, NodeSet::MEMBERS, DECISION_REQUESTS);
        let read = script.start_read(follower, FreshSnapshot);
        script.wait_for_count("read_lock_queries", SECOND);
        script.repair(resolutions);
        wait_for_lock_count(script, follower, 0);
        script.repair(query);
        assert_eq!(script.wait_for_read(read).unwrap(), "1001");
    });
}

#[test]
fn snapshot_includes_every_committed_add_that_is_still_a_lock() {
    run_script(|script| {
        let (_, follower) = script.get_next_region_roles();
        script.put(&get_counter_key(), "1000").unwrap();
        script.hold_all_messages(filters::RESOLVE_REQUESTS);
        let adds =
            [(0, 1), (1, 10)].map(|(index, delta)| start_add(script, Some(index), delta.into()));
        adds.into_iter().for_each(|add| _ = script.wait_for_commit(add));
        assert_eq!(script.read_value(follower, FreshSnapshot).unwrap(), "1011");
        assert_eq!(script.get_status(NEXT_REGION, follower).lock_count, 2);
    });
}

/// The leader learns that the first add is undecided, and is not told when that add commits.
#[test]
fn add_is_resolved_after_an_add_that_has_committed_below_it() {
    run_script(|script| {
        let (coordinator, (leader, follower)) = (script.leader, script.get_next_region_roles());
        let request = script.hold_messages(coordinator, NodeSet::MEMBERS, DECISION_REQUESTS);
        let unreported = start_add(script, Some(0), 100.into());
        wait_for_lock_count(script, leader, 1);
        let earlier = start_add(script, None, 1.into());
        script.wait_for_commit(earlier);
        wait_for_lock_count(script, leader, 1);
        script.hold_messages(coordinator, leader, filters::RESOLVE_REQUESTS);
        script.repair(request);
        script.wait_for_commit(unreported);
        let later = start_add(script, None, 10.into());
        script.wait_for_commit(later);
        wait_for_lock_count(script, leader, 0);
        assert_eq!(script.read_value(follower, Fresh).unwrap(), "111");
    });
}

#[test]
fn lock_of_two_counters_is_resolved_when_it_is_first_at_both() {
    run_script(|script| {
        let (coordinator, (leader, follower)) = (script.leader, script.get_next_region_roles());
        script.hold_messages(coordinator, leader, filters::RESOLVE_REQUESTS);
        let first = start_add(script, Some(0), 100.into());
        script.wait_for_commit(first);
        let mut draft = create_add(None, 1.into());
        draft.mutations.push(Mutation::Add { key: get_key(NEXT_REGION, 1), increment: 1.into() });
        let client = script.consumer;
        script.execute(client, async |session| session.commit(draft).await).unwrap();
        wait_for_lock_count(script, leader, 0);
        assert_eq!(script.read_value(follower, Fresh).unwrap(), "101");
    });
}

#[test]
fn add_does_not_fail_on_a_value_that_lacks_an_acknowledged_add() {
    run_script(|script| {
        let resolutions = script.hold_all_messages(filters::RESOLVE_REQUESTS);
        let deposit = start_add(script, Some(0), 1.into());
        script.wait_for_commit(deposit);
        let withdrawal =
            start_add(script, Some(1), Increment { delta: -1, min: Some(0), max: None });
        script.advance(20 * MILLISECOND);
        script.repair(resolutions);
        script.wait_for_commit(withdrawal);
    });
}

#[test]
fn put_and_condition_wait_for_an_add_that_has_committed_before_them() {
    let condition = Condition { key: get_counter_key(), expected: Expected::Value("1".into()) };
    let conditional =
        TxnDraft { conditions: vec![condition], ..create_draft(&[get_key(NEXT_REGION, 1)], "x") };
    for draft in [create_draft(&[get_counter_key()], "50"), conditional] {
        run_script(|script| {
            script.hold_all_messages(filters::RESOLVE_REQUESTS);
            let add = start_add(script, Some(0), 1.into());
            script.wait_for_commit(add);
            let (client, draft) = (script.consumer, draft.clone());
            let commit = script.spawn(client, async |session| session.commit(draft).await);
            script.wait_for_commit(commit);
            assert!(script.get_count("lock_waits") > 0);
        });
    }
}

#[test]
fn add_waits_for_a_put_that_has_committed_before_it() {
    run_script(|script| {
        let (_, follower) = script.get_next_region_roles();
        script.hold_all_messages(filters::RESOLVE_REQUESTS);
        let put = script.start_commit(&[get_key(REGION, 5), get_counter_key()], "50");
        script.wait_for_commit(put);
        let add = start_add(script, Some(0), 1.into());
        script.wait_for_commit(add);
        assert_eq!(script.read_value(follower, Fresh).unwrap(), "51");
    });
}
