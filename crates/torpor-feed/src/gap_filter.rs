//! Keeps a feed from passing the [`Gap`] of a disaster recovery unnoticed.
//!
//! The feed learns of a gap before it adopts any route of a recovered region, and without such a
//! route its minimum cannot reach the gap's end. After a recovery of the placement service, it learns
//! of the gap before it uses any store's frame. From then on its events pass through this filter.

use std::collections::VecDeque;

use torpor_proto::disaster::Gap;
use torpor_proto::{Error, KeyRange, Timestamp};
use torpor_routing::ranges::merge_ranges;

use super::{Delivery, FeedEvent};

pub(crate) struct GapFilter {
    delivery: Delivery,
    accepted_gaps: Vec<Timestamp>,
    /// The gaps that the feed has not passed, narrowed to its keys.
    gaps: Vec<Gap>,
    held_events: VecDeque<FeedEvent>,
    /// The latest resolved timestamp that was released. Valid while the filter is active.
    delivered_ts: Timestamp,
    rescan: Option<Rescan>,
}

/// The scan of an accepted gap's spans, at its end.
pub(crate) struct Rescan {
    pub ranges: Vec<KeyRange>,
    pub read_ts: Timestamp,
}

impl GapFilter {
    pub fn new(delivery: Delivery, accepted_gaps: Vec<Timestamp>) -> Self {
        let (gaps, held_events) = Default::default();
        let delivered_ts = Timestamp::ZERO;
        Self { delivery, accepted_gaps, gaps, held_events, delivered_ts, rescan: None }
    }

    pub fn is_active(&self) -> bool {
        !self.gaps.is_empty() || !self.held_events.is_empty()
    }

    /// `minimum` is the latest resolved timestamp that the feed has produced.
    pub fn get_delivered_ts(&self, minimum: Timestamp) -> Timestamp {
        if self.is_active() { self.delivered_ts } else { minimum }
    }

    pub fn get_rescan(&self) -> Option<&Rescan> {
        self.rescan.as_ref()
    }

    pub fn add_gaps(&mut self, gaps: Vec<Gap>, minimum: Timestamp) {
        self.delivered_ts = self.get_delivered_ts(minimum);
        for gap in gaps {
            if gap.to_ts > self.delivered_ts && self.gaps.iter().all(|it| it.to_ts != gap.to_ts) {
                self.gaps.push(gap);
            }
        }
    }

    pub fn hold_events(&mut self, events: impl Iterator<Item = FeedEvent>) {
        self.held_events.extend(events);
    }

    /// Releases the events up to the next gap. Returns whether a rescan must start. An error, which
    /// follows the record of a gap that is not accepted, ends the feed.
    pub fn release_events(&mut self, events: &mut Vec<FeedEvent>) -> Result<bool, Error> {
        if self.rescan.is_some() {
            return Ok(false);
        }
        let gap = self.gaps.iter().min_by_key(|gap| self.get_stop_ts(gap));
        let stop_ts = gap.map_or(Timestamp::MAX, |gap| self.get_stop_ts(gap));
        let is_before_stop = |event: &mut FeedEvent| match event {
            FeedEvent::Txn(write) | FeedEvent::TxnPart(write) => write.commit_ts <= stop_ts,
            FeedEvent::Resolved(ts) => *ts <= stop_ts,
            _ => true,
        };
        while let Some(event) = self.held_events.pop_front_if(is_before_stop) {
            match event {
                FeedEvent::Resolved(ts) => advance_ts(&mut self.delivered_ts, ts, events),
                event => events.push(event),
            }
        }
        let Some(gap) = gap else { return Ok(false) };
        let is_accepted = self.accepted_gaps.contains(&gap.to_ts);
        if self.held_events.is_empty() && (is_accepted || self.delivered_ts < stop_ts) {
            return Ok(false);
        }
        // The held events are in commit order, so none that remains is at or below `stop_ts`.
        advance_ts(&mut self.delivered_ts, stop_ts, events);
        events.push(FeedEvent::Gap { gap: Box::new(gap.clone()), is_accepted });
        if !is_accepted {
            return Err(Error::Gap(format!(
                "a disaster recovery may have lost commits above {} in {} of the feed's spans; the \
                 feed continues once gap {} is accepted",
                gap.get_from_ts(),
                gap.spans.len(),
                gap.to_ts
            )));
        }
        let ranges = merge_ranges(gap.spans.iter().map(|span| span.range.clone()).collect());
        self.rescan = Some(Rescan { ranges, read_ts: gap.to_ts });
        Ok(true)
    }

    /// The first checkpoint that is past the gap follows its last row.
    pub fn finish_rescan(&mut self, events: &mut Vec<FeedEvent>) {
        let Rescan { read_ts, .. } = self.rescan.take().expect("a rescan is in progress");
        self.gaps.retain(|gap| gap.to_ts != read_ts);
        advance_ts(&mut self.delivered_ts, read_ts, events);
    }

    /// No commit has a gap's `to_ts`. Per-region delivery has no common position, and stops at once.
    fn get_stop_ts(&self, gap: &Gap) -> Timestamp {
        match self.delivery {
            Delivery::PerRegion => Timestamp::ZERO,
            Delivery::Ordered if self.accepted_gaps.contains(&gap.to_ts) => gap.to_ts.previous(),
            Delivery::Ordered => gap.get_from_ts(),
        }
    }
}

fn advance_ts(delivered_ts: &mut Timestamp, ts: Timestamp, events: &mut Vec<FeedEvent>) {
    if ts > *delivered_ts {
        *delivered_ts = ts;
        events.push(FeedEvent::Resolved(ts));
    }
}
