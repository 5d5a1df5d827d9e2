//! The counters of the I/O layer, and the Prometheus exposition of every metric.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use prometheus::proto::MetricFamily;
use prometheus::{Counter, IntCounter, IntCounterVec, IntGauge, Opts, Registry, TextEncoder};
use rustix::time::{ClockId, clock_gettime};
use strum::{EnumCount, EnumMessage, IntoEnumIterator};
use torpor_proto::version::Release;
use torpor_tls::Credentials;

use crate::latency::Latencies;

const CPU_METRIC: &str = "process_cpu_seconds_total";

#[derive(
    Clone, Copy, strum::EnumCount, strum::EnumIter, strum::EnumMessage, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum Metric {
    /// Frames queued for other nodes.
    PeerFramesSent,
    /// Bytes of the frames queued for other nodes.
    PeerBytesSent,
    /// Frames dropped because the peer was unreachable or its queue was full.
    PeerFramesDropped,
    /// Batches of frames written to peer sockets.
    PeerSocketWrites,
    /// Frames received from other nodes.
    PeerFramesReceived,
    /// Bytes of the frames received from other nodes.
    PeerBytesReceived,
    /// Peer connections closed because of a malformed frame or handshake.
    PeerMalformedFrames,
    /// Attempts to open a peer connection.
    PeerDials,
    /// Peer connections opened, by either end.
    PeerConnectionsOpened,
    /// Incoming connections refused for a certificate, or for not speaking TLS.
    TlsRefusals,
    /// Incoming connections refused to keep file descriptors in reserve.
    ConnectionsRefused,
    /// Syncs of the write-ahead log.
    LogSyncs,
    /// Microseconds spent in syncs of the write-ahead log.
    LogSyncMicroseconds,
    /// Bytes of the records appended to the write-ahead log.
    LogRecordBytes,
    /// Checkpoints that truncated the write-ahead log.
    LogTruncations,
    /// Batches of inputs that the workers handled.
    WorkerBatches,
    /// Inputs that the workers handled.
    WorkerInputs,
    /// Tasks run on the blocking thread pool.
    BlockingTasks,
    /// Bytes of snapshots received.
    SnapshotBytes,
    /// Messages received on Direct streams.
    DirectBatches,
    /// Requests received on Direct streams.
    DirectRequests,
    /// Requests refused because a queue was full.
    QueueFullRefusals,
    /// Received region messages dropped because a queue was full.
    QueueFullDrops,
}

#[derive(Default)]
pub struct Metrics {
    counters: [AtomicU64; Metric::COUNT],
    pub latencies: Latencies,
}

/// The name without `torpor_`, the help text and the current value.
pub struct Gauge(pub &'static str, pub &'static str, pub f64);

/// The value of one counter of one thread.
#[derive(Clone, Copy)]
pub struct Sample {
    pub name: &'static str,
    pub help: &'static str,
    pub value: u64,
}

impl Sample {
    pub fn new(name: impl Into<&'static str>, help: &'static str, value: u64) -> Self {
        Self { name: name.into(), help, value }
    }
}

impl Metrics {
    pub fn add(&self, metric: Metric, amount: u64) {
        self.counters[metric as usize].fetch_add(amount, Ordering::Relaxed);
    }

    pub fn get_value(&self, metric: Metric) -> u64 {
        self.counters[metric as usize].load(Ordering::Relaxed)
    }

    pub fn collect_samples(&self) -> Vec<Sample> {
        let create_sample = |metric: Metric| {
            let help = metric.get_documentation().expect("every metric has a doc comment");
            Sample::new(metric, help, self.get_value(metric))
        };
        Metric::iter().map(create_sample).collect()
    }

    /// Returns the Prometheus text format of `samples`. Those with the same name are summed.
    pub fn encode_samples(
        &self,
        samples: Vec<Sample>,
        gauges: Vec<Gauge>,
        core_families: Vec<MetricFamily>,
        is_serving: bool,
        credentials: Option<&Credentials>,
    ) -> prometheus::Result<String> {
        let mut totals = BTreeMap::new();
        for sample in samples {
            totals.entry(sample.name).or_insert((sample.help, 0)).1 += sample.value;
        }
        let registry = Registry::new();
        for (name, (help, value)) in totals {
            let counter = IntCounter::new(format!("torpor_{name}_total"), help)?;
            counter.inc_by(value);
            registry.register(Box::new(counter))?;
        }
        for Gauge(name, help, value) in gauges {
            let gauge = prometheus::Gauge::new(format!("torpor_{name}"), help)?;
            gauge.set(value);
            registry.register(Box::new(gauge))?;
        }
        let serving = IntGauge::new("torpor_serving", "1 if the node serves requests, else 0.")?;
        serving.set(is_serving.into());
        registry.register(Box::new(serving))?;
        let build = Opts::new("torpor_build_info", "Always 1. The label has the binary's release.");
        let build =
            IntGauge::with_opts(build.const_label("release", Release::CURRENT.to_string()))?;
        build.set(1);
        registry.register(Box::new(build))?;
        if let Some(credentials) = credentials {
            let help = "The Unix time at which the node's certificate expires.";
            let expiry = IntGauge::new("torpor_certificate_expiry_time_seconds", help)?;
            expiry.set(credentials.get_expiry_seconds() as i64);
            registry.register(Box::new(expiry))?;
            let revoked = IntGauge::new("torpor_revoked_certificates", "Certificates in ca.crl.")?;
            revoked.set(credentials.get_revocation_count() as i64);
            registry.register(Box::new(revoked))?;
        }
        let cpu_seconds = Counter::new(CPU_METRIC, "User and system CPU time in seconds.")?;
        let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
        cpu_seconds.inc_by(cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9);
        registry.register(Box::new(cpu_seconds))?;
        register_socket_writes(&registry)?;
        let families = [
            registry.gather(),
            core_families,
            self.latencies.collect_families(),
            collect_process_metrics(),
        ];
        TextEncoder::new().encode_to_string(&families.concat())
    }
}

fn register_socket_writes(registry: &Registry) -> prometheus::Result<()> {
    let create_counters = |name, help| {
        IntCounterVec::new(Opts::new(name, help), &["kind", "destination_role", "destination"])
    };
    let write_counts =
        create_counters("torpor_socket_writes_total", "System calls that wrote to a socket.")?;
    let byte_counts =
        create_counters("torpor_socket_written_bytes_total", "Bytes written to sockets.")?;
    let cross_zone_bytes = IntCounterVec::new(
        Opts::new("torpor_cross_zone_bytes_total", "Bytes written to nodes of other zones."),
        &["kind"],
    )?;
    for writes in torpor_tls::list_socket_writes() {
        let labels = [writes.kind.into(), writes.role.into(), writes.destination.as_str()];
        write_counts.with_label_values(&labels).inc_by(writes.write_count);
        byte_counts.with_label_values(&labels).inc_by(writes.byte_count);
        cross_zone_bytes.with_label_values(&labels[..1]).inc_by(writes.cross_zone_byte_count);
    }
    registry.register(Box::new(cross_zone_bytes))?;
    registry.register(Box::new(write_counts))?;
    registry.register(Box::new(byte_counts))
}

/// Leaves out the library's CPU time, which is truncated to whole seconds.
#[cfg(target_os = "linux")]
fn collect_process_metrics() -> Vec<MetricFamily> {
    use prometheus::core::Collector;
    let mut families = prometheus::process_collector::ProcessCollector::for_self().collect();
    families.retain(|family| family.name() != CPU_METRIC);
    families
}

#[cfg(not(target_os = "linux"))]
fn collect_process_metrics() -> Vec<MetricFamily> {
    Vec::new()
}
