//! Recovery after crashes and damage, through the public API.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use torpor_log::{Disk, DiskFile, FileDisk, Log, LogError, MemoryDisk, Stream, SyncPosition};

type Record = (Stream, Vec<u8>);

const MANIFEST: &str = "MANIFEST";
const SEGMENTS: [&str; 3] = ["000000000001.wal", "000000000002.wal", "000000000003.wal"];
const SYNC_MARKER_BYTES: usize = 16;

fn open_log<D: Disk>(disk: D) -> Result<(Log<D>, Vec<Record>), LogError> {
    let mut records = Vec::new();
    let log = Log::open(disk, |stream, record| {
        records.push((stream, record.to_vec()));
        Ok(())
    })?;
    Ok((log, records))
}

#[track_caller]
fn assert_open_fails(disk: MemoryDisk, file_name: &str) -> LogError {
    let error = open_log(disk).err().expect("recovery accepted a damaged log");
    assert!(error.to_string().contains(file_name), "expected {file_name} in: {error}");
    error
}

fn read_file(disk: &MemoryDisk, name: &str) -> Vec<u8> {
    let file = disk.open_file(name).unwrap();
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_bytes(0, &mut bytes).unwrap();
    bytes
}

/// Returns a copy of `disk` in which `edit` has changed the file `name`.
fn edit_copy(disk: &MemoryDisk, name: &str, edit: impl FnOnce(&mut Vec<u8>)) -> MemoryDisk {
    let mut bytes = read_file(disk, name);
    edit(&mut bytes);
    let copy = disk.create_copy();
    copy.create_file(name).unwrap().write_bytes(0, &bytes).unwrap();
    copy
}

/// Returns a record of random bytes, zeros or sparse bits. The last two resemble a torn write.
fn generate_record(random: &mut SmallRng) -> Record {
    let max_length = [4, 100, 100, 3000, 3000, 50_000][random.random_range(0..6)];
    let mut bytes = vec![0; random.random_range(0..max_length)];
    match random.random_range(0..4) {
        0 => {}
        1 => bytes.iter_mut().step_by(700).for_each(|byte| *byte = 1),
        _ => random.fill(bytes.as_mut_slice()),
    }
    (if random.random() { Stream::Data } else { Stream::Witness }, bytes)
}

/// A log of three segments with two batches each. Each batch has one record.
struct Fixture {
    disk: MemoryDisk,
    records: Vec<Record>,
    segment_bytes: usize,
}

fn create_fixture() -> Fixture {
    let disk = MemoryDisk::default();
    let (mut log, mut records) = open_log(disk.clone()).unwrap();
    for index in 0..6 {
        if index == 2 || index == 4 {
            log.start_segment().unwrap();
        }
        // The second batch of a segment contains an all-zero sector.
        let record = [vec![index + 1; 20], vec![0; usize::from(index % 2) * 1100]].concat();
        log.append(Stream::Data, &record);
        log.sync().unwrap();
        records.push((Stream::Data, record));
    }
    Fixture { disk, records, segment_bytes: log.get_segment_bytes() as usize }
}

/// What a log must hold: the records from `first_index` on, at least up to `synced_count`.
#[derive(Default)]
struct Model {
    records: Vec<Record>,
    first_index: usize,
    /// Equals `first_index`, unless a deletion was interrupted.
    requested_first_index: usize,
    synced_count: usize,
    synced_position: SyncPosition,
}

impl Model {
    fn run_operations(
        &mut self,
        log: &mut Log<MemoryDisk>,
        random: &mut SmallRng,
    ) -> Result<(), LogError> {
        let mut written_count = self.records.len();
        let mut checkpoint = None;
        for _ in 0..random.random_range(0..30) {
            match random.random_range(0..12) {
                0 => checkpoint = Some((log.start_segment()?, written_count)),
                1 => {
                    let Some((segment, first_index)) = checkpoint else { continue };
                    self.requested_first_index = first_index;
                    log.delete_segments_before(segment)?;
                    self.first_index = first_index;
                    self.synced_count = self.records.len();
                }
                2 | 3 => log.write_batch()?,
                4 | 5 => {
                    self.synced_position = log.sync()?;
                    self.synced_count = self.records.len();
                }
                _ => {
                    let (stream, record) = generate_record(random);
                    log.append(stream, &record);
                    self.records.push((stream, record));
                }
            }
            if log.get_pending_bytes() == 0 {
                written_count = self.records.len();
            }
        }
        Ok(())
    }

    /// Checks the recovered records, adopts them, and returns whether any unsynced one was lost.
    fn check_recovered(&mut self, recovered: Vec<Record>, seed: u64) -> bool {
        let first_index = [self.first_index, self.requested_first_index]
            .into_iter()
            .find(|&index| {
                self.records[index..].starts_with(&recovered)
                    && index + recovered.len() >= self.synced_count
            })
            .unwrap_or_else(|| panic!("seed {seed}: recovered wrong or too few records"));
        let has_lost_records = first_index + recovered.len() < self.records.len();
        let synced_position = self.synced_position;
        let synced_count = recovered.len();
        *self = Self { records: recovered, synced_count, synced_position, ..Self::default() };
        has_lost_records
    }
}

#[test]
fn crashes_at_any_operation_keep_all_synced_records() {
    check_crashes_at_any_operation(MemoryDisk::default);
}

#[test]
fn crashes_that_expose_stale_blocks_keep_all_synced_records() {
    check_crashes_at_any_operation(MemoryDisk::with_stale_blocks);
}

fn check_crashes_at_any_operation(create_disk: fn() -> MemoryDisk) {
    let (mut loss_count, mut interrupted_recovery_count) = (0, 0);
    for seed in 0..3000 {
        let mut random = SmallRng::seed_from_u64(seed);
        let disk = create_disk();
        let mut model = Model::default();
        for _ in 0..8 {
            let max_operation_count = [10, 60, 1000][random.random_range(0..3)];
            disk.fail_after(random.random_range(0..max_operation_count));
            let result = open_log(disk.clone())
                .inspect_err(|_| interrupted_recovery_count += 1)
                .and_then(|(mut log, recovered)| {
                    assert!(log.get_synced_position() >= model.synced_position, "seed {seed}");
                    loss_count += usize::from(model.check_recovered(recovered, seed));
                    model.run_operations(&mut log, &mut random)
                });
            assert!(matches!(result, Ok(()) | Err(LogError::Io { .. })), "seed {seed}: {result:?}");
            // Otherwise only the process stops, and unsynced writes stay in the page cache.
            if random.random_bool(0.7) {
                disk.crash(random.random());
            }
        }
    }
    assert!(loss_count > 1000 && interrupted_recovery_count > 1000);
}

#[test]
fn power_loss_tears_batches_in_every_way() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open_log(disk.clone()).unwrap();
    log.append(Stream::Data, &[7; 2000]);
    log.write_batch().unwrap();
    let mut outcomes = std::collections::BTreeSet::new();
    for seed in 0..500 {
        let copy = disk.create_copy();
        copy.crash(seed);
        let bytes = read_file(&copy, SEGMENTS[0]);
        let sectors = [100, 600, 1100, 1600].map(|index| bytes.get(index) == Some(&7));
        outcomes.insert(sectors);
        let (_, records) = open_log(copy).unwrap();
        assert_eq!(records.len() == 1, sectors == [true; 4] && bytes.len() >= 2032, "seed {seed}");
    }
    assert_eq!(outcomes.len(), 16, "expected every subset of the four sectors");
}

#[test]
fn every_flipped_bit_in_synced_data_is_reported() {
    let Fixture { disk, segment_bytes, .. } = create_fixture();
    let without_marker = edit_copy(&disk, SEGMENTS[2], |bytes| bytes[segment_bytes..].fill(0));
    for disk in [disk, without_marker] {
        for name in [MANIFEST].into_iter().chain(SEGMENTS) {
            for bit_index in 0..read_file(&disk, name).len().min(segment_bytes) * 8 {
                let copy =
                    edit_copy(&disk, name, |bytes| bytes[bit_index / 8] ^= 1 << (bit_index % 8));
                assert!(matches!(assert_open_fails(copy, name), LogError::Corrupt { .. }));
            }
        }
    }
}

#[test]
fn flipped_bit_after_power_loss_is_reported_or_harmless() {
    let Fixture { disk, records, .. } = create_fixture();
    let mut error_count = 0;
    for seed in 0..2000 {
        let copy = disk.create_copy();
        copy.crash(seed);
        let name = copy.flip_bit(seed).unwrap();
        match open_log(copy) {
            Ok((_, recovered)) => assert_eq!(recovered, records, "seed {seed}"),
            Err(error) => {
                assert!(error.to_string().contains(&name), "seed {seed}: {error}");
                error_count += 1;
            }
        }
    }
    assert!(error_count > 1900, "only {error_count} flipped bits were in synced data");
}

#[test]
fn sync_marker_exposes_a_zeroed_sector_in_the_last_batch() {
    let Fixture { disk, .. } = create_fixture();
    assert_open_fails(edit_copy(&disk, SEGMENTS[2], |bytes| bytes[..512].fill(0)), SEGMENTS[2]);
}

#[test]
fn missing_file_is_reported() {
    let Fixture { disk, .. } = create_fixture();
    for name in [MANIFEST].into_iter().chain(SEGMENTS) {
        let copy = disk.create_copy();
        copy.remove_file(name).unwrap();
        assert!(matches!(assert_open_fails(copy, name), LogError::Missing { .. }));
    }
}

#[test]
fn truncated_or_misplaced_closed_segment_is_reported() {
    let Fixture { disk, segment_bytes, .. } = create_fixture();
    for length in 0..segment_bytes {
        let copy = edit_copy(&disk, SEGMENTS[1], |bytes| bytes.truncate(length));
        assert_open_fails(copy, SEGMENTS[1]);
    }
    let copy = edit_copy(&disk, SEGMENTS[1], |bytes| *bytes = read_file(&disk, SEGMENTS[0]));
    assert_open_fails(copy, SEGMENTS[1]);
}

#[test]
fn outdated_manifest_is_reported() {
    let Fixture { disk, .. } = create_fixture();
    let old_manifest = read_file(&disk, MANIFEST);
    let (mut log, _) = open_log(disk.clone()).unwrap();
    log.start_segment().unwrap();
    log.append(Stream::Data, b"new");
    log.sync().unwrap();
    assert_open_fails(edit_copy(&disk, MANIFEST, |bytes| *bytes = old_manifest), MANIFEST);
}

#[test]
fn last_segment_cut_at_any_byte_recovers_a_prefix() {
    let Fixture { disk, records, segment_bytes } = create_fixture();
    for length in 0..segment_bytes {
        let truncated = edit_copy(&disk, SEGMENTS[2], |bytes| bytes.truncate(length));
        let zeroed = edit_copy(&disk, SEGMENTS[2], |bytes| bytes[length..].fill(0));
        for copy in [truncated, zeroed] {
            let (log, recovered) = open_log(copy).unwrap();
            assert!(records[..5].starts_with(&recovered) && recovered.len() >= 4);
            assert_eq!(log.get_synced_position(), SyncPosition(recovered.len() as u64));
        }
    }
}

#[test]
fn arbitrary_bytes_never_become_records() {
    let Fixture { disk, records, segment_bytes } = create_fixture();
    for seed in 0..5000 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut garbage = vec![0; random.random_range(1..600)];
        random.fill(garbage.as_mut_slice());

        let tail_offset = segment_bytes + random.random_range(0..2) * SYNC_MARKER_BYTES;
        let copy = edit_copy(&disk, SEGMENTS[2], |bytes| {
            bytes.splice(tail_offset.., garbage.clone());
        });
        assert_eq!(open_log(copy).unwrap().1, records, "seed {seed}");

        let name = [MANIFEST, SEGMENTS[0], SEGMENTS[2]][random.random_range(0..3)];
        let copy = edit_copy(&disk, name, |bytes| {
            let start = random.random_range(0..bytes.len().min(segment_bytes));
            bytes.splice(start..bytes.len().min(start + garbage.len()), garbage);
        });
        match open_log(copy) {
            Ok((_, recovered)) => assert!(records.starts_with(&recovered), "seed {seed}"),
            Err(error) => assert!(error.to_string().contains(name), "seed {seed}: {error}"),
        }
    }
}

#[test]
fn newer_format_version_is_refused() {
    let copy = edit_copy(&create_fixture().disk, MANIFEST, |bytes| {
        bytes[8] = 2;
        bytes.truncate(bytes.len() - 4);
        bytes.extend(crc32fast::hash(bytes).to_le_bytes());
    });
    let error = assert_open_fails(copy, MANIFEST);
    assert!(matches!(error, LogError::UnsupportedVersion { version: 2, .. }), "{error}");
}

#[test]
fn rejected_record_is_reported_with_its_file() {
    let result = Log::open(create_fixture().disk, |_, _| Err("unknown record kind".into()));
    let message = result.err().unwrap().to_string();
    assert!(message.contains(SEGMENTS[0]) && message.contains("unknown record kind"), "{message}");
}

#[test]
fn failed_sync_is_never_retried() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open_log(disk.clone()).unwrap();
    log.append(Stream::Data, b"record");
    log.write_batch().unwrap();
    disk.fail_after(0);
    assert!(matches!(log.sync(), Err(LogError::Io { .. })));
    disk.fail_after(usize::MAX);
    assert!(matches!(log.sync(), Err(LogError::Poisoned { .. })));
    assert!(matches!(log.start_segment(), Err(LogError::Poisoned { .. })));
    assert_eq!(log.get_synced_position(), SyncPosition(0));
}

#[test]
fn idle_log_reserves_little_space() {
    let disk = MemoryDisk::default();
    let (mut log, _) = open_log(disk.clone()).unwrap();
    for _ in 0..3600 {
        log.append(Stream::Witness, &[1; 100]);
        log.sync().unwrap();
        assert!(disk.get_total_bytes() as u64 <= log.get_segment_bytes() + (16 << 10));
    }
}

#[test]
fn file_disk_recovers_truncates_and_locks() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node/log");
    let (mut log, _) = open_log(FileDisk::open(&path).unwrap()).unwrap();
    assert!(matches!(FileDisk::open(&path), Err(LogError::Locked { .. })));
    log.append(Stream::Data, b"deleted");
    log.sync().unwrap();
    log.append(Stream::Witness, b"kept");
    let segment = log.start_segment().unwrap();
    assert_eq!(log.get_segment_bytes(), 0);
    log.delete_segments_before(segment).unwrap();
    let segment_bytes = log.get_segment_bytes();
    drop(log);

    assert!(!path.join(SEGMENTS[0]).exists());
    let (log, records) = open_log(FileDisk::open(&path).unwrap()).unwrap();
    assert_eq!(records, [(Stream::Witness, b"kept".to_vec())]);
    assert_eq!(log.get_synced_position(), SyncPosition(2));
    assert_eq!(log.get_segment_bytes(), segment_bytes);
}

#[test]
fn torn_batch_with_stale_blocks_is_cut_off() {
    let mut stale_count = 0;
    for seed in 0..600 {
        let disk = MemoryDisk::with_stale_blocks();
        let (mut log, _) = open_log(disk.clone()).unwrap();
        log.append(Stream::Data, &[7; 2000]);
        disk.fail_after(seed as usize % 7);
        let is_synced = log.sync().is_ok();
        disk.crash(seed);
        let bytes = read_file(&disk, SEGMENTS[0]);
        let is_stale = bytes.get(1100).is_some_and(|byte| ![0, 7].contains(byte));
        let record_count = open_log(disk).unwrap().1.len();
        assert!(if record_count == 0 { !is_synced } else { !is_stale }, "seed {seed}");
        stale_count += usize::from(is_stale);
    }
    assert!(stale_count > 20, "only {stale_count} crashes exposed a stale block");
}

#[test]
fn foreign_sector_in_a_synced_batch_without_its_marker_is_reported() {
    for disk in [MemoryDisk::default(), MemoryDisk::with_stale_blocks()] {
        let (mut log, _) = open_log(disk.clone()).unwrap();
        log.append(Stream::Data, &[7; 2000]);
        log.sync().unwrap();
        let copy = edit_copy(&disk, SEGMENTS[0], |bytes| bytes[1024..].fill(0xab));
        assert!(matches!(assert_open_fails(copy, SEGMENTS[0]), LogError::Corrupt { .. }));
    }
}
