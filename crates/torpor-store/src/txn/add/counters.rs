//! The counters that have add locks at the end of a leader's log.
//!
//! Invariants: every bound of a counter's pending adds holds for every subset and order of them, and
//! its resolved adds have committed below all of them.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;
use torpor_proto::add::Increment;
use torpor_proto::txn::{AttemptId, Mutation, list_adds};
use torpor_proto::{Key, Timestamp};

use super::CounterValue;
use crate::io::Token;
use crate::region::Lock;

struct PendingAdd {
    attempt: AttemptId,
    increment: Increment,
    /// The attempt commits at or above this timestamp, or exactly at it if `is_committed`.
    min_commit_ts: Timestamp,
    is_committed: bool,
    is_queried: bool,
}

#[derive(Default)]
struct LockedCounter {
    /// Without the pending adds. `None` until it is read, if all of them are inherited.
    value: Option<CounterValue>,
    is_being_read: bool,
    one_region_count: usize,
    /// Not empty.
    pending: Vec<PendingAdd>,
}

impl LockedCounter {
    /// Returns the add that can commit first. No two attempts share a commit timestamp.
    fn get_first(&self) -> &PendingAdd {
        let first = self.pending.iter().min_by_key(|add| (add.min_commit_ts, !add.is_committed));
        first.expect("a locked counter has a pending add")
    }
}

struct AddLock {
    keys: SmallVec<[Key; 1]>,
    is_one_region: bool,
    /// The requests to resolve the lock.
    tokens: SmallVec<[Token; 1]>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// `results` has the put of each add of the lock.
    Resolve {
        attempt: AttemptId,
        commit_ts: Timestamp,
        results: Vec<Mutation>,
        tokens: SmallVec<[Token; 1]>,
    },
    /// These undecided attempts can commit below a committed one.
    Query(Vec<AttemptId>),
    Read {
        key: Key,
        read_ts: Timestamp,
    },
}

#[derive(Default)]
pub(crate) struct LockedCounters {
    counters: BTreeMap<Key, LockedCounter>,
    locks: BTreeMap<AttemptId, AddLock>,
    /// The counters that may have a next step.
    changed_keys: BTreeSet<Key>,
}

impl LockedCounters {
    pub fn is_locked(&self, key: &[u8]) -> bool {
        self.counters.contains_key(key)
    }

    pub fn has_lock(&self, attempt: AttemptId) -> bool {
        self.locks.contains_key(&attempt)
    }

    pub fn find_value(&self, key: &[u8]) -> Option<CounterValue> {
        self.counters.get(key)?.value
    }

    pub fn count_one_region_locks(&self, key: &[u8]) -> usize {
        self.counters.get(key).map_or(0, |counter| counter.one_region_count)
    }

    /// Returns whether `increment` and the pending adds of `key` succeed on `value` in every subset and order.
    pub fn is_covered(&self, key: &[u8], value: CounterValue, increment: Increment) -> bool {
        let Some(counter) = self.counters.get(key) else { return true };
        let mut increments = counter.pending.iter().map(|add| add.increment).chain([increment]);
        let extremes =
            increments.clone().try_fold((value.number, value.number), |(low, high), it| {
                Some((low.checked_add(it.delta.min(0))?, high.checked_add(it.delta.max(0))?))
            });
        extremes.is_some_and(|(low, high)| {
            increments.all(|it| {
                it.min.is_none_or(|min| low + it.delta.max(0) >= min)
                    && it.max.is_none_or(|max| high + it.delta.min(0) <= max)
            })
        })
    }

    /// Returns whether an add of `mutations` must wait until its counter has no other lock.
    pub fn needs_exclusive_lock(&self, mutations: &[Mutation]) -> bool {
        !self.counters.is_empty()
            && list_adds(mutations).any(|(key, increment)| {
                self.find_value(key).is_some_and(|value| !self.is_covered(key, value, increment))
            })
    }

    /// Ignores a lock without adds. `values` has one element for each add, or none for an inherited lock.
    pub fn insert_lock(&mut self, lock: &Lock, values: &[CounterValue], is_one_region: bool) {
        let Lock { attempt, min_commit_ts, .. } = *lock;
        for (index, (key, increment)) in list_adds(&lock.content.mutations).enumerate() {
            let counter = self.counters.entry(key.clone()).or_default();
            if counter.value.is_none() && index < values.len() && !counter.pending.is_empty() {
                self.changed_keys.insert(key.clone());
            }
            counter.value = counter.value.or(values.get(index).copied());
            counter.one_region_count += usize::from(is_one_region);
            let (is_committed, is_queried, keys, tokens) = Default::default();
            counter.pending.push(PendingAdd {
                attempt,
                increment,
                min_commit_ts,
                is_committed,
                is_queried,
            });
            self.locks
                .entry(attempt)
                .or_insert(AddLock { keys, is_one_region, tokens })
                .keys
                .push(key.clone());
        }
    }

    fn update_adds(&mut self, attempt: AttemptId, update: impl Fn(&mut PendingAdd)) {
        for key in self.locks.get(&attempt).iter().flat_map(|lock| &lock.keys) {
            let counter = self.counters.get_mut(key).expect("each key of a lock has a counter");
            counter.pending.iter_mut().find(|add| add.attempt == attempt).map(&update);
            self.changed_keys.insert(key.clone());
        }
    }

    pub fn record_commit(&mut self, attempt: AttemptId, commit_ts: Timestamp) {
        self.update_adds(attempt, |add| (add.min_commit_ts, add.is_committed) = (commit_ts, true));
    }

    /// The attempt had no decision as of `timestamp`.
    pub fn record_undecided(&mut self, attempt: AttemptId, timestamp: Timestamp) {
        self.update_adds(attempt, |add| {
            add.min_commit_ts = add.min_commit_ts.max(timestamp.next())
        });
    }

    /// Allows another query of `attempt`. If a query gets no answer, those of the rounds replace it.
    pub fn finish_query(&mut self, attempt: AttemptId) {
        self.update_adds(attempt, |add| add.is_queried = false);
    }

    pub fn add_waiter(&mut self, attempt: AttemptId, token: Token) {
        self.locks.get_mut(&attempt).expect("the attempt has an add lock").tokens.push(token);
    }

    pub fn take_waiters(&mut self) -> impl Iterator<Item = Token> {
        self.locks.values_mut().flat_map(|lock| std::mem::take(&mut lock.tokens))
    }

    pub fn abort_lock(&mut self, attempt: AttemptId) {
        self.remove_lock(attempt, |_, _, _| {});
    }

    fn remove_lock(
        &mut self,
        attempt: AttemptId,
        mut visit: impl FnMut(&Key, &mut Option<CounterValue>, Increment),
    ) -> SmallVec<[Token; 1]> {
        let Some(lock) = self.locks.remove(&attempt) else { return SmallVec::new() };
        for key in lock.keys {
            let counter = self.counters.get_mut(&key).expect("each key of a lock has a counter");
            let index = counter.pending.iter().position(|add| add.attempt == attempt);
            let add = counter.pending.remove(index.expect("each key of a lock has its add"));
            counter.one_region_count -= usize::from(lock.is_one_region);
            visit(&key, &mut counter.value, add.increment);
            if counter.pending.is_empty() {
                self.counters.remove(&key);
            } else {
                self.changed_keys.insert(key);
            }
        }
        lock.tokens
    }

    /// `value` is that of `key` at `read_ts`.
    pub fn finish_read(&mut self, key: &Key, read_ts: Timestamp, value: CounterValue) {
        let Some(counter) = self.counters.get_mut(key) else { return };
        let first = counter.get_first();
        if first.is_committed && first.min_commit_ts.previous() == read_ts {
            counter.value.get_or_insert(value);
        }
        counter.is_being_read = false;
        self.changed_keys.insert(key.clone());
    }

    pub(super) fn poll_step(&mut self) -> Option<Step> {
        while let Some(key) = self.changed_keys.pop_first() {
            let Some(first) = self.counters.get(&key).map(LockedCounter::get_first) else {
                continue;
            };
            let step = match first.is_committed {
                true => self.try_resolve(first.attempt, first.min_commit_ts),
                false => self.start_queries(&key),
            };
            if step.is_some() {
                return step;
            }
        }
        None
    }

    fn start_queries(&mut self, key: &Key) -> Option<Step> {
        let pending = &mut self.counters.get_mut(key)?.pending;
        let commit_ts =
            pending.iter().filter(|add| add.is_committed).map(|add| add.min_commit_ts).max()?;
        let mut attempts = Vec::new();
        for add in pending {
            if !add.is_committed && !add.is_queried && add.min_commit_ts < commit_ts {
                add.is_queried = true;
                attempts.push(add.attempt);
            }
        }
        (!attempts.is_empty()).then_some(Step::Query(attempts))
    }

    fn try_resolve(&mut self, attempt: AttemptId, commit_ts: Timestamp) -> Option<Step> {
        let keys = &self.locks[&attempt].keys;
        if keys.len() > 1
            && keys.iter().any(|key| self.counters[key].get_first().attempt != attempt)
        {
            return None;
        }
        if let Some(key) = keys.iter().find(|key| self.counters[*key].value.is_none()) {
            let is_being_read =
                std::mem::replace(&mut self.counters.get_mut(key)?.is_being_read, true);
            return (!is_being_read)
                .then(|| Step::Read { key: key.clone(), read_ts: commit_ts.previous() });
        }
        let mut results = Vec::new();
        let tokens = self.remove_lock(attempt, |key, value, increment| {
            *value = value.map(|value| value.add_delta(increment.delta));
            results.extend(value.map(|value| value.create_put(key.clone())));
        });
        Some(Step::Resolve { attempt, commit_ts, results, tokens })
    }
}
