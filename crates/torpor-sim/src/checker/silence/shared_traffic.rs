//! The checks between two stores are about one message per round.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::checker::{CheckResult, Property};
use crate::config::ClusterConfig;
use crate::history::{History, TrafficKind};
use crate::node_set::NodeSet;
use crate::time::VirtualTime;

const WINDOW_DURATION: Duration = Duration::from_secs(4);
/// A change can add rounds for this long.
const CHANGE_DURATION: Duration = Duration::from_secs(6);
/// Without faults, a store sends each neighbor one check per round interval, and at most this many
/// more in `WINDOW_DURATION`.
const MAX_CALM_EXTRA_CHECKS: usize = 8;
/// Elections and session resets cause extra rounds, up to this rate.
const MAX_CHECKS_PER_ROUND: usize = 4;

/// Checks that the traffic between two stores does not grow with the number of their regions.
pub(super) fn check_shared_traffic(
    history: &History,
    config: &ClusterConfig,
    returns: &[(VirtualTime, NodeSet)],
) -> CheckResult {
    let round_count = WINDOW_DURATION.div_duration_f64(config.store_tuning.round_interval) as usize;
    let is_calm = |stores: NodeSet, start: VirtualTime, end| {
        let connectivity = history.timeline.get_throughout(start - WINDOW_DURATION, end);
        let mut change_times = history
            .traffic
            .iter()
            .filter(|record| record.kind == TrafficKind::Change)
            .map(|record| record.time);
        let mut break_times = history.session_breaks.iter();
        // Leadership returns `leader_return_delay` after a fault, which adds rounds at the voters.
        let mut shared_returns =
            returns.iter().filter(|(_, voters)| !(*voters & stores).is_empty());
        !shared_returns.any(|(time, _)| (start..=end).contains(time))
            && connectivity.is_faultless
            && !break_times.any(|time| (start - WINDOW_DURATION..=end).contains(time))
            && connectivity
                .is_clique(config.get_initial_stores() | connectivity.members.get_nodes())
            && !change_times.any(|time| (start - CHANGE_DURATION..=end).contains(&time))
    };
    let mut send_times = BTreeMap::<_, Vec<_>>::new();
    for &(time, from, to) in &history.checks {
        send_times.entry((from, to)).or_default().push(time);
    }
    let calm_limit = round_count + MAX_CALM_EXTRA_CHECKS;
    for ((from, to), times) in send_times {
        for limit in [calm_limit, round_count * MAX_CHECKS_PER_ROUND] {
            let mut windows = times.windows(limit + 1).map(|window| (window[0], window[limit]));
            let is_excessive = |&(start, end): &(_, VirtualTime)| {
                end - start < WINDOW_DURATION
                    && (limit > calm_limit || is_calm([from, to].into(), start, end))
            };
            if let Some((start, end)) = windows.find(is_excessive) {
                let message =
                    format!("store {from} sent over {limit} checks to store {to} since {start}");
                return Err(Property::Silence.report(end, None, message));
            }
        }
    }
    Ok(())
}
