//! No fault multiplies a node's traffic or the campaigns, and service returns while the load continues.
//!
//! The reference is the busiest node of the same role at full load, since a fault moves leaderships.
//! Catching up is exempt: snapshots, the entries and changes that are sent within [`RECOVERY_DURATION`] of
//! the repair, and the share of a second in which more writes succeed than are offered.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use torpor_proto::message::{NodeMessage, RegionBody};
use torpor_proto::raft::{RaftBody, RaftMessage};
use torpor_proto::request::{Request, Response};
use torpor_proto::{NodeId, codec};

use super::{CheckResult, Property, Violation};
use crate::cluster::LoadKind;
use crate::environment::list_batched_messages;
use crate::history::{History, LoadRecord};
use crate::node_set::NodeSet;
use crate::time::VirtualTime;

/// The limit of a node's messages and of its bytes in each second, relative to full load.
const MAX_TRAFFIC_FACTOR: u64 = 3;
/// A fault and its repair can each end every leadership, and three voters can then campaign twice.
const MAX_CAMPAIGNS_PER_LEADERSHIP: u64 = 12;
/// The time after a repair from which the load must be served again.
pub(crate) const RECOVERY_DURATION: Duration = Duration::from_secs(6);
const MIN_SERVED_PERCENT: usize = 99;

/// The messages and the bytes of one kind.
type Volume = [u64; 2];
const UNITS: [&str; 2] = ["messages", "bytes"];

/// What each node has sent, and what has been sent to it, in each second. Lost messages count too.
#[derive(Debug)]
pub(crate) struct TrafficMeter {
    start_time: VirtualTime,
    pub is_recovering: bool,
    volumes: BTreeMap<(u64, NodeId), BTreeMap<&'static str, Volume>>,
}

impl TrafficMeter {
    pub fn new(start_time: VirtualTime) -> Self {
        Self { start_time, is_recovering: false, volumes: BTreeMap::new() }
    }

    pub fn record_message(&mut self, now: VirtualTime, nodes: [NodeId; 2], message: &NodeMessage) {
        // A link with a fault carries no batch, so messages count alike with and without one.
        if let NodeMessage::Batch(batch) = message {
            return list_batched_messages(batch)
                .for_each(|it| self.record_message(now, nodes, &it));
        }
        let Some(kind) = classify_message(message) else { return };
        let is_backlog = self.is_recovering && matches!(kind, "append" | "frame");
        let byte_count = if is_backlog { 0 } else { codec::encode(message).len() };
        let second = (now - self.start_time).as_secs();
        for node in nodes {
            let [messages, bytes] =
                self.volumes.entry((second, node)).or_default().entry(kind).or_default();
            (*messages, *bytes) = (*messages + 1, *bytes + byte_count as u64);
        }
    }

    /// Yields the total of each of `nodes` in each second.
    fn list_totals(
        &self,
        nodes: NodeSet,
        unit_index: usize,
    ) -> impl Iterator<Item = (u64, (u64, NodeId))> {
        let volumes = self.volumes.iter().filter(move |((_, node), _)| nodes.contains(*node));
        volumes.map(move |(key, kinds)| (kinds.values().map(|it| it[unit_index]).sum(), *key))
    }
}

/// Returns `None` for the data of a snapshot of a region.
fn classify_message(message: &NodeMessage) -> Option<&'static str> {
    Some(match message {
        NodeMessage::Region(message) => match message.body {
            RegionBody::SnapshotChunk { .. } | RegionBody::LockChunk { .. } => return None,
            RegionBody::Raft(RaftMessage { body: RaftBody::Append { .. }, .. }) => "append",
            _ => "region",
        },
        NodeMessage::Member(payload) if torpor_placement::classify_member_message(payload).1 => {
            "append"
        }
        NodeMessage::Member(_) => "member",
        NodeMessage::ToPlacement(_) | NodeMessage::FromPlacement(_) | NodeMessage::Routed(_) => {
            "batch"
        }
        NodeMessage::Witness(_) => "witness",
        NodeMessage::Request { request, .. } => match **request {
            Request::Placement(_) | Request::GetRoutes(_) => "placement request",
            Request::PollFeed(_) => "poll",
            Request::Forward { .. } => "forwarded request",
            Request::Ping => "ping",
            _ => "request",
        },
        NodeMessage::Reply { reply, .. } => match **reply {
            Ok(Response::Feed(_)) => "frame",
            Ok(Response::Placement(_)) => "placement reply",
            Ok(_) => "reply",
            Err(_) => "refusal",
        },
        _ => "other",
    })
}

/// One fault, with its repair and recovery, under a load that continues throughout.
#[derive(Debug)]
pub(crate) struct LoadedFaultRecord {
    pub description: String,
    pub stores: NodeSet,
    pub members: NodeSet,
    pub region_count: u64,
    pub reference: TrafficMeter,
    pub traffic: TrafficMeter,
    pub region_campaign_count: u64,
    pub member_campaign_count: u64,
    /// Begins [`RECOVERY_DURATION`] after the repair.
    pub recovered_interval: Range<VirtualTime>,
    pub requests: Vec<LoadRecord>,
}

pub(super) fn check_loaded_faults(history: &History) -> CheckResult {
    history.loaded_faults.iter().try_for_each(|record| {
        let result = check_traffic(record).and(check_campaigns(record)).and(check_service(record));
        result.map_err(|it| Violation {
            message: format!("{}; {}", it.message, record.description),
            ..it
        })
    })
}

/// Returns the writes that succeed in `second` or the next one, relative to those offered. It is at least 1.
fn compute_backlog_factor(record: &LoadedFaultRecord, second: u64) -> f64 {
    let writes = record.requests.iter().filter(|it| !matches!(it.kind, LoadKind::Get));
    let get_interval = |start: VirtualTime| start..start + Duration::from_secs(1);
    let reference_interval = get_interval(record.reference.start_time);
    let offered_count =
        writes.clone().filter(|it| reference_interval.contains(&it.start_time)).count();
    let count_served = |second| {
        let interval = get_interval(record.traffic.start_time + Duration::from_secs(second));
        writes
            .clone()
            .filter(|it| it.result.is_ok() && interval.contains(&it.get_end_time()))
            .count()
    };
    (count_served(second).max(count_served(second + 1)) as f64 / offered_count as f64).max(1.0)
}

fn check_traffic(record: &LoadedFaultRecord) -> CheckResult {
    for nodes in [record.members, record.stores] {
        for (unit_index, unit) in UNITS.iter().enumerate() {
            let (reference, _) = (record.reference.list_totals(nodes, unit_index).max())
                .expect("the nodes have traffic");
            let limit = MAX_TRAFFIC_FACTOR * reference;
            let is_excessive = |(total, (second, _)): &(u64, (u64, NodeId))| {
                *total > limit
                    && *total as f64 > limit as f64 * compute_backlog_factor(record, *second)
            };
            let totals = record.traffic.list_totals(nodes, unit_index);
            if let Some((peak, key @ (second, node))) = totals.filter(is_excessive).max() {
                let kinds =
                    record.traffic.volumes[&key].iter().map(|(kind, it)| (kind, it[unit_index]));
                let message = format!(
                    "node {node} has {peak} {unit} in one second, and its role {reference} at full load: {:?}",
                    BTreeMap::from_iter(kinds)
                );
                let time = record.traffic.start_time + Duration::from_secs(second + 1);
                return Err(Property::Traffic.report(time, None, message));
            }
        }
    }
    Ok(())
}

fn check_campaigns(record: &LoadedFaultRecord) -> CheckResult {
    let counts = [
        ("regions", record.region_campaign_count, record.region_count),
        ("members", record.member_campaign_count, 1),
    ];
    for (name, campaign_count, leadership_count) in counts {
        if campaign_count > MAX_CAMPAIGNS_PER_LEADERSHIP * leadership_count {
            let message = format!(
                "the {name} campaigned {campaign_count} times for {leadership_count} leaderships"
            );
            return Err(Property::Traffic.report(record.recovered_interval.end, None, message));
        }
    }
    Ok(())
}

fn check_service(record: &LoadedFaultRecord) -> CheckResult {
    let interval = &record.recovered_interval;
    let requests =
        Vec::from_iter(record.requests.iter().filter(|it| interval.contains(&it.start_time)));
    let is_served = |it: &&&LoadRecord| it.result.is_ok() && it.latency < Duration::from_secs(1);
    let served_count = requests.iter().filter(is_served).count();
    if served_count == 0 || 100 * served_count < MIN_SERVED_PERCENT * requests.len() {
        let message = format!(
            "{served_count} of {} requests were served within 1 s, {RECOVERY_DURATION:?} after the repair",
            requests.len()
        );
        return Err(Property::Recovery.report(interval.end, None, message));
    }
    Ok(())
}
