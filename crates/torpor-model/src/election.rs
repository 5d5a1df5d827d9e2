//! Elections, the gate for uncertified terms and the commit hold, with one old disk and one crash.
//!
//! The log has one index. A winner proposes the value that it holds again, or else a new one. Any message
//! can be lost, delayed or repeated. Node 3 is the incoming voter of a move, and node 2 the outgoing one.
//! Each node has applied the joint configuration or not. The exit is symmetric to that, with the two swapped.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::Rules;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter)]
pub enum Rule {
    /// A receiver without a vote casts it for the winner.
    VoteForWinner,
    /// As for any vote, the receiver's log must not be ahead of the candidate's, unless the election is certified.
    CompareLogs,
    /// A receiver that has won, or has voted for a rival, takes nothing from the winner.
    RefuseRival,
    /// A candidate that admits a winner cannot win.
    EndCandidacy,
    /// A receiver takes nothing from the winner of an earlier term, not even a commit notice.
    RefuseEndedTerm,
    /// Before the certification, a leader sends nothing to a replica that an election does not need.
    GateFollowers,
    /// For that purpose, a majority of either half of a joint configuration is an election.
    CountEachHalf,
    /// A winner sends nothing until its win is durable.
    SyncWin,
    /// A write is acknowledged once every voter has it, or a majority's stamps are certified.
    HoldAcknowledgement,
    /// A stamp that an old disk has lost is never certified.
    RefuseLostStamp,
    /// A node that has seen a lost stamp stops when a message shows it the new incarnation.
    StopWitness,
    /// A node that knows the new incarnation drops the messages of the old one.
    DropOldIncarnation,
    /// The new incarnation drops the messages of a node that has seen its lost stamp.
    DropAnswersToOldIncarnation,
}

type NodeId = u8;
type Term = u8;
/// One bit for each node.
type NodeSet = u8;

const OLD_VOTERS: NodeSet = 0b0111;
const NEW_VOTERS: NodeSet = 0b1011;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Entry {
    term: Term,
    /// The first proposer, and whether that had started from its old disk.
    value: (NodeId, bool),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Vote {
    #[default]
    Free,
    For(NodeId),
    Won,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    term: Term,
    vote: Vote,
    entry: Option<Entry>,
    has_seen_uncopied_stamp: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate {
        voters: NodeSet,
    },
    Leader {
        acceptors: NodeSet,
        last_term: Term,
        is_certified: bool,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    is_joint: bool,
    log: Log,
    synced_log: Log,
    role: Role,
    knows_new_incarnation: bool,
    /// A commit position that has arrived before its entry, as in a claim or a read index.
    awaited_entry: Option<Entry>,
}

impl Node {
    fn list_halves(&self) -> impl Iterator<Item = NodeSet> + use<> {
        [OLD_VOTERS, NEW_VOTERS].into_iter().take(1 + usize::from(self.is_joint))
    }

    fn is_quorum(&self, nodes: NodeSet) -> bool {
        self.list_halves().all(|half| is_majority(nodes, half))
    }

    fn get_last_term(&self) -> Term {
        self.log.entry.map_or(0, |entry| entry.term)
    }
}

fn is_majority(nodes: NodeSet, half: NodeSet) -> bool {
    (nodes & half).count_ones() >= 2
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Body {
    VoteRequest {
        last_term: Term,
    },
    Grant,
    Append(Entry),
    Acceptance,
    /// The receiver sees only the entry's term. The properties use its value.
    CommitNotice(Entry),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Message {
    from: NodeId,
    to: NodeId,
    term: Term,
    body: Body,
    /// From a leader whose election is not certified: the term of its last entry as a candidate.
    last_term: Option<Term>,
    /// The sender has synced more than the copy of its disk holds.
    has_uncopied_stamp: bool,
    /// The handshake of the connection shows these two.
    has_seen_uncopied_stamp: bool,
    announces_new_incarnation: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum DiskCopy {
    #[default]
    NotTaken,
    Taken(NodeId, Log),
    Restored(NodeId),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; 4],
    messages: BTreeSet<Message>,
    disk_copy: DiskCopy,
    has_crashed: bool,
    campaign_count: u8,
    acknowledged_entry: Option<Entry>,
    has_confused_entries: bool,
    has_lost_write: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Campaign(NodeId),
    Deliver(Message),
    Certify(NodeId),
    Crash(NodeId),
    CopyDisk(NodeId),
    RestoreDisk,
}

impl State {
    fn get_node(&mut self, id: NodeId) -> &mut Node {
        &mut self.nodes[usize::from(id)]
    }

    fn has_uncopied_stamp(&self, id: NodeId) -> bool {
        let synced_log = self.nodes[usize::from(id)].synced_log;
        matches!(self.disk_copy, DiskCopy::Taken(owner, log) if owner == id && log != synced_log)
    }

    fn is_from_old_incarnation(&self, message: Message) -> bool {
        self.disk_copy == DiskCopy::Restored(message.from) && !message.announces_new_incarnation
    }

    /// A sync includes the stamps that the node has seen.
    fn write_log(&mut self, id: NodeId, update: impl FnOnce(&mut Log)) {
        let node = self.get_node(id);
        let previous_log = node.log;
        update(&mut node.log);
        if node.log != previous_log {
            node.synced_log = node.log;
        }
    }

    fn observe_term(&mut self, id: NodeId, term: Term) {
        if term > self.get_node(id).log.term {
            self.get_node(id).role = Role::Follower;
            self.write_log(id, |log| (log.term, log.vote) = (term, Vote::Free));
        }
    }

    fn send_message(&mut self, from: NodeId, to: NodeId, body: Body) {
        let Node { log, role, knows_new_incarnation, .. } = *self.get_node(from);
        let last_term = match role {
            Role::Leader { last_term, is_certified: false, .. } => Some(last_term),
            _ => None,
        };
        self.messages.insert(Message {
            from,
            to,
            term: log.term,
            body,
            last_term,
            has_uncopied_stamp: self.has_uncopied_stamp(from),
            has_seen_uncopied_stamp: log.has_seen_uncopied_stamp
 && matches!(self.disk_copy, DiskCopy::Taken(id, _) | DiskCopy::Restored(id) if id == to),
            announces_new_incarnation: knows_new_incarnation,
        });
    }

    /// Merges the states that differ only in messages that can have no effect any more.
    fn remove_obsolete_messages(&mut self) {
        self.messages.retain(|&Message { from, to, term, body, .. }| {
            let Node { log, role, .. } = self.nodes[usize::from(to)];
            match (body, role) {
                _ if matches!(self.disk_copy, DiskCopy::Taken(id, _) if id == to) => true,
                _ if term > log.term => true,
                (Body::VoteRequest { .. }, _) => term == log.term && log.vote == Vote::Free,
                (Body::Grant, Role::Candidate { voters: senders })
                | (Body::Acceptance, Role::Leader { acceptors: senders, .. }) => {
                    term == log.term && senders & 1 << from == 0
                }
                (Body::Acceptance, Role::Candidate { .. }) => term == log.term,
                (Body::Grant | Body::Acceptance, _) => false,
                (Body::Append(entry), _) => term == log.term && log.entry != Some(entry),
                (Body::CommitNotice(_), _) => true,
            }
        });
    }

    fn restart_node(&mut self, id: NodeId, log: Log) {
        let knows_new_incarnation = self.disk_copy == DiskCopy::Restored(id);
        let node = self.get_node(id);
        *node = Node {
            log,
            synced_log: log,
            role: Role::Follower,
            knows_new_incarnation,
            awaited_entry: None,
            ..*node
        };
    }

    fn acknowledge_entry(&mut self, entry: Entry) {
        self.has_lost_write |= self.acknowledged_entry.is_some_and(|it| it.value != entry.value);
        self.acknowledged_entry = self.acknowledged_entry.max(Some(entry));
    }

    /// A later leader would take such entries for equal. A node that has seen the lost stamp is rebuilt.
    fn has_conflicting_logs(&self) -> bool {
        let logs =
            self.nodes.iter().map(|node| node.log).filter(|log| !log.has_seen_uncopied_stamp);
        let entries = logs.filter_map(|log| log.entry);
        entries.clone().any(|entry| entries.clone().any(|it| it.term == entry.term && it != entry))
    }

    fn count_leaders(&self, term: Term) -> usize {
        let is_leader = |node: &&Node| matches!(node.role, Role::Leader { .. });
        self.nodes.iter().filter(is_leader).filter(|node| node.log.term == term).count()
    }
}

#[derive(Clone, Copy)]
pub struct ElectionModel {
    /// 3, or 4 during a move.
    pub node_count: u8,
    pub max_term: Term,
    pub max_campaign_count: u8,
    pub allows_crash: bool,
    pub rules: Rules<Rule>,
}

impl ElectionModel {
    fn list_peers(&self, id: NodeId) -> impl Iterator<Item = NodeId> {
        (0..self.node_count).filter(move |peer| *peer != id)
    }

    fn start_campaign(&self, state: &mut State, id: NodeId) {
        state.campaign_count += 1;
        state.write_log(id, |log| (log.term, log.vote) = (log.term + 1, Vote::For(id)));
        state.get_node(id).role = Role::Candidate { voters: 1 << id };
        let body = Body::VoteRequest { last_term: state.get_node(id).get_last_term() };
        self.list_peers(id).for_each(|peer| state.send_message(id, peer, body));
    }

    fn is_gated(&self, node: Node, leader: NodeId, follower: NodeId) -> bool {
        let others = !(1 << leader | 1 << follower);
        self.rules.has_rule(Rule::GateFollowers)
            && match self.rules.has_rule(Rule::CountEachHalf) {
                true => node.list_halves().any(|half| is_majority(others, half)),
                false => node.is_quorum(others),
            }
    }

    /// Sends and acknowledges all that the leader's state permits.
    fn advance_leader(&self, state: &mut State, id: NodeId, is_certified_now: bool) {
        let node = *state.get_node(id);
        let (Role::Leader { acceptors, is_certified, .. }, Some(entry)) =
            (node.role, node.log.entry)
        else {
            return;
        };
        for peer in self.list_peers(id).filter(|it| is_certified || !self.is_gated(node, id, *it)) {
            if acceptors == 1 << id || is_certified_now {
                state.send_message(id, peer, Body::Append(entry));
            }
            if node.is_quorum(acceptors) {
                state.send_message(id, peer, Body::CommitNotice(entry));
            }
        }
        let is_safe = is_certified_now || node.list_halves().all(|half| half & !acceptors == 0);
        if node.is_quorum(acceptors) && (is_safe || !self.rules.has_rule(Rule::HoldAcknowledgement))
        {
            state.acknowledge_entry(entry);
        }
    }

    fn handle_grant(&self, state: &mut State, id: NodeId, voters: NodeSet) {
        let new_value = (id, state.disk_copy == DiskCopy::Restored(id));
        let node = state.get_node(id);
        node.role = Role::Candidate { voters };
        if node.is_quorum(voters) {
            let last_term = node.get_last_term();
            let has_followed = [node.log.entry, node.awaited_entry]
                .iter()
                .flatten()
                .any(|it| it.term == node.log.term);
            node.role = Role::Leader { acceptors: 1 << id, last_term, is_certified: false };
            let value = node.log.entry.map_or(new_value, |entry| entry.value);
            (node.log.vote, node.log.entry) =
                (Vote::Won, Some(Entry { term: node.log.term, value }));
            if self.rules.has_rule(Rule::SyncWin) {
                node.synced_log = node.log;
            }
            state.has_confused_entries |= has_followed;
            self.advance_leader(state, id, false);
        }
    }

    fn admit_stamp(&self, state: &mut State, message: Message) -> bool {
        if message.has_seen_uncopied_stamp && state.disk_copy == DiskCopy::Restored(message.to) {
            return !self.rules.has_rule(Rule::DropAnswersToOldIncarnation);
        }
        let is_from_old_incarnation = state.is_from_old_incarnation(message);
        let node = state.get_node(message.to);
        if is_from_old_incarnation && node.knows_new_incarnation {
            return !self.rules.has_rule(Rule::DropOldIncarnation);
        }
        node.knows_new_incarnation |= message.announces_new_incarnation;
        node.log.has_seen_uncopied_stamp |= message.has_uncopied_stamp;
        !(node.knows_new_incarnation
            && node.log.has_seen_uncopied_stamp
            && self.rules.has_rule(Rule::StopWitness))
    }

    fn admit_leader(
        &self,
        state: &mut State,
        Message { from, to, term, last_term, .. }: Message,
    ) -> bool {
        let node = state.get_node(to);
        match node.log.vote {
            _ if term < node.log.term => return !self.rules.has_rule(Rule::RefuseEndedTerm),
            vote if vote != Vote::For(from)
                && last_term.is_some_and(|it| (it + 1..term).contains(&node.get_last_term()))
                && self.rules.has_rule(Rule::CompareLogs) =>
            {
                return false;
            }
            Vote::Free if self.rules.has_rule(Rule::VoteForWinner) => {
                state.write_log(to, |log| log.vote = Vote::For(from))
            }
            Vote::For(vote) if vote == to && self.rules.has_rule(Rule::EndCandidacy) => {
                node.role = Role::Follower
            }
            Vote::Free => {}
            Vote::For(vote) if vote == from || vote == to => {}
            _ if self.rules.has_rule(Rule::RefuseRival) => {
                state.observe_term(to, term + 1);
                return false;
            }
            _ => {}
        }
        true
    }

    fn handle_message(&self, state: &mut State, message: Message) {
        let Message { from, to, term, body, .. } = message;
        state.observe_term(to, term);
        if let Body::Append(entry) | Body::CommitNotice(entry) = body {
            if !self.admit_leader(state, message) {
                return;
            }
            let own_entry = state.get_node(to).log.entry;
            state.has_confused_entries |=
                own_entry.is_some_and(|it| it.term == term && it != entry);
        }
        let node = *state.get_node(to);
        match (body, node.role) {
            _ if term < node.log.term => {}
            (Body::VoteRequest { last_term }, _)
                if last_term >= node.get_last_term()
                    && [Vote::Free, Vote::For(from)].contains(&node.log.vote) =>
            {
                state.write_log(to, |log| log.vote = Vote::For(from));
                state.send_message(to, from, Body::Grant);
            }
            (Body::Grant, Role::Candidate { voters }) => {
                self.handle_grant(state, to, voters | 1 << from)
            }
            (Body::Append(entry), _) => {
                state.has_confused_entries |=
                    node.awaited_entry.is_some_and(|it| it.term == term && it != entry);
                state.has_lost_write |= state
                    .acknowledged_entry
                    .is_some_and(|it| node.log.entry == Some(it) && it.value != entry.value);
                state.write_log(to, |log| log.entry = Some(entry));
                state.get_node(to).awaited_entry = None;
                state.send_message(to, from, Body::Acceptance);
            }
            (Body::CommitNotice(entry), _) if node.get_last_term() < term => {
                state.get_node(to).awaited_entry = Some(entry)
            }
            (Body::Acceptance, Role::Leader { acceptors, last_term, is_certified }) => {
                let role =
                    Role::Leader { acceptors: acceptors | 1 << from, last_term, is_certified };
                // A leader counts its own entry only once that is durable.
                *state.get_node(to) = Node { role, synced_log: node.log, ..node };
                self.advance_leader(state, to, false);
            }
            _ => {}
        }
    }

    /// Returns `None` if the certification is refused, or if the copy could no longer be restored. That
    /// equals an execution without this copy.
    fn certify_stamps(&self, state: &mut State, id: NodeId) -> Option<()> {
        let is_lost = matches!(state.disk_copy, DiskCopy::Restored(_));
        if (state.has_uncopied_stamp(id) || state.get_node(id).log.has_seen_uncopied_stamp)
            && (!is_lost || self.rules.has_rule(Rule::RefuseLostStamp))
        {
            return None;
        }
        let Role::Leader { is_certified, .. } = &mut state.get_node(id).role else { return None };
        *is_certified = true;
        self.advance_leader(state, id, true);
        Some(())
    }
}

impl Model for ElectionModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_state = |joint_nodes: NodeSet| {
            let create_node =
                |id: usize| Node { is_joint: joint_nodes >> id & 1 != 0, ..Node::default() };
            State { nodes: std::array::from_fn(create_node), ..State::default() }
        };
        (0..if self.node_count == 4 { 16 } else { 1 }).map(create_state).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(state.messages.iter().copied().map(Action::Deliver));
        actions.push(Action::RestoreDisk);
        for (id, node) in (0..self.node_count).zip(state.nodes) {
            let can_campaign = node.log.term < self.max_term
                && state.campaign_count < self.max_campaign_count
                && node.list_halves().any(|half| half & 1 << id != 0);
            actions.extend(can_campaign.then_some(Action::Campaign(id)));
            actions.extend(matches!(node.role, Role::Leader { .. }).then_some(Action::Certify(id)));
            actions.extend((self.allows_crash && !state.has_crashed).then_some(Action::Crash(id)));
            // Node 0 stands for the others that are in the same halves.
            let can_copy = state.disk_copy == DiskCopy::NotTaken
                && (id == 0 || (id > 1 && self.node_count == 4));
            actions.extend(can_copy.then_some(Action::CopyDisk(id)));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Campaign(id) => self.start_campaign(&mut state, id),
            Action::Deliver(message) => {
                // Stamps only restrict a node. So a stop, or a message with no other effect, equals a loss.
                self.admit_stamp(&mut state, message).then_some(())?;
                let unhandled_state = state.clone();
                self.handle_message(&mut state, message);
                (state != unhandled_state).then_some(())?;
            }
            Action::Certify(id) => self.certify_stamps(&mut state, id)?,
            Action::Crash(id) => {
                state.restart_node(id, previous.nodes[usize::from(id)].synced_log);
                state.has_crashed = (state.nodes != previous.nodes).then_some(true)?;
                // Two processes that never ran at the same time have no connection.
                state.messages.retain(|it| it.to != id || !previous.is_from_old_incarnation(*it));
            }
            Action::CopyDisk(id) => {
                state.disk_copy = DiskCopy::Taken(id, state.get_node(id).synced_log)
            }
            Action::RestoreDisk => {
                let DiskCopy::Taken(id, log) = state.disk_copy else { return None };
                state.disk_copy = state.has_uncopied_stamp(id).then_some(DiskCopy::Restored(id))?;
                state.restart_node(id, log);
            }
        }
        state.remove_obsolete_messages();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(
                "no replica takes one leader's entry for another's",
                |_, state| !state.has_confused_entries && !state.has_conflicting_logs(),
            ),
            Property::<Self>::always("no acknowledged write is replaced", |_, state| {
                !state.has_lost_write
            }),
            Property::<Self>::sometimes("a term has two leaders", |_, state| {
                state.count_leaders(1) == 2
            }),
            Property::<Self>::sometimes(
                "an old disk's write is acknowledged in the last term",
                |model, state| {
                    state
                        .acknowledged_entry
                        .is_some_and(|it| it.term == model.max_term && it.value.1)
                },
            ),
        ]
    }
}

#[cfg(test)]
mod tests {
    use stateright::{Checker, Expectation};
    use strum::IntoEnumIterator;

    use super::*;
    use crate::explore_states;

    const ONE_TERM: ElectionModel = ElectionModel {
        node_count: 3,
        max_term: 1,
        max_campaign_count: 3,
        allows_crash: true,
        rules: Rules { omitted: None },
    };
    const TWO_TERMS: ElectionModel =
        ElectionModel { max_term: 2, max_campaign_count: 2, ..ONE_TERM };
    const MOVE: ElectionModel =
        ElectionModel { node_count: 4, max_campaign_count: 2, allows_crash: false, ..ONE_TERM };

    #[test]
    fn rules_are_sufficient() {
        for model in [ONE_TERM, TWO_TERMS, MOVE] {
            let checker = explore_states(model);
            println!("{} states", checker.unique_state_count());
            checker.assert_properties();
        }
    }

    #[test]
    fn each_rule_is_necessary() {
        for rule in Rule::iter() {
            let model = match rule {
                Rule::GateFollowers | Rule::CountEachHalf => MOVE,
                Rule::CompareLogs => TWO_TERMS,
                _ => ONE_TERM,
            };
            let checker =
                explore_states(ElectionModel { rules: Rules { omitted: Some(rule) }, ..model });
            let has_counterexample = (model.properties().iter()).any(|it| {
                it.expectation == Expectation::Always && checker.discovery(it.name).is_some()
            });
            assert!(has_counterexample, "the model is safe without {rule:?}");
        }
    }
}
