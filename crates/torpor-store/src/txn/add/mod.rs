//! Atomic adds at a region's leader.
//!
//! A one-region add is evaluated against the end of the log and appended as a put. Across regions,
//! many attempts lock one counter at once, and their locks become puts in the order of their commit
//! timestamps.

mod counters;

use torpor_engine::{Engine, Version};
use torpor_proto::add::{AddFailure, format_counter, parse_counter};
use torpor_proto::expiry::Expiry;
use torpor_proto::placement::{Decision, DecisionIntent};
use torpor_proto::request::Response;
use torpor_proto::txn::{Mutation, Outcome, Txn, list_adds};
use torpor_proto::{Error, Key, RegionId, Timestamp};

pub(super) use self::counters::LockedCounters;
use self::counters::Step;
use super::pipeline::Waiter;
use super::prefetch::Prefetched;
use super::proposer::Proposer;
use super::validation::Interruption;
use crate::Counter;
use crate::internal::{DecisionAnswer, DecisionRequester};
use crate::replica::Replica;
use crate::task::Job;
use crate::worker::Context;

/// What an add needs of its key's newest version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct CounterValue {
    pub number: i64,
    /// An add keeps it.
    expiry: Option<Expiry>,
}

impl CounterValue {
    pub fn parse_version(version: Option<&Version>) -> Result<Self, AddFailure> {
        Ok(Self {
            number: parse_counter(version.and_then(|it| it.value.as_ref()))?,
            expiry: version.and_then(|it| it.expiry),
        })
    }

    /// A locked key holds an integer, unless a disaster recovery has lost that version. The recovery
    /// reports a gap for the key, which then counts as absent.
    pub fn from_locked_version(version: Option<&Version>) -> Self {
        Self::parse_version(version).unwrap_or_default()
    }

    /// Validation has ruled out an overflow, unless a disaster recovery has lost a version since.
    pub fn add_delta(self, delta: i64) -> Self {
        Self { number: self.number.saturating_add(delta), ..self }
    }

    pub fn create_put(self, key: Key) -> Mutation {
        Mutation::create_put(key, format_counter(self.number), self.expiry)
    }
}

/// Replaces each add with the put of its result. `values` has one element for each.
pub(super) fn replace_adds(mutations: &mut [Mutation], values: &[CounterValue]) {
    let adds = mutations.iter_mut().filter(|mutation| mutation.is_add());
    for (value, mutation) in values.iter().zip(adds) {
        if let Mutation::Add { key, increment } = mutation {
            *mutation = value.add_delta(increment.delta).create_put(std::mem::take(key));
        }
    }
}

/// Reads the counter below a lock that the leader has inherited.
#[derive(Debug)]
pub(crate) struct CounterRead {
    pub region: RegionId,
    key: Key,
    read_ts: Timestamp,
}

impl CounterRead {
    pub fn run(&self, engine: &dyn Engine) -> CounterValue {
        CounterValue::from_locked_version(engine.get(&self.key, self.read_ts).as_ref())
    }
}

impl Replica {
    pub(crate) fn finish_counter_read(
        &mut self,
        read: CounterRead,
        value: CounterValue,
        context: &mut Context,
    ) {
        if let Some(pipeline) = self.get_pipeline() {
            pipeline.counters.finish_read(&read.key, read.read_ts, value);
        }
        self.with_proposer(context, |_| {});
    }

    pub(crate) fn handle_add_decisions(
        &mut self,
        answers: &[DecisionAnswer],
        context: &mut Context,
    ) {
        self.with_proposer(context, |proposer| {
            for answer in answers {
                if let Some(decision) = answer.decision {
                    proposer.apply_decision(answer.attempt, decision);
                }
                if let Some(Decision::Undecided { .. }) = answer.decision {
                    proposer.pipeline.counters.finish_query(answer.attempt);
                }
            }
        });
    }
}

impl Proposer<'_> {
    /// Returns the value of each key that `txn` adds to, or the first failure. It gives `Busy` if an add
    /// depends on the outcome of other locks, since a failure must be true at some timestamp.
    pub fn validate_adds(
        &self,
        txn: &Txn,
        prefetched: Option<&Prefetched>,
    ) -> Result<Result<Vec<CounterValue>, Outcome>, Interruption> {
        let results = self.create_validator(prefetched).read_counters(&txn.mutations)?;
        let (counters, mut values) = (&self.pipeline.counters, Vec::new());
        for ((key, increment), result) in list_adds(&txn.mutations).zip(results) {
            let result = result.and_then(|value| increment.apply_to(value.number).map(|_| value));
            match result {
                Ok(value) if counters.is_covered(key, value, increment) => values.push(value),
                Err(failure) if !counters.is_locked(key) => {
                    return Ok(Err(Outcome::AddFailed { key: key.clone(), failure }));
                }
                _ => return Err(Error::Busy(self.descriptor.id).into()),
            }
        }
        Ok(Ok(values))
    }

    /// Returns whether a one-region commit should share a counter's lock instead of waiting for it. Locks
    /// of other such commits do not count, or they would keep a hot counter locked for ever.
    pub fn needs_coordinator(&self, txn: &Txn) -> bool {
        let (table, counters) = (&self.pipeline.table, &self.pipeline.counters);
        !table.is_empty()
            && list_adds(&txn.mutations)
                .any(|(key, _)| table.count_adders(key) > counters.count_one_region_locks(key))
    }

    /// Resolves the committed locks that no other lock can precede, and asks about those that can.
    pub fn resolve_ordered_adds(&mut self) {
        let region = self.descriptor.id;
        while let Some(step) = self.pipeline.counters.poll_step() {
            match step {
                Step::Resolve { attempt, commit_ts, results, tokens } => {
                    self.append_resolution(attempt, Some(commit_ts), results);
                    for token in tokens {
                        self.wait_for_log(Waiter::Request { token, reply: Ok(Response::Done) });
                    }
                }
                Step::Query(attempts) => {
                    for attempt in attempts {
                        let output = &mut self.context.output;
                        output.counters.increment(Counter::AddOrderQueries);
                        output.request_decision(
                            DecisionRequester::AddOrder(region),
                            attempt,
                            DecisionIntent::Query,
                        );
                    }
                }
                Step::Read { key, read_ts } => {
                    match self.context.env.engine.get_cached(&key, read_ts) {
                        Ok(version) => {
                            let value = CounterValue::from_locked_version(version.as_ref());
                            self.pipeline.counters.finish_read(&key, read_ts, value);
                        }
                        Err(_) => {
                            let job = Job::ReadCounter(CounterRead { region, key, read_ts });
                            self.context.output.run_task(job, self.context.env.now);
                        }
                    }
                }
            }
        }
    }
}
