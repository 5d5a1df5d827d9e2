//! Pages of Raft entries. Their IDs ascend, so their table files need a compaction only to free space.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use parking_lot::Mutex;
use rocksdb::{DB, Options, properties};
use strum::VariantArray;
use torpor_engine::LogPageId;

use crate::database::{Family, Updater};
use crate::storage::Storage;

const MAP_ENTRY_BYTES: usize = size_of::<(LogPageId, Option<Bytes>)>() * 2;

/// The part of a write buffer that holds pages. `None` is a deletion.
#[derive(Default)]
pub struct BufferedLogPages(Mutex<BTreeMap<LogPageId, Option<Bytes>>>);

impl BufferedLogPages {
    /// Returns the added memory in bytes.
    pub fn insert_pages(&self, pages: impl Iterator<Item = (LogPageId, Option<Bytes>)>) -> usize {
        let insert_page = |(id, page): (_, Option<Bytes>)| {
            let (mut buffered, page_bytes) = (self.0.lock(), page.as_ref().map_or(0, Bytes::len));
            // A page that is deleted before its flush never reaches the disk.
            if page.is_some() || buffered.remove(&id).flatten().is_none() {
                buffered.insert(id, page);
            }
            MAP_ENTRY_BYTES + page_bytes
        };
        pages.map(insert_page).sum()
    }

    pub fn store_pages(&self, updater: &mut Updater) {
        let pages = self.0.lock().clone();
        for (id, page) in pages {
            match page {
                Some(page) => updater.put_value(Family::LogPages, &id.0.to_be_bytes(), &page),
                None => updater.delete_key(Family::LogPages, &id.0.to_be_bytes()),
            }
        }
    }

    pub fn count_deletions(&self) -> u64 {
        self.0.lock().values().filter(|page| page.is_none()).count() as u64
    }
}

/// Returns whether `directory` has the column families of release 0.2.0. Any other gap is damage.
pub fn lacks_only_log_pages(options: &Options, directory: &Path) -> bool {
    let names = DB::list_cf(options, directory).unwrap_or_default();
    let is_missing = |family: &&Family| !names.iter().any(|name| name == <&str>::from(**family));
    Family::VARIANTS.iter().filter(is_missing).eq([&Family::LogPages])
}

impl Storage {
    pub fn read_log_page(&self, id: LogPageId) -> Option<Bytes> {
        let view = self.open_view();
        let buffered =
            view.iterate_buffers().find_map(|it| it.log_pages.0.lock().get(&id).cloned());
        buffered.unwrap_or_else(|| {
            self.database.read_value(Family::LogPages, &id.0.to_be_bytes(), Bytes::copy_from_slice)
        })
    }

    pub fn retain_log_pages(&self, kept_ids: &BTreeSet<LogPageId>) {
        if self.database.get_table_bytes(Family::LogPages) == 0 {
            return;
        }
        let (mut updater, mut start) = (self.database.start_updates(), 0);
        for end in kept_ids.iter().map(|id| id.0).chain([u128::MAX]) {
            if start < end {
                updater.delete_range(Family::LogPages, &start.to_be_bytes(), &end.to_be_bytes());
            }
            start = end.saturating_add(1);
        }
        updater.apply_batch();
        self.deleted_page_count.fetch_add(self.estimate_page_count() + 1, SeqCst);
    }

    fn estimate_page_count(&self) -> u64 {
        self.database.get_property(Family::LogPages, properties::ESTIMATE_NUM_KEYS)
    }

    /// Frees the space of the deleted pages once they outnumber the others.
    pub fn compact_log_pages(&self) {
        let deleted_count = self.deleted_page_count.load(SeqCst);
        if deleted_count > 0 && deleted_count > self.estimate_page_count() {
            let error_count = self.database.count_background_errors();
            self.database.compact_family(Family::LogPages);
            if self.database.count_background_errors() == error_count {
                self.deleted_page_count.fetch_sub(deleted_count, SeqCst);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use torpor_engine::{Engine, WriteBatch};

    use super::*;
    use crate::RocksEngine;

    fn write_pages(engine: &RocksEngine, ids: &[u128], page: Option<&'static str>) {
        let log_pages = ids.iter().map(|id| (LogPageId(*id), page.map(Bytes::from))).collect();
        engine.write(WriteBatch { log_pages, ..WriteBatch::default() });
    }

    fn list_ids(engine: &RocksEngine) -> Vec<u128> {
        (0..10).filter(|id| engine.read_log_page(LogPageId(*id)).is_some()).collect()
    }

    #[test]
    fn flushed_pages_outlast_a_restart_and_deleted_ones_free_their_space() {
        let directory = tempfile::tempdir().unwrap();
        let open_engine = || RocksEngine::open(directory.path(), 64 << 20).unwrap();
        let engine = open_engine();
        write_pages(&engine, &[1, 2, 3, 4], Some("page"));
        engine.flush();
        write_pages(&engine, &[5], Some("page"));
        write_pages(&engine, &[1], None);
        assert_eq!(list_ids(&engine), [2, 3, 4, 5]);
        drop(engine);

        let engine = open_engine();
        assert_eq!(list_ids(&engine), [1, 2, 3, 4]);
        engine.retain_log_pages(&[2, 3].map(LogPageId).into());
        engine.collect_garbage();
        assert_eq!(list_ids(&engine), [2, 3]);
        write_pages(&engine, &[2, 3], None);
        engine.flush();
        engine.collect_garbage();
        assert_eq!(engine.storage.database.get_table_bytes(Family::LogPages), 0);
    }
}
