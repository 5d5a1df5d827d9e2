//! An ordered set of entries that sorts as late as possible.
//!
//! An insertion appends to a leaf, and so touches one cache line. A lookup compares the hashes of one leaf.
//! Most leaves are first sorted by the flush, which reads their keys anyway.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use smallvec::SmallVec;
use torpor_proto::{Timestamp, cpu_cache};

use crate::format::{Bounds, get_last_integer, get_row_prefix};

/// Bounds the work of a reader, which can be a worker.
const MAX_LEAF_ENTRIES: usize = 512;
const MIN_LEAF_CAPACITY: usize = 16;
/// A leaf is sorted if a range has more of its unsorted entries.
const MAX_UNSORTED_MATCHES: usize = 16;
/// Sorting a leaf costs about as much as comparing each of its keys with this many ranges.
const SEARCHES_PER_SORT: usize = 4;

/// A key and its value. Every key ends with an integer, and the rest of it is its *row*.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    bytes: &'a [u8],
    last_integer: u64,
    row_hash: u32,
    key_length: u32,
}

#[derive(Default)]
pub struct Tree<'a> {
    first_leaf: Leaf<'a>,
    /// By their first key. Most trees have none.
    later_leaves: BTreeMap<&'a [u8], Leaf<'a>>,
}

/// Of two entries with equal keys, the later one counts.
#[derive(Default)]
struct Leaf<'a> {
    entries: Vec<Entry<'a>>,
    /// This many are strictly ascending.
    sorted_count: u32,
    /// The unsorted entries that ranges were compared with since the last sort.
    searched_count: u32,
}

impl<'a> Entry<'a> {
    pub fn new(bytes: &'a [u8], key_length: usize, hash_row: impl Fn(&[u8]) -> u32) -> Self {
        let key = &bytes[..key_length];
        let (last_integer, row_hash) = (get_last_integer(key), hash_row(get_row_prefix(key)));
        Self { bytes, last_integer, row_hash, key_length: key_length as u32 }
    }

    pub fn get_key(&self) -> &'a [u8] {
        &self.bytes[..self.key_length as usize]
    }

    pub fn get_value(&self) -> &'a [u8] {
        &self.bytes[self.key_length as usize..]
    }

    /// For a version. It does not read the key, which is a miss in the CPU's cache.
    pub fn get_commit_ts(&self) -> Timestamp {
        Timestamp(!self.last_integer)
    }

    pub fn get_row_hash(&self) -> u32 {
        self.row_hash
    }

    pub fn has_same_row(&self, other: &Entry) -> bool {
        self.row_hash == other.row_hash
            && get_row_prefix(self.get_key()) == get_row_prefix(other.get_key())
    }

    fn has_same_key(&self, other: &Entry) -> bool {
        self.last_integer == other.last_integer && self.has_same_row(other)
    }

    /// Loads the key and the first `value_bytes` of the value into the CPU's cache.
    pub fn prefetch(&self, value_bytes: usize) {
        let length = value_bytes.saturating_add(self.key_length as usize).min(self.bytes.len());
        cpu_cache::prefetch(&self.bytes[..length]);
    }
}

impl<'a> Leaf<'a> {
    fn sort_entries(&mut self) {
        self.entries.iter().for_each(|entry| entry.prefetch(0));
        self.entries.sort_by_key(Entry::get_key);
        self.entries.dedup_by(|later, earlier| {
            let is_repeated = later.has_same_key(earlier);
            if is_repeated {
                *earlier = *later;
            }
            is_repeated
        });
        (self.sorted_count, self.searched_count) = (self.entries.len() as u32, 0);
    }

    /// Returns the upper half.
    #[cold]
    fn split_entries(&mut self) -> Self {
        self.sort_entries();
        let entries = self.entries.split_off(self.entries.len() / 2 + 1);
        self.entries.shrink_to_fit();
        self.sorted_count = self.entries.len() as u32;
        Self { sorted_count: entries.len() as u32, entries, searched_count: 0 }
    }

    fn find_in_row(&self, target: &Entry) -> Option<Entry<'a>> {
        let candidates = self.entries.iter().rev().filter(|entry| {
            entry.row_hash == target.row_hash && entry.last_integer >= target.last_integer
        });
        match candidates.clone().min_by_key(|entry| entry.last_integer)? {
            entry if entry.has_same_row(target) => Some(*entry),
            // Two rows have the same hash.
            _ => (candidates.filter(|entry| entry.has_same_row(target)).copied())
                .min_by_key(|entry| entry.last_integer),
        }
    }

    /// Returns the unsorted entries in `bounds`, unless sorting the leaf is cheaper.
    fn search_unsorted(
        &mut self,
        bounds: &Bounds,
    ) -> Option<SmallVec<[Entry<'a>; MAX_UNSORTED_MATCHES + 1]>> {
        let unsorted = &self.entries[self.sorted_count as usize..];
        self.searched_count += unsorted.len() as u32;
        if self.searched_count as usize > SEARCHES_PER_SORT * self.entries.len() {
            return None;
        }
        unsorted.iter().for_each(|entry| entry.prefetch(0));
        let matches = unsorted.iter().filter(|entry| bounds.contains(entry.get_key()));
        let matches = SmallVec::from_iter(matches.take(MAX_UNSORTED_MATCHES + 1).copied());
        (matches.len() <= MAX_UNSORTED_MATCHES).then_some(matches)
    }

    /// Fills the empty `output` with the entries in `bounds`, in ascending order.
    fn copy_range(&mut self, bounds: &Bounds, output: &mut Vec<Entry<'a>>) {
        let unsorted = self.search_unsorted(bounds).unwrap_or_else(|| {
            self.sort_entries();
            SmallVec::new()
        });
        let sorted = &self.entries[..self.sorted_count as usize];
        let rest = &sorted[sorted.partition_point(|entry| *entry.get_key() < *bounds.start)..];
        output.extend(&rest[..rest.partition_point(|entry| *entry.get_key() < *bounds.end)]);
        for entry in unsorted {
            match output.binary_search_by_key(&entry.get_key(), Entry::get_key) {
                Ok(index) => output[index] = entry,
                Err(index) => output.insert(index, entry),
            }
        }
    }
}

impl<'a> Tree<'a> {
    fn find_leaf(&mut self, key: &[u8]) -> &mut Leaf<'a> {
        let mut leaves = self.later_leaves.range_mut::<[u8], _>((Unbounded, Included(key)));
        leaves.next_back().map_or(&mut self.first_leaf, |(_, leaf)| leaf)
    }

    /// Returns the first key of the leaf that follows the one for `key`.
    fn find_next_leaf(&self, key: &[u8]) -> Option<&'a [u8]> {
        self.later_leaves.range::<[u8], _>((Excluded(key), Unbounded)).next().map(|it| *it.0)
    }

    /// Loads the memory that an insertion probably writes into the CPU's cache.
    pub fn prefetch_end(&self) {
        cpu_cache::prefetch_spare(&self.first_leaf.entries, 1);
    }

    pub fn insert_entry(&mut self, entry: Entry<'a>) {
        let leaf = self.find_leaf(entry.get_key());
        if leaf.entries.is_empty() {
            leaf.entries.reserve(MIN_LEAF_CAPACITY);
        }
        leaf.entries.push(entry);
        if leaf.entries.len() >= MAX_LEAF_ENTRIES
            && let upper = leaf.split_entries()
            && let Some(first) = upper.entries.first()
        {
            self.later_leaves.insert(first.get_key(), upper);
        }
    }

    /// Returns the first entry at or above `target`, if it is of the same row.
    pub fn find_in_row(&mut self, target: &Entry) -> Option<Entry<'a>> {
        let key = target.get_key();
        self.find_leaf(key).find_in_row(target).or_else(|| {
            let is_in_row = |next_key: &&[u8]| get_row_prefix(next_key) == get_row_prefix(key);
            let next_key = self.find_next_leaf(key).filter(is_in_row)?;
            self.find_leaf(next_key).find_in_row(target)
        })
    }

    /// Fills the empty `output` with the entries in `remaining` of its first or last leaf, in ascending order.
    /// Returns whether another leaf overlaps `remaining`, which then excludes this one.
    pub fn take_leaf(
        &mut self,
        remaining: &mut Bounds,
        is_reverse: bool,
        output: &mut Vec<Entry<'a>>,
    ) -> bool {
        let next_bound = if is_reverse {
            let range = (Unbounded, Excluded(&remaining.end[..]));
            let last = self.later_leaves.range_mut::<[u8], _>(range).next_back();
            let (first_key, leaf) = last.map(|(key, leaf)| (*key, leaf)).unzip();
            leaf.unwrap_or(&mut self.first_leaf).copy_range(remaining, output);
            first_key.filter(|key| **key > *remaining.start)
        } else {
            self.find_leaf(&remaining.start).copy_range(remaining, output);
            self.find_next_leaf(&remaining.start).filter(|key| **key < *remaining.end)
        };
        next_bound.map(|key| *remaining.get_first_bound(is_reverse) = key.into()).is_some()
    }

    /// Yields every entry, leaf by leaf.
    pub fn iterate_unsorted(&self) -> impl Iterator<Item = &Entry<'a>> {
        [&self.first_leaf].into_iter().chain(self.later_leaves.values()).flat_map(|it| &it.entries)
    }
}
