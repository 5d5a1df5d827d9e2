//! The request headers `torpor-priority` and `grpc-timeout`.

use std::time::Duration;

use axum::extract::Request;
use axum::http::{HeaderMap, HeaderName};
use axum::response::Response;
use tokio::time::Instant;
use torpor_api::error::{CAUSE_TRAILER, ERROR_CODE_TRAILER, to_status};
use torpor_proto::Error;
use torpor_proto::requester::Priority;

use crate::access::Caller;

const PRIORITY_HEADER: HeaderName = HeaderName::from_static("torpor-priority");
/// A caller that resends at once would keep the store busy with receiving what it refuses.
const MIN_BACKGROUND_REFUSAL_DURATION: Duration = Duration::from_secs(3);

/// The header can lower the priority of `caller`, and cannot raise it.
pub fn get_call_priority(caller: &Caller, headers: &HeaderMap) -> Result<Priority, Error> {
    let priority = match headers.get(PRIORITY_HEADER) {
        None => Priority::Foreground,
        Some(value) => value.to_str().ok().and_then(|text| text.parse().ok()).ok_or_else(|| {
            Error::InvalidArgument(format!(
                "header {PRIORITY_HEADER} is {value:?}; expected \"foreground\" or \"background\""
            ))
        })?,
    };
    Ok(priority.max(caller.get_highest_priority()))
}

/// Refuses an invalid priority, and delays the `overloaded` of a background call.
pub(super) async fn run_at_priority<F: Future<Output = Response>>(
    request: Request,
    run_call: impl FnOnce(Request) -> F,
) -> Response {
    let caller = Caller::from_extensions(request.extensions());
    let priority = get_call_priority(&caller, request.headers());
    match priority {
        Ok(Priority::Foreground) => return run_call(request).await,
        Ok(Priority::Background) => {}
        Err(error) => return to_status(error).into_http(),
    }
    let timeout = find_call_timeout(request.headers()).unwrap_or(Duration::MAX);
    let refusal_time = Instant::now() + MIN_BACKGROUND_REFUSAL_DURATION.min(timeout / 2);
    let mut response = run_call(request).await;
    let codes = [ERROR_CODE_TRAILER, CAUSE_TRAILER].map(|name| response.headers().get(name));
    if codes.into_iter().flatten().any(|code| code == "overloaded") {
        // They hold the charge for the request's memory.
        response.extensions_mut().clear();
        tokio::time::sleep_until(refusal_time).await;
    }
    response
}

pub fn find_call_timeout(headers: &HeaderMap) -> Option<Duration> {
    parse_grpc_timeout(headers.get("grpc-timeout")?.to_str().ok()?)
}

/// Parses the `grpc-timeout` header: a number, then a unit.
fn parse_grpc_timeout(header: &str) -> Option<Duration> {
    let (number, unit) = header.split_at_checked(header.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(number.parse().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grpc_timeout_has_a_number_and_a_unit() {
        assert_eq!(parse_grpc_timeout("1500m"), Some(Duration::from_millis(1500)));
        assert_eq!(parse_grpc_timeout("2M"), Some(Duration::from_secs(120)));
        for malformed in ["", "S", "10", "-1S"] {
            assert_eq!(parse_grpc_timeout(malformed), None);
        }
    }
}
