//! Keeps an operator's request that a paused node or a partition has delayed from undoing a later one.
//!
//! A leader refuses a request from before its term, unless an earlier leader has recorded it. A caller
//! that still waits repeats it with a new timestamp. A superseded one gets no such chance.
//!
//! A refusal is final for the term, so a delayed copy of the request cannot act once its reason has ended.
//! A request that may have begun its change gets `OutcomeUnknown` instead, unless it is superseded.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hasher};

use serde::Serialize;
use torpor_proto::operator::{OperatorRequest, RequestTime};
use torpor_proto::{Error, Key, Timestamp, codec};

use super::Context;
use super::operations::COMMAND_EXPIRY_DELAY;
use crate::directory::{Goal, RequestRecord, StoreState};

const MAX_REFUSALS: usize = 4096;
const MAX_STARTED_CHANGES: usize = 4096;

/// Equal for the copies of one request, whatever the directory holds when each arrives.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct ChangeIdentity {
    issued_ts: Timestamp,
    /// The request itself can have megabytes.
    request_hash: u64,
}

impl ChangeIdentity {
    pub fn new(request: &impl Serialize, issued_ts: Timestamp) -> Self {
        let mut hasher = DefaultHasher::new();
        hasher.write(&codec::encode(request));
        Self { issued_ts, request_hash: hasher.finish() }
    }
}

#[derive(Default)]
pub(super) struct RequestOrder {
    /// No earlier term has issued a higher timestamp. `None` until the term has begun.
    floor_ts: Option<Timestamp>,
    /// With their reasons, the oldest first.
    refusals: VecDeque<(ChangeIdentity, String)>,
    /// The changes that this term has begun, the oldest first.
    started_changes: VecDeque<ChangeIdentity>,
}

impl RequestOrder {
    /// Only the first call counts. No earlier term has issued a timestamp above `last_issued_ts`.
    pub fn start_term(&mut self, last_issued_ts: Timestamp) {
        self.floor_ts.get_or_insert(last_issued_ts);
    }

    pub fn find_refusal(&self, change: &ChangeIdentity) -> Option<Error> {
        let (_, reason) = self.refusals.iter().find(|(refused, _)| refused == change)?;
        Some(Error::InvalidArgument(reason.clone()))
    }

    /// Only `InvalidArgument` is a refusal. After another `error`, the caller repeats its request.
    pub fn record_refusal(&mut self, change: Option<ChangeIdentity>, error: &Error) {
        let (Some(change), Error::InvalidArgument(reason)) = (change, error) else { return };
        if self.refusals.len() == MAX_REFUSALS {
            self.refusals.pop_front();
        }
        self.refusals.push_back((change, reason.clone()));
    }

    pub fn record_start(&mut self, change: ChangeIdentity) {
        if !self.started_changes.contains(&change) {
            if self.started_changes.len() == MAX_STARTED_CHANGES {
                self.started_changes.pop_front();
            }
            self.started_changes.push_back(change);
        }
    }

    /// `change` has not expired. So if it precedes this term, an earlier leader has accepted it.
    pub fn convert_late_refusal(&self, change: Option<ChangeIdentity>, error: Error) -> Error {
        let may_have_begun = |change: ChangeIdentity| {
            Some(change.issued_ts) <= self.floor_ts || self.started_changes.contains(&change)
        };
        if change.is_some_and(may_have_begun) { error.convert_late_refusal() } else { error }
    }

    /// Returns whether a store could still run a command of an earlier term.
    pub fn may_have_earlier_commands(&self, context: &Context) -> bool {
        self.floor_ts.is_none_or(|it| context.current_ts < it.saturating_add(COMMAND_EXPIRY_DELAY))
    }

    pub fn is_expired(
        &self,
        request: &OperatorRequest,
        time: RequestTime,
        context: &Context,
    ) -> bool {
        let (Some(floor_ts), log) = (self.floor_ts, &context.directory.request_log) else {
            return true;
        };
        let latest_record = find_goal(request, context).and_then(|goal| log.find_latest(&goal));
        let is_recorded = latest_record.is_some_and(|record| record.issued_ts == time.issued_ts)
            && !is_evacuation_pending(request, context);
        !(time.issued_ts..=time.deadline_ts).contains(&context.current_ts.max(floor_ts))
            || (!is_recorded
                && (time.issued_ts <= floor_ts || log.is_truncated_after(time.issued_ts)))
    }
}

/// A drain or a removal is recorded while it waits to begin, so an earlier leader may have refused it since.
fn is_evacuation_pending(request: &OperatorRequest, context: &Context) -> bool {
    let find_state = |store| context.directory.find_node(store).map(|node| node.state);
    match *request {
        OperatorRequest::Drain(store) => find_state(store) == Some(StoreState::Active),
        OperatorRequest::Remove(store) => find_state(store).is_some_and(|it| !it.is_removed()),
        _ => false,
    }
}

/// Refuses `request` if a later one has asked for another state of one of its subjects. Otherwise it
/// returns a record that must be replicated before the request is confirmed, even if nothing changes.
pub(super) fn check_request(
    request: &OperatorRequest,
    issued_ts: Timestamp,
    context: &Context,
) -> Result<Option<RequestRecord>, Error> {
    let mut missing_record = None;
    for goal in list_goals(request, context) {
        match context.directory.request_log.find_latest(&goal) {
            Some(latest) if latest.issued_ts > issued_ts && latest.goal != goal => {
                return Err(Error::InvalidArgument(
                    "a later request has superseded this one".into(),
                ));
            }
            Some(latest) if latest.issued_ts >= issued_ts => {}
            _ => missing_record = Some(RequestRecord { issued_ts, goal }),
        }
    }
    Ok(missing_record)
}

fn list_goals(request: &OperatorRequest, context: &Context) -> Vec<Goal> {
    match request {
        OperatorRequest::UpdateSettings(changes) => {
            changes.iter().copied().map(Goal::Setting).collect()
        }
        _ => Vec::from_iter(find_goal(request, context)),
    }
}

fn find_goal(request: &OperatorRequest, context: &Context) -> Option<Goal> {
    let directory = context.directory;
    let find_region = |key| Some(directory.get_created_regions().ok()?.get_region(key).record.id);
    // A key can share the buffer of a much larger message.
    let get_boundary =
        |key, is_present| Goal::Boundary { key: Key::copy_from_slice(key), is_present };
    Some(match request {
        OperatorRequest::Drain(store) | OperatorRequest::Remove(store) => {
            Goal::Store { store: *store, is_active: false }
        }
        OperatorRequest::UndoDrain(store) => Goal::Store { store: *store, is_active: true },
        OperatorRequest::Split(key) => get_boundary(key, true),
        OperatorRequest::Merge(key) => get_boundary(key, false),
        OperatorRequest::Move { key, to } => {
            let zone = directory.find_node(*to)?.info.zone.clone();
            Goal::Replica { region: find_region(key)?, zone, store: *to }
        }
        OperatorRequest::TransferLeader { key, to } => {
            Goal::Leader { region: find_region(key)?, store: *to }
        }
        _ => return None,
    })
}
