//! In the steady state, neither a version, a retry record nor a cached get has an allocation of its own.

use torpor_proto::TxnId;
use torpor_proto::txn::{Outcome, RecordedOutcome, RetryKey, RetryRecord};

use super::*;

const ROW_COUNT: u64 = 20_000;
const TXNS_PER_BATCH: u64 = 100;

fn create_batch(first_number: u64) -> WriteBatch {
    let mut batch = WriteBatch::default();
    for number in first_number..first_number + TXNS_PER_BATCH {
        let (key, commit_ts) = (format_key(number * 7919 % ROW_COUNT), Timestamp(1 + number));
        let id = TxnId(u128::from(number).to_be_bytes());
        batch.retry_records.push(RetryRecord {
            key: RetryKey { anchor_key: key.clone(), id, first_try_ms: 1 },
            recorded_ts: commit_ts,
            outcome: RecordedOutcome::new(Outcome::Committed(commit_ts), None),
        });
        let put = Mutation::Put { key, value: vec![1; 100].into() };
        batch.writes.push(CommittedWrite::new(commit_ts, Default::default(), vec![put]).into());
    }
    batch
}

#[test]
fn writes_share_their_allocations_and_cached_gets_make_none() {
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), 256 << 20).unwrap();
    let allocation_counts = [0, ROW_COUNT].map(|start| {
        let numbers = (start..start + ROW_COUNT).step_by(TXNS_PER_BATCH as usize);
        let batches = Vec::from_iter(numbers.map(create_batch));
        engine.flush();
        allocation_counter::measure(|| batches.into_iter().for_each(|it| engine.write(it)))
            .count_total
    });
    assert!(allocation_counts.iter().all(|&it| it < ROW_COUNT / 6), "{allocation_counts:?}");

    let keys = Vec::from_iter((0..100).map(format_key));
    let (keys, mut hit_count) = (Vec::from_iter(keys.iter().map(|key| &key[..])), 0);
    let get_rows = || engine.visit_newest_rows(&keys, &mut |_, _| hit_count += 1);
    assert_eq!(allocation_counter::measure(get_rows).count_total, 0);
    assert!(hit_count > 90, "hit_count is {hit_count}");
}
