//! Divides a round into slices, between which the worker serves requests.
//!
//! The worker takes the round's timestamp T first, and appends no write at or below it afterwards. So a claim
//! that it makes in any later slice is a barrier for T, and a replica that wakes later needs no visit. A session's
//! watermarks count only after all its changes, and the worker's own changes leave together, in the last slice.

use std::collections::VecDeque;
use std::time::Duration;

use torpor_proto::check::ClaimUpdate;
use torpor_proto::{MonotonicTime, NodeId, RegionId};

use crate::internal::SessionInput;

pub(super) enum RoundStep {
    ResetSession(NodeId),
    ExamineClaims(NodeId, Vec<ClaimUpdate>),
    /// The input has no claims left.
    FinishSession(SessionInput),
    /// The worker must call [`RoundProgress::set_regions`].
    PrepareVisits,
    VisitReplicas(Vec<RegionId>),
    Finish,
}

/// An *item* is one claim of a neighbor, or the visit of one awake replica.
pub(super) struct RoundProgress {
    sessions: VecDeque<SessionInput>,
    has_session_reset: bool,
    /// Of the first session.
    examined_claim_count: usize,
    regions: Option<std::vec::IntoIter<RegionId>>,
    started_at: MonotonicTime,
    expected_item_count: usize,
    finished_item_count: usize,
    /// The current slice ends at this `finished_item_count`.
    slice_end: usize,
}

impl RoundProgress {
    pub fn new(sessions: Vec<SessionInput>, awake_count: usize, now: MonotonicTime) -> Self {
        let claim_count: usize = sessions.iter().map(|it| it.deltas.claims.len()).sum();
        Self {
            has_session_reset: sessions.iter().any(|it| it.is_reset),
            sessions: sessions.into(),
            examined_claim_count: 0,
            regions: None,
            started_at: now,
            expected_item_count: claim_count + awake_count,
            finished_item_count: 0,
            slice_end: 0,
        }
    }

    /// A slice exceeds `min_item_count` if the round would otherwise last beyond `max_duration`.
    pub fn start_slice(
        &mut self,
        now: MonotonicTime,
        min_item_count: usize,
        max_duration: Duration,
    ) {
        let due_share = (now - self.started_at).div_duration_f64(max_duration);
        let due_count = (due_share * self.expected_item_count as f64) as usize;
        self.slice_end = match due_share < 1.0 {
            true => due_count.max(self.finished_item_count + min_item_count),
            false => usize::MAX,
        };
    }

    pub fn set_regions(&mut self, regions: Vec<RegionId>) {
        self.regions = Some(regions.into_iter());
    }

    pub fn is_restoring_claims(&self) -> bool {
        self.has_session_reset && !self.sessions.is_empty()
    }

    pub fn is_slice_finished(&self) -> bool {
        self.finished_item_count == self.slice_end
    }

    /// Returns `None` at the end of the slice.
    pub fn take_step(&mut self) -> Option<RoundStep> {
        if self.is_slice_finished() {
            return None;
        }
        let limit = self.slice_end - self.finished_item_count;
        if let Some(session) = self.sessions.front_mut() {
            if std::mem::take(&mut session.is_reset) {
                return Some(RoundStep::ResetSession(session.neighbor));
            }
            let remaining = &session.deltas.claims[self.examined_claim_count..];
            if remaining.is_empty() {
                self.examined_claim_count = 0;
                return self.sessions.pop_front().map(RoundStep::FinishSession);
            }
            let claims = remaining[..limit.min(remaining.len())].to_vec();
            self.examined_claim_count += claims.len();
            self.finished_item_count += claims.len();
            return Some(RoundStep::ExamineClaims(session.neighbor, claims));
        }
        let Some(regions) = &mut self.regions else { return Some(RoundStep::PrepareVisits) };
        let regions = Vec::from_iter(regions.take(limit));
        self.finished_item_count += regions.len();
        Some(if regions.is_empty() { RoundStep::Finish } else { RoundStep::VisitReplicas(regions) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the visits in each slice of a round with 1,000 awake replicas.
    fn list_slice_lengths(batch_duration_us: u64) -> Vec<usize> {
        let mut progress = RoundProgress::new(Vec::new(), 1000, MonotonicTime(0));
        progress.set_regions((0..1000).map(RegionId).collect());
        let mut lengths = Vec::new();
        loop {
            let now = MonotonicTime(lengths.len() as u64 * batch_duration_us);
            progress.start_slice(now, 100, Duration::from_millis(10));
            while let Some(step) = progress.take_step() {
                match step {
                    RoundStep::VisitReplicas(regions) => lengths.push(regions.len()),
                    _ => return lengths,
                }
            }
        }
    }

    #[test]
    fn slices_grow_only_if_the_batches_between_them_are_long() {
        assert_eq!(list_slice_lengths(200), [100; 10]);
        assert_eq!(list_slice_lengths(5000), [100, 400, 500]);
        assert_eq!(list_slice_lengths(50_000), [100, 900]);
    }
}
