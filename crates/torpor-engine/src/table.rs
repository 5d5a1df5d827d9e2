//! Bulk loads of an empty key range.

use std::fmt;
use std::ops::AddAssign;

use torpor_proto::message::DataChunk;

use crate::{Engine, WriteBatch};

/// The amount of data in some chunks. A repeated item counts each time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ItemCounts {
    pub version_count: usize,
    pub retry_record_count: usize,
}

impl ItemCounts {
    pub fn from_chunk(chunk: &DataChunk) -> Self {
        let version_count = chunk.writes.iter().map(|write| write.mutations.len()).sum();
        Self { version_count, retry_record_count: chunk.retry_records.len() }
    }
}

impl AddAssign for ItemCounts {
    fn add_assign(&mut self, other: Self) {
        self.version_count += other.version_count;
        self.retry_record_count += other.retry_record_count;
    }
}

impl fmt::Display for ItemCounts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { version_count, retry_record_count } = self;
        write!(formatter, "{version_count} versions and {retry_record_count} retry records")
    }
}

/// Collects the data of one key range. Nothing is visible before [`Self::ingest`], and a drop discards it.
pub trait TableWriter: Send {
    /// Takes versions by key, and then newest first, as [`Engine::export_chunk`] returns them. Returns
    /// `false` if the disk or the tables' memory is full, or the order is wrong. The caller then drops the table.
    fn add_chunk(&mut self, chunk: DataChunk) -> bool;

    /// Makes the chunks and the current GC safe points visible and durable, and returns what the table has
    /// held. On a full disk it can change nothing and return `None`. A crash during the call can keep any
    /// part. `engine` has created this table.
    fn ingest(self: Box<Self>, engine: &dyn Engine) -> Option<ItemCounts>;
}

/// The table of an engine without files.
#[derive(Default)]
pub(crate) struct BufferedTable(Vec<DataChunk>);

impl TableWriter for BufferedTable {
    fn add_chunk(&mut self, chunk: DataChunk) -> bool {
        self.0.push(chunk);
        true
    }

    fn ingest(self: Box<Self>, engine: &dyn Engine) -> Option<ItemCounts> {
        let mut counts = ItemCounts::default();
        for chunk in self.0 {
            counts += ItemCounts::from_chunk(&chunk);
            engine.write(WriteBatch::from_chunk(chunk));
        }
        engine.flush();
        Some(counts)
    }
}
