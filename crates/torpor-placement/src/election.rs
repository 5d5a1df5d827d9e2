//! When a member that is not the leader campaigns, and whose pre-vote it considers.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use torpor_proto::{NodeId, Term};

use crate::clock::RunningTime;
use crate::config::{MemberConfig, Tuning};
use crate::directory::Membership;

/// Lets a resignation reach both followers before one of them asks the other for a pre-vote.
const RESIGNATION_DELAY: Duration = Duration::from_millis(10);
const RESIGNATION_REPEAT_INTERVAL: Duration = Duration::from_millis(25);
/// The tries of each kind that fail before the time allowed for an election doubles with each.
const UNDELAYED_TRY_COUNT: u32 = 3;
const MAX_TERM_DOUBLINGS: u32 = 2;
/// A peer that ignores pre-votes has a leader. Once it has none, its own pre-vote ends this backoff.
const MAX_PRE_VOTE_DOUBLINGS: u32 = 4;

/// How long the steps of an election currently take.
#[derive(Clone, Copy)]
pub(crate) struct ElectionLatencies {
    pub own_sync: Duration,
    pub fastest_peer_sync: Duration,
    pub fastest_round_trip: Duration,
}

pub(crate) struct ElectionTimer {
    id: NodeId,
    pub membership: Membership,
    tuning: Tuning,
    /// The other member that leads the current term, and when it was last heard.
    leader: Option<(NodeId, RunningTime)>,
    deadline: RunningTime,
    /// This member has campaigned, resigned or supported a candidate since it last had a leader.
    is_election_running: bool,
    /// The latest term whose leader has resigned. Its late heartbeats must not delay the election.
    resigned_term: Term,
    /// When this member next announces its own resignation, until an election starts.
    announce_resignation_at: Option<RunningTime>,
    /// After its own resignation, this member does not campaign before this time.
    abstention_end: RunningTime,
    /// The terms that this member has entered since it last had a leader.
    leaderless_term_count: u32,
    /// The campaigns since any sign that another member wants an election.
    ignored_campaign_count: u32,
    rng: SmallRng,
}

impl ElectionTimer {
    /// A starting member campaigns early. If there is a leader, the others ignore its pre-vote.
    pub fn new(config: &MemberConfig, membership: Membership) -> Self {
        let mut timer = Self {
            id: config.id,
            membership,
            tuning: config.tuning.clone(),
            leader: None,
            deadline: RunningTime::ZERO,
            is_election_running: false,
            resigned_term: Term::default(),
            announce_resignation_at: None,
            abstention_end: RunningTime::ZERO,
            leaderless_term_count: 0,
            ignored_campaign_count: 0,
            rng: SmallRng::seed_from_u64(config.seed ^ u64::from(config.id.0)),
        };
        timer.deadline = timer.tuning.rank_delay + timer.get_rank_delay(membership.voters[2]);
        timer
    }

    pub fn get_leader(&self) -> Option<NodeId> {
        self.leader.map(|(leader, _)| leader)
    }

    pub fn is_election_running(&self) -> bool {
        self.is_election_running
    }

    pub fn has_leader_resigned(&self, term: Term) -> bool {
        term <= self.resigned_term
    }

    /// A member with a live leader ignores pre-votes, so one cut link deposes nobody. The limit is
    /// below the election timeout, because the followers last heard the leader at different times.
    pub fn has_live_leader(&self, now: RunningTime) -> bool {
        let max_silence = self.tuning.election_timeout * 2 / 3;
        self.leader.is_some_and(|(_, heard_at)| now < heard_at + max_silence)
    }

    /// A member with a slow disk waits longer, and one whose disk hangs never campaigns. A running
    /// election is allowed the two syncs and the round trip that it needs, however slow they are.
    pub fn get_deadline(&self, latencies: ElectionLatencies) -> RunningTime {
        if self.is_election_running {
            self.deadline
                + 2 * (latencies.own_sync + latencies.fastest_peer_sync)
                + latencies.fastest_round_trip
        } else if latencies.own_sync > self.tuning.slow_sync_latency {
            self.deadline + 2 * latencies.own_sync
        } else {
            self.deadline
        }
    }

    pub fn handle_leader_contact(&mut self, now: RunningTime, leader: NodeId) {
        self.leader = Some((leader, now));
        self.is_election_running = false;
        (self.leaderless_term_count, self.ignored_campaign_count) = (0, 0);
        self.deadline = now + self.tuning.election_timeout + self.get_rank_delay(leader);
    }

    /// If `leader` is this member, it leaves the election to the others for long enough that they
    /// also win it if they miss the resignation.
    pub fn handle_resignation(&mut self, now: RunningTime, leader: NodeId, term: Term) {
        (self.resigned_term, self.ignored_campaign_count) = (term, 0);
        self.announce_resignation_at = (leader == self.id).then_some(now);
        self.leader = None;
        self.is_election_running = leader == self.id;
        let delay =
            if leader == self.id { 2 * self.tuning.election_timeout } else { RESIGNATION_DELAY };
        self.deadline = now + delay + self.get_rank_delay(leader);
        if leader == self.id {
            self.abstention_end = self.deadline;
        }
    }

    /// The leader's process has ended, so the election needs no timeout. If that is wrong, the other
    /// follower ignores the pre-vote.
    pub fn handle_refusal(&mut self, now: RunningTime, peer: NodeId) {
        if self.leader.take_if(|(leader, _)| *leader == peer).is_some() {
            self.deadline = self.deadline.min(now + RESIGNATION_DELAY + self.get_rank_delay(peer));
        }
    }

    /// Returns whether to announce the own resignation now. It is repeated, because slow or lossy
    /// links are one reason to resign.
    pub fn take_resignation_announcement(&mut self, now: RunningTime) -> bool {
        let is_due = self.announce_resignation_at.is_some_and(|time| now >= time);
        if is_due {
            self.announce_resignation_at = Some(now + RESIGNATION_REPEAT_INTERVAL);
        }
        is_due
    }

    pub fn handle_campaign(&mut self, now: RunningTime) {
        self.ignored_campaign_count += 1;
        self.restart_election(now);
    }

    pub fn has_ignored_campaign(&self) -> bool {
        self.ignored_campaign_count > 0
    }

    pub fn handle_win(&mut self) {
        self.leaderless_term_count = 0;
    }

    /// Elections that keep starting terms need more time than their latencies show.
    pub fn handle_new_term(&mut self, now: RunningTime) {
        (self.leaderless_term_count, self.ignored_campaign_count) =
            (self.leaderless_term_count + 1, 0);
        self.restart_election(now);
    }

    /// This member campaigns, or has seen a new term whose leader it does not know.
    fn restart_election(&mut self, now: RunningTime) {
        self.leader = None;
        self.announce_resignation_at = None;
        self.is_election_running = true;
        let delay = self.tuning.rank_delay.mul_f64(self.rng.random_range(1.5..3.0));
        let count_doublings =
            |try_count: u32, limit| try_count.saturating_sub(UNDELAYED_TRY_COUNT).min(limit);
        let doubling_count = count_doublings(self.leaderless_term_count, MAX_TERM_DOUBLINGS)
            .max(count_doublings(self.ignored_campaign_count, MAX_PRE_VOTE_DOUBLINGS));
        let delay = delay * (1 << doubling_count);
        self.deadline = self.abstention_end.max(now + delay);
    }

    /// Yields to a candidate that can win, and otherwise campaigns at once. Only the first pre-vote
    /// counts, or a candidate that cannot hear the answers would postpone all others forever.
    pub fn handle_pre_vote_request(&mut self, now: RunningTime, is_log_up_to_date: bool) {
        let was_backing_off =
            std::mem::take(&mut self.ignored_campaign_count) > UNDELAYED_TRY_COUNT;
        match (self.is_election_running && !was_backing_off, is_log_up_to_date) {
            (true, _) => {}
            (false, true) => self.restart_election(now),
            (false, false) => self.deadline = self.deadline.min(now),
        }
    }

    /// This member ignores the pre-vote of a rival with an equal log, so its own must not wait for a backoff.
    pub fn handle_rival_pre_vote(&mut self, now: RunningTime) {
        if std::mem::take(&mut self.ignored_campaign_count) > UNDELAYED_TRY_COUNT {
            self.deadline = self.deadline.min(now);
        }
    }

    /// This member has refused its vote to a shorter log, as after a transfer, which has no pre-vote.
    pub fn advance_campaign_time(&mut self, now: RunningTime) {
        if self.is_election_running && now >= self.abstention_end {
            self.deadline = self.deadline.min(now);
        }
    }

    /// The members rank in the cyclic order of their zones, starting after the previous leader.
    fn get_rank_delay(&self, previous_leader: NodeId) -> Duration {
        let get_index = |id| self.membership.get_zone_index(id) as u32;
        self.tuning.rank_delay * ((get_index(self.id) + 2 - get_index(previous_leader)) % 3)
    }
}
