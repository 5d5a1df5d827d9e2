//! Holds the leader's answers, commands and timestamp bounds until no old disk can lose their entries.
//!
//! An applied entry is *safe* once every voter has synced it, or once the positions of a majority that
//! has are certified. None of those can then start from a disk that lacks the entry.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use torpor_proto::placement::FromPlacement;
use torpor_proto::{LogIndex, NodeId, Timestamp};
use torpor_raft::RaftGroup;

use super::Answer;
use crate::clock::RunningTime;
use crate::scheduler::CommandPath;
use crate::state::State;

/// A live voter usually answers within this time of the commit, and the stores are then not asked.
const CERTIFICATION_DELAY: Duration = Duration::from_millis(5);
/// The oldest items are dropped, like lost messages.
const MAX_HELD_COUNT: usize = 4096;

/// Items in the order of the log indexes that they depend on.
pub(crate) struct HeldQueue<Item>(VecDeque<(LogIndex, Item)>);

impl<Item> Default for HeldQueue<Item> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<Item> HeldQueue<Item> {
    pub fn hold_item(&mut self, index: LogIndex, item: Item) {
        if self.0.len() == MAX_HELD_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((index, item));
    }

    fn release_items(&mut self, safe_index: LogIndex) -> impl Iterator<Item = Item> {
        std::iter::from_fn(move || Some(self.0.pop_front_if(|it| it.0 <= safe_index)?.1))
    }
}

#[derive(Default)]
pub(crate) struct HeldOutputs {
    pub(super) answers: HeldQueue<Answer>,
    pub commands: HeldQueue<(CommandPath, FromPlacement)>,
    bounds: HeldQueue<Timestamp>,
    applied_bound: Timestamp,
    safe_bound: Timestamp,
    safe_index: LogIndex,
    certified_indexes: BTreeMap<NodeId, LogIndex>,
    /// The slowest voter keeps up, so no certification is needed. A new leader does not assume that.
    has_prompt_voters: bool,
    /// An index that a majority has and that is not safe, and the time at which a voter without it is late.
    awaited_index: Option<(LogIndex, RunningTime)>,
    /// No store runs before the regions exist, so none can certify the entries up to their creation.
    is_bootstrapping: bool,
}

impl HeldOutputs {
    /// `index` is that of an entry of the leader's term.
    pub fn record_certification(&mut self, member: NodeId, index: LogIndex) {
        let certified_index = self.certified_indexes.entry(member).or_default();
        *certified_index = index.max(*certified_index);
    }

    pub fn advance_safe_index(&mut self, now: RunningTime, raft: &RaftGroup, state: &State) {
        let (membership, applied_index) = (state.directory.membership, raft.get_applied().index);
        let (replicated_index, majority_index) = (raft.get_safe_index(), raft.get_majority_index());
        let is_certified = |index: &&LogIndex| {
            membership.has_quorum(|id| self.certified_indexes.get(&id) >= Some(index))
        };
        let certified_index = self.certified_indexes.values().filter(is_certified).max();
        self.safe_index = self.safe_index.max(certified_index.copied().unwrap_or_default());
        if replicated_index > self.safe_index {
            (self.safe_index, self.has_prompt_voters) = (replicated_index, true);
        }
        let has_regions = state.directory.count_regions() > 0;
        if std::mem::replace(&mut self.is_bootstrapping, !has_regions) {
            self.safe_index = self.safe_index.max(majority_index);
        }

        self.awaited_index.take_if(|(index, _)| *index <= self.safe_index);
        if majority_index > self.safe_index {
            let awaited = (majority_index, now + CERTIFICATION_DELAY);
            self.has_prompt_voters &= now < self.awaited_index.get_or_insert(awaited).1;
        }

        if std::mem::replace(&mut self.applied_bound, state.timestamp_bound) < self.applied_bound {
            self.bounds.hold_item(applied_index, self.applied_bound);
        }
        self.safe_bound =
            self.bounds.release_items(self.safe_index).last().unwrap_or(self.safe_bound);
    }

    /// Returns whether each member must have its syncs certified.
    pub fn needs_certification(&self) -> bool {
        !self.has_prompt_voters && !self.is_bootstrapping
    }

    pub(super) fn get_deadline(&self) -> RunningTime {
        let awaited_index = self.awaited_index.filter(|_| self.has_prompt_voters);
        awaited_index.map_or(RunningTime::MAX, |(_, deadline)| deadline)
    }

    pub fn get_safe_index(&self) -> LogIndex {
        self.safe_index
    }

    /// Returns zero until an entry of this term is safe.
    pub(super) fn get_safe_bound(&self) -> Timestamp {
        self.safe_bound
    }

    pub(super) fn release_answers(&mut self) -> impl Iterator<Item = Answer> {
        self.answers.release_items(self.safe_index)
    }

    pub fn release_commands(&mut self) -> impl Iterator<Item = (CommandPath, FromPlacement)> {
        self.commands.release_items(self.safe_index)
    }
}
