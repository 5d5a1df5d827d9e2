//! A long ascending list of keys, packed into immutable pages.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_proto::Key;
use torpor_proto::placement::extend_split_key_hash;

/// Consecutive keys in one buffer, with 4 bytes of overhead each.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KeyPage {
    bytes: Bytes,
    end_offsets: Box<[u32]>,
}

impl KeyPage {
    pub fn new<'a>(keys: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut bytes = Vec::new();
        let end_offsets = keys
            .map(|key| {
                bytes.extend_from_slice(key);
                u32::try_from(bytes.len()).expect("a page is smaller than 4 GiB")
            })
            .collect();
        Self { bytes: bytes.into_boxed_slice().into(), end_offsets }
    }

    /// Returns whether a decoded page has a key, and offsets that divide its buffer.
    pub fn is_valid(&self) -> bool {
        self.end_offsets.is_sorted()
            && self.end_offsets.last().is_some_and(|end| *end as usize == self.bytes.len())
    }

    pub fn count_keys(&self) -> usize {
        self.end_offsets.len()
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.end_offsets[..])
    }

    pub fn get_key(&self, index: usize) -> &[u8] {
        &self.bytes[self.get_byte_range(index)]
    }

    /// Returns a key that shares this page's buffer.
    pub fn share_key(&self, index: usize) -> Key {
        self.bytes.slice(self.get_byte_range(index))
    }

    pub fn list_keys(&self, indexes: Range<usize>) -> impl Iterator<Item = &[u8]> {
        indexes.map(|index| self.get_key(index))
    }

    /// Returns the index of the first key that fails `predicate`, which holds for a prefix.
    pub fn find_partition_point(&self, predicate: impl Fn(&[u8]) -> bool) -> usize {
        let (mut low, mut high) = (0, self.count_keys());
        while low < high {
            let middle = low.midpoint(high);
            if predicate(self.get_key(middle)) { low = middle + 1 } else { high = middle }
        }
        low
    }

    /// Copies the keys from `first_index` on, up to the one that reaches `max_bytes`.
    pub fn copy_keys(&self, first_index: usize, max_bytes: usize) -> Self {
        let max_start = self.get_byte_range(first_index).start + max_bytes;
        let indexes = (first_index..self.count_keys())
            .take_while(|index| self.get_byte_range(*index).start < max_start);
        Self::new(indexes.map(|index| self.get_key(index)))
    }

    fn get_byte_range(&self, index: usize) -> Range<usize> {
        let start = index.checked_sub(1).map_or(0, |previous| self.end_offsets[previous]);
        start as usize..self.end_offsets[index] as usize
    }
}

#[derive(Clone, Default)]
pub(crate) struct SplitKeys {
    /// Each page, with the index of its first key.
    pages: Vec<(u64, Arc<KeyPage>)>,
    /// For each page, the hash of all earlier keys. A leader that hashed millions of keys in one step
    /// would be deposed meanwhile.
    page_hashes: Vec<u64>,
}

impl SplitKeys {
    pub fn count_keys(&self) -> u64 {
        self.pages.last().map_or(0, |(first_index, page)| first_index + page.count_keys() as u64)
    }

    pub fn get_key(&self, index: u64) -> &[u8] {
        let (page, index_in_page) = self.find_page(index);
        page.get_key(index_in_page)
    }

    /// Returns a key that shares the buffer of its page.
    pub fn share_key(&self, index: u64) -> Key {
        let (page, index_in_page) = self.find_page(index);
        page.share_key(index_in_page)
    }

    /// Returns the index of the first key that fails `predicate`, which holds for a prefix.
    pub fn find_partition_point(&self, predicate: impl Fn(&[u8]) -> bool) -> u64 {
        let page_count = self.pages.partition_point(|(_, page)| predicate(page.get_key(0)));
        let Some((first_index, page)) = self.pages[..page_count].last() else { return 0 };
        first_index + page.find_partition_point(predicate) as u64
    }

    /// Returns the `hash_split_keys` of the first `key_count` keys, and reads one page for it.
    pub fn hash_keys(&self, key_count: u64) -> u64 {
        let page_count = self.pages.partition_point(|(first_index, _)| *first_index < key_count);
        let Some((first_index, page)) = self.pages[..page_count].last() else { return 0 };
        let keys = page.list_keys(0..(key_count - first_index) as usize);
        keys.fold(self.page_hashes[page_count - 1], extend_split_key_hash)
    }

    /// `page` has at least one key, and its keys are above the present ones.
    pub fn push_page(&mut self, page: Arc<KeyPage>) {
        self.page_hashes.push(self.hash_keys(self.count_keys()));
        self.pages.push((self.count_keys(), page));
    }

    pub fn truncate(&mut self, key_count: u64) {
        self.pages
            .truncate(self.pages.partition_point(|(first_index, _)| *first_index < key_count));
        self.page_hashes.truncate(self.pages.len());
        if self.count_keys() > key_count
            && let Some((first_index, page)) = self.pages.last_mut()
        {
            let indexes = 0..(key_count - *first_index) as usize;
            *page = Arc::new(KeyPage::new(indexes.map(|index| page.get_key(index))));
        }
    }

    pub fn list_pages(&self) -> impl Iterator<Item = Arc<KeyPage>> {
        self.pages.iter().map(|(_, page)| page.clone())
    }

    fn find_page(&self, index: u64) -> (&KeyPage, usize) {
        let page_count = self.pages.partition_point(|(first_index, _)| *first_index <= index);
        let (first_index, page) = &self.pages[page_count - 1];
        (page, (index - first_index) as usize)
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::placement::hash_split_keys;

    use super::*;

    #[test]
    fn hash_of_every_prefix_follows_truncations() {
        let (mut split_keys, mut keys) = (SplitKeys::default(), Vec::new());
        for (page_index, kept_count) in [0, 5, 7, 5, 10].into_iter().enumerate() {
            split_keys.truncate(kept_count as u64);
            keys.truncate(kept_count);
            keys.extend((0..5).map(|index| [page_index as u8, index]));
            let page = KeyPage::new(keys[kept_count..].iter().map(|key| &key[..]));
            split_keys.push_page(Arc::new(page));
            for count in 0..=keys.len() {
                assert_eq!(split_keys.hash_keys(count as u64), hash_split_keys(&keys[..count]));
            }
        }
    }
}
