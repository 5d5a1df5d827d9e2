//! The leader's answers about named feeds. Updates are pipelined, since each is validated again
//! when it is applied.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use torpor_proto::named_feed::{
    ConsumerProgress, FeedRequest, FeedResponse, FeedUpdate, NamedFeed,
};
use torpor_proto::placement::PlacementResponse;
use torpor_proto::version::Version;
use torpor_proto::{Error, LogIndex, Timestamp};
use torpor_raft::RaftGroup;

use super::{Answer, JobQueue, MAX_QUEUED_CONSUMER_JOBS, Origin};
use crate::feeds::{RefusedUpdates, UpdateId, check_consumer, identify_consumer};
use crate::message::BatchResult;
use crate::state::{Command, State};

/// Consumers wait this long for the caller of a refused seek or drop to fetch a new timestamp, and then
/// for as long as its request took to arrive. No order depends on either duration.
const MIN_DEFERRAL: Duration = Duration::from_secs(2);
/// A request that took longer has probably been abandoned.
const MAX_REQUEST_DELAY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct FeedPipeline {
    /// Each request with the log index that it waits for, and the refusal that follows that entry.
    queue: JobQueue<(FeedRequest, LogIndex, Option<Error>), MAX_QUEUED_CONSUMER_JOBS>,
    /// By feed name and shard index.
    progress: BTreeMap<(String, u32), ConsumerProgress>,
    /// By feed name and the request's shard index: until when consumers wait for its repetition.
    deferrals: BTreeMap<(String, Option<u32>), Timestamp>,
    /// Version 6 cannot replicate them, so only this leader knows those from before the finalization.
    unreplicated_refusals: RefusedUpdates,
}

impl FeedPipeline {
    pub fn add_request(&mut self, origin: Origin, request: FeedRequest) {
        self.queue.push_job(origin, (request, LogIndex::default(), None));
    }

    /// An update is answered from a state that reflects it, and that state is committed.
    pub fn run_requests(
        &mut self,
        raft: &mut RaftGroup,
        state: &State,
        last_issued: Timestamp,
        answers: &mut Vec<Answer>,
    ) {
        self.deferrals.retain(|_, end_ts| last_issued < *end_ts);
        let mut waiting = VecDeque::new();
        while let Some((origin, (request, mut index, mut refusal))) = self.queue.0.pop_front() {
            if index <= raft.get_applied().index {
                if let Some(result) = self.try_answer(&request, state, last_issued).transpose() {
                    if let Err(error) = &result
                        && let Some(command) = self.record_refusal(&request, error, state)
                    {
                        waiting
                            .push_back((origin, (request, raft.propose(command.encode()), None)));
                        continue;
                    }
                    let result = refusal.map_or(result, Err).map(PlacementResponse::Feed);
                    answers.push((origin, BatchResult::Directory(result)));
                    continue;
                }
                let (name, update, total_hash) = match request.clone() {
                    FeedRequest::Update { name, update, source, .. } => {
                        (name, update, source.total_hash)
                    }
                    FeedRequest::Consume { name, request } => {
                        (name, request.build_attachment(), None)
                    }
                    request => unreachable!("{request:?} needs no log entry"),
                };
                // The drop of an absent feed is recorded only to refuse a late create.
                refusal = (state.feeds.get_feed(&name).err())
                    .filter(|_| matches!(update, FeedUpdate::Drop { .. }));
                // A new leader may not have issued a timestamp yet.
                let received_ts = match last_issued {
                    Timestamp::ZERO => state.timestamp_bound,
                    _ => last_issued,
                };
                let command = match total_hash {
                    Some(total_hash) => {
                        Command::AcknowledgeFeed { name, update, received_ts, total_hash }
                    }
                    None => Command::UpdateFeedInOrder { name, update, received_ts },
                };
                index = raft.propose(command.encode());
            }
            waiting.push_back((origin, (request, index, refusal)));
        }
        self.queue.0 = waiting;
    }

    /// Returns `None` for an update that needs a log entry.
    fn try_answer(
        &mut self,
        request: &FeedRequest,
        state: &State,
        last_issued: Timestamp,
    ) -> Result<Option<FeedResponse>, Error> {
        let feeds = &state.feeds;
        Ok(Some(match request {
            FeedRequest::List => {
                FeedResponse::Feeds(feeds.list_feeds().map(omit_scan_keys).collect())
            }
            FeedRequest::ListCatalogChanges { from_ts } => {
                FeedResponse::CatalogChanges(state.catalog_history.list_changes(*from_ts))
            }
            FeedRequest::GetStatus { name } => {
                let feed = feeds.get_feed(name)?.clone();
                let progress = (0..).zip(&feed.shards).map(|(index, shard)| {
                    let progress = self.progress.get(&(name.clone(), index)).copied();
                    progress.filter(|progress| progress.reported_ts > shard.seek_ts)
                });
                FeedResponse::Status { progress: progress.collect(), feed }
            }
            FeedRequest::Report { name, consumer, sent_ts, readable_ranges } => {
                feeds.check_read_access(name, readable_ranges.as_deref())?;
                check_consumer(feeds.get_feed(name)?, *consumer)?;
                let progress = ConsumerProgress { sent_ts: *sent_ts, reported_ts: last_issued };
                self.progress.insert((name.clone(), consumer.shard.index), progress);
                FeedResponse::Done
            }
            FeedRequest::Consume { name, request } => {
                feeds.admit_consumer(name, request, &state.get_history())?;
                return self.try_finish_update(
                    name,
                    &request.build_attachment(),
                    state,
                    last_issued,
                );
            }
            FeedRequest::GetShard { name, shard_index, readable_ranges } => {
                feeds.check_read_access(name, readable_ranges.as_deref())?;
                let definition = feeds.get_feed(name)?.definition.clone();
                FeedResponse::Shard((definition, feeds.find_total(name, *shard_index)))
            }
            FeedRequest::Describe { name, readable_ranges } => {
                feeds.check_read_access(name, readable_ranges.as_deref())?;
                FeedResponse::Feed(feeds.get_feed(name)?.clone())
            }
            FeedRequest::Update { name, update, readable_ranges, source } => {
                if state.timelines.check_position(source.position, last_issued)?.is_some() {
                    return Ok(Some(FeedResponse::Unproven));
                }
                // A feed that is created again before the entry applies has none of this one's sessions.
                feeds.check_read_access(name, readable_ranges.as_deref())?;
                return self.try_finish_update(name, update, state, last_issued);
            }
        }))
    }

    fn try_finish_update(
        &mut self,
        name: &str,
        update: &FeedUpdate,
        state: &State,
        last_issued: Timestamp,
    ) -> Result<Option<FeedResponse>, Error> {
        let feeds = &state.feeds;
        let is_pending = feeds.is_update_pending(name, update, &state.get_history());
        let is_pending = match (is_pending, UpdateId::from_update(name, update)) {
            (Ok(true), Some(id)) => self.unreplicated_refusals.check_update(&id).map(|()| true),
            (is_pending, _) => is_pending,
        };
        self.track_refusal(name, update, &is_pending, last_issued);
        if is_pending? {
            return Ok(self.is_deferred(name, update).then_some(FeedResponse::Deferred));
        }
        Ok(Some(match update {
            FeedUpdate::Create { .. } | FeedUpdate::Seek { .. } => {
                FeedResponse::Feed(feeds.get_feed(name)?.clone())
            }
            FeedUpdate::Attach { request_ts, shard_index, .. } => {
                let feed = feeds.get_feed(name)?;
                let consumer = identify_consumer(feed, *shard_index, *request_ts)?;
                let acknowledged = check_consumer(feed, consumer)?.acknowledged.clone();
                FeedResponse::Attached {
                    definition: feed.definition.clone(),
                    consumer,
                    acknowledged,
                }
            }
            FeedUpdate::Drop { .. } => {
                self.progress.retain(|(name, _), _| feeds.get_feed(name).is_ok());
                FeedResponse::Done
            }
            FeedUpdate::Acknowledge { .. } => FeedResponse::Done,
        }))
    }

    /// Returns the command that must be applied before `request` is refused with `error`.
    fn record_refusal(
        &mut self,
        request: &FeedRequest,
        error: &Error,
        state: &State,
    ) -> Option<Command> {
        let FeedRequest::Update { name, update, .. } = request else { return None };
        let id = UpdateId::from_update(name, update).filter(|id| {
            RefusedUpdates::needs_record(error) && state.feeds.refusals.check_update(id).is_ok()
        })?;
        // Such a record could be evicted at once, and no caller that takes its timestamp from the cluster has one.
        if state.directory.version.active >= Version::V7 && !id.is_invented(state.timestamp_bound) {
            return Some(Command::RefuseFeedUpdate(id, error.clone()));
        }
        self.unreplicated_refusals.add_refusal(id, error.clone(), state.timestamp_bound);
        None
    }

    fn track_refusal(
        &mut self,
        name: &str,
        update: &FeedUpdate,
        is_pending: &Result<bool, Error>,
        last_issued: Timestamp,
    ) {
        let (key, request_ts) = match *update {
            FeedUpdate::Seek { shard_index, request_ts, .. } => {
                ((name.into(), shard_index), request_ts)
            }
            FeedUpdate::Drop { request_ts } => ((name.into(), None), request_ts),
            _ => return,
        };
        match is_pending {
            Ok(true) => None,
            Err(Error::Fenced(_) | Error::Superseded(_)) => {
                let delay = Duration::from_millis(
                    last_issued.physical_ms().saturating_sub(request_ts.physical_ms()),
                );
                let delay = if delay < MAX_REQUEST_DELAY { delay } else { Duration::ZERO };
                self.deferrals.insert(key, last_issued.saturating_add(MIN_DEFERRAL + delay))
            }
            _ => self.deferrals.remove(&key),
        };
    }

    /// Returns whether `update` would make the repetition of a refused seek or drop fail too.
    fn is_deferred(&self, name: &str, update: &FeedUpdate) -> bool {
        let index = match update {
            FeedUpdate::Attach { shard_index, .. } => shard_index.unwrap_or(0),
            FeedUpdate::Acknowledge { consumer, .. } => consumer.shard.index,
            _ => return false,
        };
        [None, Some(index)].into_iter().any(|it| self.deferrals.contains_key(&(name.into(), it)))
    }
}

fn omit_scan_keys(feed: &NamedFeed) -> NamedFeed {
    let mut feed = feed.clone();
    let scan_keys = feed.shards.iter_mut().filter_map(|shard| shard.acknowledged.scan_key.as_mut());
    scan_keys.for_each(|key| key.clear());
    feed
}
