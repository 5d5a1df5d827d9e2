//! Divides a zone's replicas among stores whose disks differ.
//!
//! Equal shares even out CPU time and memory, so they apply while they fill no disk beyond the *fill
//! level*: half of its capacity, or the fraction that the whole zone uses if that is higher. A smaller
//! disk gets what fills it to that level. In a zone that is over half full, all disks thus have the same
//! used fraction.

use torpor_proto::placement::StoreReport;

const MIN_FILL_LEVEL: f64 = 0.5;
/// These two are fractions of the space between the fill level and the capacity. A store can reach them
/// with its proper share, since its log and its garbage do not follow its replicas.
const MAX_BALANCING_EXCESS: f64 = 0.5;
const MAX_EXCESS: f64 = 0.75;
/// Beyond this fraction, a repair would stop the writes of all regions on the store.
const MAX_REPAIR_FILL: f64 = 0.95;
const WEIGHT_UNIT: f64 = 0.001;

/// Which replicas a disk has space for, the most space first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SpaceClass {
    #[default]
    Balancing,
    Repair,
    /// At most those that an operator moves or recovers there.
    Request,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Allocation {
    /// The store's share of the replicas, where an equal share is 1. It is rounded, so that not every
    /// report changes it.
    pub weight: f64,
    pub space_class: SpaceClass,
}

/// A store that has not measured its disk yet has no limit.
fn get_capacity_bytes(report: &StoreReport) -> f64 {
    report.disk_space.map_or(f64::INFINITY, |it| it.used_bytes as f64 + it.free_bytes as f64)
}

fn get_used_bytes(report: &StoreReport) -> f64 {
    report.disk_space.map_or(0.0, |it| it.used_bytes as f64)
}

fn get_used_fraction(report: &StoreReport) -> f64 {
    match report.is_disk_full {
        true => 1.0,
        false => get_used_bytes(report) / get_capacity_bytes(report).max(1.0),
    }
}

/// Divides `total` as equally as `limits` allow.
fn divide_within_limits(mut total: f64, limits: &[f64]) -> Vec<f64> {
    let mut indexes = Vec::from_iter(0..limits.len());
    indexes.sort_by(|a, b| limits[*a].total_cmp(&limits[*b]));
    let mut parts = vec![0.0; limits.len()];
    for (rank, index) in indexes.into_iter().enumerate() {
        parts[index] = limits[index].min(total / (limits.len() - rank) as f64);
        total -= parts[index];
    }
    parts
}

/// Returns an allocation for each of one zone's `serving` stores. They will also take the data of the
/// `leaving` ones.
pub(super) fn allocate_zone(serving: &[StoreReport], leaving: &[StoreReport]) -> Vec<Allocation> {
    let used_bytes = serving.iter().chain(leaving).map(get_used_bytes).sum::<f64>().max(1.0);
    let capacity_bytes: f64 = serving.iter().map(get_capacity_bytes).sum();
    let fill_level = (used_bytes / capacity_bytes).clamp(MIN_FILL_LEVEL, MAX_REPAIR_FILL);
    let get_excess = |report| (get_used_fraction(report) - fill_level) / (1.0 - fill_level);
    let limits = Vec::from_iter(serving.iter().map(|it| match get_excess(it) < MAX_EXCESS {
        true => fill_level * get_capacity_bytes(it),
        false => 0.0,
    }));
    let parts = divide_within_limits(used_bytes, &limits);
    let mean_part = parts.iter().sum::<f64>() / parts.len() as f64;
    let create_allocation = |(report, part): (_, f64)| {
        let weight = if mean_part > 0.0 { part / mean_part } else { 1.0 };
        let space_class = match get_used_fraction(report) {
            MAX_REPAIR_FILL.. => SpaceClass::Request,
            _ if get_excess(report) >= MAX_BALANCING_EXCESS => SpaceClass::Repair,
            _ => SpaceClass::Balancing,
        };
        Allocation { weight: (weight / WEIGHT_UNIT).round() * WEIGHT_UNIT, space_class }
    };
    serving.iter().zip(parts).map(create_allocation).collect()
}

#[cfg(test)]
mod tests {
    use torpor_proto::placement::DiskSpace;

    use super::SpaceClass::{Balancing, Repair, Request};
    use super::*;

    #[test]
    fn shares_are_equal_until_a_disk_would_pass_the_fill_level() {
        for (disks, expected) in [
            ([(40, 100), (0, 1000)], [(1.0, Balancing), (1.0, Balancing)]),
            ([(0, 100), (400, 1000)], [(0.25, Balancing), (1.75, Balancing)]),
            ([(80, 100), (240, 300)], [(0.5, Balancing), (1.5, Balancing)]),
            ([(80, 100), (120, 1000)], [(0.5, Repair), (1.5, Balancing)]),
            ([(90, 100), (110, 1000)], [(0.0, Repair), (2.0, Balancing)]),
            ([(99, 100), (999, 1000)], [(1.0, Request), (1.0, Request)]),
        ] {
            let reports = disks.map(|(used_bytes, capacity_bytes)| StoreReport {
                disk_space: Some(DiskSpace { used_bytes, free_bytes: capacity_bytes - used_bytes }),
                ..StoreReport::default()
            });
            let expected = expected.map(|(weight, space_class)| Allocation { weight, space_class });
            assert_eq!(allocate_zone(&reports, &[]), expected, "used and capacity: {disks:?}");
        }
    }
}
