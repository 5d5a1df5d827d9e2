//! Charges a node's buffers to one hierarchy: `--memory`, its classes, their accounts and their charges.
//!
//! Each [class](MemoryClass) has a guaranteed share, and up to its maximum it can borrow what no other class
//! uses or is guaranteed. Its bytes are either charged to [accounts](MemoryAccount), which refuse what does
//! not fit, or bounded by their owner and [reported](MemoryHierarchy::report_usage). A check and its charge
//! are not atomic: each thread can exceed a limit by one charge.

mod account;
mod class;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicIsize, AtomicUsize};

use strum::{EnumCount, IntoEnumIterator};

pub use self::account::{MemoryAccount, MemoryCharge, measure_response};
pub use self::class::{MemoryClass, MemoryShare};

pub struct MemoryHierarchy {
    total_bytes: usize,
    shares: [MemoryShare; MemoryClass::COUNT],
    /// Signed, because concurrent updates of one account can arrive in any order.
    used_bytes: [AtomicIsize; MemoryClass::COUNT],
    /// Count the refusals that only the holdings of other accounts have caused.
    starvation_counts: [AtomicUsize; MemoryClass::COUNT],
    /// The same for those that other classes have caused.
    shared_starvation_count: AtomicUsize,
}

impl MemoryHierarchy {
    pub fn new(memory_bytes: usize) -> Arc<Self> {
        let total_bytes = class::compute_total_bytes(memory_bytes);
        Self::from_shares(total_bytes, |class| class.compute_share(memory_bytes))
    }

    /// Returns a hierarchy without guarantees, whose classes together can hold `total_bytes`.
    pub fn with_total_bytes(total_bytes: usize) -> Arc<Self> {
        let share = MemoryShare { guaranteed_bytes: 0, max_bytes: total_bytes };
        Self::from_shares(total_bytes, |_| share)
    }

    fn from_shares(
        total_bytes: usize,
        get_share: impl Fn(MemoryClass) -> MemoryShare,
    ) -> Arc<Self> {
        let shares = Vec::from_iter(MemoryClass::iter().map(get_share));
        Arc::new(Self {
            total_bytes,
            shares: shares.try_into().expect("each class has a share"),
            used_bytes: Default::default(),
            starvation_counts: Default::default(),
            shared_starvation_count: 0.into(),
        })
    }

    pub fn get_share(&self, class: MemoryClass) -> MemoryShare {
        self.shares[class as usize]
    }

    pub fn get_used_bytes(&self, class: MemoryClass) -> usize {
        self.used_bytes[class as usize].load(Relaxed).max(0) as usize
    }

    /// Sets the usage of a class that has no accounts.
    pub fn report_usage(&self, class: MemoryClass, bytes: usize) {
        self.used_bytes[class as usize].store(bytes as isize, Relaxed);
    }

    /// Returns how much `class` may hold at the moment.
    pub fn compute_limit_bytes(&self, class: MemoryClass) -> usize {
        let MemoryShare { guaranteed_bytes, max_bytes } = self.get_share(class);
        if class.is_protected() {
            return max_bytes;
        }
        // Only the admission of its message frees a window, so the window must not prevent that.
        let is_competitor = |other: &MemoryClass| {
            *other != class
                && (class, *other) != (MemoryClass::StreamMessages, MemoryClass::StreamWindows)
        };
        let taken_bytes = (MemoryClass::iter().filter(is_competitor))
            .map(|other| self.get_used_bytes(other).max(self.get_share(other).guaranteed_bytes));
        self.total_bytes.saturating_sub(taken_bytes.sum()).clamp(guaranteed_bytes, max_bytes)
    }

    pub fn count_free_bytes(&self, class: MemoryClass) -> usize {
        self.compute_limit_bytes(class).saturating_sub(self.get_used_bytes(class))
    }

    fn add_used_bytes(&self, class: MemoryClass, difference: isize) {
        self.used_bytes[class as usize].fetch_add(difference, Relaxed);
    }

    /// `is_caused_by_others` says that the class's maximum would have had room.
    fn record_starvation(&self, class: MemoryClass, is_caused_by_others: bool) {
        self.starvation_counts[class as usize].fetch_add(1, Relaxed);
        self.shared_starvation_count.fetch_add(is_caused_by_others.into(), Relaxed);
    }

    /// Returns a count that rises when some account lacks memory that `class` holds.
    fn count_starvations(&self, class: MemoryClass) -> (usize, usize) {
        let own_count = self.starvation_counts[class as usize].load(Relaxed);
        (own_count, self.shared_starvation_count.load(Relaxed))
    }

    fn is_borrowing(&self, class: MemoryClass) -> bool {
        self.get_used_bytes(class) > self.get_share(class).guaranteed_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::MemoryClass::*;
    use super::*;

    const MIB: usize = 1 << 20;
    const MEMORY_SIZES: [usize; 5] = [64_000_000, 256_000_000, 512 * MIB, 2048 * MIB, 64 << 30];

    /// Takes all that `class` can get.
    fn fill_class(memory: &Arc<MemoryHierarchy>, class: MemoryClass) -> MemoryCharge {
        let charge = memory.open_account(class).create_charge(0);
        while charge.try_add_bytes(MIB).is_ok() {}
        charge
    }

    fn list_client_classes() -> impl Iterator<Item = MemoryClass> {
        MemoryClass::iter().filter(|class| !class.is_protected())
    }

    #[test]
    fn greedy_classes_stay_within_the_memory_and_leave_every_guarantee() {
        for memory_bytes in &MEMORY_SIZES[1..] {
            for first_class in list_client_classes().filter(|class| *class != StreamWindows) {
                let memory = MemoryHierarchy::new(*memory_bytes);
                let classes = [first_class].into_iter().chain(list_client_classes());
                let _charges = Vec::from_iter(classes.map(|class| fill_class(&memory, class)));
                let mut total_bytes = 0;
                for class in MemoryClass::iter() {
                    let guaranteed_bytes = memory.get_share(class).guaranteed_bytes;
                    assert!(memory.compute_limit_bytes(class) >= guaranteed_bytes, "{class:?}");
                    total_bytes += memory.get_used_bytes(class).max(guaranteed_bytes);
                }
                assert!(total_bytes + 32 * MIB <= *memory_bytes, "{first_class:?}: {total_bytes}");
            }
        }
    }

    #[test]
    fn idle_node_of_any_size_admits_the_largest_message() {
        for memory in MEMORY_SIZES.map(MemoryHierarchy::new) {
            memory.report_usage(StreamWindows, 40 * MIB);
            assert!(memory.count_free_bytes(StreamMessages) >= 70 * MIB);
            memory.report_usage(StreamWindows, 0);
            assert!(memory.count_free_bytes(Calls) >= 70 * MIB);
        }
    }

    #[test]
    fn replication_takes_what_clients_could_borrow_but_not_the_reverse() {
        let memory = MemoryHierarchy::new(256_000_000);
        let poll_bytes = memory.count_free_bytes(FeedPolls);
        let charges = Vec::from_iter(list_client_classes().map(|it| fill_class(&memory, it)));
        assert_eq!(memory.count_free_bytes(FeedPolls), poll_bytes);
        drop(charges);
        memory.report_usage(PeerLinks, 200 * MIB);
        assert_eq!(fill_class(&memory, Calls).get_bytes(), 16 * MIB);
    }

    #[test]
    fn starved_class_makes_memory_scarce_only_for_borrowers() {
        let memory = MemoryHierarchy::new(256_000_000);
        let [borrower, other] = [StreamMessages, FeedEvents].map(|it| memory.open_account(it));
        let _charges = [borrower.create_charge(50 * MIB), other.create_charge(MIB)];
        let predicates = [borrower.watch_scarcity(), other.watch_scarcity()];
        assert_eq!(predicates.each_ref().map(|is_scarce| is_scarce()), [false, false]);
        memory.open_account(Calls).check_capacity(60 * MIB).unwrap_err();
        assert_eq!(predicates.each_ref().map(|is_scarce| is_scarce()), [true, false]);
    }
}
