//! Estimates how much history a store keeps for each shard of a named feed.

use torpor_proto::named_feed::MAX_SHARDS;
use torpor_proto::{Error, Timestamp};

use crate::io::Token;
use crate::task::Job;
use crate::worker::Context;
use torpor_engine::Engine;

impl Context {
    pub(crate) fn measure_history(&mut self, token: Token, timestamps: Vec<Timestamp>) {
        if timestamps.len() > MAX_SHARDS as usize || !timestamps.is_sorted() {
            let message = format!("expected at most {MAX_SHARDS} timestamps, in ascending order");
            return self.output.reply(token, Err(Error::InvalidArgument(message)));
        }
        self.output.run_task(Job::MeasureHistory { token, timestamps }, self.env.now);
    }
}

/// Returns the bytes of the versions above each of the ascending `timestamps`, in one pass.
pub(crate) fn count_history_bytes(engine: &dyn Engine, timestamps: &[Timestamp]) -> Vec<u64> {
    let Some(&first_ts) = timestamps.first() else { return Vec::new() };
    let mut byte_counts = vec![0; timestamps.len()];
    engine.visit_history_sizes(first_ts, &mut |commit_ts, byte_count| {
        let earlier_count = timestamps.partition_point(|timestamp| *timestamp < commit_ts);
        byte_counts[earlier_count.saturating_sub(1)] += byte_count;
    });
    for index in (1..byte_counts.len()).rev() {
        byte_counts[index - 1] += byte_counts[index];
    }
    byte_counts
}
