//! Holds back the messages of a neighbor that has long stopped answering.
//!
//! Either they were delayed beyond their purpose, or their answers would be lost. Handling them would
//! only break the silence of an idle region. They are not dropped at once, because a neighbor that
//! returns can send before its checks show it. To Raft, this is a delay or a loss in the network.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use torpor_proto::NodeId;
use torpor_proto::election::{ElectionList, ElectionStep};
use torpor_proto::message::{RegionBody, RegionMessage};
use torpor_proto::raft::{LogPosition, RaftBody, RaftMessage};

use super::{Replicas, Worker};
use crate::liveness::Liveness;

/// Further messages are dropped, and their senders repeat them.
const MAX_DEFERRED_MESSAGES: usize = 4096;

pub(super) enum PeerMessage {
    Region(RegionMessage),
    Elections(ElectionList),
}

/// Each with its sender and the running time at which it expires.
pub(super) type DeferredMessages = VecDeque<(NodeId, PeerMessage, Duration)>;

impl Worker {
    pub(super) fn receive_message(&mut self, from: NodeId, mut message: PeerMessage) {
        let env = &self.context.env;
        let timeout = env.config.tuning.get_response_timeout();
        let is_deferrable = match &message {
            PeerMessage::Region(it) => {
                matches!(
                    it.body,
                    RegionBody::Raft(_)
                        | RegionBody::SnapshotOffer { .. }
                        | RegionBody::ReplicaMissing
                        | RegionBody::TermRequest { .. }
                )
            }
            PeerMessage::Elections(_) => true,
        };
        let is_deferred = is_append_from_unlinked_store(
            &self.replicas,
            &self.context.env.liveness,
            from,
            &message,
        ) || (is_deferrable
            && env.liveness.is_silent(from)
            && self.context.sessions.get_unanswered_duration(from) >= timeout);
        if !is_deferred {
            self.dispatch_message(from, message);
        } else if self.deferred_messages.len() < MAX_DEFERRED_MESSAGES
            && self.retain_current_part(&mut message)
        {
            self.deferred_messages.push_back((from, message, env.running_time + timeout));
        }
    }

    /// Returns whether `message` holds more than the queries of campaigns and reads that may have long ended.
    /// Their sender's return would make them look current, and a live candidate or leader retries.
    fn retain_current_part(&self, message: &mut PeerMessage) -> bool {
        let is_outdated = |region, last: LogPosition| match self.replicas.get(&region) {
            Some(replica) => last.index < replica.get_applied().index,
            None => self.tombstones.contains_key(&region),
        };
        match message {
            PeerMessage::Region(RegionMessage {
                region,
                body:
                    RegionBody::Raft(RaftMessage { body: RaftBody::PreVoteRequest { last }, term }),
                ..
            }) => {
                !is_outdated(*region, *last)
                    && self.replicas.get(region).is_none_or(|it| it.get_term() < *term)
            }
            PeerMessage::Region(RegionMessage { body: RegionBody::TermRequest { .. }, .. }) => {
                false
            }
            PeerMessage::Elections(ElectionList { step: ElectionStep::RequestPreVote, items }) => {
                items.retain(|item| !is_outdated(item.region, item.last));
                !items.is_empty()
            }
            _ => true,
        }
    }

    /// Once a round, and after each change of liveness.
    pub(super) fn release_deferred_messages(&mut self) {
        for (from, message, deadline) in mem::take(&mut self.deferred_messages) {
            if !self.context.env.liveness.is_silent(from)
                && !is_append_from_unlinked_store(
                    &self.replicas,
                    &self.context.env.liveness,
                    from,
                    &message,
                )
            {
                self.dispatch_message(from, message);
            } else if self.context.env.running_time < deadline {
                self.deferred_messages.push_back((from, message, deadline));
            }
        }
    }

    fn dispatch_message(&mut self, from: NodeId, message: PeerMessage) {
        match message {
            PeerMessage::Region(message) => {
                if let Some(message) = self.held_appends.admit_message(from, message) {
                    self.handle_message(from, message)
                }
            }
            PeerMessage::Elections(list) => self.handle_election_list(from, &list),
        }
    }
}

/// A store without the replica need not be the sender's neighbor, so it may not know of that one's silence.
/// A leader that still runs has a session with the store of each follower.
///
/// A stalled store still sends while the other voters elect its successor. A voter that accepted an entry
/// between its pre-vote and its vote would refuse the candidate.
fn is_append_from_unlinked_store(
    replicas: &Replicas,
    liveness: &Liveness,
    from: NodeId,
    message: &PeerMessage,
) -> bool {
    let PeerMessage::Region(RegionMessage { region, body: RegionBody::Raft(message), .. }) =
        message
    else {
        return false;
    };
    matches!(message.body, RaftBody::Append { .. })
        && !liveness.can_replicate_to(from)
        && replicas.get(region).is_none_or(|replica| {
            let mut stores = replica.state.descriptor.voters.iter().map(|voter| voter.store);
            liveness.is_answering(from)
                && stores
                    .all(|it| [from, liveness.store].contains(&it) || liveness.can_replicate_to(it))
        })
}
