//! A timer with microsecond resolution. Tokio's rounds up to a millisecond, which would be counted
//! as latency of the store.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Instant;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub struct PreciseTimer(AsyncFd<OwnedFd>);

impl PreciseTimer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: an `OwnedFd` keeps one open descriptor for as long as the `AsyncFd` owns it.
        #[expect(unsafe_code, reason = "tokio has no safe way to register a descriptor")]
        let registration =
            unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) };
        Ok(Self(registration?))
    }

    /// Always lets the thread's other tasks run, also if `deadline` has passed.
    pub async fn sleep_until(&mut self, deadline: Instant) -> io::Result<()> {
        let delay = deadline.saturating_duration_since(Instant::now());
        if delay.is_zero() {
            tokio::task::yield_now().await;
            return Ok(());
        }
        let it_value = Timespec::try_from(delay).map_err(io::Error::other)?;
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        // Setting the timer also resets its expiration count, so it need not be read.
        timerfd_settime(self.0.get_ref(), TimerfdTimerFlags::empty(), &setting)?;
        self.0.readable().await?.clear_ready();
        Ok(())
    }
}
