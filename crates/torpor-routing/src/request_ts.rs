//! The timestamp that orders a request which could undo later work.
//!
//! Only the caller knows when it issued a request, and whether it still waits. So a store passes its
//! remote caller's `request_ts`, and only a router in the caller's own process chooses one.

use torpor_proto::{Error, Timestamp};

/// Returns `request_ts`, by default `fresh_ts`. A request from the future would supersede later ones, and
/// the placement leader compares it only with a bound, which is ahead of the present.
pub fn choose_request_ts(
    request_ts: Option<Timestamp>,
    fresh_ts: Timestamp,
) -> Result<Timestamp, Error> {
    match request_ts.unwrap_or(fresh_ts) {
        request_ts if request_ts > fresh_ts => Err(Error::InvalidArgument(format!(
            "request_ts {request_ts} is in the future; pass a timestamp from GetTimestamp"
        ))),
        request_ts => Ok(request_ts),
    }
}
