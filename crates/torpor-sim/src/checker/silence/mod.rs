//! P5: an idle region sends no per-region Raft messages. Its only traffic is the shared checks.
//!
//! Requests, changes and faults grant a region [budgets](budget), and every message is charged to one.
//! No message adds to a budget.

mod budget;
mod obstacles;
mod region;
mod shared_traffic;

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_proto::region::RegionDescriptor;
use torpor_proto::{NodeId, RegionId};

use super::CheckResult;
use crate::config::ClusterConfig;
use crate::coverage::Coverage;
use crate::history::{History, TrafficRecord};
use crate::time::VirtualTime;
use region::{PROBES, RegionActivity};

/// The interval at which every idle region is tested with a made-up message.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

enum Event<'a> {
    Descriptor(&'a RegionDescriptor),
    Connectivity,
    RestoredDisk(NodeId),
    Traffic(&'a TrafficRecord),
    Probe,
}

pub(super) fn check_silence(
    history: &History,
    config: &ClusterConfig,
    coverage: &mut Coverage,
) -> CheckResult {
    for branch in PROBES.map(|(branch, _)| branch).into_iter().chain(["probes"]) {
        coverage.add_count("silence", branch, 0);
    }
    let mut regions = BTreeMap::<RegionId, RegionActivity<'_>>::new();
    for (time, event) in list_events(history) {
        match event {
            Event::Descriptor(descriptor) => {
                // Each child of a split gets the locks that overlap it.
                let has_lock = !regions.contains_key(&descriptor.id)
                    && regions.values_mut().any(|it| it.may_hold_lock(&descriptor.range, time));
                regions
                    .entry(descriptor.id)
                    .or_insert_with(|| RegionActivity::new(history, config, descriptor))
                    .handle_descriptor(time, descriptor, has_lock);
            }
            Event::Connectivity => regions.values_mut().for_each(|it| it.handle_connectivity(time)),
            Event::RestoredDisk(node) => {
                regions.values_mut().for_each(|it| it.handle_restored_disk(node));
            }
            // A request can name a region that does not exist.
            Event::Traffic(record) => {
                regions.get_mut(&record.region).map_or(Ok(()), |it| it.check_record(record))?;
            }
            Event::Probe => regions.values().for_each(|it| it.count_probe(time, coverage)),
        }
    }
    let returns = regions.values().flat_map(|activity| &activity.returns).copied();
    shared_traffic::check_shared_traffic(history, config, &Vec::from_iter(returns))
}

fn list_events(history: &History) -> Vec<(VirtualTime, Event<'_>)> {
    let changes = history.regions.get_changes().iter();
    let mut events = Vec::from_iter(changes.map(|(time, it)| (*time, Event::Descriptor(it))));
    events.extend(history.timeline.get_change_times().map(|time| (time, Event::Connectivity)));
    let restored_disks = history.restored_disks.iter();
    events.extend(restored_disks.map(|&(time, node)| (time, Event::RestoredDisk(node))));
    events.extend(history.traffic.iter().map(|record| (record.time, Event::Traffic(record))));
    let end_time = history.traffic.last().map(|record| record.time).unwrap_or_default();
    let probe_times = (1..).map(|index| VirtualTime(0) + PROBE_INTERVAL * index);
    events.extend(probe_times.take_while(|time| *time < end_time).map(|it| (it, Event::Probe)));
    events.sort_by_key(|(time, _)| *time);
    events
}
