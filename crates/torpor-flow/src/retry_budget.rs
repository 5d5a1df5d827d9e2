//! Limits the repeated passes over a region's replicas. The field races freely: a lost update costs one request.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use torpor_proto::MonotonicTime;
use torpor_proto::request::ClientId;

/// A retry costs this much of the budget, which time and every tenth success restore.
const RETRY_COST_US: u64 = 50_000;
const SUCCESSES_PER_RETRY: u64 = 10;
const MAX_RETRY_BURST: u64 = 64;

/// A gateway's clients each have a budget, or share it with few others. The count is a prime.
const RETRY_BUDGET_COUNT: usize = 31;

#[derive(Default)]
pub struct RetryBudgets([RetryBudget; RETRY_BUDGET_COUNT]);

impl RetryBudgets {
    pub fn get_budget(&self, client: ClientId) -> &RetryBudget {
        &self.0[(client.0 % RETRY_BUDGET_COUNT as u64) as usize]
    }
}

/// Limits a client's retries while a region is unavailable, so that they do not prolong that.
#[derive(Default)]
pub struct RetryBudget {
    /// When the budget is full again.
    refill_time: AtomicU64,
}

impl RetryBudget {
    pub fn record_success(&self, now: MonotonicTime) {
        let restore = |time: u64| {
            (time > now.0).then(|| time.saturating_sub(RETRY_COST_US / SUCCESSES_PER_RETRY))
        };
        _ = self.refill_time.fetch_update(Relaxed, Relaxed, restore);
    }

    pub fn try_spend(&self, now: MonotonicTime) -> bool {
        let spend = |time: u64| {
            Some(time.max(now.0) + RETRY_COST_US)
                .filter(|time| time - now.0 <= MAX_RETRY_BURST * RETRY_COST_US)
        };
        self.refill_time.fetch_update(Relaxed, Relaxed, spend).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const CLIENT: ClientId = ClientId(1);

    #[test]
    fn retries_of_one_client_leave_another_its_budget() {
        let (budgets, now) = (RetryBudgets::default(), MonotonicTime(1));
        while budgets.get_budget(CLIENT).try_spend(now) {}
        assert!(budgets.get_budget(ClientId(2)).try_spend(now));
    }

    #[test]
    fn retries_follow_successes_and_time() {
        let (budget, now) = (RetryBudget::default(), MonotonicTime(1));
        let count_retries = |time| (0..1000).filter(|_| budget.try_spend(time)).count();
        assert_eq!(count_retries(now), 64);
        (0..100).for_each(|_| budget.record_success(now));
        assert_eq!(count_retries(now), 10);
        assert_eq!(count_retries(now + Duration::from_secs(1)), 20);
    }
}
