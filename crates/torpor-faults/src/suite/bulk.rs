//! Import, export, prefix deletion, backup and restore, while nodes and the commands themselves fail.

use std::fmt::Write;
use std::fs;
use std::hash::{DefaultHasher, Hasher};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use futures::future::{try_join, try_join_all};
use rand::Rng;
use rand::distr::{Alphanumeric, SampleString};
use rustix::process::Signal;
use serde_json::Value;
use torpor_client::{
    Client, ClusterChange, FeedEvent, FeedOptions, FeedStart, KeyRange, Mutation, ScanOptions,
};
use torpor_local::{ClusterOptions, LocalCluster, Node, Role};

use super::command::{CommandLine, RunningCommand, parse_timestamp, send_signal};
use super::disruption::Disruption;
use super::testbed::{STEP_TIMEOUT, Testbed};
use super::{Form, SuiteOptions};
use crate::check::bulk::{BulkEvent, DELETE_ORIGIN, Rows};
use crate::history::{HistoryWriter, Timestamp};
use crate::wait::wait_until;

pub const BULK_HISTORY_FILE: &str = "bulk-history.jsonl";
/// The rows are under `rows/000/` to `rows/111/`, and each of those is a region.
const GROUP_COUNT: usize = 8;
const VALUE_BYTES: usize = 200;
/// Half of the groups, so that a restore still needs rows of the full backup.
const DELETED_PREFIX: &str = "rows/0";
/// The CPU time after which a command is interrupted. A whole run takes several times as much.
const MIN_PROGRESS: Duration = Duration::from_millis(10);
const MAX_PROGRESS: Duration = Duration::from_millis(40);
/// A deletion is too short for that, so it alternates between running and being stopped.
const DELETE_RUN_DURATION: Duration = Duration::from_micros(500);
const DELETE_STOP_DURATION: Duration = Duration::from_millis(10);
/// With these, a deletion has over twice the 16 batches that it keeps in flight, so no step completes it.
const EXTRA_BATCH_COUNT: usize = 32;
const DELETE_BATCH_KEYS: usize = 1000;
const RESTORE_MARKER_KEY: &[u8] = b"\xff\xfftorpor/restore";

/// What happens to a store, to the placement leader and to the command, after it has been killed once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum BulkFault {
    KillNodes,
    PauseAll,
}

pub struct BulkRun {
    command_line: CommandLine,
    options: SuiteOptions,
    history: HistoryWriter<BulkEvent>,
    client: Client,
    import_count: usize,
}

impl BulkRun {
    pub async fn start(
        testbed: &Testbed,
        directory: &Path,
        options: &SuiteOptions,
    ) -> Result<Self> {
        let client = testbed.get_client().with_timeout(STEP_TIMEOUT);
        for group in 0..GROUP_COUNT {
            client.apply_change(ClusterChange::Split(format!("rows/{group:03b}/").into())).await?;
        }
        Ok(Self {
            command_line: CommandLine::new(
                &options.binary,
                testbed.cluster.get_endpoints(),
                directory,
            )?,
            options: options.clone(),
            history: HistoryWriter::create(&directory.join(BULK_HISTORY_FILE))?,
            client,
            import_count: 0,
        })
    }

    /// The incremental backup holds new, overwritten and deleted rows, and the recorder's writes.
    pub async fn run_commands(&mut self, testbed: &mut Testbed, fault: BulkFault) -> Result<()> {
        let backup = format!("backup-{}", self.import_count);
        // In the short form, half of the commands are only killed.
        let long_fault = Some(fault).filter(|_| self.options.form == Form::Long);
        self.import_rows(testbed, Some(fault)).await?;
        self.run_in_fault(testbed, long_fault, &format!("backup {backup}")).await?;
        self.delete_rows(testbed, fault).await?;
        self.import_rows(testbed, long_fault).await?;
        let summary = self.run_in_fault(testbed, Some(fault), &format!("backup {backup}")).await?;
        ensure!(summary["kind"] == "incremental", "the second backup is {summary}");
        let export = self.run_in_fault(testbed, long_fault, "export --output export.jsonl").await?;
        self.record_snapshot("export", parse_timestamp(&export["read_ts"])?)?;
        self.restore_backup(fault, testbed.fault_duration, &backup).await?;
        self.record_snapshot("restore", parse_timestamp(&summary["ts"])?)
    }

    /// Records the feed of all keys.
    pub async fn finish(self, start_ts: Timestamp) -> Result<()> {
        let end_ts = self.client.get_timestamp().await?;
        let options = FeedOptions { start: FeedStart::After(start_ts), ..FeedOptions::default() };
        let mut feed = self.client.subscribe(options).await?;
        loop {
            match tokio::time::timeout(STEP_TIMEOUT, feed.try_next()).await?? {
                Some(FeedEvent::Txn(write)) => self.history.append(BulkEvent::Txn {
                    commit_ts: write.commit_ts,
                    origin: String::from_utf8_lossy(&write.header.origin).into(),
                    changes: Vec::from_iter(write.mutations.iter().map(|mutation| {
                        let key = String::from_utf8_lossy(mutation.key()).into();
                        (key, mutation.value().map(|value| hash_value(value)))
                    })),
                }),
                Some(FeedEvent::Resolved(ts)) if ts >= end_ts => return self.history.flush(),
                event => ensure!(event.is_some(), "the feed has ended before {end_ts}"),
            }
        }
    }

    /// Each import shares half of its keys with the previous one.
    async fn import_rows(&mut self, testbed: &mut Testbed, fault: Option<BulkFault>) -> Result<()> {
        let (mut file, mut rows) = (String::from("key,value\n"), Rows::new());
        let row_count = if self.options.form == Form::Long { 48_000 } else { 24_000 };
        for index in (self.import_count * row_count / 2..).take(row_count) {
            let key = format!("rows/{:03b}/{index:08}", index % GROUP_COUNT);
            let value = Alphanumeric.sample_string(&mut testbed.rng, VALUE_BYTES);
            writeln!(file, "{key},{value}")?;
            rows.insert(key, hash_value(value.as_bytes()));
        }
        self.import_count += 1;
        fs::write(self.command_line.directory.join("import.csv"), file)?;
        let start_ts = self.client.get_timestamp().await?;
        self.run_in_fault(testbed, fault, "import import.csv").await?;
        let end_ts = self.client.get_timestamp().await?;
        self.history.append(BulkEvent::Imported { start_ts, end_ts, rows });
        Ok(())
    }

    async fn delete_rows(&self, testbed: &mut Testbed, fault: BulkFault) -> Result<()> {
        for batch_index in 0..EXTRA_BATCH_COUNT {
            let group = batch_index % (GROUP_COUNT / 2);
            let puts = (0..DELETE_BATCH_KEYS).map(|index| Mutation::Put {
                key: format!("rows/{group:03b}/extra-{batch_index}-{index}").into(),
                value: "extra".into(),
            });
            self.client.write(puts.collect()).await?;
        }
        let start_ts = self.client.get_timestamp().await?;
        let line = format!("delete --prefix {DELETED_PREFIX} --origin {DELETE_ORIGIN} --yes");
        self.run_in_fault(testbed, Some(fault), &line).await?;
        let (end_ts, prefix) = (self.client.get_timestamp().await?, DELETED_PREFIX.into());
        self.history.append(BulkEvent::Deleted { start_ts, end_ts, prefix });
        Ok(())
    }

    /// Kills one run of the command, and injects `fault` during the next, which must succeed.
    async fn run_in_fault(
        &self,
        testbed: &mut Testbed,
        fault: Option<BulkFault>,
        line: &str,
    ) -> Result<Value> {
        let mut lines = match fault {
            Some(fault) => self.run_in_disruption(testbed, fault, line).await?,
            None => self.spawn_and_kill(testbed, line).await?.wait_for_success().await?,
        };
        lines.pop().with_context(|| format!("`torpor {line}` has printed nothing"))
    }

    async fn run_in_disruption(
        &self,
        testbed: &mut Testbed,
        fault: BulkFault,
        line: &str,
    ) -> Result<Vec<Value>> {
        let key = format!("rows/{:03b}/", testbed.rng.random_range(0..GROUP_COUNT / 2));
        let leader = wait_until("the region has a leader", STEP_TIMEOUT, async || {
            self.client.get_region(key.clone()).await?.leader.context("no replica knows a leader")
        });
        let victims =
            vec![testbed.find_node(leader.await?.0)?, testbed.find_timestamp_leader().await?];
        // The signals precede the disruption, which needs longer than a command may have left.
        let command = if line.starts_with("delete") {
            let command = self.spawn_partial_deletion(line).await?;
            signal_nodes(&victims, fault)?;
            command.kill().await?;
            self.history.append(BulkEvent::Interruption { is_kill: true });
            self.history.append(BulkEvent::Interruption { is_kill: false });
            self.command_line.spawn(line)?
        } else {
            let command = self.spawn_and_kill(testbed, line).await?;
            signal_nodes(&victims, fault)?;
            command
        };
        let mut disruption = Disruption { key: testbed.choose_key(), ..Disruption::default() };
        match fault {
            BulkFault::KillNodes => disruption.killed = victims,
            BulkFault::PauseAll => disruption.paused = victims,
        }
        let completion = complete_command(command, fault, testbed.fault_duration / 2);
        let (lines, ()) = try_join(completion, testbed.run_disruption(&disruption)).await?;
        testbed.wait_until_recovered().await?;
        Ok(lines)
    }

    /// Returns the second run of the command, once it has made some progress.
    async fn spawn_and_kill(&self, testbed: &mut Testbed, line: &str) -> Result<RunningCommand> {
        let mut spawn_command = async |is_kill| {
            let command = self.command_line.spawn(line)?;
            let progress = testbed.rng.random_range(MIN_PROGRESS..=MAX_PROGRESS);
            if command.wait_for_progress(progress).await? {
                self.history.append(BulkEvent::Interruption { is_kill });
            }
            anyhow::Ok(command)
        };
        spawn_command(true).await?.kill().await?;
        spawn_command(false).await
    }

    /// Returns the stopped command, which has deleted some of its rows and not all.
    async fn spawn_partial_deletion(&self, line: &str) -> Result<RunningCommand> {
        let range = KeyRange::from_prefix(DELETED_PREFIX.as_bytes());
        let rows = self.client.scan(range, ScanOptions::default()).await?;
        let command = self.command_line.spawn(line)?;
        loop {
            command.resume_for(DELETE_RUN_DURATION)?;
            tokio::time::sleep(DELETE_STOP_DURATION).await;
            let sample = rows.iter().step_by(DELETE_BATCH_KEYS);
            let results = try_join_all(sample.map(|row| self.client.get(row.key.clone()))).await?;
            ensure!(
                command.is_running()? && results.iter().any(Option::is_some),
                "`torpor {line}` has ended before its interruption"
            );
            if results.iter().any(Option::is_none) {
                return Ok(command);
            }
        }
    }

    /// Restores into a new cluster of another size, and exports that to `export.jsonl`.
    async fn restore_backup(
        &self,
        fault: BulkFault,
        fault_duration: Duration,
        backup: &str,
    ) -> Result<()> {
        let (binary, directory) = (&self.options.binary, &self.command_line.directory);
        let mut cluster = LocalCluster::up(&ClusterOptions {
            memory: Some("64MB".into()),
            worker_count: Some(2),
            ..ClusterOptions::new(binary, directory.join(format!("cluster-of-{backup}")))
        })
        .await?;
        let command_line = CommandLine::new(binary, cluster.get_endpoints(), directory)?;
        let client =
            Client::connect(cluster.build_client_config()?).await?.with_timeout(STEP_TIMEOUT);
        let leaders =
            [client.get_region("").await?.leader, client.get_status().await?.placement_leader];
        let is_leader = |node: &&Node| leaders.iter().flatten().any(|leader| leader.0 == node.id);
        let victims = Vec::from_iter(cluster.get_nodes().iter().filter(is_leader).cloned());
        ensure!(victims.iter().any(|node| node.role == Role::Store), "the region has no leader");

        let (line, start_ts) = (format!("restore {backup}"), client.get_timestamp().await?);
        self.spawn_restore(&command_line, &client, &line, true).await?.kill().await?;
        // A restore that has removed its marker is complete, also if it was killed before its exit.
        if client.get(RESTORE_MARKER_KEY).await?.is_some() {
            let command = self.spawn_restore(&command_line, &client, &line, false).await?;
            signal_nodes(&victims, fault)?;
            let repair = async {
                tokio::time::sleep(fault_duration / 2).await;
                for node in &victims {
                    match fault {
                        BulkFault::KillNodes => {
                            cluster.kill_node(&node.name).await?;
                            cluster.start_node(&node.name)?;
                        }
                        BulkFault::PauseAll => cluster.resume_node(&node.name)?,
                    }
                }
                Ok(())
            };
            try_join(complete_command(command, fault, fault_duration / 4), repair).await?;
        }
        // The restored keys whose deadline has passed expire after that moment.
        let end_ts = find_restore_end(&client, start_ts).await?;
        command_line.run(&format!("export --output export.jsonl --at {end_ts}")).await.map(drop)
    }

    /// Returns once the restore has verified the backup and has written its marker, or has exited.
    async fn spawn_restore(
        &self,
        command_line: &CommandLine,
        client: &Client,
        line: &str,
        is_kill: bool,
    ) -> Result<RunningCommand> {
        let previous_marker = client.get(RESTORE_MARKER_KEY).await?;
        let command = command_line.spawn(line)?;
        while command.is_running()? && client.get(RESTORE_MARKER_KEY).await? == previous_marker {}
        if command.wait_for_progress(command.get_cpu_time()? + MIN_PROGRESS).await? {
            self.history.append(BulkEvent::Interruption { is_kill });
        }
        Ok(command)
    }

    fn record_snapshot(&self, source: &str, ts: Timestamp) -> Result<()> {
        let file = fs::read(self.command_line.directory.join("export.jsonl"))?;
        let mut rows = Rows::new();
        for row in serde_json::Deserializer::from_slice(&file).into_iter::<Value>() {
            let row = row?;
            let (key, value) = (row["key"].as_str().zip(row["value"].as_str()))
                .with_context(|| format!("the {source} has the row {row}"))?;
            let is_new = rows.insert(key.into(), hash_value(value.as_bytes())).is_none();
            ensure!(is_new, "the {source} repeats the key {key}");
        }
        self.history.append(BulkEvent::Snapshot { source: source.into(), ts, rows });
        Ok(())
    }
}

/// Returns the timestamp at which a restore that began after `start_ts` deleted its marker.
async fn find_restore_end(client: &Client, start_ts: torpor_client::Timestamp) -> Result<u64> {
    let ranges = vec![KeyRange::from_key(RESTORE_MARKER_KEY)];
    let start = FeedStart::After(start_ts);
    let mut feed = client.subscribe(FeedOptions { ranges, start, ..Default::default() }).await?;
    loop {
        for event in tokio::time::timeout(STEP_TIMEOUT, feed.read_events()).await?? {
            if let FeedEvent::Txn(txn) = event
                && txn.mutations[0].is_deletion()
            {
                return Ok(txn.commit_ts.0);
            }
        }
    }
}

fn signal_nodes(nodes: &[Node], fault: BulkFault) -> Result<()> {
    let signal = if fault == BulkFault::KillNodes { Signal::KILL } else { Signal::STOP };
    nodes.iter().try_for_each(|node| send_signal(node.pid, signal))
}

async fn complete_command(
    command: RunningCommand,
    fault: BulkFault,
    pause_duration: Duration,
) -> Result<Vec<Value>> {
    if fault == BulkFault::PauseAll {
        command.pause(pause_duration).await?;
    }
    command.wait_for_success().await
}

fn hash_value(value: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(value);
    hasher.finish()
}
