//! How many messages each cause allows a region, and for how long.

use std::fmt;
use std::time::Duration;

use strum::{EnumCount, VariantArray};
use torpor_proto::limits::MAX_LOCK_WAIT;

use super::obstacles::Obstacles;
use crate::time::VirtualTime;

/// A request, its reply and a commit notice, for each of two followers.
const EXCHANGE_MESSAGE_COUNT: u64 = 6;
/// A region without unfinished work hibernates within this time.
pub(super) const HIBERNATION_DURATION: Duration = Duration::from_secs(2);
/// Unfinished work is retried with one exchange in each round of 100 ms.
const RETRY_MESSAGES_PER_SECOND: f64 = 10.0 * EXCHANGE_MESSAGE_COUNT as f64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, VariantArray)]
pub(super) enum Cause {
    Write,
    Lock,
    Change,
    LostLeader,
    ReturningReplica,
    /// A change of leader that one of the next two causes has permitted.
    Transfer,
    /// The leader is connected, but slower than its peers. This budget counts transfers.
    SlowLeader,
    /// Leadership moves back to the preferred leader. This budget counts transfers.
    ReturningLeader,
    Read,
    /// A read that first waits for a lock.
    ReservedRead,
}

impl Cause {
    /// The causes that pay for Raft messages, in the order in which they are charged.
    const WORK: [Self; 6] = [
        Self::Write,
        Self::Lock,
        Self::Transfer,
        Self::Change,
        Self::LostLeader,
        Self::ReturningReplica,
    ];

    /// Allows every step twice, for a lost message or a second candidate.
    fn get_message_count(self) -> u64 {
        let step_count = match self {
            // A probe by a leader that has woken, and the entry.
            Self::Write => 2,
            // The lock, and its removal if the coordinator fails.
            Self::Lock => 2,
            // The entry, and a transfer, a child's election, a new replica or a merge's reports.
            Self::Change => 4,
            // The pre-vote or the handover, the vote, a probe and the first entry.
            Self::LostLeader | Self::Transfer => 4,
            // A probe, and the entries or a snapshot offer.
            Self::ReturningReplica => 2,
            // A read asks again in each round, and is refused after a second.
            Self::Read | Self::ReservedRead => 4,
            Self::SlowLeader | Self::ReturningLeader => return 2,
        };
        2 * step_count * EXCHANGE_MESSAGE_COUNT
    }

    /// A region has one leader to replace or to return to, however many faults there were.
    fn is_cumulative(self) -> bool {
        !matches!(
            self,
            Self::LostLeader | Self::Transfer | Self::SlowLeader | Self::ReturningLeader
        )
    }
}

#[derive(Clone, Copy, Default)]
struct Budget {
    message_count: u64,
    /// The remaining messages are forfeited then.
    deadline: VirtualTime,
}

/// The budgets of one region.
#[derive(Clone, Default)]
pub(super) struct Budgets {
    now: VirtualTime,
    leader_return_delay: Duration,
    by_cause: [Budget; Cause::COUNT],
    /// At most the retries of one second.
    retry_message_count: f64,
}

impl Budgets {
    pub fn new(leader_return_delay: Duration) -> Self {
        Self { leader_return_delay, ..Self::default() }
    }

    /// Returns how long the work of `cause` can take without an obstacle, with the time to hibernate.
    fn get_duration(&self, cause: Cause) -> Duration {
        let work_duration = match cause {
            Cause::Write | Cause::Read | Cause::Transfer => Duration::ZERO,
            Cause::ReservedRead => MAX_LOCK_WAIT,
            // One second to detect a failure or a return, and one for the election or the catch-up.
            Cause::Change | Cause::LostLeader | Cause::ReturningReplica | Cause::SlowLeader => {
                Duration::from_secs(2)
            }
            // The attempt of an abandoned lock is aborted.
            Cause::Lock => Duration::from_secs(2),
            // A return that fails is tried again.
            Cause::ReturningLeader => 2 * self.leader_return_delay + Duration::from_secs(2),
        };
        work_duration + HIBERNATION_DURATION
    }

    pub fn is_open(&self, cause: Cause) -> bool {
        self.now < self.by_cause[cause as usize].deadline
    }

    pub fn list_work(&self) -> impl Iterator<Item = Cause> {
        Cause::WORK.into_iter().filter(|cause| self.is_open(*cause))
    }

    pub fn has_work(&self) -> bool {
        self.list_work().next().is_some()
    }

    pub fn grant_budget(&mut self, cause: Cause) {
        let budget = self.by_cause[cause as usize];
        let remaining_count =
            if self.is_open(cause) && cause.is_cumulative() { budget.message_count } else { 0 };
        self.by_cause[cause as usize] = Budget {
            message_count: remaining_count + cause.get_message_count(),
            deadline: self.now + self.get_duration(cause),
        };
    }

    /// A lock always earns retries, since its `min_commit_ts` is raised in each round.
    pub fn advance_time(&mut self, now: VirtualTime, obstacles: Obstacles) {
        if self.list_work().any(|cause| cause == Cause::Lock || obstacles.allows_retries(cause)) {
            let earned_count = RETRY_MESSAGES_PER_SECOND * (now - self.now).as_secs_f64();
            self.retry_message_count =
                RETRY_MESSAGES_PER_SECOND.min(self.retry_message_count + earned_count);
        }
        self.restart_durations(now, |cause| obstacles.delays_cause(cause));
        self.now = now;
        if !self.has_work() {
            self.retry_message_count = 0.0;
        }
    }

    /// Lets each open budget that `is_selected` last from `start`. It gains no message.
    pub fn restart_durations(&mut self, start: VirtualTime, is_selected: impl Fn(Cause) -> bool) {
        for &cause in Cause::VARIANTS {
            if self.is_open(cause) && is_selected(cause) {
                self.by_cause[cause as usize].deadline = start + self.get_duration(cause);
            }
        }
    }

    /// Returns whether the budget of `cause` has paid for one message.
    pub fn charge_cause(&mut self, cause: Cause) -> bool {
        let can_pay = self.is_open(cause) && self.by_cause[cause as usize].message_count > 0;
        self.by_cause[cause as usize].message_count -= u64::from(can_pay);
        can_pay
    }

    /// Returns whether the retries or the budget of any work have paid for one message.
    pub fn charge_work(&mut self) -> bool {
        if self.retry_message_count >= 1.0 {
            self.retry_message_count -= 1.0;
            return true;
        }
        Cause::WORK.into_iter().any(|cause| self.charge_cause(cause))
    }
}

impl fmt::Display for Budgets {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut budgets = Vec::from_iter(Cause::VARIANTS.iter().zip(self.by_cause));
        budgets.sort_by_key(|(_, budget)| budget.deadline);
        for (cause, Budget { message_count, deadline }) in budgets.into_iter().rev().take(3) {
            write!(formatter, "; {cause:?} had {message_count} until {deadline}")?;
        }
        Ok(())
    }
}
