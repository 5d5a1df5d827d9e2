//! A compact list of consecutive regions: about 32 bytes and one key for each.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::region::RegionDescriptor;
use crate::route_request::RouteQuery;
use crate::{Epoch, Error, Key, KeyRange, NodeId, RegionId};

pub const REPLICA_COUNT: usize = 3;

/// Where a region's replicas are believed to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub region: RegionId,
    pub epoch: Epoch,
    /// The presumed leader is first.
    pub stores: [NodeId; REPLICA_COUNT],
}

impl Route {
    /// Moves `leader` to the front. Returns false if it has no replica in this route.
    pub fn set_leader(&mut self, leader: NodeId) -> bool {
        let index = self.stores.iter().position(|store| *store == leader);
        index.map(|index| self.stores.swap(0, index)).is_some()
    }
}

/// A point in the key space at which to look for a region.
#[derive(Clone, Copy, Debug)]
pub enum Position<'a> {
    At(&'a [u8]),
    /// Just below the exclusive end of a range. An empty end is unbounded.
    Before(&'a [u8]),
}

impl<'a> Position<'a> {
    pub fn get_key(self) -> &'a [u8] {
        let (Self::At(key) | Self::Before(key)) = self;
        key
    }

    pub fn is_within(self, range: &KeyRange) -> bool {
        self.is_at_or_above(&range.start) && self.is_below_end(&range.end)
    }

    /// Returns whether a range that starts at `start` starts at or below this position.
    pub fn is_at_or_above(self, start: &[u8]) -> bool {
        match self {
            Self::At(key) => start <= key,
            Self::Before(end) => end.is_empty() || start < end,
        }
    }

    fn is_below_end(self, range_end: &[u8]) -> bool {
        range_end.is_empty()
            || match self {
                Self::At(key) => key < range_end,
                Self::Before(end) => !end.is_empty() && end <= range_end,
            }
    }
}

/// At least one region. Each region's end is the next one's start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "PageFields")]
pub struct RoutePage {
    pub routes: Box<[Route]>,
    /// Bound `index` is `bound_bytes[bound_offsets[index]..bound_offsets[index + 1]]`.
    bound_offsets: Box<[u32]>,
    bound_bytes: Bytes,
}

type PageFields = (Box<[Route]>, Box<[u32]>, Bytes);

impl TryFrom<PageFields> for RoutePage {
    type Error = &'static str;

    fn try_from((routes, bound_offsets, bound_bytes): PageFields) -> Result<Self, Self::Error> {
        let is_valid = !routes.is_empty()
            && bound_offsets.len() == routes.len() + 2
            && bound_offsets.is_sorted()
            && bound_offsets[routes.len() + 1] as usize == bound_bytes.len();
        let page = Self { routes, bound_offsets, bound_bytes };
        is_valid.then_some(page).ok_or("the bounds of a route page do not match its routes")
    }
}

impl RoutePage {
    pub fn from_descriptors(descriptors: &[RegionDescriptor]) -> Result<Self, Error> {
        let is_valid = descriptors.iter().all(|region| !region.voters.is_empty())
            && descriptors.windows(2).all(|pair| pair[0].range.end == pair[1].range.start);
        let Some(last) = descriptors.last().filter(|_| is_valid) else {
            let message = "the placement service returned no consecutive regions; \
                run `torpor init` if the cluster has not been created";
            return Err(Error::Unavailable(message.into()));
        };
        let routes = descriptors.iter().map(|region| Route {
            region: region.id,
            epoch: region.epoch,
            stores: std::array::from_fn(|index| region.voters[index % region.voters.len()].store),
        });
        let starts = descriptors.iter().map(|region| &region.range.start[..]);
        Ok(Self::new(routes.collect(), starts.chain([&last.range.end[..]])))
    }

    fn new<'a>(routes: Box<[Route]>, bounds: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut bound_offsets = Vec::with_capacity(routes.len() + 2);
        let mut bound_bytes = Vec::new();
        bound_offsets.push(0);
        for bound in bounds {
            bound_bytes.extend_from_slice(bound);
            bound_offsets.push(u32::try_from(bound_bytes.len()).expect("a page is below 4 GiB"));
        }
        let bound_bytes = bound_bytes.into_boxed_slice().into();
        Self { routes, bound_offsets: bound_offsets.into(), bound_bytes }
    }

    /// Copies the regions at `indexes`. Returns `None` if there are none.
    pub fn copy_regions(&self, indexes: Range<usize>) -> Option<Self> {
        let bounds = (indexes.start..=indexes.end).map(|index| self.get_bound(index));
        (!indexes.is_empty()).then(|| Self::new(self.routes[indexes].into(), bounds))
    }

    /// Copies the regions of `query`, which is valid. Returns `None` if the page lacks its position.
    pub fn select_regions(&self, query: &RouteQuery) -> Option<Self> {
        let (index, radius) = (self.find_index(query.get_position())?, query.radius as usize);
        let Range { start, end } = self.find_overlap(&query.range);
        self.copy_regions(start.max(index.saturating_sub(radius))..end.min(index + radius + 1))
    }

    /// Copies the page with another start of its first region, and another end of its last.
    pub fn replace_outer_bounds(&self, range: &KeyRange) -> Self {
        let inner_bounds = (1..self.routes.len()).map(|index| self.get_bound(index));
        let bounds = [&range.start[..]].into_iter().chain(inner_bounds).chain([&range.end[..]]);
        Self::new(self.routes.clone(), bounds)
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val(&*self.routes) + size_of_val(&*self.bound_offsets) + self.bound_bytes.len()
    }

    /// Returns the start of region `index`, which is also the end of region `index - 1`.
    pub fn get_bound(&self, index: usize) -> &[u8] {
        &self.bound_bytes[self.get_bound_offsets(index)]
    }

    pub fn get_start(&self) -> Key {
        self.get_shared_bound(0)
    }

    pub fn get_end(&self) -> Key {
        self.get_shared_bound(self.routes.len())
    }

    pub fn get_range(&self, index: usize) -> KeyRange {
        KeyRange::new(self.get_shared_bound(index), self.get_shared_bound(index + 1))
    }

    /// Returns the number of regions that start at or below `position`.
    pub fn count_starts(&self, position: Position) -> usize {
        let (mut low, mut high) = (0, self.routes.len());
        while low < high {
            let middle = low.midpoint(high);
            if position.is_at_or_above(self.get_bound(middle)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        low
    }

    pub fn find_index(&self, position: Position) -> Option<usize> {
        let index = self.count_starts(position).checked_sub(1)?;
        position.is_below_end(self.get_bound(index + 1)).then_some(index)
    }

    /// Returns the indexes of the regions that overlap `range`.
    pub fn find_overlap(&self, range: &KeyRange) -> Range<usize> {
        let start = Position::At(&range.start);
        let first_index = self.find_index(start).unwrap_or_else(|| self.count_starts(start));
        first_index..self.count_starts(Position::Before(&range.end))
    }

    fn get_shared_bound(&self, index: usize) -> Key {
        self.bound_bytes.slice(self.get_bound_offsets(index))
    }

    fn get_bound_offsets(&self, index: usize) -> Range<usize> {
        self.bound_offsets[index] as usize..self.bound_offsets[index + 1] as usize
    }
}
