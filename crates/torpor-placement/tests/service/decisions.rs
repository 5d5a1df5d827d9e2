use std::time::Duration;

use torpor_placement::{Counter, MEMBER_IDS, Recovery, RecoveryError, Tuning};
use torpor_proto::NodeId;
use torpor_proto::placement::DecisionIntent::{Abort, Commit, Query};
use torpor_proto::placement::{
    Decision, DecisionIntent, DecisionRequest, FromPlacement, ToPlacement,
};
use torpor_proto::txn::AttemptId;

use crate::cluster::{Cluster, ONE_WAY_DELAY_US};
use crate::timestamps::get_timestamp;

fn begin_attempt(cluster: &mut Cluster) -> AttemptId {
    AttemptId { begin_ts: get_timestamp(cluster, MEMBER_IDS[0]), nonce: 1 }
}

pub fn send_intent(
    cluster: &mut Cluster,
    to: NodeId,
    attempt: AttemptId,
    intent: DecisionIntent,
) -> u64 {
    let requests = vec![DecisionRequest { attempt, intent }];
    cluster.send_batch(to, |id| ToPlacement::Decisions { id, requests, finalized: Vec::new() })
}

fn wait_for_decision(cluster: &mut Cluster, sequence: u64) -> Decision {
    match cluster.wait_for_answer(sequence, 2000) {
        Some(FromPlacement::Decisions { decisions, .. }) => decisions[0],
        other => panic!("unexpected answer {other:?}"),
    }
}

fn decide_attempt(cluster: &mut Cluster, attempt: AttemptId, intent: DecisionIntent) -> Decision {
    let sequence = send_intent(cluster, MEMBER_IDS[1], attempt, intent);
    wait_for_decision(cluster, sequence)
}

#[test]
fn appended_decision_delays_its_query_but_no_timestamp_or_other_query() {
    let mut cluster = Cluster::start(1, Tuning::default());
    let [leader, follower, _] = cluster.get_roles();
    let [attempt, other_attempt] = [(); 2].map(|()| begin_attempt(&mut cluster));
    MEMBER_IDS
        .into_iter()
        .for_each(|id| cluster.get_node(id).sync_latency = Duration::from_millis(50));
    let commit = send_intent(&mut cluster, leader, attempt, Commit { first_try_ms: u64::MAX });
    let query = send_intent(&mut cluster, follower, attempt, Query);

    let started_at = cluster.now;
    let later_timestamp = get_timestamp(&mut cluster, follower);
    assert!(matches!(
        decide_attempt(&mut cluster, other_attempt, Query),
        Decision::Undecided { .. }
    ));
    assert!(cluster.now - started_at <= Duration::from_micros(4 * ONE_WAY_DELAY_US));
    assert!(cluster.answers.is_empty());

    let decision = wait_for_decision(&mut cluster, commit);
    assert!(matches!(decision, Decision::Committed(commit_ts) if commit_ts < later_timestamp));
    assert_eq!(wait_for_decision(&mut cluster, query), decision);
    assert_eq!(decide_attempt(&mut cluster, attempt, Abort), decision);
}

#[test]
fn only_unfinalized_commits_outlive_the_gc_safe_point() {
    let mut cluster = Cluster::start(1, Tuning { checkpoint_log_bytes: 1024, ..Tuning::default() });
    let [unfinalized, undecided] = [(); 2].map(|()| begin_attempt(&mut cluster));
    let commit = decide_attempt(&mut cluster, unfinalized, Commit { first_try_ms: u64::MAX });
    let attempts: Vec<_> =
        (0..2000).map(|nonce| AttemptId { nonce, begin_ts: undecided.begin_ts.next() }).collect();
    let requests = (attempts.iter())
        .map(|&attempt| DecisionRequest {
            attempt,
            intent: [Commit { first_try_ms: u64::MAX }, Abort][attempt.nonce as usize % 2],
        })
        .collect();
    for (requests, finalized) in [(requests, Vec::new()), (Vec::new(), attempts.clone())] {
        let sequence = cluster.send_batch(MEMBER_IDS[2], |id| ToPlacement::Decisions {
            id,
            requests,
            finalized,
        });
        cluster.wait_for_answer(sequence, 100).unwrap();
    }
    cluster.run_for_ms(9000);
    assert!(matches!(decide_attempt(&mut cluster, attempts[0], Query), Decision::Committed(_)));
    assert_eq!(
        decide_attempt(&mut cluster, attempts[1], Commit { first_try_ms: u64::MAX }),
        Decision::Aborted
    );

    for _ in 0..200 {
        cluster.run_for_ms(10);
        get_timestamp(&mut cluster, MEMBER_IDS[0]);
    }
    assert!(cluster.sum_counter(Counter::Checkpoints) > 0);
    MEMBER_IDS.into_iter().for_each(|member| cluster.restart_member(member));
    for attempt in [undecided, attempts[0], attempts[1]] {
        assert_eq!(
            decide_attempt(&mut cluster, attempt, Commit { first_try_ms: u64::MAX }),
            Decision::Expired
        );
    }
    assert_eq!(decide_attempt(&mut cluster, unfinalized, Query), commit);
}

#[test]
fn recovery_refuses_unknown_versions_and_malformed_records() {
    assert!(matches!(Recovery::new().replay(&[9, 0]), Err(RecoveryError::UnsupportedVersion(9))));
    for record in [&[][..], &[2], &[2, 99], &[2, 0, 0]] {
        assert!(matches!(Recovery::new().replay(record), Err(RecoveryError::Corrupt(_))));
    }
}
