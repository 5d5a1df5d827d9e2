//! Moving averages of the cost of responses, which a read's request does not reveal.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use torpor_proto::request::ClientId;

use crate::Cost;

/// A prime, so that the clients of different stores spread over the slots. Clients can share one.
const SLOT_COUNT: usize = 1021;
/// A client with this many consecutive samples in its slot is charged by its own average alone.
const MIN_SAMPLE_COUNT: u64 = 15;
const SAMPLE_COUNT_BITS: u32 = 4;

/// The fields race freely: a lost update costs one sample.
pub struct ResponseCostEstimator {
    overall: AtomicU64,
    total: AtomicU64,
    by_client: [AtomicU64; SLOT_COUNT],
    /// For each slot, the ID of its latest client, and in the lowest bits that client's sample count.
    sample_counts: [AtomicU64; SLOT_COUNT],
}

impl Default for ResponseCostEstimator {
    fn default() -> Self {
        Self {
            overall: 0.into(),
            total: 0.into(),
            by_client: [const { AtomicU64::new(0) }; SLOT_COUNT],
            sample_counts: [const { AtomicU64::new(0) }; SLOT_COUNT],
        }
    }
}

impl ResponseCostEstimator {
    pub fn record_cost(&self, client: ClientId, cost: Cost) {
        self.total.fetch_add(cost.0, Relaxed);
        let sample_count = MIN_SAMPLE_COUNT.min(self.count_samples(client) + 1);
        self.sample_counts[get_slot_index(client)]
            .store(client.0 << SAMPLE_COUNT_BITS | sample_count, Relaxed);
        for average in [&self.overall, self.get_slot(client)] {
            average.store((average.load(Relaxed) * 7 + cost.0) / 8, Relaxed);
        }
    }

    /// Returns the sum of the costs that were recorded since the previous call.
    pub fn take_total_cost(&self) -> Cost {
        Cost(self.total.swap(0, Relaxed))
    }

    pub fn get_client_estimate(&self, client: ClientId) -> Cost {
        Cost(self.get_slot(client).load(Relaxed))
    }

    /// Returns how far the average of all clients is above that of `client`, if that is new.
    pub fn get_overall_excess(&self, client: ClientId) -> Cost {
        if self.count_samples(client) == MIN_SAMPLE_COUNT {
            return Cost(0);
        }
        Cost(self.overall.load(Relaxed).saturating_sub(self.get_client_estimate(client).0))
    }

    fn get_slot(&self, client: ClientId) -> &AtomicU64 {
        &self.by_client[get_slot_index(client)]
    }

    fn count_samples(&self, client: ClientId) -> u64 {
        let entry = self.sample_counts[get_slot_index(client)].load(Relaxed);
        Some(entry ^ client.0 << SAMPLE_COUNT_BITS)
            .filter(|it| *it <= MIN_SAMPLE_COUNT)
            .unwrap_or(0)
    }
}

fn get_slot_index(client: ClientId) -> usize {
    (client.0 % SLOT_COUNT as u64) as usize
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

    #[test]
    fn known_light_client_does_not_pay_for_a_heavy_one() {
        let (estimator, light_client) = (ResponseCostEstimator::default(), ClientId(2));
        (0..MIN_SAMPLE_COUNT).for_each(|_| estimator.record_cost(light_client, Cost(0)));
        estimator.record_cost(ClientId(1), Cost(8000));
        let clients = [light_client, ClientId(light_client.0 + SLOT_COUNT as u64)];
        assert_eq!(clients.map(|it| estimator.get_overall_excess(it).0), [0, 1000]);
    }
}
