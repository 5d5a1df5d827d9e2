//! The export of a replica's missed versions.

use bytes::Bytes;
use rocksdb::perf::{PerfContext, PerfMetric, PerfStatsLevel, set_perf_stats};
use torpor_proto::KeyRange;

use super::*;

const VERSIONS_PER_BUCKET: u64 = 400;
const OLD_ROW_COUNT: u64 = 100_000;

type KeyPattern = fn(u64) -> u64;

/// Writes `bucket_count` buckets of the change index, with keys at `get_index` of each version's number.
/// Returns how many table blocks their export visits.
fn measure_export(bucket_count: u64, get_index: KeyPattern) -> u64 {
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), 16 * MEMORY_BYTES).unwrap();
    write_rows(&engine, 0..OLD_ROW_COUNT, 1, Some(100));
    let version_count = bucket_count * VERSIONS_PER_BUCKET;
    let create_write = |number| {
        let commit_ts = Timestamp::from_physical_ms(2000 + number * 4096 / VERSIONS_PER_BUCKET);
        let put = Mutation::Put { key: format_key(get_index(number)), value: vec![0; 8].into() };
        CommittedWrite::new(commit_ts, Default::default(), vec![put]).into()
    };
    let writes = (0..version_count).map(create_write).collect();
    engine.write(WriteBatch { writes, ..WriteBatch::default() });
    flush_and_wait(&engine);

    set_perf_stats(PerfStatsLevel::EnableCount);
    let mut context = PerfContext::default();
    context.reset();
    let (range, mut position, mut exported_count) = (KeyRange::default(), Some(Bytes::new()), 0);
    while let Some(cursor) = position {
        let chunk =
            engine.export_chunk(&range, to_timestamp(1), Timestamp::MAX, &cursor, 256 << 10);
        let chunk = chunk.unwrap();
        (exported_count, position) = (exported_count + chunk.writes.len(), chunk.next_cursor);
    }
    assert_eq!(exported_count as u64, version_count);
    context.metric(PerfMetric::BlockReadCount) + context.metric(PerfMetric::BlockCacheHitCount)
}

#[test]
fn export_reads_in_proportion_to_the_missed_versions() {
    let patterns: [(_, KeyPattern); 4] = [
        ("hot keys", |number| number % 20 * 5000),
        ("appended keys", |number| OLD_ROW_COUNT + number),
        ("descending keys", |number| OLD_ROW_COUNT - 1 - number),
        ("scattered keys", |number| number * 7919 % OLD_ROW_COUNT),
    ];
    for (name, get_index) in patterns {
        let [small_count, large_count] = [40, 160].map(|count| measure_export(count, get_index));
        assert!(large_count < 4 * small_count, "{name}: {small_count} and {large_count} blocks");
    }
}
