//! The feed with which a recovery of the placement service holds the history.
//!
//! A user's feed can have the same name, so the definition identifies the hold.

use std::time::Duration;

use crate::Timestamp;
use crate::named_feed::{FeedDefinition, NamedFeed, RECOVERY_FEED_NAME};

/// How long a recovery holds the history, unless its feed is dropped.
const RECOVERY_HOLD: Duration = Duration::from_secs(7 * 24 * 3600);
/// The part of a hold's `max_hold` below one millisecond. The API has only whole milliseconds.
const MARKER_NANOS: u32 = 1;

pub fn build_definition(history_ts: Timestamp, recovery_ts: Timestamp) -> FeedDefinition {
    let marker = Duration::new(0, MARKER_NANOS);
    let max_hold = Some(compute_max_hold(history_ts, recovery_ts) + marker);
    FeedDefinition { max_hold, ..Default::default() }
}

fn compute_max_hold(history_ts: Timestamp, recovery_ts: Timestamp) -> Duration {
    let age_ms = recovery_ts.physical_ms().saturating_sub(history_ts.physical_ms());
    Duration::from_millis(age_ms) + RECOVERY_HOLD
}

pub fn is_recovery_hold(feed: &NamedFeed) -> bool {
    let Some(max_hold) = feed.definition.max_hold else { return false };
    // An earlier version's hold has no marker. It starts before its creation, by exactly the
    // milliseconds that `max_hold` has beyond `RECOVERY_HOLD`.
    let is_unmarked_hold = || {
        max_hold > RECOVERY_HOLD
            && max_hold == compute_max_hold(feed.shards[0].acknowledged.timestamp, feed.created_ts)
    };
    feed.name.starts_with(RECOVERY_FEED_NAME)
        && (max_hold.subsec_nanos() % 1_000_000 == MARKER_NANOS || is_unmarked_hold())
}

/// Returns the name of an earlier recovery's hold, or else a name that none of `feeds` has.
pub fn choose_hold_name(feeds: &[NamedFeed]) -> String {
    if let Some(hold) = feeds.iter().find(|feed| is_recovery_hold(feed)) {
        return hold.name.clone();
    }
    let numbered_names = (2..).map(|number| format!("{RECOVERY_FEED_NAME}-{number}"));
    (std::iter::once(RECOVERY_FEED_NAME.to_owned()).chain(numbered_names))
        .find(|name| feeds.iter().all(|feed| feed.name != *name))
        .expect("there are more names than feeds")
}
