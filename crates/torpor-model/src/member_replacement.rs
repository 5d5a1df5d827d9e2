//! The replacement of a placement member, beside a change of the witness set and an old disk of member 0.
//!
//! Member 3 replaces member 1. Both keep running, and so do the stores of the retired set. The log has one term, which
//! `witness_sets` extends, and each set is reduced to one store as there. A run ends when the old disk serves.

use stateright::{Model, Property};

use crate::Rules;

const RESTORED: usize = 0;
const REPLACED: usize = 1;
const THIRD: usize = 2;
const SUCCESSOR: usize = 3;
const OLD_VOTERS: [usize; 3] = [RESTORED, REPLACED, THIRD];
const NEW_VOTERS: [usize; 3] = [RESTORED, SUCCESSOR, THIRD];
const MAX_UNCOMMITTED_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter)]
pub enum Rule {
    /// No timeout commits a phase that only a majority has.
    PhaseAwaitsSafeEntry,
    /// Neither the stores alone nor a blank process at a member's address confirm a start.
    StartAsksMember,
    /// A member that has committed the joint phase of its own replacement confirms no start.
    ReplacedMemberDeclines,
    /// Nor does a start count a member whose replacement it has committed itself.
    StartIgnoresReplacedMember,
    StartIgnoresLearner,
    /// A member registers a start only if that knows of every member that it knows of.
    StartKnowsEveryMember,
    /// The member that certifies a stamp is no learner.
    LearnerCertifiesNothing,
    /// Nor is it about to leave, in the joint phase.
    ReplacedMemberCertifiesNothing,
    /// A set that cannot learn of its replacement is retired once every voter has.
    VotersSyncJointEpoch,
    LearnerSyncsJointEpoch,
    /// A member whose log lacks a published epoch does not campaign.
    CandidateHasPublishedEpoch,
    /// A member takes no message of a peer that has not learned of the epoch of its start.
    PeerLearnsEpochOfStart,
}

pub struct MemberReplacement {
    pub rules: Rules<Rule>,
    /// The log gets the commands of both sequences, in every interleaving.
    pub sequences: [&'static [Command]; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Command {
    Write,
    AddLearner,
    EnterJointPhase,
    LeaveJointPhase,
    EnterJointEpoch,
    RetireSet,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    length: u8,
    commit_length: u8,
    has_joint_epoch: bool,
    /// It has certified a stamp that the copy lacks.
    has_later_stamp: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    log: Vec<Command>,
    commit_length: u8,
    safe_length: u8,
    members: [Member; 4],
    /// That of member 0. The other members keep their disks.
    certified_length: u8,
    copy: Option<Member>,
    /// For the outgoing and the incoming set.
    has_later_stamp: [bool; 2],
    has_outgoing_set_joint_epoch: bool,
    /// Replaces the rest of the state once the old disk serves.
    outcome: Option<Outcome>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Outcome {
    safe_length: u8,
    lacks_safe_entry: bool,
    can_lose_safe_entry: bool,
}

impl State {
    fn has_command(&self, length: u8, command: Command) -> bool {
        self.log[..length.into()].contains(&command)
    }

    fn is_committed(&self, command: Command) -> bool {
        self.has_command(self.commit_length, command)
    }

    /// Lists the halves of the configuration at `commit_length`.
    fn list_halves(&self, commit_length: u8) -> impl Iterator<Item = [usize; 3]> {
        let has_old_half = !self.has_command(commit_length, Command::LeaveJointPhase);
        let has_new_half = self.has_command(commit_length, Command::EnterJointPhase);
        has_old_half.then_some(OLD_VOTERS).into_iter().chain(has_new_half.then_some(NEW_VOTERS))
    }

    fn has_quorum(&self, commit_length: u8, is_counted: impl Fn(usize) -> bool) -> bool {
        let count_voters = |half: [usize; 3]| half.into_iter().filter(|it| is_counted(*it)).count();
        self.list_halves(commit_length).all(|half| count_voters(half) >= 2)
    }

    fn is_listed(&self, commit_length: u8, member: usize) -> bool {
        match member {
            REPLACED => !self.has_command(commit_length, Command::LeaveJointPhase),
            SUCCESSOR => self.has_command(commit_length, Command::AddLearner),
            _ => true,
        }
    }

    fn is_safe(&self, length: u8) -> bool {
        let has_entries = |member: usize| self.members[member].length >= length;
        let is_certified = |member| match member {
            RESTORED => self.certified_length >= length,
            _ => has_entries(member),
        };
        self.list_halves(self.commit_length).flatten().all(has_entries)
            || self.has_quorum(self.commit_length, is_certified)
    }

    fn advance_safe_length(&mut self) {
        while self.is_safe(self.safe_length + 1) {
            self.safe_length += 1;
            self.commit_length = self.commit_length.max(self.safe_length);
        }
        self.certified_length = self.certified_length.max(self.safe_length);
    }

    /// Only a candidate that `can_campaign` gets the vote of member 0.
    fn get_outcome(&self, can_campaign: impl Fn(usize) -> bool) -> Outcome {
        let lacks_safe_entry = |id: usize| self.members[id].length < self.safe_length;
        let can_win = |id: usize| {
            let Member { length, commit_length, .. } = self.members[id];
            let grants_vote = |voter: usize| {
                self.members[voter].length <= length && (voter != RESTORED || can_campaign(id))
            };
            self.list_halves(commit_length).flatten().any(|voter| voter == id)
                && grants_vote(id)
                && self.has_quorum(commit_length, grants_vote)
        };
        Outcome {
            safe_length: self.safe_length,
            lacks_safe_entry: lacks_safe_entry(RESTORED),
            can_lose_safe_entry: (0..=SUCCESSOR).any(|id| lacks_safe_entry(id) && can_win(id)),
        }
    }

    /// Other commands do not affect what a member knows from its commit index.
    fn find_phase_length(&self) -> u8 {
        let is_phase = |command: &Command| {
            matches!(
                command,
                Command::AddLearner | Command::EnterJointPhase | Command::LeaveJointPhase
            )
        };
        self.log[..self.commit_length.into()]
            .iter()
            .rposition(is_phase)
            .map_or(0, |it| it as u8 + 1)
    }

    fn certify_stamp(&mut self, witness: usize) {
        let is_later = self.copy.is_some_and(|copy| copy != self.members[RESTORED]);
        let is_joint = self.has_command(self.safe_length, Command::EnterJointEpoch);
        if !self.has_command(self.safe_length, Command::RetireSet) {
            self.has_later_stamp[0] |= is_later;
            self.has_outgoing_set_joint_epoch |= is_joint;
        }
        self.has_later_stamp[1] |= is_later && is_joint;
        self.members[witness].has_later_stamp |= is_later;
        self.certified_length = self.members[RESTORED].length;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Confirmation {
    EveryMember,
    /// The stores' quorum, and the answer of this member.
    Stores(Option<usize>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Propose(Command),
    Replicate {
        member: usize,
    },
    Certify {
        witness: usize,
    },
    CommitByTimeout,
    CopyDisk,
    /// The start has fetched the topology at `topology_length`.
    RestoreDisk {
        confirmation: Confirmation,
        topology_length: u8,
    },
}

impl MemberReplacement {
    fn propose_entry(&self, state: &mut State, command: Command) -> Option<()> {
        let is_allowed = match command {
            Command::Write | Command::AddLearner | Command::EnterJointEpoch => true,
            Command::EnterJointPhase => state.members[SUCCESSOR].length > 0,
            Command::LeaveJointPhase => state.is_committed(Command::EnterJointPhase),
            Command::RetireSet => state.has_command(state.safe_length, Command::EnterJointEpoch),
        };
        // A member that learns of the epoch without need can only refuse more starts.
        if command == Command::RetireSet && !state.has_outgoing_set_joint_epoch {
            for member in 0..=SUCCESSOR {
                let is_learner =
                    member == SUCCESSOR && !state.is_committed(Command::EnterJointPhase);
                let rule = if is_learner {
                    Rule::LearnerSyncsJointEpoch
                } else {
                    Rule::VotersSyncJointEpoch
                };
                state.members[member].has_joint_epoch =
                    state.is_listed(state.commit_length, member) && self.rules.has_rule(rule);
            }
        }
        let has_capacity =
            state.log.len() < usize::from(state.commit_length) + MAX_UNCOMMITTED_COUNT;
        (is_allowed && has_capacity).then(|| state.log.push(command))
    }

    fn replicate_log(state: &mut State, member: usize) {
        // The successor has started on the answer of a voter.
        if member == SUCCESSOR && state.members[member].length == 0 {
            state.members[member].has_joint_epoch |=
                OLD_VOTERS.into_iter().all(|it| state.members[it].has_joint_epoch);
        }
        state.members[member].length = state.log.len() as u8;
        state.members[member].commit_length = state.find_phase_length();
    }

    fn check_answer(&self, state: &State, member: usize, topology_length: u8) -> Option<()> {
        let is_joint = |member: usize| {
            state.has_command(state.members[member].commit_length, Command::EnterJointPhase)
        };
        state.is_listed(topology_length, member).then_some(())?;
        if member == REPLACED {
            self.rules.check_rule(Rule::ReplacedMemberDeclines, !is_joint(REPLACED))?;
            self.rules.check_rule(Rule::StartIgnoresReplacedMember, !is_joint(RESTORED))?;
        } else if member == SUCCESSOR {
            let is_voter = is_joint(RESTORED) || !state.is_listed(topology_length, REPLACED);
            self.rules.check_rule(Rule::StartIgnoresLearner, is_voter)?;
        }
        (!state.members[member].has_later_stamp).then_some(())
    }

    /// Returns whether the start has learned of the retirement of the outgoing set.
    fn confirm_by_stores(
        &self,
        state: &State,
        member: Option<usize>,
        topology_length: u8,
    ) -> Option<bool> {
        self.rules.check_rule(Rule::StartAsksMember, member.is_some())?;
        member.map_or(Some(()), |it| self.check_answer(state, it, topology_length))?;
        let has_joint_epoch = state.has_outgoing_set_joint_epoch
            || member.into_iter().chain([RESTORED]).any(|it| state.members[it].has_joint_epoch);
        let is_retired = state.has_command(state.safe_length, Command::RetireSet);
        let [has_outgoing_stamp, has_incoming_stamp] = state.has_later_stamp;
        let confirms_earlier_epoch = !has_joint_epoch && !has_outgoing_stamp;
        let confirms_latest_epoch = !has_incoming_stamp && (is_retired || !has_outgoing_stamp);
        (confirms_earlier_epoch || confirms_latest_epoch)
            .then_some(!confirms_earlier_epoch && is_retired)
    }

    fn confirm_by_members(&self, state: &State, topology_length: u8) -> Option<()> {
        for member in (REPLACED..=SUCCESSOR).filter(|it| state.is_listed(topology_length, *it)) {
            let Member { commit_length, has_later_stamp, .. } = state.members[member];
            let knows_every_member = state.is_listed(topology_length, SUCCESSOR)
                || !state.is_listed(commit_length, SUCCESSOR);
            self.rules.check_rule(Rule::StartKnowsEveryMember, knows_every_member)?;
            (!has_later_stamp).then_some(())?;
        }
        Some(())
    }
}

impl Model for MemberReplacement {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.outcome.is_some() {
            return;
        }
        let find_next =
            |sequence: &[Command]| sequence.iter().copied().find(|it| !state.log.contains(it));
        actions.extend(self.sequences.into_iter().filter_map(find_next).map(Action::Propose));
        let needs_certification = state.members[RESTORED].length > state.certified_length;
        for member in (0..=SUCCESSOR).filter(|it| state.is_listed(state.commit_length, *it)) {
            actions.push(Action::Replicate { member });
            actions.extend(
                (needs_certification && member != RESTORED)
                    .then_some(Action::Certify { witness: member }),
            );
        }
        actions.push(Action::CommitByTimeout);
        let Some(copy) = state.copy else { return actions.push(Action::CopyDisk) };
        let answers = [None, Some(REPLACED), Some(THIRD), Some(SUCCESSOR)];
        let changes_topology = |length: &u8| {
            *length == copy.commit_length
                || matches!(
                    state.log[usize::from(*length) - 1],
                    Command::AddLearner | Command::LeaveJointPhase
                )
        };
        for topology_length in (copy.commit_length..=state.commit_length).filter(changes_topology) {
            let confirmations =
                answers.into_iter().map(Confirmation::Stores).chain([Confirmation::EveryMember]);
            actions.extend(
                confirmations
                    .map(|confirmation| Action::RestoreDisk { confirmation, topology_length }),
            );
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Propose(command) => self.propose_entry(&mut state, command)?,
            Action::Replicate { member } => Self::replicate_log(&mut state, member),
            Action::Certify { witness } => {
                let is_voter = witness != SUCCESSOR || state.is_committed(Command::EnterJointPhase);
                self.rules.check_rule(Rule::LearnerCertifiesNothing, is_voter)?;
                // Member 0 also counts the answers itself, by its own log.
                let commit_length = state.members[RESTORED].commit_length;
                let is_leaving = witness == REPLACED
                    && state.has_command(commit_length, Command::EnterJointPhase);
                self.rules.check_rule(Rule::ReplacedMemberCertifiesNothing, !is_leaving)?;
                state.certify_stamp(witness);
            }
            Action::CommitByTimeout => {
                self.rules.check_rule(Rule::PhaseAwaitsSafeEntry, false)?;
                let has_entry = |it: usize| state.members[it].length > state.commit_length;
                state.has_quorum(state.commit_length, has_entry).then_some(())?;
                state.commit_length += 1;
            }
            Action::CopyDisk => state.copy = Some(state.members[RESTORED]),
            Action::RestoreDisk { confirmation, topology_length } => {
                state.members[RESTORED] = state.copy?;
                let knows_retirement = match confirmation {
                    Confirmation::EveryMember => {
                        self.confirm_by_members(&state, topology_length).map(|()| false)
                    }
                    Confirmation::Stores(it) => self.confirm_by_stores(&state, it, topology_length),
                }?;
                let outcome = state.get_outcome(|id| {
                    !knows_retirement
                        || state.has_command(state.members[id].length, Command::RetireSet)
                        || !self.rules.has_rule(Rule::CandidateHasPublishedEpoch)
                        || (id != RESTORED && !self.rules.has_rule(Rule::PeerLearnsEpochOfStart))
                });
                return Some(State { outcome: Some(outcome), ..State::default() });
            }
        }
        state.advance_safe_length();
        // Every start would be refused from now on.
        let is_copy_exposed =
            state.has_later_stamp == [true; 2] && state.members[THIRD].has_later_stamp;
        (!is_copy_exposed).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("every later leader has each safe entry", |_, state: &State| {
                state.outcome.is_none_or(|outcome| !outcome.can_lose_safe_entry)
            }),
            Property::sometimes(
                "an old disk serves after every command",
                |model, state: &State| {
                    let command_count = model.sequences.concat().len();
                    (state.outcome).is_some_and(|it| {
                        it.lacks_safe_entry && usize::from(it.safe_length) == command_count
                    })
                },
            ),
        ]
    }
}
