//! No replica applies a split until a majority can prove from its own logs that it is committed.
//!
//! A voter that has logged a split may hold one of only two copies of the child's data. A later snapshot
//! of the parent, or its removal, would release those keys, so it must apply the split first. Neither
//! event identifies the committed entry, so the proof is an empty entry after it, the confirmation.

use torpor_proto::raft::{Entry, LogPosition};
use torpor_proto::{Epoch, Key, LogIndex, RegionId};

use crate::region::{AdminCommand, Command};
use crate::replica::{Activity, Replica};
use crate::worker::Context;

/// Returns the epoch that `entry` ends, if it is a split.
fn find_split_epoch(entry: &Entry) -> Option<Epoch> {
    let (epoch, command): (Epoch, Command) = entry.data.decode_shared().ok()?;
    matches!(command, Command::Admin(it) if matches!(*it, AdminCommand::Split { .. }))
        .then_some(epoch)
}

/// Returns whether the split in `entries[0]` is committed. A leader appends nothing after a split, or
/// after the first entry of its term, until a majority holds that entry.
fn has_confirmation(entries: &[Entry]) -> bool {
    entries.windows(2).any(|pair| pair[0].term == pair[1].term)
}

impl Replica {
    pub(super) fn propose_split(&mut self, key: Key, child: RegionId, context: &mut Context) {
        self.propose_admin(AdminCommand::Split { key, child }, context);
        self.update_group(context, |group| group.require_confirmation(group.get_last_index()));
    }

    /// Runs on a new leader, whose predecessor may not have committed a confirmation.
    pub(crate) fn confirm_inherited_split(&mut self) {
        let Activity::Awake(awake) = &mut self.activity else { return };
        let append = awake.group.get_unapplied_append();
        let offset = append.entries.iter().rposition(|entry| find_split_epoch(entry).is_some());
        let index = offset.map(|offset| LogIndex(append.first_index.0 + offset as u64));
        if let Some(index) = index.filter(|index| *index > append.commit) {
            awake.group.require_confirmation(index);
        }
    }

    /// Commits the confirmed, unapplied splits that precede `reached_epoch`, which another replica has
    /// applied. Returns whether there is one. The caller must then keep this replica's data.
    pub(crate) fn commit_confirmed_splits(
        &mut self,
        reached_epoch: Epoch,
        context: &mut Context,
    ) -> bool {
        let Some(awake) = self.get_awake().filter(|awake| {
            awake.log_only.is_none() && self.state.descriptor.epoch < reached_epoch
        }) else {
            return false;
        };
        let append = awake.group.get_unapplied_append();
        let Some((offset, entry)) = append.entries.iter().enumerate().rfind(|(offset, entry)| {
            find_split_epoch(entry).is_some_and(|epoch| epoch < reached_epoch)
                && has_confirmation(&append.entries[*offset..])
        }) else {
            return false;
        };
        // A leader that is behind another replica has been replaced.
        if self.is_leader() {
            self.update_group(context, |group| group.step_down());
        }
        let index = LogIndex(append.first_index.0 + offset as u64);
        self.observe_commit(LogPosition { index, term: entry.term }, context);
        true
    }
}
