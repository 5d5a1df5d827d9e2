//! Keeps an operator's request that a paused node or a partition has delayed from undoing a later one.
//!
//! Nothing here is replicated. A leader instead refuses every request from before its term, and a caller
//! that still waits repeats it with a new timestamp.

use std::mem::{Discriminant, discriminant};

use rustc_hash::FxHashMap;
use torpor_proto::operator::{OperatorRequest, RequestTime, Setting};
use torpor_proto::{Error, Key, NodeId, RegionId, Timestamp};

use super::Context;
use super::operations::COMMAND_EXPIRY_DELAY;

const MAX_SUBJECTS: usize = 4096;

/// What a request changes.
#[derive(PartialEq, Eq, Hash)]
enum Subject {
    Store(NodeId),
    Boundary(Key),
    /// With the replica's zone.
    Replica(RegionId, String),
    Leader(RegionId),
    Setting(Discriminant<Setting>),
}

/// The state in which a request leaves its subject.
#[derive(Clone, Copy, PartialEq)]
enum Target {
    Present(bool),
    Store(NodeId),
    Setting(Setting),
}

#[derive(Default)]
pub(super) struct RequestOrder {
    /// The requests at or below this timestamp are not known. `None` until the term has begun.
    floor_ts: Option<Timestamp>,
    latest_requests: FxHashMap<Subject, (Timestamp, Target)>,
}

impl RequestOrder {
    /// Only the first call counts. No earlier term has issued a timestamp above `last_issued_ts`.
    pub fn start_term(&mut self, last_issued_ts: Timestamp) {
        self.floor_ts.get_or_insert(last_issued_ts);
    }

    /// Returns whether a store could still run a command of an earlier term.
    pub fn may_have_earlier_commands(&self, context: &Context) -> bool {
        self.floor_ts.is_none_or(|it| context.current_ts < it.saturating_add(COMMAND_EXPIRY_DELAY))
    }

    pub fn is_expired(&self, time: RequestTime, context: &Context) -> bool {
        self.floor_ts.is_none_or(|floor_ts| time.issued_ts <= floor_ts)
            || !(time.issued_ts..=time.deadline_ts).contains(&context.current_ts)
    }

    /// Refuses `request` if a later one has asked for another state of one of its subjects.
    pub fn check_request(
        &self,
        request: &OperatorRequest,
        issued_ts: Timestamp,
        context: &Context,
    ) -> Result<(), Error> {
        let is_superseded = list_changes(request, context).iter().any(|(subject, target)| {
            let latest = self.latest_requests.get(subject);
            latest.is_some_and(|(latest_ts, latest)| *latest_ts > issued_ts && latest != target)
        });
        match is_superseded {
            true => Err(Error::InvalidArgument("a later request has superseded this one".into())),
            false => Ok(()),
        }
    }

    /// The leader has accepted `request`, even if nothing had to change.
    pub fn record_request(
        &mut self,
        request: &OperatorRequest,
        issued_ts: Timestamp,
        context: &Context,
    ) {
        for (subject, target) in list_changes(request, context) {
            let latest = self.latest_requests.entry(subject).or_insert((issued_ts, target));
            *latest = (latest.0.max(issued_ts), target);
        }
        if self.latest_requests.len() > MAX_SUBJECTS {
            self.latest_requests.clear();
            self.floor_ts = Some(context.current_ts);
        }
    }
}

fn list_changes(request: &OperatorRequest, context: &Context) -> Vec<(Subject, Target)> {
    let get_setting_change =
        |it: &Setting| (Subject::Setting(discriminant(it)), Target::Setting(*it));
    match request {
        OperatorRequest::UpdateSettings(changes) => {
            changes.iter().map(get_setting_change).collect()
        }
        _ => Vec::from_iter(find_change(request, context)),
    }
}

fn find_change(request: &OperatorRequest, context: &Context) -> Option<(Subject, Target)> {
    let directory = context.directory;
    let find_region = |key| Some(directory.get_created_regions().ok()?.get_region(key).record.id);
    // A key can share the buffer of a much larger message.
    let get_boundary = |key| Subject::Boundary(Key::copy_from_slice(key));
    Some(match request {
        OperatorRequest::Drain(store) | OperatorRequest::Remove(store) => {
            (Subject::Store(*store), Target::Present(false))
        }
        OperatorRequest::UndoDrain(store) => (Subject::Store(*store), Target::Present(true)),
        OperatorRequest::Split(key) => (get_boundary(key), Target::Present(true)),
        OperatorRequest::Merge(key) => (get_boundary(key), Target::Present(false)),
        OperatorRequest::Move { key, to } => {
            let zone = directory.find_node(*to)?.info.zone.clone();
            (Subject::Replica(find_region(key)?, zone), Target::Store(*to))
        }
        OperatorRequest::TransferLeader { key, to } => {
            (Subject::Leader(find_region(key)?), Target::Store(*to))
        }
        _ => return None,
    })
}
