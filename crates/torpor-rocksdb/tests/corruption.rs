//! Damaged and unsupported files are refused, and never served.

use std::ffi::OsStr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{env, fs};

use tempfile::TempDir;
use torpor_engine::{Engine, WriteBatch};
use torpor_proto::txn::{CommittedWrite, Mutation, TxnHeader};
use torpor_proto::{Key, Timestamp};
use torpor_rocksdb::{OpenError, RocksEngine, read_flush_number};

const MEMORY_BYTES: usize = 8 << 20;
const ROW_COUNT: u64 = 2000;
const DIRECTORY_VARIABLE: &str = "TORPOR_TEST_CORRUPT_DIRECTORY";

fn format_key(index: u64) -> Key {
    format!("key-{index:06}").into()
}

fn create_engine(directory: &Path) {
    let engine = RocksEngine::open(directory, MEMORY_BYTES).unwrap();
    let writes = (1..=ROW_COUNT).map(|index| {
        let mutations = vec![Mutation::Put { key: format_key(index), value: format_key(index) }];
        let header = TxnHeader::default();
        Arc::new(CommittedWrite::new(Timestamp(index), header, mutations))
    });
    engine.write(WriteBatch { writes: writes.collect(), ..WriteBatch::default() });
    engine.flush();
}

/// Returns the largest file whose name contains `pattern`.
fn find_file(directory: &Path, pattern: &str) -> PathBuf {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    let matches = entries.filter(|entry| entry.file_name().to_string_lossy().contains(pattern));
    matches.max_by_key(|entry| entry.metadata().unwrap().len()).unwrap().path()
}

fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut content = fs::read(path).unwrap();
    edit(&mut content);
    fs::write(path, content).unwrap();
}

fn get_open_error(directory: &Path) -> OpenError {
    RocksEngine::open(directory, MEMORY_BYTES).err().expect("the engine opened")
}

fn read_rows_in_child_process(directory: &Path) -> Output {
    run_test_in_child_process("flipped_bit_stops_the_process_and_names_the_file", directory)
}

fn run_test_in_child_process(test_name: &str, directory: &Path) -> Output {
    Command::new(env::current_exe().unwrap())
        .args(["--exact", test_name, "--nocapture"])
        .env(DIRECTORY_VARIABLE, directory)
        // As in a container with a read-only root.
        .env("TMPDIR", directory.join("absent"))
        .current_dir(directory)
        .output()
        .unwrap()
}

/// The reads run in a child process, which is this test with `DIRECTORY_VARIABLE` set.
#[test]
fn flipped_bit_stops_the_process_and_names_the_file() {
    if let Some(directory) = env::var_os(DIRECTORY_VARIABLE) {
        let engine = RocksEngine::open(directory.as_ref(), MEMORY_BYTES).unwrap();
        for key in (1..=ROW_COUNT).map(format_key) {
            assert_eq!(engine.get(&key, Timestamp::MAX).unwrap().value, Some(key));
        }
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    create_engine(directory.path());
    let path = find_file(directory.path(), ".sst");
    edit_file(&path, |content| {
        let index = content.len() * 2 / 3;
        content[index] ^= 1;
    });
    let output = read_rows_in_child_process(directory.path());
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success());
    assert!(stderr.starts_with("fatal:") && stderr.contains(path.to_str().unwrap()), "{stderr}");
}

fn run_scrub_pass(engine: &RocksEngine) {
    let mut scrubber = torpor_rocksdb::Scrubber::new(engine, Duration::ZERO);
    loop {
        scrubber.run_step(std::time::SystemTime::now());
        if !scrubber.is_in_pass() {
            return;
        }
    }
}

#[test]
fn verification_finds_a_flipped_bit_in_rows_that_nothing_reads() {
    if let Some(directory) = env::var_os(DIRECTORY_VARIABLE) {
        let engine = RocksEngine::open(directory.as_ref(), MEMORY_BYTES).unwrap();
        return run_scrub_pass(&engine);
    }
    let directory = tempfile::tempdir().unwrap();
    create_engine(directory.path());
    let test_name = "verification_finds_a_flipped_bit_in_rows_that_nothing_reads";
    assert!(run_test_in_child_process(test_name, directory.path()).status.success());
    let path = find_file(directory.path(), ".sst");
    edit_file(&path, |content| {
        let index = content.len() * 2 / 3;
        content[index] ^= 1;
    });
    let output = run_test_in_child_process(test_name, directory.path());
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(stderr.starts_with("fatal:") && stderr.contains(path.to_str().unwrap()), "{stderr}");
}

const FILTER_TEST_NAME: &str = "verification_finds_a_flipped_bit_in_a_filter_or_the_properties";
const OFFSET_FILE: &str = "offset";

/// Returns whether a scrub of a copy of `original` names the table whose byte at `offset` is damaged.
fn is_flip_found_by_scrub(original: &Path, offset: usize) -> bool {
    let copy = copy_directory(original);
    fs::write(copy.path().join(OFFSET_FILE), offset.to_string()).unwrap();
    let path = find_file(copy.path(), ".sst");
    let output = run_test_in_child_process(FILTER_TEST_NAME, copy.path());
    let stderr = String::from_utf8_lossy(&output.stderr);
    stderr.starts_with("fatal:") && stderr.contains(path.to_str().unwrap())
}

/// Returns the offsets of the filter's top-level index and its trailer. The table's metaindex entry has
/// the lengths of its key and its value, the key, and the block's offset and length as two varints.
fn find_filter_index(table: &[u8]) -> Range<usize> {
    const KEY_PREFIX: &[u8] = b"partitionedfilter.";
    const TRAILER_BYTES: usize = 5;
    let key_offset = table.windows(KEY_PREFIX.len()).rposition(|it| it == KEY_PREFIX).unwrap();
    let value = &table[key_offset + usize::from(table[key_offset - 2])..];
    let mut varints = value
        .split_inclusive(|byte| byte & 0x80 == 0)
        .map(|bytes| bytes.iter().rfold(0, |number, byte| number << 7 | usize::from(byte & 0x7f)));
    let (offset, length) = (varints.next().unwrap(), varints.next().unwrap());
    assert!(length < 64, "the top-level index has {length} bytes");
    offset..offset + length + TRAILER_BYTES
}

/// The child process flips the bit after its start, which verifies the same blocks.
#[test]
fn verification_finds_a_flipped_bit_in_a_filter_or_the_properties() {
    /// Covers the filter, which has 10 bits for each row. Not all of the footer has a checksum.
    const TAIL_OFFSETS: Range<usize> = 60..5000;
    if let Some(directory) = env::var_os(DIRECTORY_VARIABLE).map(PathBuf::from) {
        let engine = RocksEngine::open(&directory, MEMORY_BYTES).unwrap();
        let offset: usize = fs::read_to_string(OFFSET_FILE).unwrap().parse().unwrap();
        edit_file(&find_file(&directory, ".sst"), |content| content[offset] ^= 1);
        return run_scrub_pass(&engine);
    }
    let original = tempfile::tempdir().unwrap();
    create_engine(original.path());
    let table = fs::read(find_file(original.path(), ".sst")).unwrap();
    let filter_index = find_filter_index(&table);
    let offsets = TAIL_OFFSETS.step_by(97).map(|tail_offset| table.len() - 1 - tail_offset);
    let edges = [filter_index.start - 1, filter_index.end];
    for offset in offsets.chain(edges).filter(|offset| !filter_index.contains(offset)) {
        assert!(is_flip_found_by_scrub(original.path(), offset), "missed offset {offset}");
    }
}

/// An open bug: RocksDB opens such a table without its filter, and reports nothing.
#[test]
#[should_panic(expected = "the scrub has missed the damage")]
fn verification_finds_a_flipped_bit_in_the_top_level_index_of_a_filter() {
    let original = tempfile::tempdir().unwrap();
    create_engine(original.path());
    let offset = find_filter_index(&fs::read(find_file(original.path(), ".sst")).unwrap()).start;
    assert!(is_flip_found_by_scrub(original.path(), offset), "the scrub has missed the damage");
}

/// The MANIFEST can end with records that name no file, and whose loss is harmless.
#[test]
fn truncated_manifest_is_refused_unless_no_data_is_lost() {
    let mut refusal_count = 0;
    for removed_bytes in [1, 10, 40, 100, 200] {
        let directory = tempfile::tempdir().unwrap();
        create_engine(directory.path());
        edit_file(&find_file(directory.path(), "MANIFEST"), |content| {
            content.truncate(content.len() - removed_bytes);
        });
        match RocksEngine::open(directory.path(), MEMORY_BYTES) {
            Ok(engine) => assert!(engine.get(&format_key(1), Timestamp::MAX).is_some()),
            Err(error) => {
                assert!(error.to_string().contains("MANIFEST"), "{error}");
                refusal_count += 1;
            }
        }
    }
    assert!(refusal_count > 0);
}

fn copy_directory(source: &Path) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }
    copy
}

/// Lists the offsets of a MANIFEST's records. A header has a checksum of 4 bytes, a length of 2 and a type.
fn list_record_offsets(manifest: &[u8]) -> Vec<usize> {
    let get_next = |&offset: &usize| {
        let length = u16::from_le_bytes([manifest[offset + 4], manifest[offset + 5]]);
        Some(offset + 7 + usize::from(length)).filter(|next| *next < manifest.len())
    };
    std::iter::successors(Some(0), get_next).collect()
}

#[test]
fn flipped_bit_in_a_manifest_record_type_is_refused_unless_no_data_is_lost() {
    let original = tempfile::tempdir().unwrap();
    create_engine(original.path());
    for offset in list_record_offsets(&fs::read(find_file(original.path(), "MANIFEST")).unwrap()) {
        for bit in 0..8 {
            let copy = copy_directory(original.path());
            edit_file(&find_file(copy.path(), "MANIFEST"), |content| {
                content[offset + 6] ^= 1 << bit
            });
            let (directory, (sender, receiver)) = (copy.path().to_owned(), mpsc::channel());
            std::thread::spawn(move || {
                _ = sender.send(RocksEngine::open(&directory, MEMORY_BYTES))
            });
            match receiver.recv_timeout(Duration::from_secs(30)) {
                Ok(Ok(engine)) => assert!(engine.get(&format_key(1), Timestamp::MAX).is_some()),
                Ok(Err(error)) => assert!(error.to_string().contains("MANIFEST"), "{error}"),
                Err(error) => {
                    panic!("open with bit {bit} flipped in the record at {offset}: {error}")
                }
            }
        }
    }
}

/// Opens a copy of `original` in which one byte of the file `name` has `value`.
fn check_open_ends(original: &Path, name: &OsStr, offset: usize, value: u8) {
    let copy = copy_directory(original);
    edit_file(&copy.path().join(name), |content| content[offset] = value);
    let (directory, (sender, receiver)) = (copy.path().to_owned(), mpsc::channel());
    std::thread::spawn(move || _ = sender.send(RocksEngine::open(&directory, MEMORY_BYTES)));
    let result = receiver.recv_timeout(Duration::from_secs(30));
    let result = result.unwrap_or_else(|error| panic!("{value} at {offset} of {name:?}: {error}"));
    if let Ok(engine) = result {
        assert!(engine.get(&format_key(ROW_COUNT), Timestamp::MAX).is_some());
    }
}

#[test]
fn no_manifest_record_type_hangs_the_start() {
    let original = tempfile::tempdir().unwrap();
    create_engine(original.path());
    let path = find_file(original.path(), "MANIFEST");
    for offset in &list_record_offsets(&fs::read(&path).unwrap())[..2] {
        for record_type in 0..=u8::MAX {
            check_open_ends(original.path(), path.file_name().unwrap(), offset + 6, record_type);
        }
    }
}

/// The write buffer exceeds a memtable, so RocksDB stores it in two steps.
#[test]
fn manifest_that_ends_within_a_flush_is_refused_only_if_that_flush_had_completed() {
    const VALUE_BYTES: usize = 1000;
    let original = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(original.path(), MEMORY_BYTES).unwrap();
    let first_marker = fs::read(original.path().join("TORPOR-ENGINE")).unwrap();
    let mutations = (1..=ROW_COUNT)
        .map(|index| Mutation::Put { key: format_key(index), value: vec![1; VALUE_BYTES].into() });
    let write = CommittedWrite::new(Timestamp(1), TxnHeader::default(), mutations.collect());
    engine.write(WriteBatch { writes: vec![Arc::new(write)], ..WriteBatch::default() });
    // The full buffer has started a flush. An explicit one would add a second.
    while read_flush_number(original.path()).unwrap() != Some(1) {
        std::thread::sleep(Duration::from_millis(10));
    }
    drop(engine);

    let manifest_path = find_file(original.path(), "MANIFEST");
    let mut partial_count = 0;
    for offset in list_record_offsets(&fs::read(&manifest_path).unwrap()) {
        for has_completed in [false, true] {
            let copy = copy_directory(original.path());
            let path = copy.path().join(manifest_path.file_name().unwrap());
            edit_file(&path, |content| content[offset + 5] ^= 0x10);
            if !has_completed {
                fs::write(copy.path().join("TORPOR-ENGINE"), &first_marker).unwrap();
            }
            let Ok(engine) = RocksEngine::open(copy.path(), MEMORY_BYTES) else { continue };
            let has_rows =
                [1, ROW_COUNT].map(|it| engine.get(&format_key(it), Timestamp::MAX).is_some());
            assert!(!has_completed || has_rows == [true; 2], "damage at {offset} loses rows");
            if has_rows == [true, false] {
                // The collector rewrites the marker, which must not claim the interrupted flush.
                engine.collect_garbage();
                drop(engine);
                RocksEngine::open(copy.path(), MEMORY_BYTES).unwrap();
                partial_count += 1;
            }
        }
    }
    assert!(partial_count > 0, "RocksDB has stored the buffer in one step");
}

/// Flips a bit in every `step_bytes` of the last `tail_bytes` of a file, each time in a new copy. A child
/// process then opens that copy and reads every row.
fn check_flips_name_the_file(pattern: &str, tail_bytes: usize, step_bytes: usize) {
    let original = tempfile::tempdir().unwrap();
    create_engine(original.path());
    let file_bytes = fs::read(find_file(original.path(), pattern)).unwrap().len();
    let mut refusal_count = 0;
    for offset in (file_bytes - tail_bytes..file_bytes).step_by(step_bytes) {
        let copy = copy_directory(original.path());
        let path = find_file(copy.path(), pattern);
        edit_file(&path, |content| content[offset] ^= 1 << (offset % 8));
        let output = read_rows_in_child_process(copy.path());
        let stderr = String::from_utf8_lossy(&output.stderr);
        let is_named = stderr.contains(path.to_str().unwrap());
        assert!(output.status.success() || is_named, "offset {offset} of {file_bytes}: {stderr}");
        refusal_count += usize::from(is_named);
    }
    assert!(refusal_count > 0);
}

#[test]
fn flipped_bit_in_the_properties_or_the_footer_names_the_table() {
    check_flips_name_the_file(".sst", 1200, 7);
}

#[test]
fn flipped_bit_in_the_current_file_names_it() {
    check_flips_name_the_file("CURRENT", 16, 1);
}

#[test]
fn missing_current_file_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    create_engine(directory.path());
    fs::remove_file(directory.path().join("CURRENT")).unwrap();
    let message = get_open_error(directory.path()).to_string();
    assert!(message.contains("CURRENT"), "{message}");
}

#[test]
fn newer_format_is_refused_and_differs_from_corruption() {
    let directory = tempfile::tempdir().unwrap();
    create_engine(directory.path());
    let path = directory.path().join("TORPOR-ENGINE");
    edit_file(&path, |content| content[3] = 99);
    assert!(matches!(get_open_error(directory.path()), OpenError::Corrupt { .. }));
    edit_file(&path, |content| {
        content.truncate(content.len() - 4);
        content.extend(crc32fast::hash(content).to_be_bytes());
    });
    let error = get_open_error(directory.path());
    assert!(matches!(error, OpenError::UnsupportedFormat { version: 99, .. }), "{error}");
}
