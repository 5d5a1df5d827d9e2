//! The distributions that the simulator draws from.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

pub(crate) struct Random(SmallRng);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(SmallRng::seed_from_u64(seed))
    }

    /// Returns an independent generator, so that its draws do not shift those of this one.
    pub fn fork(&mut self) -> Self {
        Self::new(self.draw_u64())
    }

    pub fn draw_u64(&mut self) -> u64 {
        self.0.random()
    }

    /// Returns `true` with a probability of `percent` in 100.
    pub fn draw_bool(&mut self, percent: u32) -> bool {
        percent > 0 && self.0.random_range(0..100) < percent
    }

    /// Returns a value in `min..=max`.
    pub fn draw_usize(&mut self, min: usize, max: usize) -> usize {
        self.0.random_range(min..=max)
    }

    /// Returns a uniformly distributed duration of at most `max`.
    pub fn draw_duration(&mut self, max: Duration) -> Duration {
        Duration::from_micros(self.0.random_range(0..=max.as_micros() as u64))
    }

    /// Returns a duration between the bounds, with every order of magnitude equally likely.
    pub fn draw_log_uniform_ms(&mut self, min_ms: u64, max_ms: u64) -> Duration {
        Duration::from_micros(self.draw_log_uniform(min_ms * 1000, max_ms * 1000))
    }

    /// Returns a value in `min..=max`, with every order of magnitude equally likely. `min` is positive.
    pub fn draw_log_uniform(&mut self, min: u64, max: u64) -> u64 {
        // Integer arithmetic gives the same result on every platform, which `f64::exp` does not.
        let doubling_count = (max / min).max(2).next_power_of_two().ilog2();
        let lower = min << self.0.random_range(0..doubling_count);
        self.0.random_range(lower..=(2 * lower).min(max))
    }

    pub fn choose<T: Clone>(&mut self, values: &[T]) -> T {
        values.choose(&mut self.0).expect("values is not empty").clone()
    }

    pub fn choose_weighted<T: Clone>(&mut self, values: &[(T, u32)]) -> T {
        let chosen = values.choose_weighted(&mut self.0, |(_, weight)| *weight);
        chosen.expect("a weight is positive").0.clone()
    }

    /// Gives a random, non-empty subset of `values` random weights (swarm testing). A run that
    /// omits some features goes deeper into the others than a uniform mix does.
    pub fn draw_swarm<T: Clone>(&mut self, values: &[T]) -> Vec<(T, u32)> {
        let percent = self.choose(&[20, 50, 50, 100]);
        let mut weighted = vec![(self.choose(values), 4)];
        for value in values {
            if self.draw_bool(percent) {
                weighted.push((value.clone(), self.choose(&[1, 2, 4, 8])));
            }
        }
        weighted
    }
}
