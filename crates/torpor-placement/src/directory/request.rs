//! Requests that change the directory, and how the leader turns them into commands.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use torpor_proto::limits::{check_key, check_limit};
use torpor_proto::operator::{OperatorRequest, RequestTime};
use torpor_proto::placement::PlacementResponse;
use torpor_proto::restore::{RestoreRequest, RestoreSource};
use torpor_proto::{Error, Key, NodeId, codec};

use super::join::{JoinRequest, MAX_NAME_BYTES};
use super::layout::Layout;
use super::{Directory, DirectoryCommand, KeyPage, StoreState};

const MAX_OPERATOR_ARGUMENTS: usize = 10_000;
const MAX_STAGED_KEYS_PER_REQUEST: usize = 1 << 16;
const MAX_STAGED_BYTES_PER_REQUEST: usize = 8 << 20;

/// Every request is idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DirectoryRequest {
    JoinStore(JoinRequest),
    JoinMember(JoinRequest),
    Operate(OperatorRequest, Option<RequestTime>),
    StageSplitKeys { offset: u64, keys: KeyPage },
    CreateRegions { split_key_count: u64, split_key_hash: u64 },
    Restore(RestoreRequest),
}

impl DirectoryRequest {
    /// The exceptions only diagnose, or tell a member's successor why it cannot join.
    pub fn needs_safe_state(&self) -> bool {
        use OperatorRequest::{CheckRetirement, CheckStop, ListNodes, Locate};
        !matches!(
            self,
            Self::JoinMember(_)
                | Self::Operate(ListNodes | Locate(_) | CheckStop { .. } | CheckRetirement(_), _)
        )
    }

    pub fn new_operator_request(
        request: OperatorRequest,
        time: Option<RequestTime>,
    ) -> Result<Self, Error> {
        match &request {
            OperatorRequest::Split(key)
            | OperatorRequest::Merge(key)
            | OperatorRequest::ChooseMergeBoundary(key)
            | OperatorRequest::Locate(key)
            | OperatorRequest::Move { key, .. }
            | OperatorRequest::TransferLeader { key, .. } => check_key(key)?,
            OperatorRequest::CheckStop { nodes, .. } => {
                check_limit("node count", nodes.len(), MAX_OPERATOR_ARGUMENTS)?;
            }
            OperatorRequest::UpdateSettings(settings) => {
                check_limit("setting count", settings.len(), MAX_OPERATOR_ARGUMENTS)?;
            }
            OperatorRequest::ListNodes
            | OperatorRequest::FinalizeUpgrade
            | OperatorRequest::CheckRetirement(_)
            | OperatorRequest::Drain(_)
            | OperatorRequest::UndoDrain(_)
            | OperatorRequest::Remove(_) => {}
            OperatorRequest::Recover { lost, .. } => {
                check_limit("lost store count", lost.len(), super::join::MAX_STORES)?;
            }
            OperatorRequest::ListGaps(ranges) => {
                if !ranges.is_sorted_by(|left, right| !left.ends_after(&right.start)) {
                    return Err(Error::InvalidArgument(
                        "the ranges are not sorted and disjoint".into(),
                    ));
                }
            }
        }
        Ok(Self::Operate(request, time))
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
            Self::Restore(request) => codec::count_encoded_bytes(request),
            _ => 4 * MAX_NAME_BYTES,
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
    /// Keys that are already staged change nothing, so a late duplicate of a request discards no
    /// later keys. The first key that differs replaces everything from its index on.
    ///
    /// `matched_key_count` starts at zero for each request, and remembers how many of its keys are
    /// known to be staged.
    pub fn plan_staging(
        &self,
        offset: u64,
        keys: &KeyPage,
        matched_key_count: &mut usize,
        chunk_bytes: usize,
    ) -> Result<Step, Error> {
        let split_keys = &self.regions.initial.split_keys;
        let staged_count = split_keys.count_keys();
        if offset > staged_count {
            return Err(Error::InvalidArgument(format!(
                "split key offset is {offset}, but only {staged_count} keys are staged"
            )));
        }
        let is_staged = |index: usize| {
            let staged_index = offset + index as u64;
            staged_index < staged_count && split_keys.get_key(staged_index) == keys.get_key(index)
        };
        let Some(index) = (*matched_key_count..keys.count_keys()).find(|index| !is_staged(*index))
        else {
            return Ok(Step::Respond(PlacementResponse::Done));
        };
        *matched_key_count = index;
        if self.count_regions() > 0 {
            return Err(self.make_already_created_error());
        }
        let offset = offset + index as u64;
        if offset > 0 {
            check_ascending(split_keys.get_key(offset - 1), keys.get_key(index))?;
        }
        let keys = keys.copy_keys(index, chunk_bytes);
        Ok(Step::Propose(DirectoryCommand::StageSplitKeys { offset, keys }))
    }

    pub fn plan_creation(&self, split_key_count: u64, split_key_hash: u64) -> Result<Step, Error> {
        let region_count = split_key_count.saturating_add(1);
        Ok(match self.plan_layout(split_key_count, split_key_hash, None)? {
            Some(layout) => Step::Propose(DirectoryCommand::CreateRegions { region_count, layout }),
            None => Step::Respond(PlacementResponse::Done),
        })
    }

    /// Returns `None` if the regions have been created as requested.
    pub fn plan_layout(
        &self,
        split_key_count: u64,
        split_key_hash: u64,
        source: Option<&RestoreSource>,
    ) -> Result<Option<Layout>, Error> {
        let split_keys = &self.regions.initial.split_keys;
        let staged_count = split_keys.count_keys();
        let has_requested_keys = || split_keys.hash_keys(split_key_count) == split_key_hash;
        match self.regions.initial.get_layout() {
            Some(_) if source != self.get_restore_record().map(|record| &record.source) => {
                return Err(Error::InvalidArgument(
                    "a concurrent `torpor init` has created the regions with other contents".into(),
                ));
            }
            Some(_) if split_key_count == staged_count && has_requested_keys() => return Ok(None),
            Some(_) => return Err(self.make_already_created_error()),
            None if split_key_count > staged_count => {
                return Err(Error::InvalidArgument(format!(
                    "split_key_count is {split_key_count}, but only {staged_count} keys are staged"
                )));
            }
            None if !has_requested_keys() => {
                return Err(Error::InvalidArgument("a concurrent `torpor init` has staged other split keys; run only one at a time".into()));
            }
            None => {}
        }
        let mut zones: BTreeMap<&str, Vec<NodeId>> = BTreeMap::new();
        for store in self.list_stores().filter(|store| store.state == StoreState::Active) {
            zones.entry(&store.info.zone).or_default().push(store.info.id);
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
        Ok(Some(Layout::new(zone_stores)))
    }

    fn make_already_created_error(&self) -> Error {
        Error::InvalidArgument(format!(
            "the cluster's {} regions have already been created, with different split keys",
            self.regions.initial.count_regions()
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
