//! Scans, which pick one version of each key.

use torpor_proto::{Key, Timestamp};
use torpor_store::engine::Version;

use crate::cursor::Cursor;
use crate::error::OrAbort;
use crate::format::{decode_version_key, encode_history_end, encode_version_key, split_version};

/// After this many steps within one key's versions, a seek is cheaper than further steps.
const MAX_STEPS: usize = 8;

impl Cursor<'_> {
    fn get_version_key(&self) -> Option<(Key, Timestamp)> {
        Some(decode_version_key(self.get_entry()?.0).or_abort(self.directory))
    }

    /// Returns the current commit timestamp, if the cursor is at a version of `key`.
    fn get_commit_ts(&self, key: &Key) -> Option<Timestamp> {
        self.get_version_key().filter(|(current, _)| current == key).map(|(_, commit_ts)| commit_ts)
    }

    /// Returns the current version, if it belongs to `key`.
    pub fn get_version(&self, key: &[u8]) -> Option<Version> {
        let (_, commit_ts) = self.get_version_key().filter(|(current, _)| current == key)?;
        let (_, value) = split_version(self.get_entry()?.1).or_abort(self.directory);
        Some(Version { commit_ts, value })
    }

    /// Moves forward to the first entry at or above `target`.
    pub fn advance_to(&mut self, target: &[u8]) {
        for _ in 0..MAX_STEPS {
            if self.get_entry().is_none_or(|(key, _)| key >= target) {
                return;
            }
            self.iterator.next();
        }
        self.iterator.seek(target);
    }

    pub fn scan_forward(
        &mut self,
        read_ts: Timestamp,
        visit: &mut dyn FnMut(Key, Version) -> bool,
    ) {
        self.iterator.seek_to_first();
        while let Some((key, _)) = self.get_version_key() {
            self.advance_to(&encode_version_key(&key, read_ts));
            if self.get_version(&key).is_some_and(|version| !visit(key.clone(), version)) {
                return;
            }
            self.advance_to(&encode_history_end(&key));
        }
    }

    pub fn scan_reverse(
        &mut self,
        read_ts: Timestamp,
        visit: &mut dyn FnMut(Key, Version) -> bool,
    ) {
        self.iterator.seek_to_last();
        while let Some((key, _)) = self.get_version_key() {
            if self.retreat_past(&key, read_ts).is_some_and(|version| !visit(key, version)) {
                return;
            }
        }
    }

    /// Moves from the oldest version of `key` to the previous key, and returns the newest version
    /// at or below `read_ts`.
    fn retreat_past(&mut self, key: &Key, read_ts: Timestamp) -> Option<Version> {
        let mut newest = None;
        for _ in 0..MAX_STEPS {
            match self.get_commit_ts(key) {
                None => return newest,
                Some(commit_ts) if commit_ts <= read_ts => newest = self.get_version(key),
                Some(_) => {}
            }
            self.iterator.prev();
        }
        self.iterator.seek(encode_version_key(key, read_ts));
        newest = self.get_version(key);
        let history_start = encode_version_key(key, Timestamp::MAX);
        self.iterator.seek_for_prev(&history_start[..history_start.len() - 1]);
        newest
    }
}
