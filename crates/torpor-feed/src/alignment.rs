//! Keeps the checkpoints of per-region delivery short.
//!
//! A checkpoint must list every region that has delivered a change above its timestamp. So while the
//! minimum advances, the regions are *aligned*: a change waits until the minimum passes it, and the
//! list is empty. When the minimum stalls, changes flow as they arrive.

use std::time::Duration;

use torpor_proto::Timestamp;

use super::frontier::Frontier;
use super::order::OrderBuffer;
use super::{DeliveredSpan, FeedEvent};

/// A minimum that has not advanced for 400 ms has stalled.
const STALL_TICKS: u32 = 16;
/// After a stall, the other regions wait for one that is at most this far behind.
const MAX_ALIGNMENT_LAG: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Aligned,
    Stalled,
    /// The regions are aligned again when the minimum reaches this timestamp. It is fixed, so a
    /// consumer that stays behind reaches it too.
    Recovering(Timestamp),
}

pub(crate) struct RegionAlignment {
    state: State,
    /// Later changes are dropped, as the caller drops them, so that no checkpoint lists them.
    until_ts: Timestamp,
    minimum: Timestamp,
    /// Exactly the received changes at or below this timestamp have been released.
    release_ts: Timestamp,
    ticks_until_stall: u32,
}

impl RegionAlignment {
    pub fn new(frontier: &mut Frontier, until_ts: Timestamp) -> Self {
        let start_ts = frontier.get_minimum();
        frontier.limit_published_ts(start_ts);
        let (state, ticks_until_stall) = (State::Aligned, STALL_TICKS);
        Self { state, until_ts, minimum: start_ts, release_ts: start_ts, ticks_until_stall }
    }

    pub fn is_aligned(&self) -> bool {
        self.state == State::Aligned
    }

    /// Lists the released changes above the minimum.
    pub fn list_delivered_spans(&self, frontier: &Frontier) -> Vec<DeliveredSpan> {
        let max_ts = self.release_ts.min(self.until_ts);
        if max_ts <= self.minimum {
            return Vec::new();
        }
        let spans = frontier.list_emitted_spans().filter(|span| span.timestamp > self.minimum);
        spans
            .map(|span| DeliveredSpan { timestamp: span.timestamp.min(max_ts), ..span.clone() })
            .collect()
    }

    pub fn handle_tick(&mut self) {
        self.ticks_until_stall = self.ticks_until_stall.saturating_sub(1);
        if self.ticks_until_stall == 0 {
            self.state = State::Stalled;
        }
    }

    /// Moves the events of `frontier` to `events`, except for the changes that wait in `buffer`.
    pub fn release_events(
        &mut self,
        frontier: &mut Frontier,
        buffer: &mut OrderBuffer,
        events: &mut Vec<FeedEvent>,
    ) {
        let (minimum, newest_ts) = (frontier.get_minimum(), frontier.get_newest_ts());
        if !self.is_aligned() {
            self.release_ts = newest_ts;
            buffer.release_writes(newest_ts, newest_ts, events);
        }
        for event in frontier.drain_events() {
            match event {
                FeedEvent::Txn(write) if write.commit_ts > self.until_ts => {}
                FeedEvent::Txn(write) if write.commit_ts > self.release_ts => {
                    buffer.insert_write(write);
                }
                event => events.push(event),
            }
        }
        if minimum > self.minimum {
            self.record_minimum(minimum, newest_ts);
        }
        self.release_ts = self.release_ts.max(minimum);
        buffer.release_writes(self.release_ts, newest_ts, events);
        // A region's published timestamp must not cover a change that waits. The limit lowers no
        // published timestamp, because `release_ts` has followed `newest_ts` while there was none.
        let may_hold_changes = self.is_aligned() && self.release_ts < self.until_ts;
        frontier.limit_published_ts(if may_hold_changes {
            self.release_ts
        } else {
            Timestamp::MAX
        });
        events.extend(frontier.drain_events());
    }

    fn record_minimum(&mut self, minimum: Timestamp, newest_ts: Timestamp) {
        if self.state == State::Stalled {
            self.state = State::Recovering(newest_ts.saturating_sub(MAX_ALIGNMENT_LAG));
        }
        if matches!(self.state, State::Recovering(target_ts) if minimum >= target_ts) {
            self.state = State::Aligned;
        }
        self.ticks_until_stall = STALL_TICKS;
        self.minimum = minimum;
    }
}
