//! Records what stores send and receive, and checks it against the service's guarantees.

use std::collections::BTreeMap;

use torpor_proto::placement::{
    Decision, DecisionIntent, DecisionRequest, FromPlacement, ToPlacement,
};
use torpor_proto::txn::AttemptId;
use torpor_proto::{NodeId, Timestamp};

use crate::cluster::Cluster;

enum SentBatch {
    Timestamps { count: u32 },
    Decisions(Vec<DecisionRequest>),
}

#[derive(Default)]
struct AttemptHistory {
    /// The highest timestamp that was known when a commit was first requested, or that an
    /// `Undecided` answer named.
    commit_floor: Timestamp,
    is_commit_requested: bool,
    is_abort_requested: bool,
    is_finalized: bool,
    has_expired: bool,
    decision: Option<Decision>,
}

#[derive(Default)]
pub struct Checker {
    /// The highest timestamp in any answer so far.
    pub max_timestamp: Timestamp,
    /// How many answers there were of each kind.
    pub answer_counts: BTreeMap<&'static str, u64>,
    /// Each batch with `max_timestamp` and the attempts that were decided when it was sent.
    sent: BTreeMap<u64, (SentBatch, Timestamp, Vec<AttemptId>)>,
    /// The first and last timestamp of every issued range.
    issued: BTreeMap<Timestamp, Timestamp>,
    attempts: BTreeMap<AttemptId, AttemptHistory>,
}

impl Checker {
    pub fn request_timestamps(&mut self, cluster: &mut Cluster, to: NodeId, count: u32) {
        let sequence = cluster.send_batch(to, |id| ToPlacement::Timestamps { id, count });
        self.sent
            .insert(sequence, (SentBatch::Timestamps { count }, self.max_timestamp, Vec::new()));
    }

    /// Finalizes those of `finalized` that are known to have committed.
    pub fn request_decisions(
        &mut self,
        cluster: &mut Cluster,
        to: NodeId,
        requests: Vec<DecisionRequest>,
        mut finalized: Vec<AttemptId>,
    ) {
        finalized.retain(|attempt| {
            let history = self.attempts.entry(*attempt).or_default();
            history.is_finalized |= matches!(history.decision, Some(Decision::Committed(_)));
            history.is_finalized
        });
        let mut decided = Vec::new();
        for request in &requests {
            let history = self.attempts.entry(request.attempt).or_default();
            if matches!(request.intent, DecisionIntent::Commit { .. })
                && !history.is_commit_requested
            {
                history.is_commit_requested = true;
                history.commit_floor = history.commit_floor.max(self.max_timestamp);
            }
            history.is_abort_requested |= request.intent == DecisionIntent::Abort;
            if history.decision.is_some() || history.has_expired {
                decided.push(request.attempt);
            }
        }
        let batch = SentBatch::Decisions(requests.clone());
        let sequence =
            cluster.send_batch(to, |id| ToPlacement::Decisions { id, requests, finalized });
        self.sent.insert(sequence, (batch, self.max_timestamp, decided));
    }

    pub fn check_answers(&mut self, cluster: &mut Cluster) {
        while let Some((sequence, answer)) = cluster.answers.pop_first() {
            let (batch, floor, decided) =
                self.sent.remove(&sequence).expect("one answer per batch");
            match (batch, answer) {
                (SentBatch::Timestamps { count }, FromPlacement::Timestamps { first, .. }) => {
                    assert!(first > floor, "{first:?} was requested after {floor:?} was received");
                    self.record_range(first, Timestamp(first.0 + u64::from(count) - 1));
                    self.count_answer("timestamps");
                }
                (SentBatch::Decisions(requests), FromPlacement::Decisions { decisions, .. }) => {
                    assert_eq!(requests.len(), decisions.len());
                    for (request, decision) in requests.into_iter().zip(decisions) {
                        if let Decision::Undecided { as_of } = decision {
                            assert!(as_of > floor, "{as_of:?} is not above {floor:?}");
                            assert!(!decided.contains(&request.attempt), "{request:?} was decided");
                            assert_eq!(request.intent, DecisionIntent::Query);
                        }
                        self.check_decision(request.attempt, decision);
                    }
                }
                (_, answer) => panic!("batch {sequence} got the wrong kind of answer: {answer:?}"),
            }
        }
    }

    fn check_decision(&mut self, attempt: AttemptId, decision: Decision) {
        let history = self.attempts.get_mut(&attempt).expect("the attempt was requested");
        let is_first_decision = history.decision.is_none();
        let kind = match decision {
            Decision::Undecided { as_of } => {
                history.commit_floor = history.commit_floor.max(as_of);
                self.max_timestamp = self.max_timestamp.max(as_of);
                "undecided"
            }
            Decision::Expired => {
                history.has_expired = true;
                "expired"
            }
            Decision::Committed(_) | Decision::Aborted => {
                assert_eq!(*history.decision.get_or_insert(decision), decision, "{attempt:?}");
                if decision == Decision::Aborted { "aborted" } else { "committed" }
            }
        };
        match history.decision {
            Some(Decision::Committed(commit_ts)) => {
                assert!(history.is_commit_requested, "{attempt:?} committed unasked");
                assert!(commit_ts > history.commit_floor, "{attempt:?} committed at {commit_ts:?}");
                assert!(
                    !history.has_expired || history.is_finalized,
                    "{attempt:?} lost its commit"
                );
                if is_first_decision {
                    self.record_range(commit_ts, commit_ts);
                }
            }
            Some(_) => assert!(history.is_abort_requested, "{attempt:?} aborted unasked"),
            None => {}
        }
        self.count_answer(kind);
    }

    fn record_range(&mut self, first: Timestamp, last: Timestamp) {
        if let Some((_, previous_last)) = self.issued.range(..=last).next_back() {
            assert!(*previous_last < first, "{first:?} to {last:?} overlaps an issued range");
        }
        self.issued.insert(first, last);
        self.max_timestamp = self.max_timestamp.max(last);
    }

    fn count_answer(&mut self, kind: &'static str) {
        *self.answer_counts.entry(kind).or_default() += 1;
    }
}
