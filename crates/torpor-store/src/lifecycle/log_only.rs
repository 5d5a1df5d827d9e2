//! A voter that its majority needs takes a snapshot's state and the log first, and the data later.
//!
//! Until then it is *log-only*: it votes, accepts claims and acknowledges entries, but it applies,
//! serves and leads nothing. Every committed write stays on two stores:
//!
//! - It lacked the entry at its log's base, so the two other voters hold everything up to there. They
//!   [keep it](super::log_only_followers).
//! - Every later entry stays in its log, in memory or [on disk](crate::stored_log), and any voter's
//!   state from the base on completes it.
//! - It accepts no change of the range or the voters, so only complete replicas commit one. It also
//!   reports no data for a merge.

use torpor_proto::message::RegionBody;
use torpor_proto::raft::{RaftBody, RaftMessage};
use torpor_proto::region::Peer;
use torpor_proto::{KeyRange, MonotonicTime, Term};
use torpor_raft::ReadRequest;

use crate::Counter;
use crate::region::{AdminCommand, HeldData, LogItem, RegionRecord, RetainedCopy};
use crate::replica::{Activity, Replica};
use crate::stored_log::ReadPurpose;
use crate::worker::Context;

const SUFFIX_BYTES: usize = 1 << 20;
const OFFER_REQUEST_ROUNDS: u32 = 3;

pub(crate) struct LogOnly {
    data: HeldData,
    /// The log of this term's leader continues with an entry that needs the data, so its appends are ignored.
    blocked_term: Option<Term>,
    request_offer_at: MonotonicTime,
}

impl Replica {
    /// Returns `None` for a complete replica.
    pub(crate) fn find_held_data(&self) -> Option<HeldData> {
        Some(self.get_awake()?.log_only.as_ref()?.data)
    }

    pub(crate) fn is_log_only(&self) -> bool {
        self.find_held_data().is_some()
    }

    /// Returns the range that this replica holds in the ownership table.
    pub(super) fn find_held_range(&self) -> Option<KeyRange> {
        (self.find_held_data() != Some(HeldData::Nothing)).then(|| self.state.get_covered_range())
    }

    pub(crate) fn mark_log_only(&mut self, data: HeldData, context: &mut Context) {
        let log_only = LogOnly { data, blocked_term: None, request_offer_at: context.env.now };
        self.wake(context).log_only = Some(Box::new(log_only));
        self.update_merge_hold(context);
    }

    pub(super) fn replace_hold(&self, previous_range: Option<KeyRange>, context: &mut Context) {
        if let Some(range) = self.find_held_range() {
            context.ownership.add_replica(&range);
        }
        if let Some(range) = previous_range {
            context.release_range(&range);
        }
    }

    pub(super) fn set_held_data(&mut self, data: HeldData, context: &mut Context) {
        let (region, base) = (self.get_region_id(), self.get_applied().index);
        let previous_range = self.find_held_range();
        self.mark_log_only(data, context);
        context.output.log.items.push(LogItem::HeldData { region, base, data });
        self.replace_hold(previous_range, context);
    }

    /// A local split has created `child` after this replica became log-only beside its parent. The log
    /// and the vote stay. A crash before the sync loses only rows that two other voters hold.
    pub(super) fn inherit_rows(&mut self, child: &RegionRecord, context: &mut Context) {
        if self.find_held_data() != Some(HeldData::Nothing) {
            return;
        }
        let (state, complete_ts) = (child.state.clone(), child.state.get_complete_ts());
        let copy =
            RetainedCopy { replica: child.replica, state, log_end: child.applied, complete_ts };
        let mut other_parts = vec![copy.get_range().clone()];
        if child.replica == self.id && copy.get_range().contains_range(&self.state.descriptor.range)
        {
            context.output.counters.increment(Counter::LateSplits);
            other_parts = copy.get_range().subtract(&self.state.descriptor.range);
            self.set_held_data(HeldData::Through(complete_ts), context);
        }
        for part in other_parts {
            context.ownership.add_retained_copy(
                copy.narrow(part),
                context.env.now,
                &mut context.output,
            );
        }
    }

    /// Returns whether Raft should see `message`, of which it may have removed entries.
    pub(crate) fn filter_raft_message(
        &mut self,
        from: Peer,
        message: &mut RaftMessage,
        context: &mut Context,
    ) -> bool {
        let Activity::Awake(awake) = &mut self.activity else { return true };
        let Some(log_only) = &mut awake.log_only else { return true };
        match &mut message.body {
            // Raft takes no entry of an append that starts below the commit index.
            RaftBody::Append { previous, entries, .. }
                if previous.index >= awake.group.get_commit().index =>
            {
                if log_only.blocked_term == Some(message.term) {
                    return false;
                }
                if let Some(offset) = entries
                    .iter()
                    .position(|it| AdminCommand::from_entry(it).is_some_and(|it| it.needs_data()))
                {
                    entries.truncate(offset);
                    log_only.blocked_term = Some(message.term);
                }
            }
            // This replica would refuse a shorter log, and cannot lead instead.
            &mut RaftBody::PreVoteRequest { last } if !awake.group.is_log_up_to_date(last) => {
                // A former leader's log can end in entries that a later term has replaced.
                let previous =
                    if awake.group.has_entry(last) { last } else { awake.group.get_applied() };
                let entries = awake.group.list_entries_after(previous);
                let is_stored = previous.index < awake.group.get_tail_base().index;
                let is_needed =
                    previous.index <= last.index && self.needs_membership_check(context);
                if is_needed && is_stored {
                    let request = ReadRequest {
                        first_index: previous.index.next(),
                        byte_limit: SUFFIX_BYTES,
                    };
                    context.stored_logs.request_read(
                        self.get_region_id(),
                        request,
                        ReadPurpose::Suffix(from),
                    );
                } else if is_needed && !entries.is_empty() {
                    self.send_message(
                        from,
                        RegionBody::LogSuffix { previous, entries, is_committed: false },
                        &mut context.output,
                    );
                }
            }
            _ => {}
        }
        message.body != RaftBody::TimeoutNow
    }

    pub(crate) fn wrap_raft_message(&self, message: RaftMessage) -> RegionBody {
        match message.body {
            RaftBody::AppendAccepted { index } if self.is_log_only() => {
                RegionBody::LogOnlyAcceptance { term: message.term, index }
            }
            _ => RegionBody::Raft(message),
        }
    }

    /// The leader sees no need for a snapshot, so a log-only replica asks for offers itself. A newer one
    /// also takes it past an entry that it refuses, or away from a former leader. It needs no other offer
    /// while one waits for its range.
    pub(crate) fn request_offers(&mut self, has_blocked_offer: bool, context: &mut Context) {
        let source = context.pulls.find_offer(self.get_region_id()).map(|offer| offer.source);
        let has_source = source.is_some_and(|source| {
            context.env.liveness.can_replicate_to(source.store)
                && self.find_leader().is_none_or(|leader| leader == source)
        });
        let region = self.get_region_id();
        let Some(log_only) = &mut self.wake(context).log_only else { return };
        if log_only.blocked_term.is_some() {
            context.pulls.mark_blocking(region);
        }
        if ((has_source || has_blocked_offer) && log_only.blocked_term.is_none())
            || context.env.now < log_only.request_offer_at
        {
            return;
        }
        log_only.request_offer_at = context.env.now + context.env.get_rounds(OFFER_REQUEST_ROUNDS);
        // The leader learns of the block from an answer to an append, which may have been lost.
        log_only.blocked_term = None;
        let unknown_peer = self.get_awake().and_then(|awake| awake.unknown_peer);
        for peer in self.state.descriptor.list_peers().chain(unknown_peer) {
            if peer.replica != self.id && context.env.liveness.can_replicate_to(peer.store) {
                // It may not know that the base is committed.
                self.send_message(
                    peer,
                    RegionBody::CommitNotice(self.get_applied()),
                    &mut context.output,
                );
                self.send_message(peer, RegionBody::ReplicaMissing, &mut context.output);
            }
        }
    }
}
