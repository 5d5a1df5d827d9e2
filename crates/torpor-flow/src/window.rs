//! Bounds the cost of the work in progress, and shares it evenly among the clients that wait.
//!
//! New work starts only when earlier work ends. So the window follows whatever is slowest on the
//! work's path, on this node or another, without measuring it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_proto::MonotonicTime;
use torpor_proto::request::ClientId;
use torpor_proto::service_class::Priority;

use crate::{Cost, WaitTotal, WorkClass};

/// Beside a client that waits too, one of the next higher priority gets this many times as much.
const PRIORITY_RATIO: u64 = 8;

/// What a waiter needs of its window.
#[derive(Clone, Copy, Default)]
pub struct Demand {
    pub cost: Cost,
    /// It counts against the window and the client's turn, but takes no space in the queue.
    pub response_cost: Cost,
    pub priority: Priority,
}

/// Counts against its window until it is dropped.
pub struct Permit {
    admitted_cost: Arc<AtomicU64>,
    cost: Cost,
}

impl Permit {
    pub fn get_cost(&self) -> Cost {
        self.cost
    }

    pub fn add_cost(&mut self, cost: Cost) {
        self.admitted_cost.fetch_add(cost.0, Relaxed);
        self.cost.0 += cost.0;
    }

    /// Moves `cost` to a permit of its own.
    pub fn split_off(&mut self, cost: Cost) -> Self {
        self.cost.0 -= cost.0;
        Self { admitted_cost: Arc::clone(&self.admitted_cost), cost }
    }

    pub fn release_cost(&mut self, cost: Cost) {
        self.cost.0 -= cost.0;
        self.admitted_cost.fetch_sub(cost.0, Relaxed);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.admitted_cost.fetch_sub(self.cost.0, Relaxed);
    }
}

pub enum Admission<T> {
    Granted(T, Permit),
    Expired(T),
}

struct Waiter<T> {
    item: T,
    /// Includes that of the response.
    cost: Cost,
    request_cost: Cost,
    /// The virtual time that its turn takes.
    weighted_cost: u64,
    enqueue_time: MonotonicTime,
    expiry: MonotonicTime,
}

struct ClientQueue<T> {
    /// Not empty.
    waiters: VecDeque<Waiter<T>>,
    queued_cost: u64,
    /// Each period lasts half of `max_wait`.
    period_end: MonotonicTime,
    /// The waiters that were admitted in this period and the two before. `usize::MAX` means unknown.
    departure_counts: [usize; 3],
}

impl<T> ClientQueue<T> {
    /// Returns whether a new waiter would wait longer than `period`. The age of the first waiter
    /// shows that a period late, when a client at twice the capacity has already queued two.
    fn check_long_wait(&mut self, period: Duration, now: MonotonicTime) -> bool {
        if now >= self.period_end {
            let [current_count, previous_count, _] = self.departure_counts;
            self.departure_counts = [0, current_count, previous_count];
            self.period_end = now + period;
        }
        self.departure_counts.iter().all(|count| self.waiters.len() > *count)
    }
}

pub struct Window<T> {
    size: Cost,
    max_queued_cost: Cost,
    max_wait: Duration,
    admitted_cost: Arc<AtomicU64>,
    queued_cost: u64,
    queues: FxHashMap<ClientId, ClientQueue<T>>,
    /// Fair queueing: each client, by the virtual time at which its first waiter would finish.
    schedule: BTreeSet<(u64, ClientId)>,
    virtual_time: u64,
    /// Since the last [`Self::take_waits`].
    waits: WaitTotal,
}

impl<T> Window<T> {
    pub fn new(size: Cost, max_queued_cost: Cost, max_wait: Duration) -> Self {
        let (admitted_cost, queues, schedule) = Default::default();
        Self {
            size,
            max_queued_cost,
            max_wait,
            admitted_cost,
            queued_cost: 0,
            queues,
            schedule,
            virtual_time: 0,
            waits: WaitTotal::default(),
        }
    }

    /// Work that is already admitted continues.
    pub fn set_size(&mut self, size: Cost) {
        self.size = size;
    }

    pub fn has_waiters(&self) -> bool {
        !self.schedule.is_empty()
    }

    /// The last request may exceed the size, so one of any cost is admitted in its turn.
    pub fn has_room(&self) -> bool {
        self.admitted_cost.load(Relaxed) < self.size.0
    }

    /// Only [`Self::take_over_permit`] can exceed the size by more than one request.
    pub fn is_below_twice_its_size(&self) -> bool {
        self.admitted_cost.load(Relaxed) < 2 * self.size.0
    }

    pub fn create_permit(&self, cost: Cost) -> Permit {
        self.admitted_cost.fetch_add(cost.0, Relaxed);
        Permit { admitted_cost: Arc::clone(&self.admitted_cost), cost }
    }

    /// Makes `permit` count against this window instead of its own.
    pub fn take_over_permit(&self, permit: &mut Permit) {
        *permit = self.create_permit(permit.cost);
    }

    pub fn has_permit(&self, permit: &Permit) -> bool {
        Arc::ptr_eq(&self.admitted_cost, &permit.admitted_cost)
    }

    pub fn try_admit(&mut self, cost: Cost) -> Option<Permit> {
        (self.has_room() && !self.has_waiters()).then(|| {
            self.record_immediate_start();
            self.create_permit(cost)
        })
    }

    /// Counts work that its caller has admitted at once.
    #[inline]
    pub fn record_immediate_start(&mut self) {
        self.waits.record_waits(1, Duration::ZERO);
    }

    /// Returns the waits of the work that has been admitted or has expired since the last call.
    pub fn take_waits(&mut self) -> WaitTotal {
        std::mem::take(&mut self.waits)
    }

    /// Makes `item` wait until `deadline` at the latest. Returns it if `client` already has more than
    /// its share waiting.
    pub fn enqueue(
        &mut self,
        item: T,
        client: ClientId,
        cost: Cost,
        deadline: MonotonicTime,
        now: MonotonicTime,
    ) -> Result<(), T> {
        self.enqueue_demand(item, client, Demand { cost, ..Demand::default() }, deadline, now)
    }

    pub fn enqueue_demand(
        &mut self,
        item: T,
        client: ClientId,
        Demand { cost, response_cost, priority }: Demand,
        deadline: MonotonicTime,
        now: MonotonicTime,
    ) -> Result<(), T> {
        let total_cost = Cost(cost.0 + response_cost.0);
        let weighted_cost =
            total_cost.0 * PRIORITY_RATIO.pow(Priority::High as u32 - priority as u32);
        // A short scan shares the window of the long ones, but not their wait limit.
        let max_wait = match total_cost.is_bulk() {
            true => self.max_wait,
            false => self.max_wait.min(WorkClass::Read.get_max_wait()),
        };
        let (queue, period) = (self.queues.get(&client), max_wait / 2);
        let share = self.max_queued_cost.0 / (self.queues.len() as u64 + 1);
        let is_full = self.has_waiters()
            && self.queued_cost + cost.0 > self.max_queued_cost.0
            && queue.map_or(0, |queue| queue.queued_cost) + cost.0 > share;
        if is_full || self.queues.get_mut(&client).is_some_and(|it| it.check_long_wait(period, now))
        {
            return Err(item);
        }
        let queue = self.queues.entry(client).or_insert_with(|| {
            self.schedule.insert((self.virtual_time + weighted_cost, client));
            ClientQueue {
                waiters: VecDeque::new(),
                queued_cost: 0,
                period_end: now + period,
                departure_counts: [0, 0, usize::MAX],
            }
        });
        let expiry = deadline.min(now + max_wait);
        queue.waiters.push_back(Waiter {
            item,
            cost: total_cost,
            request_cost: cost,
            weighted_cost,
            enqueue_time: now,
            expiry,
        });
        queue.queued_cost += cost.0;
        self.queued_cost += cost.0;
        Ok(())
    }

    /// Returns the next waiter if the window has room for it.
    pub fn poll_waiter(&mut self, now: MonotonicTime) -> Option<Admission<T>> {
        let &(finish_time, client) = self.schedule.first().filter(|_| self.has_room())?;
        let waiter = self.pop_waiter(finish_time, client, now);
        if waiter.expiry <= now {
            return Some(Admission::Expired(waiter.item));
        }
        self.virtual_time = self.virtual_time.max(finish_time);
        Some(Admission::Granted(waiter.item, self.create_permit(waiter.cost)))
    }

    /// Removes the expired waiters at the head of each client's queue, whether there is room or not.
    pub fn take_expired(&mut self, now: MonotonicTime) -> Vec<T> {
        let mut items = Vec::new();
        for (mut finish_time, client) in Vec::from_iter(self.schedule.iter().copied()) {
            while self.queues.get(&client).is_some_and(|queue| queue.waiters[0].expiry <= now) {
                let waiter = self.pop_waiter(finish_time, client, now);
                let next_cost =
                    self.queues.get(&client).map_or(0, |queue| queue.waiters[0].weighted_cost);
                finish_time = finish_time - waiter.weighted_cost + next_cost;
                items.push(waiter.item);
            }
        }
        items
    }

    /// An expired waiter does not use up its client's turn.
    fn pop_waiter(&mut self, finish_time: u64, client: ClientId, now: MonotonicTime) -> Waiter<T> {
        self.schedule.remove(&(finish_time, client));
        let queue = self.queues.get_mut(&client).expect("a scheduled client has a queue");
        let waiter = queue.waiters.pop_front().expect("a queue is not empty");
        self.waits.record_waits(1, now - waiter.enqueue_time);
        queue.departure_counts[0] += usize::from(waiter.expiry > now);
        queue.queued_cost -= waiter.request_cost.0;
        self.queued_cost -= waiter.request_cost.0;
        let start_time = finish_time - if waiter.expiry <= now { waiter.weighted_cost } else { 0 };
        match queue.waiters.front() {
            Some(next) => _ = self.schedule.insert((start_time + next.weighted_cost, client)),
            None => _ = self.queues.remove(&client),
        }
        waiter
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_WAIT: Duration = Duration::from_millis(500);
    const NO_DEADLINE: MonotonicTime = MonotonicTime(u64::MAX);

    /// Each client offers `(request count, cost)` in every millisecond, to a server that completes a
    /// cost of 1,000 in that time. Returns each client's served cost per millisecond.
    fn measure_shares<const N: usize>(offers: [(u32, u64); N]) -> [u64; N] {
        let mut window = Window::new(Cost(5000), Cost(1_000_000), MAX_WAIT);
        let (mut served, mut in_progress, mut capacity) = ([0; N], VecDeque::<Permit>::new(), 0);
        for now in (0..10_000).map(|time_ms| MonotonicTime(time_ms * 1000)) {
            for (index, &(count, cost)) in offers.iter().enumerate() {
                for _ in 0..count {
                    _ = window.enqueue(
                        (index, now),
                        ClientId(index as u64),
                        Cost(cost),
                        NO_DEADLINE,
                        now,
                    );
                }
            }
            window.take_expired(now);
            while let Some(Admission::Granted((index, arrival_time), permit)) =
                window.poll_waiter(now)
            {
                assert!(now - arrival_time < MAX_WAIT);
                served[index] += permit.cost.0;
                in_progress.push_back(permit);
            }
            capacity += 1000;
            while let Some(permit) = in_progress.pop_front_if(|permit| permit.cost.0 <= capacity) {
                capacity -= permit.cost.0;
            }
            assert!(window.queued_cost < 2_000_000);
        }
        served.map(|cost| (cost + 50_000) / 100_000 * 10)
    }

    #[test]
    fn modest_client_is_served_in_full_and_greedy_ones_share_the_rest_by_cost() {
        assert_eq!(measure_shares([(4, 50), (100, 25), (1, 2000)]), [200, 400, 400]);
        assert_eq!(measure_shares([(400, 25)]), [1000]);
    }

    #[test]
    fn client_at_twice_the_capacity_waits_half_the_limit() {
        let mut window = Window::new(Cost(1), Cost(1_000_000), MAX_WAIT);
        for now in (0..5000).map(|time_ms| MonotonicTime(time_ms * 1000)) {
            for _ in 0..2 {
                _ = window.enqueue(now, ClientId(1), Cost(1), NO_DEADLINE, now);
            }
            let wait = match window.poll_waiter(now) {
                Some(Admission::Granted(arrival_time, _)) => now - arrival_time,
                _ => Duration::MAX,
            };
            // The lower bound shows that the queue never drains, which would leave the store idle.
            let expected = MAX_WAIT * 4 / 10..MAX_WAIT * 6 / 10;
            assert!(expected.contains(&wait) || now.0 < 1_500_000, "{wait:?} at {now:?}");
        }
    }

    #[test]
    fn small_reads_precede_a_read_with_a_large_response() {
        let (mut window, now) = (Window::new(Cost(10), Cost(100), MAX_WAIT), MonotonicTime(0));
        for (client, response_cost) in [(1, 1000), (2, 0), (2, 0), (1, 1000)] {
            let demand =
                Demand { cost: Cost(1), response_cost: Cost(response_cost), ..Demand::default() };
            window.enqueue_demand(client, ClientId(client), demand, NO_DEADLINE, now).unwrap();
        }
        for expected in [2, 2, 1, 1] {
            assert!(
                matches!(window.poll_waiter(now), Some(Admission::Granted(it, _)) if it == expected)
            );
        }
    }

    #[test]
    fn low_priority_gets_one_turn_for_eight_and_then_all() {
        let (mut window, now) = (Window::new(Cost(10), Cost(100), MAX_WAIT), MonotonicTime(0));
        for priority in [[Priority::Normal; 16], [Priority::Low; 16]].concat() {
            let demand = Demand { cost: Cost(1), priority, ..Demand::default() };
            window
                .enqueue_demand(priority, ClientId(priority as u64), demand, NO_DEADLINE, now)
                .unwrap();
        }
        let is_low = std::iter::from_fn(|| {
            window.poll_waiter(now).map(|it| matches!(it, Admission::Granted(Priority::Low, _)))
        });
        let is_low = Vec::from_iter(is_low);
        assert_eq!(
            [&is_low[..18], &is_low[18..]].map(|part| part.iter().filter(|it| **it).count()),
            [2, 14]
        );
    }

    #[test]
    fn waiter_expires_at_its_deadline_and_an_oversized_one_runs_alone() {
        let (mut window, now) = (Window::new(Cost(10), Cost(100), MAX_WAIT), MonotonicTime(0));
        let permit = window.try_admit(Cost(1000)).unwrap();
        assert!(window.try_admit(Cost(1)).is_none());
        assert_eq!(window.enqueue("early", ClientId(1), Cost(1000), MonotonicTime(5), now), Ok(()));
        assert_eq!(
            window.enqueue("large", ClientId(2), Cost(1000), NO_DEADLINE, now),
            Err("large")
        );
        assert_eq!(window.enqueue("small", ClientId(2), Cost(1), NO_DEADLINE, now), Ok(()));
        assert!(window.poll_waiter(now).is_none());
        assert_eq!(window.take_expired(MonotonicTime(5)), ["early"]);
        drop(permit);
        assert!(matches!(window.poll_waiter(now), Some(Admission::Granted("small", _))));
        assert!(!window.has_waiters());
    }
}
