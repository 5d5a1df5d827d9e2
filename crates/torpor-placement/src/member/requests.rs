//! Requests from stores and clients: answered from this member's state, or batched for the leader.

use torpor_proto::placement::{
    ClusterStatus, MAX_BATCH_LENGTH, NodeInfo, NodeStatus, PlacementRequest, PlacementResponse,
    ToPlacement, Topology,
};
use torpor_proto::request::Response;
use torpor_proto::{Error, NodeId};

use super::Member;
use crate::batcher::Requester;
use crate::counters::Counter;
use crate::directory::DirectoryRequest;
use crate::io::{Action, Token};
use crate::message::{BatchRequest, DecisionBatch};
use crate::status::NODE_TIMEOUT;

impl Member {
    /// Returns the nodes that this member knows of, which can be stale.
    pub fn get_topology(&self) -> Topology {
        let directory = &self.state.directory;
        Topology {
            cluster: self.config.cluster,
            nodes: self.config.members.iter().chain(directory.list_stores()).cloned().collect(),
            region_count: directory.count_regions(),
        }
    }

    pub(super) fn handle_store_message(&mut self, store: NodeId, message: ToPlacement) {
        let (id, request) = match message {
            ToPlacement::Report(report) => {
                return self.store_reports.record(self.clock.monotonic, store, report);
            }
            ToPlacement::Timestamps { id, count: count @ 1..=MAX_BATCH_LENGTH } => {
                (id, BatchRequest::Timestamps { count })
            }
            ToPlacement::Decisions { id, requests, finalized }
                if requests.len() <= MAX_BATCH_LENGTH as usize =>
            {
                (id, BatchRequest::Decisions(DecisionBatch { requests, finalized }))
            }
            _ => return self.counters.add(Counter::InvalidMessages, 1),
        };
        self.add_request(Requester::Store { store, id }, request);
    }

    pub(super) fn handle_timestamp_request(&mut self, token: Token) {
        self.add_request(Requester::Local(token), BatchRequest::Timestamps { count: 1 });
    }

    pub(super) fn handle_request(&mut self, token: Token, request: PlacementRequest) {
        let directory = &self.state.directory;
        let result = match request {
            PlacementRequest::GetTopology => Ok(PlacementResponse::Topology(self.get_topology())),
            PlacementRequest::GetStatus => Ok(PlacementResponse::Status(self.get_status())),
            PlacementRequest::GetRoutes { range, limit } => {
                directory.get_routes(&range, limit).map(PlacementResponse::Regions)
            }
            PlacementRequest::GetLastRoutes { range, limit } => {
                directory.get_last_routes(&range, limit).map(PlacementResponse::Regions)
            }
            PlacementRequest::GetInitialRegions { store, offset, limit } => {
                directory.get_initial_regions(store, offset, limit).map(PlacementResponse::Regions)
            }
            PlacementRequest::Join { token: store_token, zone, addresses, .. } => {
                let request = DirectoryRequest::new_join(store_token, zone, addresses);
                return self.add_directory_request(token, request);
            }
            PlacementRequest::StageSplitKeys { offset, keys } => {
                let request = DirectoryRequest::new_stage_split_keys(offset, &keys);
                return self.add_directory_request(token, request);
            }
            PlacementRequest::JoinMember { .. } | PlacementRequest::Operate(_) => {
                Err(Error::InvalidArgument("this member does not support the request".into()))
            }
            PlacementRequest::CreateRegions { split_key_count } => {
                let request = DirectoryRequest::CreateRegions { split_key_count };
                return self.add_directory_request(token, Ok(request));
            }
        };
        let reply = result.map(|response| Response::Placement(Box::new(response)));
        self.actions.push(Action::Reply { token, reply });
    }

    fn add_directory_request(&mut self, token: Token, request: Result<DirectoryRequest, Error>) {
        match request {
            Ok(request) => {
                self.add_request(Requester::Local(token), BatchRequest::Directory(request))
            }
            Err(error) => self.actions.push(Action::Reply { token, reply: Err(error) }),
        }
    }

    fn add_request(&mut self, requester: Requester, request: BatchRequest) {
        if let Err(error) = self.batcher.add_request(self.clock.running, requester, request) {
            self.counters.add(Counter::RequestsOverloaded, 1);
            if let Requester::Local(token) = requester {
                self.actions.push(Action::Reply { token, reply: Err(error) });
            }
        }
    }

    fn get_status(&self) -> ClusterStatus {
        let (now, directory) = (self.clock.monotonic, &self.state.directory);
        let members = self.config.members.iter().map(|member| self.get_member_status(member));
        let stores =
            directory.list_stores().map(|store| self.store_reports.get_store_status(now, store));
        ClusterStatus {
            cluster: self.config.cluster,
            placement_leader: self.get_leader(),
            nodes: members.chain(stores).collect(),
            regions: self.store_reports.count_regions(now, directory),
        }
    }

    fn get_member_status(&self, member: &NodeInfo) -> NodeStatus {
        let is_heard = (self.peer_samples.get(member.id))
            .is_some_and(|sample| self.clock.monotonic - sample.received_at < NODE_TIMEOUT);
        NodeStatus {
            info: member.clone(),
            is_up: is_heard || member.id == self.config.id,
            report: None,
        }
    }
}
