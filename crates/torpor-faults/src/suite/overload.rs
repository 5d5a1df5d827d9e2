//! Runs the loads of `torpor bench scenario overload` beside the recorded clients and consumers.

use std::path::Path;

use anyhow::{Result, ensure};
use torpor_bench::scenario::overload::{LoadGenerator, OverloadCase};
use torpor_client::ClientConfig;

use super::testbed::{STEP_TIMEOUT, Testbed};

/// The suite's stores have a sixteenth of the benchmark's memory.
const LOAD_SCALE: f64 = 0.25;

impl Testbed {
    /// No key is exempt from the lag limit, and with `has_speed_limits` no election may occur.
    pub async fn run_overload(&mut self, case: OverloadCase) -> Result<()> {
        let config = ClientConfig {
            timeout: STEP_TIMEOUT,
            ..ClientConfig::new(self.cluster.get_endpoints().to_vec())
        };
        let [elections_before] = self.sum_counters(["elections"]).await?;
        let duration = self.fault_duration;
        // A separate runtime, so that the load's tasks do not delay the recorded consumers.
        let run_load = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(async {
                let generator = LoadGenerator::prepare_case(&config, case, Path::new("")).await?;
                generator.run_load(duration, LOAD_SCALE).await
            })
        };
        let outcomes = tokio::task::spawn_blocking(run_load).await??;
        let election_count = self.sum_counters(["elections"]).await?[0] - elections_before;
        println!("{case:?}: {outcomes:?}, {election_count} elections");
        ensure!(outcomes.served > 0, "no request of the load was served: {outcomes:?}");
        ensure!(
            election_count == 0 || !self.has_speed_limits,
            "the load caused {election_count} elections"
        );
        Ok(())
    }
}
