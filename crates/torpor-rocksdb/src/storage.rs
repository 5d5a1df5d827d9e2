//! The write buffers and the database below them, and the flush that moves data down.

use std::path::Path;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use torpor_store::engine::WriteBatch;

use crate::OpenError;
use crate::buffer::WriteBuffer;
use crate::database::{Database, Summary};
use crate::options::MemoryBudget;
use crate::view::View;

pub struct Storage {
    database: Database,
    layers: RwLock<Arc<Layers>>,
    flush_lock: Mutex<()>,
}

pub struct Layers {
    /// The active buffer, and then the one that is being flushed, if any.
    pub buffers: Vec<Arc<WriteBuffer>>,
    /// Describes everything that is not in `buffers`.
    pub summary: Summary,
}

impl Storage {
    pub fn open(directory: &Path, budget: MemoryBudget) -> Result<Self, OpenError> {
        let (database, summary) = Database::open(directory, budget)?;
        let layers = Layers { buffers: vec![Arc::new(WriteBuffer::new(Vec::new()))], summary };
        Ok(Self { database, layers: RwLock::new(Arc::new(layers)), flush_lock: Mutex::new(()) })
    }

    pub fn open_view(&self) -> View<'_> {
        View { layers: self.layers.read().clone(), database: &self.database }
    }

    pub fn get_active_bytes(&self) -> usize {
        self.layers.read().buffers[0].get_memory_bytes()
    }

    pub fn insert_batch(&self, batch: &mut WriteBatch) {
        // The lock is held throughout, so a flush takes all of the batch or none of it.
        self.layers.read().buffers[0].insert_batch(batch);
    }

    /// Waits for a flush in progress, and then flushes the active buffer if it has `min_bytes`.
    pub fn flush_buffer(&self, min_bytes: usize) {
        let _flush_guard = self.flush_lock.lock();
        let (frozen, summary) = {
            let layers = self.layers.read();
            (layers.buffers[0].clone(), layers.summary)
        };
        if frozen.get_memory_bytes() < min_bytes {
            return;
        }
        let active = Arc::new(frozen.create_successor());
        let buffers = vec![active.clone(), frozen.clone()];
        *self.layers.write() = Arc::new(Layers { buffers, summary });
        let summary = self.database.store_buffer(&frozen, summary);
        *self.layers.write() = Arc::new(Layers { buffers: vec![active], summary });
        // Freeing a buffer takes milliseconds, so this thread should be the one that does it. Short
        // reads have released their views by then, and long ones run on threads that may block.
        if Arc::strong_count(&frozen) > 1 {
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
    }
}
