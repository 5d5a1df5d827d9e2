//! Shows since when each member has been able to write its log. It needs no probe, since the leader
//! renews the timestamp bound several times a second.

use std::collections::BTreeMap;

use torpor_proto::{LogIndex, NodeId};
use torpor_raft::RaftGroup;

use crate::clock::RunningTime;
use crate::config::to_replica_id;
use crate::directory::Membership;

struct SyncProgress {
    /// The end of the leader's log at `sampled_at`.
    last_index: LogIndex,
    sampled_at: RunningTime,
    /// The member has synced an entry that was proposed after this time.
    synced_after: Option<RunningTime>,
}

#[derive(Default)]
pub(crate) struct LogSyncs(BTreeMap<NodeId, SyncProgress>);

impl LogSyncs {
    /// A matched index, the leader's own too, advances only after the sync.
    pub fn record_progress(&mut self, now: RunningTime, raft: &RaftGroup, membership: Membership) {
        let last_index = raft.get_last_index();
        let take_sample = |synced_after| SyncProgress { last_index, sampled_at: now, synced_after };
        for member in membership.list_members() {
            let progress = self.0.entry(member).or_insert(take_sample(None));
            if raft.get_matched_index(to_replica_id(member)) > progress.last_index {
                *progress = take_sample(Some(progress.sampled_at));
            }
        }
    }

    /// Returns whether `member` has synced an entry from after `time`, and so every earlier one.
    pub fn has_synced_since(&self, member: NodeId, time: RunningTime) -> bool {
        self.0.get(&member).is_some_and(|progress| progress.synced_after >= Some(time))
    }
}
