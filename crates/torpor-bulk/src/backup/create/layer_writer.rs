//! Writes the chunks of one layer concurrently, and lists them in order.

use std::collections::VecDeque;
use std::time::Instant;

use anyhow::Result;
use futures::TryStreamExt;
use tokio::task::JoinHandle;
use torpor_admin::AdminClient;
use torpor_client::{FeedEvent, FeedOptions, FeedStart, KeyRange, Timestamp};
use torpor_proto::keys::subtract_ranges;

use super::Backup;
use super::chunk_writer::ChunkWriter;
use crate::Progress;
use crate::backup::chunk::{Chunk, ChunkName, check_chunk_sizes};
use crate::backup::manifest::{Cursor, Layer};
use crate::backup::read_feed_events;
use crate::backup::records::RecordEncoder;
use crate::backup::store_pool::StorePool;
use crate::snapshot::SnapshotReader;

const MAX_PARALLEL_FILE_WRITES: usize = 3;
/// A chunk of changes ends after this size, before compression.
const CHANGE_CHUNK_BYTES: usize = 32 << 20;
/// Saving the manifest takes at most about one part in this many of the elapsed time.
const SAVE_INTERVAL_FACTOR: u32 = 10;

pub(super) struct LayerWriter<'a> {
    backup: &'a mut Backup,
    layer_index: usize,
    /// Each with the layer's cursor after that chunk.
    file_writes: VecDeque<(JoinHandle<Result<Chunk>>, Cursor)>,
    next_number: u64,
    next_save_time: Instant,
}

impl<'a> LayerWriter<'a> {
    pub fn new(backup: &'a mut Backup, layer_index: usize) -> Self {
        // This overwrites the files that an interrupted call wrote but did not list.
        let next_number = backup.manifest.list_chunks().count() as u64;
        Self {
            backup,
            layer_index,
            file_writes: VecDeque::new(),
            next_number,
            next_save_time: Instant::now(),
        }
    }

    /// Marks the layer as complete, or after an error saves its progress.
    pub async fn write_layer(mut self, progress: &Progress) -> Result<()> {
        let mut result = match self.get_layer().cursor.clone().expect("the layer is incomplete") {
            Cursor::Key(start) => {
                self.copy_snapshot(vec![KeyRange::new(start, "")], progress).await
            }
            Cursor::Ranges(ranges) => self.copy_snapshot(ranges, progress).await,
            Cursor::Timestamp(start_ts) => self.copy_changes(start_ts, progress).await,
        };
        while !self.file_writes.is_empty() {
            result = result.and(self.list_next_chunk().await);
        }
        if result.is_ok() {
            result = self.check_layer().await;
        }
        if result.is_ok() {
            // The sort is stable, and only the chunks of format 1, which come first, or of changes have no key.
            self.get_layer().chunks.sort_by(|left, right| left.first_key.cmp(&right.first_key));
            self.get_layer().cursor = None;
            return self.save_manifest().await;
        }
        if !self.get_layer().chunks.is_empty() {
            _ = self.save_progress().await;
        }
        result
    }

    async fn check_layer(&mut self) -> Result<()> {
        let Backup { client, storage, manifest, .. } = self.backup;
        // A store may have written to another endpoint.
        check_chunk_sizes(storage, &manifest.layers[self.layer_index].chunks).await?;
        // A rollback or a recovery during the copy would have mixed two histories.
        manifest.get_last_layer_mut().extend_history(client).await?;
        let (router, timestamp) =
            (client.get_router(), manifest.layers[self.layer_index].timestamp);
        Ok(AdminClient::new(router)
            .check_snapshot(KeyRange::default(), timestamp, timestamp, client.get_timeout())
            .await?)
    }

    async fn copy_snapshot(
        &mut self,
        mut ranges: Vec<KeyRange>,
        progress: &Progress,
    ) -> Result<()> {
        progress.start_stage("Backing up", None);
        self.save_manifest().await?;
        let (client, read_ts) = (self.backup.client.clone(), self.get_layer().timestamp);
        let Some(pool) = StorePool::connect(&client, &self.backup.storage).await? else {
            for range in ranges.clone() {
                let mut reader =
                    SnapshotReader::scan(&client, range, read_ts, RecordEncoder::new, progress);
                while let Some(mut segment) = reader.read_segment().await? {
                    segment.contents.set_start_key(&segment.range.start);
                    ranges = subtract_ranges(&ranges, &[segment.range]);
                    self.add_records(segment.contents, Cursor::Ranges(ranges.clone())).await?;
                }
            }
            return Ok(());
        };
        let (storage, progress) = (self.backup.storage.clone(), progress.clone());
        let writer = ChunkWriter {
            client,
            storage,
            pool: Some(pool),
            read_ts,
            has_generation: false,
            progress,
        };
        let mut segments = writer.write_ranges(ranges.clone()).await?;
        while let Some(segment) = segments.try_next().await? {
            ranges = subtract_ranges(&ranges, &[segment.range]);
            if let Some(chunk) = segment.contents {
                self.list_chunk(chunk, Cursor::Ranges(ranges.clone()));
                self.save_progress_if_due().await?;
            }
        }
        Ok(())
    }

    /// Copies the transactions above `start_ts`.
    async fn copy_changes(&mut self, start_ts: Timestamp, progress: &Progress) -> Result<()> {
        progress.start_stage("Backing up changes", None);
        let (client, end_ts) = (self.backup.client.clone(), self.get_layer().timestamp);
        let options = FeedOptions {
            start: FeedStart::After(start_ts),
            uses_reserved_capacity: true,
            ..FeedOptions::default()
        };
        let (mut feed, mut encoder) = (client.subscribe(options).await?, RecordEncoder::new()?);
        loop {
            for event in read_feed_events(&client, &mut feed).await? {
                match event {
                    FeedEvent::Txn(txn) if txn.commit_ts <= end_ts => {
                        let byte_count =
                            txn.mutations.iter().map(|change| change.count_bytes() as u64);
                        progress.add_rows(txn.mutations.len() as u64, byte_count.sum());
                        encoder.add_txn(&txn)?;
                        if encoder.record_bytes >= CHANGE_CHUNK_BYTES {
                            let records = std::mem::replace(&mut encoder, RecordEncoder::new()?);
                            // Each transaction has its own commit timestamp, so this is a valid start.
                            self.add_records(records, Cursor::Timestamp(txn.commit_ts)).await?;
                        }
                    }
                    FeedEvent::Resolved(resolved_ts) if resolved_ts >= end_ts => {
                        return self.add_records(encoder, Cursor::Timestamp(end_ts)).await;
                    }
                    _ => {}
                }
            }
        }
    }

    async fn add_records(&mut self, encoder: RecordEncoder, cursor: Cursor) -> Result<()> {
        if encoder.row_count == 0 {
            return Ok(());
        }
        let storage = self.backup.storage.clone();
        // Only a directory's lock excludes a late writer of the same number.
        let name = match storage.get_bucket() {
            _ if self.backup.manifest.has_generations => {
                ChunkName::Generation(self.get_layer().timestamp)
            }
            Some(_) => ChunkName::Checksum,
            None => ChunkName::Number(self.next_number),
        };
        self.next_number += 1;
        let task = tokio::spawn(async move { Chunk::write(&storage, encoder, name).await });
        self.file_writes.push_back((task, cursor));
        while self.file_writes.len() >= MAX_PARALLEL_FILE_WRITES
            || self.file_writes.front().is_some_and(|(task, _)| task.is_finished())
        {
            self.list_next_chunk().await?;
            self.save_progress_if_due().await?;
        }
        Ok(())
    }

    /// Waits for the oldest file write, and lists its chunk.
    async fn list_next_chunk(&mut self) -> Result<()> {
        let (task, cursor) = self.file_writes.pop_front().expect("a file is being written");
        let result = task.await.unwrap_or_else(|error| Err(error.into()));
        if result.is_err() {
            // Listing a later chunk would leave a gap.
            futures::future::join_all(self.file_writes.drain(..).map(|(task, _)| task)).await;
        }
        result.map(|chunk| self.list_chunk(chunk, cursor))
    }

    fn list_chunk(&mut self, mut chunk: Chunk, cursor: Cursor) {
        if let Cursor::Timestamp(end_ts) = cursor {
            chunk.end_ts = Some(end_ts);
        }
        self.get_layer().chunks.push(chunk);
        self.get_layer().cursor = Some(cursor);
    }

    async fn save_progress_if_due(&mut self) -> Result<()> {
        if Instant::now() >= self.next_save_time {
            self.save_progress().await?;
        }
        Ok(())
    }

    /// Saves the listed chunks with a bound that follows their reads, so that no rolled-back cluster
    /// continues them.
    async fn save_progress(&mut self) -> Result<()> {
        let start_time = Instant::now();
        self.backup.manifest.get_last_layer_mut().extend_history(&self.backup.client).await?;
        self.save_manifest().await?;
        self.next_save_time = start_time + start_time.elapsed() * SAVE_INTERVAL_FACTOR;
        Ok(())
    }

    async fn save_manifest(&mut self) -> Result<()> {
        self.backup.file.save(&self.backup.manifest).await
    }

    fn get_layer(&mut self) -> &mut Layer {
        &mut self.backup.manifest.layers[self.layer_index]
    }
}
