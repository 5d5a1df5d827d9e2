//! Damaged and unsupported files are refused, and never served.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::{env, fs};

use torpor_proto::txn::{CommittedWrite, Mutation, TxnHeader};
use torpor_proto::{Key, Timestamp};
use torpor_rocksdb::{OpenError, RocksEngine};
use torpor_store::engine::{Engine, WriteBatch};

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
    let output = Command::new(env::current_exe().unwrap())
        .args(["--exact", "flipped_bit_stops_the_process_and_names_the_file"])
        .env(DIRECTORY_VARIABLE, directory.path())
        .current_dir(directory.path())
        .output()
        .unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success());
    assert!(stderr.starts_with("fatal:") && stderr.contains(path.to_str().unwrap()), "{stderr}");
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
