//! Bounds the memory that a node holds for its clients' requests and responses.
//!
//! A connection may hold at most as much as is still free. So one connection takes at most half of
//! the limit, and N greedy ones leave 1/(N+1) of it to the others. A check and its charge are not
//! atomic: each thread can exceed the limit by one charge.

mod budget;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};

use torpor_proto::Error;
use torpor_proto::read::ReadResponse;

pub use self::budget::MemoryBudget;

/// Every connection may hold this much, so small calls pass whatever the others hold.
const GUARANTEED_BYTES: usize = 128 << 10;

/// The fixed charge of a call covers a response of this size.
const MAX_SMALL_RESPONSE_BYTES: usize = 2 << 10;

/// Returns the memory of the rows in `response`, or `None` if it is too small to be counted.
pub fn measure_response(response: &ReadResponse) -> Option<usize> {
    let row_sizes =
        response.rows.iter().map(|row| size_of_val(row) + row.key.len() + row.value.len());
    Some(row_sizes.sum()).filter(|bytes| *bytes > MAX_SMALL_RESPONSE_BYTES)
}

/// The share of one connection.
pub struct MemoryAccount {
    budget: Arc<MemoryBudget>,
    used_bytes: AtomicUsize,
    has_released: AtomicBool,
    /// Set for the share of one stream, whose bytes its connection holds too.
    parent: Option<Arc<MemoryAccount>>,
    /// The rest of the connection counts only toward the guarantee.
    is_independent: bool,
}

/// The share of one call or buffer, until it is dropped.
pub struct MemoryCharge {
    account: Arc<MemoryAccount>,
    bytes: AtomicUsize,
    /// The part of `bytes` that is reserved and not yet used.
    reserved_bytes: AtomicUsize,
}

/// One connection's reference to a buffer that others can hold too, until it is dropped.
pub struct SharedCharge {
    account: Arc<MemoryAccount>,
    budget_charge: Arc<MemoryCharge>,
}

impl MemoryAccount {
    fn new(
        budget: Arc<MemoryBudget>,
        parent: Option<Arc<Self>>,
        is_independent: bool,
    ) -> Arc<Self> {
        let (used_bytes, has_released) = (0.into(), true.into());
        Arc::new(Self { budget, used_bytes, has_released, parent, is_independent })
    }

    /// For a stream, the rest of its connection counts only half. So one that has taken all that it
    /// can get leaves the others room, and together they take at most two thirds of the limit.
    pub fn open_stream_account(self: &Arc<Self>) -> Arc<Self> {
        Self::new(self.budget.clone(), Some(self.clone()), false)
    }

    /// Such a stream may hold as much as is free, like a connection, but has no guarantee of its own.
    pub fn open_independent_stream_account(self: &Arc<Self>) -> Arc<Self> {
        Self::new(self.budget.clone(), Some(self.clone()), true)
    }

    pub fn count_free_bytes(&self) -> usize {
        self.budget.count_free_bytes()
    }

    /// Charges `bytes` that already exist, also above the limit.
    pub fn create_charge(self: &Arc<Self>, bytes: usize) -> MemoryCharge {
        let charge =
            MemoryCharge { account: self.clone(), bytes: 0.into(), reserved_bytes: 0.into() };
        charge.add_bytes(bytes);
        charge
    }

    /// Charges an existing buffer of `bytes` to this connection, but to the budget only once for all its
    /// holders. They pass the same `budget_charge`, which is initially empty.
    pub fn create_shared_charge(
        self: &Arc<Self>,
        bytes: usize,
        budget_charge: &mut Weak<MemoryCharge>,
    ) -> SharedCharge {
        let charge = (budget_charge.upgrade())
            .unwrap_or_else(|| self.budget.open_account().create_charge(bytes).into());
        *budget_charge = Arc::downgrade(&charge);
        self.add_held_bytes(charge.get_bytes());
        SharedCharge { account: self.clone(), budget_charge: charge }
    }

    fn add_held_bytes(&self, bytes: usize) {
        self.used_bytes.fetch_add(bytes, Relaxed);
        if let Some(parent) = &self.parent {
            parent.used_bytes.fetch_add(bytes, Relaxed);
        }
    }

    fn release_held_bytes(&self, bytes: usize) {
        self.used_bytes.fetch_sub(bytes, Relaxed);
        self.record_progress();
        if let Some(parent) = &self.parent {
            parent.used_bytes.fetch_sub(bytes, Relaxed);
            parent.record_progress();
        }
    }

    /// Gives `Overloaded` unless the connection may hold `bytes` more.
    pub fn check_capacity(&self, bytes: usize) -> Result<(), Error> {
        self.check_growth(0, bytes)
    }

    /// A call's own `held_bytes` count only once, so the calls that are nearest to their end survive.
    fn check_growth(&self, held_bytes: usize, bytes: usize) -> Result<(), Error> {
        let own_bytes = self.used_bytes.load(Relaxed);
        let connection_bytes =
            self.parent.as_ref().map_or(own_bytes, |it| it.used_bytes.load(Relaxed));
        let weighted_bytes = own_bytes.midpoint(connection_bytes);
        let own_bytes = if self.is_independent { own_bytes } else { weighted_bytes };
        let needed_bytes = own_bytes.saturating_sub(held_bytes) + bytes;
        if weighted_bytes + bytes <= GUARANTEED_BYTES || needed_bytes <= self.count_free_bytes() {
            return Ok(());
        }
        if own_bytes.saturating_sub(held_bytes) <= GUARANTEED_BYTES {
            self.budget.record_starvation(needed_bytes);
        }
        let (total_bytes, limit_bytes) =
            (self.budget.get_used_bytes(), self.budget.compute_available_bytes());
        Err(Error::Overloaded(format!(
            "requests and responses hold {total_bytes} of the store's {limit_bytes} bytes for them, \
             {connection_bytes} on this connection; send fewer at once, or raise --memory"
        )))
    }

    pub fn exceeds_guarantee(&self) -> bool {
        self.used_bytes.load(Relaxed) > GUARANTEED_BYTES
    }

    /// Returns a predicate that holds if the budget is nearly used up, or if since now it has been too full for
    /// some connection's only large call. A call in another budget counts if this one holds much of the total.
    pub fn watch_scarcity(&self) -> impl Fn() -> bool {
        let (budget, initial_counts) = (&self.budget, self.budget.count_starvations());
        move || {
            let (own_count, shared_count) = budget.count_starvations();
            budget.is_nearly_full()
                || own_count != initial_counts.0
                || shared_count != initial_counts.1 && budget.holds_much_of_parent()
        }
    }

    /// Is [`Self::watch_scarcity`] for memory whose release ends no call, so any shortage counts.
    pub fn watch_pressure(&self) -> impl Fn() -> bool {
        let (budget, initial_counts) = (&self.budget, self.budget.count_starvations());
        move || {
            budget.count_free_bytes() <= budget.compute_available_bytes() / 4
                || budget.count_starvations() != initial_counts
        }
    }

    /// Records that a part of a charged message has been transferred.
    pub fn record_progress(&self) {
        self.has_released.store(true, Relaxed);
    }

    /// Returns whether the budget is nearly used up, and this connection holds more than its
    /// guaranteed share and has neither released nor transferred anything since the previous call.
    pub fn poll_stall(&self) -> bool {
        let is_small = !self.exceeds_guarantee();
        !self.has_released.swap(is_small, Relaxed) && !is_small && self.budget.is_nearly_full()
    }
}

impl MemoryCharge {
    /// Follows a buffer whose size changes all the time, in steps, so that a small one writes no shared counter.
    pub fn follow_size(&mut self, bytes: usize) {
        let bytes = bytes / GUARANTEED_BYTES * GUARANTEED_BYTES;
        if bytes != *self.bytes.get_mut() {
            *self = self.account.create_charge(bytes);
        }
    }

    pub fn get_bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// Charges `bytes` ahead of the calls of [`Self::try_add_bytes`] that use them.
    pub fn try_reserve_bytes(&self, bytes: usize) -> Result<(), Error> {
        self.try_add_bytes(bytes).map(|()| _ = self.reserved_bytes.fetch_add(bytes, Relaxed))
    }

    pub fn try_add_bytes(&self, bytes: usize) -> Result<(), Error> {
        if self.reserved_bytes.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(bytes)).is_ok() {
            return Ok(());
        }
        self.account.check_growth(self.bytes.load(Relaxed), bytes).map(|()| self.add_bytes(bytes))
    }

    /// Makes the charge at least `total_bytes`.
    pub fn try_raise_bytes(&self, total_bytes: usize) -> Result<(), Error> {
        let held_bytes = self.bytes.load(Relaxed);
        let Some(bytes @ 1..) = total_bytes.checked_sub(held_bytes) else { return Ok(()) };
        self.account.check_growth(held_bytes, bytes).map(|()| self.add_bytes(bytes))
    }

    /// Charges `bytes` that already exist, also above the limit.
    pub fn add_bytes(&self, bytes: usize) {
        self.bytes.fetch_add(bytes, Relaxed);
        self.account.budget.add_bytes(bytes);
        self.account.add_held_bytes(bytes);
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        let bytes = *self.bytes.get_mut();
        self.account.budget.remove_bytes(bytes);
        self.account.release_held_bytes(bytes);
    }
}

impl Drop for SharedCharge {
    fn drop(&mut self) {
        self.account.release_held_bytes(self.budget_charge.get_bytes());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn fill_account(account: &Arc<MemoryAccount>) -> Vec<MemoryCharge> {
        let try_charge = || account.check_capacity(MIB).ok().map(|()| account.create_charge(MIB));
        std::iter::from_fn(try_charge).collect()
    }

    #[test]
    fn each_greedy_connection_gets_half_of_the_free_memory() {
        let budget = MemoryBudget::new(64 * MIB);
        let charges = [(); 3].map(|()| fill_account(&budget.open_account()));
        assert_eq!(charges.each_ref().map(Vec::len), [32, 16, 8]);
        drop(charges);
        assert_eq!(budget.get_used_bytes(), 0);
    }

    #[test]
    fn greedy_stream_leaves_room_to_the_others_of_its_connection() {
        let connection = MemoryBudget::new(64 * MIB).open_account();
        let charges = [(); 3].map(|()| fill_account(&connection.open_stream_account()));
        assert_eq!(charges.each_ref().map(Vec::len), [32, 8, 2]);
        drop(charges);
        assert!(!connection.exceeds_guarantee());
    }

    #[test]
    fn independent_streams_share_only_the_guarantee_of_their_connection() {
        let connection = MemoryBudget::new(64 * MIB).open_account();
        let charges = [(); 3].map(|()| fill_account(&connection.open_independent_stream_account()));
        assert_eq!(charges.each_ref().map(Vec::len), [32, 16, 8]);
        let _last_charge = connection.create_charge(8 * MIB);
        connection.open_independent_stream_account().check_capacity(1).unwrap_err();
        let other_connection = connection.budget.open_account();
        other_connection.open_independent_stream_account().check_capacity(1).unwrap();
    }

    #[test]
    fn one_call_can_take_the_whole_limit_and_small_calls_still_pass() {
        let budget = MemoryBudget::new(64 * MIB);
        let charge = budget.open_account().create_charge(0);
        assert_eq!((0..100).filter(|_| charge.try_add_bytes(MIB).is_ok()).count(), 64);
        assert_eq!(budget.open_account().check_capacity(GUARANTEED_BYTES), Ok(()));
        assert!(matches!(budget.open_account().check_capacity(MIB), Err(Error::Overloaded(_))));
    }

    #[test]
    fn reserved_bytes_stay_available_when_the_budget_is_used_up() {
        let account = MemoryBudget::new(64 * MIB).open_account();
        let charge = account.create_charge(0);
        charge.try_reserve_bytes(3 * MIB).unwrap();
        let _other_charge = account.create_charge(64 * MIB);
        assert_eq!((0..100).filter(|_| charge.try_add_bytes(MIB).is_ok()).count(), 3);
    }

    #[test]
    fn connection_is_stalled_only_without_a_release_while_memory_is_scarce() {
        let account = MemoryBudget::new(64 * MIB).open_account();
        let mut charges = fill_account(&account);
        assert_eq!([account.poll_stall(), account.poll_stall()], [false, false]);
        charges[0] = account.create_charge(30 * MIB);
        assert_eq!([account.poll_stall(), account.poll_stall()], [false, true]);
        account.record_progress();
        assert_eq!([account.poll_stall(), account.poll_stall()], [false, true]);
    }

    #[test]
    fn half_full_budget_is_scarce_only_for_the_sole_call_of_another_connection() {
        let budget = MemoryBudget::new(64 * MIB);
        let account = budget.open_account();
        let is_scarce = account.watch_scarcity();
        let _charges = fill_account(&account);
        assert!(!is_scarce());
        budget.open_account().check_capacity(40 * MIB).unwrap_err();
        assert!(is_scarce());
    }
}
