//! Draws operations from a workload's distributions.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand_distr::Zipf;

use crate::key_partition::KeyPartition;
use crate::key_space::{KeySpace, RowIndex};
use crate::workload::{Drift, Workload};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Put(RowIndex),
    AppendEvent(RowIndex),
    ReadModifyWrite(RowIndex),
    Transfer { shipment: RowIndex, source: RowIndex, destination: RowIndex, amount: i64 },
    Get(RowIndex),
    GetCold { rank: u32, index: u64 },
    ScanEvents(RowIndex),
}

impl Operation {
    /// Returns the first row whose state the checks read.
    pub fn find_row(self) -> Option<RowIndex> {
        match self {
            Self::AppendEvent(row)
            | Self::ReadModifyWrite(row)
            | Self::Transfer { source: row, .. }
            | Self::Get(row)
            | Self::ScanEvents(row) => Some(row),
            Self::Put(_) | Self::GetCold { .. } => None,
        }
    }
}

pub struct Generator {
    key_space: Arc<KeySpace>,
    /// Transactions write only the shipments of this partition.
    partition: KeyPartition,
    rate_factor: f64,
    drift: Option<Drift>,
    transaction_fraction: f64,
    warm_fraction: f64,
    transaction_kinds: WeightedIndex<f64>,
    read_kinds: WeightedIndex<f64>,
    shipment_ranges: Zipf<f64>,
    account_ranges: Zipf<f64>,
    rows_in_range: Zipf<f64>,
    hot_rows: Zipf<f64>,
    hot_shipments: Zipf<f64>,
}

impl Generator {
    pub fn new(workload: &Workload, key_space: Arc<KeySpace>) -> Result<Self> {
        let Workload { transactions, reads, .. } = workload;
        let create_zipf = |count: u32, skew| Zipf::new(count.max(1).into(), skew);
        let shipment_count = key_space.hot_shipment_range_count * key_space.rows_per_hot_range;
        let has_warm_ranges = key_space.warm_range_count > 0;
        Ok(Self {
            drift: workload.drift.clone(),
            transaction_fraction: transactions.weight / (transactions.weight + reads.weight),
            warm_fraction: if has_warm_ranges { transactions.warm_fraction } else { 0.0 },
            transaction_kinds: WeightedIndex::new(transactions.mix.get_weights())?,
            read_kinds: WeightedIndex::new(reads.mix.get_weights())?,
            shipment_ranges: create_zipf(
                key_space.hot_shipment_range_count,
                transactions.range_skew,
            )?,
            account_ranges: create_zipf(key_space.account_range_count, transactions.range_skew)?,
            rows_in_range: create_zipf(key_space.rows_per_hot_range, transactions.row_skew)?,
            hot_rows: create_zipf(shipment_count + key_space.count_account_rows(), reads.skew)?,
            hot_shipments: create_zipf(shipment_count, reads.skew)?,
            partition: KeyPartition::cover_all(key_space.clone()),
            rate_factor: 1.0,
            key_space,
        })
    }

    /// Restricts the transactions to the shipments of `partition`, and scales their rate by its
    /// share of them. The generators of all partitions together then produce the whole workload.
    pub fn with_partition(self, workload: &Workload, partition: KeyPartition) -> Result<Self> {
        if partition.is_whole() {
            return Ok(self);
        }
        ensure!(self.drift.is_none(), "--partition-feed does not support a workload with drift");
        let keys = &self.key_space;
        let compute_share = |first_rank: u32, range_count: u32, skew: f64| {
            let get_weight = |index: u32| f64::from(index + 1).powf(-skew);
            let own = (0..range_count).filter(|index| partition.contains_rank(first_rank + index));
            own.map(get_weight).sum::<f64>() / (0..range_count.max(1)).map(get_weight).sum::<f64>()
        };
        let skew = workload.transactions.range_skew;
        let share = (1.0 - self.warm_fraction)
            * compute_share(keys.account_range_count, keys.hot_shipment_range_count, skew)
            + self.warm_fraction
                * compute_share(keys.preloaded_range_count, keys.warm_range_count, 0.0);
        ensure!(
            share > 0.0,
            "this process's partition has no written range; raise --ranges or lower --processes"
        );
        let transaction_rate =
            self.transaction_fraction * share * f64::from(partition.count_partitions());
        let rate_factor = transaction_rate + 1.0 - self.transaction_fraction;
        let transaction_fraction = transaction_rate / rate_factor;
        Ok(Self { partition, rate_factor, transaction_fraction, ..self })
    }

    /// Returns this process's rate, relative to an equal share of the run's.
    pub fn get_rate_factor(&self) -> f64 {
        self.rate_factor
    }

    /// Draws an operation that starts `elapsed` after the start of the load.
    pub fn draw_operation(&self, elapsed: Duration, rng: &mut SmallRng) -> Operation {
        if !rng.random_bool(self.transaction_fraction) {
            return self.draw_read(elapsed, rng);
        }
        let shipment = loop {
            let shipment = self.draw_shipment(elapsed, rng);
            if self.partition.contains_row(shipment) {
                break shipment;
            }
        };
        match rng.sample(&self.transaction_kinds) {
            0 => Operation::Put(shipment),
            1 => Operation::AppendEvent(shipment),
            2 => Operation::ReadModifyWrite(shipment),
            _ => self.draw_transfer(shipment, rng),
        }
    }

    fn draw_shipment(&self, elapsed: Duration, rng: &mut SmallRng) -> RowIndex {
        let keys = &self.key_space;
        if rng.random_bool(self.warm_fraction) {
            return RowIndex(rng.random_range(keys.count_preloaded_rows()..keys.count_rows()));
        }
        let range_index = draw_index(&self.shipment_ranges, rng);
        self.get_hot_row(range_index, draw_index(&self.rows_in_range, rng), elapsed)
    }

    fn draw_transfer(&self, shipment: RowIndex, rng: &mut SmallRng) -> Operation {
        let keys = &self.key_space;
        let source_rank = draw_index(&self.account_ranges, rng);
        let mut destination_rank = draw_index(&self.account_ranges, rng);
        if destination_rank == source_rank {
            destination_rank = (source_rank + 1) % keys.account_range_count;
        }
        let [source, destination] = [source_rank, destination_rank]
            .map(|rank| RowIndex(keys.get_rows(rank).start + draw_index(&self.rows_in_range, rng)));
        Operation::Transfer { shipment, source, destination, amount: rng.random_range(1..=100) }
    }

    fn draw_read(&self, elapsed: Duration, rng: &mut SmallRng) -> Operation {
        let keys = &self.key_space;
        // Consecutive popularity ranks go to different ranges.
        let draw_hot_row = |rows: &Zipf<f64>, range_count: u32, rng: &mut SmallRng| {
            let index = draw_index(rows, rng);
            self.get_hot_row(index % range_count, index / range_count, elapsed)
        };
        let shipment_range_count = keys.hot_shipment_range_count;
        match rng.sample(&self.read_kinds) {
            0 => {
                let range_count = shipment_range_count + keys.account_range_count;
                Operation::Get(draw_hot_row(&self.hot_rows, range_count, rng))
            }
            1 => {
                let rank = rng.random_range(0..keys.range_count);
                let rows = keys.get_rows(rank);
                if rows.is_empty() {
                    let index = rng.random_range(0..keys.cold_rows_per_range.max(1));
                    Operation::GetCold { rank, index }
                } else {
                    Operation::Get(RowIndex(rng.random_range(rows)))
                }
            }
            _ => {
                Operation::ScanEvents(draw_hot_row(&self.hot_shipments, shipment_range_count, rng))
            }
        }
    }

    /// `range_index` counts the currently hot shipment ranges, then the account ranges.
    fn get_hot_row(&self, range_index: u32, row_offset: u32, elapsed: Duration) -> RowIndex {
        let keys = &self.key_space;
        let rank = range_index.checked_sub(keys.hot_shipment_range_count).unwrap_or_else(|| {
            let shift = self.drift.as_ref().map_or(0, |drift| {
                elapsed.as_nanos() / drift.interval.as_nanos() * u128::from(drift.step)
            });
            let pool_size = keys.preloaded_range_count - keys.account_range_count;
            keys.account_range_count
                + ((shift + u128::from(range_index)) % u128::from(pool_size)) as u32
        });
        RowIndex(keys.get_rows(rank).start + row_offset)
    }
}

fn draw_index(distribution: &Zipf<f64>, rng: &mut SmallRng) -> u32 {
    rng.sample(distribution) as u32 - 1
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;

    use super::*;

    fn draw_operations(workload: &Workload, elapsed: Duration) -> (Arc<KeySpace>, Vec<Operation>) {
        let keys = Arc::new(KeySpace::new(workload, 10_000, 7, 0).unwrap());
        let generator = Generator::new(workload, keys.clone()).unwrap();
        let mut rng = SmallRng::seed_from_u64(1);
        (keys, (0..550_000).map(|_| generator.draw_operation(elapsed, &mut rng)).collect())
    }

    #[test]
    fn default_operations_follow_the_remora_mix() {
        let (keys, operations) = draw_operations(&Workload::default(), Duration::ZERO);
        let mut counts = [0u32; 7];
        for operation in operations {
            let index = match operation {
                Operation::Put(_) => panic!("the Remora mix has no plain put"),
                Operation::AppendEvent(row) if row.0 >= keys.count_preloaded_rows() => 0,
                Operation::AppendEvent(_) => 1,
                Operation::ReadModifyWrite(_) => 2,
                Operation::Transfer { shipment, source, destination, .. } => {
                    assert_ne!(keys.get_rank(source), keys.get_rank(destination));
                    assert!(source.0.max(destination.0) < keys.count_account_rows());
                    assert!(shipment.0 >= keys.count_account_rows());
                    3
                }
                Operation::Get(_) => 4,
                Operation::GetCold { .. } => 5,
                Operation::ScanEvents(_) => 6,
            };
            counts[index] += 1;
        }
        let expected_counts = [2100, 102_900, 30_000, 15_000, 323_000, 57_000, 20_000];
        for (count, expected) in counts.into_iter().zip(expected_counts) {
            assert!(count.abs_diff(expected) < 5 * expected.isqrt(), "{counts:?}");
        }
    }

    #[test]
    fn partitions_together_keep_the_rate_of_the_hottest_range() {
        let workload = Workload::default();
        let (keys, operations) = draw_operations(&workload, Duration::ZERO);
        let is_hottest = |operation: &Operation| matches!(operation, Operation::AppendEvent(row) if keys.get_rank(*row) == keys.account_range_count);
        let (mut rng, mut partitioned) = (SmallRng::seed_from_u64(2), Vec::new());
        for index in 0..5 {
            let partition = KeyPartition::new(keys.clone(), index, 5);
            let generator = Generator::new(&workload, keys.clone()).unwrap();
            let generator = generator.with_partition(&workload, partition).unwrap();
            let count = (operations.len() as f64 / 5.0 * generator.get_rate_factor()) as usize;
            partitioned
                .extend((0..count).map(|_| generator.draw_operation(Duration::ZERO, &mut rng)));
        }
        assert!(partitioned.len().abs_diff(operations.len()) <= 5);
        let [count, expected] =
            [partitioned, operations].map(|all| all.into_iter().filter(is_hottest).count());
        assert!(count.abs_diff(expected) < 7 * expected.isqrt(), "{count}, {expected}");
    }

    #[test]
    fn drift_moves_the_hot_ranges() {
        let workload =
            Workload::parse("drift = { interval = '1s', step = 27, pool_factor = 2 }").unwrap();
        let [before, after] = [0, 1].map(|seconds| {
            let (keys, operations) = draw_operations(&workload, Duration::from_secs(seconds));
            let ranks = operations.iter().filter_map(|operation| match operation {
                Operation::ScanEvents(row) => Some(keys.get_rank(*row)),
                _ => None,
            });
            ranks.collect::<BTreeSet<u32>>()
        });
        assert_eq!((before, after), ((3..30).collect(), (30..57).collect()));
    }
}
