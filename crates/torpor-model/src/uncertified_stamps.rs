//! What the replicas of one region tell each other about commits, while voter 0 can start from an old disk.
//!
//! Every term has one leader, which `election` checks. A certified stamp excludes the old disk, which `store_starts`
//! checks. A node that has heard voter 0 since the copy is superseded by the restore, and stops.
//!
//! The requests for certifications can be lost, and their answers can overtake each other.

use stateright::{Model, Property};

use crate::Rules;

const RESTORED_NODE: usize = 0;
const VOTER_COUNT: usize = 3;
const LEARNER: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter)]
pub enum Rule {
    SafeIndexIncludesFirstEntry,
    /// Otherwise the commit index stops before an inherited write.
    CommitIncludesFirstEntry,
    /// An append that ends before the term's first entry has only the safe commit index.
    ShortAppendHasSafeCommit,
    AppendToLearnerHasSafeCommit,
    OfferToLearnerIsSafe,
    MergeAwaitsCertifiedReport,
    /// A request also names the stores of the unanswered ones, which its answer releases.
    RequestKeepsStores,
    /// An answer releases no later request.
    AnswerCoversEarlierRequests,
    /// Replaces the rules for a learner in the placement log, where every member passes its commit on.
    ReplacementCommitsSafeEntries,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Variant {
    Region,
    RegionWithLearner,
    /// The placement log during the replacement of a member.
    PlacementWithLearner,
    /// The vote for a hibernated region also accepts the term's first entry, and one request names that voter.
    ListedElections,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Command {
    /// Commits without a certification, like a lock or the first entry of a term.
    Replaceable,
    Write,
    /// Relies on the frozen source of each voter, and commits like a write.
    CommitMerge,
}

pub struct UncertifiedStamps {
    pub rules: Rules<Rule>,
    /// The leader of the first term, or any leader for a merge, proposes each in turn.
    pub commands: &'static [Command],
    pub max_term: u8,
    pub variant: Variant,
    /// The most unanswered requests of a leader. A further one replaces the latest.
    pub max_request_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    command: Command,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Request {
    length: usize,
    has_report: bool,
    /// It names a stamp of voter 0 that the copy lacks.
    has_later_stamp: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    /// The length of the log with the term's first entry.
    first_length: usize,
    matched_lengths: [usize; VOTER_COUNT],
    safe_length: usize,
    requests: Vec<Request>,
    /// Voter 0 has reported its frozen source.
    has_report: bool,
    is_report_certified: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    term: u8,
    log: Vec<Entry>,
    commit_length: usize,
    is_source_frozen: bool,
    leader: Option<Leader>,
    has_seen_later_stamp: bool,
    is_stopped: bool,
}

impl Node {
    fn get_rank(&self) -> (u8, usize) {
        (self.log.last().map_or(0, |entry| entry.term), self.log.len())
    }

    fn observe_term(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.leader) = (term, None);
        }
    }

    fn accept_entries(&mut self, term: u8, entries: &[Entry], commit_length: usize) {
        self.observe_term(term);
        if !self.log.starts_with(entries) {
            self.log = entries.to_vec();
        }
        self.commit_length = self.commit_length.max(commit_length.min(entries.len()));
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum OldDisk {
    #[default]
    Absent,
    Copied(Node),
    Restored,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; VOTER_COUNT + 1],
    old_disk: OldDisk,
    /// The longest log on which a reply, a read or a timestamp may have relied.
    safe_log: Vec<Entry>,
    last_term: u8,
    command_count: usize,
}

impl State {
    fn record_message(&mut self, from: usize, to: usize) {
        self.nodes[to].has_seen_later_stamp |=
            from == RESTORED_NODE && matches!(self.old_disk, OldDisk::Copied(_));
    }

    /// Lists each running candidate with a running voter whose log is not newer.
    fn list_majorities(&self) -> impl Iterator<Item = [usize; 2]> {
        [[0, 1], [0, 2], [1, 0], [1, 2], [2, 0], [2, 1]].into_iter().filter(|majority| {
            let [candidate, voter] = majority.map(|it| &self.nodes[it]);
            !candidate.is_stopped && !voter.is_stopped && candidate.get_rank() >= voter.get_rank()
        })
    }

    fn is_in_every_later_log(&self, entries: &[Entry]) -> bool {
        self.list_majorities().all(|[candidate, _]| self.nodes[candidate].log.starts_with(entries))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Elect {
        majority: [usize; 2],
    },
    Propose {
        leader: usize,
    },
    Append {
        leader: usize,
        follower: usize,
        length: usize,
    },
    /// Passes the applied state on. Only a leader offers it to the learner.
    Offer {
        from: usize,
        to: usize,
    },
    ReportFreeze {
        leader: usize,
    },
    RequestCertification {
        leader: usize,
    },
    /// The latest request is lost, and one for another region of the same worker follows.
    ReplaceRequest {
        leader: usize,
    },
    /// The earlier requests are lost, or their answers come too late.
    AnswerRequest {
        leader: usize,
        request_index: usize,
    },
    CopyDisk,
    RestoreDisk,
}

fn get_majority_length(node: &Node, leader: &Leader) -> usize {
    let mut lengths = leader.matched_lengths;
    lengths.sort_unstable();
    if lengths[1] >= leader.first_length { lengths[1] } else { node.commit_length }
}

impl UncertifiedStamps {
    fn is_region_learner(&self, id: usize) -> bool {
        id == LEARNER && self.variant == Variant::RegionWithLearner
    }

    fn advance_commit(&self, state: &mut State, id: usize, certified_length: usize) -> Option<()> {
        let node = &mut state.nodes[id];
        node.leader.as_mut()?.matched_lengths[id] = node.log.len();
        let majority_length = get_majority_length(node, node.leader.as_ref()?);
        let leader = node.leader.as_mut()?;
        let safe_length = leader.matched_lengths.into_iter().min()?.max(certified_length);
        if safe_length >= leader.first_length
            || !self.rules.has_rule(Rule::SafeIndexIncludesFirstEntry)
        {
            leader.safe_length = leader.safe_length.max(safe_length.min(majority_length));
        }
        let mut length = leader.safe_length.max(node.commit_length);
        let is_held = self.variant == Variant::PlacementWithLearner
            && self.rules.has_rule(Rule::ReplacementCommitsSafeEntries);
        while length < majority_length
            && node.log[length].command == Command::Replaceable
            && !is_held
        {
            length += 1;
        }
        if length >= leader.first_length || !self.rules.has_rule(Rule::CommitIncludesFirstEntry) {
            node.commit_length = length;
        }
        if leader.safe_length > state.safe_log.len() {
            state.safe_log = node.log[..leader.safe_length].to_vec();
        }
        Some(())
    }

    fn send_append(
        &self,
        state: &mut State,
        id: usize,
        follower: usize,
        length: usize,
    ) -> Option<()> {
        let Node { term, log, commit_length, leader, .. } = state.nodes[id].clone();
        let leader = leader?;
        let is_restricted = (length < leader.first_length
            && self.rules.has_rule(Rule::ShortAppendHasSafeCommit))
            || (self.is_region_learner(follower)
                && self.rules.has_rule(Rule::AppendToLearnerHasSafeCommit));
        let commit_length =
            if is_restricted { commit_length.min(leader.safe_length) } else { commit_length };
        state.nodes[follower].accept_entries(term, &log[..length], commit_length);
        state.record_message(id, follower);
        state.record_message(follower, id);
        if let Some(matched_length) =
            state.nodes[id].leader.as_mut()?.matched_lengths.get_mut(follower)
        {
            *matched_length = length.max(*matched_length);
        }
        self.advance_commit(state, id, 0)
    }

    fn send_offer(&self, state: &mut State, from: usize, to: usize) -> Option<()> {
        let Node { term, log, commit_length, leader, .. } = state.nodes[from].clone();
        (commit_length > state.nodes[to].commit_length).then_some(())?;
        if self.is_region_learner(to) {
            self.rules
                .check_rule(Rule::OfferToLearnerIsSafe, commit_length <= leader?.safe_length)?;
        }
        state.nodes[to].accept_entries(term, &log[..commit_length], commit_length);
        state.record_message(from, to);
        Some(())
    }

    fn propose_entry(&self, state: &mut State, id: usize) -> Option<()> {
        let (command, node) = (*self.commands.get(state.command_count)?, &mut state.nodes[id]);
        let leader = node.leader.as_ref()?;
        match command {
            Command::CommitMerge => {
                leader.has_report.then_some(())?;
                self.rules
                    .check_rule(Rule::MergeAwaitsCertifiedReport, leader.is_report_certified)?;
            }
            Command::Replaceable | Command::Write => (node.term == 0).then_some(())?,
        }
        node.log.push(Entry { term: node.term, command });
        state.command_count += 1;
        self.advance_commit(state, id, 0)
    }

    fn elect_leader(&self, state: &mut State, [candidate, voter]: [usize; 2]) -> Option<()> {
        state.last_term += 1;
        for (from, to) in [(candidate, voter), (voter, candidate)] {
            state.nodes[to].observe_term(state.last_term);
            state.record_message(from, to);
        }
        let node = &mut state.nodes[candidate];
        node.log.push(Entry { term: node.term, command: Command::Replaceable });
        let first_length = node.log.len();
        node.leader = Some(Leader { first_length, ..Leader::default() });
        self.advance_commit(state, candidate, 0)?;
        if self.variant == Variant::ListedElections {
            self.send_append(state, candidate, voter, first_length)?;
            self.send_request(state, candidate)?;
        }
        Some(())
    }

    fn send_request(&self, state: &mut State, id: usize) -> Option<()> {
        let node = &mut state.nodes[id];
        let length = get_majority_length(node, node.leader.as_ref()?);
        let has_later_stamp = node.has_seen_later_stamp
            || (id == RESTORED_NODE && matches!(state.old_disk, OldDisk::Copied(_)));
        let leader = node.leader.as_mut()?;
        let has_report = leader.has_report && !leader.is_report_certified;
        (has_report || length > leader.safe_length).then_some(())?;
        leader.requests.truncate(self.max_request_count - 1);
        leader.requests.push(Request { length, has_report, has_later_stamp });
        Some(())
    }

    fn answer_request(&self, state: &mut State, id: usize, request_index: usize) -> Option<()> {
        let leader = state.nodes[id].leader.as_mut()?;
        let has_later_stamp = leader.requests.get(request_index)?.has_later_stamp;
        let released_count = match self.rules.has_rule(Rule::AnswerCoversEarlierRequests) {
            true => request_index + 1,
            false => leader.requests.len(),
        };
        let request = leader.requests.drain(..released_count).next_back()?;
        leader.is_report_certified |= request.has_report;
        // The copy can no longer start, so it equals no copy.
        if has_later_stamp {
            state.old_disk = OldDisk::Absent;
            for node in &mut state.nodes {
                node.has_seen_later_stamp = false;
                let requests = node.leader.iter_mut().flat_map(|it| &mut it.requests);
                requests.for_each(|request| request.has_later_stamp = false);
            }
        }
        self.advance_commit(state, id, request.length)
    }
}

impl Model for UncertifiedStamps {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_state = |leader: usize| {
            let mut state = State::default();
            state.nodes[leader].leader = Some(Leader::default());
            state.nodes[LEARNER].is_stopped =
                matches!(self.variant, Variant::Region | Variant::ListedElections);
            state
        };
        vec![create_state(RESTORED_NODE), create_state(1)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let running_nodes = || state.nodes.iter().enumerate().filter(|(_, node)| !node.is_stopped);
        for (id, node) in running_nodes().filter(|(id, _)| *id != LEARNER) {
            for (other, _) in
                running_nodes().filter(|(other, it)| *other != id && it.term <= node.term)
            {
                actions.push(Action::Offer { from: id, to: other });
                let lengths = (1..=node.log.len()).filter(|_| node.leader.is_some());
                actions.extend(lengths.map(|length| Action::Append {
                    leader: id,
                    follower: other,
                    length,
                }));
            }
            if node.leader.is_some() {
                let leader = id;
                actions.extend([
                    Action::Propose { leader },
                    Action::RequestCertification { leader },
                    Action::ReplaceRequest { leader },
                ]);
                actions.extend(
                    (0..self.max_request_count)
                        .map(|request_index| Action::AnswerRequest { leader, request_index }),
                );
                actions.extend(
                    self.commands
                        .contains(&Command::CommitMerge)
                        .then_some(Action::ReportFreeze { leader }),
                );
            }
        }
        if state.last_term < self.max_term {
            actions.extend(state.list_majorities().map(|majority| Action::Elect { majority }));
        }
        match state.old_disk {
            OldDisk::Absent => actions.push(Action::CopyDisk),
            OldDisk::Copied(_) => actions.push(Action::RestoreDisk),
            OldDisk::Restored => {}
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Elect { majority } => self.elect_leader(&mut state, majority)?,
            Action::Propose { leader } => self.propose_entry(&mut state, leader)?,
            Action::Append { leader, follower, length } => {
                self.send_append(&mut state, leader, follower, length)?
            }
            Action::Offer { from, to } => self.send_offer(&mut state, from, to)?,
            Action::ReportFreeze { leader } => {
                state.nodes[RESTORED_NODE].is_source_frozen = true;
                state.nodes[leader].leader.as_mut()?.has_report = true;
                state.record_message(RESTORED_NODE, leader);
            }
            Action::RequestCertification { leader } => self.send_request(&mut state, leader)?,
            Action::ReplaceRequest { leader } => {
                let request = state.nodes[leader].leader.as_mut()?.requests.last_mut()?;
                request.has_later_stamp &=
                    leader == RESTORED_NODE || self.rules.has_rule(Rule::RequestKeepsStores);
            }
            Action::AnswerRequest { leader, request_index } => {
                self.answer_request(&mut state, leader, request_index)?
            }
            Action::CopyDisk => {
                state.old_disk =
                    OldDisk::Copied(Node { leader: None, ..state.nodes[RESTORED_NODE].clone() });
            }
            Action::RestoreDisk => {
                let OldDisk::Copied(copy) =
                    std::mem::replace(&mut state.old_disk, OldDisk::Restored)
                else {
                    return None;
                };
                state.nodes[RESTORED_NODE] = copy;
                for node in state.nodes.iter_mut().filter(|node| node.has_seen_later_stamp) {
                    *node = Node { is_stopped: true, ..Node::default() };
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("every later leader has each safe entry", |_, state: &State| {
                state.is_in_every_later_log(&state.safe_log)
            }),
            Property::always(
                "every later leader has what a running replica has applied",
                |_, state: &State| {
                    state
                        .nodes
                        .iter()
                        .all(|node| state.is_in_every_later_log(&node.log[..node.commit_length]))
                },
            ),
            Property::always("a merge absorbs only a frozen source", |_, state: &State| {
                let Node { log, commit_length, is_source_frozen, .. } = &state.nodes[RESTORED_NODE];
                *is_source_frozen
                    || log[..*commit_length].iter().all(|it| it.command != Command::CommitMerge)
            }),
            Property::sometimes("every command is safe", |model, state: &State| {
                state.command_count == model.commands.len()
                    && state.safe_log.iter().map(|it| it.command).eq(model.commands.iter().copied())
            }),
            Property::sometimes(
                "the others continue without a superseded leader",
                |_, state: &State| {
                    state.nodes[1].is_stopped
                        && state.safe_log.last().is_some_and(|entry| entry.term > 0)
                },
            ),
        ]
    }
}
