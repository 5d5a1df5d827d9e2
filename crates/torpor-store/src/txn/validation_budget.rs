//! Bounds the share of a worker's time that costly validations take.
//!
//! Their cost follows the stored data, which admission does not know: the size of a condition's value, or
//! the writes since a range was read.

use torpor_flow::Cost;
use torpor_proto::Error;
use torpor_proto::txn::AttemptId;

/// A validation up to this cost is never refused.
const FREE_COST: u64 = 100;
/// About a fifth of a round interval.
const COST_PER_ROUND: u64 = 20_000;
/// The cost is an estimate, and other clients repay it. This keeps their refusals to about 2 s.
const MAX_SPENT_COST: u64 = 20 * COST_PER_ROUND;

#[derive(Default)]
pub(crate) struct ValidationBudget {
    /// Any excess carries over to later rounds.
    spent_cost: u64,
    /// The attempt that spent the rest of the budget. Its other parts pass, or it could never commit.
    /// Unlike a transaction's ID, a client cannot repeat it.
    last_attempt: Option<AttemptId>,
}

/// Counts the cost of one validation. One that begins within the budget always finishes.
pub(super) struct CostMeter {
    cost: u64,
    is_limited: bool,
}

impl ValidationBudget {
    pub fn start_round(&mut self) {
        self.spent_cost = self.spent_cost.saturating_sub(COST_PER_ROUND);
    }

    pub(super) fn create_meter(&mut self, attempt: Option<AttemptId>) -> CostMeter {
        let is_spent = self.spent_cost >= COST_PER_ROUND;
        if !is_spent {
            self.last_attempt = attempt;
        }
        CostMeter {
            cost: 0,
            is_limited: is_spent && (attempt.is_none() || self.last_attempt != attempt),
        }
    }

    /// Refused validations do not count, or they could keep the budget spent for ever.
    pub(super) fn charge_meter(&mut self, meter: CostMeter) {
        if !meter.is_limited {
            self.spent_cost =
                MAX_SPENT_COST.min(self.spent_cost + meter.cost.saturating_sub(FREE_COST));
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

    fn is_admitted(budget: &mut ValidationBudget, txn: u8, cost: u64) -> bool {
        let mut meter = budget
            .create_meter(Some(AttemptId { begin_ts: Default::default(), nonce: txn.into() }));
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
        assert!(is_admitted(&mut budget, 2, COST_PER_ROUND));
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
        assert!(is_admitted(&mut budget, 3, COST_PER_ROUND));
    }
}
