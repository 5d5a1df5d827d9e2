//! Limits the message rate of one direction of a busy `Direct` stream.
//!
//! A message costs tens of microseconds at each end, and an entry in it about one. So a stream with
//! many unanswered requests sends at most one message per interval. With few, it waits only
//! while its node asks for that.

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
    /// What the node's batching rule asks for.
    pub requested_interval: Duration,
    send_time: Option<Instant>,
    is_urgent: bool,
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
        (self.send_time, self.is_urgent) = (Some(Instant::now()), false);
    }

    /// Exempts the next message from `requested_interval`.
    pub fn skip_interval(&mut self) {
        (self.is_urgent, self.is_timer_armed) =
            (true, self.is_timer_armed && (self.is_urgent || self.requested_interval.is_zero()));
    }

    /// Returns whether a new entry must wake the sending task.
    pub fn needs_wake_up(&self, unanswered_count: usize) -> bool {
        !self.is_timer_armed || self.get_hold_end(unanswered_count).is_none()
    }

    fn get_hold_end(&self, unanswered_count: usize) -> Option<Instant> {
        let busy_interval =
            if unanswered_count >= MIN_UNANSWERED_COUNT { SEND_INTERVAL } else { Duration::ZERO };
        let requested_interval =
            if self.is_urgent { Duration::ZERO } else { self.requested_interval };
        let interval = Some(busy_interval.max(requested_interval)).filter(|it| !it.is_zero())?;
        Some(self.send_time? + interval).filter(|end| Instant::now() < *end)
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
