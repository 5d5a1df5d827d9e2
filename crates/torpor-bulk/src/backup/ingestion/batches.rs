//! Divides a store's regions into batches, each of which one thread loads. It has no I/O.

use std::ops::Range;

/// A smaller batch would make a needlessly small table file.
const MIN_BATCH_BYTES: u64 = 8 << 20;
/// About one table file of the usual size, and the most that a restart repeats for each thread.
pub(super) const MAX_BATCH_BYTES: u64 = 128 << 20;
/// So that the threads end at about the same time.
const BATCHES_PER_THREAD: u64 = 4;

/// What one range needs.
pub(super) struct RangeInput {
    /// The indexes of the snapshot's chunks. Neither bound decreases from one range to the next.
    pub chunk_indexes: Range<usize>,
    pub change_bytes: u64,
    /// Loaded replicas lie between the previous range and this one, and no table may span them.
    pub follows_data: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Batch {
    pub range_indexes: Range<usize>,
    /// Ascending.
    pub chunk_indexes: Vec<usize>,
    pub change_bytes: u64,
}

/// `chunk_sizes` has the bytes of each chunk. The batches cover the ranges in order.
pub(super) fn plan_batches(
    ranges: &[RangeInput],
    chunk_sizes: &[u64],
    thread_count: usize,
) -> Vec<Batch> {
    let count_bytes = |batch: &Batch| {
        batch.change_bytes + batch.chunk_indexes.iter().map(|it| chunk_sizes[*it]).sum::<u64>()
    };
    let total_bytes: u64 =
        group_ranges(ranges, chunk_sizes, u64::MAX).iter().map(count_bytes).sum();
    let target_bytes = total_bytes / (BATCHES_PER_THREAD * thread_count as u64);
    group_ranges(ranges, chunk_sizes, target_bytes.clamp(MIN_BATCH_BYTES, MAX_BATCH_BYTES))
}

fn group_ranges(ranges: &[RangeInput], chunk_sizes: &[u64], target_bytes: u64) -> Vec<Batch> {
    let (mut batches, mut batch_bytes) = (Vec::<Batch>::new(), 0);
    for (index, range) in ranges.iter().enumerate() {
        let last_index = batches.last().and_then(|batch| batch.chunk_indexes.last());
        // Two batches both read a chunk that they share, which adds at most a third to the first.
        let shared_index = last_index.filter(|it| range.chunk_indexes.contains(it));
        let shared_bytes = shared_index.map_or(0, |index| chunk_sizes[*index]);
        if index == 0 || range.follows_data || batch_bytes >= target_bytes.max(3 * shared_bytes) {
            let (range_indexes, chunk_indexes) = (index..index, Vec::new());
            batches.push(Batch { range_indexes, chunk_indexes, change_bytes: 0 });
            batch_bytes = 0;
        }
        let batch = batches.last_mut().expect("the first range has started a batch");
        let first_new_index = batch.chunk_indexes.last().map_or(0, |index| index + 1);
        let new_indexes = range.chunk_indexes.start.max(first_new_index)..range.chunk_indexes.end;
        batch_bytes +=
            range.change_bytes + new_indexes.clone().map(|it| chunk_sizes[it]).sum::<u64>();
        batch.chunk_indexes.extend(new_indexes);
        batch.change_bytes += range.change_bytes;
        batch.range_indexes.end = index + 1;
    }
    batches
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn create_range(chunk_indexes: Range<usize>, change_bytes: u64) -> RangeInput {
        RangeInput { chunk_indexes, change_bytes, follows_data: false }
    }

    fn count_chunk_reads(batches: &[Batch]) -> usize {
        batches.iter().map(|batch| batch.chunk_indexes.len()).sum()
    }

    #[test]
    fn chunk_of_many_small_regions_is_read_once() {
        let ranges = Vec::from_iter((0..4000).map(|it| create_range(it / 1000..it / 1000 + 1, 0)));
        let batches = plan_batches(&ranges, &[16 * MIB; 4], 8);
        assert_eq!((batches.len(), count_chunk_reads(&batches)), (4, 4));
    }

    #[test]
    fn misaligned_regions_read_at_most_half_of_the_chunks_twice() {
        let ranges = Vec::from_iter((0..99).map(|it| create_range(it..it + 2, 0)));
        let batches = plan_batches(&ranges, &[20 * MIB; 100], 64);
        assert!(batches.len() > 30 && count_chunk_reads(&batches) <= 150, "{batches:?}");
    }

    #[test]
    fn changes_within_one_chunk_are_merged_in_parallel() {
        let ranges = Vec::from_iter((0..10).map(|_| create_range(0..1, 30 * MIB)));
        assert_eq!(plan_batches(&ranges, &[MIB], 8).len(), 10);
    }

    #[test]
    fn batch_skips_the_chunks_of_other_stores_and_ends_before_loaded_replicas() {
        let mut ranges = [0, 5, 7].map(|it| create_range(it..it + 1, 1));
        ranges[2].follows_data = true;
        let expected = [
            Batch { range_indexes: 0..2, chunk_indexes: vec![0, 5], change_bytes: 2 },
            Batch { range_indexes: 2..3, chunk_indexes: vec![7], change_bytes: 1 },
        ];
        assert_eq!(plan_batches(&ranges, &[1; 8], 1), expected);
    }
}
