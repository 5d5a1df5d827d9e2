//! Requests from stores and clients: answered from this member's state, or batched for the leader.

use std::time::Duration;

use torpor_proto::named_feed::NamedFeed;
use torpor_proto::named_feed::is_restore_hold;
use torpor_proto::placement::{
    BatchId, ClusterStatus, FeedSummary, FromPlacement, MAX_BATCH_LENGTH, NodeStatus,
    PlacementRequest, PlacementResponse, RegionReport, StoreReport, ToPlacement, Topology,
};
use torpor_proto::{Error, NodeId, Timestamp};
use torpor_witness::StoreRegistration;

use super::Member;
use crate::batcher::{Requester, create_store_answer};
use crate::counters::Counter;
use crate::directory::{DirectoryRequest, JoinRequest};
use crate::io::{Action, Token};
use crate::message::{BatchRequest, DecisionBatch};
use crate::restore::validate_request;
use crate::status::{Liveness, find_holding_feed, summarize_feeds};

/// Several times the interval at which a diverged node reports.
const DIVERGENCE_TIMEOUT: Duration = Duration::from_secs(10);

impl Member {
    /// Returns the nodes that this member knows of, which can be stale.
    pub fn get_topology(&self) -> Topology {
        self.state.directory.get_topology(&self.config)
    }

    /// A request counts as its origin's, so a store that was declared lost gets nothing through a relay.
    pub(super) fn handle_store_message(
        &mut self,
        store: NodeId,
        relay: Option<NodeId>,
        message: ToPlacement,
    ) {
        let (id, request) = match message {
            _ if self.state.directory.is_store_fenced(store) => return,
            _ if self.clock.is_resuming() => {
                if matches!(message, ToPlacement::Timestamps { .. }) && self.is_leader_answering() {
                    self.actions.push(create_store_answer(store, relay, FromPlacement::Resuming));
                }
                return;
            }
            ToPlacement::Report(report) => return self.handle_store_report(store, *report),
            ToPlacement::Audit(audit) => {
                let Some(leadership) = &mut self.leadership else {
                    return self.forward_to_leader(store, ToPlacement::Audit(audit));
                };
                return leadership.scheduler.handle_audit(store, audit, &self.state.directory);
            }
            ToPlacement::LaggingStores(stores) => {
                self.store_reports.record_lagging_stores(self.clock.monotonic, &stores);
                return self.forward_to_leader(store, ToPlacement::LaggingStores(stores));
            }
            ToPlacement::Regions { id, reports }
                if reports.len() <= MAX_BATCH_LENGTH as usize
                    && reports.iter().all(is_valid_report) =>
            {
                (id, BatchRequest::Regions(reports))
            }
            ToPlacement::Timestamps { id, count: count @ 1..=MAX_BATCH_LENGTH } => {
                self.pacer.record_timestamp_request(self.clock.monotonic, relay.unwrap_or(store));
                (id, BatchRequest::Timestamps { count })
            }
            ToPlacement::Stamps { id, stamps } if stamps.len() <= MAX_BATCH_LENGTH as usize => {
                (id, BatchRequest::Stamps(stamps))
            }
            ToPlacement::Decisions { id, requests, finalized }
                if requests.len() <= MAX_BATCH_LENGTH as usize =>
            {
                (id, BatchRequest::Decisions(DecisionBatch { requests, finalized }))
            }
            _ => return self.counters.add(Counter::InvalidMessages, 1),
        };
        self.add_request(Requester::Store { store, id, relay }, request);
    }

    pub(super) fn handle_registration(&mut self, registration: StoreRegistration) {
        let StoreRegistration { store, incarnation, observations: stamps } = registration;
        let directory = &self.state.directory;
        if directory.find_node(store).is_some() && !directory.is_store_fenced(store) {
            self.add_request(
                Requester::StartingStore(store, incarnation),
                BatchRequest::Stamps(stamps),
            );
        }
    }

    /// A GC safe point that is lost is made up for by the next one.
    fn handle_store_report(&mut self, store: NodeId, report: StoreReport) {
        if !self.is_leader() {
            self.heard_stores.insert(store);
        }
        self.forward_to_leader(store, ToPlacement::Report(report.into()));
        self.store_reports.record_contact(store, self.config.id, self.clock.running);
        self.handle_outage(report.outage);
        if report.needs_elapsed_time
            && let Some(elapsed_time) = self.state.elapsed_time.clone()
        {
            self.send_to_store(store, FromPlacement::ElapsedTime(elapsed_time), false);
        }
        // A replica starts without a resolved timestamp.
        self.has_seen_live_timeline |= self.state.directory.find_node(store).is_some()
            && report.slowest_replica.is_some_and(|it| it.resolved_ts != Timestamp::ZERO);
        let version = self.state.directory.version;
        if report.version.stored.is_behind(version) {
            self.send_to_store(store, FromPlacement::ClusterVersion(version), false);
        }
        let (point, time_ms) =
            (self.safe_points.get_gc_safe_point(), self.safe_points.get_time_ms());
        let reported = self.store_reports.record(&self.clock, store, report, &self.state.directory);
        let (sent_point, sent_ms) =
            std::mem::replace(&mut reported.sent_safe_point, (point, time_ms));
        if (sent_point, sent_ms) != (point, time_ms) {
            let node_count = self.state.directory.list_nodes(&self.config).count();
            let span_message = (self.safe_points.get_range_safe_points())
                .select_for_store(store, node_count, sent_ms, time_ms, point)
                .map(FromPlacement::RangeSafePoints);
            let holding_feed =
                FromPlacement::HoldingFeed(find_holding_feed(self.list_feeds(), point));
            let messages = [FromPlacement::GcSafePoint(point), holding_feed];
            for message in messages.into_iter().chain(span_message) {
                self.send_to_store(store, message, false);
            }
        }
    }

    pub(super) fn handle_timestamp_request(&mut self, token: Token) {
        self.add_request(Requester::Local(token), BatchRequest::Timestamps { count: 1 });
    }

    pub(super) fn handle_request(&mut self, token: Token, request: PlacementRequest) {
        let directory = &self.state.directory;
        let result = match request {
            PlacementRequest::GetTopology
            | PlacementRequest::GetTopologyAbove(_)
            | PlacementRequest::GetRoutes { .. }
            | PlacementRequest::GetRoutesOfRanges { .. }
            | PlacementRequest::GetTimelines
            | PlacementRequest::GetExcerpt
            | PlacementRequest::GetRouteIndex
            | PlacementRequest::GetRoutesAround(_) => return self.start_read(token, request),
            PlacementRequest::Announce(_) => Ok(PlacementResponse::Done),
            PlacementRequest::GetStatus => Ok(PlacementResponse::Status(self.get_status())),
            PlacementRequest::ReportDivergence(node) => {
                self.divergence_deadlines.insert(node, self.clock.monotonic + DIVERGENCE_TIMEOUT);
                Ok(if self.config.is_attested {
                    PlacementResponse::Attested
                } else {
                    PlacementResponse::Done
                })
            }
            PlacementRequest::GetRegionSpans => {
                directory.list_region_spans().map(PlacementResponse::RegionSpans)
            }
            PlacementRequest::GetInitialRegions { store, offset, limit } => {
                directory.get_initial_regions(store, offset, limit)
            }
            PlacementRequest::Join { token: node_token, zone, addresses, replaces, versions } => {
                let request =
                    JoinRequest { token: node_token, zone, addresses, replaces, versions }
                        .validate();
                return self.add_directory_request(token, request.map(DirectoryRequest::JoinStore));
            }
            PlacementRequest::JoinMember {
                token: node_token,
                zone,
                addresses,
                replaces,
                versions,
            } => {
                let request =
                    JoinRequest { token: node_token, zone, addresses, replaces, versions }
                        .validate();
                return self
                    .add_directory_request(token, request.map(DirectoryRequest::JoinMember));
            }
            PlacementRequest::Operate(request) => {
                let request = DirectoryRequest::new_operator_request(request, None);
                return self.add_directory_request(token, request);
            }
            PlacementRequest::OperateAt(request, time) => {
                let request = DirectoryRequest::new_operator_request(request, Some(time));
                return self.add_directory_request(token, request);
            }
            PlacementRequest::Feed(request) => match request.validate() {
                Ok(()) => {
                    return self.add_request(Requester::Local(token), BatchRequest::Feed(request));
                }
                Err(error) => Err(error),
            },
            PlacementRequest::CheckHistory(position) => {
                let request = BatchRequest::CheckHistory(position);
                return self.add_request(Requester::Local(token), request);
            }
            PlacementRequest::RaiseBound(held_ts) => {
                return self
                    .add_request(Requester::Local(token), BatchRequest::RaiseBound(held_ts));
            }
            PlacementRequest::StageSplitKeys { offset, keys } => {
                let request = DirectoryRequest::new_stage_split_keys(offset, &keys);
                return self.add_directory_request(token, request);
            }
            PlacementRequest::CreateRegions { split_key_count, split_key_hash } => {
                let request = DirectoryRequest::CreateRegions { split_key_count, split_key_hash };
                return self.add_directory_request(token, Ok(request));
            }
            PlacementRequest::Restore(request) => {
                let request = validate_request(&request).map(|()| request);
                return self.add_directory_request(token, request.map(DirectoryRequest::Restore));
            }
        };
        self.send_reply(token, result);
    }

    fn add_directory_request(&mut self, token: Token, request: Result<DirectoryRequest, Error>) {
        match request {
            Ok(request) => {
                self.add_request(Requester::Local(token), BatchRequest::Directory(request))
            }
            Err(error) => self.actions.push(Action::Reply { token, reply: Err(error) }),
        }
    }

    /// Like a store's request, it joins a batch that is yet to be sent, whose message confirms the term.
    pub(super) fn relay_batch(&mut self, member: NodeId, id: BatchId, request: BatchRequest) {
        if self.is_leader_answering() {
            self.add_request(Requester::Member { member, id }, request);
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

    /// Lists the named feeds that this member knows of, which can be stale.
    pub fn list_feeds(&self) -> impl Iterator<Item = &NamedFeed> {
        self.state.feeds.list_feeds()
    }

    /// Leaves out the holds, and the feeds whose shards have all failed.
    pub fn summarize_each_feed(&self) -> impl Iterator<Item = FeedSummary> {
        let summaries = self
            .list_feeds()
            .map(|feed| summarize_feeds([feed].into_iter(), self.estimate_current_ts()));
        summaries.filter(|summary| !summary.slowest_name.is_empty())
    }

    pub fn get_status(&self) -> ClusterStatus {
        let directory = &self.state.directory;
        let liveness = Liveness::new(
            &self.clock,
            self.config.id,
            &self.store_reports,
            &self.peer_samples,
            &self.log,
            self.hand_over_at.is_some(),
        );
        let safe_id = self.safe_points.get_safe_node_id(&self.state);
        let nodes = directory.list_nodes(&self.config);
        let nodes = nodes.filter(|node| liveness.is_join_safe(node, safe_id, directory));
        let nodes = nodes.map(|node| NodeStatus {
            info: node.clone(),
            is_up: liveness.is_up(node.id),
            is_unknown: liveness.is_unknown(node.id),
            is_log_stalled: liveness.is_log_stalled(node.id),
            is_incomplete: liveness.is_incomplete(node.id, directory),
            report: liveness.get_status_report(node.id, directory),
            version: liveness.find_version(node.id, &self.config),
        });
        let current_ts = self.estimate_current_ts();
        let live_peers = self.peer_samples.voters.into_iter().filter(|peer| liveness.is_up(*peer));
        let clocks = live_peers
            .filter_map(|peer| {
                Some((peer, self.peer_samples.get(peer)?.estimate_unix_ms(&self.clock)))
            })
            .chain([(self.config.id, self.clock.unix_ms)])
            // Without a leader, timestamps do not advance. A stalled member applies no new bound.
            .filter(|_| !liveness.is_log_stalled(self.config.id))
            .filter(|_| self.outage_observer.is_time_steady(self.clock.monotonic))
            .filter(|_| self.get_leader().is_some() && current_ts != Timestamp::ZERO);
        let get_offset_ms =
            |unix_ms: u64| unix_ms.wrapping_sub(current_ts.physical_ms()).cast_signed();
        ClusterStatus {
            cluster: self.config.cluster,
            placement_leader: self.get_leader(),
            version: directory.version,
            nodes: nodes.collect(),
            regions: liveness.count_regions(directory),
            feeds: summarize_feeds(self.list_feeds(), current_ts),
            holding_feed: (self.list_feeds().find(|feed| is_restore_hold(feed)))
                .map(|feed| feed.name.as_str().into())
                .or_else(|| find_holding_feed(self.list_feeds(), self.state.store_gc_safe_point)),
            clock_offsets_ms: clocks.map(|(id, unix_ms)| (id, get_offset_ms(unix_ms))).collect(),
            diverged_nodes: (self.divergence_deadlines.iter())
                .filter_map(|(node, deadline)| (self.clock.monotonic < *deadline).then_some(*node))
                .collect(),
        }
    }
}

fn is_valid_report(report: &RegionReport) -> bool {
    let descriptor = &report.descriptor;
    let [first, second, third] = descriptor.voters[..] else { return false };
    let has_three_stores =
        first.store != second.store && second.store != third.store && third.store != first.store;
    has_three_stores && !descriptor.range.is_empty()
}
