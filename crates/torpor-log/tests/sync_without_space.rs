//! A file system that reports the lack of space only at a sync, and then discards the unsynced writes.

use std::cell::{Cell, RefCell};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::rc::Rc;

use torpor_log::{Disk, DiskFile, FileDisk, Log, MemoryDisk, Stream};

struct DiscardingDisk {
    disk: MemoryDisk,
    /// Each sync takes the lowest bit, and fails if that is set.
    failure_mask: Rc<Cell<u64>>,
}

struct DiscardingFile {
    file: <MemoryDisk as Disk>::File,
    failure_mask: Rc<Cell<u64>>,
    unsynced_writes: RefCell<Vec<(u64, Vec<u8>)>>,
}

fn take_sync_result(failure_mask: &Cell<u64>) -> io::Result<()> {
    let kinds = [io::ErrorKind::StorageFull, io::ErrorKind::QuotaExceeded];
    match failure_mask.replace(failure_mask.get() >> 1) & 1 {
        0 => Ok(()),
        _ => Err(kinds[failure_mask.get() as usize & 1].into()),
    }
}

impl DiscardingDisk {
    fn wrap_file(&self, file: <MemoryDisk as Disk>::File) -> DiscardingFile {
        let failure_mask = self.failure_mask.clone();
        DiscardingFile { file, failure_mask, unsynced_writes: RefCell::default() }
    }
}

impl Disk for DiscardingDisk {
    type File = DiscardingFile;

    fn get_path(&self, name: &str) -> PathBuf {
        self.disk.get_path(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.disk.list_files()
    }

    fn open_file(&self, name: &str) -> io::Result<DiscardingFile> {
        Ok(self.wrap_file(self.disk.open_file(name)?))
    }

    fn create_file(&self, name: &str) -> io::Result<DiscardingFile> {
        Ok(self.wrap_file(self.disk.create_file(name)?))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.disk.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        take_sync_result(&self.failure_mask)?;
        self.disk.sync_directory()
    }

    fn generate_salt(&self) -> u32 {
        self.disk.generate_salt()
    }

    fn exposes_stale_blocks(&self) -> bool {
        self.disk.exposes_stale_blocks()
    }
}

impl DiskFile for DiscardingFile {
    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_length(length)
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_bytes(offset, buffer)
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.unsynced_writes.borrow_mut().push((offset, bytes.to_vec()));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let writes = self.unsynced_writes.take();
        take_sync_result(&self.failure_mask)?;
        writes.iter().try_for_each(|(offset, bytes)| self.file.write_bytes(*offset, bytes))?;
        self.file.sync()
    }
}

/// The failures move through a creation, batches, new segments and a recovery.
#[test]
fn two_syncs_without_space_at_any_step_lose_no_record() {
    for create_disk in [MemoryDisk::default, MemoryDisk::with_stale_blocks] {
        for sync_index in 0.. {
            let (disk, failure_mask) = (create_disk(), Rc::new(Cell::new(0b11 << sync_index)));
            let mut expected = Vec::new();
            for _ in 0..2 {
                let wrapper =
                    DiscardingDisk { disk: disk.clone(), failure_mask: failure_mask.clone() };
                let mut log = Log::open(wrapper, |_, _| Ok(())).unwrap();
                for record_bytes in [10, 20, 100_000] {
                    let record = vec![expected.len() as u8 + 1; record_bytes];
                    log.append(Stream::Data, &record);
                    log.sync().unwrap();
                    expected.push(record);
                    assert!(read_after_crash(&disk) == expected, "sync_index {sync_index}");
                    if record_bytes == 20 {
                        log.start_segment().unwrap();
                    }
                }
            }
            if failure_mask.get() != 0 {
                assert!(sync_index >= 10, "only {sync_index} syncs have failed");
                break;
            }
        }
    }
}

fn read_after_crash(disk: &MemoryDisk) -> Vec<Vec<u8>> {
    let (copy, mut records) = (disk.create_copy(), Vec::new());
    copy.crash(0);
    let log = Log::open(copy, |_, record| {
        records.push(record.to_vec());
        Ok(())
    });
    log.unwrap();
    records
}

/// A repeated creation relies on this after a failed sync of the directory, as `MemoryDisk` models it.
#[test]
fn repeated_creation_of_a_real_file_writes_a_new_directory_entry() {
    let directory = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(directory.path()).unwrap();
    // An open file keeps its inode number in use.
    let [(_file, first_inode), (_, second_inode)] = [(); 2].map(|()| {
        let file = disk.create_file("segment").unwrap();
        (file, disk.get_path("segment").metadata().unwrap().ino())
    });
    assert_ne!(first_inode, second_inode, "the second creation has kept the directory entry");
}
