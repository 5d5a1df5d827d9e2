//! Gives a large entry the time for its transfer, if every store that could lead its region has already stalled.
//!
//! An entry that takes longer than the stall timeout deposes its leader, and the successor drops it. If only that
//! store's link is slow, the next try commits. If all are, no try ever would. So the transfer continues once
//! no voter is left to try.

use std::collections::VecDeque;
use std::time::Duration;

use torpor_proto::LogIndex;
use torpor_proto::check::{Health, Probation};
use torpor_proto::region::RegionDescriptor;

use crate::liveness::Liveness;
use crate::replica::{Activity, Replica};
use crate::worker::{Context, Environment};

/// Two copies of a smaller entry take a fraction of the stall timeout at the lowest rate.
const MIN_BYTES: usize = 32 << 10;
/// Its rate is 1.6 Mbit/s, at which a client sends its request again.
const TRANSFER_TIME_PER_BYTE: Duration = Duration::from_micros(5);

/// The uncommitted entries that get more time, in the order of the log.
#[derive(Default)]
pub(super) struct LargeEntries {
    /// Each with its transfer time.
    entries: VecDeque<(LogIndex, Duration)>,
    /// The running time at which the first one became the first.
    start_time: Duration,
}

/// This store's probation does not imply that, since it keeps the leaderships of its other regions.
fn have_all_voters_stalled(descriptor: &RegionDescriptor, liveness: &Liveness) -> bool {
    let statuses = descriptor.voters.iter().filter_map(|voter| liveness.find_status(voter.store));
    liveness.status.probation == Some(Probation::AfterStall)
        && statuses
            .filter(|status| status.health == Health::Healthy)
            .all(|status| status.probation == Some(Probation::AfterStall))
}

impl LargeEntries {
    pub fn record_append(
        &mut self,
        index: LogIndex,
        byte_count: usize,
        descriptor: &RegionDescriptor,
        env: &Environment,
    ) {
        if byte_count >= MIN_BYTES && have_all_voters_stalled(descriptor, &env.liveness) {
            if self.entries.is_empty() {
                self.start_time = env.running_time;
            }
            self.entries.push_back((index, TRANSFER_TIME_PER_BYTE * byte_count as u32));
        }
    }

    /// Forgets the entries up to `majority_index`, and returns whether the next one is within its transfer time.
    fn check_transfer(&mut self, majority_index: LogIndex, now: Duration) -> bool {
        while self.entries.pop_front_if(|(index, _)| *index <= majority_index).is_some() {
            self.start_time = now;
        }
        self.entries.front().is_some_and(|(_, duration)| now < self.start_time + *duration)
    }
}

impl Replica {
    /// Once a round: counts the transfer of a large entry as progress.
    pub(super) fn record_transfer_progress(&mut self, context: &Context) {
        let (now, liveness) = (context.env.running_time, &context.env.liveness);
        let has_receiver =
            self.get_links().iter().any(|it| liveness.can_replicate_to(it.peer.store));
        if let Activity::Awake(awake) = &mut self.activity
            && let Some(pipeline) = &mut awake.pipeline
            && pipeline.large_entries.check_transfer(awake.group.get_majority_index(), now)
            && has_receiver
        {
            (awake.commit_progress.1, awake.uncommitted_rounds) = (now, Default::default());
        }
    }
}
