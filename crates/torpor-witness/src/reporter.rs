//! Decides when a node reports a new log position to its witnesses, and through which relays.
//!
//! Only the two replicas that acknowledge a write are certain to know of it. The report tells nodes
//! of the other role, which can then expose an old disk of one replica while the other is down.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_proto::{MonotonicTime, NodeId};

use crate::WitnessConfig;
use crate::message::Route;

const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(10);
/// Limits a placement member to about 5,000 reports a second, at any store count.
pub(crate) const REPORT_INTERVAL_PER_PEER: Duration = Duration::from_micros(200);
/// After this time without the confirmations of two members, a store tries further routes.
pub(crate) const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(100);
/// After that, the report of the next sync is the retry, so an outage causes little traffic.
const MAX_RETRY_COUNT: u32 = 3;
/// The number of peers that a store tries as relays at once.
const TRIAL_RELAY_COUNT: usize = 3;

/// The position is in the stamp of the frame.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The position covers Raft state, so a member logs it at once.
    pub has_data: bool,
}

/// The confirmations that have arrived since a report.
#[derive(Debug)]
struct Probe {
    deadline: MonotonicTime,
    /// The shortest route of each member's confirmations.
    routes: BTreeMap<NodeId, Route>,
    has_data: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Reporter {
    is_report_due: bool,
    has_data: bool,
    next_report_time: MonotonicTime,
    remaining_retry_count: u32,
    probe: Option<Probe>,
    /// The last route that worked for each member, while fewer than two confirm directly. It stays in
    /// use until another works, since a confirmation can take longer than a probe.
    routes: BTreeMap<NodeId, Route>,
    /// Further routes to the members that have not confirmed, for the next report only.
    trial_routes: Vec<(NodeId, Route)>,
    last_trial_relay: NodeId,
}

impl Reporter {
    pub fn request_report(&mut self, has_data: bool) {
        (self.is_report_due, self.remaining_retry_count) = (true, MAX_RETRY_COUNT);
        self.has_data |= has_data;
    }

    /// Returns the report to send now. The first one after a quiet interval is not delayed.
    pub fn poll_report(&mut self, now: MonotonicTime, peer_count: usize) -> Option<Report> {
        if !self.is_report_due || now < self.next_report_time {
            return None;
        }
        let has_data = std::mem::take(&mut self.has_data);
        self.is_report_due = false;
        // The other reports follow the periodic record, and must not delay that of a write.
        if has_data {
            let interval = MIN_REPORT_INTERVAL.max(REPORT_INTERVAL_PER_PEER * peer_count as u32);
            self.next_report_time = now + interval;
        }
        Some(Report { has_data })
    }

    /// Returns the receivers of a store's report with their routes, and expects their confirmations.
    pub fn start_probe(
        &mut self,
        now: MonotonicTime,
        config: &WitnessConfig,
        report: Report,
    ) -> BTreeSet<(NodeId, Route)> {
        let deadline = now + CONFIRMATION_TIMEOUT;
        let probe = Probe { deadline, routes: BTreeMap::new(), has_data: false };
        self.probe.get_or_insert(probe).has_data |= report.has_data;
        let direct_routes = config.get_other_members().map(|member| (member, Route::new()));
        let routes = direct_routes.chain(self.routes.clone()).chain(self.trial_routes.drain(..));
        routes
            .filter(|(member, route)| config.is_member(*member) && !route.contains(member))
            .collect()
    }

    pub fn find_route(&self, member: NodeId) -> Option<&Route> {
        self.routes.get(&member)
    }

    pub fn record_confirmation(
        &mut self,
        config: &WitnessConfig,
        member: NodeId,
        route: &[NodeId],
    ) {
        let Some(probe) = &mut self.probe else { return };
        if probe.routes.get(&member).is_none_or(|known| route.len() < known.len()) {
            probe.routes.insert(member, route.to_vec());
        }
        let direct_routes = probe.routes.iter().filter(|(_, route)| route.is_empty());
        if config.is_member_majority(direct_routes.map(|(member, _)| member)) {
            (self.probe, self.routes, self.trial_routes) = Default::default();
        }
    }

    /// Repeats an unconfirmed report, through the next of `peers` and the members that have confirmed.
    pub fn check_probe(
        &mut self,
        now: MonotonicTime,
        config: &WitnessConfig,
        peers: impl Iterator<Item = NodeId>,
    ) {
        let Some(probe) = self.probe.take_if(|probe| now >= probe.deadline) else { return };
        self.routes.extend(probe.routes.clone());
        if config.is_member_majority(probe.routes.keys()) {
            return;
        }
        let mut relays = Vec::from_iter(peers.filter(|peer| !config.is_member(*peer)));
        relays.sort_unstable_by_key(|relay| (*relay <= self.last_trial_relay, *relay));
        relays.truncate(TRIAL_RELAY_COUNT);
        self.last_trial_relay = relays.last().copied().unwrap_or_default();
        let member_routes =
            probe.routes.iter().map(|(member, route)| [route, &[*member][..]].concat());
        let routes = member_routes.chain(relays.into_iter().map(|relay| vec![relay]));
        let members = config.get_other_members().filter(|it| !probe.routes.contains_key(it));
        self.trial_routes =
            members.flat_map(|member| routes.clone().map(move |route| (member, route))).collect();
        if self.remaining_retry_count > 0 {
            self.remaining_retry_count -= 1;
            self.is_report_due = true;
            self.has_data |= probe.has_data;
        }
    }

    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        let probe_deadline = self.probe.as_ref().map(|probe| probe.deadline);
        probe_deadline.into_iter().chain(self.is_report_due.then_some(self.next_report_time)).min()
    }
}
