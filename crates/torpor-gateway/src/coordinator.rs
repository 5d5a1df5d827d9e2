//! Commits a transaction across regions: lock every part, decide, resolve.
//!
//! Only this coordinator can ask to commit its attempt. So it may release the locks freely until it
//! has asked, and afterwards only by the decision. A coordinator may stop at any point: the leaders
//! then finish or abort the attempt by themselves.
//!
//! The first attempt locks all parts in parallel. If an older transaction uses one of them, or its region
//! is unavailable, the attempt releases everything. The next one waits for that part alone, so it holds
//! up no other key and no other transaction.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use torpor_flow::estimate_coordination_cost;
use torpor_proto::placement::{Decision, DecisionIntent, DecisionRequest};
use torpor_proto::request::{ClientId, RegionOperation, RegionRequest, Reply, Request, Response};
use torpor_proto::route_page::{Position, Route};
use torpor_proto::service_class::ServiceClass;
use torpor_proto::txn::{
    AttemptId, ContentHash, CoordinateRequest, LockRequest, LockResponse, Outcome, OutcomeRequest,
    RetryKey, Txn,
};
use torpor_proto::{Error, MonotonicTime, RegionId, Timestamp};
use torpor_routing::{
    AsyncPermit, MAX_PARALLEL_PARTS, Retry, RetryPolicy, Routes, Target, expect_response,
};

use super::parts::{Part, split_txn};
use super::{Gateway, Host};

/// No lock is waited for after this time, nor after the caller's timeout.
const COORDINATION_TIMEOUT: Duration = Duration::from_secs(4);
/// An attempt after its coordinator's `wait_deadline` still waits this long for a key.
const MIN_LOCK_WAIT: Duration = Duration::from_millis(10);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a coordinator asks for its decision, and how long it then resolves a commit's locks.
/// Both are long because the decision record is kept until the coordinator finalizes it.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(60);
/// An attempt reuses a timestamp up to this age as its `begin_ts`, which saves a round trip.
const MAX_BEGIN_TS_AGE: Duration = Duration::from_millis(200);
/// A shorter lack of timestamps is probably a placement election, which no other store can avoid either.
const MAX_FAILOVER_DURATION: Duration = Duration::from_secs(2);
/// How long an attempt keeps its locks and its permit while one of its regions has no leader. It covers
/// an ordinary failover, during which repeated attempts would add to the backlog.
const STALL_TIMEOUT: Duration = Duration::from_millis(800);
/// For this long after such a stall, other attempts do not wait for that region while they hold anything.
const STALL_MEMORY: Duration = Duration::from_secs(5);
/// Replaces the timeouts of an attempt with more than `MAX_PARALLEL_PARTS`, which has a lease.
const LARGE_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(60);
/// Each query of an attempt costs an entry in each of its regions, which slows a large attempt down. So
/// its locks are queried less often, and hold their regions' resolved timestamps back for that long.
const QUERY_INTERVAL_PER_PART: Duration = Duration::from_micros(200);
/// Together with a lease, this is the lock timeout of 2 s.
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(1);

fn compute_query_interval(part_count: usize) -> Duration {
    let later_part_count = part_count.saturating_sub(MAX_PARALLEL_PARTS) as u32;
    MAX_QUERY_INTERVAL.min(QUERY_INTERVAL_PER_PART * later_part_count)
}

impl<H: Host> Gateway<H> {
    /// Coordinates `txn` in the background, so that it finishes also if the caller goes away.
    pub(crate) async fn coordinate_txn(&self, request: CoordinateRequest) -> Reply {
        let CoordinateRequest { txn, timeout_ms, client, service_class } = request;
        txn.validate()?;
        let key = txn.get_retry_key();
        let content_hash = txn.hash_content();
        let (result, is_new) =
            self.shared.registry.lock().register_caller((key.clone(), content_hash));
        if is_new {
            let gateway = self.clone();
            let (start_time, timeout) =
                (self.get_host().now(), Duration::from_millis(timeout_ms.into()));
            let deadline = start_time + COORDINATION_TIMEOUT.min(timeout);
            let coordination = async move {
                let (contended_region, may_have_committed) = (None, false);
                Coordinator {
                    gateway: &gateway,
                    txn,
                    key,
                    content_hash,
                    client,
                    service_class,
                    start_time,
                    answer_time: Mutex::new(start_time),
                    caller_timeout: timeout,
                    deadline,
                    stalled_region: None,
                    wait_deadline: deadline,
                    contended_region,
                    may_have_committed,
                    has_unanswered_lock: AtomicBool::new(false),
                }
                .run_attempts()
                .await;
            };
            self.get_host().spawn(coordination.boxed());
        }
        let stopped = |_| Error::Unavailable("the coordinator stopped before an outcome".into());
        result.await.map_err(stopped)?.map(Response::Outcome)
    }

    /// A transaction with reads may hold reservations, which a fetch could outlast. So it also takes the
    /// timestamp of the latest round.
    async fn get_recent_timestamp(&self, has_reads: bool) -> Result<Timestamp, Error> {
        let (host, recent_timestamp) = (self.get_host(), *self.shared.recent_timestamp.lock());
        let observed_timestamp = host.find_observed_timestamp().filter(|_| has_reads);
        let mut candidates = recent_timestamp.into_iter().chain(observed_timestamp);
        match candidates.find(|(_, receive_time)| host.now() - *receive_time <= MAX_BEGIN_TS_AGE) {
            Some((timestamp, _)) => Ok(timestamp),
            None => self.refresh_recent_timestamp().await,
        }
    }

    async fn refresh_recent_timestamp(&self) -> Result<Timestamp, Error> {
        self.fetch_timestamp().await.inspect(|timestamp| self.set_recent_timestamp(*timestamp))
    }

    fn has_long_timestamp_outage(&self) -> bool {
        let (now, recent_timestamp) = (self.get_host().now(), *self.shared.recent_timestamp.lock());
        recent_timestamp.is_none_or(|(_, receive_time)| now - receive_time >= MAX_FAILOVER_DURATION)
    }

    fn compute_stall_deadline(&self, region: RegionId) -> MonotonicTime {
        let now = self.get_host().now();
        match self.shared.stall_times.read().get(&region) {
            Some(&stall_time) if now - stall_time < STALL_MEMORY => now,
            _ => now + STALL_TIMEOUT,
        }
    }

    fn record_stall(&self, region: RegionId) {
        let (now, mut stall_times) = (self.get_host().now(), self.shared.stall_times.write());
        if stall_times.insert(region, now).is_none() && stall_times.len().is_power_of_two() {
            stall_times.retain(|_, stall_time| now - *stall_time < STALL_MEMORY);
        }
    }

    fn set_recent_timestamp(&self, timestamp: Timestamp) {
        *self.shared.recent_timestamp.lock() = Some((timestamp, self.get_host().now()));
    }
}

/// How an attempt ended.
enum AttemptResult {
    Committed(Timestamp),
    /// An earlier attempt recorded this outcome.
    Finished(Outcome),
    /// Not final until the anchor key's region has recorded it.
    Refused(Outcome),
    /// Is `Refused`, because the retry window has ended.
    Expired,
    /// The attempt cannot commit any more. A new one starts if the error is retryable.
    Abandoned(Error),
    /// Is `Abandoned`, because this region is unavailable.
    Stalled(RegionId, Error),
    /// Is `Abandoned`, and no attempt follows, because the caller has stopped.
    Orphaned,
    /// The attempt may have committed, or may still commit.
    Undecided,
}

struct Coordinator<'a, H> {
    gateway: &'a Gateway<H>,
    txn: Txn,
    key: RetryKey,
    content_hash: ContentHash,
    client: ClientId,
    service_class: ServiceClass,
    start_time: MonotonicTime,
    /// When the latest request for a lock ended.
    answer_time: Mutex<MonotonicTime>,
    caller_timeout: Duration,
    deadline: MonotonicTime,
    /// All waits for keys end by then, so that their refusal arrives before `deadline`. After a
    /// timeout, the caller could not rule out a commit.
    wait_deadline: MonotonicTime,
    /// Where the previous attempt met an older transaction.
    contended_region: Option<RegionId>,
    /// Where the previous attempt reached no leader.
    stalled_region: Option<RegionId>,
    /// Whether an attempt expired after a request to commit it that had no answer.
    may_have_committed: bool,
    /// Whether a try of the current attempt's requests for locks has ended without a definite answer.
    has_unanswered_lock: AtomicBool,
}

impl<'a, H: Host> Coordinator<'a, H> {
    async fn admit_attempt(&mut self, part_count: usize) -> Result<Option<AsyncPermit<'a>>, Error> {
        // That key's queue paces the attempt, and its wait must not keep other transactions out.
        if self.contended_region.is_some() {
            return Ok(None);
        }
        let (gateway, cost) = (self.gateway, estimate_coordination_cost(&self.txn, part_count));
        let shared = &gateway.shared;
        let window = if cost.is_bulk() {
            &shared.bulk_coordination_window
        } else {
            &shared.coordination_window
        };
        let permit =
            window.acquire_permit(gateway.get_host(), self.client, cost, self.deadline).await;
        let message = "the store coordinates too many transactions; lower the request rate";
        permit.map(Some).ok_or_else(|| Error::Overloaded(message.into()))
    }

    async fn run_attempts(&mut self) {
        let mut retry = Retry::new(self.deadline);
        let error = loop {
            let Err(error) = self.run_attempt().await else { return };
            match error {
                // Only the client retries these, within its budget.
                Error::Contended(_) | Error::Overloaded(_) => break error,
                _ if !error.is_retryable() => break error,
                // The first wait is in that region's queue, so it needs no backoff.
                Error::Busy(region) if self.contended_region.replace(region).is_none() => {
                    let now = self.gateway.get_host().now();
                    self.wait_deadline = now + (self.deadline - now) * 3 / 4;
                    continue;
                }
                _ => {}
            }
            retry.record_error(None, error);
            if let Err(error) = self.gateway.get_router().back_off(&mut retry).await {
                // After `Unavailable`, the caller could not rule out a commit.
                break self.contended_region.map_or(error, Error::Busy);
            }
        };
        self.publish_result(Err(error));
    }

    /// Publishes the transaction's result, or else returns why the attempt was abandoned.
    async fn run_attempt(&mut self) -> Result<(), Error> {
        let host = self.gateway.get_host();
        let mut parts = split_txn(self.gateway.get_router(), &self.txn, self.deadline).await?;
        self.wait_for_stalled_region(&parts).await?;
        if parts.len() > MAX_PARALLEL_PARTS {
            self.deadline = self.start_time + LARGE_ATTEMPT_TIMEOUT.min(self.caller_timeout);
        }
        let permit = self.admit_attempt(parts.len()).await?;
        let has_reads = !self.txn.read_set.spans.is_empty();
        let begin_ts = match self.gateway.get_recent_timestamp(has_reads).await {
            Ok(begin_ts) => begin_ts,
            Err(error) if !self.gateway.has_long_timestamp_outage() => return Err(error),
            // Another store may reach the timestamp service, and the caller tries that one next.
            Err(error) => {
                self.publish_result(Err(error));
                return Ok(());
            }
        };
        let attempt = AttemptId { begin_ts, nonce: host.get_random() };
        *self.has_unanswered_lock.get_mut() = false;
        let needs_lease = parts.len() > MAX_PARALLEL_PARTS;
        let locking = self.lock_parts(attempt, &mut parts);
        let locking = match needs_lease {
            // Boxed, so that it does not enlarge the future of every transaction.
            true => Box::pin(self.gateway.run_with_lease(
                self.key.id,
                attempt,
                &self.answer_time,
                locking,
            ))
            .left_future(),
            false => locking.right_future(),
        };
        let attempt_result = match join(locking, self.check_read_ts(begin_ts)).await {
            (None | Some(AttemptResult::Refused(_)), Err(error)) => AttemptResult::Abandoned(error),
            (Some(attempt_result), _) => attempt_result,
            (None, Ok(())) => self.decide_commit(attempt).await,
        };
        if let AttemptResult::Stalled(region, _) = attempt_result {
            self.stalled_region = Some(region);
            self.gateway.record_stall(region);
        }
        let resolve = |commit_ts| self.resolve_parts(attempt, commit_ts, &parts, permit);
        let record = |outcome| self.record_outcome(outcome).map(|it| self.publish_result(it));
        match attempt_result {
            AttemptResult::Committed(commit_ts) => {
                self.publish_result(Ok(Outcome::Committed(commit_ts)));
                if resolve(Some(commit_ts)).await {
                    host.finalize(attempt);
                }
            }
            AttemptResult::Finished(outcome) => {
                self.publish_result(Ok(outcome));
                resolve(None).await;
            }
            // The anchor's leader holds the record back until the release has arrived there.
            AttemptResult::Refused(outcome) => _ = join(resolve(None), record(Some(outcome))).await,
            AttemptResult::Expired => _ = join(resolve(None), record(None)).await,
            AttemptResult::Abandoned(error) | AttemptResult::Stalled(_, error) => {
                resolve(None).await;
                return Err(error);
            }
            AttemptResult::Orphaned => {
                let message = "the coordinator of a large transaction lost contact with its caller";
                resolve(None).await;
                self.publish_result(Err(Error::Unavailable(message.into())));
            }
            AttemptResult::Undecided => {
                let message = "the timestamp service did not answer the request to commit";
                self.publish_result(Err(Error::Unavailable(message.into())));
            }
        }
        Ok(())
    }

    /// Waits, without any lock or permit, until that region has a leader again.
    async fn wait_for_stalled_region(&mut self, parts: &[Part]) -> Result<(), Error> {
        if let Some(part) = parts.iter().find(|it| Some(it.route.region) == self.stalled_region) {
            // No attempt has this ID, so the release changes nothing but this transaction's reservation.
            let attempt = AttemptId { begin_ts: Timestamp::ZERO, nonce: 0 };
            self.resolve_part(attempt, None, part, Retry::new(self.deadline)).await?;
        }
        self.stalled_region = None;
        Ok(())
    }

    /// It runs beside the requests for locks, which take longer, so it adds no latency.
    async fn check_read_ts(&self, issued_ts: Timestamp) -> Result<(), Error> {
        if self.txn.read_set.read_ts <= issued_ts {
            return Ok(());
        }
        self.txn.read_set.check_issued(self.gateway.refresh_recent_timestamp().await?)
    }

    /// Returns `None` if every part is locked. Keeps in `parts` those that may hold a lock.
    ///
    /// The attempt waits at the contended region for a reservation, which needs no log entry. So that
    /// region's keys are held for one round of replication before the decision, and not for two.
    async fn lock_parts(&self, attempt: AttemptId, parts: &mut Vec<Part>) -> Option<AttemptResult> {
        let is_contended = |part: &Part| Some(part.route.region) == self.contended_region;
        if let Some(index) = parts.iter().position(is_contended) {
            parts.swap(0, index);
            let other_parts = parts.split_off(1);
            if let Some(attempt_result) = self.lock_in_parallel(attempt, parts, false).await {
                return Some(attempt_result);
            }
            parts.extend(other_parts);
        }
        let can_fail =
            !self.txn.conditions.is_empty() || self.txn.mutations.iter().any(|it| it.is_add());
        let needs_recheck = can_fail && !self.txn.read_set.spans.is_empty();
        let read_parts =
            parts.iter().filter(|it| needs_recheck && !it.txn.read_set.spans.is_empty());
        let mut read_parts = Vec::from_iter(read_parts.cloned());
        let attempt_result = self.lock_in_parallel(attempt, parts, true).await;
        if !matches!(
            attempt_result,
            Some(AttemptResult::Refused(
                Outcome::ConditionFailed { .. } | Outcome::AddFailed { .. }
            ))
        ) {
            return attempt_result;
        }
        // A condition counts as failed only if the read set was unchanged at that moment. A part that was
        // validated earlier may have held no lock then, so the read set is validated again afterwards.
        let second_attempt_result = self.lock_in_parallel(attempt, &mut read_parts, true).await;
        let locked_regions = BTreeSet::from_iter(parts.iter().map(|part| part.route.region));
        parts
            .extend(read_parts.into_iter().filter(|it| !locked_regions.contains(&it.route.region)));
        match second_attempt_result {
            None
            | Some(AttemptResult::Refused(
                Outcome::ConditionFailed { .. } | Outcome::AddFailed { .. },
            )) => attempt_result,
            second_attempt_result => second_attempt_result,
        }
    }

    /// An error ends the attempt at once, because its other locks may be what blocks the region. A
    /// failed condition waits for the other parts, one of which may conflict or fail an earlier one.
    async fn lock_in_parallel(
        &self,
        attempt: AttemptId,
        parts: &mut Vec<Part>,
        holds_other_keys: bool,
    ) -> Option<AttemptResult> {
        let mut results = stream::iter(0..parts.len())
            .map(|i| {
                self.lock_part(attempt, &parts[i], parts.len(), holds_other_keys)
                    .map(move |result| (i, result))
            })
            .buffer_unordered(MAX_PARALLEL_PARTS);
        let (mut attempt_result, mut refusals) = (None, Vec::new());
        let (mut unlocked_indexes, mut answer_count) = (BTreeSet::new(), 0);
        while attempt_result.is_none()
            && let Some((index, result)) = results.next().await
        {
            answer_count += 1;
            *self.answer_time.lock() = self.gateway.get_host().now();
            match result {
                Ok(LockResponse::Locked | LockResponse::Reserved) => {}
                Ok(LockResponse::Refused(outcome)) => {
                    unlocked_indexes.insert(index);
                    refusals.push(parts[index].map_refusal(outcome));
                }
                Ok(LockResponse::Finished(outcome)) => {
                    unlocked_indexes.insert(index);
                    attempt_result = Some(AttemptResult::Finished(outcome));
                }
                Err(Error::LateTry(_) | Error::Expired(_)) => {
                    attempt_result = Some(AttemptResult::Expired)
                }
                Err(error @ Error::Unavailable(_)) => {
                    attempt_result = Some(AttemptResult::Stalled(parts[index].route.region, error));
                }
                Err(error) => {
                    unlocked_indexes.extend(
                        matches!(error, Error::Busy(_) | Error::Contended(_)).then_some(index),
                    );
                    attempt_result = Some(AttemptResult::Abandoned(error));
                }
            }
            let has_unsent_parts = answer_count + MAX_PARALLEL_PARTS <= parts.len();
            if has_unsent_parts && self.gateway.is_caller_silent(self.key.id) {
                attempt_result.get_or_insert(AttemptResult::Orphaned);
            }
        }
        drop(results);
        let has_failed = attempt_result.is_some() || !refusals.is_empty();
        if answer_count < parts.len() || has_failed && self.has_unanswered_lock.load(Relaxed) {
            // A request for a lock that is still in flight can arrive after its release. With an abort
            // decision, the leader removes that lock at its first query instead of at the lock timeout.
            self.gateway.send_intent(attempt, DecisionIntent::Abort);
        }
        let started_parts =
            std::mem::take(parts).into_iter().take(answer_count + MAX_PARALLEL_PARTS);
        let locked_parts = started_parts.enumerate().filter(|(i, _)| !unlocked_indexes.contains(i));
        parts.extend(locked_parts.map(|(_, part)| part));
        // As in one region, a conflict precedes every failed condition. So it needs no other part's
        // answer, while a failed condition needs them all.
        let refusal = refusals.into_iter().min_by_key(|outcome| match outcome {
            Outcome::ConditionFailed { condition_index, .. } => Some((*condition_index, None)),
            Outcome::AddFailed { key, .. } => Some((u32::MAX, Some(key.clone()))),
            Outcome::Conflict | Outcome::Committed(_) => None,
        });
        match (attempt_result, refusal) {
            (attempt_result @ Some(AttemptResult::Finished(_)), _) => attempt_result,
            (_, Some(Outcome::Conflict)) => Some(AttemptResult::Refused(Outcome::Conflict)),
            (attempt_result, refusal) => attempt_result.or(refusal.map(AttemptResult::Refused)),
        }
    }

    async fn lock_part(
        &self,
        attempt: AttemptId,
        part: &Part,
        part_count: usize,
        holds_other_keys: bool,
    ) -> Result<LockResponse, Error> {
        let anchor_key = Some(&self.key.anchor_key).filter(|key| part.range.contains(key));
        let build_request = || {
            let lock = LockRequest {
                attempt,
                epoch: part.route.epoch,
                part: part.txn.clone(),
                content_hash: self.content_hash,
                anchor_key: anchor_key.cloned(),
                holds_other_keys,
                query_interval: compute_query_interval(part_count),
            };
            let operation = RegionOperation::Lock(lock.into());
            let mut request = Request::Region(RegionRequest::new(part.route.region, operation));
            request.set_client(self.client);
            request.set_service_class(self.service_class);
            if !holds_other_keys {
                let max_wait = self.wait_deadline - self.gateway.get_host().now();
                request.set_timeout(max_wait.max(MIN_LOCK_WAIT));
            }
            request
        };
        let policy = match holds_other_keys {
            true => {
                RetryPolicy::for_lock_holder(self.gateway.compute_stall_deadline(part.route.region))
            }
            false => RetryPolicy::default(),
        };
        let mut retry = Retry::with_policy(policy, self.deadline);
        let (router, key) = (self.gateway.get_router(), &part.range.start);
        let reply =
            router.call_region(key, part.route, Target::Leader, &mut retry, build_request).await;
        self.has_unanswered_lock.fetch_or(retry.may_have_effect(), Relaxed);
        match reply {
            // An unanswered copy of the request can still take the lock, so the part needs a release.
            Err(error @ (Error::Busy(_) | Error::Contended(_))) if retry.may_have_effect() => {
                Err(Error::Unavailable(error.to_string()))
            }
            reply => expect_response!(reply?, Response::Lock),
        }
    }

    async fn decide_commit(&mut self, attempt: AttemptId) -> AttemptResult {
        let host = self.gateway.get_host();
        let mut retry = Retry::new(host.now() + COMPLETION_TIMEOUT);
        let intent = DecisionIntent::Commit { first_try_ms: self.key.first_try_ms };
        loop {
            let reason = match host.decide(DecisionRequest { attempt, intent }).await {
                Some(Decision::Committed(commit_ts)) => {
                    if !retry.may_have_effect() {
                        self.gateway.set_recent_timestamp(commit_ts);
                    }
                    return AttemptResult::Committed(commit_ts);
                }
                Some(Decision::Aborted) => "the attempt held a lock for too long",
                Some(Decision::Expired) => {
                    // If an unanswered request committed the attempt, all of its locks have been
                    // resolved. Then the release finds none, and the next attempt finds the record.
                    self.may_have_committed |= retry.may_have_effect();
                    "the attempt expired"
                }
                None | Some(Decision::Undecided { .. }) => {
                    retry.record_unanswered_try();
                    match self.gateway.get_router().back_off(&mut retry).await {
                        Ok(()) => continue,
                        Err(_) => return AttemptResult::Undecided,
                    }
                }
            };
            return AttemptResult::Abandoned(Error::Unavailable(reason.into()));
        }
    }

    /// Commits or removes the lock of each part. Returns whether all of that is in the logs.
    async fn resolve_parts(
        &self,
        attempt: AttemptId,
        commit_ts: Option<Timestamp>,
        parts: &[Part],
        permit: Option<AsyncPermit<'_>>,
    ) -> bool {
        let timeout = match commit_ts {
            Some(_) => COMPLETION_TIMEOUT,
            None if parts.len() > MAX_PARALLEL_PARTS => LARGE_ATTEMPT_TIMEOUT,
            None => RELEASE_TIMEOUT,
        };
        let now = self.gateway.get_host().now();
        let deadline = now + timeout;
        let list_unresolved = |indexes: Vec<usize>, policy| {
            let resolve = move |index| {
                let retry = Retry::with_policy(policy, deadline);
                let result = self.resolve_part(attempt, commit_ts, &parts[index], retry);
                result.map(move |result| result.is_err().then_some(index))
            };
            let results = stream::iter(indexes).map(resolve).buffer_unordered(MAX_PARALLEL_PARTS);
            results.filter_map(std::future::ready).collect::<Vec<_>>()
        };
        let indexes =
            list_unresolved((0..parts.len()).collect(), RetryPolicy::for_permit_holder(now)).await;
        // The wait for an unavailable region must not keep other transactions out.
        drop(permit);
        list_unresolved(indexes, RetryPolicy::default()).await.is_empty()
    }

    /// Resolves the lock in every region that holds a key of `part`, by the latest routes.
    async fn resolve_part(
        &self,
        attempt: AttemptId,
        commit_ts: Option<Timestamp>,
        part: &Part,
        mut retry: Retry,
    ) -> Result<(), Error> {
        let (router, key) = (self.gateway.get_router(), &part.range.start);
        // The cached route can name another leader than that of `part`.
        let route =
            Routes::new(router).find_cached(Position::At(key), |page, index| page.routes[index]);
        if let Some(route) =
            route.filter(|it| (it.region, it.epoch) == (part.route.region, part.route.epoch))
        {
            match self.resolve_region(attempt, commit_ts, key, route, &mut retry).await {
                Err(Error::StaleRoute(_)) => {}
                reply => return reply.map(drop),
            }
        }
        // Boxed, so that it does not enlarge the future of every part.
        Box::pin(self.resolve_changed_part(attempt, commit_ts, part, retry)).await
    }

    fn resolve_region(
        &self,
        attempt: AttemptId,
        commit_ts: Option<Timestamp>,
        key: &[u8],
        route: Route,
        retry: &mut Retry,
    ) -> impl Future<Output = Reply> {
        let txn = self.key.id;
        let build_request = move || {
            let operation =
                RegionOperation::Resolve { txn, attempt, epoch: route.epoch, commit_ts };
            Request::Region(RegionRequest::new(route.region, operation))
        };
        self.gateway.get_router().call_region(key, route, Target::Leader, retry, build_request)
    }

    async fn resolve_changed_part(
        &self,
        attempt: AttemptId,
        commit_ts: Option<Timestamp>,
        part: &Part,
        mut retry: Retry,
    ) -> Result<(), Error> {
        let (deadline, mut resolved_routes) = (retry.get_deadline(), BTreeSet::new());
        loop {
            let result = async {
                for current in split_txn(self.gateway.get_router(), &part.txn, deadline).await? {
                    let route = current.route;
                    if !resolved_routes.contains(&(route.region, route.epoch)) {
                        self.resolve_region(
                            attempt,
                            commit_ts,
                            &current.range.start,
                            route,
                            &mut retry,
                        )
                        .await?;
                        resolved_routes.insert((route.region, route.epoch));
                    }
                }
                Ok(())
            };
            match result.await {
                Err(Error::StaleRoute(_)) => {}
                result => return result,
            }
        }
    }

    /// Makes a refusal final, and returns the outcome that the anchor key's region has recorded.
    async fn record_outcome(&self, outcome: Option<Outcome>) -> Result<Outcome, Error> {
        let router = self.gateway.get_router();
        let anchor_key = &self.key.anchor_key;
        let mut retry = Retry::new(self.gateway.get_host().now() + COORDINATION_TIMEOUT);
        let request =
            OutcomeRequest { key: self.key.clone(), content_hash: self.content_hash, outcome };
        loop {
            let (route, _) = Routes::new(router)
                .locate_region(Position::At(anchor_key), retry.get_deadline())
                .await?;
            let build_request = || {
                let operation = RegionOperation::RecordOutcome(request.clone().into());
                Request::Region(RegionRequest::new(route.region, operation))
            };
            match router
                .call_region(anchor_key, route, Target::Leader, &mut retry, build_request)
                .await
            {
                Err(Error::StaleRoute(_)) => {}
                reply => return expect_response!(reply?, Response::Outcome),
            }
        }
    }

    fn publish_result(&self, result: Result<Outcome, Error>) {
        let result = result.map_err(|error| match error {
            // These two promise nothing about the transaction's effect.
            Error::Unavailable(_) | Error::OutcomeUnknown(_) => error,
            // It is the recorded outcome.
            Error::Expired(_) => error,
            Error::Busy(_) | Error::Contended(_) | Error::Overloaded(_)
                if !self.may_have_committed =>
            {
                error
            }
            error if error.is_retryable() => Error::Unavailable(error.to_string()),
            error if self.may_have_committed => Error::OutcomeUnknown(format!(
                "transaction {} may or may not have committed: {error}",
                self.key.id
            )),
            error => error,
        });
        self.gateway
            .shared
            .registry
            .lock()
            .publish_result(&(self.key.clone(), self.content_hash), result);
    }
}
