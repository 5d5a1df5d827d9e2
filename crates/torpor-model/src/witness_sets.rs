//! Changes of the witness set, with the placement log, its elections, and old disks in zone 0.
//!
//! Member `i` is in zone `i`. Members 1 and 2 keep their disks, so all that they have synced counts as
//! certified. A deposed leader keeps running until its own member takes part in a later term.
//!
//! No two sets share a store. Each is reduced to the store that two of its quorums have in common,
//! which is in zone 0 at worst; `member_starts` checks the quorums themselves.

use stateright::{Model, Property};

use crate::Rules;
use crate::lineage::Stamp;

/// Also the index of its member.
const RESTORED_ZONE: usize = 0;
const ZONE_COUNT: usize = 3;
const MAX_SET_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter)]
pub enum Rule {
    CertificationNeedsOutgoingSet,
    CertificationNeedsIncomingSet,
    StartNeedsOutgoingSet,
    StartNeedsIncomingSet,
    StartAdoptsNewerEpoch,
    /// A restarted store has the epoch that its registration returned before it confirms its zone's member.
    RegistrationReturnsEpoch,
    OnlySafeEpochIsPublished,
    /// An entry also publishes the epoch before its own.
    ProposalNeedsSafeEpoch,
    /// A certifying quorum of the outgoing set has synced the joint epoch before the leader leaves it.
    OutgoingSetSyncsJointEpoch,
    /// The leader ignores a certification that is more than one epoch behind its log.
    OutdatedCertificationIsIgnored,
    VoteIsCertified,
    /// Every member has synced the joint epoch before the leader leaves a removed set, whose stores may still answer.
    MembersSyncJointEpoch,
    /// A start adopts the epoch of another member.
    StartAsksMember,
}

pub struct WitnessSets {
    pub rules: Rules<Rule>,
    pub max_entry_count: u8,
    pub max_restart_count: u8,
    pub max_term: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Epoch {
    number: u8,
    outgoing_set: u8,
    /// Equals `outgoing_set` unless the epoch is joint.
    incoming_set: u8,
}

impl Epoch {
    fn is_joint(self) -> bool {
        self.outgoing_set != self.incoming_set
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    /// The newest epoch in the log up to this entry.
    epoch: Epoch,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    term: u8,
    log: Vec<Entry>,
}

fn get_last_entry(log: &[Entry]) -> Entry {
    log.last().copied().unwrap_or_default()
}

/// A state that the disk of member 0 has had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    stamp: Stamp,
    member: Member,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    /// Is `None` once the member has restarted or seen a later term.
    member: Option<usize>,
    log: Vec<Entry>,
    certified_lengths: [u8; ZONE_COUNT],
    safe_length: u8,
}

impl Leader {
    fn get_safe_log(&self) -> &[Entry] {
        &self.log[..self.safe_length.into()]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    remembered: Stamp,
    epoch_number: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    members: [Member; ZONE_COUNT],
    /// The last is the current one.
    disks: Vec<Disk>,
    /// Indexed by term.
    leaders: Vec<Leader>,
    /// Indexed by set.
    stores: [Store; MAX_SET_COUNT],
    /// Any node may have learned any of these.
    published_epochs: Vec<Epoch>,
    /// Members 1 and 2 have both synced this epoch.
    member_epoch_number: u8,
    newest_set: u8,
    entry_count: u8,
    restart_count: u8,
}

impl State {
    fn get_stamp(&self) -> Stamp {
        self.disks[self.disks.len() - 1].stamp
    }

    fn sync_disk(&mut self, previous: Stamp) {
        let (stamp, member) =
            (previous.add_record(self.disks.len()), self.members[RESTORED_ZONE].clone());
        self.disks.push(Disk { stamp, member });
    }

    fn write_member(&mut self, member: usize, term: u8, log: Vec<Entry>) {
        if term > self.members[member].term {
            self.stop_leader(member);
        }
        self.members[member] = Member { term, log };
        if member == RESTORED_ZONE {
            self.sync_disk(self.get_stamp());
        } else {
            self.record_certification(term, member, self.members[member].log.len());
        }
    }

    fn stop_leader(&mut self, member: usize) {
        for leader in self.leaders.iter_mut().filter(|it| it.member == Some(member)) {
            (leader.member, leader.certified_lengths) = (None, [0; ZONE_COUNT]);
        }
    }

    fn record_certification(&mut self, term: u8, member: usize, length: usize) {
        let leader = &mut self.leaders[usize::from(term)];
        if get_last_entry(&leader.log[..length]).term == term {
            leader.certified_lengths[member] = leader.certified_lengths[member].max(length as u8);
            let mut lengths = leader.certified_lengths;
            lengths.sort_unstable();
            leader.safe_length = lengths[1];
            for entry in leader.get_safe_log().to_vec() {
                self.publish_epoch(entry.epoch);
            }
        }
    }

    fn publish_epoch(&mut self, epoch: Epoch) {
        if !self.published_epochs.contains(&epoch) {
            self.published_epochs.push(epoch);
        }
    }

    /// Lists each candidate with a voter whose log is not newer.
    fn list_majorities(&self) -> impl Iterator<Item = [usize; 2]> {
        let get_rank = |member: usize| {
            let log = &self.members[member].log;
            (get_last_entry(log).term, log.len())
        };
        [[0, 1], [0, 2], [1, 0], [1, 2], [2, 0], [2, 1]]
            .into_iter()
            .filter(move |[candidate, voter]| get_rank(*candidate) >= get_rank(*voter))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    Write,
    /// Enters a joint epoch, or replaces its incoming set.
    AddSet,
    RetireSet,
    /// Retires an outgoing set whose stores have been removed, and never learn of that.
    RetireRemovedSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Propose {
        term: u8,
        command: Command,
    },
    ReplicateEntry {
        term: u8,
        follower: usize,
    },
    Certify {
        disk_index: usize,
        epoch: Epoch,
    },
    /// `epoch` certifies the vote of member 0. The first of `majority` leads.
    Elect {
        majority: [usize; 2],
        epoch: Option<Epoch>,
    },
    RestartMember {
        disk_index: usize,
        epoch: Epoch,
    },
    /// The store of zone 0 starts from its first disk, registers, and contacts member 0.
    RestoreStore {
        set: u8,
    },
}

impl WitnessSets {
    /// `rules` require the outgoing and the incoming set of a joint epoch.
    fn list_required_sets(&self, epoch: Epoch, rules: [Rule; 2]) -> impl Iterator<Item = usize> {
        let sets = [epoch.outgoing_set, epoch.incoming_set].into_iter().zip(rules);
        sets.filter(move |(_, rule)| !epoch.is_joint() || self.rules.has_rule(*rule))
            .map(|(set, _)| set.into())
    }

    fn certify_stamp(&self, state: &mut State, term: u8, stamp: Stamp, epoch: Epoch) -> Option<()> {
        let log_epoch = get_last_entry(&state.leaders[usize::from(term)].log).epoch;
        let is_recent = epoch.number + 1 >= log_epoch.number;
        self.rules.check_rule(Rule::OutdatedCertificationIsIgnored, is_recent)?;
        let rules = [Rule::CertificationNeedsOutgoingSet, Rule::CertificationNeedsIncomingSet];
        for set in self.list_required_sets(epoch, rules) {
            let store = &mut state.stores[set];
            store.remembered.merge_stamp(stamp).then_some(())?;
        }
        Some(())
    }

    fn propose_entry(&self, state: &mut State, term: u8, command: Command) -> Option<()> {
        let leader = &state.leaders[usize::from(term)];
        let (member, previous) = (leader.member?, get_last_entry(&leader.log).epoch);
        let mut epoch = previous;
        if command != Command::Write {
            let is_safe = get_last_entry(leader.get_safe_log()).epoch == previous;
            self.rules.check_rule(Rule::ProposalNeedsSafeEpoch, is_safe)?;
            epoch.number += 1;
        }
        match command {
            Command::Write => {}
            Command::AddSet => {
                state.newest_set += 1;
                epoch.incoming_set = state.newest_set;
                state.publish_epoch(previous);
            }
            Command::RetireSet | Command::RetireRemovedSet => {
                (previous.is_joint() && state.published_epochs.contains(&previous)).then_some(())?;
                epoch.outgoing_set = epoch.incoming_set;
                if command == Command::RetireRemovedSet {
                    if self.rules.has_rule(Rule::MembersSyncJointEpoch) {
                        state.member_epoch_number = state.member_epoch_number.max(previous.number);
                    }
                } else if self.rules.has_rule(Rule::OutgoingSetSyncsJointEpoch) {
                    let store = &mut state.stores[usize::from(previous.outgoing_set)];
                    store.epoch_number = store.epoch_number.max(previous.number);
                }
            }
        }
        if !self.rules.has_rule(Rule::OnlySafeEpochIsPublished) {
            state.publish_epoch(epoch);
        }
        state.entry_count += 1;
        let log = &mut state.leaders[usize::from(term)].log;
        log.push(Entry { term, epoch });
        let log = log.clone();
        state.write_member(member, term, log);
        Some(())
    }

    fn elect_leader(
        &self,
        state: &mut State,
        majority: [usize; 2],
        epoch: Option<Epoch>,
    ) -> Option<()> {
        let (term, log) = (state.leaders.len() as u8, state.members[majority[0]].log.clone());
        state.leaders.push(Leader { log, ..Leader::default() });
        for member in majority {
            state.stop_leader(member);
            state.members[member].term = term;
        }
        state.leaders[usize::from(term)].member = Some(majority[0]);
        if majority.contains(&RESTORED_ZONE) {
            state.sync_disk(state.get_stamp());
        }
        epoch.map_or(Some(()), |it| self.certify_stamp(state, term, state.get_stamp(), it))
    }

    fn restart_member(&self, state: &mut State, disk_index: usize, epoch: Epoch) -> Option<()> {
        self.rules.check_rule(Rule::StartAsksMember, state.member_epoch_number <= epoch.number)?;
        state.restart_count += 1;
        state.stop_leader(RESTORED_ZONE);
        state.members[RESTORED_ZONE] = state.disks[disk_index].member.clone();
        state.sync_disk(state.disks[disk_index].stamp);
        let lineage = state.get_stamp();
        let rules = [Rule::StartNeedsOutgoingSet, Rule::StartNeedsIncomingSet];
        for set in self.list_required_sets(epoch, rules) {
            let store = &mut state.stores[set];
            self.rules
                .check_rule(Rule::StartAdoptsNewerEpoch, store.epoch_number <= epoch.number)?;
            store.remembered = lineage.covers_stamp(store.remembered).then_some(lineage)?;
        }
        Some(())
    }

    fn list_leader_actions(&self, state: &State, term: u8, actions: &mut Vec<Action>) {
        let leader = &state.leaders[usize::from(term)];
        if state.entry_count < self.max_entry_count {
            let has_unused_set = usize::from(state.newest_set) + 1 < MAX_SET_COUNT;
            let commands = [Command::Write, Command::RetireSet, Command::RetireRemovedSet];
            let commands = commands.into_iter().chain(has_unused_set.then_some(Command::AddSet));
            actions.extend(commands.map(|command| Action::Propose { term, command }));
        }
        let followers = (0..ZONE_COUNT).filter(|it| state.members[*it].term <= term);
        actions.extend(followers.map(|follower| Action::ReplicateEntry { term, follower }));
        for (disk_index, disk) in state.disks.iter().enumerate() {
            let Member { term: disk_term, log } = &disk.member;
            let is_new = log.len() > leader.certified_lengths[RESTORED_ZONE].into();
            if is_new && *disk_term == term && get_last_entry(log).term == term {
                let epochs = state.published_epochs.iter().copied();
                actions.extend(epochs.map(|epoch| Action::Certify { disk_index, epoch }));
            }
        }
    }
}

impl Model for WitnessSets {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_state = |member| State {
            disks: vec![Disk::default()],
            leaders: vec![Leader { member: Some(member), ..Leader::default() }],
            published_epochs: vec![Epoch::default()],
            ..State::default()
        };
        vec![create_state(RESTORED_ZONE), create_state(1)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (term, _) in (0..).zip(&state.leaders).filter(|(_, it)| it.member.is_some()) {
            self.list_leader_actions(state, term, actions);
        }
        let can_elect = state.leaders.len() <= self.max_term.into();
        for majority in state.list_majorities().filter(|_| can_elect) {
            if majority.contains(&RESTORED_ZONE) && self.rules.has_rule(Rule::VoteIsCertified) {
                let epochs = state.published_epochs.iter().copied().map(Some);
                actions.extend(epochs.map(|epoch| Action::Elect { majority, epoch }));
            } else {
                actions.push(Action::Elect { majority, epoch: None });
            }
        }
        if state.restart_count < self.max_restart_count {
            for disk_index in 0..state.disks.len() {
                let epochs = state.published_epochs.iter().copied();
                actions.extend(epochs.map(|epoch| Action::RestartMember { disk_index, epoch }));
            }
        }
        actions.extend((0..=state.newest_set).map(|set| Action::RestoreStore { set }));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Propose { term, command } => self.propose_entry(&mut state, term, command)?,
            Action::ReplicateEntry { term, follower } => {
                let log = &previous.leaders[usize::from(term)].log;
                let follower_log = &previous.members[follower].log;
                let index = (0..log.len()).find(|it| follower_log.get(*it) != log.get(*it))?;
                state.write_member(follower, term, log[..=index].to_vec());
            }
            Action::Certify { disk_index, epoch } => {
                let Disk { stamp, member, .. } = &previous.disks[disk_index];
                self.certify_stamp(&mut state, member.term, *stamp, epoch)?;
                state.record_certification(member.term, RESTORED_ZONE, member.log.len());
            }
            Action::Elect { majority, epoch } => self.elect_leader(&mut state, majority, epoch)?,
            Action::RestartMember { disk_index, epoch } => {
                self.restart_member(&mut state, disk_index, epoch)?;
            }
            Action::RestoreStore { set } => {
                let epochs = state.published_epochs.iter().map(|it| it.number);
                let returned =
                    epochs.max().filter(|_| self.rules.has_rule(Rule::RegistrationReturnsEpoch));
                let restored =
                    Store { remembered: state.get_stamp(), epoch_number: returned.unwrap_or(0) };
                let replaced = std::mem::replace(&mut state.stores[usize::from(set)], restored);
                // A store that only knows more than before permits nothing new.
                let has_forgotten = restored.epoch_number < replaced.epoch_number
                    || !restored.remembered.covers_stamp(replaced.remembered);
                has_forgotten.then_some(())?;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("every later leader has each safe entry", |_, state: &State| {
                state.leaders.iter().enumerate().all(|(term, leader)| {
                    let elected = state.leaders[term..].iter().map(|it| &it.log);
                    let electable = state.list_majorities().map(|[it, _]| &state.members[it].log);
                    elected.chain(electable).all(|log| log.starts_with(leader.get_safe_log()))
                })
            }),
            Property::always("no majority can repeat a term", |_, state: &State| {
                let newest_term = state.leaders.len() as u8 - 1;
                state.members.iter().filter(|it| it.term == newest_term).count() >= 2
            }),
            Property::sometimes("a set is retired", |_, state: &State| {
                state.published_epochs.iter().any(|it| it.outgoing_set > 0)
            }),
            Property::sometimes("an entry is safe without member 2", |_, state: &State| {
                state.leaders[0].safe_length > 0 && state.members[2].log.is_empty()
            }),
            Property::sometimes("an old disk serves", |_, state: &State| {
                state.disks.iter().any(|it| !state.get_stamp().covers_stamp(it.stamp))
            }),
        ]
    }
}
