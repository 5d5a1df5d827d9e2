//! Virtual time, and the queue that orders events by it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt;
use std::ops::{Add, Sub};
use std::time::Duration;

use torpor_proto::Timestamp;

/// The Unix time at which every simulation starts.
const START_UNIX_MS: u64 = 1_800_000_000_000;

/// Microseconds since the start of the simulation. No node can read this clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct VirtualTime(pub u64);

impl VirtualTime {
    pub const MAX: Self = Self(u64::MAX);

    /// Returns the time at which a correct clock shows the physical part of `timestamp`.
    pub fn from_timestamp(timestamp: Timestamp) -> Self {
        Self(timestamp.physical_ms().saturating_sub(START_UNIX_MS) * 1000)
    }

    pub fn to_unix_ms(self) -> u64 {
        START_UNIX_MS + self.0 / 1000
    }
}

impl Add<Duration> for VirtualTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_micros() as u64))
    }
}

impl Sub<Duration> for VirtualTime {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_micros() as u64))
    }
}

impl Sub for VirtualTime {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl fmt::Display for VirtualTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{:06}s", self.0 / 1_000_000, self.0 % 1_000_000)
    }
}

/// Returns events in order of time, and those with equal times in order of insertion.
pub(crate) struct EventQueue<E> {
    /// Time, insertion number and slot index, packed so that a comparison needs no branch.
    heap: BinaryHeap<Reverse<u128>>,
    slots: Vec<Option<E>>,
    free_slots: Vec<u32>,
    insertion_count: u32,
}

impl<E> EventQueue<E> {
    pub fn new() -> Self {
        Self {
            heap: BinaryHeap::new(),
            slots: Vec::new(),
            free_slots: Vec::new(),
            insertion_count: 0,
        }
    }

    pub fn push(&mut self, time: VirtualTime, event: E) {
        let slot_index = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[slot_index as usize] = Some(event);
        self.insertion_count += 1;
        let order = u128::from(time.0) << 64 | u128::from(self.insertion_count) << 32;
        self.heap.push(Reverse(order | u128::from(slot_index)));
    }

    /// Removes the first event, unless it is after `deadline`.
    pub fn pop_until(&mut self, deadline: VirtualTime) -> Option<(VirtualTime, E)> {
        let &Reverse(key) = self.heap.peek()?;
        let (time, slot_index) = (VirtualTime((key >> 64) as u64), key as u32);
        if time > deadline {
            return None;
        }
        self.heap.pop();
        self.free_slots.push(slot_index);
        Some((time, self.slots[slot_index as usize].take().expect("a queued slot is occupied")))
    }
}
