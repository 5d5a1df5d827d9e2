//! Answers the next reservation of a key from the resolution of the lock that it has waited for.
//!
//! The read then needs no timestamp, no confirmation of the term and no replication of that entry, during
//! which the key would be idle. The decision is durable and fixes the key's value at the commit timestamp,
//! whoever leads the region. That snapshot is fresh if the request arrived before the lock was appended,
//! and the lock is applied: it is then the one that the coordinator awaited before it asked for the decision.

use torpor_proto::limits::MAX_READ_BYTES;
use torpor_proto::read::{ReadResponse, Row};
use torpor_proto::txn::find_mutation;
use torpor_proto::{Key, MonotonicTime};

use super::proposer::Proposer;

impl Proposer<'_> {
    /// Returns the snapshot of `keys` at the newest unapplied resolution, if that has written them all.
    pub fn read_resolved_keys(
        &self,
        keys: &[Key],
        received_at: MonotonicTime,
    ) -> Option<ReadResponse> {
        // A second write in flight would make the reader's commit conflict.
        if keys.iter().any(|key| self.pipeline.keys.count_writes(key) != 1) {
            return None;
        }
        let first_key = keys.first()?;
        let (write, locked_at) = self.pipeline.unapplied.iter().rev().find_map(|entry| {
            let write = entry.write.as_ref()?.get_decoded();
            find_mutation(&write.mutations, first_key).map(|_| (write, entry.locked_at))
        })?;
        let is_fresh = received_at < locked_at?;
        if !is_fresh || write.count_bytes() > MAX_READ_BYTES {
            return None;
        }
        let (commit_ts, store) = (write.commit_ts, self.context.env.config.store);
        let mut response = ReadResponse {
            rows: Default::default(),
            last_covered_key: None,
            read_ts: Some(commit_ts),
            store,
        };
        for key in keys {
            let mutation = find_mutation(&write.mutations, key)?;
            let expires_at_ms = mutation.get_expiry().map(|expiry| expiry.deadline_ms);
            let create_row = |value| Row { key: key.clone(), value, commit_ts, expires_at_ms };
            response.rows.extend(mutation.value().cloned().map(create_row));
        }
        Some(response)
    }
}
