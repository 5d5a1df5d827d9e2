//! Scripts that the product does not pass yet. Each test expects its failure, and so fails once the gap
//! is closed. Then remove `should_panic`, and move the script to the file of its topic.

use torpor_sim::{ClusterConfig, LoadKind};

use crate::overload::{create_overload_config, run_overload_script};

/// The follower that serves both is slower than the majority, and its queue adds to the lag.
#[test]
#[should_panic(expected = "a consumer lags by more than 1 s")]
fn two_consumers_lag_by_at_most_a_second_in_an_overload_of_large_puts() {
    for seed in 0..8 {
        let config = ClusterConfig { seed, ..create_overload_config() };
        run_overload_script(config, &[LoadKind::LargePut], 2);
    }
}
