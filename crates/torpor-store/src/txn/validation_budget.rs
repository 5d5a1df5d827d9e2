//! Bounds the share of a worker's time that costly validations take.
//!
//! Their cost follows the stored data, which admission does not know: the size of a condition's value, or
//! the writes since a range was read.

use torpor_flow::Cost;
use torpor_proto::txn::AttemptId;
use torpor_proto::{Error, Timestamp};

/// A validation up to this cost is never refused.
const FREE_COST: u64 = 100;
/// About a fifth of a worker's time.
const COST_PER_MS: u64 = 200;
const COST_PER_ROUND: u64 = 100 * COST_PER_MS;
/// The cost is an estimate, and other clients repay it. This keeps their refusals to about 2 s.
const MAX_SPENT_COST: u64 = 20 * COST_PER_ROUND;
/// Four doublings give the time in which `MAX_SPENT_COST` is repaid.
const MIN_PERIOD_MS: u64 = 125;

#[derive(Default)]
pub(crate) struct ValidationBudget {
    /// Any excess carries over to later rounds.
    spent_cost: u64,
    /// The attempt that spent the rest of the budget. Its other parts pass, or it could never commit.
    /// Unlike a transaction's ID, a client cannot repeat it.
    last_attempt: Option<AttemptId>,
    /// Other attempts pass if their `begin_ts` has reached this.
    next_begin_ts: Timestamp,
}

/// Counts the cost of one validation. One that begins within the budget always finishes.
pub(super) struct CostMeter {
    cost: u64,
    is_limited: bool,
    attempt: Option<AttemptId>,
}

impl ValidationBudget {
    pub fn start_round(&mut self) {
        self.spent_cost = self.spent_cost.saturating_sub(COST_PER_ROUND);
    }

    pub(super) fn create_meter(&self, attempt: Option<AttemptId>) -> CostMeter {
        let is_limited = attempt.map_or(self.spent_cost >= COST_PER_ROUND, |attempt| {
            attempt.begin_ts < self.next_begin_ts && self.last_attempt != Some(attempt)
        });
        CostMeter { cost: 0, is_limited, attempt }
    }

    /// Refused validations do not count, or they could keep the budget spent for ever.
    pub(super) fn charge_meter(&mut self, meter: CostMeter) {
        if meter.is_limited || meter.cost <= FREE_COST {
            return;
        }
        self.spent_cost = MAX_SPENT_COST.min(self.spent_cost + meter.cost - FREE_COST);
        if let Some(attempt) = meter.attempt.filter(|_| self.spent_cost >= COST_PER_ROUND) {
            // An attempt needs the budgets of several workers at once. If those returned at different
            // times, each would be spent on an attempt that another worker refuses. Each period divides
            // the longer ones, so the first attempt after the longest finds every budget available.
            let period_count = self.spent_cost.div_ceil(COST_PER_MS * MIN_PERIOD_MS);
            let period_ms = MIN_PERIOD_MS * period_count.next_power_of_two();
            let next_ms = (attempt.begin_ts.physical_ms() + 1).next_multiple_of(period_ms);
            self.next_begin_ts = self.next_begin_ts.max(Timestamp::from_physical_ms(next_ms));
            self.last_attempt = Some(attempt);
        }
    }
}

impl CostMeter {
    pub fn add_cost(&mut self, cost: Cost) -> Result<(), Error> {
        self.cost += cost.0;
        if self.is_limited && self.cost > FREE_COST {
            let message = "the store is busy validating costly transactions; use smaller read ranges, \
                           or fewer conditions on large values";
            return Err(Error::Overloaded(message.into()));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_admitted(budget: &mut ValidationBudget, begin_ms: u64, cost: u64) -> bool {
        let begin_ts = Timestamp::from_physical_ms(begin_ms);
        let mut meter = budget.create_meter(Some(AttemptId { begin_ts, nonce: 0 }));
        let result = meter.add_cost(Cost(cost));
        budget.charge_meter(meter);
        result.is_ok()
    }

    #[test]
    fn debt_of_any_size_is_repaid_within_twenty_rounds() {
        let mut budget = ValidationBudget::default();
        assert!((0..100).all(|_| is_admitted(&mut budget, 1, 1000 * COST_PER_ROUND)));
        assert!(budget.create_meter(None).add_cost(Cost(COST_PER_ROUND)).is_err());
        (0..20).for_each(|_| budget.start_round());
        assert!(budget.create_meter(None).add_cost(Cost(COST_PER_ROUND)).is_ok());
        assert!(is_admitted(&mut budget, 2000, COST_PER_ROUND));
    }

    #[test]
    fn competing_attempts_pass_budgets_whose_debts_differ() {
        let costs = [5, 7, 9].map(|round_count| round_count * COST_PER_ROUND);
        let mut budgets =
            costs.map(|spent_cost| ValidationBudget { spent_cost, ..Default::default() });
        let (mut commit_count, mut validation_counts) = (0, [0; 3]);
        for time_ms in (0..60_000).step_by(10) {
            let attempt = AttemptId { begin_ts: Timestamp::from_physical_ms(time_ms), nonce: 0 };
            let mut is_committed = true;
            for (index, budget) in budgets.iter_mut().enumerate() {
                if time_ms % 100 == 30 * index as u64 {
                    budget.start_round();
                }
                let mut meter = budget.create_meter(Some(attempt));
                let is_validated = meter.add_cost(Cost(costs[index])).is_ok();
                budget.charge_meter(meter);
                validation_counts[index] += u64::from(is_validated);
                is_committed &= is_validated;
            }
            commit_count += u64::from(is_committed);
        }
        assert!(commit_count >= 50, "{commit_count} attempts passed every budget");
        for (count, cost) in validation_counts.into_iter().zip(costs) {
            assert!(count * cost <= 60_000 * COST_PER_MS, "{count} validations of cost {cost}");
        }
    }

    #[test]
    fn spent_budget_refuses_only_costly_validations_until_its_excess_is_repaid() {
        let mut budget = ValidationBudget::default();
        assert!((0..3).all(|_| is_admitted(&mut budget, 1, COST_PER_ROUND)));
        for _ in 0..2 {
            assert!(is_admitted(&mut budget, 2, FREE_COST));
            assert!(!is_admitted(&mut budget, 3, COST_PER_ROUND));
            budget.start_round();
        }
        assert!(budget.create_meter(None).add_cost(Cost(COST_PER_ROUND)).is_ok());
        assert!(!is_admitted(&mut budget, 499, COST_PER_ROUND));
        assert!(is_admitted(&mut budget, 500, COST_PER_ROUND));
    }
}
