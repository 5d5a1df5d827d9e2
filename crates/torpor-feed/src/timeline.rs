//! Keeps a running feed from continuing an abandoned history.

use torpor_proto::feed::FeedFrame;
use torpor_proto::timeline::{HistoryPosition, MIN_OUTAGE_DURATION, TimelineId, TimelineStatus};
use torpor_proto::{Error, NodeId, Timestamp};

/// Holds back the frames that may follow a rollback, until the placement service has confirmed the
/// feed's position.
///
/// A rollback ends every subscription, and makes the timestamps jump. Either starts a check, since
/// a paused consumer can notice the first too late, and a clock step can hide the second.
pub(crate) struct TimelineGuard {
    /// Its `current_ts` also follows the frames that have been used.
    status: TimelineStatus,
    /// Of the frames that have been used.
    newest_resolved_ts: Timestamp,
    needs_check: bool,
    is_checking: bool,
    held_frames: Vec<(NodeId, Box<FeedFrame>)>,
}

impl TimelineGuard {
    pub fn new(status: TimelineStatus) -> Self {
        Self {
            status,
            newest_resolved_ts: Timestamp::ZERO,
            needs_check: false,
            is_checking: false,
            held_frames: Vec::new(),
        }
    }

    /// Returns the latest restart that a check has reported.
    pub fn get_restart_id(&self) -> TimelineId {
        self.status.restart_id
    }

    pub fn get_timeline(&self) -> TimelineId {
        self.status.timeline
    }

    pub fn get_newest_resolved_ts(&self) -> Timestamp {
        self.newest_resolved_ts
    }

    /// Admits no frame until the next check has succeeded.
    pub fn require_check(&mut self) {
        self.needs_check = true;
    }

    /// Returns whether `frame` can be used without a check.
    pub fn admit_frame(&mut self, frame: &FeedFrame) -> bool {
        let max_ts = match self.needs_check {
            true => Timestamp::ZERO,
            false => self.status.current_ts.saturating_add(MIN_OUTAGE_DURATION),
        };
        let is_admitted = frame.newest_ts <= max_ts;
        if is_admitted {
            self.newest_resolved_ts = self.newest_resolved_ts.max(frame.newest_ts);
            self.status.current_ts = self.status.current_ts.max(frame.newest_ts);
        }
        is_admitted
    }

    pub fn hold_frame(&mut self, store: NodeId, frame: Box<FeedFrame>) {
        self.held_frames.push((store, frame));
    }

    /// Returns the position to check, unless a check is in progress.
    pub fn start_check(&mut self) -> Option<HistoryPosition> {
        (!std::mem::replace(&mut self.is_checking, true)).then_some(self.status.get_position())
    }

    /// Returns the held frames, each of which must be admitted again.
    pub fn finish_check(
        &mut self,
        result: Result<TimelineStatus, Error>,
    ) -> Result<Vec<(NodeId, Box<FeedFrame>)>, Error> {
        self.is_checking = false;
        match result {
            Ok(status) => {
                self.needs_check = false;
                return Ok(self.adopt_status(status));
            }
            Err(error) if error.is_retryable() => {}
            Err(error) => return Err(error),
        }
        Ok(std::mem::take(&mut self.held_frames))
    }

    /// Ignores an answer that a later one has overtaken. Returns the held frames likewise.
    pub fn adopt_status(&mut self, status: TimelineStatus) -> Vec<(NodeId, Box<FeedFrame>)> {
        let get_order = |it: &TimelineStatus| (it.timeline, it.current_ts);
        if status.restart_id != self.status.restart_id
            || get_order(&status) > get_order(&self.status)
        {
            self.status = status;
        }
        std::mem::take(&mut self.held_frames)
    }

    /// A ceiling can put the feed's minimum into an outage, where its checkpoint would look
    /// abandoned. No commit is in an outage, so its start is the same position.
    pub fn exclude_outage(&self, minimum: Timestamp) -> Timestamp {
        let outages = &self.status.outages;
        let next = outages.get(outages.partition_point(|outage| outage.to_ts <= minimum));
        next.map_or(minimum, |outage| minimum.min(outage.from_ts))
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::timeline::Outage;

    use super::*;

    fn admit_at(guard: &mut TimelineGuard, physical_ms: u64) -> bool {
        let newest_ts = Timestamp::from_physical_ms(physical_ms);
        guard.admit_frame(&FeedFrame { newest_ts, ..FeedFrame::default() })
    }

    #[test]
    fn timestamp_jump_or_loss_of_all_subscriptions_needs_a_successful_check() {
        let mut guard = TimelineGuard::new(TimelineStatus::default());
        assert!(admit_at(&mut guard, 900) && admit_at(&mut guard, 1800));
        assert!(!admit_at(&mut guard, 2900));
        guard.require_check();
        guard.finish_check(Err(Error::Unavailable("no leader".into()))).unwrap();
        assert!(!admit_at(&mut guard, 1800));
        let current_ts = Timestamp::from_physical_ms(3000);
        guard.finish_check(Ok(TimelineStatus { current_ts, ..Default::default() })).unwrap();
        assert!(admit_at(&mut guard, 2900));
    }

    #[test]
    fn minimum_in_an_outage_is_published_as_its_start() {
        let outages = vec![Outage { from_ts: Timestamp(10), to_ts: Timestamp(20) }];
        let guard = TimelineGuard::new(TimelineStatus { outages, ..Default::default() });
        let published = [9, 10, 19, 20, 21].map(|ts| guard.exclude_outage(Timestamp(ts)).0);
        assert_eq!(published, [9, 10, 10, 20, 21]);
    }
}
