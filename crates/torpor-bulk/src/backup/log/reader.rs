//! Reads a change log: its end, and the transactions of all its shards in commit order.

use std::collections::VecDeque;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tokio_util::task::AbortOnDropHandle;
use torpor_client::{CommittedWrite, HistoryPosition, Timestamp};

use super::segment::Segment;
use super::{ChangeLog, SegmentLink};
use crate::backup::catalog::Catalog;
use crate::backup::changes::ChangeBatch;
use crate::backup::records::decode_txns;
use crate::backup::snapshots::read_pruned_ts;
use crate::backup::storage::Storage;

/// Of all shards together. Most segments are small, so their round trips limit the rate.
const PARALLEL_SEGMENTS: usize = 16;

struct ShardReader {
    batches: BoxStream<'static, Result<ChangeBatch>>,
    txns: VecDeque<CommittedWrite>,
    covered_ts: Timestamp,
}

impl ChangeLog {
    /// Returns the end of each shard.
    pub(super) async fn read_ends(self, storage: &Storage) -> Result<Vec<HistoryPosition>> {
        let shard_indexes = 0..self.shard_count;
        let ends = try_join_all(shard_indexes.map(async |shard_index| {
            let head = Segment::read(storage, &self.get_head_name(shard_index)).await?;
            self.follow_segments(storage, shard_index, head).await
        }))
        .await?;
        // After the segments, since a prune writes its mark before it deletes any.
        let pruned_ts = read_pruned_ts(storage).await?;
        if pruned_ts <= self.start_ts {
            return Ok(ends);
        }
        let correct_end = |(index, end)| self.correct_pruned_end(storage, index, end, pruned_ts);
        try_join_all((0..).zip(ends).map(correct_end)).await
    }

    /// Returns the end of the chain that continues `segment`.
    async fn follow_segments(
        self,
        storage: &Storage,
        shard_index: u32,
        segment: Segment,
    ) -> Result<HistoryPosition> {
        let mut end = segment.end;
        while let Some(next) =
            Segment::find(storage, &self.get_segment_name(shard_index, end.timestamp)).await?
        {
            end = next.end;
        }
        Ok(end)
    }

    /// A late writer can move the head to a pruned segment, or create such a segment again with another end.
    /// No segment continues that `end`, so the search restarts at a segment that the prune has kept.
    async fn correct_pruned_end(
        self,
        storage: &Storage,
        shard_index: u32,
        end: HistoryPosition,
        pruned_ts: Timestamp,
    ) -> Result<HistoryPosition> {
        if let Some(bucket) = storage.get_bucket().filter(|_| end.timestamp >= pruned_ts) {
            // A complete listing takes one request for every 1,000 segments.
            let directory = self.get_shard_directory(shard_index);
            let name = self.get_segment_name(shard_index, end.timestamp);
            let names = bucket.list_names_after(&directory, &name).await?;
            if !names.iter().any(|name| name.parse().is_ok_and(|it| Timestamp(it) > end.timestamp))
            {
                return Ok(end);
            }
        }
        let starts = self.list_segment_files(storage, shard_index).await?.map(|file| file.0);
        let max_start_ts = end.timestamp.max(pruned_ts);
        let start_ts = starts.filter(|it| *it <= max_start_ts).max().unwrap_or(self.start_ts);
        let name = self.get_segment_name(shard_index, start_ts);
        let segment = Segment::read(storage, &name).await?;
        let chain_end = self.follow_segments(storage, shard_index, segment).await?;
        // A head beyond the chain's end shows a missing segment, at which a reader must fail.
        let end = if chain_end.timestamp >= end.timestamp { chain_end } else { end };
        let missing_name = self.get_segment_name(shard_index, end.timestamp);
        (end.timestamp >= pruned_ts)
            .then_some(end)
            .with_context(|| format!("it is missing below the first snapshot at {pruned_ts}"))
            .with_context(|| storage.describe_damage(&missing_name))
    }

    pub async fn read_oldest_head_ts(self, storage: &Storage) -> Result<Timestamp> {
        let read_head =
            async |shard_index| Segment::read(storage, &self.get_head_name(shard_index)).await;
        let heads = try_join_all((0..self.shard_count).map(read_head)).await?;
        Ok(heads.iter().map(|head| head.end.timestamp).min().unwrap_or_default())
    }

    /// Returns the position up to which every shard is complete.
    pub async fn read_end(self, storage: &Storage) -> Result<HistoryPosition> {
        let ends = self.read_ends(storage).await?.into_iter();
        ends.min_by_key(|end| end.timestamp).context("the change log has no shard")
    }

    /// Returns the catalog of the segment that holds `timestamp`, which is above `first_ts`, from where the log is kept. If the log was behind, and
    /// the cluster had not recorded the changes since, that is merged with the last one that was read before `timestamp`, or else with `start_catalog`.
    pub async fn read_catalog(
        self,
        storage: &Storage,
        first_ts: Timestamp,
        timestamp: Timestamp,
        start_catalog: Option<&Catalog>,
    ) -> Result<Option<Catalog>> {
        let read_catalog = async |start_ts| {
            let Segment { mut catalog, end, .. } =
                Segment::read(storage, &self.get_segment_name(0, start_ts)).await?;
            // Release 0.3.0 has not dated its catalogs, but has requested the bound just after each.
            if let Some(catalog) = catalog.as_mut().filter(|it| it.read_ts == Timestamp::ZERO) {
                catalog.read_ts = end.bound_ts;
            }
            anyhow::Ok(catalog)
        };
        let links = self.list_shard_links(storage, 0, first_ts, timestamp).await?;
        let starts = Vec::from_iter(links.iter().map(|link| link.from_ts));
        let (mut low, mut high) = (0, starts.len() - 1);
        let Some(mut catalog) = read_catalog(starts[high]).await? else { return Ok(None) };
        if catalog.is_read_long_after(timestamp)
            && catalog.complete_ts.is_none_or(|complete_ts| timestamp < complete_ts)
        {
            catalog.is_uncertain = true;
            let mut earlier = start_catalog.cloned();
            while low < high {
                let middle = low.midpoint(high);
                match read_catalog(starts[middle]).await?.filter(|it| it.read_ts <= timestamp) {
                    None => high = middle,
                    candidate => (earlier, low) = (candidate, middle + 1),
                }
            }
            earlier.into_iter().for_each(|earlier| catalog.merge_earlier(earlier, timestamp));
        }
        Ok(Some(catalog))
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
            let links = self.list_shard_links(&storage, shard_index, from_ts, to_ts).await?;
            let batches = self.read_segments(storage.clone(), links);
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

    /// Yields the start and the size of each segment, in order.
    pub(super) async fn list_segment_files(
        self,
        storage: &Storage,
        shard_index: u32,
    ) -> Result<impl Iterator<Item = (Timestamp, u64)> + use<>> {
        let files = storage.list_files(&self.get_shard_directory(shard_index)).await?.into_iter();
        Ok(files.filter_map(|(name, size)| Some((Timestamp(name.parse().ok()?), size))))
    }

    fn read_segments(
        self,
        storage: Storage,
        links: Vec<SegmentLink>,
    ) -> BoxStream<'static, Result<ChangeBatch>> {
        let spawn_read = move |link: SegmentLink| {
            let storage = storage.clone();
            AbortOnDropHandle::new(tokio::spawn(async move {
                let Segment { name, end, frame, .. } = link.read_segment(&storage).await?;
                let txns = decode_txns(frame).with_context(|| storage.describe_damage(&name))?;
                Ok(ChangeBatch { txns, covered_ts: end.timestamp })
            }))
        };
        let parallel_count = (PARALLEL_SEGMENTS / self.shard_count as usize).max(2);
        let reads = stream::iter(links).map(spawn_read);
        reads.buffered(parallel_count).map(|result| result?).boxed()
    }
}

#[cfg(test)]
mod tests {
    use torpor_client::Mutation;

    use super::*;
    use crate::backup::catalog::SavedFeed;
    use crate::backup::records::RecordEncoder;
    use crate::backup::snapshots::format_mark_name;

    /// A shard has a transaction at each timestamp with its remainder.
    async fn write_shard(storage: &Storage, log: ChangeLog, shard_index: u32, bounds: &[u64]) {
        std::fs::create_dir_all(format!("{storage}/{}", log.get_shard_directory(shard_index)))
            .unwrap();
        for pair in bounds.windows(2) {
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
            let segment =
                Segment { name, end, catalog: None, frame: encoder.finish_frame().unwrap() };
            for file in [segment, Segment::create_head(log.get_head_name(shard_index), end)] {
                storage.write_file(&file.name, file.encode_file().unwrap()).await.unwrap();
            }
        }
    }

    #[tokio::test]
    async fn late_writer_does_not_truncate_a_pruned_log() {
        // The prune at 25 has kept the segments from 24 on. Each late writer started at 13.
        for (late_end_ts, creates_segment) in [(18, false), (20, true), (27, true)] {
            let directory = tempfile::tempdir().unwrap();
            let storage = Storage::open(directory.path(), None).unwrap();
            let log = ChangeLog::new(Timestamp(10), 1);
            let remove_segment = |from_ts| {
                let name = log.get_segment_name(0, Timestamp(from_ts));
                std::fs::remove_file(directory.path().join(name)).unwrap();
            };
            write_shard(&storage, log, 0, &[24, 30, 36]).await;
            storage.write_durable_file(&format_mark_name(Timestamp(25))).await.unwrap();
            write_shard(&storage, log, 0, &[13, late_end_ts]).await;
            if !creates_segment {
                remove_segment(13);
            }
            assert_eq!(log.read_end(&storage).await.unwrap().timestamp, Timestamp(36));
            remove_segment(24);
            assert!(late_end_ts > 25 || log.read_end(&storage).await.is_err());
        }
    }

    #[tokio::test]
    async fn missing_last_segment_of_a_pruned_log_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let storage = Storage::open(directory.path(), None).unwrap();
        let log = ChangeLog::new(Timestamp(10), 1);
        write_shard(&storage, log, 0, &[24, 30, 36]).await;
        storage.write_durable_file(&format_mark_name(Timestamp(25))).await.unwrap();
        let name = log.get_segment_name(0, Timestamp(30));
        std::fs::remove_file(directory.path().join(&name)).unwrap();
        let end_ts = log.read_end(&storage).await.unwrap().timestamp;
        assert_eq!(end_ts, Timestamp(36));
        let batches = log.read_changes(storage.clone(), Timestamp(25), end_ts).await.unwrap();
        let error = batches.try_collect::<Vec<_>>().await.err().unwrap();
        assert!(error.to_string().ends_with(&name), "{error:#}");
    }

    #[tokio::test]
    async fn late_catalog_keeps_earlier_feeds_and_is_uncertain_unless_it_has_every_change() {
        let directory = tempfile::tempdir().unwrap();
        let storage = Storage::open(directory.path(), None).unwrap();
        let log = ChangeLog::new(Timestamp(10), 1);
        std::fs::create_dir_all(directory.path().join(log.get_shard_directory(0))).unwrap();
        let (name, created_ts, definition) = ("billing".into(), Timestamp(5), Default::default());
        let feeds = vec![SavedFeed {
            first_created_ts: None,
            name,
            created_ts,
            definition,
            positions: Vec::new(),
            totals: Default::default(),
        }];
        let start_catalog = Catalog { feeds, ..Catalog::default() };
        for (complete_ts, expected) in
            [(None, (true, 1)), (Some(21), (true, 1)), (Some(20), (false, 0))]
        {
            let (read_ts, complete_ts) = (Timestamp::MAX, complete_ts.map(Timestamp));
            let end = HistoryPosition { timestamp: Timestamp(30), ..HistoryPosition::default() };
            let catalog = Some(Catalog { read_ts, complete_ts, ..Catalog::default() });
            let segment = Segment {
                catalog,
                ..Segment::create_head(log.get_segment_name(0, log.start_ts), end)
            };
            storage.write_file(&segment.name, segment.encode_file().unwrap()).await.unwrap();
            let catalog =
                log.read_catalog(&storage, log.start_ts, Timestamp(20), Some(&start_catalog)).await;
            let catalog = catalog.unwrap().unwrap();
            assert_eq!((catalog.is_uncertain, catalog.feeds.len()), expected);
        }
    }

    #[tokio::test]
    async fn shards_are_merged_in_commit_order_and_any_missing_segment_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let storage = Storage::open(directory.path(), None).unwrap();
        let log = ChangeLog::new(Timestamp(10), 2);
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
                let error = read_timestamps(10, 27).await.unwrap_err();
                assert!(error.to_string().ends_with(&name));
                assert!(format!("{error:#}").contains(&format!("--until {from_ts}`")), "{error:#}");
                assert!(*from_ts == 10 || read_timestamps(10, *from_ts).await.is_ok());
                assert!(
                    { log }.check_segments(&storage, log.start_ts, Timestamp(27)).await.is_err()
                );
                write_shard(&storage, log, shard_index, bounds).await;
            }
        }
    }
}
