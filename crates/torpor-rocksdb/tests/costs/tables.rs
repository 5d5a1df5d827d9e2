//! What the tables of a restore cost.

use torpor_engine::rows::{RowRef, compress_rows, inspect_table};
use torpor_engine::{Engine, WriteBatch};
use torpor_proto::feed::FeedFilter;
use torpor_proto::table::CommittedTable;
use torpor_proto::txn::TxnHeader;
use torpor_proto::{KeyRange, Timestamp};
use torpor_rocksdb::RocksEngine;

const ROW_COUNT: u64 = 5000;

fn create_batch(table_index: u64) -> WriteBatch {
    let (prefix, mut rows) = (format!("{table_index:02}/"), Vec::new());
    for index in 0..ROW_COUNT {
        let key = format!("{prefix}{index:04}");
        RowRef { key: key.as_bytes(), value: Some(b"1"), deadline_ms: None }.encode_into(&mut rows);
    }
    let (frame, range) = (compress_rows(&rows), KeyRange::from_prefix(prefix.as_bytes()));
    let summary = inspect_table(&frame, &range).unwrap();
    let header = TxnHeader { origin: "restore".into(), ..TxnHeader::default() };
    let first_ts = Timestamp(10 * (100 - table_index));
    let table = CommittedTable { first_ts, header, range, summary, is_measured: false, frame };
    WriteBatch { tables: vec![table.into()], ..WriteBatch::default() }
}

#[test]
fn tables_in_any_order_are_neither_flushed_nor_read_by_a_feed_that_skips_their_writer() {
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), 64 << 20).unwrap();
    (0..12).for_each(|index| engine.write(create_batch(index * 5 % 12)));
    engine.flush();
    let counters = engine.collect_counters();
    assert_eq!(counters.iter().find(|it| it.0 == "engine_flushed_bytes").unwrap().2, 0);
    for (origin, expected_count) in [("restore", 0), ("other", 12 * ROW_COUNT as usize)] {
        let filter = FeedFilter { skipped_origins: vec![origin.into()], ..FeedFilter::default() };
        let (range, to) = (KeyRange::default(), Timestamp(2000));
        let page = engine.read_filtered_changes(&range, &filter, Timestamp::ZERO, to, 1 << 30);
        let row_count: usize = page.writes.iter().map(|write| write.mutations.len()).sum();
        assert_eq!((row_count, page.to), (expected_count, to));
    }
}
