//! Continues a restored named feed from a checkpoint of the cluster that was backed up.

use std::time::Duration;

use torpor_proto::feed::{FeedFilter, SubscriptionOwner};
use torpor_proto::keys::subtract_ranges;
use torpor_proto::named_feed::{
    ConsumerId, FeedDefinition, FeedPurpose, RESTORE_MARKER_KEY, RestoredFeed, get_original_ts,
};
use torpor_proto::timeline::HistoryPosition;
use torpor_proto::{Error, KeyRange, Timestamp};
use torpor_routing::{Network, run_until};

use super::change_digest::hash_selection;
use super::options::{Subscription, normalize_ranges};
use super::{ChangeDigest, Checkpoint, Feed, FeedEvent, FeedStart};
use crate::FeedClient;

/// Returns the keys that the consumers of a named feed receive.
pub(crate) fn list_consumed_ranges(definition: &FeedDefinition) -> Result<Vec<KeyRange>, Error> {
    let ranges = normalize_ranges(definition.ranges.clone())?;
    Ok(match definition.purpose {
        Some(FeedPurpose::Restored(_)) => {
            subtract_ranges(&ranges, &[KeyRange::from_key(RESTORE_MARKER_KEY)])
        }
        _ => ranges,
    })
}

impl Checkpoint {
    /// Makes a seek of the restored feed to this checkpoint store the total that the shard had in the source.
    pub fn set_stored_total(
        &mut self,
        definition: &FeedDefinition,
        shard_index: u32,
        total_hash: u32,
    ) -> Result<(), Error> {
        let shard = definition.get_shard(shard_index);
        let filter = FeedFilter { shard, ..FeedFilter::default() };
        let selection_hash = hash_selection(&list_consumed_ranges(definition)?, &filter);
        let digest = ChangeDigest::new(self.timestamp, Timestamp::ZERO, selection_hash);
        self.digest = Some(ChangeDigest { total_hash: Some(total_hash), ..digest });
        // The checkpoint of the feed's own consumer gets no offset.
        self.consumer = Some(ConsumerId { shard, session: Timestamp::ZERO });
        Ok(())
    }

    /// Is [`Self::matches_ranges`] for the source of a restored feed, which can have been a restored one too.
    pub(crate) fn matches_source_ranges(
        &self,
        definition: &FeedDefinition,
        filter: &FeedFilter,
    ) -> Result<bool, Error> {
        Ok(self.matches_ranges(&normalize_ranges(definition.ranges.clone())?, filter)
            || self.matches_ranges(&list_consumed_ranges(definition)?, filter))
    }
}

/// Returns the timestamp of this cluster from which the position of `checkpoint` is searched.
fn find_search_start(
    restored: &RestoredFeed,
    checkpoint: &Checkpoint,
    definition: &FeedDefinition,
    shard_index: u32,
) -> Result<Timestamp, Error> {
    let has_same_keys = checkpoint.matches_source_ranges(definition, &FeedFilter::default())?;
    let (timestamp, restored_ts) = (checkpoint.timestamp, restored.restored_ts);
    let starts = restored.shard_starts.get(shard_index as usize);
    let &(acknowledged_ts, start_ts) = starts
        .ok_or_else(|| Error::InvalidArgument(format!("the feed has no shard {shard_index}")))?;
    let cause = if timestamp > restored_ts {
        format!(
            "is above the restored timestamp {restored_ts}, so its consumer has changes that this cluster lacks"
        )
    } else if timestamp < acknowledged_ts {
        format!("is below the acknowledged timestamp {acknowledged_ts} in the restored backup")
    } else if timestamp > acknowledged_ts && !has_same_keys {
        "is from a feed with other keys, so this one would skip changes".into()
    } else if timestamp > acknowledged_ts && checkpoint.timeline < restored.source_restart_id {
        "precedes a restart of every node of the old cluster, so it may be from an abandoned history".into()
    } else {
        return checkpoint.check_has_one_timestamp().map(|()| start_ts);
    };
    Err(Error::InvalidArgument(format!(
        "the checkpoint, at {timestamp}, {cause}; rebuild the consumer's data from a new feed"
    )))
}

impl<N: Network> FeedClient<'_, N> {
    /// Replaces a checkpoint of the cluster from which the feed `name` was restored. `timeout` limits each step.
    pub(crate) async fn translate_start(
        self,
        name: &str,
        shard_index: Option<u32>,
        readable_ranges: Option<Vec<KeyRange>>,
        start: &mut FeedStart,
        timeout: Duration,
    ) -> Result<(), Error> {
        let cluster = self.router.get_topology().cluster;
        let checkpoint = match start {
            FeedStart::Checkpoint(checkpoint) if checkpoint.cluster != cluster => checkpoint,
            _ => return Ok(()),
        };
        let shard_index = shard_index.or(checkpoint.consumer.map(|it| it.shard.index)).unwrap_or(0);
        let deadline = self.router.compute_deadline(timeout);
        let (definition, _) =
            self.fetch_shard(name, shard_index, readable_ranges, deadline).await?;
        let restored = match &definition.purpose {
            Some(FeedPurpose::Restored(it)) if it.source_cluster == checkpoint.cluster => it,
            _ => return Ok(()),
        };
        let ranges = list_consumed_ranges(&definition)?;
        let mut timestamp = find_search_start(restored, checkpoint, &definition, shard_index)?;
        let status = self.router.check_history(HistoryPosition::default(), timeout).await?;
        let timeline = status.timeline;
        let owner = Some(SubscriptionOwner::from_feed_name(name));
        let subscription =
            Subscription::new(ranges, FeedFilter::default(), timestamp, status, owner);
        let mut feed = Feed::new(self.router.clone(), subscription);
        'search: loop {
            let events = run_until(
                self.router.get_network(),
                self.router.compute_deadline(timeout),
                feed.read_events(),
            );
            let stall =
                || Error::Unavailable("a region of the restored feed does not answer".into());
            for event in events.await.ok_or_else(stall)?? {
                match event {
                    FeedEvent::Txn(txn)
                        if txn.commit_ts <= restored.end_ts
                            && get_original_ts(txn.header.id) <= checkpoint.timestamp =>
                    {
                        timestamp = txn.commit_ts;
                    }
                    FeedEvent::Resolved(resolved_ts) if resolved_ts < restored.end_ts => {}
                    _ => break 'search,
                }
            }
        }
        let (scan_key, consumer) = (checkpoint.scan_key.take(), checkpoint.consumer);
        *checkpoint =
            Checkpoint { timeline, scan_key, consumer, ..Checkpoint::new(cluster, timestamp) };
        Ok(())
    }
}
