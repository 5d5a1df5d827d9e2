//! Transactions that share the lock of one counter. The checkers verify every sum that is read or fed.

use torpor_proto::Key;
use torpor_proto::add::{AddFailure, Increment};
use torpor_proto::txn::{Mutation, Outcome};
use torpor_routing::Freshness::Fresh;
use torpor_sim::{ClusterConfig, NodeSet, Pending, TxnDraft, filters, get_key};

use crate::fixture::*;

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
