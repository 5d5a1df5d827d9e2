//! Limits a worker's campaigns to those that the stores can answer in time.
//!
//! A campaign that expires is repeated. If its messages only wait behind those of other campaigns, the
//! repetitions keep the queues full, and no campaign ever wins.

/// With this many expired campaigns in one congested round, the limit begins.
const MIN_EXPIRED_COUNT: usize = 16;
const MIN_CAMPAIGNS_PER_ROUND: usize = 4;
const UNLIMITED: usize = 1 << 20;

pub(crate) struct CampaignBudget {
    campaigns_per_round: usize,
    /// The campaigns that have started in this round, less the elections that were won.
    pub(super) started_count: isize,
    /// In this round.
    pub(super) expired_count: usize,
}

impl Default for CampaignBudget {
    fn default() -> Self {
        Self { campaigns_per_round: UNLIMITED, started_count: 0, expired_count: 0 }
    }
}

impl CampaignBudget {
    fn is_limited(&self) -> bool {
        self.campaigns_per_round < UNLIMITED
    }

    pub(super) fn get_remaining_count(&self) -> usize {
        self.campaigns_per_round.saturating_add_signed(-self.started_count)
    }

    /// Each win permits another campaign, so congestion by clients does not slow a failover that succeeds.
    pub fn record_win(&mut self) {
        self.started_count -= 1;
    }

    /// Neither sign alone begins the limit. Without congestion, campaigns expire for lack of a majority.
    pub(super) fn finish_round(&mut self, is_congested: bool) {
        let campaigns_per_round = match is_congested {
            true if self.expired_count >= MIN_EXPIRED_COUNT => MIN_CAMPAIGNS_PER_ROUND,
            true if self.is_limited() => {
                (self.campaigns_per_round / 2).max(MIN_CAMPAIGNS_PER_ROUND)
            }
            _ => (2 * self.campaigns_per_round).min(UNLIMITED),
        };
        *self = Self { campaigns_per_round, ..Self::default() };
    }
}
