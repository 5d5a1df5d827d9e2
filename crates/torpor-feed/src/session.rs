//! Keeps the consumer of a named feed from continuing when it may have been fenced.
//!
//! It learns of a fence only from its progress reports. So it delivers events only while a recent report
//! has succeeded, whatever keeps the others from the placement service.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use torpor_proto::{Error, MonotonicTime};
use torpor_routing::{Network, run_until};

use super::frontier::TICK_INTERVAL;
use super::{Completion, Feed};

const REPORT_INTERVAL: Duration = Duration::from_millis(500);
pub(crate) const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// A consumer delivers events for at most this long after its fence.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Session {
    pub name: String,
    confirmation: SessionConfirmation,
    /// When the next report is due, or `None` while one is in progress.
    report_time: Option<MonotonicTime>,
}

/// Holds when the latest successful report was sent. Clones share it.
#[derive(Clone)]
pub struct SessionConfirmation(Arc<AtomicU64>);

impl SessionConfirmation {
    /// Returns whether the consumer may deliver events.
    pub fn has_recent_report(&self, now: MonotonicTime) -> bool {
        now < MonotonicTime(self.0.load(Relaxed)) + CONFIRMATION_TIMEOUT
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Report {
    send_time: MonotonicTime,
    /// Its failure ends the feed.
    is_last: bool,
}

impl Session {
    pub fn new(name: String, confirmed_time: MonotonicTime) -> Self {
        let confirmation = SessionConfirmation(Arc::new(confirmed_time.0.into()));
        Self { name, confirmation, report_time: Some(confirmed_time) }
    }

    pub fn is_confirmed(&self, now: MonotonicTime) -> bool {
        self.confirmation.has_recent_report(now)
    }

    /// Returns `None` unless a report is due.
    pub fn start_report(&mut self, now: MonotonicTime, is_last: bool) -> Option<Report> {
        self.report_time.take_if(|time| *time <= now).map(|_| Report { send_time: now, is_last })
    }

    pub fn finish_report(
        &mut self,
        report: Report,
        result: Result<(), Error>,
    ) -> Result<(), Error> {
        self.report_time = Some(report.send_time + REPORT_INTERVAL);
        match result {
            Ok(()) => self.confirmation.0.store(report.send_time.0, Relaxed),
            Err(error) if !error.is_retryable() => return Err(error),
            Err(_) if report.is_last => {
                return Err(Error::Unavailable(format!(
                    "the store cannot confirm that this consumer of feed {:?} is not fenced; resume \
                     the feed at another store",
                    self.name
                )));
            }
            Err(_) => {}
        }
        Ok(())
    }
}

impl<N: Network> Feed<N> {
    /// For a caller that buffers the events of a named feed, and must withhold them as this does.
    pub fn get_confirmation(&self) -> Option<SessionConfirmation> {
        self.session.as_ref().map(|session| session.confirmation.clone())
    }

    /// Is [`Self::finish_calls_during`], but a named feed keeps reporting, and fails at its fence.
    pub async fn report_during<F: Future>(&mut self, pause: F) -> Result<F::Output, Error> {
        if self.session.is_none() {
            return Ok(self.finish_calls_during(pause).await);
        }
        let (mut pause, router) = (pin!(pause), self.router.clone());
        loop {
            let tick = router.compute_deadline(TICK_INTERVAL);
            let wait = run_until(router.get_network(), tick, &mut pause);
            if let Some(output) = self.finish_calls_during(wait).await {
                return Ok(output);
            }
            let completions = &mut self.deferred_completions;
            let index = completions.iter().position(|it| matches!(it, Completion::Report(..)));
            if let Some(report) = index.and_then(|index| completions.remove(index)) {
                self.handle_completion(report).inspect_err(|it| self.error = Some(it.clone()))?;
            }
            self.start_report();
        }
    }
}
