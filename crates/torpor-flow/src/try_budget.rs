//! Limits a client's tries at a replica that refuses them. Operations wait in the client meanwhile.
//!
//! A replica has a *debt* from its first refusal on, and time repays it. While it has one, each try adds
//! one unit, a refusal adds another, and an answer repays two. So a replica that refuses everything gets
//! ten tries a second, as from one operation,
//! and any replica gets at most that and 1.5 tries for each answer.

use std::hash::{BuildHasher, Hash};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rustc_hash::FxBuildHasher;
use torpor_proto::MonotonicTime;

const SLOT_COUNT: usize = 1024;
const UNIT_MS: u64 = 50;
/// Allows a burst of eight refused tries, so that a single operation never waits here at first.
const MAX_DEBT_MS: u64 = 16 * UNIT_MS;
/// The low bits of a slot hold the millisecond at which its debt ends, and the others identify its owner.
const TIME_MASK: u64 = (1 << 42) - 1;

/// A direct-mapped cache of the debts. A collision forgives one.
pub struct TryBudgets([AtomicU64; SLOT_COUNT]);

/// The budget of one kind of request at one replica.
#[derive(Clone, Copy)]
pub struct TryBudget<'a> {
    slot: &'a AtomicU64,
    tag: u64,
}

impl Default for TryBudgets {
    fn default() -> Self {
        Self([const { AtomicU64::new(0) }; SLOT_COUNT])
    }
}

impl TryBudgets {
    pub fn get_budget(&self, owner: impl Hash) -> TryBudget<'_> {
        let hash = FxBuildHasher.hash_one(owner);
        TryBudget { slot: &self.0[hash as usize % SLOT_COUNT], tag: hash & !TIME_MASK }
    }
}

impl TryBudget<'_> {
    /// Returns whether a try may be sent.
    pub fn admit_try(self, now: MonotonicTime) -> bool {
        let charge =
            |debt_ms| Some(debt_ms + UNIT_MS).filter(|it| debt_ms > 0 && *it <= MAX_DEBT_MS);
        matches!(self.update_debt(now, charge), Ok(()) | Err(0))
    }

    pub fn record_refusal(self, now: MonotonicTime) {
        _ = self.update_debt(now, |debt_ms| Some(debt_ms.min(MAX_DEBT_MS) + UNIT_MS));
    }

    pub fn record_answer(self, now: MonotonicTime) {
        _ = self.update_debt(now, |it| (it > 0).then(|| it.saturating_sub(2 * UNIT_MS)));
    }

    /// Forgives the debt of a replica that has just become the leader.
    pub fn clear_debt(self, now: MonotonicTime) {
        _ = self.update_debt(now, |debt_ms| (debt_ms > 0).then_some(0));
    }

    /// Returns the unchanged debt if `update` gives `None`.
    fn update_debt(
        self,
        now: MonotonicTime,
        update: impl Fn(u64) -> Option<u64>,
    ) -> Result<(), u64> {
        let now_ms = now.0 / 1000;
        let get_debt_ms = |content: u64| match content & !TIME_MASK == self.tag {
            true => (content & TIME_MASK).saturating_sub(now_ms),
            false => 0,
        };
        let update_slot =
            |content| Some(self.tag | (now_ms + update(get_debt_ms(content))?) & TIME_MASK);
        self.slot.fetch_update(Relaxed, Relaxed, update_slot).map(drop).map_err(get_debt_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers one try in each of 10,000 ms. Returns the number of admitted tries and of answers.
    fn count_tries(answer_interval_ms: u64) -> (u64, u64) {
        let budgets = TryBudgets::default();
        let (budget, mut try_count, mut answer_count) = (budgets.get_budget(1), 0, 0);
        for time_ms in 1..=10_000 {
            let now = MonotonicTime(time_ms * 1000);
            assert!(budgets.get_budget(2).admit_try(now));
            if !budget.admit_try(now) {
                continue;
            }
            try_count += 1;
            if answer_count < time_ms / answer_interval_ms {
                answer_count += 1;
                budget.record_answer(now);
            } else {
                budget.record_refusal(now);
            }
        }
        (try_count, answer_count)
    }

    #[test]
    fn tries_follow_the_answers_and_use_the_whole_capacity() {
        assert_eq!(count_tries(1), (10_000, 10_000));
        let (try_count, _) = count_tries(u64::MAX);
        assert!((100..=110).contains(&try_count), "{try_count}");
        let (try_count, answer_count) = count_tries(10);
        assert!(answer_count >= 980 && try_count <= 1610, "{try_count}, {answer_count}");
    }
}
