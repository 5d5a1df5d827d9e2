//! The resource usage of processes, as the kernel reports it.

use std::collections::HashMap;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use procfs::process::Process;

#[derive(Clone, Copy, Default)]
pub struct ProcessUsage {
    pub cpu: Duration,
    pub resident_bytes: u64,
}

/// Returns the sum over `pids`.
pub fn read_process_usage(pids: impl IntoIterator<Item = u32>) -> Result<ProcessUsage> {
    let mut total = ProcessUsage::default();
    for pid in pids {
        let stat = Process::new(pid as i32)?.stat()?;
        ensure!(stat.state != 'Z', "process {pid} has exited");
        total.cpu +=
            Duration::from_secs(stat.utime + stat.stime) / procfs::ticks_per_second() as u32;
        total.resident_bytes += stat.rss * procfs::page_size();
    }
    Ok(total)
}

/// Returns the highest resident memory that the process has had.
pub fn read_peak_resident_bytes(pid: u32) -> Result<u64> {
    let peak_kib = Process::new(pid as i32)?.status()?.vmhwm;
    Ok(peak_kib.with_context(|| format!("process {pid} has exited"))? << 10)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    pub payload_bytes: u64,
    pub packets: u64,
}

/// What each TCP connection of some processes has sent, by local and peer address. The loopback
/// interface's counters would include every other process on the machine.
pub struct SocketTraffic(HashMap<String, Traffic>);

impl SocketTraffic {
    /// The counters are those of `TCP_INFO`, which /proc lacks and `ss` reads through netlink.
    pub fn read(pids: &[u32]) -> Result<Self> {
        let arguments = ["--tcp", "--info", "--numeric", "--processes", "--no-header", "--oneline"];
        let output = Command::new("ss").args(arguments).output();
        let output = output.context("cannot run ss for the sockets' counters; install iproute2")?;
        ensure!(output.status.success(), "ss failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(Self::parse(&String::from_utf8_lossy(&output.stdout), pids))
    }

    fn parse(text: &str, pids: &[u32]) -> Self {
        let sockets = text.lines().filter_map(|line| {
            let pid = line.split_once(",pid=")?.1.split_once(',')?.0.parse().ok()?;
            let fields: Vec<&str> = line.split_whitespace().collect();
            // ss omits a counter that is zero.
            let get_counter = |prefix| {
                fields
                    .iter()
                    .find_map(|field| field.strip_prefix(prefix)?.parse().ok())
                    .unwrap_or(0)
            };
            let traffic = Traffic {
                payload_bytes: get_counter("bytes_sent:"),
                packets: get_counter("segs_out:"),
            };
            pids.contains(&pid).then_some((fields.get(3..5)?.join(" "), traffic))
        });
        Self(sockets.collect())
    }

    /// Returns what the connections that are still open have sent since `earlier`.
    pub fn get_traffic_since(&self, earlier: &Self) -> Traffic {
        let mut total = Traffic::default();
        for (addresses, traffic) in &self.0 {
            let before = earlier.0.get(addresses).copied().unwrap_or_default();
            total.payload_bytes += traffic.payload_bytes.saturating_sub(before.payload_bytes);
            total.packets += traffic.packets.saturating_sub(before.packets);
        }
        total
    }

    pub fn count_closed_since(&self, earlier: &Self) -> usize {
        earlier.0.keys().filter(|addresses| !self.0.contains_key(*addresses)).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_socket(port: u16, pid: u32, counters: &str) -> String {
        format!(
            "ESTAB 0 0 127.0.0.1:{port} 127.0.0.1:9 users:((\"torpor\",pid={pid},fd=9)) {counters}\n"
        )
    }

    #[test]
    fn traffic_covers_only_the_given_processes() {
        let before =
            [format_socket(1, 7, "bytes_sent:100 segs_out:5"), format_socket(2, 7, "segs_out:1")];
        let after = [
            format_socket(1, 7, "bytes_sent:150 data_segs_out:4 segs_out:8"),
            format_socket(3, 7, "segs_out:2"),
            format_socket(4, 77, "bytes_sent:900 segs_out:9"),
        ];
        let [before, after] =
            [before.concat(), after.concat()].map(|text| SocketTraffic::parse(&text, &[7]));
        assert_eq!(after.get_traffic_since(&before), Traffic { payload_bytes: 50, packets: 5 });
        assert_eq!(after.count_closed_since(&before), 1);
    }
}
