//! Bursts of transactions on one to three keys.

use std::time::Duration;

use torpor_proto::txn::{Mutation, Outcome};
use torpor_proto::{Error, Key};
use torpor_routing::Network;

use super::workload::OPERATION_CLIENT_COUNT;
use crate::cluster::{Cluster, Pending};
use crate::config::get_key;
use crate::node::AnySession;
use crate::random::Random;
use crate::session::{Session, TxnDraft};
use crate::time::VirtualTime;

/// Long enough for the waits at each of a transaction's keys, which a leader limits by itself.
const FAULT_FREE_TIMEOUT: Duration = Duration::from_secs(20);

struct ContendedTxn {
    start_delay: Duration,
    /// A transaction with reads goes through the runner, and any other is a blind write.
    read_keys: Vec<Key>,
    think_duration: Duration,
    mutations: Vec<Mutation>,
}

/// A transaction's result and its latency.
type TimedResult = (Result<Outcome, Error>, Duration);

impl ContendedTxn {
    async fn run<N: Network>(self, session: Session<N>) -> TimedResult {
        let Self { start_delay, read_keys, think_duration, mutations } = self;
        session.sleep(start_delay).await;
        let network = session.get_router().get_network();
        let start_time = network.now();
        let result = match read_keys.is_empty() {
            true => session.commit(TxnDraft { mutations, ..TxnDraft::default() }).await,
            false => session.run_until_commit(&read_keys, think_duration, mutations).await,
        };
        (result, network.now() - start_time)
    }
}

pub(super) struct Contention {
    random: Random,
    /// Strictly ascending. Empty in a run without bursts.
    keys: Vec<Key>,
    next_burst: VirtualTime,
    txn_count: u64,
    in_progress: Vec<Pending<TimedResult>>,
}

impl Contention {
    pub fn draw(mut random: Random, cluster: &Cluster) -> Self {
        let (regions, key_count) = (cluster.get_regions(), random.choose(&[0, 0, 0, 1, 2, 3]));
        let draw_key = |_| get_key(random.choose(&regions).id, random.draw_usize(0, 1));
        let mut keys = Vec::from_iter((0..key_count).map(draw_key));
        keys.sort();
        keys.dedup();
        let next_burst = if keys.is_empty() { VirtualTime::MAX } else { cluster.get_time() };
        Self { random, keys, next_burst, txn_count: 0, in_progress: Vec::new() }
    }

    /// Starts a burst if one is due, and returns the time of the next one.
    pub fn run_due(&mut self, cluster: &mut Cluster) -> VirtualTime {
        if self.next_burst <= cluster.get_time() {
            let timeout = self.random.draw_log_uniform_ms(100, 6400);
            // The longest think duration outlasts a reservation.
            let max_think_duration = Duration::from_millis(self.random.choose(&[0, 0, 10, 800]));
            self.start_burst(cluster, timeout, max_think_duration);
            self.next_burst = cluster.get_time() + self.random.draw_log_uniform_ms(1000, 32_000);
        }
        self.next_burst
    }

    /// Lets time pass until every transaction has ended, and returns their results.
    pub fn finish(&mut self, cluster: &mut Cluster) -> Vec<TimedResult> {
        self.in_progress.drain(..).filter_map(|pending| cluster.wait_for_task(pending)).collect()
    }

    /// Runs one burst in a cluster that has had no fault.
    ///
    /// # Panics
    /// Unless every transaction commits or is refused as contended, and at least one commits.
    pub fn check_fault_free_burst(&mut self, cluster: &mut Cluster) {
        if self.keys.is_empty() {
            return;
        }
        self.start_burst(cluster, FAULT_FREE_TIMEOUT, Duration::ZERO);
        let mut results = self.finish(cluster);
        results.retain(|(result, _)| !matches!(result, Err(Error::Contended(_))));

        // Some runs draw a retry window that is shorter than the waits at several keys.
        let retry_window = cluster.environment.config.settings.retry_window;
        let is_committed = |(result, _): &TimedResult| matches!(result, Ok(Outcome::Committed(_)));
        assert!(results.iter().any(is_committed), "nothing committed in a burst: {results:?}");
        results.retain(|timed| match timed {
            (Err(Error::OutcomeUnknown(message) | Error::Expired(message)), latency) => {
                !message.contains("retry window") || *latency < retry_window
            }
            _ => !is_committed(timed),
        });
        assert!(results.is_empty(), "without a fault, a burst on {:?} gave {results:?}", self.keys);
    }

    fn start_burst(
        &mut self,
        cluster: &mut Cluster,
        timeout: Duration,
        max_think_duration: Duration,
    ) {
        let read_percent = self.random.choose(&[0, 20, 50, 100]);
        let spread = Duration::from_millis(self.random.choose(&[0, 20, 500]));
        for _ in 0..self.random.choose(&[8, 24, 64]) {
            let txn = ContendedTxn {
                start_delay: self.random.draw_duration(spread),
                read_keys: match self.random.draw_bool(read_percent) {
                    true => self.draw_keys(),
                    false => Vec::new(),
                },
                think_duration: self.random.draw_duration(max_think_duration),
                mutations: self.draw_mutations(cluster),
            };
            let client = self.random.choose(&cluster.get_clients()[..OPERATION_CLIENT_COUNT]);
            if let Some(AnySession::Client(session)) = cluster.create_session(client) {
                let task = txn.run(session.with_timeout(timeout));
                self.in_progress.push(cluster.spawn_future(client, task));
            }
        }
    }

    /// Returns at least one of the contended keys.
    fn draw_keys(&mut self) -> Vec<Key> {
        let certain_key = self.random.choose(&self.keys);
        let keys = self.keys.iter().filter(|key| **key == certain_key || self.random.draw_bool(60));
        keys.cloned().collect()
    }

    /// Half of the transactions also write a key of any region.
    fn draw_mutations(&mut self, cluster: &Cluster) -> Vec<Mutation> {
        let mut keys = self.draw_keys();
        if self.random.draw_bool(50) {
            let region = self.random.choose(&cluster.get_regions()).id;
            keys.push(get_key(region, self.random.draw_usize(0, 11)));
        }
        keys.sort();
        keys.dedup();
        self.txn_count += 1;
        let put = |key| Mutation::Put { key, value: format!("c{}", self.txn_count).into() };
        keys.into_iter().map(put).collect()
    }
}
