//! The thread that writes a node's log, with group commit.

use torpor_log::{Log, MemoryDisk, SegmentId, Stream};
use torpor_witness::Witness;

use crate::digest::Digest;

const DISK_NEVER_FAILS: &str = "the simulated disk returns no errors";

pub(super) struct LogWriter {
    log: Log<MemoryDisk>,
    next_batch: Batch,
    /// Written, and not yet synced. A power loss can tear it.
    written_batch: Option<SyncedBatch>,
}

#[derive(Default)]
struct Batch {
    records: Vec<(Stream, Vec<u8>)>,
    sequences: Vec<(usize, u64)>,
    record_bytes: usize,
    starts_segment: bool,
    deletes_before: Option<SegmentId>,
}

pub(super) struct SyncedBatch {
    /// The writer index and the sequence number of each record that has them.
    pub sequences: Vec<(usize, u64)>,
    /// The batch is the first in this segment.
    pub new_segment: Option<SegmentId>,
    pub has_deleted_segments: bool,
}

impl LogWriter {
    pub fn new(log: Log<MemoryDisk>) -> Self {
        Self { log, next_batch: Batch::default(), written_batch: None }
    }

    pub fn append(&mut self, stream: Stream, record: Vec<u8>, sequence: Option<(usize, u64)>) {
        self.next_batch.record_bytes += record.len();
        self.next_batch.records.push((stream, record));
        self.next_batch.sequences.extend(sequence);
    }

    pub fn request_segment(&mut self) {
        self.next_batch.starts_segment = true;
    }

    pub fn request_deletion(&mut self, first_kept_segment: SegmentId) {
        self.next_batch.deletes_before = Some(first_kept_segment);
    }

    /// Requires [`Self::is_batch_ready`].
    pub fn write_batch(&mut self, witness: &mut Witness, mut digest: Option<&mut Digest>) {
        let batch = std::mem::take(&mut self.next_batch);
        if let Some(segment) = batch.deletes_before {
            self.log.delete_segments_before(segment).expect(DISK_NEVER_FAILS);
        }
        let new_segment =
            batch.starts_segment.then(|| self.log.start_segment().expect(DISK_NEVER_FAILS));
        let witness_records =
            [witness.take_stamp_record(), new_segment.map(|_| witness.create_snapshot())];
        let witness_records = witness_records.into_iter().flatten().map(|it| (Stream::Witness, it));
        for (stream, record) in batch.records.into_iter().chain(witness_records) {
            self.log.append(stream, &record);
            if let Some(digest) = &mut digest {
                digest.add_log_record(&record);
            }
        }
        self.log.write_batch().expect(DISK_NEVER_FAILS);
        self.written_batch = Some(SyncedBatch {
            sequences: batch.sequences,
            new_segment,
            has_deleted_segments: batch.deletes_before.is_some(),
        });
    }

    pub fn sync_batch(&mut self, witness: &mut Witness) -> SyncedBatch {
        witness.handle_log_synced(self.log.sync().expect(DISK_NEVER_FAILS));
        witness.handle_batch_synced();
        self.written_batch.take().expect("a batch has been written")
    }

    /// Returns whether there is a next batch, and the disk is free.
    pub fn is_batch_ready(&self) -> bool {
        let next = &self.next_batch;
        self.written_batch.is_none()
            && (!next.records.is_empty() || next.starts_segment || next.deletes_before.is_some())
    }

    pub fn is_idle(&self) -> bool {
        self.written_batch.is_none() && !self.is_batch_ready()
    }

    pub fn count_queued_bytes(&self) -> usize {
        self.next_batch.record_bytes
    }
}
