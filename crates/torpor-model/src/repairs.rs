//! The repair of superseded replicas, in one region of three voters whose leaders also commit entries that are not safe.
//!
//! Node 0 starts from an old disk once. Each exchange of two nodes is one step, since `election` covers delayed
//! messages, and a repair restarts its node.

use stateright::{Model, Property};

use crate::Rules;

const RESTORED: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter)]
pub enum Rule {
    /// A replica is discarded only once the two other voters continue together.
    DiscardNeedsMajority,
    /// A discarded replica returns only through the leader of a term that it had not entered.
    RebuildNeedsLaterTerm,
    /// A replica is kept only if the third voter is superseded too.
    KeepNeedsSupersededPartner,
    /// Of two such voters, only the first keeps its replica.
    OnlyFirstKeeps,
}

pub struct Repairs {
    pub rules: Rules<Rule>,
    pub max_term: u8,
    pub max_entry_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    id: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    term: u8,
    vote: Option<usize>,
    entries: Vec<Entry>,
    applied_count: usize,
}

impl Disk {
    fn get_last_position(&self) -> (u8, usize) {
        (self.entries.last().map_or(0, |entry| entry.term), self.entries.len())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Leadership {
    election_position: (u8, usize),
    matched_counts: [usize; 3],
    is_certified: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    disk: Disk,
    leadership: Option<Leadership>,
    has_seen_lost_stamp: bool,
    knows_new_incarnation: bool,
    /// It has requested its repair, and has stopped until that.
    was_superseded: bool,
    is_discarded: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; 3],
    copy: Option<Disk>,
    is_restored: bool,
    entry_count: u8,
    acknowledged: Vec<Entry>,
    has_diverged: bool,
}

impl State {
    /// Returns `None` unless the two nodes admit each other's frames.
    fn connect_nodes(&mut self, ids: [usize; 2]) -> Option<()> {
        let knows_new_incarnation = ids.iter().any(|id| self.nodes[*id].knows_new_incarnation);
        for id in ids {
            let node = &mut self.nodes[id];
            if node.has_seen_lost_stamp && (knows_new_incarnation || node.was_superseded) {
                return None;
            }
            node.knows_new_incarnation = knows_new_incarnation;
            node.has_seen_lost_stamp |=
                self.copy.is_some() && ids.contains(&RESTORED) && id != RESTORED;
        }
        Some(())
    }

    fn grant_vote(
        &mut self,
        voter: usize,
        candidate: usize,
        term: u8,
        last: (u8, usize),
    ) -> Option<()> {
        let node = &mut self.nodes[voter];
        let is_free = term > node.disk.term || (term == node.disk.term && node.disk.vote.is_none());
        (is_free && !node.is_discarded && last >= node.disk.get_last_position()).then_some(())?;
        (node.disk.term, node.disk.vote, node.leadership) = (term, Some(candidate), None);
        Some(())
    }

    fn append_entry(&mut self, leader: usize) -> Option<()> {
        let Node { disk, leadership, .. } = &mut self.nodes[leader];
        disk.entries.push(Entry { term: disk.term, id: self.entry_count });
        leadership.as_mut()?.matched_counts[leader] = disk.entries.len();
        self.entry_count += 1;
        Some(())
    }

    fn replicate_log(&mut self, leader: usize, follower: usize) -> Option<()> {
        let (source, leadership) =
            (self.nodes[leader].disk.clone(), self.nodes[leader].leadership?);
        let node = &self.nodes[follower];
        (!node.is_discarded && node.disk.term <= source.term).then_some(())?;
        if !leadership.is_certified
            && (node.disk.term, node.disk.vote) != (source.term, Some(leader))
        {
            self.grant_vote(follower, leader, source.term, leadership.election_position)?;
        }
        let Node { disk, leadership, .. } = &mut self.nodes[follower];
        // Raft takes entries with equal positions for equal.
        let pairs = || disk.entries.iter().zip(&source.entries);
        self.has_diverged |= pairs().any(|(own, other)| own.term == other.term && own != other)
            || !source.entries.starts_with(&disk.entries[..disk.applied_count]);
        let applied_count = disk.applied_count.max(source.applied_count).min(source.entries.len());
        (*disk, *leadership) = (Disk { vote: Some(leader), applied_count, ..source }, None);
        let entry_count = disk.entries.len();
        self.nodes[leader].leadership.as_mut()?.matched_counts[follower] = entry_count;
        Some(())
    }

    /// Applies the leader's whole log, if `voter_count` voters have it.
    fn commit_log(&mut self, leader: usize, voter_count: usize) -> Option<()> {
        let Node { disk, leadership, .. } = &mut self.nodes[leader];
        disk.applied_count = disk.entries.len();
        let matched_counts = leadership.as_ref()?.matched_counts.into_iter();
        (matched_counts.filter(|count| *count == disk.applied_count).count() >= voter_count)
            .then_some(())
    }

    fn acknowledge_log(&mut self, leader: usize) {
        let entries = &self.nodes[leader].disk.entries;
        if !self.acknowledged.starts_with(entries) {
            self.has_diverged |= !entries.starts_with(&self.acknowledged);
            self.acknowledged = entries.clone();
        }
    }

    /// Returns the node, if it has stopped and is not repaired yet.
    fn restart_node(&mut self, id: usize) -> Option<&mut Node> {
        let node = &mut self.nodes[id];
        (node.was_superseded && std::mem::take(&mut node.has_seen_lost_stamp)).then_some(node)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Elect {
        candidate: usize,
        voter: usize,
    },
    Write(usize),
    Replicate {
        leader: usize,
        follower: usize,
    },
    Commit(usize),
    /// Every voter has the leader's log.
    Acknowledge(usize),
    Certify(usize),
    ExchangeChecks([usize; 2]),
    CopyDisk,
    RestoreDisk,
    Stop(usize),
    Discard(usize),
    Keep(usize),
    /// The discarded replica takes the leader's applied state.
    Rebuild {
        leader: usize,
        follower: usize,
    },
}

impl Model for Repairs {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let can_append = state.entry_count < self.max_entry_count;
        for (id, node) in state.nodes.iter().enumerate() {
            let peers = (0..3).filter(|peer| *peer != id);
            if can_append && node.disk.term < self.max_term && !node.is_discarded {
                actions.extend(peers.clone().map(|voter| Action::Elect { candidate: id, voter }));
            }
            if node.leadership.is_some() {
                actions.extend(can_append.then_some(Action::Write(id)));
                actions.extend([Action::Commit(id), Action::Acknowledge(id), Action::Certify(id)]);
                for follower in peers {
                    actions.push(Action::Replicate { leader: id, follower });
                    actions.push(Action::Rebuild { leader: id, follower });
                }
            }
            if id != RESTORED {
                actions.push(Action::ExchangeChecks([RESTORED, id]));
            }
            if node.has_seen_lost_stamp && state.is_restored {
                actions.extend([Action::Stop(id), Action::Discard(id), Action::Keep(id)]);
            }
        }
        if !state.is_restored {
            actions.push(if state.copy.is_some() { Action::RestoreDisk } else { Action::CopyDisk });
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Elect { candidate, voter } => {
                state.connect_nodes([candidate, voter])?;
                let disk = &previous.nodes[candidate].disk;
                let (term, election_position) = (disk.term + 1, disk.get_last_position());
                for id in [candidate, voter] {
                    state.grant_vote(id, candidate, term, election_position)?;
                }
                state.nodes[candidate].leadership = Some(Leadership {
                    election_position,
                    matched_counts: [0; 3],
                    is_certified: false,
                });
                state.append_entry(candidate)?;
            }
            Action::Write(leader) => state.append_entry(leader)?,
            Action::Replicate { leader, follower } => {
                state.connect_nodes([leader, follower])?;
                state.replicate_log(leader, follower)?;
            }
            Action::Commit(leader) => state.commit_log(leader, 2)?,
            Action::Acknowledge(leader) => {
                state.commit_log(leader, 3)?;
                state.acknowledge_log(leader);
            }
            Action::Certify(leader) => {
                // The copy could not start any more, which equals an execution with a later copy.
                let is_copied = leader == RESTORED && state.copy.is_some();
                (!is_copied && !state.nodes[leader].has_seen_lost_stamp).then_some(())?;
                state.commit_log(leader, 2)?;
                state.nodes[leader].leadership.as_mut()?.is_certified = true;
                state.acknowledge_log(leader);
            }
            Action::ExchangeChecks(ids) => state.connect_nodes(ids)?,
            Action::CopyDisk => state.copy = Some(state.nodes[RESTORED].disk.clone()),
            Action::RestoreDisk => {
                let disk = state.copy.take()?;
                state.nodes[RESTORED] =
                    Node { disk, knows_new_incarnation: true, ..Node::default() };
                state.is_restored = true;
            }
            Action::Stop(id) => {
                (state.nodes[id].was_superseded, state.nodes[id].leadership) = (true, None)
            }
            Action::Discard(id) => {
                let partner = &previous.nodes[3 - id];
                let has_majority = partner.knows_new_incarnation && !partner.is_discarded;
                self.rules.check_rule(Rule::DiscardNeedsMajority, has_majority)?;
                let node = state.restart_node(id)?;
                let term =
                    node.disk.term + u8::from(self.rules.has_rule(Rule::RebuildNeedsLaterTerm));
                (node.disk, node.is_discarded) = (Disk { term, ..Disk::default() }, true);
            }
            Action::Keep(id) => {
                let is_partner_superseded = previous.nodes[3 - id].was_superseded;
                self.rules.check_rule(Rule::KeepNeedsSupersededPartner, is_partner_superseded)?;
                self.rules.check_rule(Rule::OnlyFirstKeeps, id == 1)?;
                state.restart_node(id)?;
            }
            Action::Rebuild { leader, follower } => {
                state.connect_nodes([leader, follower])?;
                let (mut disk, node) =
                    (previous.nodes[leader].disk.clone(), &mut state.nodes[follower]);
                disk.entries.truncate(disk.applied_count);
                (node.is_discarded && disk.get_last_position().0 >= node.disk.term).then_some(())?;
                (node.disk, node.is_discarded) = (Disk { vote: Some(leader), ..disk }, false);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no applied or acknowledged entry is replaced", |_, state: &State| {
                !state.has_diverged
            }),
            Property::always("a replica has each acknowledged entry", |_, state: &State| {
                state.nodes.iter().any(|node| node.disk.entries.starts_with(&state.acknowledged))
            }),
            Property::sometimes("two superseded replicas acknowledge again", |_, state: &State| {
                state.acknowledged.len() >= 2
                    && state.nodes[1..].iter().all(|node| {
                        node.was_superseded
                            && node.knows_new_incarnation
                            && node.disk.entries == state.acknowledged
                    })
            }),
        ]
    }
}
