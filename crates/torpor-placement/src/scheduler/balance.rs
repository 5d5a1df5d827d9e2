//! Balances replica counts and bytes within each zone.
//!
//! A store's *deviation* is its distance from its target, as a fraction of that target. The target is
//! the zone's mean times the store's [weight](super::capacity). Every move
//! lowers the weighted sum of the squared deviations in both dimensions, so balancing ends.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use torpor_proto::NodeId;
use torpor_proto::region::RegionAction;

use super::Context;
use super::pass::Pass;
use super::view::StoreView;
use crate::clock::RunningTime;
use crate::directory::{Copyset, Region};

/// A store is imbalanced from when it exceeds the first deviation until it is within the second.
const START_DEVIATION: f64 = 0.08;
pub(super) const END_DEVIATION: f64 = 0.04;
/// How far a move may take its other store past the mean. The more it may, the fewer neighbors a
/// new store needs to fill up.
const MAX_COUNTERPART_DEVIATION: f64 = 0.07;
/// The difference between two stores must exceed a region by this factor, so that small changes of
/// size reverse no move.
const MIN_GAIN_FACTOR: f64 = 1.25;
/// Regions that average less than this fraction of the merge size are balanced mostly by count.
const NEGLIGIBLE_SIZE_FRACTION: f64 = 1.0 / 128.0;
/// Replaces a weight of 0 as a divisor.
const MIN_WEIGHT: f64 = 1e-9;
const MAX_TRIED_ROUTES: usize = 32;
const SAMPLE_SIZE: usize = 16;

/// The replica count, and then the bytes.
type Dimensions = [f64; 2];

/// The stores that are imbalanced, each with the time from which it is balanced.
#[derive(Default)]
pub(super) struct Imbalances(BTreeMap<NodeId, RunningTime>);

impl Imbalances {
    pub fn has_store(&self, store: NodeId) -> bool {
        self.0.contains_key(&store)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether to balance `store` now. An imbalance must last, since a burst of reports or a
    /// restart shows one that passes by itself.
    pub fn update_store(&mut self, store: NodeId, deviation: f64, context: &Context) -> bool {
        let is_due = self.0.get(&store).is_some_and(|due_time| context.now >= *due_time);
        if deviation.abs() <= if is_due { END_DEVIATION } else { START_DEVIATION } {
            self.0.remove(&store);
            return false;
        }
        self.0.entry(store).or_insert(context.now + context.get_tuning().settle_delay);
        is_due
    }
}

#[derive(Clone, Copy)]
pub(super) struct ZoneMean {
    means: Dimensions,
    /// The amounts that count as a deviation of 1.
    scales: Dimensions,
}

impl ZoneMean {
    pub fn get_deviations(self, store: &StoreView) -> Dimensions {
        let loads = [store.replica_count as f64, store.size_bytes as f64];
        let (weight, scales) = (store.condition.allocation.weight, self.get_scales(store));
        [0, 1].map(|index| (loads[index] - weight * self.means[index]) / scales[index])
    }

    fn get_scales(self, store: &StoreView) -> Dimensions {
        self.scales.map(|scale| scale * store.condition.allocation.weight.max(MIN_WEIGHT))
    }

    /// Returns how much one replica changes the deviation of the count.
    pub fn get_replica_share(self, store: &StoreView) -> f64 {
        1.0 / self.get_scales(store)[0]
    }

    /// Returns a mean from which no store deviates in bytes.
    fn ignore_bytes(self) -> Self {
        Self { scales: [self.scales[0], f64::INFINITY], ..self }
    }

    /// Returns the dimension in which `store` deviates most, and that deviation.
    fn get_worst_deviation(self, store: &StoreView) -> (usize, f64) {
        let [count, bytes] = self.get_deviations(store);
        if count.abs() >= bytes.abs() { (0, count) } else { (1, bytes) }
    }

    /// Returns how much a move lowers the squared deviations, for the amount that it moves.
    fn get_gain(self, region: &Region, from: &StoreView, to: &StoreView) -> f64 {
        let amounts = [1.0, f64::from(region.record.size_bytes)];
        let (from_scales, to_scales) = (self.get_scales(from), self.get_scales(to));
        let shares =
            [0, 1].map(|i| f64::midpoint(amounts[i] / from_scales[i], amounts[i] / to_scales[i]));
        let (from, to) = (self.get_deviations(from), self.get_deviations(to));
        let gains = [0, 1].map(|i| shares[i] * (from[i] - to[i] - MIN_GAIN_FACTOR * shares[i]));
        (gains[0] + gains[1]) / (shares[0] * shares[0] + shares[1] * shares[1]).sqrt()
    }
}

/// A way to move a replica. The fields are in the order of their importance, and lower is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Route {
    counterpart_class: CounterpartClass,
    neighbor_penalty: usize,
    is_at_limit: bool,
    /// The difference between the two stores, in millionths of the mean.
    difference: Reverse<u64>,
    /// Emptying a small copyset removes neighbors. Without that need, the largest one is taken.
    copyset_rank: i64,
    copyset: Copyset,
    from: NodeId,
    to: NodeId,
}

/// What a move does to the store at the other end from the imbalanced one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum CounterpartClass {
    ImprovesWithoutNewNeighbor,
    ImprovesImbalanced,
    StaysBalanced,
    /// It is near its limit in the other dimension, so it may need balancing itself afterward.
    MayBecomeImbalanced,
}

impl Pass<'_, '_> {
    /// The stores in service will also take the replicas of those that are leaving.
    pub fn get_zone_mean(&self, zone_index: usize) -> ZoneMean {
        let (mut store_count, mut sums) = (0, [0.0; 2]);
        for store in self.view.zones[zone_index].iter().map(|store| self.view.get_store(*store)) {
            store_count += u32::from(store.condition.is_in_service());
            if store.condition.is_in_service() || store.condition.is_leaving {
                sums = [sums[0] + store.replica_count as f64, sums[1] + store.size_bytes as f64];
            }
        }
        let means = sums.map(|sum| sum / f64::from(store_count.max(1)));
        let negligible_bytes =
            self.context.get_tuning().merge_bytes as f64 * NEGLIGIBLE_SIZE_FRACTION;
        let scales = [means[0], means[1].max(means[0] * negligible_bytes)];
        ZoneMean { means, scales: scales.map(|scale| scale.max(f64::EPSILON)) }
    }

    pub fn plan_replica_balance(&mut self) {
        let means: Vec<_> = (0..self.view.zones.len())
            .map(|zone| self.get_zone_mean(zone))
            .map(|mean| if self.scheduler.are_sizes_arriving { mean.ignore_bytes() } else { mean })
            .collect();
        let get_deviation = |pass: &Self, store: NodeId| {
            let store = pass.view.get_store(store);
            let is_in_service = store.condition.is_in_service();
            if is_in_service { means[store.zone_index].get_worst_deviation(store).1 } else { 0.0 }
        };
        let mut stores = Vec::from_iter(self.view.list_stores());
        stores.retain(|store| {
            let deviation = get_deviation(self, *store);
            self.scheduler.replica_imbalances.update_store(*store, deviation, self.context)
        });
        stores.sort_by(|a, b| {
            get_deviation(self, *b).abs().total_cmp(&get_deviation(self, *a).abs())
        });
        self.scheduler.is_retry_needed |= !self.scheduler.replica_imbalances.is_empty();
        while !stores.is_empty() {
            stores.retain(|store| {
                let deviation = get_deviation(self, *store);
                self.scheduler.replica_imbalances.update_store(*store, deviation, self.context)
                    && self.can_continue()
                    && self.balance_store(*store, means[self.view.get_store(*store).zone_index])
            });
        }
    }

    /// Returns whether it started a move to or from `store`.
    fn balance_store(&mut self, store: NodeId, mean: ZoneMean) -> bool {
        let limit = self.context.get_tuning().balance_limit;
        if !self.view.get_store(store).is_below_limit(limit)
            || self.scheduler.stalled_stores.contains(&store)
        {
            return false;
        }
        let mut routes = self.list_routes(store, mean);
        self.spend_budget(self.view.get_zone(store).len() + routes.len());
        if routes.len() > MAX_TRIED_ROUTES {
            routes.select_nth_unstable(MAX_TRIED_ROUTES);
            routes.truncate(MAX_TRIED_ROUTES);
        }
        routes.sort_unstable();
        for route in routes {
            // Waiting for the best route costs less than the neighbors that a worse one adds.
            if route.is_at_limit {
                return false;
            }
            if let Some(region) = self.choose_region(route, mean) {
                self.start_operation(
                    &region,
                    RegionAction::Move { from: route.from, to: route.to },
                );
                return true;
            }
        }
        self.scheduler.stalled_stores.insert(store);
        false
    }

    fn list_routes(&self, store: NodeId, mean: ZoneMean) -> Vec<Route> {
        let (view, limit) = (&self.view, self.context.get_tuning().balance_limit);
        let (dimension, deviation) = mean.get_worst_deviation(view.get_store(store));
        let mut routes = Vec::new();
        for &other in view.get_zone(store) {
            let (from, to) = if deviation > 0.0 { (store, other) } else { (other, store) };
            // Positive if `other` is on the same side of the mean as `store`.
            let other_deviations =
                mean.get_deviations(view.get_store(other)).map(|it| it * deviation.signum());
            let other_deviation = other_deviations[dimension];
            let difference = deviation.abs() - other_deviation;
            let [share, other_share] =
                [store, other].map(|it| mean.get_replica_share(view.get_store(it)));
            let min_difference =
                if dimension == 0 { MIN_GAIN_FACTOR * share.midpoint(other_share) } else { 0.0 };
            let max_deviation = (MAX_COUNTERPART_DEVIATION - other_share).max(0.0);
            if difference <= min_difference
                || other_deviation > max_deviation
                || !view.get_store(to).accepts_balancing_move()
            {
                continue;
            }
            let is_imbalanced = self.scheduler.replica_imbalances.has_store(other);
            for &(copyset, totals) in view.list_copysets(from).filter(|it| view.is_in_service(it.0))
            {
                let neighbor_penalty = view.get_neighbor_penalty(copyset, from, to);
                let counterpart_class = match other_deviation < 0.0 {
                    _ if other_deviations[1 - dimension] > max_deviation => {
                        CounterpartClass::MayBecomeImbalanced
                    }
                    true if neighbor_penalty == 0 => CounterpartClass::ImprovesWithoutNewNeighbor,
                    true if is_imbalanced => CounterpartClass::ImprovesImbalanced,
                    _ => CounterpartClass::StaysBalanced,
                };
                let rank_sign = if view.get_store(from).has_many_neighbors() { 1 } else { -1 };
                routes.push(Route {
                    counterpart_class,
                    neighbor_penalty,
                    is_at_limit: !view.can_send(copyset, limit)
                        || !view.get_store(to).is_below_limit(limit),
                    difference: Reverse((difference * 1e6) as u64),
                    copyset_rank: rank_sign * totals.count_regions() as i64,
                    copyset,
                    from,
                    to,
                });
            }
        }
        routes
    }

    /// A hot region moves only if that also evens out the CPU cost, and if it has no home.
    fn choose_region(&mut self, route: Route, mean: ZoneMean) -> Option<Region> {
        let regions = self.sample_regions(route.copyset, SAMPLE_SIZE, |pass, region| {
            let cost =
                pass.scheduler.hot_regions.get_load(region.record.id, route.from).replica_cost;
            let [from, to] =
                [route.from, route.to].map(|store| pass.view.get_store(store).load.replica_cost);
            pass.scheduler.is_settled(region)
                && (cost == 0 || to + cost < from)
                && pass.scheduler.homes.find_home(region.record.id).is_none()
        });
        let (from, to) = (self.view.get_store(route.from), self.view.get_store(route.to));
        let gains = regions.into_iter().map(|region| (mean.get_gain(&region, from, to), region));
        Some(gains.filter(|(gain, _)| *gain > 0.0).max_by(|a, b| a.0.total_cmp(&b.0))?.1)
    }
}
