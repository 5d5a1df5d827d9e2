//! Getting a read index in one round trip.
//!
//! A leader and one follower are a majority. So the leader's term is confirmed for a read when it
//! learns that one follower was at that term or lower after the read began. A follower's request
//! carries its own term, and a leader asks a follower for it.

use torpor_proto::Term;
use torpor_proto::check::LinkState;
use torpor_proto::message::{QueryId, ReadScope, RegionBody};
use torpor_proto::raft::LogPosition;
use torpor_proto::read::ReadTarget;
use torpor_proto::region::Peer;

use super::{Awaiting, PendingRead, ReadId, Reader, Subject};
use crate::Counter;
use crate::replica::{Activity, Hibernated, Replica};
use crate::worker::Environment;

/// A follower whose log ends this far before the read index refuses the read at once.
const MAX_MISSING_ENTRIES: u64 = 256;
/// A new leader refuses further reads while this many wait for its first commit.
const MAX_DEFERRED_READS: usize = 1024;

#[derive(Clone, Copy)]
pub(crate) enum IndexRequester {
    Local(ReadId),
    Follower(Peer, QueryId),
}

/// The arguments of a [`Reader::find_read_index`] that waits for a new leader's first commit. To the
/// protocol, the wait equals a delay of the follower's message.
pub(crate) struct DeferredRead {
    requester: IndexRequester,
    confirmation: (Peer, Term),
    scope: ReadScope,
}

/// The hash in [`ReadScope::KeyHash`]. It is part of the protocol between stores.
pub(crate) fn hash_key(key: &[u8]) -> u32 {
    crc32fast::hash(key)
}

/// Returns whether a follower's reads would be refused anyway, after a request to the leader.
fn is_far_behind(replica: &Replica, env: &Environment) -> bool {
    let claimed_index = replica.get_claim().and_then(|claim| claim.get_last_index());
    claimed_index.is_some_and(|index| index.0 > replica.get_applied().index.0 + MAX_MISSING_ENTRIES)
        && replica.resolved_ts < env.round_ts.saturating_sub(env.config.tuning.get_stall_timeout())
}

impl PendingRead {
    fn get_scope(&self) -> ReadScope {
        // A write to another key changes nothing in a read of one key, whatever its timestamp.
        match &self.subject {
            Subject::Get(get) => ReadScope::KeyHash(get.key_hash),
            Subject::Lookup(read) => match &read.lookup.target {
                ReadTarget::Keys(keys) if keys.len() == 1 => ReadScope::KeyHash(hash_key(&keys[0])),
                _ => ReadScope::Barrier,
            },
        }
    }
}

impl Reader<'_> {
    /// Returns the scope of a read that awaits its confirmation, and moves it on. An ID is never
    /// reused, so a delayed reply cannot confirm a later read.
    fn confirm_read(&mut self, id: ReadId) -> Option<ReadScope> {
        let read = self.reads.pending.get_mut(id)?;
        matches!(read.awaiting, Awaiting::Confirmation(_)).then(|| {
            (read.awaiting, read.started_at) = (Awaiting::Apply, self.env.now);
            read.get_scope()
        })
    }

    pub(super) fn send_read_message(&mut self, replica: &Replica, to: Peer, body: RegionBody) {
        if let Some(message) = replica.address_message(to, body) {
            self.output.send_for_read(to.store, message);
        }
    }

    /// Runs after the read began, and after its timestamp was issued.
    pub(super) fn request_read_index(&mut self, replica: &Replica, id: ReadId) {
        let Some(read) = self.reads.pending.get_mut(id) else { return };
        read.awaiting = Awaiting::Confirmation(replica.find_leader());
        let scope = read.get_scope();
        let is_answering = |peer: &Peer| self.env.liveness.is_answering(peer.store);
        if replica.is_leader() {
            // The follower that acknowledged the newest round is the least likely to have failed.
            let voters = replica.state.descriptor.voters.iter().copied();
            let followers = voters.filter(is_answering);
            match followers.max_by_key(|peer| {
                (
                    self.env.liveness.status.find_link(peer.store) == Some(LinkState::Good),
                    self.env.liveness.find_probation(peer.store).is_none(),
                    self.sessions.get_watermarks(peer.store).acknowledged,
                )
            }) {
                Some(follower) => {
                    self.send_read_message(replica, follower, RegionBody::TermRequest { id })
                }
                None => self.refuse_read(id, "no follower answers"),
            }
        } else if self.pulls.contains(replica.get_region_id()) || is_far_behind(replica, self.env) {
            self.refuse_read(id, "the replica is catching up");
        } else if let Some(leader) = replica.find_leader().filter(is_answering) {
            let body = RegionBody::ReadIndexRequest { id, term: replica.get_term(), scope };
            self.send_read_message(replica, leader, body);
        } else {
            self.refuse_read(id, "no leader answers");
        }
    }

    /// A leader asks its other follower too, and a follower asks a new leader in the first round that knows it.
    pub(super) fn repeat_confirmation_request(&mut self, replica: &Replica, id: ReadId) {
        let Some(read) = self.reads.pending.get_mut(id) else { return };
        let Awaiting::Confirmation(asked_leader) = read.awaiting else { return };
        // A request that only waits in a queue is repeated a few times, and not in each round.
        let first_delay = self.env.get_rounds(1)
            + 2 * self.env.liveness.get_region_load_delay(&replica.state.descriptor);
        let is_due = self.env.now - read.started_at >= first_delay * (1 << read.repetition_count);
        if replica.find_leader().is_some_and(|leader| Some(leader) != asked_leader) {
            self.request_read_index(replica, id);
        } else if self.env.is_retry_round && is_due {
            read.repetition_count += 1;
            for link in replica
                .get_links()
                .iter()
                .filter(|link| replica.state.descriptor.has_voter(link.peer.replica))
                .filter(|link| self.env.liveness.is_answering(link.peer.store))
            {
                self.send_read_message(replica, link.peer, RegionBody::TermRequest { id });
            }
        }
    }

    pub fn handle_term_request(&mut self, replica: &Replica, from: Peer, id: QueryId) {
        self.send_read_message(
            replica,
            from,
            RegionBody::TermReply { id, term: replica.get_term() },
        );
    }

    pub fn handle_term_reply(&mut self, replica: &mut Replica, from: Peer, id: ReadId, term: Term) {
        if let Some(scope) = self.confirm_read(id) {
            self.find_read_index(replica, IndexRequester::Local(id), (from, term), scope);
        } else {
            self.handle_voter_term(replica, from, id, term);
        }
    }

    /// `follower` was at `follower_term` after the read began.
    pub fn find_read_index(
        &mut self,
        replica: &mut Replica,
        requester: IndexRequester,
        (follower, follower_term): (Peer, Term),
        scope: ReadScope,
    ) {
        let is_majority =
            replica.can_confirm() && replica.state.descriptor.has_voter(follower.replica);
        if !replica.is_leader() || !is_majority || follower_term > replica.get_term() {
            return self.send_read_index(replica, requester, None);
        }
        let commit = match &mut replica.activity {
            Activity::Hibernated(Hibernated { applied, .. }) => Some(*applied),
            Activity::Awake(awake) => {
                match awake.pipeline.as_mut().filter(|_| awake.group.is_term_safe()) {
                    // Without an entry of its own term, the commit index can be behind an earlier leader's.
                    None if awake.deferred_reads.len() < MAX_DEFERRED_READS => {
                        let confirmation = (follower, follower_term);
                        awake.deferred_reads.push(DeferredRead { requester, confirmation, scope });
                        return;
                    }
                    None => None,
                    Some(pipeline) if pipeline.has_writes_in_flight(scope) => {
                        self.output.counters.increment(Counter::ReadBarriers);
                        pipeline.add_read(requester, awake.group.get_last_index());
                        return;
                    }
                    // Acknowledgements are sent at apply, so every acknowledged write is applied.
                    Some(_) => Some(awake.group.get_applied()),
                }
            }
        };
        self.send_read_index(replica, requester, commit);
    }

    /// Runs when a new leader has applied a safe entry of its term, or has stepped down.
    pub fn resume_deferred_reads(&mut self, replica: &mut Replica) {
        let Activity::Awake(awake) = &mut replica.activity else { return };
        for read in std::mem::take(&mut awake.deferred_reads) {
            self.find_read_index(replica, read.requester, read.confirmation, read.scope);
        }
    }

    /// Answers with a position that this leader has applied, or refuses.
    pub fn send_read_index(
        &mut self,
        replica: &Replica,
        requester: IndexRequester,
        commit: Option<LogPosition>,
    ) {
        match (requester, commit) {
            (IndexRequester::Follower(peer, id), _) => {
                self.send_read_message(replica, peer, RegionBody::ReadIndexReply { id, commit });
            }
            (IndexRequester::Local(id), Some(_)) => self.reads.indexed.push(id),
            (IndexRequester::Local(id), None) => self.refuse_read(id, "leadership is changing"),
        }
    }

    /// Returns the read index in a leader's reply, if read `id` still needs it.
    pub fn accept_read_index(
        &mut self,
        id: ReadId,
        commit: Option<LogPosition>,
    ) -> Option<LogPosition> {
        self.confirm_read(id)?;
        if commit.is_none() {
            self.refuse_read(id, "leadership is changing");
        }
        commit
    }

    pub fn wait_for_apply(&mut self, replica: &mut Replica, id: ReadId, commit: LogPosition) {
        if commit.index <= replica.get_applied().index {
            return self.reads.indexed.push(id);
        }
        match &mut replica.activity {
            Activity::Awake(awake)
                if commit.index.0 <= awake.group.get_last_index().0 + MAX_MISSING_ENTRIES =>
            {
                awake.apply_waiters.push((commit, id));
            }
            _ => self.refuse_read(id, "the replica is catching up"),
        }
    }
}
