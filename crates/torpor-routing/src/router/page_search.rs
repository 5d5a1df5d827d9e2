//! Finds a key's region in a long route page with few cache misses.
//!
//! A binary search over the bounds misses twice in each step. This one compares the eight bytes that
//! follow the bounds' common prefix, as integers in two levels, and reads no bound unless those are equal.

use crate::route_page::{Position, RoutePage};

/// A shorter page spans too few cache lines to gain anything.
const MIN_REGION_COUNT: usize = 64;
const BLOCK_LENGTH: usize = 16;

/// It covers the inner bounds, since the outer ones can be empty.
#[derive(Default)]
pub(super) struct PageSearch {
    prefix: Box<[u8]>,
    /// Word `index` abbreviates the end of region `index`.
    words: Box<[u64]>,
    /// The last word of each block.
    block_words: Box<[u64]>,
}

impl PageSearch {
    pub fn new(page: &RoutePage) -> Self {
        let region_count = page.routes.len();
        if region_count < MIN_REGION_COUNT {
            return Self::default();
        }
        let (first, last) = (page.get_bound(1), page.get_bound(region_count - 1));
        let prefix = &first[..first.iter().zip(last).take_while(|(a, b)| a == b).count()];
        let get_word = |index| abbreviate(page.get_bound(index).get(prefix.len()..).unwrap_or(&[]));
        let words = Box::<[u64]>::from_iter((1..region_count).map(get_word));
        let block_words = words.chunks(BLOCK_LENGTH).map(|block| block[block.len() - 1]).collect();
        Self { prefix: prefix.into(), words, block_words }
    }

    /// Is [`RoutePage::find_index`]. `page` is that of [`Self::new`].
    pub fn find_index(&self, page: &RoutePage, position: Position) -> Option<usize> {
        self.find_inner_index(position.get_key()).or_else(|| page.find_index(position))
    }

    /// Returns a region only if the words prove that `key` lies strictly between its bounds.
    fn find_inner_index(&self, key: &[u8]) -> Option<usize> {
        let word = abbreviate(key.strip_prefix(&*self.prefix)?);
        let start = BLOCK_LENGTH * self.block_words.partition_point(|it| *it < word);
        let block = self.words.get(start..)?.iter().take(BLOCK_LENGTH);
        let index = start + block.filter(|it| **it < word).count();
        (index > 0 && *self.words.get(index)? > word).then_some(index)
    }
}

/// A lower word implies lower bytes.
fn abbreviate(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(chunk) => u64::from_be_bytes(*chunk),
        None => bytes.iter().rfold(0, |word, byte| word >> 8 | u64::from(*byte) << 56),
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use torpor_proto::region::{Peer, RegionDescriptor};
    use torpor_proto::{Epoch, Key, KeyRange, NodeId, RegionId, ReplicaId};

    use super::*;

    #[test]
    fn search_agrees_with_the_page() {
        let (mut rng, mut inner_count) = (SmallRng::seed_from_u64(1), 0);
        for prefix in [&b""[..], b"p", b"long/prefix/"].repeat(10) {
            let mut draw_key = |prefix: &[u8]| {
                let length = rng.random_range(0..12);
                let suffix = (0..length).map(|_| [0, 0, 1, 255][rng.random_range(0..4)]);
                Key::from_iter(prefix.iter().copied().chain(suffix))
            };
            let mut bounds = Vec::from_iter((0..400).map(|_| draw_key(prefix)));
            bounds.sort();
            bounds.dedup();
            let descriptors = Vec::from_iter(bounds.windows(2).map(|pair| RegionDescriptor {
                range: KeyRange::new(pair[0].clone(), pair[1].clone()),
                id: RegionId(1),
                epoch: Epoch(1),
                voters: [Peer { store: NodeId(1), replica: ReplicaId(1) }][..].into(),
                replica_move: None,
            }));
            let page = RoutePage::from_descriptors(&descriptors).unwrap();
            let search = PageSearch::new(&page);
            let keys = [prefix, b""].repeat(500).into_iter().map(&mut draw_key);
            for key in keys.chain(bounds) {
                inner_count += usize::from(search.find_inner_index(&key).is_some());
                for position in [Position::At(&key), Position::Before(&key)] {
                    let expected = page.find_index(position);
                    assert_eq!(search.find_index(&page, position), expected, "{position:?}");
                }
            }
        }
        assert!(inner_count > 1000, "the words decided {inner_count} searches");
    }
}
