//! Holds writes until the minimum passes them, and grants the ceiling.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use torpor_proto::Timestamp;
use torpor_proto::txn::CommittedWrite;

use super::placeholders::count_placeholder_bytes;
use super::{Delivery, FeedEvent};

const INITIAL_WINDOW_MS: u64 = 1000;
/// The widest window of a feed that has caught up. It lets changes flow during a failover.
const LIVE_WINDOW_MS: u64 = 4000;
/// If the minimum takes 1 s for half of a wider window, searching it is slow, however little it holds.
const SLOW_WINDOW_TICKS: u32 = 40;

/// The ceiling is the minimum plus a window. The window doubles while it holds few bytes and passes
/// quickly. It shrinks at once to the part that holds `target_bytes`.
pub(crate) struct OrderBuffer {
    delivery: Delivery,
    /// By the physical millisecond of their commit timestamps.
    buckets: BTreeMap<u64, Bucket>,
    byte_count: usize,
    /// Placeholders count at their length, which bounds how much is read ahead.
    placeholder_bytes: usize,
    pub target_bytes: usize,
    minimum: Timestamp,
    window_ms: u64,
    /// The window can next grow when the minimum reaches this timestamp.
    growth_ts: Timestamp,
    /// The highest `byte_count` since the window could last grow.
    peak_byte_count: usize,
    /// The ticks since then.
    tick_count: u32,
}

#[derive(Default)]
struct Bucket {
    writes: Vec<Arc<CommittedWrite>>,
    byte_count: usize,
}

impl OrderBuffer {
    pub fn new(start_ts: Timestamp, delivery: Delivery, target_bytes: usize) -> Self {
        Self {
            delivery,
            buckets: BTreeMap::new(),
            byte_count: 0,
            placeholder_bytes: 0,
            target_bytes,
            minimum: start_ts,
            window_ms: INITIAL_WINDOW_MS,
            growth_ts: start_ts.next(),
            peak_byte_count: 0,
            tick_count: 0,
        }
    }

    pub fn count_held_bytes(&self) -> usize {
        self.byte_count - self.placeholder_bytes
    }

    pub fn handle_tick(&mut self) {
        self.tick_count = self.tick_count.saturating_add(1);
    }

    /// Always above the minimum, so the regions that hold the minimum back can advance.
    pub fn get_ceiling(&self) -> Timestamp {
        self.minimum.saturating_add(Duration::from_millis(self.window_ms))
    }

    /// Adds one region's part of a transaction.
    pub fn insert_write(&mut self, write: Arc<CommittedWrite>) {
        let (commit_ts, minimum) = (write.commit_ts, self.minimum);
        assert!(commit_ts > minimum, "write at {commit_ts:?} follows resolved {minimum:?}");
        let bucket = self.buckets.entry(commit_ts.physical_ms()).or_default();
        let write_bytes = write.count_bytes();
        bucket.byte_count += write_bytes;
        self.placeholder_bytes += count_placeholder_bytes(&write);
        bucket.writes.push(write);
        self.byte_count += write_bytes;
    }

    /// Appends the transactions at or below `minimum` to `events`, and adjusts the ceiling.
    /// `newest_ts` is the highest timestamp known to have been issued.
    pub fn release_writes(
        &mut self,
        minimum: Timestamp,
        newest_ts: Timestamp,
        events: &mut Vec<FeedEvent>,
    ) {
        self.peak_byte_count = self.peak_byte_count.max(self.byte_count);
        if minimum > self.minimum {
            self.minimum = minimum;
            self.release_buckets(events);
        }
        self.adjust_window(newest_ts);
    }

    fn release_buckets(&mut self, events: &mut Vec<FeedEvent>) {
        while let Some(mut entry) = self.buckets.first_entry()
            && *entry.key() <= self.minimum.physical_ms()
        {
            let bucket = entry.get_mut();
            bucket.writes.sort_unstable_by_key(|write| write.commit_ts);
            let count = bucket.writes.partition_point(|write| write.commit_ts <= self.minimum);
            let kept_bytes = bucket.writes[count..].iter().map(|write| write.count_bytes()).sum();
            self.byte_count -= bucket.byte_count - kept_bytes;
            bucket.byte_count = kept_bytes;
            let writes = bucket
                .writes
                .drain(..count)
                .inspect(|write| self.placeholder_bytes -= count_placeholder_bytes(write));
            match self.delivery {
                Delivery::Ordered => merge_parts(writes, events),
                Delivery::PerRegion => events.extend(writes.map(FeedEvent::Txn)),
            }
            if !bucket.writes.is_empty() {
                return;
            }
            entry.remove();
        }
    }

    fn adjust_window(&mut self, newest_ts: Timestamp) {
        let minimum_ms = self.minimum.physical_ms();
        if self.minimum >= self.growth_ts {
            if std::mem::take(&mut self.tick_count) >= SLOW_WINDOW_TICKS
                && self.window_ms > LIVE_WINDOW_MS
            {
                self.window_ms = (self.window_ms / 2).max(LIVE_WINDOW_MS);
            } else if self.peak_byte_count <= self.target_bytes / 2 {
                self.window_ms *= 2;
            }
            let lag_ms = newest_ts.physical_ms().saturating_sub(minimum_ms);
            self.window_ms = self.window_ms.min(lag_ms + LIVE_WINDOW_MS);
            self.growth_ts = self.minimum.saturating_add(Duration::from_millis(self.window_ms / 2));
            self.peak_byte_count = self.byte_count;
        }
        if self.byte_count > self.target_bytes {
            let mut byte_count = 0;
            let overflow = self.buckets.iter().find(|(_, bucket)| {
                byte_count += bucket.byte_count;
                byte_count > self.target_bytes
            });
            let (overflow_ms, _) = overflow.expect("the buckets add up to byte_count");
            self.window_ms = self.window_ms.min(overflow_ms - minimum_ms).max(1);
            self.growth_ts = self.growth_ts.min(self.get_ceiling());
        }
    }
}

/// Joins the parts that share a commit timestamp. `writes` is sorted by it.
fn merge_parts(writes: impl Iterator<Item = Arc<CommittedWrite>>, events: &mut Vec<FeedEvent>) {
    let mut writes = writes.peekable();
    while let Some(mut txn) = writes.next() {
        let (commit_ts, first_part_length) = (txn.commit_ts, txn.mutations.len());
        while let Some(part) = writes.next_if(|part| part.commit_ts == commit_ts) {
            let (txn, part) = (Arc::make_mut(&mut txn), Arc::unwrap_or_clone(part));
            txn.mutations.extend(part.mutations);
            txn.old_values.extend(part.old_values);
        }
        if txn.mutations.len() > first_part_length {
            let txn = Arc::make_mut(&mut txn);
            txn.mutations.sort_by(|left, right| left.key().cmp(right.key()));
            txn.old_values.sort_by(|left, right| left.0.cmp(&right.0));
        }
        events.push(FeedEvent::Txn(txn));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn empty_window_grows_only_while_it_passes_quickly() {
        let mut buffer = OrderBuffer::new(Timestamp::ZERO, Delivery::Ordered, 1 << 20);
        let windows_ms = [0, 0, 0, 0, SLOW_WINDOW_TICKS, SLOW_WINDOW_TICKS, 0].map(|tick_count| {
            (0..tick_count).for_each(|_| buffer.handle_tick());
            buffer.release_writes(buffer.get_ceiling(), Timestamp::MAX, &mut Vec::new());
            buffer.window_ms
        });
        assert_eq!(windows_ms, [2000, 4000, 8000, 16_000, 8000, 4000, 8000]);
    }
}
