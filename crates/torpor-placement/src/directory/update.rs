//! How reported descriptors change the table, and what the table says about their replicas.
//!
//! Each key maps to the reported descriptor with the highest epoch that covers it. That does not
//! depend on the order of the reports, because the epochs of one key's regions strictly increase.

use serde::{Deserialize, Serialize};
use torpor_proto::placement::RegionReport;
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{Key, KeyRange};

use super::record::{Region, RegionRecord};
use super::table::RegionTable;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RegionUpdate {
    pub descriptor: RegionDescriptor,
    pub size_bytes: Option<u32>,
}

impl RegionTable {
    /// Returns what has to be replicated for `report`, unless the table already reflects it.
    pub fn plan_update(&self, report: &RegionReport) -> Option<RegionUpdate> {
        let descriptor = &report.descriptor;
        let statistics = report.statistics.as_ref();
        let size_bytes = statistics.map(|it| u32::try_from(it.size_bytes).unwrap_or(u32::MAX));
        let is_news = self.list_overlapping(&descriptor.range).any(|region| {
            let known_bytes = region.record.size_bytes;
            let is_resized =
                size_bytes.is_some_and(|it| it.abs_diff(known_bytes) > known_bytes / 32);
            region.record.epoch < descriptor.epoch
                || (is_resized && region.has_range_of(descriptor))
        });
        is_news.then(|| RegionUpdate { descriptor: descriptor.clone(), size_bytes })
    }

    /// A region keeps its start key for life, so a later descriptor of another region at that key
    /// proves a merge. Replica IDs are never reused, so a later descriptor without the replica proves
    /// its removal. A fragment is as good a proof as any record: its descriptor was committed, and
    /// covered the key.
    pub fn is_replica_removed(&self, report: &RegionReport) -> bool {
        let known = self.get_region(&report.descriptor.range.start).into_descriptor();
        known.epoch > report.descriptor.epoch
            && (known.id != report.descriptor.id || known.find_store(report.replica).is_none())
    }

    pub fn list_overlapping(&self, range: &KeyRange) -> impl Iterator<Item = Region> {
        self.list_regions_from(&range.start).take_while(|region| region.range.overlaps(range))
    }

    pub(super) fn apply_update(&mut self, update: &RegionUpdate) {
        let RegionUpdate { descriptor, size_bytes } = update;
        let previous: Vec<Region> = self.list_overlapping(&descriptor.range).collect();
        if previous.iter().any(|region| region.record.epoch < descriptor.epoch) {
            let is_recovery = (previous.iter())
                .any(|it| it.record.epoch.count_recoveries() < descriptor.epoch.count_recoveries());
            self.recovery_count += u64::from(is_recovery);
            let records = overlay_descriptor(&previous, descriptor);
            for Region { range, .. } in &previous {
                if records.binary_search_by(|(key, _)| key.cmp(&range.start)).is_err() {
                    self.remove_record(&range.start);
                }
            }
            records.into_iter().for_each(|(key, record)| self.put_record(&key, record));
        }
        if let Some(size_bytes) = *size_bytes
            && let region = self.get_region(&descriptor.range.start)
            && region.has_range_of(descriptor)
        {
            self.put_record(&region.range.start, RegionRecord { size_bytes, ..region.record });
        }
    }

    pub(super) fn fix_boundary(&mut self, key: &[u8]) {
        let region = self.get_region(key);
        if region.range.start == key {
            self.put_record(key, RegionRecord { is_fixed: true, ..region.record });
        }
    }
}

/// Returns the records, by start key, that replace the `previous` regions that `descriptor` overlaps.
/// A region that is cut gives each part an equal share of its size, as a store does at a split.
fn overlay_descriptor(
    previous: &[Region],
    descriptor: &RegionDescriptor,
) -> Vec<(Key, RegionRecord)> {
    let is_fragment = previous.iter().any(|region| region.record.epoch >= descriptor.epoch);
    let reported = RegionRecord { is_fragment, ..RegionRecord::from_descriptor(descriptor) };
    let KeyRange { start, end } = &descriptor.range;
    let mut records: Vec<(Key, RegionRecord)> = Vec::new();
    for Region { range, record } in previous {
        if record.epoch >= descriptor.epoch {
            records.push((range.start.clone(), record.clone()));
            continue;
        }
        let (has_head, has_tail) = (range.start < *start, !end.is_empty() && range.ends_after(end));
        let size_bytes = record.size_bytes / (1 + u32::from(has_head) + u32::from(has_tail));
        let remainder = RegionRecord { size_bytes, is_fragment: true, ..record.clone() };
        if has_head {
            records.push((range.start.clone(), remainder.clone()));
        }
        match records.last_mut() {
            Some((_, last)) if last.epoch == descriptor.epoch => {
                last.size_bytes = last.size_bytes.saturating_add(size_bytes);
            }
            _ => {
                let is_fixed = record.is_fixed && !has_head;
                let part = RegionRecord { size_bytes, is_fixed, ..reported.clone() };
                records.push((start.max(&range.start).clone(), part));
            }
        }
        if has_tail {
            records.push((end.clone(), RegionRecord { is_fixed: false, ..remainder }));
        }
    }
    records
}
