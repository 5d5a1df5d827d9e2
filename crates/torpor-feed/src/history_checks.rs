//! The calls that prove a running feed's position, and that verify it after a restart.

use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc;
use torpor_proto::feed::FeedFrame;
use torpor_proto::request::Response;
use torpor_proto::timeline::{Restart, TimelineId, TimelineStatus};
use torpor_proto::{Error, MonotonicTime, NodeId, Timestamp};
use torpor_routing::Network;

use super::connection::Connection;
use super::progress::Progress;
use super::verification::{FeedKeys, Verification};
use super::{Checkpoint, Completion, Feed};
use crate::FeedClient;

pub(crate) const BOUND_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const HISTORY_CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The last checkpoint of a feed that waits longer for its bound has only a digest, like the others.
const END_BOUND_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) enum HistoryCall {
    Check,
    /// Holds the latest restart.
    Verification(TimelineId),
    /// Holds whether a region has stalled the verification.
    Stall(bool),
    /// Holds the feed's minimum at the time of the request.
    Bound(Timestamp),
    EndBound,
}

/// What a feed does while it verifies its position. It issues no checkpoint in either case.
pub(crate) enum Frames {
    Held,
    /// In per-region delivery, a region without a majority must hold back no other.
    Admitted,
}

/// The bound of the checkpoint at `until_ts`, with which it needs no replay.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EndBound {
    Unrequested,
    Requested,
    Finished,
}

impl<N: Network> Feed<N> {
    pub(crate) fn start_history_check(&mut self) {
        let Some(position) = self.timeline_guard.start_check() else { return };
        let router = self.router.clone();
        self.calls.push(Box::pin(async move {
            let result = router.check_history(position, HISTORY_CALL_TIMEOUT).await;
            Completion::History(HistoryCall::Check, result)
        }));
    }

    /// The answer also reveals a rollback after which no frame arrives, since every route is outdated.
    pub(crate) fn start_periodic_bound(&mut self, now: MonotonicTime) {
        if self.bound_time.take_if(|time| *time <= now).is_some() {
            let minimum = self.frontier.get_minimum();
            self.digests.start_interval(minimum);
            // A named feed is verified from its acknowledgement on, which it holds anyway.
            let held_ts = self.session.is_none().then(|| self.digests.find_provable_ts(minimum));
            self.request_bound(HistoryCall::Bound(minimum), held_ts, HISTORY_CALL_TIMEOUT);
        }
    }

    /// Returns whether the resolved timestamp `minimum` must wait for the bound of the feed's end.
    pub(crate) fn poll_end_bound(&mut self, minimum: Timestamp) -> bool {
        if minimum >= self.until_ts && self.end_bound == EndBound::Unrequested {
            self.end_bound = EndBound::Requested;
            self.request_bound(HistoryCall::EndBound, None, END_BOUND_TIMEOUT);
        }
        self.end_bound == EndBound::Requested
    }

    fn request_bound(&mut self, call: HistoryCall, held_ts: Option<Timestamp>, timeout: Duration) {
        let router = self.router.clone();
        self.calls.push(Box::pin(async move {
            Completion::History(call, router.raise_bound(held_ts, timeout).await)
        }));
    }

    pub(crate) fn handle_history_result(
        &mut self,
        call: HistoryCall,
        result: Result<TimelineStatus, Error>,
    ) -> Result<(), Error> {
        match (call, result) {
            (
                HistoryCall::Check,
                Ok(status @ TimelineStatus { unproven_restart: Some(unproven), .. }),
            ) => {
                self.start_verification(unproven.restart, status);
            }
            (HistoryCall::Check, result) => self.finish_history_check(result)?,
            (HistoryCall::Verification(restart_id), result) => {
                let status = result?;
                match self.unverified_restarts.remove(&restart_id) {
                    Some(Frames::Admitted) => self.publish_timeline(),
                    _ => self.admit_new_history(status)?,
                }
            }
            (HistoryCall::Stall(has_stalled), result) => {
                let status = result?;
                if has_stalled
                    && let Some(frames @ Frames::Held) =
                        self.unverified_restarts.get_mut(&status.restart_id)
                {
                    *frames = Frames::Admitted;
                    self.admit_new_history(status)?;
                }
            }
            (HistoryCall::Bound(minimum), result) => {
                self.bound_time = Some(self.router.compute_deadline(BOUND_INTERVAL));
                if let Ok(status) = result
                    && let Some(bound_ts) = self.accept_bound(&status)
                {
                    self.digests.record_bound(minimum, bound_ts);
                    // It was pending during an outage, so it can precede the check that the jump starts.
                    let frames = self.timeline_guard.adopt_status(status);
                    self.admit_frames(frames)?;
                }
            }
            (HistoryCall::EndBound, result) => {
                self.end_bound = EndBound::Finished;
                if let Some(bound_ts) = result.ok().and_then(|it| self.accept_bound(&it)) {
                    self.checkpoints.set_end_bound(self.until_ts, bound_ts);
                }
            }
        }
        Ok(())
    }

    /// A bound from after an unverified restart proves nothing, and starts the verification.
    pub(crate) fn accept_bound(&mut self, status: &TimelineStatus) -> Option<Timestamp> {
        if status.restart_id == self.timeline_guard.get_restart_id() {
            return Some(status.bound_ts);
        }
        self.timeline_guard.require_check();
        self.start_history_check();
        None
    }

    /// Covers every change that the feed has received, also those above its resolved timestamp.
    fn start_verification(&mut self, restart: Restart, status: TimelineStatus) {
        self.timeline_guard.require_check();
        let minimum = self.frontier.get_minimum();
        let digest = Some(self.digests.get_received_digest(minimum, restart));
        let checkpoint =
            Checkpoint { digest, ..self.checkpoints.get_inherited_checkpoint(minimum) };
        let progress =
            Progress::new(minimum, self.frontier.list_progress().chain(checkpoint.list_progress()));
        let keys = match &self.session {
            Some(session) => FeedKeys::Named { name: session.name.clone(), readable_ranges: None },
            None => FeedKeys::Ranges(self.ranges.to_vec()),
        };
        let stall_sender = self.alignment.is_some().then(|| {
            let ((sender, mut stalls), status) = (mpsc::unbounded(), status.clone());
            self.calls.push(Box::pin(async move {
                Completion::History(HistoryCall::Stall(stalls.next().await.is_some()), Ok(status))
            }));
            sender
        });
        let (router, filter) = (self.router.clone(), self.filter.clone());
        let verification = Verification { checkpoint, progress, keys, filter, stall_sender };
        self.unverified_restarts.insert(status.restart_id, Frames::Held);
        self.calls.push(Box::pin(async move {
            loop {
                match FeedClient::new(&router)
                    .verify_position(&verification, status.clone(), HISTORY_CALL_TIMEOUT)
                    .await
                {
                    Err(error) if error.is_retryable() => {
                        FeedClient::new(&router).wait_for_feed_retry().await
                    }
                    result => {
                        return Completion::History(
                            HistoryCall::Verification(status.restart_id),
                            result,
                        );
                    }
                }
            }
        }));
    }

    fn admit_new_history(&mut self, status: TimelineStatus) -> Result<(), Error> {
        // Their frames can be from the abandoned history, and the digest does not cover them.
        self.connections.values_mut().for_each(Connection::invalidate_poll);
        // The digest begins before the restart until the next bound.
        self.bound_time = self.bound_time.and(Some(self.router.get_network().now()));
        self.finish_history_check(Ok(status))
    }

    fn publish_timeline(&self) {
        if self.unverified_restarts.is_empty() {
            self.checkpoints.set_timeline(self.timeline_guard.get_timeline());
        }
    }

    fn finish_history_check(&mut self, result: Result<TimelineStatus, Error>) -> Result<(), Error> {
        let frames = self.timeline_guard.finish_check(result)?;
        self.admit_frames(frames)
    }

    fn admit_frames(&mut self, frames: Vec<(NodeId, Box<FeedFrame>)>) -> Result<(), Error> {
        self.publish_timeline();
        for (store, frame) in frames {
            self.handle_poll_result(store, Ok(Ok(Response::Feed(frame))))?;
        }
        Ok(())
    }
}
