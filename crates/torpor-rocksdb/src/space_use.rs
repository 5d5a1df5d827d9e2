//! The engine's use of its disk.

use std::sync::atomic::Ordering;
use std::time::Instant;

use crate::buffer::WriteBuffer;
use crate::database::Family;
use crate::storage::Storage;

/// What the engine occupies on its disk, and what it will need.
#[derive(Clone, Copy, Debug, Default)]
pub struct SpaceUse {
    pub table_bytes: u64,
    /// The index of the deletions that no compaction has collected yet.
    pub deletion_bytes: u64,
    /// The writes that no flush has stored yet.
    pub buffered_bytes: u64,
    /// The free space that one compaction needs.
    pub compaction_bytes: u64,
    /// A flush, or a compaction that it waits for, has found no space, and the flush has not ended since.
    pub is_waiting_for_space: bool,
    /// A flush or a compaction is running or due.
    pub is_writing: bool,
}

impl Storage {
    pub fn get_space_use(&self) -> SpaceUse {
        let (database, layers) = (&self.database, self.open_view().layers);
        let count_bytes = |buffer: &WriteBuffer| {
            buffer.get_memory_bytes() + buffer.tables.sum_bytes(|it| it.summary.byte_count as usize)
        };
        SpaceUse {
            table_bytes: database.sum_table_bytes(),
            deletion_bytes: database.get_table_bytes(Family::Deletions),
            buffered_bytes: layers.buffers.iter().map(|it| count_bytes(it) as u64).sum(),
            compaction_bytes: database.budget.get_compaction_space_bytes(),
            is_waiting_for_space: database.is_waiting_for_space(),
            is_writing: layers.buffers.len() > 1
                || self.is_collecting.load(Ordering::Relaxed)
                || database.is_waiting_for_space()
                || database.has_unfinished_compactions(),
        }
    }

    /// A snapshot can exceed the disk, and must leave the space with which deleted data is compacted.
    pub fn admit_import(&self, chunk_bytes: usize) -> bool {
        let space = self.get_space_use();
        let kept_bytes = space.buffered_bytes + space.compaction_bytes.min(space.table_bytes / 2);
        self.import_budget.lock().admit_chunk(Instant::now(), chunk_bytes as u64, kept_bytes)
    }
}
