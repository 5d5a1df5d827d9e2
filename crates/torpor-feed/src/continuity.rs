//! Refuses a checkpoint from which the consumer of a named feed would skip what that feed owes.
//!
//! A checkpoint has a hash of its feed's name, and its session tells that feed from an earlier one of the
//! name. Its digest has a hash of the keys and the shard. A checkpoint of release 0.3.0 has no name, so it
//! counts as another feed's.

use std::time::Duration;

use torpor_proto::feed::{FeedFilter, Shard, SubscriptionOwner};
use torpor_proto::named_feed::{FeedPosition, FeedPurpose, FeedRequest, FeedResponse, NamedFeed};
use torpor_proto::timeline::HistoryPosition;
use torpor_proto::{Error, KeyRange, Timestamp};
use torpor_routing::Network;

use super::change_digest::hash_selection;
use super::checkpoint::hash_feed_name;
use super::options::{Subscription, normalize_ranges};
use super::progress::Progress;
use super::replay::Replay;
use super::restored::list_consumed_ranges;
use super::{ChangeDigest, Checkpoint, NamedShard};
use crate::FeedClient;

impl Checkpoint {
    /// Lists the filters that this checkpoint's feed may have had, if a feed with `filter` continues it.
    pub(crate) fn list_filters(&self, filter: &FeedFilter) -> [FeedFilter; 2] {
        let filter =
            FeedFilter { shard: self.get_shard(), has_old_values: false, ..filter.clone() };
        [filter.clone(), FeedFilter { skipped_origins: self.skipped_origins.clone(), ..filter }]
    }

    pub(crate) fn get_shard(&self) -> Shard {
        self.consumer.map_or(Shard::ALL, |consumer| consumer.shard)
    }

    /// Returns the filter with which a feed of the normalized `ranges` has computed `digest`.
    pub(crate) fn find_filter(
        &self,
        digest: ChangeDigest,
        ranges: &[KeyRange],
        filter: &FeedFilter,
    ) -> Option<FeedFilter> {
        let mut filters = self.list_filters(filter).into_iter();
        filters.find(|filter| hash_selection(ranges, filter) == digest.selection_hash)
    }

    /// Returns false if its digest is from a feed with other keys than the normalized `ranges`.
    pub(crate) fn matches_ranges(&self, ranges: &[KeyRange], filter: &FeedFilter) -> bool {
        self.get_digest().is_none_or(|digest| self.find_filter(digest, ranges, filter).is_some())
    }

    /// Returns what the feed `name` adds to this checkpoint's total when it stores it. The stored total then
    /// identifies the checkpoint's feed, and differs from that of each feed that inherits it.
    pub(crate) fn compute_total_offset(&self, name: &str) -> u32 {
        match self.matches_feed_name(name) {
            true => 0,
            false => self.feed_name_hash.unwrap_or_default() | 1,
        }
    }

    /// Its feed has delivered every change above this timestamp. The checkpoint of a scan has none.
    fn find_covered_ts(&self) -> Option<Timestamp> {
        let session = self.consumer.map(|consumer| consumer.session);
        self.get_digest().map(|it| it.from_ts).into_iter().chain(session).min()
    }

    /// Returns whether it is provably from a feed with this name.
    pub(crate) fn has_feed_name(&self, name: &str) -> bool {
        self.feed_name_hash.is_some() && self.matches_feed_name(name)
    }

    /// Returns false if it is from an unnamed feed, or from one with another name.
    pub(crate) fn matches_feed_name(&self, name: &str) -> bool {
        self.consumer.is_some()
            && self.feed_name_hash.is_none_or(|hash| hash == hash_feed_name(name))
    }
}

/// Returns the total that a create or a seek stores with a plain timestamp. A position without a total could
/// be from a checkpoint that release 0.3.0 has stored.
pub(crate) fn compute_initial_total(name: &str, request_ts: Timestamp) -> Option<u32> {
    ChangeDigest::new(request_ts, Timestamp::ZERO, hash_feed_name(name)).total_hash
}

/// Leaves a wrong `shard_index`, and the checkpoint of another shard, to the placement service. `checkpoint`
/// can be from the source of a restored feed, and `start_ts` is its timestamp in this cluster.
fn check_continuity(
    feed: &NamedFeed,
    shard_index: Option<u32>,
    checkpoint: &Checkpoint,
    start_ts: Timestamp,
    filter: &FeedFilter,
) -> Result<(), Error> {
    let index = shard_index.or((feed.shards.len() == 1).then_some(0)).unwrap_or(u32::MAX);
    let (Some(state), shard) = (feed.shards.get(index as usize), feed.definition.get_shard(index))
    else {
        return Ok(());
    };
    let session = checkpoint.consumer.map(|consumer| consumer.session);
    // The checkpoint of a scan stands for a snapshot.
    let Some(covered_ts) = checkpoint.find_covered_ts() else { return Ok(()) };
    if ![Shard::ALL, shard].contains(&checkpoint.get_shard()) {
        return Ok(());
    }
    let (definition, stored, timestamp) =
        (&feed.definition, &state.acknowledged, checkpoint.timestamp);
    let (has_same_keys, is_own_session, covers_stored_ts) = match &definition.purpose {
        Some(FeedPurpose::Restored(restored)) if restored.source_cluster == checkpoint.cluster => {
            let created_ts = restored.source_created_ts;
            let starts = restored.shard_starts.get(index as usize);
            (
                checkpoint.matches_source_ranges(definition, filter)?,
                // The source's latest consumer can have started after the backup.
                session.is_some_and(|session| session > created_ts),
                starts.is_some_and(|&(source_ts, mapped_ts)| {
                    covered_ts <= source_ts && mapped_ts <= stored.timestamp
                }),
            )
        }
        _ => (
            checkpoint.matches_ranges(&list_consumed_ranges(definition)?, filter),
            session.is_some_and(|session| feed.created_ts < session && session <= state.session),
            covered_ts <= stored.timestamp,
        ),
    };
    let position = FeedPosition { timestamp: start_ts, scan_key: checkpoint.scan_key.clone() };
    let is_continuous = if has_same_keys && checkpoint.get_shard() == shard {
        // What the consumer of another feed has received, this one's has not.
        let has_same_name = checkpoint.has_feed_name(&feed.name);
        has_same_name && is_own_session
            || match stored.scan_key {
                // Only a scan of the same snapshot has delivered its rows.
                Some(_) => {
                    start_ts == stored.timestamp
                        && checkpoint.scan_key.is_some()
                        && (has_same_name || position <= *stored)
                }
                None => start_ts <= stored.timestamp || has_same_name && covers_stored_ts,
            }
    } else {
        position == *stored || position < *stored && !feed.definition.has_initial_scan
    };
    if is_continuous {
        return Ok(());
    }
    Err(Error::InvalidArgument(format!(
        "the checkpoint, at {timestamp}, is from another or a dropped feed or from release 0.3.0, so shard {index} of feed \
         {0:?} would skip rows or changes from its stored position at {1}; if the consumer already \
         has them, first run `torpor feed seek {0} --shard {index} --to CHECKPOINT`, and otherwise start \
         without the checkpoint",
        feed.name, stored.timestamp
    )))
}

impl<N: Network> FeedClient<'_, N> {
    /// Returns `None` if the caller may not see the state of the feed `name`. Fences nobody.
    pub async fn fetch_feed_state(
        self,
        name: &str,
        readable_ranges: Option<Vec<KeyRange>>,
        timeout: Duration,
    ) -> Result<Option<NamedFeed>, Error> {
        let (name, deadline) = (name.into(), self.router.compute_deadline(timeout));
        let request = FeedRequest::Describe { name, readable_ranges };
        match self.call_feeds(request, deadline).await {
            Ok(FeedResponse::Feed(feed)) => Ok(Some(feed)),
            Ok(_) => Err(Error::Unavailable("a node's response is not the expected Feed".into())),
            Err(Error::PermissionDenied(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// It precedes the attachment, so a refusal fences nobody. `timeout` limits each step.
    pub(crate) async fn check_named_start(
        self,
        named: &NamedShard,
        checkpoint: &Checkpoint,
        start_ts: Timestamp,
        filter: &FeedFilter,
        readable_ranges: Option<Vec<KeyRange>>,
        timeout: Duration,
    ) -> Result<(), Error> {
        let feed = self.fetch_feed_state(&named.name, readable_ranges.clone(), timeout).await?;
        // The attachment checks the rights of a consumer.
        let Some(feed) = feed else { return Ok(()) };
        let Err(refusal) = check_continuity(&feed, named.shard_index, checkpoint, start_ts, filter)
        else {
            return Ok(());
        };
        let index = named.shard_index.unwrap_or(0);
        let start = (checkpoint, start_ts);
        self.is_chained_to_stored(&feed, index, start, filter, readable_ranges, timeout)
            .await?
            .then_some(())
            .ok_or(refusal)
    }

    /// Returns whether a create or a seek has stored an earlier checkpoint of the same consumers, which have
    /// received every change since. The difference of the two totals is then the sum of those changes.
    /// `checkpoint` and `start_ts` are as in [`check_continuity`].
    async fn is_chained_to_stored(
        self,
        feed: &NamedFeed,
        shard_index: u32,
        (checkpoint, start_ts): (&Checkpoint, Timestamp),
        filter: &FeedFilter,
        readable_ranges: Option<Vec<KeyRange>>,
        timeout: Duration,
    ) -> Result<bool, Error> {
        let (state, ranges) =
            (&feed.shards[shard_index as usize], list_consumed_ranges(&feed.definition)?);
        let stored_ts = state.acknowledged.timestamp;
        // A checkpoint of any other cluster has been refused before.
        let is_from_source = checkpoint.cluster != self.router.get_topology().cluster;
        let Some(digest) = checkpoint.get_digest().filter(|_| {
            checkpoint.get_shard() == feed.definition.get_shard(shard_index)
                // Without a name, it could be from a twin that was created at the same checkpoint.
                && checkpoint.consumer.is_some() == checkpoint.feed_name_hash.is_some()
                && state.acknowledged.scan_key.is_none()
                // A shard that has acknowledged a later position has consumers of its own.
                && stored_ts < state.seek_ts.min(start_ts)
        }) else {
            return Ok(false);
        };
        let deadline = self.router.compute_deadline(timeout);
        let (_, total) =
            self.fetch_shard(&feed.name, shard_index, readable_ranges, deadline).await?;
        let source_ranges = normalize_ranges(feed.definition.ranges.clone())?;
        let filter = (checkpoint.find_filter(digest, &ranges, filter)).or_else(|| {
            checkpoint.find_filter(digest, &source_ranges, filter).filter(|_| is_from_source)
        });
        let (Some(filter), Some(total_hash)) = (filter, digest.total_hash) else {
            return Ok(false);
        };
        let Some(total) = total.filter(|total| total.timestamp == stored_ts) else {
            return Ok(false);
        };
        if Some(total.total_hash) == compute_initial_total(&feed.name, state.seek_ts) {
            return Ok(false);
        }
        let status = self.router.check_history(HistoryPosition::default(), timeout).await?;
        let owner = Some(SubscriptionOwner::from_feed_name(&feed.name));
        let subscription = Subscription::new(ranges, filter, stored_ts, status, owner);
        let mut replay = Replay::new(Progress::new(start_ts, std::iter::empty()));
        replay.uses_original_ts = is_from_source;
        match self.replay_changes(subscription, replay, None, timeout).await {
            Err(Error::Unavailable(_)) => Err(Error::Unavailable(format!(
                "the checkpoint is from another feed, and the changes between it and the stored position \
                 {stored_ts} of feed {:?} were not read in time; repeat the request",
                feed.name
            ))),
            result => {
                let offset = total.total_hash.wrapping_sub(total_hash.wrapping_sub(result?));
                Ok(offset == checkpoint.compute_total_offset(&feed.name))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::feed::ShardBy;
    use torpor_proto::named_feed::{ConsumerId, FeedDefinition, RestoredFeed, ShardState};
    use torpor_proto::timeline::TimelineId;
    use torpor_proto::{ClusterId, Key};

    use super::*;

    /// Returns a feed that was created at 100, whose latest consumer has started at 200.
    fn create_feed(prefix: &str, stored_ts: u64, has_initial_scan: bool) -> NamedFeed {
        let (timestamp, scan_key) = (Timestamp(stored_ts), has_initial_scan.then(Key::new));
        let shard = ShardState {
            acknowledged: FeedPosition { timestamp, scan_key },
            retained_ts: timestamp,
            session: Timestamp(200),
            is_attached: true,
            seek_ts: Timestamp(100),
            failed_ts: None,
        };
        let ranges = vec![KeyRange::from_prefix(prefix.as_bytes())];
        let definition = FeedDefinition { ranges, has_initial_scan, ..Default::default() }.into();
        NamedFeed { name: "f".into(), created_ts: Timestamp(100), definition, shards: vec![shard] }
    }

    /// Returns the checkpoint of a consumer of the prefix `a`.
    fn create_checkpoint(session: u64, timestamp: u64) -> Checkpoint {
        let selection_hash = hash_selection(&[KeyRange::from_prefix(b"a")], &FeedFilter::default());
        Checkpoint {
            consumer: Some(ConsumerId { shard: Shard::ALL, session: Timestamp(session) }),
            feed_name_hash: Some(hash_feed_name("f")),
            digest: Some(ChangeDigest::new(Timestamp(timestamp), Timestamp::ZERO, selection_hash)),
            ..Checkpoint::new(ClusterId(1), Timestamp(timestamp))
        }
    }

    #[test]
    fn checkpoint_of_another_feed_is_accepted_only_if_nothing_is_skipped() {
        for (prefix, stored_ts, has_initial_scan, session, timestamp, expected) in [
            // Its own consumer is ahead of the acknowledgements.
            ("a", 100, true, 150, 300, true),
            // A concurrent feed has other keys, or a later consumer.
            ("b", 100, false, 150, 300, false),
            ("a", 100, false, 250, 300, false),
            // It was created again with an initial scan, or at an earlier timestamp.
            ("a", 100, true, 50, 60, false),
            ("b", 100, true, 50, 60, false),
            ("a", 60, true, 50, 60, false),
            ("b", 60, true, 50, 60, false),
            ("a", 40, false, 50, 60, false),
            ("b", 55, false, 50, 60, false),
            // It was created at the checkpoint, after it, or within that consumer's run.
            ("a", 60, false, 50, 60, true),
            ("b", 60, false, 50, 60, true),
            ("b", 100, false, 50, 60, true),
            ("a", 55, false, 50, 60, true),
        ] {
            let feed = create_feed(prefix, stored_ts, has_initial_scan);
            let checkpoint = create_checkpoint(session, timestamp);
            let result = check_continuity(
                &feed,
                None,
                &checkpoint,
                checkpoint.timestamp,
                &FeedFilter::default(),
            );
            assert_eq!(result.is_ok(), expected, "{feed:?}, {checkpoint:?}");
        }
    }

    #[test]
    fn checkpoint_of_a_feed_with_another_name_passes_no_stored_position() {
        // The consumers have started before the feed's creation, and between that and its latest consumer.
        for session in [50, 150] {
            for (name, timestamp, expected) in [
                (Some("f"), 300, true),
                (Some("g"), 300, false),
                (Some("g"), 100, true),
                (None, 300, false),
                (None, 100, true),
            ] {
                let feed_name_hash = name.map(hash_feed_name);
                let checkpoint =
                    Checkpoint { feed_name_hash, ..create_checkpoint(session, timestamp) };
                let (feed, filter) = (create_feed("a", 100, false), FeedFilter::default());
                let result =
                    check_continuity(&feed, None, &checkpoint, Timestamp(timestamp), &filter);
                assert_eq!(result.is_ok(), expected, "{checkpoint:?}");
            }
        }
    }

    #[test]
    fn scan_of_a_feed_with_another_name_skips_no_row_of_the_same_snapshot() {
        for (scan_key, expected) in [("", true), ("a5", false)] {
            let checkpoint = Checkpoint {
                feed_name_hash: Some(hash_feed_name("g")),
                scan_key: Some(scan_key.into()),
                ..create_checkpoint(150, 100)
            };
            let (feed, filter) = (create_feed("a", 100, true), FeedFilter::default());
            let result = check_continuity(&feed, None, &checkpoint, Timestamp(100), &filter);
            assert_eq!(result.is_ok(), expected, "{checkpoint:?}");
        }
    }

    #[test]
    fn restored_feed_judges_a_checkpoint_by_its_creation_in_the_source() {
        // In the source, the feed had acknowledged 40, which is 100 here. The checkpoint is at 60.
        for (created_ts, has_initial_scan, session, start_ts, expected) in [
            (Some(45), true, 50, 110, true),
            (Some(70), true, 30, 100, false),
            (Some(70), false, 50, 110, false),
            // The consumer has received the changes since 40, or there are none.
            (Some(70), false, 30, 110, true),
            (Some(70), false, 50, 100, true),
            // Release 0.3.0 has restored it.
            (None, true, 50, 110, true),
        ] {
            let mut feed = create_feed("a", 100, has_initial_scan);
            let source_created_ts = Timestamp(created_ts.unwrap_or(0));
            let purpose = Some(FeedPurpose::Restored(RestoredFeed {
                source_cluster: ClusterId(1),
                source_restart_id: TimelineId::UNKNOWN,
                restored_ts: Timestamp(80),
                shard_starts: vec![(Timestamp(40), Timestamp(100))],
                source_created_ts,
                first_created_ts: source_created_ts,
                end_ts: Timestamp(120),
            }));
            feed.definition = FeedDefinition { purpose, ..(*feed.definition).clone() }.into();
            let (checkpoint, filter) = (create_checkpoint(session, 60), FeedFilter::default());
            let result = check_continuity(&feed, None, &checkpoint, Timestamp(start_ts), &filter);
            assert_eq!(result.is_ok(), expected, "{feed:?}, {checkpoint:?}, {start_ts}");
            let other = Checkpoint { feed_name_hash: Some(hash_feed_name("g")), ..checkpoint };
            let result = check_continuity(&feed, None, &other, Timestamp(start_ts), &filter);
            assert_eq!(result.is_ok(), !has_initial_scan && start_ts == 100, "{feed:?}, {other:?}");
        }
    }

    #[test]
    fn unsharded_checkpoint_skips_no_initial_scan_of_a_shard() {
        let mut feed = create_feed("a", 100, true);
        let (shard_count, shard_by) = (2, Some(ShardBy::Key));
        feed.definition =
            FeedDefinition { shard_count, shard_by, ..(*feed.definition).clone() }.into();
        feed.shards.push(feed.shards[0].clone());
        feed.shards[1].acknowledged.scan_key = None;
        for index in 0..2 {
            let (checkpoint, filter) = (create_checkpoint(50, 60), FeedFilter::default());
            assert!(
                check_continuity(&feed, Some(index), &checkpoint, Timestamp(60), &filter).is_err()
            );
        }
    }
}
