//! A tree of limits, in which each budget has a reserved minimum.
//!
//! A budget claims from its parent what it uses, but at least its minimum and at most its limit. So no
//! budget can take another's minimum, not even by charging existing buffers above its own limit.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::MemoryAccount;

pub struct MemoryBudget {
    parent: Option<Arc<MemoryBudget>>,
    min_bytes: usize,
    limit_bytes: usize,
    /// Its holders can be evicted for a shortage of its parent, and not only for its own.
    is_liable: bool,
    /// The charges of its accounts, and the claims of its children. A release on one thread can overtake its
    /// charge on another, so a parent's can briefly wrap.
    used_bytes: AtomicUsize,
    /// Counts the refusals that only the holdings of others within this budget have caused.
    starvation_count: AtomicUsize,
}

impl MemoryBudget {
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        Self::with_parent(None, 0, limit_bytes).into()
    }

    fn with_parent(parent: Option<Arc<Self>>, min_bytes: usize, limit_bytes: usize) -> Self {
        let (used_bytes, starvation_count) = Default::default();
        Self { parent, min_bytes, limit_bytes, is_liable: true, used_bytes, starvation_count }
    }

    /// Reserves `min_bytes` for as long as this budget exists.
    pub fn create_child(self: &Arc<Self>, min_bytes: usize, limit_bytes: usize) -> Arc<Self> {
        self.reserve_child(min_bytes, limit_bytes).into()
    }

    /// Is [`Self::create_child`] for holders that shrink by themselves under pressure. Only a shortage within
    /// `limit_bytes` evicts them.
    pub fn create_shrinking_child(
        self: &Arc<Self>,
        min_bytes: usize,
        limit_bytes: usize,
    ) -> Arc<Self> {
        Self { is_liable: false, ..self.reserve_child(min_bytes, limit_bytes) }.into()
    }

    fn reserve_child(self: &Arc<Self>, min_bytes: usize, limit_bytes: usize) -> Self {
        let (limit_bytes, free_bytes) =
            (limit_bytes.min(self.limit_bytes), self.count_free_bytes());
        assert!(
            min_bytes <= limit_bytes.min(free_bytes),
            "min_bytes {min_bytes} exceeds limit_bytes {limit_bytes} or free_bytes {free_bytes}"
        );
        self.add_bytes(min_bytes);
        Self::with_parent(Some(self.clone()), min_bytes, limit_bytes)
    }

    pub fn open_account(self: &Arc<Self>) -> Arc<MemoryAccount> {
        MemoryAccount::new(self.clone(), None, false)
    }

    pub fn get_limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub fn get_used_bytes(&self) -> usize {
        Self::clamp_wrapped(self.used_bytes.load(Relaxed))
    }

    /// Returns the limit that the other budgets currently leave to this one.
    pub fn compute_available_bytes(&self) -> usize {
        (self.get_used_bytes() + self.count_free_bytes()).min(self.limit_bytes)
    }

    pub fn count_free_bytes(&self) -> usize {
        let used_bytes = self.get_used_bytes();
        let free_bytes = self.limit_bytes.saturating_sub(used_bytes);
        let reserved_bytes = self.min_bytes.saturating_sub(used_bytes);
        self.parent
            .as_ref()
            .map_or(free_bytes, |it| free_bytes.min(reserved_bytes + it.count_free_bytes()))
    }

    fn clamp_wrapped(used_bytes: usize) -> usize {
        (used_bytes as isize).max(0) as usize
    }

    fn compute_claim(&self, used_bytes: usize) -> usize {
        Self::clamp_wrapped(used_bytes).clamp(self.min_bytes, self.limit_bytes)
    }

    pub(super) fn add_bytes(&self, bytes: usize) {
        let old_bytes = self.used_bytes.fetch_add(bytes, Relaxed);
        let growth =
            self.compute_claim(old_bytes.wrapping_add(bytes)) - self.compute_claim(old_bytes);
        if let Some(parent) = self.parent.as_ref().filter(|_| growth > 0) {
            parent.add_bytes(growth);
        }
    }

    pub(super) fn remove_bytes(&self, bytes: usize) {
        let old_bytes = self.used_bytes.fetch_sub(bytes, Relaxed);
        let decline =
            self.compute_claim(old_bytes) - self.compute_claim(old_bytes.wrapping_sub(bytes));
        if let Some(parent) = self.parent.as_ref().filter(|_| decline > 0) {
            parent.remove_bytes(decline);
        }
    }

    /// Notes that `bytes` were refused, at the lowest budget whose own limit they exceed.
    pub(super) fn record_starvation(&self, bytes: usize) {
        match &self.parent {
            Some(parent) if self.get_used_bytes() + bytes <= self.limit_bytes => {
                parent.record_starvation(bytes)
            }
            _ => _ = self.starvation_count.fetch_add(1, Relaxed),
        }
    }

    /// Returns its own count, and that of its ancestors.
    pub(super) fn count_starvations(&self) -> (usize, usize) {
        let parent_counts =
            self.parent.as_ref().map(|it| it.count_starvations()).unwrap_or_default();
        (self.starvation_count.load(Relaxed), parent_counts.0 + parent_counts.1)
    }

    /// Returns whether this budget's holders answer for a shortage of its parent.
    pub(super) fn holds_much_of_parent(&self) -> bool {
        self.is_liable
            && self
                .parent
                .as_ref()
                .is_some_and(|it| self.compute_claim(self.get_used_bytes()) > it.limit_bytes / 3)
    }

    pub(super) fn is_nearly_full(&self) -> bool {
        self.get_used_bytes() >= self.limit_bytes - self.limit_bytes / 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn children_share_their_parent_and_keep_their_minimums() {
        let root = MemoryBudget::new(100 * MIB);
        let children = [10, 20, 0].map(|min_mib| root.create_child(min_mib * MIB, 80 * MIB));
        let count_free_mib = || children.each_ref().map(|it| it.count_free_bytes() / MIB);
        assert_eq!(count_free_mib(), [80, 80, 70]);
        let charge = children[2].open_account().create_charge(70 * MIB);
        assert_eq!(count_free_mib(), [10, 20, 0]);
        drop(charge);
        let _charge = children[0].open_account().create_charge(40 * MIB);
        assert_eq!(count_free_mib(), [40, 60, 40]);
    }

    #[test]
    fn charge_above_a_limit_takes_only_that_limit_from_the_others() {
        let root = MemoryBudget::new(100 * MIB);
        let group = root.create_child(0, 60 * MIB);
        let [first, second] = [&group, &root].map(|parent| parent.create_child(0, 80 * MIB));
        let charge = first.open_account().create_charge(500 * MIB);
        assert_eq!(second.count_free_bytes(), 40 * MIB);
        drop(charge);
        assert_eq!(root.get_used_bytes(), 0);
    }

    #[test]
    fn refusal_for_the_parent_puts_pressure_on_all_siblings_and_evicts_only_from_a_large_one() {
        let root = MemoryBudget::new(100 * MIB);
        let [large, small, other] = [(); 3].map(|()| root.create_child(0, 80 * MIB).open_account());
        let _charges = [large.create_charge(40 * MIB), small.create_charge(10 * MIB)];
        let (is_scarce, has_pressure) =
            ([&large, &small].map(|it| it.watch_scarcity()), small.watch_pressure());
        other.check_capacity(90 * MIB).unwrap_err();
        assert_eq!([is_scarce[0](), is_scarce[1](), has_pressure()], [false; 3]);
        other.check_capacity(70 * MIB).unwrap_err();
        assert_eq!([is_scarce[0](), is_scarce[1](), has_pressure()], [true, false, true]);
    }
}
