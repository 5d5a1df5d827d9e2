//! The committed tables of a write buffer. They stay compressed until its flush turns each into a file.
//!
//! Nothing can read such a table. So it starts a flush at once, and a read of its keys waits for that.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Once};
use std::thread;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use torpor_engine::rows::{unpack_table, visit_table};
use torpor_engine::{CacheMiss, FlushBacklog, WriteBatch};
use torpor_proto::table::CommittedTable;
use torpor_proto::txn::Mutation;

use crate::buffer::WriteBuffer;
use crate::ingestion::{BuiltTable, TableBuilder, ingest_tables};
use crate::storage::{FlushState, Storage};

/// Each thread holds one decompressed table.
const MAX_BUILD_THREADS: usize = 4;
/// The compressed bytes behind a flush from which the store admits no further table.
const MODERATE_BACKLOG_BYTES: usize = 16 << 20;
/// The same from which it accepts no entry.
const EXHAUSTED_BACKLOG_BYTES: usize = 96 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(2);

pub struct BufferedTable {
    pub table: Arc<CommittedTable>,
    /// Completes once the buffer also holds the rows as ordinary versions.
    unpacking: Once,
}

#[derive(Default)]
pub struct BufferedTables(Mutex<Vec<Arc<BufferedTable>>>);

impl BufferedTables {
    pub fn insert_table(&self, table: Arc<CommittedTable>) {
        self.0.lock().push(Arc::new(BufferedTable { table, unpacking: Once::new() }));
    }

    pub fn list_tables(&self) -> Vec<Arc<BufferedTable>> {
        self.0.lock().clone()
    }

    pub fn sum_bytes(&self, count_bytes: fn(&CommittedTable) -> usize) -> usize {
        self.0.lock().iter().map(|buffered| count_bytes(&buffered.table)).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }
}

impl Storage {
    fn has_tables(&self) -> bool {
        self.buffered_table_count.load(SeqCst) > 0
    }

    /// Returns a table that passes `is_needed` and cannot be read yet, with its buffer.
    fn find_packed_table(
        &self,
        is_needed: impl Fn(&CommittedTable) -> bool,
    ) -> Option<(Arc<WriteBuffer>, Arc<BufferedTable>)> {
        let layers = self.has_tables().then(|| self.open_view().layers)?;
        layers.buffers.iter().rev().find_map(|buffer| {
            let tables = buffer.tables.0.lock();
            let table =
                tables.iter().find(|it| !it.unpacking.is_completed() && is_needed(&it.table));
            Some((buffer.clone(), table?.clone()))
        })
    }

    /// Is [`Self::wait_for_tables`] for a thread that must not wait.
    pub fn check_tables(
        &self,
        is_needed: impl Fn(&CommittedTable) -> bool,
    ) -> Result<(), CacheMiss> {
        self.find_packed_table(is_needed).map_or(Ok(()), |_| Err(CacheMiss))
    }

    /// Returns once later reads see every table that passes `is_needed`. A flush can wait for space
    /// without end, and the deletions that free some need reads. So it then unpacks the table instead.
    pub fn wait_for_tables(&self, is_needed: impl Fn(&CommittedTable) -> bool) {
        while let Some((buffer, table)) = self.find_packed_table(&is_needed) {
            match self.database.is_waiting_for_space() {
                true => self.unpack_table(&buffer, &table),
                false => thread::sleep(POLL_INTERVAL),
            }
        }
    }

    /// The flush of `buffer` may have begun. It then writes the table's rows in any case, some possibly twice.
    fn unpack_table(
        &self,
        buffer: &WriteBuffer,
        BufferedTable { table, unpacking }: &BufferedTable,
    ) {
        unpacking.call_once(|| {
            let writes = Vec::from_iter(unpack_table(table).into_iter().map(Arc::new));
            let keys = writes.iter().flat_map(|write| &write.mutations).map(Mutation::key);
            let row_hashes = Vec::from_iter(keys.map(|key| self.row_cache.hash_key(key)));
            buffer.insert_batch(&mut WriteBatch { writes, ..WriteBatch::default() });
            self.row_cache.record_ingestion(&row_hashes, table.get_last_ts());
        });
    }

    pub fn get_table_backlog(&self) -> FlushBacklog {
        let sum_bytes = || self.open_view().layers.buffers[0].tables.sum_bytes(|it| it.frame.len());
        match self.has_tables().then(sum_bytes) {
            Some(EXHAUSTED_BACKLOG_BYTES..) => FlushBacklog::Exhausted,
            Some(MODERATE_BACKLOG_BYTES..) => FlushBacklog::Moderate,
            _ => FlushBacklog::Small,
        }
    }

    /// Starts the flush of `frozen`: ingests its tables, or on a full disk leaves their rows in it.
    pub fn store_tables(&self, frozen: &WriteBuffer, state: &mut MutexGuard<FlushState>) {
        let tables = frozen.tables.list_tables();
        if tables.is_empty() {
            return;
        }
        let build_tables = |tables: &[Arc<BufferedTable>]| -> Option<Vec<_>> {
            tables.iter().map(|it| self.build_table(&it.table, frozen.flush_number)).collect()
        };
        let files: Option<Vec<_>> = thread::scope(|scope| {
            let parts = tables.chunks(tables.len().div_ceil(MAX_BUILD_THREADS));
            let threads = Vec::from_iter(parts.map(|part| scope.spawn(|| build_tables(part))));
            threads.into_iter().map(|it| it.join().expect("a panic ends the process")).collect()
        });
        let files = files.map(|files| files.into_iter().flatten().collect());
        if files.and_then(|files| ingest_tables(self, files, state)).is_none() {
            tables.iter().for_each(|table| self.unpack_table(frozen, table));
        }
    }

    fn build_table(&self, table: &CommittedTable, flush_number: u64) -> Option<BuiltTable> {
        let (mut builder, mut result) = (TableBuilder::new(self, flush_number), Some(()));
        visit_table(table, |txn| {
            result = result.and_then(|()| builder.add_txn(self, &txn));
        });
        result.and_then(|()| builder.finish_table(self))
    }
}
