//! Bulk loads of an empty key range.

use torpor_proto::message::DataChunk;

use crate::{Engine, WriteBatch};

/// Collects the data of one key range. Nothing is visible before [`Self::ingest`], and a drop discards it.
pub trait TableWriter: Send {
    /// Takes versions by key, and then newest first, as [`Engine::export_chunk`] returns them. Returns
    /// `false` if the disk is full or the order is wrong. The caller then drops the table.
    fn add_chunk(&mut self, chunk: DataChunk) -> bool;

    /// Makes the chunks and the current GC safe points visible and durable, and returns `true`. On a
    /// full disk it can change nothing and return `false`. A crash during the call can keep any part.
    /// `engine` has created this table.
    fn ingest(self: Box<Self>, engine: &dyn Engine) -> bool;
}

/// The table of an engine without files.
#[derive(Default)]
pub(crate) struct BufferedTable(Vec<DataChunk>);

impl TableWriter for BufferedTable {
    fn add_chunk(&mut self, chunk: DataChunk) -> bool {
        self.0.push(chunk);
        true
    }

    fn ingest(self: Box<Self>, engine: &dyn Engine) -> bool {
        self.0.into_iter().for_each(|chunk| engine.write(WriteBatch::from_chunk(chunk)));
        engine.flush();
        true
    }
}
