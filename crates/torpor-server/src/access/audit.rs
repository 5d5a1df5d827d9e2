//! The audit log: one line for each administrative call, before it runs, and for each denied call.
//!
//! A call whose line cannot be queued does not run.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use torpor_proto::Error;
use torpor_proto::error::{MAX_QUOTED_KEY_BYTES, abbreviate_key};
use torpor_proto::named_feed::UNREADABLE_FEED_CAUSE;
use torpor_tls::{Peer, Role, SerialNumber};

use super::Caller;
use crate::log_output::{LogWriter, MAX_QUEUED_LINES};
use crate::metrics::Sample;

/// The `tracing` target of every line. No setting of `RUST_LOG` hides it.
pub const AUDIT_TARGET: &str = "torpor_audit";
const WINDOW_DURATION: Duration = Duration::from_secs(10);
/// In each window, for a caller below the admin role.
const MAX_ALLOWED_LINES_PER_CALLER: usize = 2000;
const MAX_DENIAL_LINES_PER_CALLER: usize = 50;
/// Of all such callers together, since a denial needs no certificate.
const MAX_DENIAL_LINES: usize = 2000;
const MAX_ACTION_BYTES: usize = 1024;

static WINDOW: Mutex<Option<LineWindow>> = Mutex::new(None);
static DENIAL_COUNT: AtomicU64 = AtomicU64::new(0);
static OMISSION_COUNT: AtomicU64 = AtomicU64::new(0);

type CallerId = (IpAddr, Option<SerialNumber>);

#[derive(Debug, PartialEq, Eq)]
enum Admission {
    Write,
    /// A client repeats a request until its change is complete.
    Repetition,
    AboveLimit,
}

/// The lines of the current interval.
struct LineWindow {
    start_time: Instant,
    /// By the caller, and by whether they were denied.
    actions: BTreeMap<(CallerId, bool), BTreeSet<String>>,
    denial_line_count: usize,
}

impl LineWindow {
    fn new(start_time: Instant) -> Self {
        Self { start_time, actions: BTreeMap::new(), denial_line_count: 0 }
    }

    fn admit_line(
        &mut self,
        now: Instant,
        caller: CallerId,
        action: &str,
        is_limited: bool,
        is_denied: bool,
        queued_line_count: usize,
    ) -> Admission {
        if now - self.start_time >= WINDOW_DURATION {
            *self = Self::new(now);
        }
        let caller = (caller, is_denied);
        let actions = self.actions.get(&caller);
        if actions.is_some_and(|actions| actions.contains(action)) {
            return Admission::Repetition;
        }
        let line_count = actions.map_or(0, BTreeSet::len);
        // Denials leave a part of the queue to the allowed calls, and other roles leave one to the administrators.
        let (is_window_full, queue_quarters) = match (is_denied, is_limited) {
            (true, _) => (
                line_count >= MAX_DENIAL_LINES_PER_CALLER
                    || self.denial_line_count >= MAX_DENIAL_LINES,
                2,
            ),
            (false, true) => (line_count >= MAX_ALLOWED_LINES_PER_CALLER, 3),
            (false, false) => (false, 4),
        };
        if is_limited && is_window_full
            || queued_line_count >= MAX_QUEUED_LINES / 4 * queue_quarters
        {
            return Admission::AboveLimit;
        }
        self.denial_line_count += usize::from(is_limited && is_denied);
        self.actions.entry(caller).or_default().insert(action.into());
        Admission::Write
    }
}

impl Caller {
    /// Logs a call that the caller may make. `action` must hold no value of a row.
    pub fn audit_action(&self, action: String) -> Result<(), Error> {
        match self.write_line(action, None) {
            Admission::Write | Admission::Repetition => Ok(()),
            Admission::AboveLimit => Err(Error::Overloaded(
                "the node cannot add the call to its audit log: nothing reads its standard error, or \
                 the caller has made too many such calls".into(),
            )),
        }
    }

    /// Logs the denial of `action`, and returns its error.
    pub fn deny_action(&self, action: String, reason: String) -> Error {
        DENIAL_COUNT.fetch_add(1, Ordering::Relaxed);
        if self.write_line(action, Some(&reason)) == Admission::AboveLimit {
            OMISSION_COUNT.fetch_add(1, Ordering::Relaxed);
        }
        Error::PermissionDenied(reason)
    }

    /// Logs `error` if it is the one denial that the placement service decides.
    pub fn audit_feed_error(&self, error: &Error) {
        if let Error::PermissionDenied(reason) = error
            && let Some(feed) = reason.strip_suffix(UNREADABLE_FEED_CAUSE)
            && feed.starts_with("feed ")
        {
            self.deny_action(format!("consume {}", feed.trim_end()), reason.clone());
        }
    }

    fn write_line(&self, action: String, denial_reason: Option<&str>) -> Admission {
        let action = abbreviate_action(action);
        let (certificate, is_administrator) = match &self.peer {
            Peer::Certified(it) => (Some(it), it.principal.get_role().includes_role(Role::Admin)),
            peer => (None, matches!(peer, Peer::Plaintext)),
        };
        let (caller, now) =
            ((self.address, certificate.map(|it| it.serial.clone())), Instant::now());
        let admission = (WINDOW.lock().get_or_insert_with(|| LineWindow::new(now))).admit_line(
            now,
            caller,
            &action,
            !is_administrator,
            denial_reason.is_some(),
            LogWriter::Audit.count_queued_lines(),
        );
        if admission == Admission::Write {
            // Each string is a field, which the formatter quotes and escapes.
            tracing::info!(
                target: AUDIT_TARGET,
                result = if denial_reason.is_some() { "denied" } else { "allowed" },
                action,
                reason = denial_reason,
                address = %self.address,
                client = certificate.map(|it| it.name.as_str()),
                role = certificate.map(|it| it.principal.get_role().to_string()),
                serial = certificate.map(|it| it.serial.to_string()),
                "audit"
            );
        }
        admission
    }
}

/// Ends an abbreviated text, so that two calls that differ only in the omitted part get two lines.
fn describe_digest(bytes: &[u8]) -> String {
    let digest = *Sha256::digest(bytes).first_chunk().expect("a digest has 32 bytes");
    format!("(sha256 {:032x})", u128::from_be_bytes(digest))
}

fn abbreviate_action(action: String) -> String {
    if action.len() <= MAX_ACTION_BYTES {
        return action;
    }
    let prefix = &action[..action.floor_char_boundary(MAX_ACTION_BYTES)];
    format!("{prefix}... {}", describe_digest(action.as_bytes()))
}

pub(super) fn describe_key(key: &[u8]) -> String {
    match key.len() > MAX_QUOTED_KEY_BYTES {
        true => format!("{} {}", abbreviate_key(key), describe_digest(key)),
        false => abbreviate_key(key),
    }
}

pub fn collect_samples() -> [Sample; 2] {
    [
        ("denied_calls", "Calls and TLS handshakes that were denied.", &DENIAL_COUNT),
        (
            "audit_omissions",
            "Denials without an audit line, because of their rate or a blocked log.",
            &OMISSION_COUNT,
        ),
    ]
    .map(|(name, help, count)| Sample::new(name, help, count.load(Ordering::Relaxed)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_of_one_caller_hides_no_other_and_ends_with_the_window() {
        let (now, create_caller) = (Instant::now(), |host| ([127, 0, 0, host].into(), None));
        let mut window = LineWindow::new(now);
        let mut count_lines = |time, host, is_limited| {
            let results = (0..2 * MAX_DENIAL_LINES).map(|index| {
                window.admit_line(
                    time,
                    create_caller(host),
                    &(index / 2).to_string(),
                    is_limited,
                    true,
                    0,
                )
            });
            results.filter(|result| *result == Admission::Write).count()
        };
        assert_eq!(count_lines(now, 1, true), MAX_DENIAL_LINES_PER_CALLER);
        assert_eq!(count_lines(now, 1, true), 0);
        let other_count: usize = (2..100).map(|host| count_lines(now, host, true)).sum();
        assert_eq!(other_count, MAX_DENIAL_LINES - MAX_DENIAL_LINES_PER_CALLER);
        assert_eq!(count_lines(now, 100, false), MAX_DENIAL_LINES);
        assert_eq!(count_lines(now + WINDOW_DURATION, 1, true), MAX_DENIAL_LINES_PER_CALLER);
    }

    #[test]
    fn actions_that_differ_only_in_their_omitted_parts_get_two_lines() {
        let (now, caller) = (Instant::now(), ([127, 0, 0, 1].into(), None));
        let mut window = LineWindow::new(now);
        for suffix in ["a", "b"] {
            let text = "k".repeat(MAX_ACTION_BYTES) + suffix;
            for action in [describe_key(text.as_bytes()), abbreviate_action(text)] {
                let admission = window.admit_line(now, caller.clone(), &action, true, false, 0);
                assert_eq!(admission, Admission::Write, "{action}");
            }
        }
    }

    #[test]
    fn blocked_log_keeps_space_for_administrators_and_refuses_no_repetition() {
        let (now, caller) = (Instant::now(), ([127, 0, 0, 1].into(), None));
        let (mut window, mut queued_count) = (LineWindow::new(now), MAX_QUEUED_LINES / 2);
        for (is_limited, is_denied, expected) in
            [(true, true, 0), (true, false, 2000), (false, false, 2096)]
        {
            let start_count = queued_count;
            while window.admit_line(
                now,
                caller.clone(),
                &queued_count.to_string(),
                is_limited,
                is_denied,
                queued_count,
            ) == Admission::Write
            {
                queued_count += 1;
            }
            assert_eq!(queued_count - start_count, expected);
        }
        let action = (queued_count - 1).to_string();
        assert_eq!(
            window.admit_line(now, caller, &action, false, false, queued_count),
            Admission::Repetition
        );
    }

    #[test]
    fn denials_hide_no_allowed_call() {
        let (now, create_caller) = (Instant::now(), |host| ([127, 0, 0, host].into(), None));
        let mut window = LineWindow::new(now);
        for (host, index) in (1..100).flat_map(|host| (0..100).map(move |index| (host, index))) {
            window.admit_line(now, create_caller(host), &index.to_string(), true, true, 0);
        }
        for host in [1, 100] {
            let admission = window.admit_line(now, create_caller(host), "0", true, false, 0);
            assert_eq!(admission, Admission::Write);
        }
    }
}
