//! Reads the servers' Prometheus metrics.

use std::collections::HashMap;
use std::time::Duration;

use futures::future::{join, join_all};
use http_body_util::BodyExt;
use hyper_util::rt::TokioIo;
use tokio::time::timeout;
use torpor_tls::{Connection, Credentials, Service};

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(3);
const CPU_METRIC: &str = "process_cpu_seconds_total";
const START_TIME_METRIC: &str = "process_start_time_seconds";

/// By metric name, summed over all labels.
type NodeMetrics = HashMap<String, f64>;

/// One entry for each node: `None` if it did not answer.
pub struct ClusterMetrics(Vec<Option<NodeMetrics>>);

impl ClusterMetrics {
    pub async fn scrape(addresses: &[String], credentials: Option<&Credentials>) -> Self {
        let scrapes = addresses.iter().map(async |address| {
            let text = timeout(SCRAPE_TIMEOUT, fetch_metrics(address, credentials)).await;
            Some(parse_metrics(&text.ok()?.ok()?))
        });
        Self(join_all(scrapes).await)
    }

    /// Returns the number of nodes that answered with the metric `name`.
    pub fn count_nodes_with(&self, name: &str) -> usize {
        self.0.iter().flatten().filter(|metrics| metrics.contains_key(name)).count()
    }

    /// Returns the increase of the counter `name`, over the nodes that answered now. A node that
    /// has restarted counts from zero.
    pub fn get_increase_since(&self, earlier: &Self, name: &str) -> f64 {
        let increases = self.0.iter().zip(&earlier.0).filter_map(|(now, before)| {
            let now = now.as_ref()?;
            let before = before.as_ref().filter(|before| is_same_process(now, before));
            Some(now.get(name)? - before.and_then(|before| before.get(name)).unwrap_or(&0.0))
        });
        increases.sum()
    }

    pub fn sum_nodes(&self, name: &str) -> f64 {
        self.sum_added_nodes(&Self(Vec::new()), name)
    }

    /// Returns the sum of the metric `name` over the nodes that were added after `earlier`.
    pub fn sum_added_nodes(&self, earlier: &Self, name: &str) -> f64 {
        self.0.iter().skip(earlier.0.len()).flatten().filter_map(|metrics| metrics.get(name)).sum()
    }

    /// Returns the CPU time of all nodes, or `None` if that of any node is unknown.
    pub fn get_cpu_since(&self, earlier: &Self) -> Option<Duration> {
        let seconds = self.list_increases_since(earlier, CPU_METRIC)?.iter().sum();
        Duration::try_from_secs_f64(seconds).ok()
    }

    /// Returns each node's increase of the counter `name`, or `None` if there is no node, or if any is unknown.
    pub fn list_increases_since(&self, earlier: &Self, name: &str) -> Option<Vec<f64>> {
        let increases = self.0.iter().zip(&earlier.0).map(|(now, before)| {
            let (now, before) = (now.as_ref()?, before.as_ref()?);
            is_same_process(now, before).then_some(now.get(name)? - before.get(name)?)
        });
        increases.collect::<Option<Vec<_>>>().filter(|increases| !increases.is_empty())
    }
}

async fn fetch_metrics(address: &str, credentials: Option<&Credentials>) -> anyhow::Result<String> {
    let stream = TokioIo::new(Connection::dial(address, Service::Http, credentials).await?);
    let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
    let request = hyper::Request::get("/metrics").header("host", address).body(String::new())?;
    // Dropping `sender` ends the connection.
    let exchange = async move {
        let response = sender.send_request(request).await?;
        anyhow::ensure!(response.status().is_success(), "HTTP status {}", response.status());
        Ok(String::from_utf8(response.into_body().collect().await?.to_bytes().into())?)
    };
    join(exchange, connection).await.0
}

fn is_same_process(now: &NodeMetrics, before: &NodeMetrics) -> bool {
    now.get(START_TIME_METRIC) == before.get(START_TIME_METRIC)
        && now.get(CPU_METRIC) >= before.get(CPU_METRIC)
}

fn parse_metrics(text: &str) -> NodeMetrics {
    let mut metrics = NodeMetrics::new();
    for line in text.lines().filter(|line| !line.starts_with('#')) {
        if let Some((series, value)) = line.rsplit_once(' ')
            && let Ok(value) = value.parse::<f64>()
        {
            let name = series.split_once('{').map_or(series, |(name, _)| name);
            *metrics.entry(name.into()).or_default() += value;
        }
    }
    metrics
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_node(start_time: u32, cpu_seconds: f64, count: u32) -> Option<NodeMetrics> {
        Some(parse_metrics(&format!(
            "# HELP events 1\n{START_TIME_METRIC} {start_time}\n{CPU_METRIC} {cpu_seconds}\n\
             events{{kind=\"a b\"}} {count}\nevents{{kind=\"c\"}} 1\n"
        )))
    }

    #[test]
    fn restart_resets_counters_and_makes_cpu_time_unknown() {
        let before = ClusterMetrics(vec![build_node(1, 1.0, 10), build_node(1, 1.0, 10)]);
        let steady = ClusterMetrics(vec![build_node(1, 1.5, 12), build_node(1, 2.0, 13)]);
        assert_eq!(steady.get_increase_since(&before, "events"), 5.0);
        assert_eq!(steady.get_cpu_since(&before), Some(Duration::from_millis(1500)));
        let restarted = ClusterMetrics(vec![None, build_node(2, 2.0, 20)]);
        assert_eq!(restarted.get_increase_since(&before, "events"), 21.0);
        assert_eq!(restarted.get_cpu_since(&before), None);
    }
}
