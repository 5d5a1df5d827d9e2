//! The directory: the cluster's stores and regions.

mod layout;
mod request;
mod split_keys;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use torpor_proto::placement::NodeInfo;
use torpor_proto::region::{Peer, RegionDescriptor};
use torpor_proto::{Epoch, Error, Key, KeyRange, NodeId, RegionId, ReplicaId, limits};

use self::layout::{Copyset, Layout};
pub(crate) use self::request::{DirectoryRequest, Step};
pub(crate) use self::split_keys::KeyPage;
use self::split_keys::SplitKeys;

const MAX_PAGE_REGIONS: u32 = 8192;
/// A page ends with the region whose keys take it past this size.
const MAX_PAGE_KEY_BYTES: usize = 2 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoreRecord {
    token: u64,
    info: NodeInfo,
}

/// A change that the leader has validated against the state that it applies to.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum DirectoryCommand {
    PutStore(StoreRecord),
    /// Replaces the staged keys from `offset` on.
    StageSplitKeys {
        offset: u64,
        keys: KeyPage,
    },
    CreateRegions {
        region_count: u64,
        layout: Layout,
    },
}

/// The regions that the cluster was created with. The region with index `i` has the ID `i + 1`, and
/// ends at split key `i`. It never changes, so a store can fetch its initial regions at any time.
#[derive(Serialize, Deserialize)]
struct InitialRegions {
    region_count: u64,
    layout: Layout,
    copyset_region_counts: Vec<(Copyset, u64)>,
}

/// Everything but the split keys. Its size follows the store count.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct DirectoryHeader {
    /// Ascending by ID.
    stores: Arc<Vec<StoreRecord>>,
    regions: Option<Arc<InitialRegions>>,
}

#[derive(Default)]
pub(crate) struct Directory {
    header: DirectoryHeader,
    /// The staged keys, and once the regions exist, their boundaries.
    split_keys: SplitKeys,
}

impl Directory {
    pub fn from_header(header: DirectoryHeader) -> Self {
        Self { header, split_keys: SplitKeys::default() }
    }

    pub fn get_header(&self) -> DirectoryHeader {
        self.header.clone()
    }

    pub fn list_key_pages(&self) -> impl Iterator<Item = Arc<KeyPage>> {
        self.split_keys.list_pages()
    }

    pub fn load_key_pages(&mut self, pages: Vec<Arc<KeyPage>>) {
        pages.into_iter().for_each(|page| self.split_keys.push_page(page));
    }

    pub fn apply_command(&mut self, command: DirectoryCommand) {
        match command {
            DirectoryCommand::PutStore(record) => {
                let stores = Arc::make_mut(&mut self.header.stores);
                match stores.binary_search_by_key(&record.info.id, |store| store.info.id) {
                    Ok(index) => stores[index] = record,
                    Err(index) => stores.insert(index, record),
                }
            }
            DirectoryCommand::StageSplitKeys { offset, keys } => {
                self.split_keys.truncate(offset);
                self.split_keys.push_page(Arc::new(keys));
            }
            DirectoryCommand::CreateRegions { region_count, layout } => {
                self.split_keys.truncate(region_count - 1);
                let copyset_region_counts = layout.count_copyset_regions(region_count);
                let regions = InitialRegions { region_count, layout, copyset_region_counts };
                self.header.regions = Some(Arc::new(regions));
            }
        }
    }

    /// Returns the stores in ascending order of ID.
    pub fn list_stores(&self) -> impl Iterator<Item = &NodeInfo> {
        self.header.stores.iter().map(|store| &store.info)
    }

    pub fn count_regions(&self) -> u64 {
        self.header.regions.as_ref().map_or(0, |regions| regions.region_count)
    }

    /// Counts the regions that have a voter on a store that is down, in O(copysets).
    pub fn count_under_replicated(&self, is_up: impl Fn(NodeId) -> bool) -> u64 {
        let counts = self.header.regions.iter().flat_map(|regions| &regions.copyset_region_counts);
        let degraded = counts.filter(|(copyset, _)| !copyset.iter().copied().all(&is_up));
        degraded.map(|(_, region_count)| region_count).sum()
    }

    /// Returns the first regions that overlap `range`.
    pub fn get_routes(&self, range: &KeyRange, limit: u32) -> Result<Vec<RegionDescriptor>, Error> {
        Ok(collect_page(self.list_overlapping_regions(range)?, limit))
    }

    /// Returns the last regions that overlap `range`, in ascending order.
    pub fn get_last_routes(
        &self,
        range: &KeyRange,
        limit: u32,
    ) -> Result<Vec<RegionDescriptor>, Error> {
        let mut page = collect_page(self.list_overlapping_regions(range)?.rev(), limit);
        page.reverse();
        Ok(page)
    }

    pub fn get_initial_regions(
        &self,
        store: NodeId,
        offset: u64,
        limit: u32,
    ) -> Result<Vec<RegionDescriptor>, Error> {
        let regions = self.get_created_regions()?;
        let descriptors = (regions.layout.list_region_indexes(store, offset))
            .take_while(|index| *index < regions.region_count)
            .map(|index| self.describe_region(regions, index));
        Ok(collect_page(descriptors, limit))
    }

    fn list_overlapping_regions(
        &self,
        range: &KeyRange,
    ) -> Result<impl DoubleEndedIterator<Item = RegionDescriptor>, Error> {
        limits::check_range(range)?;
        let regions = self.get_created_regions()?;
        let first_index = self.split_keys.find_partition_point(|key| key <= &range.start[..]);
        let last_index = self.split_keys.find_partition_point(|key| range.ends_after(key));
        let indexes = if range.is_empty() { 0..0 } else { first_index..last_index + 1 };
        Ok(indexes.map(|index| self.describe_region(regions, index)))
    }

    fn get_created_regions(&self) -> Result<&InitialRegions, Error> {
        self.header.regions.as_deref().ok_or_else(|| {
            Error::Unavailable("the cluster has no regions yet; `torpor init` creates them".into())
        })
    }

    fn describe_region(&self, regions: &InitialRegions, index: u64) -> RegionDescriptor {
        let get_boundary = |index: u64| match index {
            0 => Key::new(),
            _ if index == regions.region_count => Key::new(),
            _ => self.split_keys.share_key(index - 1),
        };
        let voters = (1..).zip(regions.layout.get_voters(index));
        RegionDescriptor {
            id: RegionId(index + 1),
            epoch: Epoch(1),
            range: KeyRange::new(get_boundary(index), get_boundary(index + 1)),
            voters: voters.map(|(id, store)| Peer { replica: ReplicaId(id), store }).collect(),
            replica_move: None,
        }
    }
}

fn collect_page(
    regions: impl Iterator<Item = RegionDescriptor>,
    limit: u32,
) -> Vec<RegionDescriptor> {
    let mut key_bytes = 0;
    let page = regions.take(limit.min(MAX_PAGE_REGIONS) as usize).take_while(|region| {
        let has_space = key_bytes < MAX_PAGE_KEY_BYTES;
        key_bytes += region.range.start.len() + region.range.end.len();
        has_space
    });
    page.collect()
}
