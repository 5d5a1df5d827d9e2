//! Requests that change the directory, and how the leader turns them into commands.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use torpor_proto::limits::{check_key, check_limit};
use torpor_proto::placement::{NodeAddresses, NodeInfo, NodeRole, PlacementResponse};
use torpor_proto::{ClusterId, Error, Key, NodeId};

use super::layout::Layout;
use super::{Directory, DirectoryCommand, KeyPage, StoreRecord};
use crate::config::{MEMBER_IDS, MemberConfig};

const MAX_STORES: usize = 10_000;
const MAX_NAME_BYTES: usize = 512;
const MAX_STAGED_KEYS_PER_REQUEST: usize = 1 << 16;
const MAX_STAGED_BYTES_PER_REQUEST: usize = 8 << 20;

/// Every request is idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DirectoryRequest {
    Join { token: u64, zone: String, addresses: NodeAddresses },
    StageSplitKeys { offset: u64, keys: KeyPage },
    CreateRegions { split_key_count: u64 },
}

impl DirectoryRequest {
    pub fn new_join(token: u64, zone: String, addresses: NodeAddresses) -> Result<Self, Error> {
        if zone.is_empty() {
            return Err(Error::InvalidArgument("zone is empty; a store needs a zone name".into()));
        }
        check_limit("zone name size in bytes", zone.len(), MAX_NAME_BYTES)?;
        for address in [&addresses.client, &addresses.peer, &addresses.http] {
            check_limit("address size in bytes", address.len(), MAX_NAME_BYTES)?;
        }
        Ok(Self::Join { token, zone, addresses })
    }

    pub fn new_stage_split_keys(offset: u64, keys: &[Key]) -> Result<Self, Error> {
        check_limit("split key count of one request", keys.len(), MAX_STAGED_KEYS_PER_REQUEST)?;
        let key_bytes = keys.iter().map(Key::len).sum();
        check_limit("split key bytes of one request", key_bytes, MAX_STAGED_BYTES_PER_REQUEST)?;
        keys.iter().try_for_each(|key| check_key(key))?;
        keys.windows(2).try_for_each(|pair| check_ascending(&pair[0], &pair[1]))?;
        Ok(Self::StageSplitKeys { offset, keys: KeyPage::new(keys.iter().map(|key| &key[..])) })
    }

    pub fn count_bytes(&self) -> usize {
        match self {
            Self::StageSplitKeys { keys, .. } => keys.count_bytes(),
            Self::Join { .. } | Self::CreateRegions { .. } => 4 * MAX_NAME_BYTES,
        }
    }
}

/// What the leader does next for a request.
pub(crate) enum Step {
    /// Replicates the command, and plans the request again once it is applied.
    Propose(DirectoryCommand),
    /// The directory reflects the request.
    Respond(PlacementResponse),
}

impl Directory {
    /// `matched_key_count` starts at zero for each request, and remembers how many of its split keys
    /// are known to be staged.
    pub fn plan_request(
        &self,
        request: &DirectoryRequest,
        matched_key_count: &mut usize,
        config: &MemberConfig,
    ) -> Result<Step, Error> {
        match request {
            DirectoryRequest::Join { token, zone, addresses } => {
                self.plan_join(config.cluster, *token, zone, addresses)
            }
            DirectoryRequest::StageSplitKeys { offset, keys } => {
                self.plan_staging(*offset, keys, matched_key_count, config.tuning.chunk_bytes)
            }
            DirectoryRequest::CreateRegions { split_key_count } => {
                self.plan_creation(*split_key_count)
            }
        }
    }

    fn plan_join(
        &self,
        cluster: ClusterId,
        token: u64,
        zone: &str,
        addresses: &NodeAddresses,
    ) -> Result<Step, Error> {
        let stores = &self.header.stores;
        let id = match stores.iter().find(|store| store.token == token).map(|store| &store.info) {
            Some(info) if info.zone != zone => {
                return Err(Error::InvalidArgument(format!(
                    "store {} joined in zone {:?} and cannot move to zone {zone:?}",
                    info.id, info.zone
                )));
            }
            Some(info) if info.addresses == *addresses => {
                return Ok(Step::Respond(PlacementResponse::Joined { cluster, store: info.id }));
            }
            Some(info) => info.id,
            None => {
                check_limit("store count", stores.len() + 1, MAX_STORES)?;
                NodeId(stores.last().map_or(MEMBER_IDS[2], |store| store.info.id).0 + 1)
            }
        };
        let info =
            NodeInfo { id, role: NodeRole::Store, zone: zone.into(), addresses: addresses.clone() };
        Ok(Step::Propose(DirectoryCommand::PutStore(StoreRecord { token, info })))
    }

    /// Keys that are already staged change nothing, so a late duplicate of a request discards no
    /// later keys. The first key that differs replaces everything from its index on.
    fn plan_staging(
        &self,
        offset: u64,
        keys: &KeyPage,
        matched_key_count: &mut usize,
        chunk_bytes: usize,
    ) -> Result<Step, Error> {
        let staged_count = self.split_keys.count_keys();
        if offset > staged_count {
            return Err(Error::InvalidArgument(format!(
                "split key offset is {offset}, but only {staged_count} keys are staged"
            )));
        }
        let is_staged = |index: usize| {
            let staged_index = offset + index as u64;
            staged_index < staged_count
                && self.split_keys.get_key(staged_index) == keys.get_key(index)
        };
        let Some(index) = (*matched_key_count..keys.count_keys()).find(|index| !is_staged(*index))
        else {
            return Ok(Step::Respond(PlacementResponse::Done));
        };
        *matched_key_count = index;
        if self.header.regions.is_some() {
            return Err(self.make_already_created_error());
        }
        let offset = offset + index as u64;
        if offset > 0 {
            check_ascending(self.split_keys.get_key(offset - 1), keys.get_key(index))?;
        }
        let keys = keys.copy_keys(index, chunk_bytes);
        Ok(Step::Propose(DirectoryCommand::StageSplitKeys { offset, keys }))
    }

    fn plan_creation(&self, split_key_count: u64) -> Result<Step, Error> {
        let staged_count = self.split_keys.count_keys();
        match self.header.regions {
            Some(_) if split_key_count == staged_count => {
                return Ok(Step::Respond(PlacementResponse::Done));
            }
            Some(_) => return Err(self.make_already_created_error()),
            None if split_key_count > staged_count => {
                return Err(Error::InvalidArgument(format!(
                    "split_key_count is {split_key_count}, but only {staged_count} keys are staged"
                )));
            }
            None => {}
        }
        let mut zones: BTreeMap<&str, Vec<NodeId>> = BTreeMap::new();
        for store in self.list_stores() {
            zones.entry(&store.zone).or_default().push(store.id);
        }
        let zone_stores: Vec<&[NodeId]> = zones.values().map(Vec::as_slice).collect();
        let Ok(zone_stores) = zone_stores.try_into() else {
            return Err(Error::InvalidArgument(format!(
                "regions need stores in exactly 3 zones, but the stores that have joined are in {} \
                 zones {:?}; start at least one store in each of 3 zones",
                zones.len(),
                zones.keys().collect::<Vec<_>>()
            )));
        };
        let (region_count, layout) = (split_key_count + 1, Layout::new(zone_stores));
        Ok(Step::Propose(DirectoryCommand::CreateRegions { region_count, layout }))
    }

    fn make_already_created_error(&self) -> Error {
        Error::InvalidArgument(format!(
            "the cluster's {} regions have already been created, with different split keys",
            self.count_regions()
        ))
    }
}

fn check_ascending(previous: &[u8], key: &[u8]) -> Result<(), Error> {
    if previous >= key {
        return Err(Error::InvalidArgument(format!(
            "split key \"{}\" follows \"{}\"; split keys must be strictly ascending",
            key.escape_ascii(),
            previous.escape_ascii()
        )));
    }
    Ok(())
}
