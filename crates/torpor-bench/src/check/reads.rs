//! Checks the results of gets, scans and the snapshot of the accounts.

use smallvec::SmallVec;
use torpor_proto::Timestamp;
use torpor_proto::read::Row;

use super::row_state::{RowState, Version};
use super::{Checker, INITIAL_BALANCE, ViolationKind};
use crate::key_space::{EventId, RowIndex, Target};
use crate::value::{Checksum, Header, decode_value};

/// What was known to be committed before a read was sent.
pub struct ReadFloor {
    row: RowIndex,
    state: RowState,
    /// Loaded before `state`, so `state` reflects every write at or below it.
    resolved_ts: Timestamp,
}

impl ReadFloor {
    pub fn get_commit_ts(&self) -> Timestamp {
        self.state.newest.commit_ts
    }

    pub fn has_events(&self) -> bool {
        self.state.next_event_number > 0
    }
}

impl Checker {
    pub fn begin_read(&self, row: RowIndex) -> ReadFloor {
        let resolved_ts = self.get_resolved_ts();
        ReadFloor { row, state: *self.get_row(row).lock(), resolved_ts }
    }

    /// Checks a fresh read of `key`, the key of the floor's row. Returns the decoded value, if the
    /// row exists and is intact.
    pub fn check_get(
        &self,
        floor: &ReadFloor,
        key: &[u8],
        result: Option<&Row>,
    ) -> Option<(Header, Checksum)> {
        let expected = floor.state.newest;
        let is_preloaded = floor.row.0 < self.key_space.count_preloaded_rows();
        let is_known = expected != Version::default();
        let key_text = key.escape_ascii();
        let Some(row) = result else {
            if is_known || is_preloaded {
                let description =
                    format_args!("{key_text} is absent; expected {expected:?} or newer");
                self.report(ViolationKind::StaleRead, description);
            }
            return None;
        };
        let (header, checksum) = self.decode_checked(key, &row.value)?;
        let version = Version { commit_ts: row.commit_ts, checksum };
        if version.commit_ts < expected.commit_ts {
            let description =
                format_args!("{key_text} has {version:?}; expected {expected:?} or newer");
            self.report(ViolationKind::StaleRead, description);
        } else if version != expected {
            // The feed starts after the preload, and another process can have preloaded this row.
            let is_other_preload = is_preloaded && !is_known && header.write.sequence == 0;
            if !is_other_preload {
                self.check_new_version(floor, key, version);
            }
            self.record_committed(Target::Row(floor.row), version.commit_ts, checksum);
        }
        Some((header, checksum))
    }

    /// Checks a read of a key of the bulk preload. Without one, the key can hold anything.
    pub fn check_cold_get(&self, key: &[u8], result: Option<&Row>) {
        if self.key_space.cold_rows_per_range == 0 {
            return;
        }
        if let Some(row) = result {
            self.decode_checked(key, &row.value);
        } else {
            let description = format_args!("preloaded key {} is absent", key.escape_ascii());
            self.report(ViolationKind::StaleRead, description);
        }
    }

    /// Checks a reverse scan of the last `row_limit` events of the floor's row.
    pub fn check_event_scan(&self, floor: &ReadFloor, row_limit: u32, rows: &[Row]) {
        let mut events = SmallVec::<[EventId; 16]>::new();
        for row in rows {
            match self.key_space.parse_key(&row.key) {
                Some(Target::Event(shipment, event))
                    if shipment == floor.row
                        && events.last().is_none_or(|previous| event < *previous)
                        && events.len() < row_limit as usize =>
                {
                    self.check_event(floor, event, row);
                    events.push(event);
                }
                _ => {
                    let key_text = row.key.escape_ascii();
                    let description = format_args!("scan of {:?} returned {key_text}", floor.row);
                    return self.report(ViolationKind::MalformedScan, description);
                }
            }
        }
        // A scan that reached its limit says nothing about the events below its last one.
        let lower_bound = events.last().filter(|_| events.len() == row_limit as usize);
        let committed = floor.state.events.iter();
        let missing = committed
            .map(|number| EventId { number, process_index: self.process_index })
            .take_while(|event| lower_bound.is_none_or(|bound| event >= bound))
            .find(|event| !events.contains(event));
        if let Some(event) = missing {
            let key = self.key_space.build_key(Target::Event(floor.row, event));
            self.report(
                ViolationKind::StaleRead,
                format_args!("a scan lacks {}", key.escape_ascii()),
            );
        }
    }

    /// Checks a snapshot of all accounts.
    pub fn check_accounts(&self, rows: &[Row]) {
        let values = rows.iter().filter_map(|row| self.decode_checked(&row.key, &row.value));
        let sum: i128 = values.map(|(header, _)| i128::from(header.balance)).sum();
        let expected_count = self.key_space.count_account_rows() as usize;
        let expected_sum = expected_count as i128 * i128::from(INITIAL_BALANCE);
        if (rows.len(), sum) != (expected_count, expected_sum) {
            let count = rows.len();
            let description = format_args!(
                "{count} accounts sum to {sum}; expected {expected_count} that sum to {expected_sum}"
            );
            self.report(ViolationKind::AccountSum, description);
        }
    }

    fn check_event(&self, floor: &ReadFloor, event: EventId, row: &Row) {
        let Some((_, checksum)) = self.decode_checked(&row.key, &row.value) else { return };
        let version = Version { commit_ts: row.commit_ts, checksum };
        let is_own = event.process_index == self.process_index;
        let is_known = is_own.then(|| floor.state.events.get_is_committed(event.number)).flatten();
        match is_known {
            Some(true) => {}
            None if version.commit_ts <= floor.resolved_ts => {}
            Some(false) | None => {
                self.check_new_version(floor, &row.key, version);
                self.record_committed(Target::Event(floor.row, event), row.commit_ts, checksum);
            }
        }
    }

    /// Checks a version that was not known to be committed when the read began.
    fn check_new_version(&self, floor: &ReadFloor, key: &[u8], version: Version) {
        if !self.is_followed(floor.row) {
            return;
        }
        if version.commit_ts > floor.resolved_ts {
            return self.history.lock().add_observed(version);
        }
        let (key_text, resolved_ts) = (key.escape_ascii(), floor.resolved_ts);
        let description =
            format_args!("{key_text} has {version:?}, which the feed lacks at {resolved_ts}");
        self.report(ViolationKind::UncommittedRead, description);
    }

    pub(super) fn decode_checked(&self, key: &[u8], value: &[u8]) -> Option<(Header, Checksum)> {
        let decoded = decode_value(key, value);
        if decoded.is_none() {
            let (key_text, value_bytes) = (key.escape_ascii(), value.len());
            let description =
                format_args!("the {value_bytes} bytes at {key_text} fail their checksum");
            self.report(ViolationKind::CorruptValue, description);
        }
        decoded
    }
}
