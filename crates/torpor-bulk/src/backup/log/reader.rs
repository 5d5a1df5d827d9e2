//! Reads a change log: its end, and the transactions of all its shards in commit order.

use std::collections::VecDeque;

use anyhow::{Context, Result, anyhow};
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tokio_util::task::AbortOnDropHandle;
use torpor_client::{CommittedWrite, HistoryPosition, Timestamp};

use super::ChangeLog;
use super::segment::Segment;
use crate::backup::catalog::Catalog;
use crate::backup::changes::ChangeBatch;
use crate::backup::records::decode_txns;
use crate::backup::storage::Storage;

/// Of all shards together. Most segments are small, so their round trips limit the rate.
const PARALLEL_SEGMENTS: usize = 16;

struct ShardReader {
    batches: BoxStream<'static, Result<ChangeBatch>>,
    txns: VecDeque<CommittedWrite>,
    covered_ts: Timestamp,
}

impl ChangeLog {
    /// Returns the head, or the last segment behind it.
    pub(super) async fn read_last_segment(
        self,
        storage: &Storage,
        shard_index: u32,
    ) -> Result<Segment> {
        let mut last = Segment::read(storage, &self.get_head_name(shard_index)).await?;
        while let Some(next) =
            Segment::find(storage, &self.get_segment_name(shard_index, last.end.timestamp)).await?
        {
            last = next;
        }
        Ok(last)
    }

    /// Fails if a segment is missing. It lists them and does not read them.
    pub async fn check_segments(self, storage: &Storage) -> Result<()> {
        for shard_index in 0..self.shard_count {
            let last = self.read_last_segment(storage, shard_index).await?;
            let starts = self.list_starts(storage, shard_index).await?;
            let count = starts.iter().filter(|it| **it < last.end.timestamp).count();
            if count < last.segment_count {
                let error = anyhow!("it has {count} of its {} segments", last.segment_count);
                return Err(
                    error.context(storage.describe_damage(&self.get_shard_directory(shard_index)))
                );
            }
        }
        Ok(())
    }

    /// Returns the end of each shard.
    pub(super) async fn read_ends(self, storage: &Storage) -> Result<Vec<HistoryPosition>> {
        let read_end =
            async |shard_index| Ok(self.read_last_segment(storage, shard_index).await?.end);
        try_join_all((0..self.shard_count).map(read_end)).await
    }

    /// Returns the position up to which every shard is complete.
    pub async fn read_end(self, storage: &Storage) -> Result<HistoryPosition> {
        let ends = self.read_ends(storage).await?.into_iter();
        ends.min_by_key(|end| end.timestamp).context("the change log has no shard")
    }

    /// Returns the first catalog that was read after `timestamp`, which is above the start.
    pub async fn read_catalog(
        self,
        storage: &Storage,
        timestamp: Timestamp,
    ) -> Result<Option<Catalog>> {
        let starts = self.list_segments(storage, 0, timestamp.previous(), timestamp).await?;
        Ok(Segment::read(storage, &self.get_segment_name(0, starts[0])).await?.catalog)
    }

    /// Yields at least the transactions in `(from_ts, to_ts]`. Fails at a missing segment.
    pub async fn read_changes(
        self,
        storage: Storage,
        from_ts: Timestamp,
        to_ts: Timestamp,
    ) -> Result<BoxStream<'static, Result<ChangeBatch>>> {
        let mut shards = Vec::new();
        for shard_index in 0..self.shard_count {
            let starts = self.list_segments(&storage, shard_index, from_ts, to_ts).await?;
            let batches = self.read_segments(storage.clone(), shard_index, starts, to_ts);
            shards.push(ShardReader { batches, txns: VecDeque::new(), covered_ts: from_ts });
        }
        let batches = stream::try_unfold(shards, |mut shards| async move {
            let slowest =
                shards.iter_mut().min_by_key(|it| it.covered_ts).expect("there is a shard");
            let Some(batch) = slowest.batches.try_next().await? else { return Ok(None) };
            slowest.txns.extend(batch.txns);
            slowest.covered_ts = batch.covered_ts;
            let covered_ts = shards.iter().map(|shard| shard.covered_ts).min().unwrap_or_default();
            let mut txns = Vec::new();
            for shard in &mut shards {
                txns.extend(
                    shard.txns.drain(..shard.txns.partition_point(|it| it.commit_ts <= covered_ts)),
                );
            }
            txns.sort_by_key(|txn| txn.commit_ts);
            Ok(Some((ChangeBatch { txns, covered_ts }, shards)))
        });
        Ok(batches.boxed())
    }

    async fn list_starts(self, storage: &Storage, shard_index: u32) -> Result<Vec<Timestamp>> {
        let names = storage.list_files(&self.get_shard_directory(shard_index)).await?.into_keys();
        Ok(names.filter_map(|name| name.parse().ok()).map(Timestamp).collect())
    }

    /// Returns the starts of the segments that should cover `(from_ts, to_ts]`, at least one.
    async fn list_segments(
        self,
        storage: &Storage,
        shard_index: u32,
        from_ts: Timestamp,
        to_ts: Timestamp,
    ) -> Result<Vec<Timestamp>> {
        let mut starts = self.list_starts(storage, shard_index).await?;
        starts.retain(|it| self.start_ts < *it && *it < to_ts);
        starts.insert(0, self.start_ts);
        Ok(starts.split_off(starts.partition_point(|it| *it <= from_ts).saturating_sub(1)))
    }

    fn read_segments(
        self,
        storage: Storage,
        shard_index: u32,
        starts: Vec<Timestamp>,
        to_ts: Timestamp,
    ) -> BoxStream<'static, Result<ChangeBatch>> {
        let min_ends = Vec::from_iter(starts.iter().skip(1).copied().chain([to_ts]));
        let spawn_read = move |(from_ts, min_end_ts): (Timestamp, Timestamp)| {
            let storage = storage.clone();
            AbortOnDropHandle::new(tokio::spawn(async move {
                let name = self.get_segment_name(shard_index, from_ts);
                let Segment { end, frame, .. } = Segment::read(&storage, &name).await?;
                if end.timestamp < min_end_ts {
                    let next_name = self.get_segment_name(shard_index, end.timestamp);
                    return Err(
                        anyhow!("it is missing").context(storage.describe_damage(&next_name))
                    );
                }
                let txns = decode_txns(&frame).with_context(|| storage.describe_damage(&name))?;
                Ok(ChangeBatch { txns, covered_ts: end.timestamp })
            }))
        };
        let parallel_count = (PARALLEL_SEGMENTS / self.shard_count as usize).max(2);
        let reads = stream::iter(starts.into_iter().zip(min_ends)).map(spawn_read);
        reads.buffered(parallel_count).map(|result| result?).boxed()
    }
}

#[cfg(test)]
mod tests {
    use torpor_client::Mutation;

    use super::*;
    use crate::backup::records::RecordEncoder;

    /// A shard has a transaction at each timestamp with its remainder.
    async fn write_shard(storage: &Storage, log: ChangeLog, shard_index: u32, bounds: &[u64]) {
        std::fs::create_dir_all(format!("{storage}/{}", log.get_shard_directory(shard_index)))
            .unwrap();
        for (segment_count, pair) in (1..).zip(bounds.windows(2)) {
            let mut encoder = RecordEncoder::new().unwrap();
            for timestamp in (pair[0] + 1..=pair[1]).filter(|it| it % 2 == u64::from(shard_index)) {
                let changes = vec![Mutation::Delete { key: "a".into() }];
                encoder
                    .add_txn(&CommittedWrite::new(
                        Timestamp(timestamp),
                        Default::default(),
                        changes,
                    ))
                    .unwrap();
            }
            let end =
                HistoryPosition { timestamp: Timestamp(pair[1]), ..HistoryPosition::default() };
            let name = log.get_segment_name(shard_index, Timestamp(pair[0]));
            let segment = Segment {
                name,
                end,
                segment_count,
                catalog: None,
                frame: encoder.finish_frame().unwrap(),
            };
            let head = Segment::create_head(log.get_head_name(shard_index), end, segment_count);
            for file in [segment, head] {
                storage.write_file(&file.name, file.encode_file().unwrap()).await.unwrap();
            }
        }
    }

    #[tokio::test]
    async fn shards_are_merged_in_commit_order_and_any_missing_segment_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let storage = Storage::open(directory.path()).unwrap();
        let log = ChangeLog { start_ts: Timestamp(10), shard_count: 2 };
        let shards = [[10, 13, 24, 30], [10, 19, 20, 27]];
        for (shard_index, bounds) in (0..).zip(&shards) {
            write_shard(&storage, log, shard_index, bounds).await;
        }
        let read_timestamps = async |from_ts, to_ts| {
            let batches = log.read_changes(storage.clone(), Timestamp(from_ts), Timestamp(to_ts));
            let batches: Vec<_> = batches.await?.try_collect().await?;
            let timestamps = batches.iter().flat_map(|it| &it.txns).map(|it| it.commit_ts.0);
            anyhow::Ok(Vec::from_iter(timestamps.filter(|it| (from_ts + 1..=to_ts).contains(it))))
        };
        for (from_ts, to_ts) in
            (10..27).flat_map(|from_ts| (from_ts + 1..=27).map(move |it| (from_ts, it)))
        {
            assert_eq!(
                read_timestamps(from_ts, to_ts).await.unwrap(),
                Vec::from_iter(from_ts + 1..=to_ts)
            );
        }
        for (shard_index, bounds) in (0..).zip(&shards) {
            for from_ts in &bounds[..3] {
                let name = log.get_segment_name(shard_index, Timestamp(*from_ts));
                std::fs::remove_file(directory.path().join(&name)).unwrap();
                assert_eq!(log.read_end(&storage).await.unwrap().timestamp, Timestamp(27));
                assert!(read_timestamps(10, 27).await.unwrap_err().to_string().ends_with(&name));
                assert!(log.check_segments(&storage).await.is_err(), "without {name}");
                write_shard(&storage, log, shard_index, bounds).await;
                log.check_segments(&storage).await.unwrap();
            }
        }
    }
}
