//! Estimates of the versions that a compaction would drop.

use crate::format::Bounds;

#[derive(Clone, Default)]
pub struct Garbage {
    /// An upper estimate, which omits the garbage from before the engine was opened.
    pub version_count: u64,
    /// Covers every row that can have garbage. `None` if there is no such row.
    pub bounds: Option<Bounds>,
}

impl Garbage {
    pub fn new(version_count: u64, bounds: Bounds) -> Self {
        Self { version_count, bounds: Some(bounds) }
    }

    pub fn add(&mut self, other: Self) {
        self.version_count += other.version_count;
        self.bounds = self.bounds.take().into_iter().chain(other.bounds).reduce(|left, right| {
            Bounds { start: left.start.min(right.start), end: left.end.max(right.end) }
        });
    }
}
