//! The latest credit of one store, and what its replies show about the requests that it has read.

use std::time::Duration;

use torpor_proto::MonotonicTime;

use crate::{Cost, Credit, CreditClass, CreditTuning};

/// A store that is silent for this many timeout extensions has failed, whatever it reported before.
const MAX_SILENT_EXTENSIONS: u32 = 4;

#[derive(Default)]
pub struct PeerCredit {
    credit: Credit,
    reply_time: MonotonicTime,
    /// As of `reply_time`.
    peak_delay: Duration,
    /// The store has read the requests that left until then.
    read_time: Option<MonotonicTime>,
    /// When the latest released message left, until one of its requests is answered.
    unanswered_message_time: Option<MonotonicTime>,
    /// The next message holds a request for which other transactions may be waiting.
    has_continuation: bool,
    /// When the first request left after the latest reply.
    silence_start: Option<MonotonicTime>,
}

impl PeerCredit {
    #[inline]
    pub fn get_limit(&self, tuning: &CreditTuning, class: CreditClass) -> Cost {
        self.credit.limits[class as usize].map_or(tuning.max_limit, |it| it.min(tuning.max_limit))
    }

    pub fn get_queue_delay(&self) -> Duration {
        self.credit.queue_delay
    }

    #[inline]
    pub fn is_paced(&self) -> bool {
        !self.credit.max_send_delay.is_zero()
    }

    /// Returns when the next message may leave without a reply to the previous one, whose requests can
    /// all be waiting for keys. While the store is silent, that delay doubles with each message.
    pub fn get_send_time(&self) -> MonotonicTime {
        let Some(time) = self.unanswered_message_time.filter(|_| self.is_paced()) else {
            return MonotonicTime(0);
        };
        let delay = (time - self.silence_start.unwrap_or(time)).max(self.credit.max_send_delay);
        time + if self.has_continuation { delay / 2 } else { delay }
    }

    pub fn shorten_send_delay(&mut self) {
        self.has_continuation = true;
    }

    #[inline]
    pub fn expect_reply(&mut self, now: MonotonicTime) {
        self.silence_start.get_or_insert(now);
    }

    pub fn record_message(&mut self, now: MonotonicTime) {
        (self.unanswered_message_time, self.has_continuation) = (Some(now), false);
        self.expect_reply(now);
    }

    pub fn record_credit(&mut self, tuning: &CreditTuning, credit: Credit, now: MonotonicTime) {
        self.peak_delay = credit.queue_delay.max(self.compute_peak_delay(tuning, now));
        (self.credit, self.reply_time, self.silence_start) = (credit, now, None);
    }

    /// Notes the answer to a request that left at `send_time`.
    #[inline]
    pub fn record_answer(&mut self, send_time: MonotonicTime) {
        self.unanswered_message_time.take_if(|time| *time <= send_time);
        self.read_time = self.read_time.max(Some(send_time));
    }

    /// Returns whether the store has read a request that left at `send_time`, and has held it for longer
    /// than its queues explain.
    pub fn is_held_by_store(
        &self,
        tuning: &CreditTuning,
        send_time: MonotonicTime,
        now: MonotonicTime,
    ) -> bool {
        self.read_time >= Some(send_time)
            && now - send_time > tuning.compute_max_charge_duration(self.credit.queue_delay)
    }

    pub fn get_timeout_extension(&self, tuning: &CreditTuning, now: MonotonicTime) -> Duration {
        let extension = tuning.compute_timeout_extension(self.compute_peak_delay(tuning, now));
        let silence = now - self.silence_start.unwrap_or(now);
        if silence > MAX_SILENT_EXTENSIONS * extension { Duration::ZERO } else { extension }
    }

    /// Returns the highest queue delay that the store has reported, discounted by its age.
    fn compute_peak_delay(&self, tuning: &CreditTuning, now: MonotonicTime) -> Duration {
        if tuning.compute_timeout_extension(self.peak_delay).is_zero() {
            return Duration::ZERO;
        }
        let half_life_count =
            (now - self.reply_time).div_duration_f32(tuning.get_memory_duration());
        self.peak_delay.mul_f32((-half_life_count).exp2())
    }
}
