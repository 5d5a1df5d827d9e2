//! The earliest deadlines of one region, as of the end of its leader's log.
//!
//! Invariant: a key is listed only if its newest version has that expiry, and no unlisted key is due before
//! [`Schedule::get_unlisted_ms`]. So a deletion needs no read.

use std::collections::BTreeSet;

use rustc_hash::{FxHashMap, FxHashSet};
use torpor_engine::Engine;
use torpor_proto::expiry::Expiry;
use torpor_proto::write_view::WriteView;
use torpor_proto::{Key, KeyRange, Timestamp};

use super::clock::ExpiryClock;

/// The time of a key that never expires.
pub(super) const NEVER_MS: u64 = u64::MAX;
const KEY_OVERHEAD_BYTES: usize = 160;
/// A proposed deletion that has not been appended by then is proposed again.
const RETRY_INTERVAL_MS: u64 = 500;

#[derive(Clone, Copy, Debug)]
pub(super) struct Deadline {
    due_ms: u64,
    pub expiry: Expiry,
    /// That of the version, so that its deletion reaches the same shard of a feed.
    pub partition_hash: u32,
    is_proposed: bool,
}

#[derive(Debug)]
struct RunningScan {
    /// The horizon before the scan.
    horizon_ms: u64,
    written_keys: FxHashSet<Key>,
}

#[derive(Debug)]
pub(crate) struct Schedule {
    deadlines: FxHashMap<Key, Deadline>,
    order: BTreeSet<(u64, Key)>,
    byte_count: usize,
    /// The listed keys whose deletion is in progress.
    proposed_count: usize,
    /// The keys that are due from then on may be missing.
    horizon_ms: u64,
    scan: Option<Box<RunningScan>>,
    last_scan_ms: u64,
}

impl Schedule {
    pub(super) fn new(horizon_ms: u64) -> Self {
        Self {
            deadlines: FxHashMap::default(),
            order: BTreeSet::new(),
            byte_count: 0,
            proposed_count: 0,
            horizon_ms,
            scan: None,
            last_scan_ms: 0,
        }
    }

    /// Lists the earliest keys of `range`. It blocks.
    pub(super) fn read_range(
        engine: &dyn Engine,
        range: &KeyRange,
        clock: &ExpiryClock,
        max_bytes: usize,
    ) -> Self {
        let mut schedule = Self::new(NEVER_MS);
        engine.scan_snapshot(range, Timestamp::MAX, false, &mut |key, version, partition_hash| {
            if let Some(expiry) = version.expiry
                && let due_ms = clock.estimate_due_ms(expiry)
                && due_ms < schedule.horizon_ms
            {
                schedule.insert_key(
                    key,
                    Deadline { due_ms, expiry, partition_hash, is_proposed: false },
                    max_bytes,
                );
            }
            // Once the schedule is full of due keys, another scan follows in any case.
            schedule.horizon_ms > clock.get_current_ms()
        });
        schedule
    }

    fn get_unlisted_ms(&self) -> u64 {
        self.scan.as_ref().map_or(NEVER_MS, |scan| scan.horizon_ms).min(self.horizon_ms)
    }

    fn get_first_listed_ms(&self) -> u64 {
        self.order.first().map_or(NEVER_MS, |(due_ms, _)| *due_ms)
    }

    /// Returns a time before which no key of the region is due.
    pub(super) fn get_next_expiry_ms(&self) -> u64 {
        self.get_first_listed_ms().min(self.get_unlisted_ms())
    }

    /// Is [`Self::get_next_expiry_ms`] for a later term or epoch, which inherits no deletion in progress.
    pub(super) fn get_inherited_expiry_ms(&self, current_ms: u64) -> u64 {
        self.get_next_expiry_ms().min(if self.proposed_count > 0 { current_ms } else { NEVER_MS })
    }

    /// Returns when a key must be examined, or a scan be started.
    pub(super) fn get_next_step_ms(&self) -> u64 {
        self.get_first_listed_ms().min(self.get_next_scan_ms())
    }

    /// While deletions are in progress, a scan would mostly find their keys again.
    fn get_next_scan_ms(&self) -> u64 {
        match self.scan {
            Some(_) => NEVER_MS,
            None if self.proposed_count == 0 => self.horizon_ms,
            None => self.horizon_ms.max(self.last_scan_ms + RETRY_INTERVAL_MS),
        }
    }

    pub(super) fn find_deadline(&self, key: &Key) -> Option<Deadline> {
        self.deadlines.get(key).copied()
    }

    fn insert_key(&mut self, key: Key, deadline: Deadline, max_bytes: usize) {
        self.byte_count += KEY_OVERHEAD_BYTES + key.len();
        self.order.insert((deadline.due_ms, key.clone()));
        self.proposed_count += usize::from(deadline.is_proposed);
        self.deadlines.insert(key, deadline);
        self.limit_bytes(max_bytes);
    }

    pub(super) fn get_last_scan_ms(&self) -> u64 {
        self.last_scan_ms
    }

    /// Drops the latest keys.
    pub(super) fn limit_bytes(&mut self, max_bytes: usize) {
        while self.byte_count > max_bytes
            && let Some((due_ms, key)) = self.order.last().cloned()
        {
            self.remove_key(&key);
            self.horizon_ms = self.horizon_ms.min(due_ms);
        }
    }

    fn remove_key(&mut self, key: &[u8]) -> Option<Deadline> {
        let (key, deadline) = self.deadlines.remove_entry(key)?;
        self.byte_count -= KEY_OVERHEAD_BYTES + key.len();
        self.proposed_count -= usize::from(deadline.is_proposed);
        self.order.remove(&(deadline.due_ms, key));
        Some(deadline)
    }

    pub(super) fn record_write(&mut self, write: WriteView<'_>, max_bytes: usize) {
        for mutation in write.list_mutations() {
            // A copy, since the key may share the buffer of a large entry.
            let copy_key = || Key::copy_from_slice(mutation.key());
            self.remove_key(mutation.key());
            if let Some(scan) = &mut self.scan {
                scan.written_keys.insert(copy_key());
            }
            if let Some(expiry) =
                mutation.get_expiry().filter(|it| it.deadline_ms < self.horizon_ms)
            {
                let (due_ms, partition_hash) =
                    (expiry.deadline_ms, write.get_header().partition_hash);
                self.insert_key(
                    copy_key(),
                    Deadline { due_ms, expiry, partition_hash, is_proposed: false },
                    max_bytes,
                );
            }
        }
    }

    /// Examines the first key whose time has come. Returns it if it is due, and `Some(None)` if it is not.
    pub(super) fn poll_due_key(&mut self, clock: &ExpiryClock) -> Option<Option<Key>> {
        let current_ms = clock.get_current_ms();
        let (_, key) = self.order.first().filter(|(due_ms, _)| *due_ms <= current_ms)?.clone();
        let deadline = self.remove_key(&key)?;
        let due_ms = clock.estimate_due_ms(deadline.expiry);
        let is_due = due_ms <= current_ms;
        let due_ms = if is_due { current_ms + RETRY_INTERVAL_MS } else { due_ms };
        self.insert_key(
            key.clone(),
            Deadline { due_ms, is_proposed: is_due, ..deadline },
            usize::MAX,
        );
        Some(is_due.then_some(key))
    }

    /// Makes the keys whose deletion was in progress due again.
    pub(super) fn cancel_proposals(&mut self, current_ms: u64) {
        let keys = self.order.iter().map(|(_, key)| key);
        let proposed_keys = keys.filter(|key| self.deadlines[*key].is_proposed);
        for key in Vec::from_iter(proposed_keys.take(self.proposed_count).cloned()) {
            let deadline = self.remove_key(&key).expect("the key is listed");
            let deadline = Deadline { due_ms: current_ms, is_proposed: false, ..deadline };
            self.insert_key(key, deadline, usize::MAX);
        }
    }

    /// Returns whether a scan is needed. The caller then records the unapplied writes again.
    pub(super) fn try_start_scan(&mut self, current_ms: u64) -> bool {
        let is_needed =
            self.get_next_scan_ms() <= current_ms && self.get_first_listed_ms() > current_ms;
        if is_needed {
            self.last_scan_ms = current_ms;
            let horizon_ms = std::mem::replace(&mut self.horizon_ms, NEVER_MS);
            self.scan = Some(RunningScan { horizon_ms, written_keys: FxHashSet::default() }.into());
        }
        is_needed
    }

    /// The keys whose deletion is in progress get room of their own.
    pub(super) fn finish_scan(&mut self, scanned: Self, max_bytes: usize) {
        let Some(scan) = self.scan.take() else { return };
        self.horizon_ms = self.horizon_ms.min(scanned.horizon_ms);
        for (_, key) in scanned.order {
            if !scan.written_keys.contains(&key) && !self.deadlines.contains_key(&key) {
                let deadline = scanned.deadlines[&key];
                self.insert_key(key, deadline, 2 * max_bytes);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;
    use torpor_proto::txn::CommittedWrite;

    use torpor_engine::{MemoryEngine, WriteBatch};
    use torpor_proto::MonotonicTime;
    use torpor_proto::txn::Mutation;

    use super::*;

    const MAX_BYTES: usize = 4 * (KEY_OVERHEAD_BYTES + 1);

    fn create_write(commit_ts: u64, key: u8, deadline_ms: Option<u64>) -> CommittedWrite {
        let put = Mutation::create_put(
            vec![key].into(),
            "value".into(),
            deadline_ms.map(Expiry::from_deadline_ms),
        );
        CommittedWrite::new(Timestamp(commit_ts), Default::default(), vec![put])
    }

    #[test]
    fn small_schedule_finds_every_due_key_except_one_that_is_overwritten_during_a_scan() {
        let (engine, mut clock, mut schedule) =
            (MemoryEngine::new(), ExpiryClock::default(), Schedule::new(NEVER_MS));
        for time_ms in [100, 200] {
            let now = MonotonicTime::default() + Duration::from_millis(time_ms);
            clock.observe_round(Timestamp::from_physical_ms(time_ms), now, None);
        }
        let mut commit_timestamps = 1..;
        let mut commit_put = |schedule: &mut Schedule, key, deadline_ms| {
            let write = create_write(commit_timestamps.next().unwrap(), key, deadline_ms);
            schedule.record_write(WriteView::Decoded(&write), MAX_BYTES);
            engine.write(WriteBatch { writes: vec![write.into()], ..WriteBatch::default() });
        };
        (0..20).for_each(|key| commit_put(&mut schedule, key, Some(50 - u64::from(key))));
        commit_put(&mut schedule, 20, Some(9000));
        let mut deleted_keys = BTreeSet::new();
        while schedule.get_next_expiry_ms() <= 200 {
            while let Some(Some(key)) = schedule.poll_due_key(&clock) {
                assert!(deleted_keys.insert(key[0]));
                commit_put(&mut schedule, key[0], None);
            }
            if schedule.try_start_scan(200) {
                let scanned =
                    Schedule::read_range(&engine, &KeyRange::default(), &clock, MAX_BYTES);
                commit_put(&mut schedule, 2, None);
                schedule.finish_scan(scanned, MAX_BYTES);
            }
            assert!(schedule.byte_count <= MAX_BYTES);
        }
        assert_eq!(deleted_keys, (0..20).filter(|key| *key != 2).collect());
        assert_eq!(schedule.get_next_expiry_ms(), 9000);
    }

    #[test]
    fn listed_key_that_is_not_due_delays_no_scan() {
        let mut schedule = Schedule::new(100);
        assert!(schedule.try_start_scan(100));
        schedule.record_write(WriteView::Decoded(&create_write(1, 0, Some(9000))), MAX_BYTES);
        schedule.finish_scan(Schedule::new(150), MAX_BYTES);
        assert_eq!(schedule.get_next_step_ms(), 150);
    }
}
