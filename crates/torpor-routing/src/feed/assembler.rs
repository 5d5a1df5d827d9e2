//! Completes the transactions whose old values did not fit in a frame, and divides large ones.
//!
//! A missing old value is read at the timestamp before the commit. The feed has not delivered a
//! resolved timestamp at or above the commit, so whatever holds the feed's history holds that version.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use torpor_proto::limits::MAX_VALUE_BYTES;
use torpor_proto::txn::CommittedWrite;
use torpor_proto::{Error, Key, Timestamp, Value};

use super::FeedEvent;
use crate::{Freshness, Network, ReadOptions, Router};

/// This many values of the maximum size are within the response limit of `Router::get_many`.
const MAX_KEYS_PER_READ: usize = 24;
const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// Exceeds the encoding overhead of one change.
const CHANGE_OVERHEAD_BYTES: usize = 16;

pub(super) struct TxnAssembler {
    max_txn_bytes: Option<usize>,
    keys_per_read: usize,
    /// The commit timestamps of the undelivered writes that lack old values.
    incomplete_commits: BTreeSet<Timestamp>,
    /// The transaction that waits for old values, and the events that follow it.
    open_txn: Option<OpenTxn>,
    held_events: VecDeque<FeedEvent>,
}

struct OpenTxn {
    source: Arc<CommittedWrite>,
    is_incomplete: bool,
    /// The first mutation of `source` that has not been added to a part.
    next_index: usize,
    part: CommittedWrite,
    part_bytes: usize,
    /// The old values of the next keys for which `source` has none.
    loaded_values: VecDeque<Option<Value>>,
    is_loading: bool,
}

pub(super) struct OldValueRequest {
    keys: Vec<Key>,
    read_ts: Timestamp,
}

impl TxnAssembler {
    pub fn new(max_txn_bytes: Option<usize>) -> Self {
        let (incomplete_commits, held_events) = Default::default();
        Self {
            max_txn_bytes,
            keys_per_read: MAX_KEYS_PER_READ,
            incomplete_commits,
            open_txn: None,
            held_events,
        }
    }

    pub fn limit_read_bytes(&mut self, max_bytes: usize) {
        self.keys_per_read = (max_bytes / MAX_VALUE_BYTES).clamp(1, MAX_KEYS_PER_READ);
    }

    /// Must precede the events of the frame that lists `commits`.
    pub fn add_incomplete_commits(&mut self, commits: &[Timestamp]) {
        self.incomplete_commits.extend(commits);
    }

    pub fn is_waiting(&self) -> bool {
        self.open_txn.is_some()
    }

    /// Takes the events after the first `released_count`, and appends the events that are complete.
    pub fn assemble_events(&mut self, events: &mut Vec<FeedEvent>, released_count: usize) {
        if self.max_txn_bytes.is_none() && self.incomplete_commits.is_empty() {
            return;
        }
        self.held_events.extend(events.drain(released_count..));
        let max_txn_bytes = self.max_txn_bytes.unwrap_or(usize::MAX);
        loop {
            if self.open_txn.as_mut().is_some_and(|txn| !txn.add_changes(max_txn_bytes, events)) {
                return;
            }
            events.extend(self.open_txn.take().map(|txn| FeedEvent::Txn(txn.part.into())));
            match self.held_events.pop_front() {
                None => return,
                Some(FeedEvent::Txn(write)) => {
                    let is_incomplete = self.incomplete_commits.contains(&write.commit_ts);
                    if is_incomplete || write.count_bytes() > max_txn_bytes {
                        self.open_txn = Some(OpenTxn::new(write, is_incomplete));
                    } else {
                        events.push(FeedEvent::Txn(write));
                    }
                }
                Some(FeedEvent::Resolved(ts)) => {
                    self.incomplete_commits.retain(|commit_ts| *commit_ts > ts);
                    events.push(FeedEvent::Resolved(ts));
                }
                Some(event) => events.push(event),
            }
        }
    }

    /// Returns the most memory that the open transaction's reads, its part and that part's encoding take.
    pub fn estimate_peak_bytes(&self) -> usize {
        let txn_bytes =
            self.open_txn.as_ref().map_or(0, |txn| txn.source.mutations.len() * MAX_VALUE_BYTES);
        2 * txn_bytes.min(self.max_txn_bytes.unwrap_or(usize::MAX))
            + txn_bytes.min(self.keys_per_read * MAX_VALUE_BYTES)
    }

    /// Returns the read that the open transaction waits for, unless it is in progress.
    pub fn take_request(&mut self) -> Option<OldValueRequest> {
        let txn = self.open_txn.as_mut().filter(|txn| !txn.is_loading)?;
        txn.is_loading = true;
        let keys = txn.source.mutations[txn.next_index..].iter().map(|mutation| mutation.key());
        let keys =
            keys.filter(|key| txn.source.get_old_value(key).is_none()).take(self.keys_per_read);
        let read_ts = txn.source.commit_ts.previous();
        Some(OldValueRequest { keys: keys.cloned().collect(), read_ts })
    }

    /// `values` answers the latest request.
    pub fn add_old_values(&mut self, values: Vec<Option<Value>>) {
        let txn = self.open_txn.as_mut().expect("a transaction stays open during its read");
        (txn.loaded_values, txn.is_loading) = (values.into(), false);
    }
}

impl OpenTxn {
    fn new(source: Arc<CommittedWrite>, is_incomplete: bool) -> Self {
        Self {
            part: create_empty_part(&source),
            source,
            is_incomplete,
            next_index: 0,
            part_bytes: 0,
            loaded_values: VecDeque::new(),
            is_loading: false,
        }
    }

    /// Adds the changes whose old values are known, and appends each full part to `events`. Returns
    /// whether `part` now ends the transaction.
    fn add_changes(&mut self, max_part_bytes: usize, events: &mut Vec<FeedEvent>) -> bool {
        while let Some(mutation) = self.source.mutations.get(self.next_index) {
            let mut old_value = self.source.get_old_value(mutation.key()).cloned();
            if old_value.is_none() && self.is_incomplete {
                let Some(loaded_value) = self.loaded_values.pop_front() else { return false };
                old_value = loaded_value;
            }
            let old_value_bytes = old_value.as_ref().map_or(0, Value::len);
            let change_bytes = CHANGE_OVERHEAD_BYTES + mutation.count_bytes() + old_value_bytes;
            if self.part_bytes > 0 && self.part_bytes + change_bytes > max_part_bytes {
                let full_part = std::mem::replace(&mut self.part, create_empty_part(&self.source));
                events.push(FeedEvent::TxnPart(full_part.into()));
                self.part_bytes = 0;
            }
            self.part.mutations.push(mutation.clone());
            self.part.old_values.extend(old_value.map(|value| (mutation.key().clone(), value)));
            self.part_bytes += change_bytes;
            self.next_index += 1;
        }
        true
    }
}

fn create_empty_part(source: &CommittedWrite) -> CommittedWrite {
    CommittedWrite::new(source.commit_ts, source.header.clone(), Vec::new())
}

impl OldValueRequest {
    /// Outlasts every failure of a node. A replica refuses collected history with `TooOld`.
    pub async fn read_values<N: Network>(
        self,
        router: Router<N>,
    ) -> Result<Vec<Option<Value>>, Error> {
        let options = ReadOptions { freshness: Freshness::At(self.read_ts), store: None };
        loop {
            match router.get_many(&self.keys, options, READ_TIMEOUT).await {
                Ok(snapshot) => {
                    return Ok(snapshot
                        .results
                        .into_iter()
                        .map(|it| Some(it.row?.value))
                        .collect());
                }
                Err(error) if error.is_retryable() => router.wait_for_feed_retry().await,
                Err(error) => return Err(error),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::txn::Mutation;

    use super::*;

    const COMMIT_TS: Timestamp = Timestamp(20);

    /// Deletes 100 keys, of which two in three existed.
    fn build_complete_write() -> CommittedWrite {
        let keys = (0..100u8).map(|index| Key::from(vec![index]));
        let deletes = keys.clone().map(|key| Mutation::Delete { key });
        let old_values =
            keys.filter(|key| key[0] % 3 != 0).map(|key| (key.clone(), key.repeat(100).into()));
        let write = CommittedWrite::new(COMMIT_TS, Default::default(), deletes.collect());
        CommittedWrite { old_values: old_values.collect(), ..write }
    }

    /// Passes a write whose frames lacked some old values, and its resolved timestamp.
    fn assemble_incomplete_write(max_txn_bytes: Option<usize>) -> Vec<FeedEvent> {
        let (complete, mut incomplete) = (build_complete_write(), build_complete_write());
        incomplete.old_values.retain(|(key, _)| key[0] % 50 < 10);
        let mut assembler = TxnAssembler::new(max_txn_bytes);
        assembler.add_incomplete_commits(&[COMMIT_TS]);
        let mut events = vec![FeedEvent::Txn(incomplete.into()), FeedEvent::Resolved(COMMIT_TS)];
        assembler.assemble_events(&mut events, 0);
        while let Some(OldValueRequest { keys, read_ts }) = assembler.take_request() {
            assert_eq!(read_ts, Timestamp(19));
            assert!(events.iter().all(|event| matches!(event, FeedEvent::TxnPart(_))));
            assembler.add_old_values(
                keys.iter().map(|key| complete.get_old_value(key).cloned()).collect(),
            );
            let released_count = events.len();
            assembler.assemble_events(&mut events, released_count);
        }
        assert_eq!(events.pop(), Some(FeedEvent::Resolved(COMMIT_TS)));
        assert!(assembler.incomplete_commits.is_empty());
        events
    }

    #[test]
    fn incomplete_write_holds_later_events_until_it_has_every_old_value() {
        assert_eq!(
            assemble_incomplete_write(None),
            [FeedEvent::Txn(build_complete_write().into())]
        );
    }

    #[test]
    fn parts_add_up_to_the_transaction_and_only_the_last_is_a_txn() {
        for (max_txn_bytes, expected_count) in [(1, 100), (3000, 3)] {
            let events = assemble_incomplete_write(Some(max_txn_bytes));
            assert_eq!(events.len(), expected_count);
            let mut joined = create_empty_part(&build_complete_write());
            for (index, event) in events.iter().enumerate() {
                let (FeedEvent::Txn(part) | FeedEvent::TxnPart(part)) = event else {
                    panic!("{event:?}")
                };
                assert_eq!(matches!(event, FeedEvent::Txn(_)), index + 1 == expected_count);
                joined.mutations.extend_from_slice(&part.mutations);
                joined.old_values.extend_from_slice(&part.old_values);
            }
            assert_eq!(joined, build_complete_write());
        }
    }
}
