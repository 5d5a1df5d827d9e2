//! Validation with an engine whose every cached read misses.

use std::sync::Arc;

use torpor_engine::{Engine, MemoryEngine, WriteBatch};
use torpor_proto::disaster::GapSpan;
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::region::{Peer, RegionDescriptor};
use torpor_proto::request::ClientId;
use torpor_proto::{LogIndex, NodeId, RegionId, ReplicaId};

use torpor_proto::txn::CommittedWrite;

use super::*;
use crate::Token;
use crate::region::{Effects, RegionState};
use crate::txn::pipeline::Unapplied;
use crate::txn::{Prefetch, Submission, ValidationBudget};

struct ColdLeader {
    engine: Arc<MemoryEngine>,
    cached_engine: CachedEngine,
    pipeline: Pipeline,
    recent_writes: RecentWrites,
}

impl ColdLeader {
    /// Only the engine has the value "old" of the keys "a" and "b", at the timestamps 10 and 20.
    fn new() -> Self {
        let engine = Arc::new(MemoryEngine::with_cache_misses(0, 100));
        let voters = [1, 2, 3].map(|id| Peer { replica: ReplicaId(id), store: NodeId(id) }).into();
        let state = RegionState::new(RegionDescriptor {
            id: RegionId(1),
            epoch: Default::default(),
            range: KeyRange::default(),
            voters,
            replica_move: None,
        });
        let mut leader = Self {
            cached_engine: CachedEngine::new(engine.clone()),
            engine,
            pipeline: Pipeline::new(&state, LogIndex(0), Default::default()),
            recent_writes: RecentWrites::new(Timestamp(20)),
        };
        leader.apply_put("a", "old", 10);
        leader.apply_put("b", "old", 20);
        leader
    }

    fn apply_put(&mut self, key: &'static str, value: &'static str, commit_ts: u64) {
        let mutations = vec![Mutation::Put { key: key.into(), value: value.into() }];
        let write =
            Arc::new(CommittedWrite::new(Timestamp(commit_ts), Default::default(), mutations));
        self.recent_writes.insert(&Arc::clone(&write).into());
        self.pipeline.newest_commit_ts = write.commit_ts;
        self.engine.write(WriteBatch { writes: vec![write], ..WriteBatch::default() });
    }

    fn run_prefetch(&mut self, txn: &Txn) -> Box<Prefetched> {
        let Pipeline { prefetch_guards, newest_commit_ts, .. } = &mut self.pipeline;
        let mut prefetch = Prefetch {
            region: RegionId(1),
            submission: Submission {
                token: Token(1),
                client: ClientId(1),
                received_at: Default::default(),
                deadline: Default::default(),
                required_grant: None,
                prefetched: None,
                proposal: Proposal::Commit(txn.clone().into()),
            },
            results: Prefetched::new(prefetch_guards, txn.header.id, *newest_commit_ts).into(),
            meter: ValidationBudget::default().create_meter(None),
        };
        prefetch.run(&*self.engine).unwrap();
        prefetch.results
    }

    fn validate(
        &self,
        txn: &Txn,
        prefetched: Option<&Prefetched>,
    ) -> Result<Option<Outcome>, CacheMiss> {
        let validator =
            Validator::new(&self.pipeline, &self.recent_writes, &self.cached_engine, prefetched);
        let meter = &mut ValidationBudget::default().create_meter(None);
        let result = validator.find_conflict(&txn.read_set, meter).and_then(|span| match span {
            Some(_) => Ok(Some(Outcome::Conflict)),
            None => validator.check_conditions(&txn.conditions, meter),
        });
        result.map_err(|_| CacheMiss)
    }
}

fn create_txn() -> Txn {
    Txn { mutations: vec![Mutation::Delete { key: "z".into() }], ..Txn::default() }
}

fn create_conditional_txn(conditions: &[(&'static str, &'static str)]) -> Txn {
    let create_condition = |&(key, value): &(&'static str, &'static str)| Condition {
        key: key.into(),
        expected: Expected::Value(value.into()),
    };
    Txn { conditions: conditions.iter().map(create_condition).collect(), ..create_txn() }
}

fn create_failure(condition_index: u32, value: &'static str, commit_ts: u64) -> Option<Outcome> {
    Some(Outcome::ConditionFailed {
        condition_index,
        actual: Some((value.into(), Timestamp(commit_ts))),
    })
}

#[test]
fn read_set_conflicts_with_writes_before_and_after_its_prefetch() {
    let other_keys = (0..100).map(|index| KeyRange::from_key(&[b'x', index]));
    let many_keys = other_keys.chain([KeyRange::from_key(b"a")]).collect();
    for spans in [vec![KeyRange::from_key(b"a")], vec![KeyRange::new("a", "b")], many_keys] {
        let mut leader = ColdLeader::new();
        let [outdated, current] = [5, 15].map(|read_ts| Txn {
            read_set: ReadSet { read_ts: Timestamp(read_ts), spans: spans.clone() },
            ..create_txn()
        });
        let prefetched = leader.run_prefetch(&outdated);
        assert_eq!(leader.validate(&outdated, Some(&prefetched)), Ok(Some(Outcome::Conflict)));

        assert_eq!(leader.validate(&current, None), Err(CacheMiss));
        let prefetched = leader.run_prefetch(&current);
        (21..1000).for_each(|commit_ts| leader.apply_put("b", "new", commit_ts));
        assert_eq!(leader.validate(&current, Some(&prefetched)), Ok(None));
        leader.apply_put("a", "new", 1000);
        assert_eq!(leader.validate(&current, Some(&prefetched)), Ok(Some(Outcome::Conflict)));
    }
}

#[test]
fn prefetched_conditions_follow_later_writes() {
    let (mut leader, txn) =
        (ColdLeader::new(), create_conditional_txn(&[("a", "old"), ("b", "new")]));
    let prefetched = leader.run_prefetch(&txn);
    assert_eq!(leader.validate(&txn, Some(&prefetched)), Ok(create_failure(1, "old", 20)));
    leader.apply_put("b", "new", 30);
    assert_eq!(leader.validate(&txn, Some(&prefetched)), Ok(None));
    leader.apply_put("a", "new", 40);
    assert_eq!(leader.validate(&txn, Some(&prefetched)), Ok(create_failure(0, "new", 40)));
}

#[test]
fn prefetch_is_repeated_if_later_writes_have_left_memory() {
    let (mut leader, txn) = (ColdLeader::new(), create_conditional_txn(&[("a", "old")]));
    let prefetched = leader.run_prefetch(&txn);
    leader.apply_put("a", "new", 30);
    leader.recent_writes = RecentWrites::new(Timestamp(30));
    assert_eq!(leader.validate(&txn, Some(&prefetched)), Err(CacheMiss));
}

#[test]
fn prefetch_is_repeated_after_another_try_has_recorded_an_outcome() {
    let (mut leader, txn) = (ColdLeader::new(), create_conditional_txn(&[("a", "old")]));
    let prefetched = leader.run_prefetch(&txn);
    let write = CommittedWrite::new(Timestamp(30), txn.header.clone(), txn.mutations.clone());
    let effects = Effects::for_write(write.into(), txn.first_try_ms, None);
    leader.pipeline.add_unapplied(Unapplied::new(LogIndex(1), effects, None));
    leader.pipeline.take_applied(LogIndex(1));
    assert_eq!(leader.validate(&txn, Some(&prefetched)), Err(CacheMiss));
}

#[test]
fn absent_key_counts_as_changed_only_below_its_range_safe_point() {
    let engine: &dyn Engine = &MemoryEngine::new();
    let spans = [b"a", b"b"].map(|key| KeyRange::from_key(key));
    engine.raise_range_safe_points(&RangeSafePoints::from_ranges(
        &spans[..1],
        Timestamp::ZERO,
        Timestamp(5),
    ));
    for (read_ts, expected) in [(4, [false, true]), (5, [false, false])] {
        let is_changed = |span| is_key_changed(span, None, Timestamp(read_ts), engine);
        assert_eq!(spans.each_ref().map(is_changed), expected);
    }
}

#[test]
fn gap_changes_the_reads_of_its_spans_within_its_interval() {
    let spans = [("b", "c", 5), ("e", "g", 7)].map(|(start, end, from_ts)| GapSpan {
        range: KeyRange::new(start, end),
        from_ts: Timestamp(from_ts),
    });
    let gap = Gap { spans: spans.into(), to_ts: Timestamp(10) };
    for (start, end, read_ts, expected) in [
        ("b", "c", 5, false),
        ("b", "c", 6, true),
        ("b", "c", 10, false),
        ("c", "e", 9, false),
        ("c", "", 7, false),
        ("c", "", 8, true),
        ("", "", 6, true),
        ("f", "z", 9, true),
    ] {
        let has_changed = gap.may_have_changed(&KeyRange::new(start, end), Timestamp(read_ts));
        assert_eq!(has_changed, expected, "[{start}, {end}) at {read_ts}");
    }
}
