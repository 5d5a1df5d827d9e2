//! Writes that wait for the lock of a cross-region transaction.

use torpor_proto::message::NodeMessage;
use torpor_proto::request::{RegionOperation, Request};
use torpor_sim::{FaultId, MessageFilter, Pending, filters, get_key};

use crate::fixture::*;

const DIRECT_OR_FORWARDED_COMMITS: MessageFilter = MessageFilter {
    name: "DIRECT_OR_FORWARDED_COMMITS",
    matches: |message| matches!(message, NodeMessage::Request { request, .. } if is_commit(request)),
};

fn is_commit(request: &Request) -> bool {
    match request {
        Request::Region(request) => matches!(request.operation, RegionOperation::Commit(_)),
        Request::Forward { request, .. } => is_commit(request),
        _ => false,
    }
}

/// Starts a cross-region transaction, which keeps its locks until the returned fault is repaired.
fn hold_locks(script: &mut Script) -> FaultId {
    let decisions = script.hold_all_messages(filters::COMMIT_DECISION_REQUESTS);
    script.start_cross_region_commit();
    script.expect_message(filters::COMMIT_DECISION_REQUESTS);
    decisions
}

/// Starts a one-region write to a key of [`hold_locks`], from another client.
fn start_locked_write(script: &mut Script) -> Pending<WriteResult> {
    let (client, draft) = (script.get_clients()[1], create_draft(&[get_key(REGION, 5)], "single"));
    script.spawn(client, async |session| session.commit(draft).await)
}

#[test]
fn write_that_waits_for_a_lock_is_sent_once_and_only_to_the_leader() {
    run_script(|script| {
        let decisions = hold_locks(script);
        let write = start_locked_write(script);
        assert_eq!(script.expect_message(DIRECT_OR_FORWARDED_COMMITS).to, script.leader);
        let repetition = script.capture_message(DIRECT_OR_FORWARDED_COMMITS, 600 * MILLISECOND);
        assert!(repetition.is_none());
        assert!(!write.has_ended());

        script.repair(decisions);
        script.wait_for_commit(write);
    });
}

#[test]
fn one_region_write_passes_older_attempts_that_wait_for_the_same_lock() {
    run_script(|script| {
        let decisions = hold_locks(script);
        let attempts = [(); 3].map(|()| script.start_cross_region_commit());
        // Each attempt waits in two regions.
        script.wait_until(SECOND, |script| script.get_count("lock_waits") == 6);
        let write = start_locked_write(script);
        script.wait_for_count("lock_waits", SECOND);

        script.repair(decisions);
        let write_ts = script.wait_for_commit(write);
        for attempt in attempts {
            assert!(write_ts < script.wait_for_commit(attempt));
        }
    });
}
