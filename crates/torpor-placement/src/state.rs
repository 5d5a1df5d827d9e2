//! The replicated state, the commands that change it, and its image as a sequence of chunks.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_proto::catalog_change::{CatalogChanges, CatalogEntry, is_user_feed};
use torpor_proto::disaster::Gap;
use torpor_proto::elapsed_time::{ElapsedTime, Tick};
use torpor_proto::named_feed::{FeedUpdate, NamedFeed};
use torpor_proto::operator::ClusterSettings;
use torpor_proto::placement::GcSafePoint;
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::stamp::Observation;
use torpor_proto::timeline::{Restart, Timeline, TimelineId};
use torpor_proto::txn::AttemptId;
use torpor_proto::version::{ClusterVersion, Version};
use torpor_proto::{Error, Timestamp, codec};
use torpor_witness::StampRegistry;

use crate::catalog_history::CatalogHistory;
use crate::decisions::{DecisionPage, DecisionRecord, DecisionTable};
use crate::digest_holds::{DigestHolds, MAX_EXTENSION};
use crate::directory::{
    Directory, DirectoryCommand, DirectoryHeader, KeyPage, ManualMerge, Page, PageId, RequestRecord,
};
use crate::feeds::{
    ChangeTotals, FeedTable, FeedUsage, History, LazyRangeSafePoints, RefusedUpdates, UpdateId,
};
use crate::restore::{RestoreRecord, add_initial_feeds};
use crate::timelines::Timelines;
use crate::witnesses::WitnessChange;

/// See [`Command::CollectSpans`].
const MAX_COLLECTION_STEP: Duration = Duration::from_secs(60);

/// The content of a log entry.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    Advance {
        timestamp_bound: Timestamp,
        gc_safe_point: Timestamp,
    },
    Decide {
        records: Vec<DecisionRecord>,
        finalized: Vec<AttemptId>,
    },
    Directory(DirectoryCommand),
    /// Keeps the stored indexes of the later variants.
    Reserved(Uninhabited),
    /// Only in logs of formats 2 and 3, whose late requests took effect and must do so again.
    UpdateFeed {
        name: String,
        update: FeedUpdate,
    },
    /// Only in logs of earlier formats. It compares `max_hold` with a time that is up to
    /// `MAX_COLLECTION_STEP` ahead, and a replay must fail the same shards.
    CollectSpans(GcSafePoint),
    /// Precedes the `Advance` that lets the timeline issue its first timestamp.
    StartTimeline(Timeline),
    UpdateFeedInOrder {
        name: String,
        update: FeedUpdate,
        received_ts: Timestamp,
    },
    /// Replaces `StartTimeline`, which only format 3 holds. See [`Timelines::first_strict_id`].
    StartStrictTimeline(Timeline),
    /// Only in logs of earlier formats, which have no elapsed time.
    CollectHistory(GcSafePoint),
    /// Also registers the new incarnations among them, so the log's order decides every race of the two.
    CertifyStamps(Vec<Observation>),
    ChangeWitnesses(WitnessChange),
    Tick(Tick),
    /// Releases the history that is old enough at this timestamp. Each named feed lowers the point of
    /// its own keys.
    Collect(Timestamp),
    /// Is `StartStrictTimeline` for a timeline that follows a [`Restart`].
    StartTimelineAfterRestart(Timeline),
    /// Is `UpdateFeedInOrder` for an update whose checkpoint has a digest.
    AcknowledgeFeed {
        name: String,
        update: FeedUpdate,
        received_ts: Timestamp,
        total_hash: u32,
    },
    /// The digest of a running feed begins at this timestamp.
    HoldDigest(Timestamp),
    /// From version 6 on. Is `SetSettings` for a change that the [`CatalogHistory`] records.
    ChangeSettings {
        settings: ClusterSettings,
        received_ts: Timestamp,
    },
    /// From version 7 on. Precedes the answer that refuses a create or a seek.
    RefuseFeedUpdate(UpdateId, Error),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Uninhabited {}

impl Command {
    pub fn encode(&self) -> torpor_proto::raft::EntryData {
        torpor_proto::raft::EntryData::encode(self)
    }

    /// Returns the value that applying this command raises [`State::timestamp_bound`] to.
    pub fn find_timestamp_bound(&self) -> Option<Timestamp> {
        match self {
            Self::Advance { timestamp_bound, .. } => Some(*timestamp_bound),
            Self::StartTimeline(timeline)
            | Self::StartStrictTimeline(timeline)
            | Self::StartTimelineAfterRestart(timeline) => Some(timeline.id.0),
            Self::Decide { .. }
            | Self::Directory(_)
            | Self::CertifyStamps(_)
            | Self::ChangeWitnesses(_)
            | Self::Reserved(_)
            | Self::UpdateFeed { .. }
            | Self::AcknowledgeFeed { .. }
            | Self::HoldDigest(_)
            | Self::ChangeSettings { .. }
            | Self::RefuseFeedUpdate(..)
            | Self::CollectSpans(_)
            | Self::CollectHistory(_)
            | Self::Tick(_)
            | Self::Collect(_)
            | Self::UpdateFeedInOrder { .. } => None,
        }
    }
}

/// One part of an image. The header comes first.
#[derive(Serialize, Deserialize)]
pub(crate) enum Chunk {
    Header {
        timestamp_bound: Timestamp,
        gc_safe_point: Timestamp,
        store_gc_safe_point: GcSafePoint,
        directory: DirectoryHeader,
    },
    SplitKeys(Vec<Arc<KeyPage>>),
    Decisions(Vec<DecisionPage>),
    /// These follow the split keys, which they refer to.
    Regions(Vec<(PageId, Page)>),
    Feeds(FeedTable),
    Gap(Gap),
    RangeSafePoints(RangeSafePoints),
    Timelines(Timelines),
    /// These follow `Feeds`, which holds the feeds themselves only in formats 2 and 3.
    Feed(Arc<NamedFeed>, FeedUsage),
    ManualMerge(ManualMerge),
    /// Follows `Timelines`.
    FirstStrictTimeline(TimelineId),
    OperatorRequest(RequestRecord),
    Stamps(Vec<Observation>),
    Witnesses(WitnessChange),
    ElapsedTime(Arc<ElapsedTime>),
    /// Follows `Timelines`.
    Restarts(Vec<Restart>),
    /// Of the feed with this name. Follows `Feeds`.
    FeedTotals(String, ChangeTotals),
    DigestHolds(DigestHolds),
    Version(ClusterVersion),
    /// From version 6 on.
    CatalogChanges(CatalogChanges),
    /// From version 7 on.
    Restore(Arc<RestoreRecord>),
    /// From version 7 on. Follows `Feeds`.
    RefusedFeedUpdates(RefusedUpdates),
}

pub(crate) struct State {
    /// No timestamp above this one has been issued.
    pub timestamp_bound: Timestamp,
    pub decisions: DecisionTable,
    /// The history that stores may drop. `decisions` has a GC safe point of its own.
    pub store_gc_safe_point: GcSafePoint,
    pub range_safe_points: LazyRangeSafePoints,
    pub directory: Directory,
    pub stamps: StampRegistry,
    pub witnesses: WitnessChange,
    pub feeds: FeedTable,
    pub timelines: Timelines,
    /// `None` until the first tick, so that the entries of earlier formats keep their effect.
    pub elapsed_time: Option<Arc<ElapsedTime>>,
    pub digest_holds: DigestHolds,
    pub catalog_history: CatalogHistory,
}

impl Default for State {
    fn default() -> Self {
        Self {
            timestamp_bound: Timestamp::ZERO,
            decisions: DecisionTable::new(Timestamp::ZERO),
            store_gc_safe_point: GcSafePoint::default(),
            range_safe_points: LazyRangeSafePoints::default(),
            directory: Directory::default(),
            stamps: StampRegistry::default(),
            witnesses: WitnessChange::default(),
            feeds: FeedTable::default(),
            timelines: Timelines::default(),
            elapsed_time: None,
            digest_holds: DigestHolds::default(),
            catalog_history: CatalogHistory::default(),
        }
    }
}

impl State {
    pub fn apply_command(&mut self, command: Command) {
        match command {
            Command::Advance { timestamp_bound, gc_safe_point } => {
                self.timestamp_bound = self.timestamp_bound.max(timestamp_bound);
                self.decisions.advance_gc_safe_point(gc_safe_point);
            }
            Command::Decide { records, finalized } => {
                records.into_iter().for_each(|record| self.decisions.decide(record));
                finalized.into_iter().for_each(|attempt| self.decisions.finalize(attempt));
            }
            Command::StartTimeline(timeline) => self.start_timeline(timeline),
            Command::StartStrictTimeline(timeline) => {
                self.timelines.first_strict_id.get_or_insert(timeline.id);
                self.start_timeline(timeline);
            }
            Command::CertifyStamps(stamps) => self.stamps.record_observations(stamps),
            Command::ChangeWitnesses(change) => self.witnesses = change,
            Command::StartTimelineAfterRestart(timeline) => {
                let Timeline { id, previous_end_ts: reached_ts, .. } = timeline;
                self.timelines.restarts.push(Restart { id, reached_ts });
                self.apply_command(Command::StartStrictTimeline(timeline));
            }
            Command::AcknowledgeFeed { name, update, received_ts, total_hash } => {
                self.update_feed(&name, &update, received_ts);
                self.feeds.record_total(name, &update, total_hash);
            }
            Command::RefuseFeedUpdate(id, error) => {
                self.feeds.refusals.add_refusal(id, error, self.timestamp_bound);
            }
            Command::HoldDigest(held_ts) => {
                self.digest_holds.add_hold(held_ts, self.timestamp_bound);
                // A member of release 0.3.0 would compute another GC safe point.
                if self.directory.version.active >= Version::V6 {
                    self.digest_holds.merge_holds();
                }
            }
            Command::Directory(command) => {
                if let DirectoryCommand::CreateRestoredRegions { cluster, .. } = &command {
                    self.store_gc_safe_point.history_ts = cluster.source.get_history_ts();
                    add_initial_feeds(&mut self.feeds, cluster);
                }
                let had_catalog_history = self.has_catalog_history();
                self.directory.apply_command(command);
                if self.has_catalog_history() && !had_catalog_history {
                    self.catalog_history.raise_complete_ts(self.timestamp_bound);
                }
            }
            Command::ChangeSettings { settings, received_ts } => {
                let previous = std::mem::replace(&mut self.directory.settings, settings);
                self.catalog_history.record_change(received_ts, CatalogEntry::Settings(previous));
            }
            Command::CollectSpans(point) => self.replay_collection(point, MAX_COLLECTION_STEP),
            Command::CollectHistory(point) => self.replay_collection(point, Duration::ZERO),
            Command::Collect(current_ts) => {
                self.raise_store_point(self.compute_gc_safe_point(current_ts), current_ts);
            }
            Command::Tick(tick) => {
                Arc::make_mut(self.elapsed_time.get_or_insert_default()).apply_tick(tick)
            }
            Command::UpdateFeedInOrder { name, update, received_ts } => {
                self.update_feed(&name, &update, received_ts);
            }
            Command::UpdateFeed { name, update } => {
                self.feeds.apply_update(name, &update, &self.get_history());
            }
        }
    }

    fn has_catalog_history(&self) -> bool {
        self.directory.version.active >= Version::V6
    }

    fn update_feed(&mut self, name: &str, update: &FeedUpdate, received_ts: Timestamp) {
        let is_recorded = self.has_catalog_history()
            && matches!(update, FeedUpdate::Drop { .. } | FeedUpdate::Seek { .. });
        let previous = is_recorded.then(|| self.feeds.get_feed(name).ok().cloned()).flatten();
        self.feeds.apply_ordered_update(name.into(), update, received_ts, &self.get_history());
        if let Some(previous) = previous
            && is_user_feed(&previous)
            && self.feeds.get_feed(name).ok() != Some(&previous)
        {
            self.catalog_history.record_change(received_ts, CatalogEntry::Feed(previous));
        }
    }

    /// Raising the bound keeps the IDs ascending, even if the timeline issues no timestamp.
    pub fn start_timeline(&mut self, timeline: Timeline) {
        self.timestamp_bound = self.timestamp_bound.max(timeline.id.0);
        self.timelines.add_timeline(timeline, self.store_gc_safe_point.history_ts);
    }

    /// Returns the point without the holds of named feeds.
    pub fn compute_gc_safe_point(&self, current_ts: Timestamp) -> GcSafePoint {
        let (history, settings) =
            (History { current_ts, ..self.get_history() }, self.directory.settings);
        GcSafePoint {
            history_ts: history.get_cutoff_ts(settings.history_retention),
            first_try_ms: history.get_cutoff_ts(settings.retry_window).physical_ms(),
        }
    }

    fn replay_collection(&mut self, point: GcSafePoint, clock_lead: Duration) {
        // `point` excludes an unconfirmed step of the timestamps, which must not fail a feed either.
        let max_age = self.directory.settings.history_retention + clock_lead;
        let current_ts = self.timestamp_bound.min(point.history_ts.saturating_add(max_age));
        self.raise_store_point(point, current_ts);
    }

    fn raise_store_point(&mut self, point: GcSafePoint, current_ts: Timestamp) {
        let min_ts = match self.directory.version.active >= Version::V6 {
            // An outage adds no versions, and a digest that has passed one begins before it.
            true => self.timelines.subtract_uptime(
                point.history_ts,
                MAX_EXTENSION + self.directory.settings.history_retention,
            ),
            false => point.history_ts.saturating_sub(MAX_EXTENSION),
        };
        let restarts = &self.timelines.restarts;
        let history_ts = self.digest_holds.limit_collection(point.history_ts, min_ts, restarts);
        let point = GcSafePoint { history_ts, ..point };
        let held_point =
            self.feeds.limit_collection(point, &History { current_ts, ..self.get_history() });
        self.store_gc_safe_point = self.store_gc_safe_point.merge(held_point);
        self.catalog_history.drop_changes_below(self.store_gc_safe_point.history_ts);
        self.range_safe_points
            .apply_collection(self.feeds.limit_range_safe_points(point.history_ts));
    }

    pub fn get_history(&self) -> History {
        History {
            gc_safe_point: self.store_gc_safe_point,
            range_safe_points: self.range_safe_points.clone(),
            current_ts: self.timestamp_bound,
            elapsed_time: self.elapsed_time.clone(),
            version: self.directory.version.active,
            restore: self.directory.get_restore_record().cloned(),
        }
    }

    /// Takes a consistent image, at the cost of one pointer per page.
    pub fn take_image(&self, chunk_bytes: usize) -> Image {
        let header = Chunk::Header {
            timestamp_bound: self.timestamp_bound,
            gc_safe_point: self.decisions.get_gc_safe_point(),
            store_gc_safe_point: self.store_gc_safe_point,
            directory: self.directory.get_header(),
        };
        let key_chunks =
            group_pages(self.directory.list_key_pages(), chunk_bytes, |page| page.count_bytes());
        let decision_chunks = group_pages(self.decisions.list_pages(), chunk_bytes, |page| {
            size_of::<DecisionPage>() + size_of_val(&page.1[..])
        });
        let region_chunks = group_pages(self.directory.regions.list_pages(), chunk_bytes, |page| {
            page.1.count_bytes()
        });
        let mut chunks = VecDeque::from([header]);
        chunks.extend(key_chunks.into_iter().map(Chunk::SplitKeys));
        chunks.extend(decision_chunks.into_iter().map(Chunk::Decisions));
        let stamp_chunks =
            group_pages(self.stamps.list_entries(), chunk_bytes, Observation::count_bytes);
        chunks.extend(stamp_chunks.into_iter().map(Chunk::Stamps));
        chunks.push_back(Chunk::Witnesses(self.witnesses.clone()));
        chunks.extend(region_chunks.into_iter().map(Chunk::Regions));
        chunks.extend(self.directory.gaps.iter().cloned().map(Chunk::Gap));
        chunks.extend(self.directory.manual_merges.list_merges().cloned().map(Chunk::ManualMerge));
        chunks
            .extend(self.directory.request_log.list_records().cloned().map(Chunk::OperatorRequest));
        chunks.push_back(Chunk::RangeSafePoints(RangeSafePoints::clone(&self.range_safe_points)));
        chunks.push_back(Chunk::Timelines(self.timelines.clone()));
        chunks.extend(self.timelines.first_strict_id.map(Chunk::FirstStrictTimeline));
        chunks.extend(self.elapsed_time.clone().map(Chunk::ElapsedTime));
        chunks.push_back(Chunk::Restarts(self.timelines.restarts.clone()));
        chunks.push_back(Chunk::DigestHolds(self.digest_holds.clone()));
        chunks.push_back(Chunk::Version(self.directory.version));
        chunks.extend(self.directory.get_restore_record().cloned().map(Chunk::Restore));
        let (feed_table, feeds) = self.feeds.split_table();
        chunks.push_back(Chunk::Feeds(feed_table));
        chunks.extend(feeds.map(|(feed, usage)| Chunk::Feed(feed, usage)));
        chunks
            .extend(self.feeds.list_totals().map(|(name, totals)| Chunk::FeedTotals(name, totals)));
        if !self.feeds.refusals.is_empty() {
            chunks.push_back(Chunk::RefusedFeedUpdates(self.feeds.refusals.clone()));
        }
        if self.has_catalog_history() {
            let CatalogChanges { complete_ts, changes } =
                self.catalog_history.list_changes(Timestamp::ZERO);
            let mut groups =
                group_pages(changes.into_iter(), chunk_bytes, codec::count_encoded_bytes);
            groups.resize(groups.len().max(1), Vec::new());
            let parts = groups.into_iter().map(|changes| CatalogChanges { complete_ts, changes });
            chunks.extend(parts.map(Chunk::CatalogChanges));
        }
        Image(chunks)
    }

    /// Adds the next chunk of an image to a state that started as the default.
    pub fn load_chunk(&mut self, encoded_chunk: &[u8]) -> Result<(), codec::DecodeError> {
        match codec::decode(encoded_chunk)? {
            Chunk::Header { timestamp_bound, gc_safe_point, store_gc_safe_point, directory } => {
                self.store_gc_safe_point = store_gc_safe_point;
                self.timestamp_bound = timestamp_bound;
                self.decisions = DecisionTable::new(gc_safe_point);
                self.directory = Directory::from_header(directory);
            }
            Chunk::SplitKeys(pages) if !pages.iter().all(|page| page.is_valid()) => {
                return Err(codec::DecodeError::InvalidValue("a page of split keys"));
            }
            Chunk::SplitKeys(pages) => self.directory.load_key_pages(pages),
            Chunk::Gap(gap) => self.directory.apply_command(DirectoryCommand::RecordGap(gap)),
            Chunk::ManualMerge(merge) => self.directory.manual_merges.add_merge(merge),
            Chunk::OperatorRequest(record) => self.directory.request_log.add_record(record),
            Chunk::RangeSafePoints(points) => self.range_safe_points = points.into(),
            Chunk::Timelines(timelines) => self.timelines = timelines,
            Chunk::FirstStrictTimeline(id) => self.timelines.first_strict_id = Some(id),
            Chunk::ElapsedTime(elapsed_time) => self.elapsed_time = Some(elapsed_time),
            Chunk::Restarts(restarts) => self.timelines.restarts = restarts,
            Chunk::FeedTotals(name, totals) => self.feeds.load_totals(name, totals),
            Chunk::DigestHolds(holds) => self.digest_holds = holds,
            Chunk::Version(version) => self.directory.version = version,
            Chunk::CatalogChanges(part) => self.catalog_history.load_changes(part),
            Chunk::Restore(record) => {
                self.directory.apply_command(DirectoryCommand::UpdateRestore(record));
            }
            Chunk::RefusedFeedUpdates(refusals) => self.feeds.refusals = refusals,
            Chunk::Feeds(feeds) => self.feeds = feeds,
            Chunk::Feed(feed, usage) => self.feeds.load_feed(feed, usage),
            Chunk::Stamps(stamps) => self.stamps.record_observations(stamps),
            Chunk::Witnesses(change) => self.witnesses = change,
            Chunk::Decisions(pages) => self.decisions.load_pages(pages),
            Chunk::Regions(pages) => {
                for (id, page) in pages {
                    self.directory.regions.load_page(id, page)?;
                }
            }
        }
        Ok(())
    }
}

/// The state at one log position. It shares its pages with the live state until they change.
pub(crate) struct Image(VecDeque<Chunk>);

impl Image {
    pub fn encode_next_chunk(&mut self) -> Option<Bytes> {
        Some(codec::encode(&self.0.pop_front()?).into())
    }

    pub fn encode_chunks(mut self) -> impl Iterator<Item = Bytes> {
        std::iter::from_fn(move || self.encode_next_chunk())
    }
}

/// Groups consecutive pages. A group exceeds `max_bytes` only if it has a single page.
fn group_pages<Page>(
    pages: impl Iterator<Item = Page>,
    max_bytes: usize,
    count_bytes: impl Fn(&Page) -> usize,
) -> Vec<Vec<Page>> {
    let mut groups: Vec<Vec<Page>> = Vec::new();
    let mut group_bytes = 0;
    for page in pages {
        let page_bytes = count_bytes(&page);
        group_bytes += page_bytes;
        match groups.last_mut() {
            Some(group) if group_bytes <= max_bytes => group.push(page),
            _ => {
                group_bytes = page_bytes;
                groups.push(vec![page]);
            }
        }
    }
    groups
}
