//! Requests and imports the chunks of a worker's pulls, within its limits.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use torpor_engine::{DeletedRowRemover, Replacement};
use torpor_proto::message::{QueryId, RegionBody, RegionMessage, SnapshotPull};
use torpor_proto::{Epoch, KeyRange, MonotonicTime, RegionId, Timestamp};

use super::import::{ImportPermit, ImportResult, ImportedChunk};
use super::local_source::{AnnouncedMoves, LocalSource};
use super::pruning::Pruning;
use super::pull::{CHUNK_TIMEOUT_ROUNDS, ChunkRequest, Pull, Replay};
use super::transfer_check::TransferCheck;
use super::{MAX_LEARNER_CHUNK_BYTES, Offer, PendingTable, RateLimit};
use crate::Counter;
use crate::worker::{Environment, Output};

/// The most chunks that one worker has requested or is importing, one per region.
const MAX_CHUNKS_IN_FLIGHT: usize = 16;
const PROBE_INTERVAL_ROUNDS: u32 = 2;
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;
/// The local keys that a replacement removes at once. A batch takes several times that in memory, and one flush.
const REMOVAL_BATCH_BYTES: usize = 1 << 20;

pub(crate) struct Pulls {
    pulls: BTreeMap<RegionId, Pull>,
    /// The pulls that wait for their turn: the blocking ones, those of voters, and those of learners.
    queues: [VecDeque<RegionId>; 3],
    in_flight_count: usize,
    /// A request reserves a learner's chunk, and the import settles the difference.
    rate_limit: RateLimit,
    announced_moves: AnnouncedMoves,
}

impl Pulls {
    pub fn new(rate_limit: RateLimit) -> Self {
        let (pulls, queues, in_flight_count, announced_moves) = Default::default();
        Self { pulls, queues, in_flight_count, rate_limit, announced_moves }
    }

    /// The scheduler moves a replica of `region` to this store, and has no doubt about the outgoing one.
    pub fn announce_move(&mut self, region: RegionId, epoch: Epoch) {
        self.announced_moves.add_move(region, epoch);
    }

    pub fn contains(&self, region: RegionId) -> bool {
        self.pulls.contains_key(&region)
    }

    pub fn is_replaying(&self, region: RegionId) -> bool {
        self.pulls.get(&region).is_some_and(|pull| pull.replay.is_some())
    }

    /// Takes back a finished pull, for which task `id` reads stored entries.
    pub(super) fn start_replay(&mut self, pull: Pull, id: QueryId) {
        let pull = Pull { import: Some(id), replay: Some(Replay::Reading), ..pull };
        self.pulls.insert(pull.offer.get_region_id(), pull);
    }

    pub(super) fn find_replaying_pull(
        &mut self,
        region: RegionId,
        id: QueryId,
    ) -> Option<&mut Pull> {
        self.pulls.get_mut(&region).filter(|pull| pull.import == Some(id))
    }

    pub fn find_offer(&self, region: RegionId) -> Option<&Offer> {
        Some(&self.pulls.get(&region)?.offer)
    }

    pub(super) fn find_pull(&self, region: RegionId) -> Option<&Pull> {
        self.pulls.get(&region)
    }

    fn get_queue(&mut self, region: RegionId) -> &mut VecDeque<RegionId> {
        let ([blocking, voters, learners], pull) = (&mut self.queues, &self.pulls[&region]);
        match pull.offer.is_for_voter() {
            _ if pull.is_blocking => blocking,
            true => voters,
            false => learners,
        }
    }

    /// Moves the pull of `region` ahead of the backlog, because the region commits nothing without it.
    pub fn mark_blocking(&mut self, region: RegionId) {
        if let Some(pull) = self.pulls.get_mut(&region)
            && !mem::replace(&mut pull.is_blocking, true)
        {
            self.get_queue(region).push_back(region);
        }
    }

    pub(super) fn start_pull(
        &mut self,
        offer: Offer,
        since: Option<Timestamp>,
        now: MonotonicTime,
    ) {
        let region = offer.get_region_id();
        self.pulls.insert(region, Pull::new(offer, since, now));
        self.get_queue(region).push_back(region);
    }

    /// Starts a creation in a range whose rows have every commit at or below `since`.
    pub(super) fn start_pull_over_copies(
        &mut self,
        offer: Offer,
        since: Timestamp,
        now: MonotonicTime,
    ) {
        let region = offer.get_region_id();
        self.start_pull(offer, Some(since), now);
        self.pulls.get_mut(&region).expect("the pull was just started").is_creation = true;
    }

    /// Starts a creation in a range with any rows. `diverged_ranges` can have commits that the region lacks.
    pub(super) fn start_replacement(
        &mut self,
        offer: Offer,
        diverged_ranges: Vec<KeyRange>,
        fence: u64,
        now: MonotonicTime,
    ) {
        let range = offer.get_range().clone();
        let replacement = Some(Replacement::new(range, diverged_ranges, REMOVAL_BATCH_BYTES));
        let pull = Pull { replacement, fence: Some(fence), ..Pull::new(offer, None, now) };
        self.pulls.insert(pull.offer.get_region_id(), pull);
    }

    /// Starts a pull that frees space in retained copies. One of all versions needs a `fence`.
    pub(super) fn start_pruning(
        &mut self,
        offer: Offer,
        since: Option<Timestamp>,
        fence: Option<u64>,
        is_creation_deferred: bool,
        now: MonotonicTime,
    ) {
        let (region, range) = (offer.get_region_id(), offer.get_range().clone());
        let remover = since.is_none().then(|| DeletedRowRemover::new(range, REMOVAL_BATCH_BYTES));
        let (remover, has_refused_write) = (remover.map(Mutex::new).map(Arc::new), Arc::default());
        let pruning = Some(Pruning { remover, has_refused_write, is_creation_deferred });
        let pull = Pull { pruning, fence, is_creation: true, ..Pull::new(offer, since, now) };
        self.pulls.insert(region, pull);
        self.get_queue(region).push_back(region);
    }

    /// Lets the pulls begin whose fences are at or below `sequence`.
    pub fn end_fences(&mut self, sequence: u64) {
        let regions = self.pulls.iter_mut().filter_map(|(region, pull)| {
            pull.fence.take_if(|fence| *fence <= sequence).map(|_| *region)
        });
        for region in Vec::from_iter(regions) {
            self.get_queue(region).push_back(region);
        }
    }

    /// The region's pull has requested nothing.
    pub(super) fn replace_offer(&mut self, offer: Offer, now: MonotonicTime) {
        let pull = self.pulls.get_mut(&offer.get_region_id()).expect("the pull was just found");
        (pull.offer, pull.started_at, pull.source_heard_at) = (offer, now, now);
        pull.local_source = None;
    }

    /// No chunk of the pull is written after this call.
    pub(super) fn remove_pull(&mut self, region: RegionId) -> Option<Pull> {
        let pull = self.pulls.remove(&region)?;
        pull.permit.revoke();
        self.in_flight_count -= usize::from(pull.request.as_ref().is_some_and(|it| it.is_counted));
        Some(pull)
    }

    /// The region's pull has replaced one whose timeout had `previous_doublings`.
    pub(super) fn double_timeout(&mut self, region: RegionId, previous_doublings: u32) {
        if let Some(pull) = self.pulls.get_mut(&region) {
            pull.timeout_doublings = (previous_doublings + 1).min(MAX_TIMEOUT_DOUBLINGS);
        }
    }

    pub(super) fn continue_pull_from(&mut self, offer: &Offer, now: MonotonicTime) {
        let region = offer.get_region_id();
        let pull = self.pulls.get_mut(&region).expect("the pull was just found");
        (pull.offer.source, pull.offer.leader_term) = (offer.source, offer.leader_term);
        (pull.started_at, pull.source_heard_at) = (now, now);
        if let Some(id) = pull.request.as_ref().map(|request| request.id) {
            self.repeat_lost_request(region, id);
        }
    }

    /// Ends the request `id`. Returns the region's pull if that request was outstanding.
    pub(super) fn finish_request(&mut self, region: RegionId, id: QueryId) -> Option<&Pull> {
        let pull = self.pulls.get_mut(&region)?;
        let request = pull.request.take_if(|request| request.id == id)?;
        self.in_flight_count -= usize::from(request.is_counted);
        Some(pull)
    }

    /// Returns whether the request `id` was for the local source. Another one then replaces it.
    pub(super) fn handle_local_refusal(&mut self, region: RegionId, id: QueryId) -> bool {
        let pull = self.pulls.get_mut(&region);
        let pull =
            pull.filter(|pull| pull.request.as_ref().is_some_and(|it| it.id == id && it.is_local));
        let Some(source) = pull.and_then(|pull| pull.local_source.as_mut()) else { return false };
        source.record_refusal();
        self.repeat_lost_request(region, id);
        true
    }

    pub fn repeat_lost_request(&mut self, region: RegionId, id: QueryId) {
        if self.finish_request(region, id).is_some() {
            self.get_queue(region).push_front(region);
        }
    }

    /// Returns the first waiting pull, if the limits admit another chunk of it.
    fn take_next_pull(&mut self, env: &Environment) -> Option<&mut Pull> {
        let tuning = &env.config.tuning;
        loop {
            let queue = self.queues.iter_mut().find(|queue| !queue.is_empty())?;
            let is_waiting = |pull: &&mut Pull| {
                pull.request.is_none() && pull.import.is_none() && pull.fence.is_none()
            };
            let Some(pull) = self.pulls.get_mut(&queue[0]).filter(is_waiting) else {
                queue.pop_front();
                continue;
            };
            let urgency = pull.get_urgency(&env.liveness);
            let divisor = pull.get_chunk_divisor();
            if self.in_flight_count >= divisor * MAX_CHUNKS_IN_FLIGHT
                || !self.rate_limit.has_tokens(urgency, env.now, tuning)
            {
                return None;
            }
            let chunk_bytes = tuning.snapshot_chunk_bytes.min(MAX_LEARNER_CHUNK_BYTES);
            if pull.local_source.is_none() {
                pull.local_source = self.announced_moves.take_source(&pull.offer);
            }
            pull.reserved_cost = urgency.get_cost(chunk_bytes / divisor, tuning);
            self.rate_limit.take_tokens(pull.reserved_cost);
            self.in_flight_count += 1;
            return self.pulls.get_mut(&queue.pop_front()?);
        }
    }

    /// A request waits for the log, so a slow disk slows the transfer instead of filling memory.
    pub fn request_chunks(&mut self, env: &Environment, output: &mut Output) {
        // The pulls divide the window, so that larger chunks take no more memory than many pulls do.
        let max_factor = (MAX_CHUNKS_IN_FLIGHT / self.pulls.len().max(1)).max(1) as u8;
        while let Some(pull) = self.take_next_pull(env) {
            let (id, offer) = (output.take_query_id(), &pull.offer);
            let probe_at = env.now + env.get_rounds(CHUNK_TIMEOUT_ROUNDS);
            pull.first_request_at.get_or_insert(env.now);
            pull.last_request_at = env.now;
            pull.chunk_size.factor = pull.chunk_size.factor.min(max_factor);
            let local_peer = pull.local_source.as_mut().and_then(LocalSource::take_peer);
            let is_local = local_peer.is_some();
            pull.request =
                Some(ChunkRequest { id, sent_at: env.now, probe_at, is_counted: true, is_local });
            let (gc_safe_point, range_safe_points) =
                super::export::get_range_points(&env.engine, offer.get_range());
            let body = RegionBody::SnapshotPull(Box::new(SnapshotPull {
                id,
                applied_index: offer.applied.index,
                range: offer.get_range().clone(),
                // The source takes zero for a creation, which holds no stale version.
                since: pull.since.map_or(Timestamp::ZERO, |since| since.max(Timestamp(1))),
                until: offer.state.summary.newest_commit_ts,
                cursor: pull.cursor.clone(),
                size_factor: pull.chunk_size.factor,
                gc_safe_point,
                range_safe_points,
            }));
            let source = local_peer.unwrap_or(offer.source);
            let message =
                RegionMessage::new(offer.get_region_id(), offer.recipient, source.replica, body);
            output.send_after_sync(source.store, message);
        }
    }

    /// Returns the table of a pull that creates a large replica. A small one would cost a file and its syncs.
    ///
    /// The first chunk decides. The size falls when history expires, and only the last chunk ingests a table.
    pub(super) fn select_table(
        &mut self,
        region: RegionId,
        env: &Environment,
    ) -> Option<PendingTable> {
        let pull = self.pulls.get_mut(&region)?;
        if pull.cursor.is_empty() {
            let history_ts = env.engine.get_gc_safe_point().history_ts;
            let is_large = pull.offer.state.get_estimated_bytes(history_ts)
                >= env.config.tuning.min_table_bytes;
            let needs_table = is_large && !pull.has_local_rows() && !pull.has_table_failed;
            pull.table = needs_table.then(PendingTable::default);
        }
        pull.table.clone()
    }

    /// Returns the permit for the task that writes the chunk of request `id`.
    pub(super) fn start_import(&mut self, region: RegionId, id: QueryId) -> ImportPermit {
        let pull = self.pulls.get_mut(&region).expect("the pull was just found");
        pull.import = Some(id);
        self.in_flight_count += 1;
        pull.permit.clone()
    }

    /// Removes and returns the pull if this was its last chunk.
    ///
    /// The chunk of an abandoned pull needs no log record: no state will rely on it, and if its range
    /// was released, the deletion waits for the task.
    pub(super) fn finish_import(
        &mut self,
        result: ImportResult,
        env: &Environment,
        output: &mut Output,
    ) -> Option<Pull> {
        let ImportResult { region, id, imported, .. } = result;
        self.in_flight_count -= 1;
        let pull = self.pulls.get_mut(&region)?;
        pull.import.take_if(|import| *import == id)?;
        if let Some(ImportedChunk { log_items, byte_count, next_cursor }) = imported {
            output.counters.increment(Counter::SnapshotChunks);
            let urgency = pull.get_urgency(&env.liveness);
            let cost = urgency.get_cost(byte_count, &env.config.tuning);
            self.rate_limit.take_tokens(cost - pull.reserved_cost);
            output.log.encoded_items.extend(log_items);
            if let Some(Replay::Importing(applied, state)) = pull.replay.take() {
                (pull.offer.applied, pull.offer.state) = (applied, *state);
            }
            let Some(cursor) = next_cursor else { return self.pulls.remove(&region) };
            (pull.cursor, pull.has_new_chunk, pull.refused_at) = (cursor, true, None);
            pull.chunk_size.record_chunk(env.now - pull.last_request_at);
        } else if pull.replay.is_some() {
            return self.pulls.remove(&region);
        } else {
            // Single chunks can wait for space, and keep their progress.
            if pull.table.take().is_some() {
                pull.has_table_failed = true;
                pull.cursor.clear();
                pull.check = TransferCheck::new(pull.since.is_none());
            }
            pull.refused_at.get_or_insert(env.now);
            // A full disk may still have space for a smaller chunk.
            pull.chunk_size.factor = 1;
        }
        self.get_queue(region).push_front(region);
        None
    }

    /// Once a round: tells the scheduler which moves advance.
    pub(super) fn report_progress(&mut self, now: MonotonicTime, output: &mut Output) {
        output.region_reports.extend(self.pulls.values_mut().filter_map(|it| it.take_report(now)));
    }

    /// Once a round: asks each source that answers whether its late chunk is lost.
    pub(super) fn probe_sources(&mut self, env: &Environment, output: &mut Output) {
        let (now, min_interval) = (env.now, env.get_rounds(PROBE_INTERVAL_ROUNDS));
        let mut late_requests = Vec::new();
        for (region, Pull { offer, local_source, request, source_heard_at, .. }) in &mut self.pulls
        {
            let is_answering = env.liveness.can_replicate_to(offer.source.store);
            if is_answering {
                *source_heard_at = now;
            }
            let Some(request) = request.as_mut().filter(|it| it.probe_at <= now) else { continue };
            if request.is_local {
                // That store need not be a neighbor, so no check tells whether it runs.
                *local_source = None;
                late_requests.push((*region, request.id));
            } else if is_answering {
                request.probe_at =
                    now + min_interval.max((now - request.sent_at) / 8).min(MAX_PROBE_INTERVAL);
                let probe = offer.address_reply(RegionBody::ChunkProbe { id: request.id });
                // It must not overtake its request.
                output.send_after_sync(offer.source.store, probe);
            } else {
                self.in_flight_count -= usize::from(mem::take(&mut request.is_counted));
            }
        }
        late_requests.into_iter().for_each(|(region, id)| self.repeat_lost_request(region, id));
    }

    /// Omits those that have received data for `timeout`, since a transfer can delay the checks.
    pub(super) fn list_silent_regions(
        &self,
        timeout: Duration,
        env: &Environment,
    ) -> Vec<RegionId> {
        let silent_pulls = self.pulls.iter().filter(|(_, pull)| {
            pull.is_source_silent(env)
                && (!pull.has_received_data() || env.now - pull.source_heard_at >= timeout)
        });
        silent_pulls.map(|(region, _)| *region).collect()
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::region::{Peer, RegionDescriptor};
    use torpor_proto::{NodeId, ReplicaId};

    use super::*;
    use crate::region::RegionState;
    use crate::{Control, StoreConfig};
    use torpor_engine::MemoryEngine;

    #[test]
    fn refused_chunk_is_requested_again_at_the_smallest_size() {
        let (config, now, region) =
            (StoreConfig::create_for_test(), MonotonicTime::default(), RegionId(1));
        let mut output = Output::new(&config, 0);
        let liveness = Control::new(config.clone(), [], None, now).get_liveness().clone();
        let env = Environment::new(config, Arc::new(MemoryEngine::new()), liveness, now);
        let voters = [4, 5, 6].map(|id| Peer { replica: ReplicaId(id), store: NodeId(id) });
        let state = RegionState::new(RegionDescriptor {
            id: region,
            epoch: Default::default(),
            range: KeyRange::default(),
            voters: voters.into(),
            replica_move: None,
        });
        let offer = Offer {
            source: voters[1],
            recipient: voters[0].replica,
            leader_term: None,
            applied: Default::default(),
            state,
            is_urgent: false,
            is_data_needed: false,
            log_start: Default::default(),
        };
        let mut pulls = Pulls::new(RateLimit::default());
        pulls.start_pull(offer, None, now);
        let factors = [true, true, false].map(|is_written| {
            pulls.request_chunks(&env, &mut output);
            let id = pulls.pulls[&region].request.as_ref().unwrap().id;
            // As after the chunk's arrival: the import takes over the request's count.
            let pull = pulls.pulls.get_mut(&region).unwrap();
            (pull.request, pull.import) = (None, Some(id));
            let chunk = ImportedChunk {
                log_items: Vec::new(),
                byte_count: 0,
                next_cursor: Some("a".into()),
            };
            let imported = is_written.then_some(chunk);
            let result = ImportResult { region, id, imported, mismatch: None };
            pulls.finish_import(result, &env, &mut output);
            pulls.pulls[&region].chunk_size.factor
        });
        assert_eq!(factors, [2, 4, 1]);
    }
}
