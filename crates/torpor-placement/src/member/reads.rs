//! Reads of routes and of the topology. They need no leader, but prefer a state that is current.
//!
//! A member whose state is not current asks a peer. If that does not help, it answers from its own
//! state, which keeps keys readable without a majority. The exceptions are the requests whose
//! callers have other paths, and would not try them after a prompt stale answer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use torpor_proto::placement::{BatchId, PlacementRequest, PlacementResponse};
use torpor_proto::request::Response;
use torpor_proto::{Error, LogIndex, NodeId};

use super::Member;
use crate::clock::RunningTime;
use crate::directory::{RouteRead, shorten_route_request};
use crate::io::{Action, Token};
use crate::message::Body;

/// A state is current if it has all that was committed this long ago. That outlasts an election.
const MAX_STATE_AGE: Duration = Duration::from_millis(750);
const RELAY_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_RELAYED_READS: usize = 256;
/// The peer reads their routes between its votes and timestamps, each in about 1 ms.
const MAX_RELAYED_LONG_READS: usize = 8;
/// A long read waits this long for the driver's capacity, which is below a caller's timeout. The callers
/// repeat a refused read within 128 ms on several paths, so hundreds of them would saturate the member.
const MAX_CAPACITY_WAIT: Duration = Duration::from_millis(200);
const MAX_WAITING_READS: usize = 1024;

#[derive(Default)]
pub(super) struct Reads {
    /// The state has everything that the leader had committed at this time.
    current_at: Option<RunningTime>,
    /// A later value of `current_at`, and the index that must be applied for it.
    awaited_commit: Option<(RunningTime, LogIndex)>,
    last_sequence: u64,
    /// The regions that the driver's queue of long reads has space for. `None` sets no limit.
    route_capacity: Option<usize>,
    /// The long reads that wait for it, in the order of their deadlines.
    waiting: VecDeque<(Token, PlacementRequest, RunningTime)>,
    /// In the order of their deadlines.
    relayed: BTreeMap<BatchId, RelayedRead>,
}

struct RelayedRead {
    token: Token,
    request: PlacementRequest,
    is_long: bool,
    deadline: RunningTime,
}

impl Member {
    pub(super) fn record_leader_commit(&mut self, leader: NodeId, index: LogIndex) {
        let commit = self.links.find_echoed_time(leader).map(|time| (time, index));
        self.reads.awaited_commit = self.reads.awaited_commit.or(commit);
    }

    pub(super) fn advance_reads(&mut self) {
        let (now, applied_index) = (self.clock.running, self.raft.get_applied().index);
        let commit = self.reads.awaited_commit.take_if(|(_, index)| *index <= applied_index);
        let current_at = if self.is_leader() { Some(now) } else { commit.map(|(time, _)| time) };
        self.reads.current_at = self.reads.current_at.max(current_at);
        while let Some((&id, read)) = self.reads.relayed.first_key_value()
            && now >= read.deadline
        {
            self.finish_relayed_read(id, None);
        }
        while let Some((token, ..)) = self.reads.waiting.pop_front_if(|it| now >= it.2) {
            self.refuse_read(token);
        }
        // The callers of the older ones are about to hedge them.
        while self.reads.route_capacity != Some(0)
            && let Some((token, request, _)) = self.reads.waiting.pop_back()
        {
            self.answer_read(token, &request);
        }
    }

    pub(super) fn start_read(&mut self, token: Token, request: PlacementRequest) {
        let is_relay_due = !self.is_state_current() && self.reads.relayed.len() < MAX_RELAYED_READS;
        let Some(peer) = self.find_peer_toward_leader().filter(|_| is_relay_due) else {
            return self.answer_read(token, &request);
        };
        let is_long = self.is_long_read(&request);
        let long_reads = self.reads.relayed.values().filter(|read| read.is_long);
        if is_long && long_reads.count() >= MAX_RELAYED_LONG_READS {
            return self.answer_read(token, &request);
        }
        self.reads.last_sequence += 1;
        let id =
            BatchId { incarnation: self.config.incarnation, sequence: self.reads.last_sequence };
        self.outbox.push((peer, Body::Read { id, request: shorten_route_request(&request) }));
        let deadline = self.clock.running + RELAY_TIMEOUT;
        self.reads.relayed.insert(id, RelayedRead { token, request, is_long, deadline });
    }

    /// Answers from this member's state. A long read is the driver's, also while no leader is known:
    /// it would delay the election.
    fn answer_read(&mut self, token: Token, request: &PlacementRequest) {
        if let Err(error) = self.check_state_age(request) {
            return self.send_reply(token, Err(error));
        }
        if self.reads.route_capacity == Some(0) && self.is_long_read(request) {
            if self.reads.waiting.len() == MAX_WAITING_READS {
                return self.refuse_read(token);
            }
            let deadline = self.clock.running + MAX_CAPACITY_WAIT;
            return self.reads.waiting.push_back((token, request.clone(), deadline));
        }
        let table = self.state.directory.get_created_regions().ok();
        let Some(read) = table.and_then(|table| RouteRead::prepare(table, request)) else {
            return self.send_reply(token, self.read_state(request));
        };
        self.reads.route_capacity =
            self.reads.route_capacity.map(|capacity| capacity.saturating_sub(read.count_regions()));
        self.actions.push(Action::ReadRoutes { token, read: read.into() });
    }

    fn refuse_read(&mut self, token: Token) {
        let message = "the placement member's queue of route reads is full; try again";
        self.send_reply(token, Err(Error::Overloaded(message.into())));
    }

    fn is_long_read(&self, request: &PlacementRequest) -> bool {
        let table = self.state.directory.get_created_regions();
        table.is_ok_and(|table| RouteRead::is_long(table, request))
    }

    /// Prepares no further long read once those since this call have `region_count` regions.
    pub fn set_route_capacity(&mut self, region_count: usize) {
        self.reads.route_capacity = Some(region_count);
    }

    pub(super) fn handle_peer_read(
        &mut self,
        from: NodeId,
        id: BatchId,
        request: &PlacementRequest,
    ) {
        let result = self.is_state_current().then(|| self.read_state(request));
        self.outbox.push((from, Body::ReadResult { id, result }));
    }

    pub(super) fn finish_relayed_read(
        &mut self,
        id: BatchId,
        result: Option<Result<PlacementResponse, Error>>,
    ) {
        let Some(read) = self.reads.relayed.remove(&id) else { return };
        match result {
            Some(result) => self.send_reply(read.token, result),
            None => self.answer_read(read.token, &read.request),
        }
    }

    pub(super) fn send_reply(&mut self, token: Token, result: Result<PlacementResponse, Error>) {
        let reply = result.map(|response| Response::Placement(Box::new(response)));
        self.actions.push(Action::Reply { token, reply });
    }

    fn is_state_current(&self) -> bool {
        self.reads.current_at.is_some_and(|time| self.clock.running < time + MAX_STATE_AGE)
    }

    fn check_state_age(&self, request: &PlacementRequest) -> Result<(), Error> {
        match request {
            PlacementRequest::GetRoutesOfRanges { .. } | PlacementRequest::GetTopologyAbove(_)
                if !self.is_state_current() =>
            {
                let message = format!("placement member {} reaches no leader", self.config.id);
                Err(Error::Unavailable(message))
            }
            _ => Ok(()),
        }
    }

    fn read_state(&self, request: &PlacementRequest) -> Result<PlacementResponse, Error> {
        let directory = &self.state.directory;
        match request {
            PlacementRequest::GetTopologyAbove(known)
                if directory.list_nodes(&self.config).all(|node| node.id <= *known) =>
            {
                Ok(PlacementResponse::Done)
            }
            PlacementRequest::GetTopology | PlacementRequest::GetTopologyAbove(_) => {
                Ok(PlacementResponse::Topology(self.get_topology()))
            }
            PlacementRequest::GetExcerpt => {
                Ok(PlacementResponse::Excerpt(self.state.take_excerpt()))
            }
            PlacementRequest::GetTimelines => {
                let record = self.state.timelines.get_record(self.state.timestamp_bound);
                Ok(PlacementResponse::Timelines(record))
            }
            request => directory.get_created_regions()?.read_routes(request),
        }
    }
}
