//! Sends one kind of request at a fixed rate beside the workload, and keeps every latency.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::task::spawn_local;
use torpor_client::{Client, ClientConfig, Error};

use crate::local_thread::LocalThread;
use crate::timer::PreciseTimer;

/// A request that has failed or not finished counts as slower than any other.
#[derive(Debug, Serialize)]
pub struct Latencies {
    pub requests: usize,
    pub errors: usize,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_error: Option<String>,
}

struct Sample {
    scheduled_time: Instant,
    /// From `scheduled_time`. `None` unless the request has succeeded.
    latency: Option<Duration>,
    error: Option<Box<Error>>,
}

/// It has its own thread and client, and ends when it is dropped.
pub struct Probe {
    _thread: LocalThread<Client>,
    samples: Arc<Mutex<Vec<Sample>>>,
}

impl Probe {
    /// Calls `send_request` with consecutive request indexes, `rate` times a second.
    pub async fn start(
        config: ClientConfig,
        rate: u32,
        send_request: impl AsyncFn(&Client, usize) -> Result<(), Error> + Send + 'static,
    ) -> Result<Self> {
        let connect = async move || Ok(Client::connect(config).await?);
        let thread = LocalThread::start("bench-probe".into(), connect).await?;
        let samples = Arc::<Mutex<Vec<Sample>>>::default();
        let (shared_samples, interval) = (samples.clone(), Duration::from_secs(1) / rate);
        let send_requests = async move |client: Rc<Client>| -> Result<()> {
            let (mut timer, send_request) = (PreciseTimer::new()?, Rc::new(send_request));
            let mut scheduled_time = Instant::now();
            for index in 0.. {
                scheduled_time += interval;
                timer.sleep_until(scheduled_time).await?;
                shared_samples.lock().push(Sample { scheduled_time, latency: None, error: None });
                let (client, samples) = (client.clone(), shared_samples.clone());
                let send_request = send_request.clone();
                spawn_local(async move {
                    match send_request(&client, index).await {
                        Ok(()) => samples.lock()[index].latency = Some(scheduled_time.elapsed()),
                        Err(error) => samples.lock()[index].error = Some(error.into()),
                    }
                });
            }
            Ok(())
        };
        drop(thread.spawn(send_requests).await);
        Ok(Self { _thread: thread, samples })
    }

    /// Covers the requests that were scheduled in any of `periods`.
    pub fn summarize(&self, periods: &[Range<Instant>]) -> Latencies {
        let samples = self.samples.lock();
        let selected = (samples.iter())
            .filter(|sample| periods.iter().any(|period| period.contains(&sample.scheduled_time)));
        let request_count = selected.clone().count();
        let first_error = selected.clone().find_map(|sample| sample.error.as_ref());
        let mut latencies: Vec<_> = selected.filter_map(|sample| sample.latency).collect();
        latencies.sort_unstable();
        let get_percentile_ms = |percent: usize| {
            let index = (request_count * percent).div_ceil(100).checked_sub(1)?;
            Some(latencies.get(index)?.as_micros() as f64 / 1000.0)
        };
        Latencies {
            requests: request_count,
            errors: request_count - latencies.len(),
            p50_ms: get_percentile_ms(50),
            p99_ms: get_percentile_ms(99),
            max_ms: get_percentile_ms(100),
            first_error: first_error.map(ToString::to_string),
        }
    }
}
