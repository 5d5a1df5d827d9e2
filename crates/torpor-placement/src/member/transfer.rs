//! Transfers leadership away from a member that is stopping or slow.

use std::time::Duration;

use torpor_flow::FAST_LATENCY;
use torpor_proto::NodeId;
use torpor_proto::raft::{RaftBody, RaftMessage};

use super::Member;
use crate::clock::RunningTime;
use crate::config::to_replica_id;
use crate::counters::Counter;
use crate::message::Body;

const HAND_OVER_INTERVAL: Duration = Duration::from_millis(50);
const MIN_TRANSFER_INTERVAL: Duration = Duration::from_secs(1);
const MAX_TRANSFER_INTERVAL: Duration = Duration::from_secs(64);
const TRANSFER_BACKOFF_FACTOR: u32 = 8;

/// Spaces one member's transfers across terms, in case the load of leading makes each leader slow.
#[derive(Default)]
pub(super) struct TransferBackoff {
    next_transfer_at: RunningTime,
    interval: Duration,
}

impl TransferBackoff {
    fn record_transfer(&mut self, now: RunningTime) {
        if now > self.next_transfer_at + MAX_TRANSFER_INTERVAL {
            self.interval = Duration::ZERO;
        }
        self.interval = (TRANSFER_BACKOFF_FACTOR * self.interval)
            .clamp(MIN_TRANSFER_INTERVAL, MAX_TRANSFER_INTERVAL);
        self.next_transfer_at = now + self.interval;
    }
}

impl Member {
    /// Keeps serving until the successor's election deposes this leader. Both voters are asked in
    /// turn, since one may be stopping too.
    pub(super) fn hand_over_leadership(&mut self) {
        let now = self.clock.running;
        if !self.is_leader() || self.hand_over_at.is_none_or(|time| now < time) {
            return;
        }
        if let Some(successor) = self.find_successor(|_| true) {
            self.hand_over_at = Some(now + HAND_OVER_INTERVAL);
            self.request_campaign(successor);
        }
    }

    /// The successor has a fast disk and a fast link, so it has no reason to transfer back. The leader
    /// resigns, or its later entries would reach the third member before the successor's vote request.
    pub(super) fn transfer_slow_leadership(&mut self) {
        let (now, voters) = (self.clock.running, self.peer_samples.voters);
        self.disk_slowness.record_latency(now, self.log.get_sync_latency(now));
        let has_fast_disk =
            |voter| self.peer_samples.get(voter).is_some_and(|it| it.sync_latency < FAST_LATENCY);
        if self.is_leader()
            && now >= self.transfer_backoff.next_transfer_at
            && (self.disk_slowness.is_slow(now) || self.links.are_all_slow(now, voters))
            && self.links.is_third_link_below(now, voters, FAST_LATENCY)
            && let Some(successor) = self.find_successor(has_fast_disk)
        {
            self.transfer_backoff.record_transfer(now);
            self.counters.add(Counter::SlowLeaderTransfers, 1);
            self.request_campaign(successor);
            self.resign_leadership();
        }
    }

    fn find_successor(&self, is_eligible: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let mut voters = self.peer_samples.voters;
        let turn = self.clock.running.as_millis() / HAND_OVER_INTERVAL.as_millis();
        voters.rotate_left((turn % 2) as usize);
        voters.into_iter().find(|&voter| {
            self.raft.get_matched_index(to_replica_id(voter)) >= self.raft.get_commit().index
                && is_eligible(voter)
        })
    }

    fn request_campaign(&mut self, successor: NodeId) {
        let message = RaftMessage { term: self.get_term(), body: RaftBody::TimeoutNow };
        self.outbox.push((successor, Body::Raft(message)));
    }
}
