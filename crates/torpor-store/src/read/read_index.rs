//! Getting a read index in one round trip.
//!
//! A leader and one follower are a majority. So the leader's term is confirmed for a read when it
//! learns that one follower was at that term or lower after the read began. A follower's request
//! carries its own term, and a leader asks a follower for it.

use torpor_proto::Term;
use torpor_proto::message::{QueryId, ReadScope, RegionBody};
use torpor_proto::raft::LogPosition;
use torpor_proto::read::ReadTarget;
use torpor_proto::region::Peer;

use super::{Awaiting, PendingRead, ReadId};
use crate::Counter;
use crate::replica::{Activity, Hibernated, Replica};
use crate::worker::Context;

/// A follower whose log ends this far before the read index refuses the read at once.
const MAX_MISSING_ENTRIES: u64 = 256;

#[derive(Clone, Copy)]
pub(crate) enum IndexRequester {
    Local(ReadId),
    Follower(Peer, QueryId),
}

/// The hash in [`ReadScope::KeyHash`]. It is part of the protocol between stores.
pub(crate) fn hash_key(key: &[u8]) -> u32 {
    crc32fast::hash(key)
}

impl PendingRead {
    fn get_scope(&self) -> ReadScope {
        match &self.lookup.target {
            // A write to another key changes nothing in this read, whatever its timestamp.
            ReadTarget::Keys(keys) if keys.len() == 1 => ReadScope::KeyHash(hash_key(&keys[0])),
            _ => ReadScope::Barrier,
        }
    }
}

impl Context {
    /// Returns the scope of a read that awaits its confirmation, and moves it on. An ID is never
    /// reused, so a delayed reply cannot confirm a later read.
    fn confirm_read(&mut self, id: ReadId) -> Option<ReadScope> {
        let read = self.reads.reads.get_mut(&id)?;
        matches!(read.awaiting, Awaiting::Confirmation(_)).then(|| {
            read.awaiting = Awaiting::Apply;
            read.get_scope()
        })
    }
}

impl Replica {
    pub(super) fn send_read_message(&self, to: Peer, body: RegionBody, context: &mut Context) {
        context.output.send_for_read(to.store, self.address_message(to, body));
    }

    /// Returns whether a follower's reads would be refused anyway, after a request to the leader.
    fn is_far_behind(&self, context: &Context) -> bool {
        let claimed_index = self.get_claim().and_then(|claim| claim.get_last_index());
        claimed_index
            .is_some_and(|index| index.0 > self.get_applied().index.0 + MAX_MISSING_ENTRIES)
            && self.resolved_ts
                < context.env.round_ts.saturating_sub(context.env.config.tuning.get_stall_timeout())
    }

    /// Runs after the read began, and after its timestamp was issued.
    pub(super) fn request_read_index(&self, id: ReadId, context: &mut Context) {
        let Some(read) = context.reads.reads.get_mut(&id) else { return };
        read.awaiting = Awaiting::Confirmation(self.find_leader());
        let scope = read.get_scope();
        let is_answering = |peer: &Peer| context.env.liveness.is_answering(peer.store);
        if self.is_leader() {
            // The follower that acknowledged the newest round is the least likely to have failed.
            let voters = self.state.descriptor.voters.iter().copied();
            let followers = voters.filter(is_answering);
            match followers.max_by_key(|peer| {
                (
                    context.env.liveness.find_probation(peer.store).is_none(),
                    context.sessions.get_watermarks(peer.store).acknowledged,
                )
            }) {
                Some(follower) => {
                    self.send_read_message(follower, RegionBody::TermRequest { id }, context)
                }
                None => context.refuse_read(id, "no follower answers"),
            }
        } else if context.pulls.contains(self.get_region_id()) || self.is_far_behind(context) {
            context.refuse_read(id, "the replica is catching up");
        } else if let Some(leader) = self.find_leader().filter(is_answering) {
            let body = RegionBody::ReadIndexRequest { id, term: self.get_term(), scope };
            self.send_read_message(leader, body, context);
        } else {
            context.refuse_read(id, "no leader answers");
        }
    }

    /// A leader asks its other follower too, and a follower asks a new leader.
    pub(super) fn repeat_confirmation_request(&self, id: ReadId, context: &mut Context) {
        let awaiting = context.reads.reads.get(&id).map(|read| &read.awaiting);
        let Some(&Awaiting::Confirmation(asked_leader)) = awaiting else { return };
        if self.find_leader().is_some_and(|leader| Some(leader) != asked_leader) {
            self.request_read_index(id, context);
        } else {
            for link in self
                .get_links()
                .iter()
                .filter(|link| self.state.descriptor.has_voter(link.peer.replica))
            {
                self.send_read_message(link.peer, RegionBody::TermRequest { id }, context);
            }
        }
    }

    pub(crate) fn handle_term_request(&self, from: Peer, id: QueryId, context: &mut Context) {
        self.send_read_message(from, RegionBody::TermReply { id, term: self.get_term() }, context);
    }

    pub(crate) fn handle_term_reply(
        &mut self,
        from: Peer,
        id: ReadId,
        term: Term,
        context: &mut Context,
    ) {
        if let Some(scope) = context.confirm_read(id) {
            self.find_read_index(IndexRequester::Local(id), (from, term), scope, context);
        } else {
            self.handle_voter_term(from, id, term, context);
        }
    }

    pub(crate) fn handle_read_index_request(
        &mut self,
        from: Peer,
        id: QueryId,
        term: Term,
        scope: ReadScope,
        context: &mut Context,
    ) {
        // Only an awake leader brings the follower up to the read index.
        if self.get_links().iter().any(|link| link.peer == from && self.is_behind(link)) {
            self.wake(context);
        }
        self.find_read_index(IndexRequester::Follower(from, id), (from, term), scope, context);
    }

    fn find_read_index(
        &mut self,
        requester: IndexRequester,
        (follower, follower_term): (Peer, Term),
        scope: ReadScope,
        context: &mut Context,
    ) {
        let is_majority = self.can_confirm() && self.state.descriptor.has_voter(follower.replica);
        if !self.is_leader() || !is_majority || follower_term > self.get_term() {
            return self.send_read_index(requester, None, context);
        }
        let commit = match &mut self.activity {
            Activity::Hibernated(Hibernated { applied, .. }) => Some(*applied),
            Activity::Awake(awake) => match &mut awake.pipeline {
                // Without an entry of its own term, the commit index can be behind an earlier leader's.
                None => None,
                Some(pipeline) if pipeline.has_writes_in_flight(scope) => {
                    context.output.counters.increment(Counter::ReadBarriers);
                    pipeline.add_read(requester, awake.group.get_last_index());
                    return;
                }
                // Acknowledgements are sent at apply, so every acknowledged write is applied.
                Some(_) => Some(awake.group.get_applied()),
            },
        };
        self.send_read_index(requester, commit, context);
    }

    /// Answers with a position that this leader has applied, or refuses.
    pub(crate) fn send_read_index(
        &self,
        requester: IndexRequester,
        commit: Option<LogPosition>,
        context: &mut Context,
    ) {
        match (requester, commit) {
            (IndexRequester::Follower(peer, id), _) => {
                self.send_read_message(peer, RegionBody::ReadIndexReply { id, commit }, context);
            }
            (IndexRequester::Local(id), Some(_)) => context.reads.indexed.push(id),
            (IndexRequester::Local(id), None) => context.refuse_read(id, "leadership is changing"),
        }
    }

    pub(crate) fn handle_read_index_reply(
        &mut self,
        id: ReadId,
        commit: Option<LogPosition>,
        context: &mut Context,
    ) {
        if context.confirm_read(id).is_none() {
            return;
        }
        let Some(commit) = commit else { return context.refuse_read(id, "leadership is changing") };
        self.observe_commit(commit, context);
        if commit.index <= self.get_applied().index {
            return context.reads.indexed.push(id);
        }
        match &mut self.activity {
            Activity::Awake(awake)
                if commit.index.0 <= awake.group.get_last_index().0 + MAX_MISSING_ENTRIES =>
            {
                awake.apply_waiters.push((commit, id));
            }
            _ => context.refuse_read(id, "the replica is catching up"),
        }
    }
}
