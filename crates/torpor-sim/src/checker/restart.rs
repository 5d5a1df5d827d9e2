//! A restart leaves every replica with the rows that its state implies.
//!
//! It runs at each start of a store, since a later write would hide a wrong row from the audit.

use torpor_engine::{Engine, MemoryEngine, Version};
use torpor_proto::disaster::RECOVERY_EPOCH_STEP;
use torpor_proto::{NodeId, Timestamp};
use torpor_store::Worker;

use crate::node::AppliedVersions;

/// # Panics
/// If a key's newest version in `engine` is older than one that its replica has applied.
pub(crate) fn check_restarted_replicas(
    store: NodeId,
    worker: &Worker,
    engine: &MemoryEngine,
    applied_versions: &AppliedVersions,
) {
    let versions = applied_versions.lock();
    // A replayed chunk repeats a deletion. Once that has expired, no read can tell it from no version.
    let history_ts = engine.get_gc_safe_point().history_ts;
    let range_safe_points = engine.get_range_safe_points_above(history_ts).unwrap_or_default();
    // A disaster recovery gives up writes.
    let replicas = worker.list_complete_replicas().filter(|it| it.0.epoch.0 < RECOVERY_EPOCH_STEP);
    for (descriptor, complete_ts) in replicas {
        let (region, range) = (descriptor.id, &descriptor.range);
        let histories = versions.range(range.start.clone()..);
        for (key, history) in histories.take_while(|(key, _)| range.ends_after(key)) {
            let Some((&applied_ts, _)) = history.range(..=complete_ts).next_back() else {
                continue;
            };
            let point_ts = history_ts.max(range_safe_points.get_key_ts(key));
            let is_visible =
                |version: &Version| version.value.is_some() || version.commit_ts > point_ts;
            match engine.get(key, Timestamp::MAX).filter(is_visible) {
                Some(version) => assert!(
                    version.commit_ts >= applied_ts,
                    "the restart of store {store} brings back {version:?} of {key:?} in region \
                     {region}, which has applied its version at {applied_ts:?}"
                ),
                None => assert!(
                    history.range(applied_ts..).any(|(_, is_deletion)| *is_deletion),
                    "the restart of store {store} loses the version of {key:?} at {applied_ts:?} \
                     in region {region}"
                ),
            }
        }
    }
}
