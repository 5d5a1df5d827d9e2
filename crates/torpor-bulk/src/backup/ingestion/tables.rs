//! Writes the ascending versions of one batch as table files, each within the engine's limits.

use anyhow::{Result, ensure};
use torpor_client::{CommittedWrite, Timestamp};
use torpor_engine::{RestoreTarget, TableWriter};
use torpor_proto::message::DataChunk;

use super::batches::MAX_BATCH_BYTES;
use super::loader::wait_for_space;

/// Small enough to stay in the CPU's cache between its decoding and its compression.
const CHUNK_BYTES: usize = 128 << 10;
/// What a table keeps for each row.
const ROW_INDEX_BYTES: usize = 8;
/// With the key, an upper bound of one entry of the change index, the deletions or the garbage samples.
const ENTRY_OVERHEAD_BYTES: usize = 32;
const TABLE_REFUSAL: &str = "the disk has no space for a table file; add space";

pub(super) struct TableSequence<'a> {
    target: &'a dyn RestoreTarget,
    history_ts: Timestamp,
    max_index_bytes: usize,
    table: Option<Box<dyn TableWriter>>,
    writes: Vec<CommittedWrite>,
    chunk_bytes: usize,
    /// Of the table, with `writes`.
    table_bytes: usize,
    index_bytes: usize,
}

impl<'a> TableSequence<'a> {
    pub fn new(target: &'a dyn RestoreTarget, history_ts: Timestamp) -> Self {
        Self {
            target,
            history_ts,
            max_index_bytes: target.get_limits().table_index_bytes,
            table: None,
            writes: Vec::new(),
            chunk_bytes: 0,
            table_bytes: 0,
            index_bytes: 0,
        }
    }

    /// `write` has one mutation.
    pub fn add_version(&mut self, write: CommittedWrite) -> Result<()> {
        let (mutation, is_history) = (&write.mutations[0], write.commit_ts > self.history_ts);
        let version_bytes = mutation.count_bytes() + ENTRY_OVERHEAD_BYTES;
        // A key with zero bytes is twice as long in the engine.
        let entry_bytes = 2 * mutation.key().len() + ENTRY_OVERHEAD_BYTES;
        self.index_bytes += ROW_INDEX_BYTES + if is_history { 2 * entry_bytes } else { 0 };
        self.chunk_bytes += version_bytes;
        self.table_bytes += version_bytes;
        self.writes.push(write);
        // The margin lets a full batch end with its own table, and not with a small second one.
        if self.index_bytes >= self.max_index_bytes
            || self.table_bytes as u64 >= 2 * MAX_BATCH_BYTES
        {
            self.finish_table()
        } else if self.chunk_bytes >= CHUNK_BYTES {
            self.write_chunk()
        } else {
            Ok(())
        }
    }

    /// Makes every added version durable.
    pub fn finish_table(&mut self) -> Result<()> {
        self.write_chunk()?;
        (self.table_bytes, self.index_bytes) = (0, 0);
        if let Some(table) = self.table.take() {
            ensure!(table.ingest(self.target.get_engine()).is_some(), TABLE_REFUSAL);
        }
        Ok(())
    }

    fn write_chunk(&mut self) -> Result<()> {
        if self.writes.is_empty() {
            return Ok(());
        }
        let table = self.table.get_or_insert_with(|| {
            wait_for_space(self.target);
            self.target.get_engine().create_table()
        });
        let next_writes = Vec::with_capacity(self.writes.len());
        let writes = std::mem::replace(&mut self.writes, next_writes);
        self.chunk_bytes = 0;
        let chunk = DataChunk { writes, retry_records: Vec::new(), next_cursor: None };
        ensure!(table.add_chunk(chunk), TABLE_REFUSAL);
        Ok(())
    }
}
