//! Runs the `torpor` binary as an operator would, and interrupts it.

use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use procfs::process::Process;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::process::{Child, Command};

use super::testbed::STEP_TIMEOUT;
use crate::history::Timestamp;

const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The command line for one cluster.
pub struct CommandLine {
    binary: PathBuf,
    endpoints: String,
    /// The commands' working directory.
    pub directory: PathBuf,
}

impl CommandLine {
    pub fn new(binary: &Path, endpoints: &[String], directory: &Path) -> Result<Self> {
        let (binary, endpoints) = (binary.canonicalize()?, endpoints.join(","));
        Ok(Self { binary, endpoints, directory: directory.into() })
    }

    /// `line` is split at whitespace.
    pub fn spawn(&self, line: &str) -> Result<RunningCommand> {
        let mut command = Command::new(&self.binary);
        command.args(line.split_whitespace()).args(["--json", "--endpoints", &self.endpoints]);
        command.arg(format!("--timeout={}s", STEP_TIMEOUT.as_secs()));
        command.current_dir(&self.directory).env_remove("TORPOR_TLS_DIR").kill_on_drop(true);
        let child =
            command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let pid = child.id().context("the command has no process ID")?;
        Ok(RunningCommand { line: line.into(), child, pid })
    }

    /// Returns the JSON lines of a command that must succeed.
    pub async fn run(&self, line: &str) -> Result<Vec<Value>> {
        self.spawn(line)?.wait_for_success().await
    }

    /// Fails unless `torpor verify` checks every replica and finds them equal.
    pub async fn verify_replicas(&self) -> Result<()> {
        let output = self.spawn("verify")?.wait_for_exit().await?;
        let lines = parse_lines(&output.stdout);
        let has_rows = lines.last().is_some_and(|summary| summary["rows"].as_u64() > Some(0));
        let text = [output.stdout, output.stderr].concat();
        ensure!(
            output.status.success() && has_rows,
            "`torpor verify` printed: {}",
            String::from_utf8_lossy(&text)
        );
        Ok(())
    }
}

pub struct RunningCommand {
    line: String,
    child: Child,
    /// Valid as long as this value exists, since only the methods that consume it reap the process.
    pid: u32,
}

impl RunningCommand {
    pub fn is_running(&self) -> Result<bool> {
        Ok(Process::new(self.pid as i32)?.stat()?.state != 'Z')
    }

    pub fn get_cpu_time(&self) -> Result<Duration> {
        let stat = Process::new(self.pid as i32)?.stat()?;
        Ok(Duration::from_millis((stat.utime + stat.stime) * 1000 / procfs::ticks_per_second()))
    }

    /// Waits until the command has used this much CPU time, which measures its progress also on a busy
    /// machine. Returns false if it has exited before.
    pub async fn wait_for_progress(&self, cpu_time: Duration) -> Result<bool> {
        while self.is_running()? && self.get_cpu_time()? < cpu_time {
            tokio::time::sleep(PROGRESS_POLL_INTERVAL).await;
        }
        self.is_running()
    }

    pub async fn pause(&self, duration: Duration) -> Result<()> {
        send_signal(self.pid, Signal::STOP)?;
        tokio::time::sleep(duration).await;
        send_signal(self.pid, Signal::CONT)
    }

    /// Lets the command run for `duration`, and stops it. It blocks, since Tokio's timer is too coarse.
    pub fn resume_for(&self, duration: Duration) -> Result<()> {
        send_signal(self.pid, Signal::CONT)?;
        std::thread::sleep(duration);
        send_signal(self.pid, Signal::STOP)
    }

    /// Returns the complete lines that the command has printed.
    pub async fn kill(self) -> Result<Vec<Value>> {
        send_signal(self.pid, Signal::KILL)?;
        let output = self.child.wait_with_output().await?;
        Ok(parse_lines(&output.stdout))
    }

    async fn wait_for_exit(self) -> Result<Output> {
        let output = tokio::time::timeout(2 * STEP_TIMEOUT, self.child.wait_with_output()).await;
        Ok(output.with_context(|| format!("`torpor {}` has not ended", self.line))??)
    }

    pub async fn wait_for_success(self) -> Result<Vec<Value>> {
        let (line, output) = (self.line.clone(), self.wait_for_exit().await?);
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`torpor {line}` failed: {}", message.trim_end());
        Ok(parse_lines(&output.stdout))
    }
}

/// `pid` must be that of a running child of this process.
pub fn send_signal(pid: u32, signal: Signal) -> Result<()> {
    Ok(kill_process(Pid::from_raw(pid as i32).context("the process ID is 0")?, signal)?)
}

fn parse_lines(output: &[u8]) -> Vec<Value> {
    serde_json::Deserializer::from_slice(output).into_iter().map_while(Result::ok).collect()
}

pub fn parse_timestamp(value: &Value) -> Result<Timestamp> {
    let text = value.as_str().with_context(|| format!("{value} is not a timestamp"))?;
    Ok(Timestamp(text.parse()?))
}
