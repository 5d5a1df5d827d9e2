//! Samples a worker's requests for `torpor top`. The number of samples does not follow the load.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use torpor_proto::read::{ReadRequest, ReadTarget};
use torpor_proto::request::{ClientId, RegionOperation, RegionRequest};
use torpor_proto::traffic::{Grouping, Subject, TRAFFIC_WINDOW, TrafficEntry};
use torpor_proto::txn::Mutation;
use torpor_proto::{Key, MonotonicTime, NodeId, RegionId};
use torpor_store::ReceivedGet;

const ADJUSTMENT_INTERVAL: Duration = Duration::from_secs(1);
const SAMPLES_PER_INTERVAL: u32 = 200;
const MAX_KEY_BYTES: usize = 256;
/// One sample of a large transaction would otherwise make an arbitrary key look hot.
const MAX_KEYS_PER_SAMPLE: usize = 8;

struct Sample {
    time: MonotonicTime,
    is_write: bool,
    region: RegionId,
    client: ClientId,
    /// A random one of the request's `key_count` keys, or the start of a scan.
    key: Key,
    key_count: usize,
    /// The number of requests that it stands for.
    weight: u32,
}

/// The samples of one worker, the oldest first.
#[derive(Default)]
pub struct TrafficSamples(Mutex<VecDeque<Sample>>);

impl TrafficSamples {
    /// Returns one entry for each recent sample. `store` is this one.
    pub fn list_entries(
        &self,
        now: MonotonicTime,
        grouping: Grouping,
        store: NodeId,
    ) -> Vec<TrafficEntry> {
        let create_entry = |sample: &Sample| {
            let (subject, factor) = match grouping {
                Grouping::Key => (
                    Subject::Key(sample.key.clone()),
                    sample.key_count.min(MAX_KEYS_PER_SAMPLE) as u64,
                ),
                Grouping::Region => (Subject::Region(sample.region), 1),
                Grouping::Client => (Subject::Connection(sample.client.add_store(store)), 1),
            };
            let (example_key, request_count) =
                (sample.key.clone(), factor * u64::from(sample.weight));
            TrafficEntry { is_write: sample.is_write, subject, example_key, request_count }
        };
        self.0.lock().iter().filter(|it| now < it.time + TRAFFIC_WINDOW).map(create_entry).collect()
    }
}

pub struct TrafficSampler {
    random: SmallRng,
    /// Each request is sampled with the inverse of this as its probability.
    period: u32,
    interval_end: MonotonicTime,
    request_count: u32,
    sample_count: u32,
}

impl TrafficSampler {
    pub fn new(seed: u64) -> Self {
        let (random, interval_end) = (SmallRng::seed_from_u64(seed), MonotonicTime::default());
        Self { random, period: 1, interval_end, request_count: 0, sample_count: 0 }
    }

    pub fn observe_request(
        &mut self,
        now: MonotonicTime,
        request: &RegionRequest,
        samples: &TrafficSamples,
    ) {
        if self.draw_sample(now) {
            self.add_sample(now, request, samples);
        }
    }

    #[inline]
    pub fn observe_get(
        &mut self,
        now: MonotonicTime,
        get: &ReceivedGet<'_>,
        samples: &TrafficSamples,
    ) {
        if self.draw_sample(now) {
            self.add_sample(now, &get.get.create_request(get.client), samples);
        }
    }

    /// Counts a request, and returns whether it is sampled.
    #[inline]
    fn draw_sample(&mut self, now: MonotonicTime) -> bool {
        if now >= self.interval_end {
            let is_consecutive = now < self.interval_end + ADJUSTMENT_INTERVAL;
            let request_count = if is_consecutive { self.request_count } else { 0 };
            self.period = (request_count / SAMPLES_PER_INTERVAL).max(1);
            (self.interval_end, self.request_count, self.sample_count) =
                (now + ADJUSTMENT_INTERVAL, 0, 0);
        }
        self.request_count += 1;
        self.random.random_range(0..self.period) == 0
    }

    #[cold]
    fn add_sample(
        &mut self,
        now: MonotonicTime,
        request: &RegionRequest,
        samples: &TrafficSamples,
    ) {
        let (random, weight) = (&mut self.random, self.period);
        let (is_write, key, key_count) = match &request.operation {
            RegionOperation::Read(ReadRequest { target, .. }) => match target {
                ReadTarget::Keys(keys) => (false, keys.choose(random), keys.len()),
                ReadTarget::Scan { range, .. }
                | ReadTarget::ScanWithPartitionHashes { range, .. } => {
                    (false, Some(&range.start), 1)
                }
            },
            RegionOperation::Reserve(it) => (false, it.keys.choose(random), it.keys.len()),
            RegionOperation::Commit(txn) => {
                (true, txn.mutations.choose(random).map(Mutation::key), txn.mutations.len())
            }
            RegionOperation::Lock(it) => {
                (true, it.part.mutations.choose(random).map(Mutation::key), it.part.mutations.len())
            }
            _ => return,
        };
        // The key can share the buffer of a large message.
        let Some(key) = key.map(|it| Key::copy_from_slice(&it[..it.len().min(MAX_KEY_BYTES)]))
        else {
            return;
        };
        self.sample_count += 1;
        // The load has risen within the interval.
        if self.sample_count.is_multiple_of(SAMPLES_PER_INTERVAL) {
            self.period *= 2;
        }
        let (mut samples, region, client) = (samples.0.lock(), request.region, request.client);
        while samples.pop_front_if(|it| now >= it.time + TRAFFIC_WINDOW).is_some() {}
        samples.push_back(Sample { time: now, is_write, region, client, key, key_count, weight });
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::read::Consistency;
    use torpor_proto::traffic::rank_traffic;

    use super::*;

    #[test]
    fn estimate_follows_a_burst_with_a_bounded_number_of_samples() {
        let (mut sampler, samples) = (TrafficSampler::new(1), TrafficSamples::default());
        // 100 requests/s for 15 s, and then 100,000 for 5 s. A third of them read one key.
        let times =
            (0..1500).map(|it| it * 10_000).chain((0..500_000).map(|it| 15_000_000 + it * 10));
        for (index, time_us) in times.enumerate() {
            let key = if index % 3 == 0 { "hot".into() } else { index.to_string().into() };
            let target = ReadTarget::Keys([key].into());
            let read =
                RegionOperation::Read(ReadRequest { target, consistency: Consistency::Fresh });
            sampler.observe_request(
                MonotonicTime(time_us),
                &RegionRequest::new(RegionId(1), read),
                &samples,
            );
        }
        let list_entries =
            |time_us| samples.list_entries(MonotonicTime(time_us), Grouping::Key, NodeId(4));
        assert!(samples.0.lock().len() < 4000);
        let [busiest] = &rank_traffic(list_entries(20_000_000), 1)[..] else { panic!("no entry") };
        assert_eq!(busiest.subject, Subject::Key("hot".into()));
        assert!(busiest.request_count.abs_diff(500_500 / 3) < 25_000, "{busiest:?}");
        assert_eq!(list_entries(30_000_000), []);
    }
}
