//! Collects the chunks of a large new replica in a table file.
//!
//! Its range is empty, so they need neither the log nor the engine's write buffer. The last chunk makes the
//! table visible and durable, and only then does the log get the replica's record. A crash between the two
//! leaves rows without a holder, which are deleted before the next pull.

use std::sync::Arc;

use parking_lot::Mutex;
use torpor_engine::{Engine, ItemCounts, TableWriter};
use torpor_proto::message::DataChunk;

/// Only tasks use the writer, one at a time.
#[derive(Clone, Default)]
pub(crate) struct PendingTable(Arc<Mutex<Option<Box<dyn TableWriter>>>>);

impl PendingTable {
    /// Returns what the engine has taken in this call. After `None`, the earlier chunks are lost too.
    pub(super) fn add_chunk(
        &self,
        chunk: DataChunk,
        is_last: bool,
        engine: &dyn Engine,
    ) -> Option<ItemCounts> {
        let mut slot = self.0.lock();
        let mut writer = slot.take().unwrap_or_else(|| engine.create_table());
        if !writer.add_chunk(chunk) {
            return None;
        }
        if is_last {
            return writer.ingest(engine);
        }
        *slot = Some(writer);
        Some(ItemCounts::default())
    }
}
