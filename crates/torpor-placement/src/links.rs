//! Measures the round trips between members, from a probe in each of their messages on the control lane.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_flow::SlownessDetector;
use torpor_proto::NodeId;
use torpor_proto::check::Probe;
use torpor_proto::message::Lane;

use crate::clock::RunningTime;

/// An older round trip or report is ignored.
const MAX_SAMPLE_AGE: Duration = Duration::from_millis(500);
/// A leader and a follower exchange four heartbeats in this time.
const MAX_ECHO_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LinkReport {
    probe: Probe,
    /// The latest round trip between the sender and the voter that is not the receiver.
    third_round_trip: Option<Duration>,
}

struct Link {
    report: LinkReport,
    received_at: RunningTime,
    /// The latest round trip, and when its probe was sent.
    round_trip: Option<(Duration, RunningTime)>,
    slowness: SlownessDetector,
    /// The probe that the latest message on any lane has echoed.
    echoed_at: Option<RunningTime>,
}

#[derive(Default)]
pub(crate) struct Links(BTreeMap<NodeId, Link>);

impl Links {
    /// The queue of another lane delays no vote or timestamp, so it does not make the link slow.
    pub fn handle_report(
        &mut self,
        now: RunningTime,
        from: NodeId,
        report: LinkReport,
        lane: Lane,
    ) {
        let round_trip = (report.probe.echo).and_then(|(sent_at, echo_delay)| {
            Some((now.checked_sub(sent_at)?.saturating_sub(echo_delay), sent_at))
        });
        let echoed_at = round_trip.map(|(_, sent_at)| sent_at);
        if let Some(link) = self.0.get_mut(&from).filter(|_| lane != Lane::Control) {
            link.echoed_at = echoed_at;
            return;
        }
        let mut slowness =
            self.find_live_link(now, from).map_or(SlownessDetector::new(now), |link| link.slowness);
        if let Some((latency, _)) = round_trip {
            slowness.record_latency(now, latency);
        }
        self.0.insert(from, Link { report, received_at: now, round_trip, slowness, echoed_at });
    }

    /// `voters` are those of the other two zones, here and below.
    pub fn create_report(&self, now: RunningTime, to: NodeId, voters: [NodeId; 2]) -> LinkReport {
        let echo = self.0.get(&to).map(|link| (link.report.probe.sent_at, now - link.received_at));
        let third_round_trip = (voters.iter().find(|voter| **voter != to))
            .and_then(|voter| self.0.get(voter)?.round_trip)
            .and_then(|(latency, sent_at)| (now < sent_at + MAX_SAMPLE_AGE).then_some(latency));
        LinkReport { probe: Probe { sent_at: now, echo }, third_round_trip }
    }

    /// Returns whether both directions of the link to `leader` work.
    pub fn is_answering(&self, now: RunningTime, leader: NodeId) -> bool {
        let round_trip = self.0.get(&leader).and_then(|link| link.round_trip);
        round_trip.is_some_and(|(latency, sent_at)| now < sent_at + latency + MAX_ECHO_INTERVAL)
    }

    /// Returns whether `peer` has answered a probe that was sent at `time` or later.
    pub fn has_round_trip_since(&self, peer: NodeId, time: RunningTime) -> bool {
        self.0
            .get(&peer)
            .and_then(|link| link.round_trip)
            .is_some_and(|(_, sent_at)| sent_at >= time)
    }

    /// The same for the link between `peer` and the third voter. A report holds only a recent round trip.
    pub fn has_third_round_trip_since(&self, peer: NodeId, time: RunningTime) -> bool {
        self.has_round_trip_since(peer, time + MAX_SAMPLE_AGE)
            && self.0.get(&peer).is_some_and(|link| link.report.third_round_trip.is_some())
    }

    /// Returns zero without a recent sample. The limit is for a sample that has measured an outage.
    pub fn get_fastest_round_trip(&self, now: RunningTime) -> Duration {
        let links = self.0.keys().filter_map(|peer| self.find_live_link(now, *peer));
        let latencies = links.filter_map(|link| Some(link.round_trip?.0));
        latencies.min().unwrap_or_default().min(MAX_SAMPLE_AGE)
    }

    /// Returns a time after which `peer` has sent its latest message, however long that was delayed.
    pub fn find_echoed_time(&self, peer: NodeId) -> Option<RunningTime> {
        self.0.get(&peer)?.echoed_at
    }

    pub fn has_live_link(&self, now: RunningTime) -> bool {
        self.0.keys().any(|peer| self.find_live_link(now, *peer).is_some())
    }

    pub fn find_round_trip(&self, now: RunningTime, peer: NodeId) -> Option<Duration> {
        Some(self.find_live_link(now, peer)?.round_trip?.0)
    }

    pub fn are_all_slow(&self, now: RunningTime, voters: [NodeId; 2]) -> bool {
        voters.iter().all(|voter| self.0.get(voter).is_none_or(|link| link.slowness.is_slow(now)))
    }

    /// Returns whether one of `voters` reports a round trip below `limit` to the other.
    pub fn is_third_link_below(
        &self,
        now: RunningTime,
        voters: [NodeId; 2],
        limit: Duration,
    ) -> bool {
        (voters.into_iter())
            .filter_map(|voter| self.find_live_link(now, voter)?.report.third_round_trip)
            .any(|round_trip| round_trip < limit)
    }

    fn find_live_link(&self, now: RunningTime, peer: NodeId) -> Option<&Link> {
        self.0.get(&peer).filter(|link| now < link.received_at + MAX_SAMPLE_AGE)
    }
}
