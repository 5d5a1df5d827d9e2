//! The disk of a simulated node, with seeded power loss, bit flips and I/O errors.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Disk, DiskFile, SECTOR_BYTES};

/// A handle to an in-memory directory. A clone refers to the same directory.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk(Arc<Mutex<DiskState>>);

#[derive(Debug)]
pub struct MemoryFile {
    disk: MemoryDisk,
    inode: u64,
}

#[derive(Clone, Debug, Default)]
struct DiskState {
    inodes: BTreeMap<u64, Inode>,
    entries: BTreeMap<String, u64>,
    synced_entries: BTreeMap<String, u64>,
    /// The source of inode numbers and salts.
    counter: u64,
    /// The number of modifying operations that succeed before all further ones fail.
    remaining_operation_count: Option<usize>,
    exposes_stale_blocks: bool,
}

#[derive(Clone, Debug, Default)]
struct Inode {
    content: Vec<u8>,
    /// The changes since the last sync, the oldest first.
    unsynced_changes: Vec<Change>,
}

/// The range that an operation modified, and the information to undo it.
#[derive(Clone, Debug)]
struct Change {
    offset: usize,
    /// Zero where the operation extended the file.
    old_bytes: Vec<u8>,
    old_length: usize,
}

impl MemoryDisk {
    /// Returns a disk on which a crash can leave random bytes in a file's new sectors.
    pub fn with_stale_blocks() -> Self {
        Self(Arc::new(Mutex::new(DiskState { exposes_stale_blocks: true, ..DiskState::default() })))
    }

    /// Returns an independent disk with the current content, unsynced changes included.
    pub fn create_copy(&self) -> Self {
        let state = DiskState { remaining_operation_count: None, ..self.0.lock().clone() };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Simulates a power loss: each unsynced change is kept, lost or torn. Drop the log first.
    pub fn crash(&self, seed: u64) {
        let mut random = SmallRng::seed_from_u64(seed);
        let state = &mut *self.0.lock();
        let mut entries = state.synced_entries.clone();
        entries.retain(|name, _| state.entries.contains_key(name) || random.random());
        let kept_entries = state.entries.iter().filter(|_| random.random());
        entries.extend(kept_entries.map(|(name, inode)| (name.clone(), *inode)));
        state.entries = entries;
        state.sync_entries();
        for inode in state.inodes.values_mut() {
            let synced_length = inode.unsynced_changes.first().map(|change| change.old_length);
            inode.crash(&mut random);
            if let Some(length) = synced_length.filter(|_| state.exposes_stale_blocks) {
                for sector in
                    inode.content.chunks_mut(SECTOR_BYTES).skip(length.div_ceil(SECTOR_BYTES))
                {
                    if random.random() {
                        random.fill(sector);
                    }
                }
            }
        }
        state.remaining_operation_count = None;
    }

    /// Flips one bit, and returns the name of its file, or `None` if the disk has no data. The bit
    /// is never in a file's trailing zeros, but can be in bytes that recovery does not need.
    pub fn flip_bit(&self, seed: u64) -> Option<String> {
        let mut random = SmallRng::seed_from_u64(seed);
        let state = &mut *self.0.lock();
        let files = state.entries.iter().filter_map(|(name, inode)| {
            let last_index = state.inodes[inode].content.iter().rposition(|byte| *byte != 0)?;
            Some((name, inode, last_index))
        });
        let (name, inode, last_index) = files.min_by_key(|_| random.random::<u64>())?;
        let content = &mut state.inodes.get_mut(inode)?.content;
        content[random.random_range(0..=last_index)] ^= 1 << random.random_range(0..8);
        Some(name.clone())
    }

    /// Lets `operation_count` more modifying operations succeed, and fails the rest until a crash.
    pub fn fail_after(&self, operation_count: usize) {
        self.0.lock().remaining_operation_count = Some(operation_count);
    }

    pub fn get_total_bytes(&self) -> usize {
        let state = self.0.lock();
        state.entries.values().map(|inode| state.inodes[inode].content.len()).sum()
    }

    fn begin_operation(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.0.lock();
        match &mut state.remaining_operation_count {
            Some(0) => return Err(io::Error::other("injected disk failure")),
            Some(count) => *count -= 1,
            None => {}
        }
        Ok(state)
    }
}

impl DiskState {
    fn sync_entries(&mut self) {
        self.synced_entries = self.entries.clone();
        self.inodes.retain(|inode, _| self.entries.values().any(|linked| linked == inode));
    }

    fn get_inode(&mut self, inode: u64) -> io::Result<&mut Inode> {
        self.inodes.get_mut(&inode).ok_or(io::ErrorKind::NotFound.into())
    }
}

impl Inode {
    /// Extends the file to `end` if it is shorter, and saves the bytes from `offset` to `end`.
    fn record_change(&mut self, offset: usize, end: usize) {
        let old_length = self.content.len();
        self.content.resize(old_length.max(end), 0);
        let old_bytes = self.content[offset..end].to_vec();
        self.unsynced_changes.push(Change { offset, old_bytes, old_length });
    }

    /// Undoes unsynced changes, the newest first, so that each sector ends in a state that it had.
    fn crash(&mut self, random: &mut SmallRng) {
        let keep_probability = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
        let mut is_sector_kept = BTreeMap::new();
        let mut length = self.content.len();
        let mut is_length_kept = false;
        for change in std::mem::take(&mut self.unsynced_changes).into_iter().rev() {
            is_length_kept |= random.random_bool(keep_probability);
            if !is_length_kept {
                // An extension can also be partial, and end at any byte.
                let is_partial = change.old_length < length && random.random();
                let max_length = if is_partial { length } else { change.old_length };
                length = random.random_range(change.old_length..=max_length);
            }
            let end = change.offset + change.old_bytes.len();
            self.content.resize(self.content.len().max(end), 0);
            for sector in change.offset / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES) {
                let is_kept = is_sector_kept.entry(sector).or_insert(false);
                *is_kept |= random.random_bool(keep_probability);
                if !*is_kept {
                    let start = change.offset.max(sector * SECTOR_BYTES);
                    let stop = end.min((sector + 1) * SECTOR_BYTES);
                    let old_bytes = &change.old_bytes[start - change.offset..stop - change.offset];
                    self.content[start..stop].copy_from_slice(old_bytes);
                }
            }
        }
        self.content.resize(length, 0);
    }
}

impl Disk for MemoryDisk {
    type File = MemoryFile;

    fn get_path(&self, name: &str) -> PathBuf {
        Path::new("memory").join(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().entries.keys().cloned().collect())
    }

    fn open_file(&self, name: &str) -> io::Result<MemoryFile> {
        let inode = *self.0.lock().entries.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(MemoryFile { disk: self.clone(), inode })
    }

    fn create_file(&self, name: &str) -> io::Result<MemoryFile> {
        let mut state = self.begin_operation()?;
        state.counter += 1;
        let inode = state.counter;
        state.inodes.insert(inode, Inode::default());
        state.entries.insert(name.into(), inode);
        Ok(MemoryFile { disk: self.clone(), inode })
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut state = self.begin_operation()?;
        let inode = state.entries.remove(old_name).ok_or(io::ErrorKind::NotFound)?;
        state.entries.insert(new_name.into(), inode);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.begin_operation()?.entries.remove(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.begin_operation()?.sync_entries();
        Ok(())
    }

    fn exposes_stale_blocks(&self) -> bool {
        self.0.lock().exposes_stale_blocks
    }

    fn generate_salt(&self) -> u32 {
        SmallRng::seed_from_u64(self.0.lock().counter).random()
    }
}

impl DiskFile for MemoryFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.disk.0.lock().get_inode(self.inode)?.content.len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut state = self.disk.begin_operation()?;
        let inode = state.get_inode(self.inode)?;
        let (old_length, length) = (inode.content.len(), length as usize);
        inode.record_change(old_length.min(length), old_length.max(length));
        inode.content.truncate(length);
        Ok(())
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        let range = offset as usize..offset as usize + buffer.len();
        let bytes = state.get_inode(self.inode)?.content.get(range);
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.disk.begin_operation()?;
        let inode = state.get_inode(self.inode)?;
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        inode.record_change(start, end);
        inode.content[start..end].copy_from_slice(bytes);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.begin_operation()?.get_inode(self.inode)?.unsynced_changes.clear();
        Ok(())
    }
}
