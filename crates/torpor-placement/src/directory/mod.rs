//! The directory: the cluster's nodes, settings and regions.

mod initial;
mod join;
mod layout;
mod manual_merges;
mod membership;
mod page;
mod rebuild;
mod record;
mod request;
mod request_log;
mod routes;
mod split_keys;
mod table;
#[cfg(test)]
mod tests;
mod totals;
mod update;
mod zone_inference;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use torpor_proto::disaster::Gap;
use torpor_proto::inspection::{MAX_REGION_SPANS, RegionSpan};
use torpor_proto::operator::ClusterSettings;
use torpor_proto::placement::{NodeInfo, NodeRole, PlacementResponse, Topology};
use torpor_proto::restore::RestoredCluster;
use torpor_proto::version::ClusterVersion;
use torpor_proto::{Error, Key, NodeId, RegionId};

pub(crate) use self::join::JoinRequest;
use self::layout::Layout;
pub(crate) use self::manual_merges::ManualMerge;
use self::manual_merges::ManualMerges;
pub(crate) use self::membership::Membership;
pub(crate) use self::page::{Page, PageId};
pub(crate) use self::record::{Copyset, Region, to_copyset};
pub(crate) use self::request::{DirectoryRequest, Step};
pub(crate) use self::request_log::{Goal, RequestLog, RequestRecord};
pub use self::routes::RouteRead;
pub(crate) use self::routes::{collect_page, shorten_route_request};
pub(crate) use self::split_keys::KeyPage;
pub(crate) use self::table::RegionTable;
pub(crate) use self::totals::CopysetTotals;
use self::totals::RegionTotals;
pub(crate) use self::update::RegionUpdate;
use crate::config::{MEMBER_IDS, MemberConfig};
use crate::restore::RestoreRecord;

/// A node that has joined. The founding members have no record. A record is never deleted, so that
/// its ID is not reused and its token stays refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeRecord {
    token: u64,
    pub info: NodeInfo,
    /// Only for a store. [`Membership`] has the state of the members.
    pub state: StoreState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum StoreState {
    Active,
    Draining,
    /// Removed, but still in the topology, because its process may serve its remaining replicas.
    Removing,
    Removed,
}

impl StoreState {
    pub fn is_removed(self) -> bool {
        matches!(self, Self::Removing | Self::Removed)
    }
}

impl NodeRecord {
    pub fn with_state(&self, state: StoreState) -> Self {
        Self { state, ..self.clone() }
    }
}

/// A change that the leader has validated against the state that it applies to.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum DirectoryCommand {
    PutNodes(Vec<NodeRecord>),
    /// Replaces the staged keys from `offset` on.
    StageSplitKeys {
        offset: u64,
        keys: KeyPage,
    },
    CreateRegions {
        region_count: u64,
        layout: Layout,
    },
    /// One step from the current membership. `joined` is the new learner, if the step adds one.
    SetMembership {
        membership: Membership,
        joined: Option<NodeRecord>,
    },
    SetSettings(ClusterSettings),
    /// Gives the IDs after the current `last_region_id`, up to this one, to the proposing leader.
    ReserveRegionIds(RegionId),
    FixBoundary(Key),
    /// Valid in any state, and in any order.
    UpdateRegions(Vec<RegionUpdate>),
    RecordGap(Gap),
    RecordMerge(ManualMerge),
    RecordRequest(RequestRecord),
    RaiseVersion(ClusterVersion),
    /// From version 7 on, as is the next one.
    CreateRestoredRegions {
        region_count: u64,
        layout: Layout,
        settings: ClusterSettings,
        cluster: Box<RestoredCluster>,
    },
    UpdateRestore(Arc<RestoreRecord>),
}

/// Everything whose size follows the store count rather than the region count.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DirectoryHeader {
    nodes: Arc<Vec<NodeRecord>>,
    membership: Membership,
    settings: ClusterSettings,
    last_region_id: RegionId,
    layout: Option<Arc<Layout>>,
    totals: RegionTotals,
}

#[derive(Default)]
pub(crate) struct Directory {
    /// Ascending by ID.
    nodes: Arc<Vec<NodeRecord>>,
    pub membership: Membership,
    pub settings: ClusterSettings,
    /// The highest ID that was created or reserved.
    pub last_region_id: RegionId,
    pub regions: RegionTable,
    /// One for each disaster recovery. They are never dropped.
    pub gaps: Arc<Vec<Gap>>,
    pub manual_merges: ManualMerges,
    pub request_log: RequestLog,
    pub version: ClusterVersion,
}

impl Directory {
    pub fn from_header(header: DirectoryHeader) -> Self {
        let DirectoryHeader { nodes, membership, settings, last_region_id, layout, totals } =
            header;
        let mut regions = RegionTable::default();
        regions.totals = totals.with_voter_counts();
        layout.into_iter().for_each(|layout| regions.initial.set_layout(layout));
        Self { nodes, membership, settings, last_region_id, regions, ..Self::default() }
    }

    pub fn get_header(&self) -> DirectoryHeader {
        DirectoryHeader {
            nodes: self.nodes.clone(),
            membership: self.membership,
            settings: self.settings,
            last_region_id: self.last_region_id,
            layout: self.regions.initial.get_layout().cloned(),
            totals: self.regions.totals.clone(),
        }
    }

    pub fn list_key_pages(&self) -> impl Iterator<Item = Arc<KeyPage>> {
        self.regions.initial.split_keys.list_pages()
    }

    pub fn load_key_pages(&mut self, pages: Vec<Arc<KeyPage>>) {
        pages.into_iter().for_each(|page| self.regions.initial.split_keys.push_page(page));
    }

    pub fn apply_command(&mut self, command: DirectoryCommand) {
        match command {
            DirectoryCommand::PutNodes(records) => self.put_nodes(records),
            DirectoryCommand::StageSplitKeys { offset, keys } => {
                self.regions.initial.split_keys.truncate(offset);
                self.regions.initial.split_keys.push_page(Arc::new(keys));
            }
            DirectoryCommand::CreateRegions { region_count, layout } => {
                self.regions.create_regions(region_count, layout);
                self.last_region_id = RegionId(region_count);
            }
            DirectoryCommand::CreateRestoredRegions { region_count, layout, settings, cluster } => {
                self.regions.initial.restore = Some(Arc::new(RestoreRecord::new(&cluster)));
                self.settings = settings;
                self.apply_command(DirectoryCommand::CreateRegions { region_count, layout });
            }
            DirectoryCommand::UpdateRestore(record) => self.regions.initial.restore = Some(record),
            DirectoryCommand::SetMembership { membership, joined } => {
                self.membership = membership;
                self.put_nodes(joined);
            }
            DirectoryCommand::SetSettings(settings) => self.settings = settings,
            DirectoryCommand::ReserveRegionIds(last_id) => self.last_region_id = last_id,
            DirectoryCommand::RecordGap(gap) => Arc::make_mut(&mut self.gaps).push(gap),
            DirectoryCommand::RecordMerge(merge) => self.manual_merges.add_merge(merge),
            DirectoryCommand::RecordRequest(record) => self.request_log.add_record(record),
            DirectoryCommand::RaiseVersion(version) => self.version = self.version.merge(version),
            DirectoryCommand::FixBoundary(key) => self.regions.fix_boundary(&key),
            DirectoryCommand::UpdateRegions(updates) => {
                updates.iter().for_each(|update| self.regions.apply_update(update));
            }
        }
    }

    /// Lists the stores in ascending order of ID, the removed ones included.
    pub fn list_stores(&self) -> impl Iterator<Item = &NodeRecord> {
        self.nodes.iter().filter(|node| node.info.role == NodeRole::Store)
    }

    pub fn find_node(&self, id: NodeId) -> Option<&NodeRecord> {
        let index = self.nodes.binary_search_by_key(&id, |node| node.info.id).ok()?;
        Some(&self.nodes[index])
    }

    /// After a disaster recovery, removed stores that still run could form a region's old majority.
    pub fn is_store_fenced(&self, id: NodeId) -> bool {
        !self.gaps.is_empty()
            && self.find_node(id).is_some_and(|it| it.state == StoreState::Removed)
    }

    pub fn get_last_node_id(&self) -> NodeId {
        self.nodes.last().map_or(MEMBER_IDS[2], |node| node.info.id)
    }

    /// Lists the nodes that have not been removed, in ascending order of ID.
    pub fn list_nodes<'a>(
        &'a self,
        config: &'a MemberConfig,
    ) -> impl Iterator<Item = &'a NodeInfo> {
        let joined = self.nodes.iter().filter(|node| node.state != StoreState::Removed);
        let nodes = config.members.iter().chain(joined.map(|node| &node.info));
        nodes.filter(|node| node.role == NodeRole::Store || self.membership.has_member(node.id))
    }

    pub fn is_member_removed(&self, id: NodeId) -> bool {
        id <= self.get_last_node_id() && !self.membership.has_member(id)
    }

    pub fn get_topology(&self, config: &MemberConfig) -> Topology {
        let nodes = self.list_nodes(config).cloned().collect();
        Topology { cluster: config.cluster, nodes, region_count: self.count_regions() }
    }

    pub fn count_regions(&self) -> u64 {
        self.regions.totals.region_count
    }

    /// Returns the first regions that overlap `range`.
    pub fn list_region_spans(&self) -> Result<Vec<RegionSpan>, Error> {
        let span_length = self.count_regions().div_ceil(MAX_REGION_SPANS);
        Ok(self.get_created_regions()?.list_spans(span_length as usize))
    }

    pub fn get_initial_regions(
        &self,
        store: NodeId,
        offset: u64,
        limit: u32,
    ) -> Result<PlacementResponse, Error> {
        let initial = &self.get_created_regions()?.initial;
        let regions = collect_page(initial.list_store_regions(store, offset), limit);
        Ok(match &initial.restore {
            Some(record) => {
                PlacementResponse::RestoredRegions(regions, record.source.clone().into())
            }
            None => PlacementResponse::Regions(regions),
        })
    }

    pub fn get_restore_record(&self) -> Option<&Arc<RestoreRecord>> {
        self.regions.initial.restore.as_ref()
    }

    pub fn get_created_regions(&self) -> Result<&RegionTable, Error> {
        (self.count_regions() > 0).then_some(&self.regions).ok_or_else(|| {
            Error::Unavailable("the cluster has no regions yet; `torpor init` creates them".into())
        })
    }

    fn put_nodes(&mut self, records: impl IntoIterator<Item = NodeRecord>) {
        for record in records {
            let nodes = Arc::make_mut(&mut self.nodes);
            match nodes.binary_search_by_key(&record.info.id, |node| node.info.id) {
                Ok(index) => nodes[index] = record,
                Err(index) => nodes.insert(index, record),
            }
        }
    }
}
