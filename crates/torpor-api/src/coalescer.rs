//! Limits the message rate of one direction of a busy `Direct` stream.
//!
//! A message costs tens of microseconds at each end, and an entry in it about one. So a stream with
//! many unanswered requests sends at most one message per interval. With few, it never waits.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

const SEND_INTERVAL: Duration = Duration::from_micros(350);
const MIN_UNANSWERED_COUNT: usize = 12;

/// The next entry after the interval usually releases a message. The timer, whose resolution is a
/// millisecond, covers the case that none follows.
#[derive(Default)]
pub struct Coalescer {
    interval_end: Option<Instant>,
    timer: Option<Pin<Box<Sleep>>>,
    /// The timer will wake the sending task.
    is_timer_armed: bool,
}

impl Coalescer {
    /// Returns `Ready` if the sending task may send now.
    pub fn poll_ready(&mut self, context: &mut Context<'_>, unanswered_count: usize) -> Poll<()> {
        self.is_timer_armed = self.get_hold_end(unanswered_count).is_some_and(|end| {
            let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(end)));
            if timer.deadline() != end {
                timer.as_mut().reset(end);
            }
            timer.as_mut().poll(context).is_pending()
        });
        if self.is_timer_armed { Poll::Pending } else { Poll::Ready(()) }
    }

    pub fn record_send(&mut self) {
        self.interval_end = Some(Instant::now() + SEND_INTERVAL);
    }

    /// Returns whether a new entry must wake the sending task.
    pub fn needs_wake_up(&self, unanswered_count: usize) -> bool {
        !self.is_timer_armed || self.get_hold_end(unanswered_count).is_none()
    }

    fn get_hold_end(&self, unanswered_count: usize) -> Option<Instant> {
        self.interval_end
            .filter(|end| unanswered_count >= MIN_UNANSWERED_COUNT && Instant::now() < *end)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_busy_stream_waits() {
        let (mut coalescer, start) = (Coalescer::default(), Instant::now());
        coalescer.record_send();
        poll_fn(|context| coalescer.poll_ready(context, MIN_UNANSWERED_COUNT - 1)).await;
        assert_eq!(start.elapsed(), Duration::ZERO);
        assert!(coalescer.needs_wake_up(MIN_UNANSWERED_COUNT), "no timer is armed");

        poll_fn(|context| coalescer.poll_ready(context, MIN_UNANSWERED_COUNT)).await;
        assert!(start.elapsed() >= SEND_INTERVAL);
    }
}
