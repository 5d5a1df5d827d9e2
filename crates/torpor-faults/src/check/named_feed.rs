//! Checks that a named feed's stored checkpoint follows its acknowledgements, and nothing else.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};

use super::{Checker, Report};
use crate::history::{Event, FeedEvent, Record, Timestamp};

/// The stored checkpoint is between these two.
#[derive(Default)]
struct CheckpointBounds {
    confirmed_ts: Timestamp,
    sent_ts: Timestamp,
}

pub fn check_named_feeds(records: &[Record], report: &mut Report) {
    let mut feeds: BTreeMap<&str, CheckpointBounds> = BTreeMap::new();
    for Record { time_us, event } in records {
        let Event::Feed { consumer, event } = event else { continue };
        if let Err(error) = feeds.entry(consumer).or_default().check_event(event, report) {
            report.add_violation(
                Checker::Feed,
                format!("{consumer} at {time_us} us: {event:?}: {error}"),
            );
        }
    }
}

impl CheckpointBounds {
    fn check_event(&mut self, event: &FeedEvent, report: &mut Report) -> Result<()> {
        let Self { confirmed_ts, sent_ts } = self;
        match *event {
            FeedEvent::Acknowledging(ts) => *sent_ts = ts.max(*sent_ts),
            FeedEvent::Acknowledged(ts) => {
                report.add_count("named feed acknowledgements");
                *confirmed_ts = ts.max(*confirmed_ts);
            }
            FeedEvent::Attached(ts) => {
                report.add_count("named feed attachments");
                ensure!(ts >= *confirmed_ts, "the acknowledgement of {confirmed_ts:?} was lost");
                ensure!(ts <= *sent_ts, "nothing above {sent_ts:?} was acknowledged");
            }
            FeedEvent::StaleAcknowledgement { is_fenced } => {
                ensure!(is_fenced, "the previous consumer was not fenced");
            }
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_start_between_the_confirmed_and_the_sent_acknowledgement_is_accepted() {
        let mut bounds = CheckpointBounds::default();
        let mut is_accepted = |event| bounds.check_event(&event, &mut Report::default()).is_ok();
        assert!(is_accepted(FeedEvent::Acknowledged(Timestamp(5))));
        assert!(is_accepted(FeedEvent::Acknowledging(Timestamp(7))));
        let results = [4, 5, 7, 8].map(|ts| is_accepted(FeedEvent::Attached(Timestamp(ts))));
        assert_eq!(results, [false, true, true, false]);
        assert!(!is_accepted(FeedEvent::StaleAcknowledgement { is_fenced: false }));
    }
}
