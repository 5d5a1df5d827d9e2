//! Shares one class of memory among connections.
//!
//! A connection may hold at most as much as is still free. So one connection takes at most half of
//! the class's limit, and N greedy ones leave 1/(N+1) of it to the others.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};

use torpor_proto::Error;
use torpor_proto::read::ReadResponse;

use super::{MemoryClass, MemoryHierarchy};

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

/// The share of one connection, call or component in a class.
pub struct MemoryAccount {
    hierarchy: Arc<MemoryHierarchy>,
    class: MemoryClass,
    kind: AccountKind,
    used_bytes: AtomicUsize,
    /// The part of the class's usage that stands for `used_bytes`.
    published_bytes: AtomicUsize,
    has_released: AtomicBool,
}

enum AccountKind {
    Connection,
    /// Its connection holds its bytes too.
    Stream(Arc<MemoryAccount>),
    /// The only account of its class, which need not leave room to others.
    Exclusive,
}

/// The share of one call or buffer, until it is dropped.
pub struct MemoryCharge {
    account: Arc<MemoryAccount>,
    bytes: AtomicUsize,
    /// The part of `bytes` that is reserved and not yet used.
    reserved_bytes: AtomicUsize,
}

impl MemoryHierarchy {
    pub fn open_account(self: &Arc<Self>, class: MemoryClass) -> Arc<MemoryAccount> {
        MemoryAccount::new(self.clone(), class, AccountKind::Connection)
    }

    /// Returns an account that can take all of its class.
    pub fn open_exclusive_account(self: &Arc<Self>, class: MemoryClass) -> Arc<MemoryAccount> {
        MemoryAccount::new(self.clone(), class, AccountKind::Exclusive)
    }
}

impl MemoryAccount {
    fn new(hierarchy: Arc<MemoryHierarchy>, class: MemoryClass, kind: AccountKind) -> Arc<Self> {
        let (used_bytes, published_bytes, has_released) = (0.into(), 0.into(), true.into());
        Arc::new(Self { hierarchy, class, kind, used_bytes, published_bytes, has_released })
    }

    /// For a stream, the rest of its connection counts only half. So one that has taken all that it
    /// can get leaves the others room, and together they take at most two thirds of the limit.
    pub fn open_stream_account(self: &Arc<Self>) -> Arc<Self> {
        Self::new(self.hierarchy.clone(), self.class, AccountKind::Stream(self.clone()))
    }

    /// Charges `bytes` that already exist, also above the limit.
    pub fn create_charge(self: &Arc<Self>, bytes: usize) -> MemoryCharge {
        self.add_used_bytes(bytes);
        MemoryCharge { account: self.clone(), bytes: bytes.into(), reserved_bytes: 0.into() }
    }

    pub fn try_create_charge(self: &Arc<Self>, bytes: usize) -> Result<MemoryCharge, Error> {
        self.check_capacity(bytes).map(|()| self.create_charge(bytes))
    }

    /// Gives `Overloaded` unless the account may hold `bytes` more.
    pub fn check_capacity(&self, bytes: usize) -> Result<(), Error> {
        self.check_growth(0, bytes)
    }

    /// A call's own `held_bytes` count only once, so the calls that are nearest to their end survive.
    fn check_growth(&self, held_bytes: usize, bytes: usize) -> Result<(), Error> {
        let Self { hierarchy, class, kind, .. } = self;
        let connection_bytes = self.get_connection_account().used_bytes.load(Relaxed);
        let own_bytes = self.used_bytes.load(Relaxed).midpoint(connection_bytes);
        if own_bytes + bytes <= GUARANTEED_BYTES {
            return Ok(());
        }
        let other_call_bytes = own_bytes.saturating_sub(held_bytes);
        let kept_bytes = if matches!(kind, AccountKind::Exclusive) { 0 } else { other_call_bytes };
        let class_bytes = hierarchy.get_used_bytes(*class);
        let (needed_bytes, share) = (kept_bytes + class_bytes + bytes, hierarchy.get_share(*class));
        if needed_bytes <= share.guaranteed_bytes {
            return Ok(());
        }
        let limit_bytes = hierarchy.compute_limit_bytes(*class);
        if needed_bytes <= limit_bytes {
            return Ok(());
        }
        if other_call_bytes <= GUARANTEED_BYTES {
            hierarchy.record_starvation(*class, needed_bytes <= share.max_bytes);
        }
        Err(Error::Overloaded(format!(
            "the store's memory for {} holds {class_bytes} of {limit_bytes} bytes, \
             {connection_bytes} on this connection; send fewer at once, or raise --memory",
            <&str>::from(class).replace('_', " ")
        )))
    }

    fn get_connection_account(&self) -> &Self {
        match &self.kind {
            AccountKind::Stream(connection) => connection,
            _ => self,
        }
    }

    fn add_used_bytes(&self, bytes: usize) {
        if bytes == 0 {
            return;
        }
        self.used_bytes.fetch_add(bytes, SeqCst);
        match &self.kind {
            AccountKind::Stream(connection) => connection.add_used_bytes(bytes),
            _ => self.publish_usage(),
        }
    }

    fn remove_used_bytes(&self, bytes: usize) {
        self.used_bytes.fetch_sub(bytes, SeqCst);
        self.record_progress();
        match &self.kind {
            AccountKind::Stream(connection) => connection.remove_used_bytes(bytes),
            _ => self.publish_usage(),
        }
    }

    /// Repeats, since another thread may have changed `used_bytes` and seen the previous `published_bytes`.
    fn publish_usage(&self) {
        loop {
            let used_bytes = self.used_bytes.load(SeqCst);
            let tolerance_bytes =
                if used_bytes == 0 { 0 } else { self.class.get_tolerance_bytes() };
            if used_bytes.abs_diff(self.published_bytes.load(SeqCst)) <= tolerance_bytes {
                return;
            }
            let previous_bytes = self.published_bytes.swap(used_bytes, SeqCst);
            self.hierarchy
                .add_used_bytes(self.class, used_bytes as isize - previous_bytes as isize);
        }
    }

    pub fn exceeds_guarantee(&self) -> bool {
        self.used_bytes.load(Relaxed) > GUARANTEED_BYTES
    }

    fn is_class_nearly_full(&self) -> bool {
        let limit_bytes = self.hierarchy.compute_limit_bytes(self.class);
        self.hierarchy.get_used_bytes(self.class) >= limit_bytes - limit_bytes / 4
    }

    /// Returns a predicate that holds if the class is nearly full, or if some connection's only large call
    /// has lacked memory since now that the class holds.
    pub fn watch_scarcity(&self) -> impl Fn() -> bool {
        let Self { hierarchy, class, .. } = self;
        let (initial_own_count, initial_shared_count) = hierarchy.count_starvations(*class);
        move || {
            let (own_count, shared_count) = hierarchy.count_starvations(*class);
            self.is_class_nearly_full()
                || own_count != initial_own_count
                || shared_count != initial_shared_count && hierarchy.is_borrowing(*class)
        }
    }

    /// Makes the class's memory scarce, also if only the account's own connection holds it.
    pub fn record_starvation(&self) {
        self.hierarchy.record_starvation(self.class, false);
    }

    /// Records that a part of a charged message has been transferred.
    pub fn record_progress(&self) {
        self.has_released.store(true, Relaxed);
    }

    /// Returns whether the class is nearly full, and this connection holds more than its
    /// guaranteed share and has neither released nor transferred anything since the previous call.
    pub fn poll_stall(&self) -> bool {
        let is_small = !self.exceeds_guarantee();
        !self.has_released.swap(is_small, Relaxed) && !is_small && self.is_class_nearly_full()
    }
}

impl MemoryCharge {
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
        self.account.add_used_bytes(bytes);
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.account.remove_used_bytes(*self.bytes.get_mut());
    }
}

#[cfg(test)]
mod tests {
    use super::MemoryClass::Calls;
    use super::*;

    const MIB: usize = 1 << 20;

    fn fill_account(account: &Arc<MemoryAccount>) -> Vec<MemoryCharge> {
        let try_charge = || account.check_capacity(MIB).ok().map(|()| account.create_charge(MIB));
        std::iter::from_fn(try_charge).collect()
    }

    #[test]
    fn each_greedy_connection_gets_half_of_the_free_memory() {
        let memory = MemoryHierarchy::with_total_bytes(64 * MIB);
        let charges = [(); 3].map(|()| fill_account(&memory.open_account(Calls)));
        assert_eq!(charges.each_ref().map(Vec::len), [32, 16, 8]);
        drop(charges);
        assert_eq!(memory.get_used_bytes(Calls), 0);
    }

    #[test]
    fn small_calls_do_not_write_the_counter_of_their_class() {
        let memory = MemoryHierarchy::with_total_bytes(64 * MIB);
        let account = memory.open_account(Calls);
        let large_charge = account.create_charge(MIB);
        let small_charges = [(); 4].map(|()| account.create_charge(16 << 10));
        assert_eq!(memory.get_used_bytes(Calls), MIB);
        drop(large_charge);
        assert_eq!(memory.get_used_bytes(Calls), 64 << 10);
        drop(small_charges);
        assert_eq!(memory.get_used_bytes(Calls), 0);
    }

    #[test]
    fn concurrent_charges_leave_no_usage() {
        let memory = MemoryHierarchy::with_total_bytes(64 * MIB);
        let account = memory.open_account(Calls);
        let charge_bytes = || (0..10_000).for_each(|it| drop(account.create_charge(it * 20)));
        std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(charge_bytes))));
        assert_eq!(memory.used_bytes[Calls as usize].load(Relaxed), 0);
    }

    #[test]
    fn greedy_stream_leaves_room_to_the_others_of_its_connection() {
        let connection = MemoryHierarchy::with_total_bytes(64 * MIB).open_account(Calls);
        let charges = [(); 3].map(|()| fill_account(&connection.open_stream_account()));
        assert_eq!(charges.each_ref().map(Vec::len), [32, 8, 2]);
        drop(charges);
        assert!(!connection.exceeds_guarantee());
    }

    #[test]
    fn one_call_can_take_the_whole_limit_and_small_calls_still_pass() {
        let memory = MemoryHierarchy::with_total_bytes(64 * MIB);
        let charge = memory.open_account(Calls).create_charge(0);
        assert_eq!((0..100).filter(|_| charge.try_add_bytes(MIB).is_ok()).count(), 64);
        assert_eq!(memory.open_account(Calls).check_capacity(GUARANTEED_BYTES), Ok(()));
        assert!(matches!(
            memory.open_account(Calls).check_capacity(MIB),
            Err(Error::Overloaded(_))
        ));
    }

    #[test]
    fn reserved_bytes_stay_available_when_the_budget_is_used_up() {
        let account = MemoryHierarchy::with_total_bytes(64 * MIB).open_account(Calls);
        let charge = account.create_charge(0);
        charge.try_reserve_bytes(3 * MIB).unwrap();
        let _other_charge = account.create_charge(64 * MIB);
        assert_eq!((0..100).filter(|_| charge.try_add_bytes(MIB).is_ok()).count(), 3);
    }

    #[test]
    fn connection_is_stalled_only_without_a_release_while_memory_is_scarce() {
        let account = MemoryHierarchy::with_total_bytes(64 * MIB).open_account(Calls);
        let mut charges = fill_account(&account);
        assert_eq!([account.poll_stall(), account.poll_stall()], [false, false]);
        charges[0] = account.create_charge(30 * MIB);
        assert_eq!([account.poll_stall(), account.poll_stall()], [false, true]);
        account.record_progress();
        assert_eq!([account.poll_stall(), account.poll_stall()], [false, true]);
    }

    #[test]
    fn half_full_budget_is_scarce_only_for_the_sole_call_of_another_connection() {
        let memory = MemoryHierarchy::with_total_bytes(64 * MIB);
        let account = memory.open_account(Calls);
        let is_scarce = account.watch_scarcity();
        let _charges = fill_account(&account);
        assert!(!is_scarce());
        memory.open_account(Calls).check_capacity(40 * MIB).unwrap_err();
        assert!(is_scarce());
    }
}
