//! The versions and the retry records of a write buffer.
//!
//! The entries are cut by user key into partitions with a lock each, so that workers rarely meet. The boundaries
//! never change: they are quantiles of the previous buffer's keys. They affect only speed. An entry never
//! changes or moves, so a reader holds a lock only while it copies the references of one leaf.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::fast::RandomState;
use parking_lot::Mutex;
use self_cell::self_cell;
use smallvec::SmallVec;
use torpor_proto::{Timestamp, cpu_cache};

use super::arena::Arena;
use super::boundaries::Boundaries;
use super::encoding::{EncodedBatch, Extent};
use super::row_filter::RowFilter;
use super::tree::{Entry, Tree};
use crate::format::{Bounds, RETRY_SPACE, append_timestamp, get_row_end, get_row_prefix};

/// A successor has a partition for about the product of these many versions.
const VERSIONS_PER_SAMPLE: usize = 16;
const SAMPLES_PER_PARTITION: usize = 8;
/// After this many steps within one row, a search is cheaper than further steps.
const MAX_STEPS: usize = 16;
const PREFETCH_DISTANCE: usize = 8;

/// The versions, and the retry records.
#[derive(Default)]
#[repr(align(128))]
struct Partition<'a>(Mutex<[Tree<'a>; 2]>);

type Batch<T> = SmallVec<[T; cpu_cache::BATCH_LENGTH]>;
type Partitions<'a> = Vec<Partition<'a>>;

self_cell! {
    struct StoredPartitions {
        owner: Arena,
        #[not_covariant]
        dependent: Partitions,
    }
}

pub struct EntryIndex {
    /// Row prefixes without the space byte, so that no row spans two partitions.
    boundaries: Boundaries,
    partitions: StoredPartitions,
    filter: RowFilter,
    expected_version_count: usize,
    hasher: RandomState,
}

/// Yields the entries of a range, and at least those that were inserted before its creation.
pub struct Entries<'a> {
    index: &'a EntryIndex,
    /// Does not include `leaf`.
    remaining: Bounds,
    remaining_partitions: Range<usize>,
    is_reverse: bool,
    /// The next entry is last.
    leaf: Vec<Entry<'a>>,
    prefetched_value_bytes: Option<usize>,
}

fn get_tree_index(key: &[u8]) -> usize {
    usize::from(key[0] == RETRY_SPACE)
}

impl EntryIndex {
    pub fn new(boundaries: Boundaries, expected_version_count: usize) -> Self {
        let partitions = StoredPartitions::new(Arena::default(), |_| {
            (0..=boundaries.count_keys()).map(|_| Partition::default()).collect()
        });
        // Each version can have a retry record.
        let filter = RowFilter::new(2 * expected_version_count);
        Self {
            boundaries,
            partitions,
            filter,
            expected_version_count,
            hasher: RandomState::default(),
        }
    }

    /// Returns an empty index whose partitions suit keys like those in this one.
    pub fn create_successor(&self) -> Self {
        let samples = self.partitions.with_dependent(|_, partitions| {
            let mut samples = Vec::new();
            let mut is_sampled = (0..VERSIONS_PER_SAMPLE).map(|index| index == 0).cycle();
            for partition in partitions {
                let (trees, start) = (partition.0.lock(), samples.len());
                let versions = trees[0].iterate_unsorted().zip(&mut is_sampled);
                samples.extend(versions.filter(|it| it.1).map(|it| it.0.get_key()));
                drop(trees);
                samples[start..].sort_unstable();
            }
            samples
        });
        let version_count = samples.len() * VERSIONS_PER_SAMPLE;
        let quantiles = samples.into_iter().step_by(SAMPLES_PER_PARTITION).skip(1);
        let boundaries =
            Boundaries::new(&Vec::from_iter(quantiles.map(|it| &get_row_prefix(it)[1..])));
        // A buffer that was flushed early says too little about the keys to come.
        if version_count < self.expected_version_count / 2 {
            return Self::new(self.boundaries.clone(), self.expected_version_count);
        }
        Self::new(boundaries, version_count)
    }

    fn find_partition(&self, key: &[u8]) -> usize {
        self.boundaries.find_partition(&key[1..])
    }

    fn create_entry<'a>(&self, bytes: &'a [u8], key_length: usize) -> Entry<'a> {
        Entry::new(bytes, key_length, |row| self.hasher.hash_one(row) as u32)
    }

    pub fn insert_entries(&self, EncodedBatch { bytes, extents }: EncodedBatch) {
        self.partitions.with_dependent(|arena, partitions| {
            let mut bytes = arena.store_chunk(bytes);
            for extents in extents.chunks(cpu_cache::BATCH_LENGTH) {
                let take_entry = |extent: &Extent| {
                    let entry_bytes = bytes.split_off(..extent.length).expect("extents are exact");
                    self.create_entry(entry_bytes, extent.key_length)
                };
                self.insert_batch(partitions, &Batch::from_iter(extents.iter().map(take_entry)));
            }
        });
    }

    /// Each pass prefetches what the next one reads.
    fn insert_batch<'a>(&self, partitions: &[Partition<'a>], entries: &[Entry<'a>]) {
        entries.iter().for_each(|entry| self.filter.prefetch_row(entry.get_row_hash()));
        let start_search = |entry: &Entry| self.boundaries.start_search(&entry.get_key()[1..]);
        let mut searches = Batch::from_iter(entries.iter().map(start_search));
        self.boundaries.finish_searches(&mut searches);
        let targets =
            || entries.iter().zip(searches.iter().map(|it| &partitions[it.partition_index]));
        targets().for_each(|(_, partition)| cpu_cache::prefetch(partition));
        for (entry, partition) in targets() {
            self.filter.insert_row(entry.get_row_hash());
            partition.0.lock()[get_tree_index(entry.get_key())].prefetch_end();
        }
        for (entry, partition) in targets() {
            partition.0.lock()[get_tree_index(entry.get_key())].insert_entry(*entry);
        }
    }

    /// Returns the first entry at or above `key`, if it differs from that only in the last integer.
    pub fn find_in_row(&self, key: &[u8]) -> Option<Entry<'_>> {
        let target = self.create_entry(key, key.len());
        self.filter.may_have_row(target.get_row_hash()).then_some(())?;
        self.partitions.with_dependent(|_, partitions| {
            partitions[self.find_partition(key)].0.lock()[get_tree_index(key)].find_in_row(&target)
        })
    }

    /// `bounds` lie within one key space.
    pub fn iterate_entries(&self, bounds: Bounds, is_reverse: bool) -> Entries<'_> {
        let remaining_partitions = if bounds.start >= bounds.end {
            0..0
        } else if bounds.end[0] > bounds.start[0] {
            self.find_partition(&bounds.start)..self.boundaries.count_keys() + 1
        } else {
            self.find_partition(&bounds.start)..self.find_partition(&bounds.end) + 1
        };
        Entries {
            index: self,
            remaining: bounds,
            remaining_partitions,
            is_reverse,
            leaf: Vec::new(),
            prefetched_value_bytes: None,
        }
    }
}

impl<'a> Entries<'a> {
    /// For a caller that reads each key, and `value_bytes` of each value.
    pub fn enable_prefetching(self, value_bytes: usize) -> Self {
        Self { prefetched_value_bytes: Some(value_bytes), ..self }
    }

    fn peek_entry(&mut self) -> Option<&Entry<'a>> {
        while self.leaf.is_empty() && !self.remaining_partitions.is_empty() {
            self.read_leaf();
        }
        self.leaf.last()
    }

    fn read_leaf(&mut self) {
        let Self { index, remaining, remaining_partitions: indexes, is_reverse, leaf, .. } = self;
        let partition_index = if *is_reverse { indexes.end - 1 } else { indexes.start };
        let (has_more, entries) = index.partitions.with_dependent(|_, partitions| {
            let mut entries = Vec::new();
            let tree = &mut partitions[partition_index].0.lock()[get_tree_index(&remaining.start)];
            (tree.take_leaf(remaining, *is_reverse, &mut entries), entries)
        });
        *leaf = entries;
        if !has_more {
            _ = if *is_reverse { indexes.next_back() } else { indexes.next() };
        }
        if !*is_reverse {
            leaf.reverse();
        }
        if let Some(value_bytes) = self.prefetched_value_bytes {
            self.leaf.iter().rev().take(PREFETCH_DISTANCE).for_each(|it| it.prefetch(value_bytes));
        }
    }

    /// Moves past the next row of the versions. Returns its newest version at or below `read_ts`.
    pub fn take_row(&mut self, read_ts: Timestamp) -> Option<Option<Entry<'a>>> {
        let first = self.next()?;
        let keep_visible =
            |entry: Entry<'a>| Some(entry).filter(|it| it.get_commit_ts() <= read_ts);
        let mut newest = keep_visible(first);
        for _ in 0..MAX_STEPS {
            if !self.peek_entry().is_some_and(|entry| entry.has_same_row(&first)) {
                return Some(newest);
            }
            let versions = newest.into_iter().chain(self.next().and_then(keep_visible));
            newest = versions.max_by_key(Entry::get_commit_ts);
        }
        let (row_prefix, mut bounds) = (get_row_prefix(first.get_key()), self.remaining.clone());
        *bounds.get_first_bound(self.is_reverse) =
            if self.is_reverse { row_prefix.into() } else { get_row_end(row_prefix) };
        let rest = self.index.iterate_entries(bounds, self.is_reverse);
        *self = Self { prefetched_value_bytes: self.prefetched_value_bytes, ..rest };
        Some(self.index.find_in_row(&append_timestamp(row_prefix, read_ts)))
    }
}

impl<'a> Iterator for Entries<'a> {
    type Item = Entry<'a>;

    fn next(&mut self) -> Option<Entry<'a>> {
        self.peek_entry()?;
        if let Some(value_bytes) = self.prefetched_value_bytes
            && let Some(later) = self.leaf.iter().nth_back(PREFETCH_DISTANCE)
        {
            later.prefetch(value_bytes);
        }
        self.leaf.pop()
    }
}
