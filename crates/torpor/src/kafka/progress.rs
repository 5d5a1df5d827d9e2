//! What a topic states about the records of one shard of a feed, and whether a sink may continue from that.
//!
//! The first and the last record of each partition in a transaction carry it as a header. So no visible record
//! lacks a statement that covers it, neither in an aborted transaction nor after a compaction.

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use torpor_client::{Checkpoint, Timestamp};
use torpor_proto::ClusterId;
use torpor_proto::named_feed::RestoredFeed;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub feed: String,
    pub shard: u32,
    /// Counts the producers of all sinks.
    pub epoch: u64,
    /// Counts their transactions.
    pub sequence: u64,
    /// Of the sink that has written it.
    pub session: Timestamp,
    /// The highest one that a sink has reached. It names the cluster and the timeline.
    #[serde(with = "checkpoint_text")]
    pub checkpoint: Checkpoint,
    /// Keys are divided among this many partitions, also after the topic has got more.
    pub partition_count: u32,
    pub timestamps: RecordTimestamps,
    /// Above every timestamp that the topic has from the cluster of which this one is a restored backup.
    pub handover_ts: Timestamp,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordTimestamps {
    /// The highest one of any record.
    pub end_ts: Timestamp,
    /// The highest one of a row, a gap or a change other than an expiry, which a restored cluster repeats by itself.
    pub write_ts: Timestamp,
}

#[derive(Serialize, Deserialize)]
pub struct ProgressHeader {
    #[serde(flatten)]
    pub progress: Progress,
    /// The partition's earlier records end here. A header at a lower offset has reached a topic that was created again.
    pub min_offset: i64,
}

impl RecordTimestamps {
    pub fn from_write(timestamp: Timestamp) -> Self {
        Self { end_ts: timestamp, write_ts: timestamp }
    }

    pub fn from_end(end_ts: Timestamp) -> Self {
        Self { end_ts, write_ts: Timestamp::ZERO }
    }

    pub fn merge(&mut self, other: Self) {
        self.end_ts = self.end_ts.max(other.end_ts);
        self.write_ts = self.write_ts.max(other.write_ts);
    }

    /// Returns the `handover_ts` for a topic with these timestamps of the source of `restored`.
    pub fn compute_handover_ts(&self, restored: &RestoredFeed) -> Result<Timestamp> {
        ensure!(
            self.write_ts <= restored.restored_ts,
            "the topic has a change at {}, above the restored timestamp {}, so it has changes that this \
             cluster lacks",
            self.write_ts,
            restored.restored_ts
        );
        Ok(Timestamp(self.end_ts.0 + 1))
    }
}

impl Progress {
    pub fn get_cluster(&self) -> ClusterId {
        self.checkpoint.cluster
    }

    /// The latest progress has the highest one.
    pub fn get_version(&self) -> (u64, u64) {
        (self.epoch, self.sequence)
    }

    /// A seek can have moved the feed back, but the topic keeps the later records.
    pub fn add_checkpoint(&mut self, checkpoint: &Checkpoint) {
        self.timestamps.merge(RecordTimestamps::from_end(checkpoint.timestamp));
        if checkpoint.timestamp >= self.checkpoint.timestamp {
            self.checkpoint = checkpoint.clone();
        }
    }

    /// Fails if a feed that starts at `start_ts` would skip changes that the topic lacks.
    pub fn check_start(&self, start_ts: Timestamp) -> Result<()> {
        let topic_ts = self.checkpoint.timestamp;
        ensure!(
            start_ts <= topic_ts,
            "the feed starts at {start_ts}, but the topic has its changes only up to {topic_ts}; a seek or \
             another consumer has moved the feed, or it has been created again"
        );
        Ok(())
    }

    /// Returns the `handover_ts` with which a feed at `start_ts` continues this progress of another cluster.
    pub fn check_handover(
        &self,
        restored: Option<&RestoredFeed>,
        start_ts: Timestamp,
    ) -> Result<Timestamp> {
        let starts = restored
            .filter(|it| it.source_cluster == self.get_cluster())
            .and_then(|it| Some((it, *it.shard_starts.get(self.shard as usize)?)));
        let Some((restored, (source_start_ts, restored_start_ts))) = starts else {
            bail!(
                "a sink of cluster {} has written the topic, and this feed was not restored from that \
                 cluster, so the topic probably has changes that this cluster lacks",
                self.get_cluster()
            );
        };
        let handover_ts = self.timestamps.compute_handover_ts(restored)?;
        ensure!(
            self.checkpoint.timeline >= restored.source_restart_id
                || self.timestamps.end_ts <= source_start_ts,
            "the topic's checkpoint precedes a restart of every node of the old cluster, so it may be \
             from an abandoned history"
        );
        self.check_start(source_start_ts)?;
        ensure!(
            start_ts <= restored_start_ts,
            "a seek or another consumer has moved the restored feed from {restored_start_ts} to \
             {start_ts}, so the topic would lack changes"
        );
        Ok(handover_ts)
    }
}

mod checkpoint_text {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};
    use torpor_client::Checkpoint;

    pub fn serialize<S: Serializer>(it: &Checkpoint, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(it)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Checkpoint, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::timeline::TimelineId;

    use super::*;

    #[test]
    fn restored_feed_continues_only_a_topic_without_a_lost_or_a_missing_change() {
        // The backup is at 100, after a restart at 50. The feed had acknowledged 80, which is 280 here.
        let restored = RestoredFeed {
            source_cluster: ClusterId(1),
            source_restart_id: TimelineId(Timestamp(50)),
            restored_ts: Timestamp(100),
            shard_starts: vec![(Timestamp(80), Timestamp(280))],
            end_ts: Timestamp(300),
            source_created_ts: Timestamp(10),
            first_created_ts: Timestamp(10),
        };
        for (cluster, timeline, write_ts, end_ts, start_ts, expected) in [
            (1, 50, 100, 400, 280, Ok(401)),
            (1, 40, 70, 80, 280, Ok(81)),
            (2, 50, 90, 90, 280, Err("was not restored from")),
            (1, 50, 101, 400, 280, Err("above the restored timestamp")),
            (1, 40, 90, 90, 280, Err("abandoned history")),
            (1, 50, 70, 79, 280, Err("only up to 79")),
            (1, 50, 90, 90, 281, Err("has moved the restored feed")),
        ] {
            let (write_ts, end_ts) = (Timestamp(write_ts), Timestamp(end_ts));
            let timeline = TimelineId(Timestamp(timeline));
            let progress = Progress {
                feed: "billing".into(),
                shard: 0,
                epoch: 1,
                sequence: 1,
                session: Timestamp(60),
                checkpoint: Checkpoint { timeline, ..Checkpoint::new(ClusterId(cluster), end_ts) },
                partition_count: 1,
                timestamps: RecordTimestamps { end_ts, write_ts },
                handover_ts: Timestamp::ZERO,
            };
            match (progress.check_handover(Some(&restored), Timestamp(start_ts)), expected) {
                (Ok(actual), Ok(expected)) => assert_eq!(actual.0, expected),
                (Err(error), Err(text)) => assert!(error.to_string().contains(text), "{error}"),
                (actual, _) => panic!("{actual:?} instead of {expected:?}"),
            }
        }
    }
}
