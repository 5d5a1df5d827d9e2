//! Completes the transactions whose old values did not fit in a frame, and divides large ones.
//!
//! A missing old value is read at the timestamp before the commit. The feed has not delivered a
//! resolved timestamp at or above the commit, so whatever holds the feed's history holds that version.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use torpor_proto::feed::FeedFrame;
use torpor_proto::txn::CommittedWrite;
use torpor_proto::{Key, Timestamp, Value};

use super::FeedEvent;
use super::placeholders::replace_with_placeholder;

const MAX_KEYS_PER_READ: usize = 128;
/// Each region of a transaction sends up to 4 MiB of old values. A feed that divides transactions keeps
/// this many of them in total, and reads the others again.
const MAX_KEPT_OLD_VALUE_BYTES: usize = 8 << 20;
/// The smaller parts of one transaction have at most 10 MiB of old values.
const MIN_COUNTED_OLD_VALUE_BYTES: usize = 1 << 10;
/// Exceeds the encoding overhead of one change.
const CHANGE_OVERHEAD_BYTES: usize = 16;

#[derive(Default)]
pub(crate) struct TxnAssembler {
    max_txn_bytes: Option<usize>,
    pub has_placeholders: bool,
    /// By the commit timestamp of each undelivered transaction.
    received_old_value_bytes: BTreeMap<Timestamp, usize>,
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

pub(crate) struct OldValueRequest {
    pub keys: Vec<Key>,
    pub commit_ts: Timestamp,
}

impl TxnAssembler {
    pub fn new(max_txn_bytes: Option<usize>) -> Self {
        Self { max_txn_bytes, ..Self::default() }
    }

    /// Bounds the old values that wait for the rest of their transaction.
    pub fn discard_excess_old_values(&mut self, frame: &mut FeedFrame) {
        if self.max_txn_bytes.is_none() {
            return;
        }
        for write in frame.batches.iter_mut().flat_map(|batch| &mut batch.writes) {
            let byte_count: usize = write.old_values.iter().map(|(_, value)| value.len()).sum();
            if byte_count >= MIN_COUNTED_OLD_VALUE_BYTES {
                let total_bytes = self.received_old_value_bytes.entry(write.commit_ts).or_default();
                *total_bytes += byte_count;
                if *total_bytes > MAX_KEPT_OLD_VALUE_BYTES {
                    self.incomplete_commits.insert(write.commit_ts);
                    Arc::make_mut(write).old_values.clear();
                }
            }
        }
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
                    self.received_old_value_bytes = self.received_old_value_bytes.split_off(&ts);
                    events.push(FeedEvent::Resolved(ts));
                }
                Some(event) => events.push(event),
            }
        }
    }

    pub fn count_held_bytes(&self) -> usize {
        let open_bytes = self.open_txn.as_ref().map_or(0, |txn| txn.source.count_bytes());
        open_bytes + self.held_events.iter().map(FeedEvent::count_bytes).sum::<usize>()
    }

    /// Returns the read that the open transaction waits for, unless it is in progress.
    pub fn take_request(&mut self) -> Option<OldValueRequest> {
        let txn = self.open_txn.as_mut().filter(|txn| !txn.is_loading)?;
        txn.is_loading = true;
        let keys = txn.source.mutations[txn.next_index..].iter().map(|mutation| mutation.key());
        let keys =
            keys.filter(|key| txn.source.get_old_value(key).is_none()).take(MAX_KEYS_PER_READ);
        Some(OldValueRequest { keys: keys.cloned().collect(), commit_ts: txn.source.commit_ts })
    }

    /// `values` answers the latest request.
    pub fn add_old_values(&mut self, mut values: Vec<Option<Value>>) {
        if self.has_placeholders {
            values.iter_mut().flatten().for_each(replace_with_placeholder);
        }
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
            let expiry_bytes = mutation.get_expiry().map_or(0, |expiry| size_of_val(&expiry));
            let change_bytes =
                CHANGE_OVERHEAD_BYTES + expiry_bytes + mutation.count_bytes() + old_value_bytes;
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

#[cfg(test)]
mod tests {
    use torpor_proto::RegionId;
    use torpor_proto::feed::FeedBatch;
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
        while let Some(OldValueRequest { keys, commit_ts }) = assembler.take_request() {
            assert_eq!(commit_ts, COMMIT_TS);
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
    fn old_values_of_a_transaction_over_many_regions_are_kept_only_up_to_the_limit() {
        let old_values = vec![(Key::from("k"), vec![0; 1 << 20].into())];
        let write = Arc::new(CommittedWrite { old_values, ..build_complete_write() });
        let batch = FeedBatch {
            region: RegionId(1),
            from: Timestamp::ZERO,
            to: COMMIT_TS,
            writes: vec![write],
        };
        let mut frame = FeedFrame { batches: vec![batch; 100], ..FeedFrame::default() };
        let mut assembler = TxnAssembler::new(Some(1));
        assembler.discard_excess_old_values(&mut frame);
        assert_eq!(frame.batches.iter().flat_map(|it| &it.writes[0].old_values).count(), 8);
        assert!(assembler.incomplete_commits.contains(&COMMIT_TS));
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
                assert!(event.count_bytes() >= part.count_bytes());
                joined.mutations.extend_from_slice(&part.mutations);
                joined.old_values.extend_from_slice(&part.old_values);
            }
            assert_eq!(joined, build_complete_write());
        }
    }
}
