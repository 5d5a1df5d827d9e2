//! Keeps the consumer of a named feed from continuing when it may have been fenced.
//!
//! It learns of a fence only from its progress reports. So it delivers events only while a recent report
//! has succeeded, whatever keeps the others from the placement service.

use std::time::Duration;

use torpor_proto::{Error, MonotonicTime};

const REPORT_INTERVAL: Duration = Duration::from_millis(500);
pub(super) const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// A consumer delivers events for at most this long after its fence.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Session {
    pub name: String,
    /// When the latest successful request was sent.
    confirmed_time: MonotonicTime,
    /// When the next report is due, or `None` while one is in progress.
    report_time: Option<MonotonicTime>,
}

#[derive(Clone, Copy)]
pub(super) struct Report {
    send_time: MonotonicTime,
    /// Its failure ends the feed.
    is_last: bool,
}

impl Session {
    pub fn new(name: String, confirmed_time: MonotonicTime) -> Self {
        Self { name, confirmed_time, report_time: Some(confirmed_time) }
    }

    pub fn is_confirmed(&self, now: MonotonicTime) -> bool {
        now < self.confirmed_time + CONFIRMATION_TIMEOUT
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
            Ok(()) => self.confirmed_time = report.send_time,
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
