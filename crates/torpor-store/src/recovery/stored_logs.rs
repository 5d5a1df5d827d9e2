//! Gives the replicas the [stored entries](crate::stored_log) that their records name.

use torpor_proto::RegionId;
use torpor_proto::raft::Entry;

use super::Recovery;
use crate::Worker;
use crate::stored_log::{StoredLog, read_page};

impl Recovery {
    /// Returns the stored entries that a log-only replica has yet to apply. For the replay of the
    /// write-ahead log they count as applied.
    pub(super) fn find_unapplied_log(&self, region: RegionId) -> Option<&StoredLog> {
        let (log, record) = (self.stored_logs.get(&region)?, self.records.get(&region)?);
        (self.logs.get(&region)?.applied != record.applied).then_some(log)
    }

    /// It reads one page at a time.
    pub(super) fn list_unapplied_entries(&self, region: RegionId) -> impl Iterator<Item = Entry> {
        let ids = self.find_unapplied_log(region).into_iter().flat_map(StoredLog::list_page_ids);
        let pages = ids.map(|id| read_page(&*self.engine, id).expect("a page outlasts its record"));
        let logged_entries = self.logs.get(&region).into_iter().flat_map(|log| &log.entries);
        pages.flat_map(|page| page.entries).chain(logged_entries.cloned())
    }
}

impl Worker {
    /// Follows the loading of the region's replica, if it still has one.
    pub(super) fn load_stored_log(&mut self, region: RegionId, log: StoredLog, is_unapplied: bool) {
        let context = &mut self.context;
        let has_log_only_follower = context.log_only_followers.find_follower(region).is_some();
        let replica = self.replicas.get_mut(&region);
        let replica =
            replica.filter(|it| is_unapplied || (has_log_only_follower && !it.is_log_only()));
        let group = replica.map(|replica| &mut replica.wake(context).group);
        let (end, term_ends) = (log.get_end(), log.list_term_ends());
        context.stored_logs.load_log(region, log);
        match group {
            Some(group) if is_unapplied => {
                group.set_stored_terms(term_ends);
                group.rewind_applied_to_log_start();
            }
            Some(group) if group.get_tail_base() == end => group.set_stored_terms(term_ends),
            _ => context.stored_logs.release_log(region, &mut context.output),
        }
    }
}
