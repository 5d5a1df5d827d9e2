//! Moving averages of the cost of responses, which a read's request does not reveal.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use torpor_proto::request::ClientId;

use crate::Cost;

/// A prime, so that the clients of different stores spread over the slots. Clients can share one.
const SLOT_COUNT: usize = 1021;

/// The fields race freely: a lost update costs one sample.
pub struct ResponseCostEstimator {
    overall: AtomicU64,
    by_client: [AtomicU64; SLOT_COUNT],
}

impl Default for ResponseCostEstimator {
    fn default() -> Self {
        Self { overall: 0.into(), by_client: [const { AtomicU64::new(0) }; SLOT_COUNT] }
    }
}

impl ResponseCostEstimator {
    pub fn record_cost(&self, client: ClientId, cost: Cost) {
        for average in [&self.overall, self.get_slot(client)] {
            average.store((average.load(Relaxed) * 7 + cost.0) / 8, Relaxed);
        }
    }

    pub fn get_client_estimate(&self, client: ClientId) -> Cost {
        Cost(self.get_slot(client).load(Relaxed))
    }

    /// Returns how far the average of all clients is above that of `client`, which may be new.
    pub fn get_overall_excess(&self, client: ClientId) -> Cost {
        Cost(self.overall.load(Relaxed).saturating_sub(self.get_client_estimate(client).0))
    }

    fn get_slot(&self, client: ClientId) -> &AtomicU64 {
        &self.by_client[(client.0 % SLOT_COUNT as u64) as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_responses_raise_only_their_own_client_estimate() {
        let estimator = ResponseCostEstimator::default();
        estimator.record_cost(ClientId(1), Cost(8000));
        let clients = [ClientId(1), ClientId(2)];
        assert_eq!(clients.map(|it| estimator.get_client_estimate(it).0), [1000, 0]);
        assert_eq!(clients.map(|it| estimator.get_overall_excess(it).0), [0, 1000]);
    }
}
