//! Matches one shard's writes with the feed. The result of a commit and its delivery can arrive in
//! either order, and an entry is removed once both have.

use rustc_hash::FxHashMap;
use torpor_proto::Timestamp;

use super::ViolationKind;
use crate::value::Checksum;

/// Bounds memory while the feed is stalled or outcomes stay unknown.
const MAX_ENTRY_COUNT: usize = 1 << 20;

/// The key count and the sum of the checksums of a transaction's mutations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digest {
    key_count: u32,
    checksum_sum: u32,
}

impl Digest {
    pub fn add(&mut self, checksum: Checksum) {
        self.key_count += 1;
        self.checksum_sum = self.checksum_sum.wrapping_add(checksum.0);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteOutcome {
    Committed(Timestamp),
    /// The store guarantees that the write has no effect.
    Failed,
    /// The write can have committed, or can commit at any later time.
    Unknown,
}

#[derive(Clone, Copy)]
enum Entry {
    Sent(Digest),
    Acknowledged(Digest, Timestamp),
    Delivered(Timestamp),
}

pub type Mismatch = (ViolationKind, String);

#[derive(Default)]
pub struct Ledger {
    /// By sequence number.
    entries: FxHashMap<u64, Entry>,
    /// Undelivered writes with an unknown outcome. They are apart because they can remain for the
    /// whole run, and `take_missing` visits all of `entries`.
    unknown_writes: FxHashMap<u64, Digest>,
}

impl Ledger {
    /// Returns false, and the write must not be sent, if the ledger is full.
    pub fn try_add(&mut self, sequence: u64, digest: Digest) -> bool {
        let has_space = self.entries.len() + self.unknown_writes.len() < MAX_ENTRY_COUNT;
        if has_space {
            self.entries.insert(sequence, Entry::Sent(digest));
        }
        has_space
    }

    pub fn record_outcome(&mut self, sequence: u64, outcome: WriteOutcome) -> Result<(), Mismatch> {
        match (self.entries.remove(&sequence), outcome) {
            (Some(Entry::Sent(digest)), WriteOutcome::Committed(commit_ts)) => {
                self.entries.insert(sequence, Entry::Acknowledged(digest, commit_ts));
            }
            (Some(Entry::Sent(digest)), WriteOutcome::Unknown) => {
                self.unknown_writes.insert(sequence, digest);
            }
            (Some(Entry::Delivered(delivered_ts)), WriteOutcome::Committed(commit_ts)) => {
                return compare_timestamps(commit_ts, delivered_ts);
            }
            (Some(Entry::Delivered(delivered_ts)), WriteOutcome::Failed) => {
                let description = format!("failed, but was delivered at {delivered_ts}");
                return Err((ViolationKind::FeedUnexpected, description));
            }
            _ => {}
        }
        Ok(())
    }

    pub fn record_delivery(
        &mut self,
        sequence: u64,
        digest: Digest,
        delivered_ts: Timestamp,
    ) -> Result<(), Mismatch> {
        let sent_digest = match self.entries.get(&sequence).copied() {
            Some(Entry::Sent(sent_digest)) => {
                self.entries.insert(sequence, Entry::Delivered(delivered_ts));
                Some(sent_digest)
            }
            Some(Entry::Acknowledged(sent_digest, commit_ts)) => {
                self.entries.remove(&sequence);
                compare_timestamps(commit_ts, delivered_ts)?;
                Some(sent_digest)
            }
            Some(Entry::Delivered(_)) => None,
            None => self.unknown_writes.remove(&sequence),
        };
        match sent_digest {
            Some(sent_digest) if sent_digest == digest => Ok(()),
            Some(sent_digest) => Err((
                ViolationKind::FeedAltered,
                format!(
                    "was sent as {sent_digest:?}, but delivered at {delivered_ts} as {digest:?}"
                ),
            )),
            None => Err((
                ViolationKind::FeedUnexpected,
                format!("was delivered at {delivered_ts}, but it failed or was delivered before"),
            )),
        }
    }

    /// Removes the undelivered acknowledged writes at or below `resolved_ts`, and returns their
    /// sequence numbers and commit timestamps.
    pub fn take_missing(&mut self, resolved_ts: Timestamp) -> Vec<(u64, Timestamp)> {
        let mut missing = Vec::new();
        self.entries.retain(|sequence, entry| match *entry {
            Entry::Acknowledged(_, commit_ts) if commit_ts <= resolved_ts => {
                missing.push((*sequence, commit_ts));
                false
            }
            _ => true,
        });
        missing
    }
}

fn compare_timestamps(commit_ts: Timestamp, delivered_ts: Timestamp) -> Result<(), Mismatch> {
    if commit_ts == delivered_ts {
        return Ok(());
    }
    let description = format!("was acknowledged at {commit_ts}, but delivered at {delivered_ts}");
    Err((ViolationKind::FeedAltered, description))
}
