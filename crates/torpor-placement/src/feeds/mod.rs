//! The named feeds, which hold the stores' GC safe point back.
//!
//! Invariant: the GC safe point, and the range safe points of a feed's keys, are at or below
//! `retained_ts` of each of its shards that has not failed. Both sides of it are checked when a log
//! entry is *applied*: an update is refused if it needs history below a point, and new points are
//! lowered to the feeds. So no order of the two entries, and no leader change, can break it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_proto::elapsed_time::ElapsedTime;
use torpor_proto::feed::Shard;
use torpor_proto::inventory::FeedSeeks;
use torpor_proto::keys::merge_ranges;
use torpor_proto::limits::check_limit;
use torpor_proto::named_feed::UNREADABLE_FEED_CAUSE;
use torpor_proto::named_feed::{
    ConsumeRequest, ConsumerId, FeedDefinition, FeedPosition, FeedTarget, FeedUpdate, MAX_FEEDS,
    NamedFeed, ShardState, check_feed_end, is_hold_name,
};
use torpor_proto::placement::GcSafePoint;
use torpor_proto::recovery_hold::{self, choose_hold_name, is_recovery_hold};
use torpor_proto::version::Version;
use torpor_proto::{Error, Key, KeyRange, Timestamp};

pub(crate) use self::order::FeedUsage;
pub(crate) use self::range_safe_points::LazyRangeSafePoints;
use self::range_safe_points::SpanCollection;
pub(crate) use self::refusals::{RefusedUpdates, UpdateId};
pub(crate) use self::totals::ChangeTotals;
use crate::restore::RestoreRecord;

mod order;
mod range_safe_points;
mod refusals;
#[cfg(test)]
mod tests;
mod totals;

/// A create that has been delayed for longer is refused.
const DROP_RECORD_RETENTION: Duration = Duration::from_secs(600);

/// The timestamps that a feed can be positioned at.
pub(crate) struct History {
    pub gc_safe_point: GcSafePoint,
    pub range_safe_points: LazyRangeSafePoints,
    /// At least every issued timestamp, and replicated.
    pub current_ts: Timestamp,
    pub elapsed_time: Option<Arc<ElapsedTime>>,
    /// The active one. Every member applies an entry by the same rules.
    pub version: Version,
    pub restore: Option<Arc<RestoreRecord>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FeedTable {
    feeds: BTreeMap<String, Arc<NamedFeed>>,
    /// The `request_ts` of recent drops. A retried drop succeeds, and a delayed create does not.
    drops: BTreeMap<String, Timestamp>,
    /// By feed name. An image stores each beside its feed.
    #[serde(skip)]
    usage: BTreeMap<String, FeedUsage>,
    /// By feed name. An image stores each in a chunk of its own.
    #[serde(skip)]
    totals: BTreeMap<String, ChangeTotals>,
    /// From version 7 on. An image stores them in a chunk of their own.
    #[serde(skip)]
    pub refusals: RefusedUpdates,
}

pub(crate) enum Change {
    Create(NamedFeed),
    Drop(Timestamp),
    /// Holds shard indexes, each with its new state.
    SetShards(Vec<(usize, ShardState)>),
}

impl FeedTable {
    pub fn list_feeds(&self) -> impl Iterator<Item = &NamedFeed> {
        self.feeds.values().map(|feed| &**feed)
    }

    /// Returns the parts of an image: the table without its feeds, and each feed. Together the
    /// checkpoints of unfinished scans can exceed the limit of a message.
    pub fn split_table(&self) -> (Self, impl Iterator<Item = (Arc<NamedFeed>, FeedUsage)>) {
        let feeds = (self.feeds.iter())
            .map(|(name, feed)| (feed.clone(), self.usage.get(name).cloned().unwrap_or_default()));
        (Self { drops: self.drops.clone(), ..Self::default() }, feeds)
    }

    pub fn load_feed(&mut self, feed: Arc<NamedFeed>, usage: FeedUsage) {
        self.usage.insert(feed.name.clone(), usage);
        self.feeds.insert(feed.name.clone(), feed);
    }

    pub fn get_feed(&self, name: &str) -> Result<&NamedFeed, Error> {
        self.feeds.get(name).map(|feed| &**feed).ok_or_else(|| {
            Error::InvalidArgument(format!(
                "there is no feed named {name:?}; `torpor feed list` shows the feeds"
            ))
        })
    }

    /// Refuses a caller that is limited to `readable_ranges`, unless they hold all keys of the feed.
    pub fn check_read_access(
        &self,
        name: &str,
        readable_ranges: Option<&[KeyRange]>,
    ) -> Result<(), Error> {
        let Some(readable_ranges) = readable_ranges else { return Ok(()) };
        let is_readable = |range| readable_ranges.iter().any(|it| it.contains_range(range));
        if list_held_ranges(&self.get_feed(name)?.definition).iter().all(is_readable) {
            return Ok(());
        }
        Err(Error::PermissionDenied(format!("feed {name:?} {UNREADABLE_FEED_CAUSE}")))
    }

    /// Refuses a consumer before it fences another one. The attachment of a resumed session that
    /// passes this check is the current consumer's, and can only hold more history.
    pub fn admit_consumer(
        &self,
        name: &str,
        request: &ConsumeRequest,
        history: &History,
    ) -> Result<(), Error> {
        let feed = self.get_feed(name)?;
        self.check_read_access(name, request.readable_ranges.as_deref())?;
        if request.is_resumed {
            check_consumer(feed, identify_consumer(feed, request.shard_index, request.session)?)?;
        }
        let shard_count = feed.definition.shard_count;
        if let Some(expected) = request.expected_shard_count.filter(|it| *it != shard_count) {
            return Err(Error::InvalidArgument(format!(
                "feed {name:?} has {shard_count} shards, but the consumer expects {expected}"
            )));
        }
        let index = identify_consumer(feed, request.shard_index, request.session)?.shard.index;
        let acknowledged = &feed.shards[index as usize].acknowledged;
        let start = request.start.as_ref().map_or(acknowledged, |start| &start.position);
        request.until_ts.map_or(Ok(()), |until_ts| check_feed_end(start.timestamp, until_ts))?;
        if request.needs_full_scan && start.scan_key.as_deref() != Some(&[]) {
            return Err(Error::InvalidArgument(format!(
                "needs_full_scan is set, but shard {index} of feed {name:?} has no initial scan, or \
                 would skip a part of it"
            )));
        }
        // A session in the future would fence every later consumer.
        history.check_issued(request.session)
    }

    /// Returns `None` if the table already reflects `update`.
    pub fn plan_update(
        &self,
        name: &str,
        update: &FeedUpdate,
        history: &History,
    ) -> Result<Option<Change>, Error> {
        let shards = match update {
            FeedUpdate::Create { request_ts, definition, start_ts, allows_existing } => {
                if self.is_created(name, *request_ts, definition, *allows_existing)? {
                    return Ok(None);
                }
                if *allows_existing && start_ts == request_ts {
                    self.check_not_recovering(name)?;
                }
                // The holds of killed bulk commands must not keep a user from creating a feed.
                // Nor may a recovery's hold, which must last until every lost feed exists again.
                let same_kind = (self.list_feeds())
                    .filter(|it| is_hold_name(&it.name) == is_hold_name(name))
                    .filter(|it| history.version < Version::V6 || !is_recovery_hold(it));
                check_limit("named feed count", same_kind.count() + 1, MAX_FEEDS)?;
                history.check_start(definition, *start_ts)?;
                return Ok(Some(Change::Create(new_feed(
                    name,
                    *request_ts,
                    definition,
                    *start_ts,
                ))));
            }
            FeedUpdate::Drop { request_ts } if self.is_dropped_since(name, *request_ts) => {
                return Ok(None);
            }
            // A create can still be on its way.
            FeedUpdate::Drop { request_ts }
                if history.version >= Version::V6 && !self.feeds.contains_key(name) =>
            {
                return history.check_issued(*request_ts).map(|()| Some(Change::Drop(*request_ts)));
            }
            FeedUpdate::Drop { request_ts } => {
                let feed = self.get_feed_as_of(name, *request_ts);
                return feed.map(|_| Some(Change::Drop(*request_ts)));
            }
            FeedUpdate::Attach { request_ts, shard_index, start } => {
                let feed = self.get_feed_as_of(name, *request_ts)?;
                let consumer = identify_consumer(feed, *shard_index, *request_ts)?;
                vec![plan_attachment(feed, consumer, start.as_ref(), history)?]
            }
            FeedUpdate::Acknowledge { consumer, position } => {
                vec![plan_acknowledgement(self.get_feed(name)?, *consumer, position, history)?]
            }
            FeedUpdate::Seek { request_ts, shard_index, target } => {
                let feed = self.get_feed_as_of(name, *request_ts)?;
                plan_seek(feed, *request_ts, *shard_index, target, history)?
            }
        };
        let current_shards = &self.get_feed(name)?.shards;
        let has_changed = shards.iter().any(|(index, shard)| current_shards[*index] != *shard);
        Ok(has_changed.then_some(Change::SetShards(shards)))
    }

    /// An update that has become invalid since it was proposed changes nothing.
    pub fn apply_update(&mut self, name: String, update: &FeedUpdate, history: &History) {
        match self.plan_update(&name, update, history) {
            Ok(Some(Change::Create(feed))) => drop(self.feeds.insert(name, Arc::new(feed))),
            Ok(Some(Change::Drop(request_ts))) => {
                self.remove_feed(&name);
                self.drops.insert(name, request_ts);
            }
            Ok(Some(Change::SetShards(shards))) => {
                let feed = Arc::make_mut(self.feeds.get_mut(&name).expect("the plan has found it"));
                shards.into_iter().for_each(|(index, shard)| feed.shards[index] = shard);
            }
            Ok(None) | Err(_) => {}
        }
    }

    fn remove_feed(&mut self, name: &str) {
        self.feeds.remove(name);
        self.usage.remove(name);
        self.totals.remove(name);
    }

    /// Fails the shards that exceed their `max_hold`, and lowers `point` to what the others hold.
    pub fn limit_collection(&mut self, mut point: GcSafePoint, history: &History) -> GcSafePoint {
        let oldest_drop_ts = history.get_cutoff_ts(DROP_RECORD_RETENTION);
        self.drops.retain(|_, request_ts| *request_ts >= oldest_drop_ts);
        for feed in self.feeds.values_mut() {
            let NamedFeed { definition, shards, .. } = Arc::make_mut(feed);
            for shard in shards.iter_mut().filter(|shard| shard.failed_ts.is_none()) {
                if shard.retained_ts < history.get_hold_limit(definition) {
                    shard.failed_ts = Some(history.current_ts);
                } else {
                    point.history_ts = point.history_ts.min(shard.retained_ts);
                }
            }
        }
        point
    }

    /// Returns `history_ts` for each key, lowered to what the feeds of that key hold.
    pub fn limit_range_safe_points(&self, history_ts: Timestamp) -> SpanCollection {
        let holds = self.list_feeds().filter_map(|feed| {
            let live_shards = feed.shards.iter().filter(|shard| shard.failed_ts.is_none());
            Some((feed.definition.clone(), live_shards.map(|shard| shard.retained_ts).min()?))
        });
        SpanCollection { history_ts, holds: holds.collect() }
    }

    /// `later_feeds` lists every feed of a later state. Removes those that were dropped by then, and adds the
    /// change logs that this table lacks.
    pub fn adopt_feed_list(&mut self, later_feeds: &[FeedSeeks]) {
        let is_listed = |feed: &&NamedFeed| {
            later_feeds.iter().any(|it| it.name == feed.name && it.created_ts == feed.created_ts)
        };
        let dropped_feeds = self.list_feeds().filter(|feed| !is_listed(feed));
        for name in Vec::from_iter(dropped_feeds.map(|feed| feed.name.clone())) {
            self.remove_feed(&name);
        }
        for FeedSeeks { name, created_ts, shards, log_definition } in later_feeds.iter().cloned() {
            if let Some(definition) = log_definition
                && self.feeds.get(&name).is_none_or(|feed| feed.created_ts < created_ts)
            {
                let shards = shards.into_iter().map(|(_, shard)| shard).collect();
                let feed = NamedFeed { name: name.clone(), created_ts, definition, shards };
                self.feeds.insert(name, Arc::new(feed));
            }
        }
    }

    /// Takes the seeks, acknowledgements and failures of `seeks` that this table has missed. Nothing else moves
    /// a position: a drop or a failure releases history too, so the stores' collection proves no acknowledgement.
    ///
    /// Removes the feed if its `created_ts` is lower: it was dropped, and the consumers of its successor must
    /// not get its checkpoints.
    pub fn adopt_seeks(&mut self, seeks: FeedSeeks) {
        let Some(feed) = self.feeds.get_mut(&seeks.name) else { return };
        if feed.created_ts < seeks.created_ts {
            self.remove_feed(&seeks.name);
        } else if feed.created_ts == seeks.created_ts {
            for (index, shard) in seeks.shards {
                let known = &mut Arc::make_mut(feed).shards[index as usize];
                if shard.seek_ts > known.seek_ts {
                    *known = shard;
                } else if shard.seek_ts == known.seek_ts {
                    known.failed_ts = known.failed_ts.or(shard.failed_ts);
                    if shard.acknowledged > known.acknowledged {
                        (known.acknowledged, known.retained_ts) =
                            (shard.acknowledged, shard.retained_ts);
                    }
                }
            }
        }
    }

    /// Fences every consumer, since a stale table may name one that has been replaced. Also holds the
    /// history above `history_ts`, which a lost feed or a lost setting may need.
    pub fn adopt_recovery(&mut self, history_ts: Timestamp, recovery_ts: Timestamp) {
        for shard in self.feeds.values_mut().flat_map(|feed| &mut Arc::make_mut(feed).shards) {
            (shard.session, shard.is_attached) = (recovery_ts, false);
        }
        let name = choose_hold_name(&Vec::from_iter(self.list_feeds().cloned()));
        let definition = Arc::new(recovery_hold::build_definition(history_ts, recovery_ts));
        let feed = new_feed(&name, recovery_ts, &definition, history_ts);
        self.feeds.insert(name, Arc::new(feed));
    }

    /// A consumer that creates its feed on demand would silently skip the changes of a lost one.
    fn check_not_recovering(&self, name: &str) -> Result<(), Error> {
        if let Some(hold) = self.list_feeds().find(|feed| is_recovery_hold(feed)) {
            return Err(Error::InvalidArgument(format!(
                "feed {name:?} may have been lost in a recovery of the placement service; create it \
                 with a start timestamp, or first drop the feed {:?}",
                hold.name
            )));
        }
        Ok(())
    }

    /// A request that began before the feed was created was meant for an earlier one of that name.
    fn get_feed_as_of(&self, name: &str, request_ts: Timestamp) -> Result<&NamedFeed, Error> {
        Some(self.get_feed(name)?).filter(|feed| feed.created_ts < request_ts).ok_or_else(|| {
            Error::InvalidArgument(format!("feed {name:?} was created after this request began"))
        })
    }

    fn is_dropped_since(&self, name: &str, request_ts: Timestamp) -> bool {
        self.drops.get(name).is_some_and(|drop_ts| *drop_ts >= request_ts)
    }

    fn is_created(
        &self,
        name: &str,
        request_ts: Timestamp,
        definition: &FeedDefinition,
        allows_existing: bool,
    ) -> Result<bool, Error> {
        let problem = match self.feeds.get(name) {
            None if self.is_dropped_since(name, request_ts) => "was dropped during this request",
            None => return Ok(false),
            Some(feed) if !feed.definition.matches_request(definition) => {
                "already exists, with another definition; drop it, or choose another name"
            }
            Some(feed) if feed.created_ts == request_ts || allows_existing => return Ok(true),
            Some(_) => "already exists; consume it, or choose another name",
        };
        Err(Error::InvalidArgument(format!("feed {name:?} {problem}")))
    }
}

impl History {
    /// Returns the highest timestamp that is `age` old.
    pub fn get_cutoff_ts(&self, age: Duration) -> Timestamp {
        let cutoff_ts = match &self.elapsed_time {
            Some(elapsed_time) if self.version >= Version::V6 => {
                elapsed_time.get_cutoff_ts_across_outages(self.current_ts, age)
            }
            Some(elapsed_time) => elapsed_time.get_cutoff_ts(self.current_ts, age),
            None => self.current_ts.saturating_sub(age),
        };
        self.restore.as_ref().map_or(cutoff_ts, |restore| restore.limit_cutoff(cutoff_ts))
    }

    /// Returns the lowest timestamp that a shard may hold.
    fn get_hold_limit(&self, definition: &FeedDefinition) -> Timestamp {
        let get_limit = |max_hold| self.get_cutoff_ts(definition.retain + max_hold);
        definition.max_hold.map_or(Timestamp::ZERO, get_limit)
    }

    fn check_issued(&self, timestamp: Timestamp) -> Result<(), Error> {
        if timestamp > self.current_ts {
            return Err(Error::InvalidArgument(format!(
                "timestamp {timestamp} is in the future; the cluster's current timestamp is {}",
                self.current_ts
            )));
        }
        Ok(())
    }

    /// Checks that a feed with `definition` can hold the history above `start_ts`.
    fn check_start(&self, definition: &FeedDefinition, start_ts: Timestamp) -> Result<(), Error> {
        self.check_issued(start_ts)?;
        self.gc_safe_point.check_history(start_ts)?;
        for range in list_held_ranges(definition) {
            self.range_safe_points.check_history(&range, start_ts)?;
        }
        let limit_ts = self.get_hold_limit(definition);
        if start_ts < limit_ts {
            return Err(Error::TooOld(format!(
                "timestamp {start_ts} is older than the feed's retain and max_hold allow, which \
                 is {limit_ts}"
            )));
        }
        Ok(())
    }
}

/// Returns sorted and disjoint ranges.
fn list_held_ranges(definition: &FeedDefinition) -> Vec<KeyRange> {
    match definition.ranges.is_empty() {
        true => vec![KeyRange::default()],
        false => merge_ranges(definition.ranges.clone()),
    }
}

fn new_feed(
    name: &str,
    created_ts: Timestamp,
    definition: &Arc<FeedDefinition>,
    start_ts: Timestamp,
) -> NamedFeed {
    let scan_key = definition.has_initial_scan.then(Key::new);
    let shard = ShardState {
        acknowledged: FeedPosition { timestamp: start_ts, scan_key },
        retained_ts: start_ts,
        session: created_ts,
        is_attached: false,
        seek_ts: created_ts,
        failed_ts: None,
    };
    let shards = vec![shard; definition.shard_count as usize];
    NamedFeed { name: name.into(), created_ts, definition: definition.clone(), shards }
}

/// Returns the shard with `shard_index`, or by default all shards.
fn select_shards(feed: &NamedFeed, shard_index: Option<u32>) -> Result<Range<u32>, Error> {
    let count = feed.definition.shard_count;
    match shard_index {
        None => Ok(0..count),
        Some(index) if index < count => Ok(index..index + 1),
        Some(index) => Err(Error::InvalidArgument(format!(
            "feed {:?} has no shard {index}; its shards are 0 to {}",
            feed.name,
            count - 1
        ))),
    }
}

pub(crate) fn identify_consumer(
    feed: &NamedFeed,
    shard_index: Option<u32>,
    session: Timestamp,
) -> Result<ConsumerId, Error> {
    let (indexes, count) = (select_shards(feed, shard_index)?, feed.definition.shard_count);
    if indexes.len() > 1 {
        return Err(Error::InvalidArgument(format!(
            "feed {:?} has {count} shards; give the shard to consume, from 0 to {}",
            feed.name,
            count - 1
        )));
    }
    Ok(ConsumerId { shard: feed.definition.get_shard(indexes.start), session })
}

/// One shard's checkpoint says nothing about another shard, which could skip changes by using it.
fn check_target_shard(feed: &NamedFeed, index: u32, target: &FeedTarget) -> Result<(), Error> {
    let expected = feed.definition.get_shard(index);
    match target.shard {
        Some(shard) if shard != Shard::ALL && shard != expected => {
            Err(Error::InvalidArgument(format!(
                "the checkpoint is from shard {} of {} by {}, so it does not apply to shard {index} \
                 of {} by {} of feed {:?}",
                shard.index, shard.count, shard.by, expected.count, expected.by, feed.name
            )))
        }
        _ => Ok(()),
    }
}

/// Returns the state of `consumer`'s shard, if that has neither failed nor another consumer.
pub(crate) fn check_consumer(feed: &NamedFeed, consumer: ConsumerId) -> Result<&ShardState, Error> {
    let (name, index) = (&feed.name, consumer.shard.index);
    let shard = feed
        .shards
        .get(index as usize)
        .filter(|shard| shard.is_attached && shard.session == consumer.session);
    let shard = shard.ok_or_else(|| {
        Error::Fenced(format!(
            "the consumer that started at {} is fenced: shard {index} of feed {name:?} belongs to \
             another consumer, or was repositioned by a seek",
            consumer.session
        ))
    })?;
    check_not_failed(feed, index).map(|()| shard)
}

fn check_not_failed(feed: &NamedFeed, index: u32) -> Result<(), Error> {
    let shard = &feed.shards[index as usize];
    let Some(failed_ts) = shard.failed_ts else { return Ok(()) };
    Err(Error::TooOld(format!(
        "shard {index} of feed {:?} failed at {failed_ts}: it exceeded its max-hold of {:?}, so the \
         changes after its checkpoint at {} may have been collected; seek the feed to a timestamp \
         within max-hold, or drop it",
        feed.name,
        feed.definition.max_hold.unwrap_or_default(),
        shard.acknowledged.timestamp
    )))
}

fn plan_attachment(
    feed: &NamedFeed,
    consumer: ConsumerId,
    start: Option<&FeedTarget>,
    history: &History,
) -> Result<(usize, ShardState), Error> {
    let index = consumer.shard.index as usize;
    start.map_or(Ok(()), |start| check_target_shard(feed, consumer.shard.index, start))?;
    if feed.shards[index].session >= consumer.session {
        // Only the current consumer passes. It can resume below its first start.
        check_consumer(feed, consumer)?;
    }
    check_not_failed(feed, consumer.shard.index)?;
    let mut shard = feed.shards[index].clone();
    if let Some(start) = start
        && start.position.timestamp < shard.retained_ts
    {
        history.check_start(&feed.definition, start.position.timestamp)?;
        shard.retained_ts = start.position.timestamp;
    }
    (shard.session, shard.is_attached) = (consumer.session, true);
    Ok((index, shard))
}

fn plan_acknowledgement(
    feed: &NamedFeed,
    consumer: ConsumerId,
    position: &FeedPosition,
    history: &History,
) -> Result<(usize, ShardState), Error> {
    let mut shard = check_consumer(feed, consumer)?.clone();
    history.check_issued(position.timestamp)?;
    let retained_ts = position.timestamp.saturating_sub(feed.definition.retain);
    shard.retained_ts = shard.retained_ts.max(retained_ts);
    shard.acknowledged = shard.acknowledged.max(position.clone());
    Ok((consumer.shard.index as usize, shard))
}

fn plan_seek(
    feed: &NamedFeed,
    request_ts: Timestamp,
    shard_index: Option<u32>,
    target: &FeedTarget,
    history: &History,
) -> Result<Vec<(usize, ShardState)>, Error> {
    let target_ts = target.position.timestamp;
    let mut shards = Vec::new();
    for index in select_shards(feed, shard_index)? {
        let shard = &feed.shards[index as usize];
        if shard.seek_ts >= request_ts {
            continue;
        }
        check_target_shard(feed, index, target)?;
        // What a failed shard once held may be gone.
        let held_ts = if shard.failed_ts.is_some() { target_ts } else { shard.retained_ts };
        let new_state = ShardState {
            acknowledged: target.position.clone(),
            retained_ts: held_ts.clamp(target_ts.saturating_sub(feed.definition.retain), target_ts),
            session: shard.session.max(request_ts),
            is_attached: false,
            seek_ts: request_ts,
            failed_ts: None,
        };
        shards.push((index as usize, new_state));
    }
    if !shards.is_empty() {
        history.check_start(&feed.definition, target_ts)?;
    }
    Ok(shards)
}
