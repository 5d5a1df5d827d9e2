//! Versions of the longest keys compress a hundredfold, but their indexes do not.

use rocksdb::{DB, Options, properties};
use torpor_proto::limits::MAX_KEY_BYTES;

use super::*;

#[test]
fn indexes_of_overwritten_long_keys_stay_within_the_memory() {
    const VERSION_COUNT: u64 = 4000;
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    let create_key = |index: u64| {
        let mut key = format_key(index * 7 % 100).to_vec();
        key.resize(MAX_KEY_BYTES, 0);
        Key::from(key)
    };
    for index in 0..VERSION_COUNT {
        let put = Mutation::Put { key: create_key(index), value: "value".into() };
        let write = CommittedWrite::new(Timestamp(1 + index), Default::default(), vec![put]);
        engine.wait_for_capacity();
        engine.write(WriteBatch { writes: vec![write.into()], ..WriteBatch::default() });
    }
    flush_and_wait(&engine);
    assert!((0..100).all(|index| engine.get(&create_key(index), Timestamp(100)).is_some()));
    let gauges = engine.collect_gauges();
    let get_gauge = |name| gauges.iter().find(|gauge| gauge.0 == name).unwrap().2;
    let cache_bytes = get_gauge("engine_block_cache_bytes");
    assert!(cache_bytes < 2 * get_gauge("engine_block_cache_limit_bytes"), "{cache_bytes}");
    drop(engine);

    let db = DB::open_for_read_only(&Options::default(), directory.path(), false).unwrap();
    let file_sizes = Vec::from_iter(db.live_files().unwrap().iter().map(|file| file.size));
    let properties = db.property_value(properties::AGGREGATED_TABLE_PROPERTIES).unwrap().unwrap();
    let field = properties.split("; ").find(|it| it.starts_with("index block size")).unwrap();
    let index_bytes: usize = field.rsplit('=').next().unwrap().parse().unwrap();
    // An index is in memory until its table is finished. A file's size bounds it only if it is not compressed.
    assert!(index_bytes < file_sizes.iter().sum(), "{index_bytes} index bytes in {file_sizes:?}");
    assert!(file_sizes.iter().all(|&size| size < MEMORY_BYTES / 2), "{file_sizes:?}");
}
