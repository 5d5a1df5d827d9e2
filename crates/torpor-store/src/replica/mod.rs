//! One replica of a region. Each module of the crate adds the methods for its own topic.

mod apply;
mod catch_up;
mod deferred_creation;
mod follower_link;
mod gate;
mod hibernation;
mod replication;
mod status;
mod unsafe_commits;

use std::num::NonZeroU32;
use std::time::Duration;

use thin_vec::ThinVec;
use torpor_proto::check::ClaimIndexes;
use torpor_proto::raft::{LogPosition, RaftMessage};
use torpor_proto::region::{MovePhase, Peer, RegionDescriptor};
use torpor_proto::{Epoch, LogIndex, MonotonicTime, NodeId, RegionId, ReplicaId, Term, Timestamp};
use torpor_raft::{Configuration, HardState, RaftGroup};

use self::catch_up::CatchUp;
pub(crate) use self::follower_link::FollowerLink;
use self::unsafe_commits::HeldOffer;
use crate::election::{ListPhase, UncommittedRounds};
use crate::feed::RecentWrites;
use crate::leader_check::Barriers;
use crate::lifecycle::LogOnly;
use crate::read::{DeferredRead, ReadId};
use crate::region::RegionState;
use crate::txn::Pipeline;

pub(crate) struct Replica {
    pub id: ReplicaId,
    pub state: RegionState,
    /// The resolved timestamp, or a lower bound of it while the replica is attached to a watermark.
    pub resolved_ts: Timestamp,
    pub reported_epoch: Epoch,
    /// Agrees with the Raft group after every input.
    pub role: Role,
    pub activity: Activity,
}

// The allocator's next size class would add 64 bytes to every replica.
const _: () = assert!(size_of::<Replica>() <= 256);

pub(crate) enum Role {
    /// Includes candidates. A claim is held only while it is accepted.
    Follower {
        claim: Option<AcceptedClaim>,
    },
    Leader {
        links: Box<[FollowerLink]>,
    },
}

impl Role {
    fn get_links(&self) -> &[FollowerLink] {
        match self {
            Self::Leader { links } => links,
            Self::Follower { .. } => &[],
        }
    }
}

/// Its term is the replica's.
#[derive(Clone, Copy)]
pub(crate) struct AcceptedClaim {
    pub store: NodeId,
    pub term: Term,
    // An `Option<ClaimIndexes>` would take 24 bytes, where these three take 11.
    has_indexes: bool,
    last_index: LogIndex,
    uncommitted_count: u16,
}

impl AcceptedClaim {
    pub fn new(store: NodeId, term: Term, indexes: Option<ClaimIndexes>) -> Self {
        let (last_index, commit) = indexes.map(|it| (it.last, it.commit)).unwrap_or_default();
        let uncommitted_count =
            last_index.0.saturating_sub(commit.0).try_into().unwrap_or(u16::MAX);
        Self { store, term, has_indexes: indexes.is_some(), last_index, uncommitted_count }
    }

    pub fn get_last_index(self) -> Option<LogIndex> {
        self.has_indexes.then_some(self.last_index)
    }

    /// Also returns `None` if `uncommitted_count` has saturated. The leader's appends then carry it.
    pub fn get_commit_index(self) -> Option<LogIndex> {
        let last_index = self.get_last_index().filter(|_| self.uncommitted_count < u16::MAX)?;
        Some(LogIndex(last_index.0 - u64::from(self.uncommitted_count)))
    }
}

pub(crate) enum Activity {
    /// Every entry is applied, except that of a [`ListPhase`], and there is no lock.
    Hibernated(Hibernated),
    Awake(Box<Awake>),
}

#[derive(Clone, Copy)]
pub(crate) struct Hibernated {
    pub applied: LogPosition,
    // A `HardState` would leave no room for the other fields.
    term: Term,
    vote: Option<NonZeroU32>,
    pub list_phase: ListPhase,
    /// At least this many of the latest applied entries are empty.
    pub empty_entry_count: u8,
}

impl Hibernated {
    pub fn new(hard_state: HardState, applied: LogPosition, empty_entry_count: u8) -> Self {
        let vote =
            hard_state.vote.map(|vote| NonZeroU32::new(vote.0).expect("replica IDs start at 1"));
        Self {
            applied,
            term: hard_state.term,
            vote,
            list_phase: ListPhase::Idle,
            empty_entry_count,
        }
    }

    fn get_hard_state(&self) -> HardState {
        HardState { term: self.term, vote: self.vote.map(|vote| ReplicaId(vote.get())) }
    }
}

pub(crate) struct Awake {
    pub group: RaftGroup,
    /// The region is in the worker's list of touched regions.
    pub is_touched: bool,
    /// When the replica last woke or wrote to its log.
    pub last_active_at: MonotonicTime,
    /// The log record with the group's latest vote or entry.
    pub log_sequence: u64,
    pub previous_round_applied_index: LogIndex,
    /// A leader's commit index, and the running time since which it has waited for the next.
    pub commit_progress: (LogIndex, Duration),
    pub uncommitted_rounds: UncommittedRounds,
    /// A `TimeoutNow` that waits until the entries committed in the same batch are applied.
    pub deferred_transfer: Option<Box<(ReplicaId, RaftMessage)>>,
    /// The voters that have called the current campaign outdated.
    pub rejecting_voters: ThinVec<Peer>,
    pub catch_up: Option<CatchUp>,
    pub held_offer: Option<Box<HeldOffer>>,
    /// As in [`Hibernated`].
    pub empty_entry_count: u8,
    /// An index, and a number of consecutive empty entries that end there.
    empty_prefix: (LogIndex, u8),
    pub barriers: Barriers,
    pub recent_writes: RecentWrites,
    /// A follower's reads, each waiting until the leader's commit position is applied.
    pub apply_waiters: Vec<(LogPosition, ReadId)>,
    /// Empty except on a leader without a `pipeline`.
    pub deferred_reads: ThinVec<DeferredRead>,
    /// This leader has applied its first entry, and confirms nothing until that is safe.
    pub is_awaiting_safe_term: bool,
    /// Present on a leader that has applied an entry of its term.
    pub pipeline: Option<Box<Pipeline>>,
    /// The latest sender that the descriptor does not name: a replica added beyond the applied index.
    pub unknown_peer: Option<Peer>,
    /// Present while the replica has its state and log, and not yet its data.
    pub log_only: Option<Box<LogOnly>>,
    /// A follower relays no message about a merge before this time.
    pub next_merge_relay_at: MonotonicTime,
}

pub(crate) fn get_configuration(descriptor: &RegionDescriptor) -> Configuration {
    let mut configuration =
        Configuration::from_voters(descriptor.voters.iter().map(|voter| voter.replica));
    let Some(change) = &descriptor.replica_move else { return configuration };
    match change.phase {
        MovePhase::Learning => configuration.learners.push(change.to.replica),
        MovePhase::Joint => {
            configuration.outgoing_voters = configuration.voters.clone();
            configuration.voters.retain(|voter| *voter != change.from.replica);
            configuration.voters.push(change.to.replica);
        }
        MovePhase::Leaving => configuration.learners.push(change.from.replica),
    }
    configuration
}

impl Replica {
    pub fn get_region_id(&self) -> RegionId {
        self.state.descriptor.id
    }

    pub fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leader { .. })
    }

    /// Returns a leader's links, or none for a follower.
    pub fn get_links(&self) -> &[FollowerLink] {
        self.role.get_links()
    }

    /// Returns a leader's link to the preferred leader, unless it is that itself or that does not exist.
    pub fn find_preferred_link(&self) -> Option<&FollowerLink> {
        let mut links = self.get_links().iter().filter(|link| !link.is_creation_deferred);
        links.find(|link| link.peer == self.state.descriptor.voters[0])
    }

    pub fn is_behind(&self, link: &FollowerLink) -> bool {
        link.matched_index < self.get_applied().index && !link.is_current
    }

    pub fn get_claim(&self) -> Option<AcceptedClaim> {
        match self.role {
            Role::Follower { claim } => claim,
            Role::Leader { .. } => None,
        }
    }

    pub fn get_claimant(&self) -> Option<NodeId> {
        self.get_claim().map(|claim| claim.store)
    }

    pub fn get_awake(&self) -> Option<&Awake> {
        match &self.activity {
            Activity::Awake(awake) => Some(awake),
            Activity::Hibernated { .. } => None,
        }
    }

    pub fn get_list_phase(&self) -> ListPhase {
        match &self.activity {
            Activity::Awake(_) => ListPhase::Idle,
            Activity::Hibernated(hibernated) => hibernated.list_phase,
        }
    }

    pub fn get_empty_entry_count(&self) -> u8 {
        match &self.activity {
            Activity::Awake(awake) => awake.empty_entry_count,
            Activity::Hibernated(hibernated) => hibernated.empty_entry_count,
        }
    }

    pub fn get_hard_state(&self) -> HardState {
        match &self.activity {
            Activity::Awake(awake) => awake.group.get_hard_state(),
            Activity::Hibernated(hibernated) => hibernated.get_hard_state(),
        }
    }

    pub fn get_term(&self) -> Term {
        self.get_hard_state().term
    }

    pub fn get_applied(&self) -> LogPosition {
        match &self.activity {
            Activity::Awake(awake) => awake.group.get_applied(),
            Activity::Hibernated(hibernated) => hibernated.applied,
        }
    }

    /// Returns the replica that most recently appeared to lead, which can be this one.
    pub fn find_leader(&self) -> Option<Peer> {
        if let Some(store) = self.get_claimant() {
            return self.state.descriptor.find_peer(store);
        }
        let leader = match self.get_list_phase() {
            _ if self.is_leader() => self.id,
            ListPhase::Appended => self.get_hard_state().vote.filter(|vote| *vote != self.id)?,
            _ => self.get_awake()?.group.get_leader()?,
        };
        self.find_replica(leader)
    }

    pub fn find_replica(&self, replica: ReplicaId) -> Option<Peer> {
        let unknown_peer = self.get_awake().and_then(|awake| awake.unknown_peer);
        self.state.descriptor.list_peers().chain(unknown_peer).find(|peer| peer.replica == replica)
    }

    /// A learner, a replica that is becoming a voter, or a log-only one serves neither reads nor feeds.
    pub fn is_serving(&self) -> bool {
        self.state.descriptor.has_voter(self.id) && !self.is_log_only()
    }
}
