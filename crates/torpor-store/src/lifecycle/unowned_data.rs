//! Finds rows that nothing holds: those of a deletion or a pull that a stop has interrupted.
//!
//! No replica can come to need them. A split or a merge takes its keys from a holder, and a pull starts
//! only in an empty range.

use torpor_proto::{KeyRange, Timestamp};

use super::Coverage;
use crate::worker::Worker;
use torpor_engine::Engine;

#[derive(Clone)]
pub struct UnownedDataFinder {
    coverage: Coverage,
}

impl UnownedDataFinder {
    /// Lists the parts of `range` that have a version and no holder. It blocks for one seek in each
    /// part without a holder.
    pub fn find_ranges(&self, engine: &dyn Engine, range: &KeyRange) -> Vec<KeyRange> {
        let mut parts = self.coverage.list_vacant_parts(range);
        parts.retain(|part| {
            let mut has_version = false;
            engine.scan(part, Timestamp::MAX, false, &mut |_, _| {
                has_version = true;
                false
            });
            has_version
        });
        parts
    }
}

impl Worker {
    pub fn create_unowned_data_finder(&self) -> UnownedDataFinder {
        UnownedDataFinder { coverage: self.context.ranges.coverage.clone() }
    }

    /// Deletes the data in those parts of `range` that have no holder now, as that of a removed replica.
    pub(crate) fn release_vacant_parts(&mut self, range: &KeyRange) {
        let context = &mut self.context;
        let parts = context.ranges.coverage.add_vacant_parts(range);
        context.ranges.schedule_deletion(parts, context.env.now, &mut context.output);
    }
}
