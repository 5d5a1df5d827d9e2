//! Deadlines in idle regions, and across failures and clock steps.

use std::time::Duration;

use torpor_proto::Key;
use torpor_proto::expiry::Expiry;
use torpor_proto::message::{NodeMessage, RegionBody};
use torpor_proto::operator::OperatorRequest;
use torpor_proto::raft::{RaftBody, RaftMessage};
use torpor_proto::txn::{Condition, Expected, Mutation};
use torpor_routing::Freshness::Fresh;
use torpor_sim::{Fault, Links, MessageFilter, NodeSet, Session, TxnDraft, filters, get_key};

use crate::distant_zones::get_zone;
use crate::fixture::*;

pub fn put_with_ttl(script: &mut Script, keys: &[Key], ttl: Duration) {
    try_put_with_ttl(script, keys, ttl).unwrap();
}

pub fn try_put_with_ttl(
    script: &mut Script,
    keys: &[Key],
    ttl: Duration,
) -> Result<(), torpor_proto::Error> {
    let put =
        |key: &Key| Mutation::create_put(key.clone(), "1".into(), Some(Expiry::from_ttl(ttl)));
    let (client, draft) = (
        script.consumer,
        TxnDraft { mutations: keys.iter().map(put).collect(), ..TxnDraft::default() },
    );
    script.execute(client, async |session| session.commit(draft).await).map(drop)
}

#[test]
fn regions_stay_silent_until_a_deadline_and_delete_within_a_second() {
    run_script(|script| {
        put_with_ttl(script, &[get_key(REGION, 1), get_key(NEXT_REGION, 1)], 20 * SECOND);
        script.advance(5 * SECOND);
        let message_count = script.get_count("region_messages");
        script.advance(14_900 * MILLISECOND);
        assert_eq!(script.get_count("region_messages"), message_count);
        script.advance(SECOND);
        assert_eq!([script.get_count("expiries"), script.get_count("deadline_scans")], [2, 0]);
    });
}

#[test]
fn leader_keeps_a_key_whose_deadline_was_removed() {
    run_script(|script| {
        put_with_ttl(script, &[get_key(REGION, 0)], 2 * SECOND);
        script.put_value("permanent");
        script.advance(5 * SECOND);
        assert_eq!(script.find_leader(REGION), Some(script.leader));
        assert_eq!(script.read_value(script.leader, Fresh), Some("permanent".into()));
        assert_eq!(script.get_count("expiries"), 0);
    });
}

#[test]
fn removed_deadline_wakes_neither_its_leader_nor_a_later_one() {
    run_script(|script| {
        put_with_ttl(script, &[get_key(REGION, 0)], 15 * SECOND);
        script.put_value("permanent");
        script.advance(3 * SECOND);
        script.cut_power(script.leader);
        script.advance(7 * SECOND);
        let wakeup_count = script.get_count("wakeups");
        script.advance(10 * SECOND);
        assert_eq!(
            [script.get_count("wakeups"), script.get_count("deadline_scans")],
            [wakeup_count, 1]
        );
        assert_eq!(script.read_value(script.followers[0], Fresh).unwrap(), "permanent");
    });
}

#[test]
fn clock_step_and_restarts_of_all_stores_neither_shorten_nor_restart_a_ttl() {
    run_script(|script| {
        let due_time = script.get_time() + 40 * SECOND;
        put_with_ttl(script, &[get_key(REGION, 1)], 40 * SECOND);
        script.advance(10 * SECOND);
        for node in NodeSet::MEMBERS.iter() {
            script.inject(Fault::StepClock { node, offset_ms: 60_000 });
        }
        for store in script.get_stores().iter() {
            script.advance(5 * SECOND);
            script.restart_node(store);
        }
        script.wait_until(30 * SECOND, |it| it.get_count("expiries") > 0);
        let time = script.get_time();
        assert!(
            (due_time..due_time + 2 * SECOND).contains(&time),
            "due at {due_time}, deleted at {time}"
        );
    });
}

#[test]
fn counter_expires_although_transactions_keep_adding_to_it() {
    run_script(|script| {
        put_with_ttl(script, &[get_key(NEXT_REGION, 0)], SECOND);
        for index in 0..16 {
            script.advance(MILLISECOND);
            script.start_loop(script.consumer, async move |session, _| {
                let mut draft = create_draft(&[get_key(REGION, index)], "other");
                draft
                    .mutations
                    .push(Mutation::Add { key: get_key(NEXT_REGION, 0), increment: 1.into() });
                session.commit(draft).await.is_ok()
            });
        }
        script.advance(2 * SECOND);
        assert_eq!(script.get_count("expiries"), 1);
    });
}

#[test]
fn clock_step_deletes_no_key_early() {
    run_script(|script| {
        put_with_ttl(script, &[get_key(REGION, 1)], 10 * SECOND);
        for node in NodeSet::MEMBERS.iter() {
            script.inject(Fault::StepClock { node, offset_ms: 30_000 });
        }
        script.advance(9900 * MILLISECOND);
        assert_eq!(script.get_count("expiries"), 0);
        script.wait_for_count("expiries", 2 * SECOND);
    });
}

#[test]
fn store_that_returns_from_a_pause_deletes_the_keys_of_that_time_punctually() {
    run_script(|script| {
        // The store gets its first record of elapsed time.
        put_with_ttl(script, &[get_key(REGION, 1)], SECOND);
        script.advance(4 * SECOND);
        let leader = script.leader;
        let pause = script.inject(Fault::PauseProcess(leader));
        script.advance(2 * SECOND);
        put_with_ttl(script, &[get_key(REGION, 1)], 45 * SECOND);
        script.advance(20 * SECOND);
        script.repair(pause);
        script.advance(24 * SECOND);
        assert_eq!(
            (script.find_leader(REGION), script.get_count("expiries")),
            (Some(script.leader), 1)
        );
        script.advance(3 * SECOND);
        assert_eq!(script.get_count("expiries"), 2);
    });
}

#[test]
fn key_expires_although_transactions_of_distant_zones_keep_checking_it() {
    run_script(|script| {
        for zone in script.get_stores().iter().map(get_zone) {
            script.inject(Fault::DelayLinks(
                Links::one_way(zone, NodeSet::ALL - zone),
                80 * MILLISECOND,
            ));
        }
        script.advance(3 * SECOND);
        put_with_ttl(script, &[get_key(NEXT_REGION, 0)], 3 * SECOND);
        for index in 0..16 {
            script.advance(50 * MILLISECOND);
            script.start_loop(script.consumer, async move |session, _| {
                let condition = Condition {
                    key: get_key(NEXT_REGION, 0),
                    expected: Expected::Value("1".into()),
                };
                let draft = create_draft(&[get_key(REGION, index)], "other");
                session.commit(TxnDraft { conditions: vec![condition], ..draft }).await.is_ok()
            });
        }
        script.advance(4200 * MILLISECOND);
        assert_eq!(script.get_count("expiries"), 1);
    });
}

#[test]
fn deletions_resume_as_soon_as_a_transfer_has_failed() {
    const TTL_STEP: Duration = Duration::from_millis(50);
    const CAMPAIGN_REQUESTS: MessageFilter = MessageFilter {
        name: "CAMPAIGN_REQUESTS",
        matches: |message| {
            matches!(message, NodeMessage::Region(it) if matches!(&it.body,
                RegionBody::Raft(RaftMessage { body: RaftBody::TimeoutNow, .. })))
        },
    };
    run_script(|script| {
        let (start_time, leader) = (script.get_time(), script.leader);
        for index in 1..100 {
            let ttl = start_time + SECOND + TTL_STEP * index - script.get_time();
            put_with_ttl(script, &[get_key(REGION, index as usize)], ttl);
        }
        script.advance(1500 * MILLISECOND);
        script.hold_all_messages(CAMPAIGN_REQUESTS);
        let (key, to) = (script.key.clone(), script.followers[0]);
        script.start_operation(OperatorRequest::TransferLeader { key, to }, SECOND);
        script.wait_for_count("transfers", 2 * SECOND);
        script.advance(650 * MILLISECOND);

        assert_eq!(script.find_leader(REGION), Some(leader));
        let overdue_duration = script.get_time() - (start_time + SECOND + 300 * MILLISECOND);
        let expected_count = (overdue_duration.as_millis() / TTL_STEP.as_millis()) as u64;
        let count = script.get_count("expiries");
        assert!(count >= expected_count, "{count} expiries instead of {expected_count}");
    });
}

/// Returns how many of the late locks are appended.
fn check_expiry_beside_late_locks(script: &mut Script, are_releases_held: bool) -> u64 {
    let keys = [get_key(REGION, 1), get_key(NEXT_REGION, 1)];
    put_with_ttl(script, &keys, 500 * MILLISECOND);
    let locks = script.hold_all_messages(filters::LOCK_REQUESTS);
    if are_releases_held {
        script.hold_all_messages(filters::RESOLVE_REQUESTS);
    }
    let (client, draft) = (script.consumer, create_draft(&keys, "late"));
    let commit = async |session: Session<_>| session.with_timeout(SECOND / 10).commit(draft).await;
    script.execute(client, commit).unwrap_err();
    script.advance(380 * MILLISECOND);
    let lock_count = script.get_count("locks");
    script.repair(locks);
    script.wait_until(SECOND, |it| it.get_count("expiries") == 2);
    script.get_count("locks") - lock_count
}

#[test]
fn lock_that_arrives_after_its_timeout_and_its_release_delays_no_expiry() {
    run_script(|script| assert_eq!(check_expiry_beside_late_locks(script, false), 0));
}

#[test]
fn lock_that_arrives_after_its_timeout_and_gets_no_release_delays_no_expiry() {
    run_script(|script| {
        assert!(check_expiry_beside_late_locks(script, true) > 0);
    });
}
