//! What a client does about refusals. The fields race freely: a lost update costs one request.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use torpor_proto::MonotonicTime;
use torpor_proto::request::ClientId;

use crate::Cost;

/// Each refusal by the store stands for this many that the client makes itself.
const SHED_COUNT_PER_REFUSAL: u64 = 4;
/// Shorter than the queue that the store holds when it refuses, so that the store never runs idle.
const SHEDDING_DURATION: Duration = Duration::from_millis(100);
/// After the refusal of a bulk request, the cost in flight may grow by about 16 MB a second.
const BULK_GROWTH_COST_PER_MS: u64 = 160;
const BULK_LIMIT_DURATION: Duration = Duration::from_secs(2);

/// Refuses locally what one window of one store would refuse.
#[derive(Default)]
pub struct Shedder {
    remaining_count: AtomicU64,
    end_time: AtomicU64,
    /// A gateway serves many clients, and sheds only for those that were refused. Each has one bit.
    refused_clients: AtomicU64,
    /// Of the unanswered bulk requests.
    bulk_cost: AtomicU64,
    /// What the store held of those when it last refused one.
    accepted_bulk_cost: AtomicU64,
    bulk_limit_end_time: AtomicU64,
    /// The clients to which that limit applies, as in `refused_clients`.
    limited_clients: AtomicU64,
}

/// Counts a request as unanswered until it is dropped.
pub struct InFlightGuard<'a> {
    shedder: &'a Shedder,
    cost: Cost,
}

impl Drop for InFlightGuard<'_> {
    fn drop(&mut self) {
        self.shedder.bulk_cost.fetch_sub(self.cost.0, Relaxed);
    }
}

fn get_client_bit(client: ClientId) -> u64 {
    1 << (client.0 % 64)
}

impl Shedder {
    /// Only bulk requests are counted, since their refusal is dear.
    pub fn track_request(&self, cost: Cost) -> Option<InFlightGuard<'_>> {
        cost.is_bulk().then(|| {
            self.bulk_cost.fetch_add(cost.0, Relaxed);
            InFlightGuard { shedder: self, cost }
        })
    }

    /// A request always passes if no other is in flight, so the store never runs idle.
    fn exceeds_bulk_limit(&self, cost: Cost, now: MonotonicTime) -> bool {
        let remaining = MonotonicTime(self.bulk_limit_end_time.load(Relaxed)) - now;
        let elapsed_ms = BULK_LIMIT_DURATION.saturating_sub(remaining).as_millis() as u64;
        let limit = self.accepted_bulk_cost.load(Relaxed) + elapsed_ms * BULK_GROWTH_COST_PER_MS;
        let bulk_cost = self.bulk_cost.load(Relaxed);
        !remaining.is_zero() && bulk_cost > 0 && bulk_cost + cost.0 > limit
    }

    pub fn record_refusal(&self, client: ClientId, cost: Cost, now: MonotonicTime) {
        if cost.is_bulk() {
            self.accepted_bulk_cost.store(self.bulk_cost.load(Relaxed), Relaxed);
            if self.bulk_limit_end_time.swap((now + BULK_LIMIT_DURATION).0, Relaxed) <= now.0 {
                self.limited_clients.store(0, Relaxed);
            }
            self.limited_clients.fetch_or(get_client_bit(client), Relaxed);
        }
        if self.end_time.swap((now + SHEDDING_DURATION).0, Relaxed) <= now.0 {
            self.remaining_count.store(0, Relaxed);
        }
        if self.remaining_count.load(Relaxed) == 0 {
            self.refused_clients.store(0, Relaxed);
        }
        self.refused_clients.fetch_or(get_client_bit(client), Relaxed);
        self.remaining_count.fetch_add(SHED_COUNT_PER_REFUSAL, Relaxed);
    }

    pub fn should_shed(&self, client: ClientId, cost: Cost, now: MonotonicTime) -> bool {
        if cost.is_bulk()
            && self.limited_clients.load(Relaxed) & get_client_bit(client) != 0
            && self.exceeds_bulk_limit(cost, now)
        {
            return true;
        }
        now.0 < self.end_time.load(Relaxed)
            && self.refused_clients.load(Relaxed) & get_client_bit(client) != 0
            && self.remaining_count.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok()
    }
}

/// A store counts as overloaded for this long after a refusal.
const OVERLOAD_DURATION: Duration = Duration::from_secs(2);

/// The clients that one store has refused during its current overload.
#[derive(Default)]
pub struct RecentRefusals {
    end_time: AtomicU64,
    /// Each has one bit.
    clients: AtomicU64,
    /// The new writes that those clients still refuse themselves, and until when.
    displaced_write_count: AtomicU64,
    displacement_end_time: AtomicU64,
}

impl RecentRefusals {
    /// A write whose outcome is unknown cannot be refused. So each of its repetitions beyond the retry
    /// budget displaces new writes, which would otherwise collect in the client until their deadline.
    pub fn record_excess_repetition(&self, now: MonotonicTime) {
        if self.displacement_end_time.swap((now + OVERLOAD_DURATION).0, Relaxed) <= now.0 {
            self.displaced_write_count.store(0, Relaxed);
        }
        self.displaced_write_count.fetch_add(SHED_COUNT_PER_REFUSAL, Relaxed);
    }

    pub fn should_shed_write(&self, client: ClientId, now: MonotonicTime) -> bool {
        let decrement = |count: u64| count.checked_sub(1);
        now.0 < self.displacement_end_time.load(Relaxed)
            && self.has_client(client, now)
            && self.displaced_write_count.fetch_update(Relaxed, Relaxed, decrement).is_ok()
    }

    pub fn record_refusal(&self, client: ClientId, now: MonotonicTime) {
        if self.end_time.swap((now + OVERLOAD_DURATION).0, Relaxed) <= now.0 {
            self.clients.store(0, Relaxed);
        }
        self.clients.fetch_or(get_client_bit(client), Relaxed);
    }

    pub fn has_client(&self, client: ClientId, now: MonotonicTime) -> bool {
        now.0 < self.end_time.load(Relaxed)
            && self.clients.load(Relaxed) & get_client_bit(client) != 0
    }
}

/// A retry costs this much of the budget, which time and every tenth success restore.
const RETRY_COST_US: u64 = 50_000;
const SUCCESSES_PER_RETRY: u64 = 10;
const MAX_RETRY_BURST: u64 = 64;
/// A store must receive a request to refuse it, so this much of a large one counts as another retry.
const COST_PER_RETRY: Cost = Cost::of_bytes(500_000);

/// A gateway's clients each have a budget, or share it with few others. The count is a prime.
const RETRY_BUDGET_COUNT: usize = 31;

#[derive(Default)]
pub struct RetryBudgets([RetryBudget; RETRY_BUDGET_COUNT]);

impl RetryBudgets {
    pub fn get_budget(&self, client: ClientId) -> &RetryBudget {
        &self.0[(client.0 % RETRY_BUDGET_COUNT as u64) as usize]
    }
}

/// Limits a client's retries after refusals, so that they add little to an overload.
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

    pub fn try_spend(&self, cost: Cost, now: MonotonicTime) -> bool {
        let retry_count = 1 + cost.0 / COST_PER_RETRY.0;
        let spend = |time: u64| {
            Some(time.max(now.0) + retry_count * RETRY_COST_US)
                .filter(|time| time - now.0 <= MAX_RETRY_BURST * RETRY_COST_US)
        };
        self.refill_time.fetch_update(Relaxed, Relaxed, spend).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIENT: ClientId = ClientId(1);

    #[test]
    fn refusal_of_one_client_sheds_no_request_of_another() {
        let (shedder, now) = (Shedder::default(), MonotonicTime(1));
        shedder.record_refusal(CLIENT, Cost(1), now);
        assert!(!shedder.should_shed(ClientId(2), Cost(1), now));
        assert!(shedder.should_shed(CLIENT, Cost(1), now));
    }

    #[test]
    fn bulk_limit_of_one_client_sheds_no_request_of_another() {
        let (shedder, cost, now) = (Shedder::default(), Cost::of_bytes(200_000), MonotonicTime(1));
        let _request = shedder.track_request(cost);
        shedder.record_refusal(CLIENT, cost, now);
        assert!(!shedder.should_shed(ClientId(2), cost, now));
        let later_time = now + BULK_LIMIT_DURATION;
        shedder.record_refusal(ClientId(2), cost, later_time);
        assert!(!shedder.should_shed(CLIENT, cost, later_time));
    }

    #[test]
    fn retries_of_one_client_leave_another_its_budget() {
        let (budgets, now) = (RetryBudgets::default(), MonotonicTime(1));
        while budgets.get_budget(CLIENT).try_spend(Cost(1), now) {}
        assert!(budgets.get_budget(ClientId(2)).try_spend(Cost(1), now));
    }

    #[test]
    fn refusals_shed_a_few_requests_for_a_short_time() {
        let (shedder, now) = (Shedder::default(), MonotonicTime(1));
        let count_shed =
            |time| (0..100).filter(|_| shedder.should_shed(CLIENT, Cost(1), time)).count();
        (0..2).for_each(|_| shedder.record_refusal(CLIENT, Cost(1), now));
        assert_eq!(count_shed(now), 8);
        shedder.record_refusal(CLIENT, Cost(1), now);
        assert_eq!(count_shed(now + SHEDDING_DURATION), 0);
    }

    #[test]
    fn after_a_refusal_a_bulk_request_needs_an_answer_or_time() {
        let (shedder, cost) = (Shedder::default(), Cost::of_bytes(8_000_000));
        let is_shed_at =
            |time_ms: u64| shedder.should_shed(CLIENT, cost, MonotonicTime(time_ms * 1000));
        let [first_request, _second_request] = [(); 2].map(|()| shedder.track_request(cost));
        assert!(!is_shed_at(0));
        shedder.record_refusal(CLIENT, cost, MonotonicTime(0));
        assert_eq!([is_shed_at(200), is_shed_at(500)], [true, false]);
        drop(first_request);
        assert!(!is_shed_at(200));
    }

    #[test]
    fn retries_follow_successes_and_time() {
        let (budget, now) = (RetryBudget::default(), MonotonicTime(1));
        let count_retries =
            |time| (0..1000).filter(|_| budget.try_spend(Cost::of_gets(1), time)).count();
        assert_eq!(count_retries(now), 64);
        (0..100).for_each(|_| budget.record_success(now));
        assert_eq!(count_retries(now), 10);
        assert_eq!(count_retries(now + Duration::from_secs(1)), 20);
    }

    #[test]
    fn large_requests_use_the_budget_by_their_size() {
        let (budget, cost) = (RetryBudget::default(), Cost::of_bytes(8_000_000));
        assert_eq!((0..100).filter(|_| budget.try_spend(cost, MonotonicTime(1))).count(), 3);
    }
}
