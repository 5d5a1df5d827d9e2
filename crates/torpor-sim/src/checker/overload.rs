//! An overloaded cluster keeps serving, and is normal again soon after the overload ends.

use std::time::Duration;

use super::{CheckResult, Property};
use crate::history::{History, LoadRecord, OverloadRecord};

/// The time after an overload from which the light load must be served as before it.
pub(crate) const RECOVERY_DURATION: Duration = Duration::from_secs(3);
/// A normal latency exceeds twice the highest before the overload by at most this. Two requests of
/// the light load can meet at a key or a thread.
const LATENCY_MARGIN: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);

pub(super) fn check_overloads(history: &History) -> CheckResult {
    history.overloads.iter().try_for_each(|it| check_latency(it).and(check_served_rate(it)))
}

fn list_earlier_requests(overload: &OverloadRecord) -> impl Iterator<Item = &LoadRecord> {
    overload.light_requests.iter().filter(|it| it.get_end_time() < overload.interval.start)
}

fn check_latency(overload: &OverloadRecord) -> CheckResult {
    let earlier_latency = list_earlier_requests(overload).map(|it| it.latency).max();
    let max_latency = 2 * earlier_latency.unwrap_or_default() + LATENCY_MARGIN;
    let is_abnormal = |request: &&LoadRecord| {
        request.start_time >= overload.interval.end + RECOVERY_DURATION
            && (request.result.is_err() || request.latency > max_latency)
    };
    let Some(request) = overload.light_requests.iter().find(is_abnormal) else { return Ok(()) };
    let message = format!(
        "the overload ended at {}, but {request:?} did not succeed within {max_latency:?}",
        overload.interval.end
    );
    Err(Property::Recovery.report(request.get_end_time(), None, message))
}

/// In each second of the overload, at least as many requests succeed as in the second before it.
fn check_served_rate(overload: &OverloadRecord) -> CheckResult {
    let min_count = list_earlier_requests(overload).count();
    let start_times = (0..).map(|index| overload.interval.start + SECOND * index);
    for start_time in start_times.take_while(|time| *time < overload.interval.end) {
        let second = start_time..start_time + SECOND;
        let requests = overload.light_requests.iter().chain(&overload.excess_requests);
        let served_count =
            requests.filter(|it| it.result.is_ok() && second.contains(&it.get_end_time())).count();
        if served_count < min_count {
            let message = format!(
                "{served_count} requests succeeded in a second of overload, and {min_count} before it"
            );
            return Err(Property::Recovery.report(second.end, None, message));
        }
    }
    Ok(())
}
