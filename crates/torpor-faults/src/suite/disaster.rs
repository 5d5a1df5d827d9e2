//! Permanent losses of a majority under load, each followed by `torpor recover`. Since they can lose
//! acknowledged writes, they have their own load and checker.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use serde_json::Value;
use tokio::task::JoinSet;
use torpor_client::{Client, ClientConfig, KeyRange, NodeId, ScanOptions};
use torpor_local::{ClusterOptions, LocalCluster, Node, Role};
use torpor_proto::operator::{OperatorRequest, OperatorResponse};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};

use super::command::{CommandLine, parse_timestamp, send_signal};
use super::disaster_load::{Load, REGION_COUNT, SPLIT_PREFIX, list_versions};
use super::old_disk::copy_directory;
use super::testbed::{HISTORY_FILE, STEP_TIMEOUT};
use super::{Form, SuiteOptions};
use crate::check::disaster::{DisasterEvent, ReportedGap, check_disaster_history};
use crate::history::{HistoryWriter, Span, Timestamp, read_history};
use crate::wait::wait_until;

const WRITER_COUNT: usize = 32;
const COMMITS_BETWEEN_FAULTS: u64 = 1000;

/// A lost node returns with an empty disk.
#[derive(Clone, Copy, Debug)]
enum Disaster {
    /// Two members are lost, and the stores keep running.
    PlacementMajority,
    /// Every process is killed at once, and all members are lost.
    PlacementAndPower,
    /// Two members are lost, and the survivor has missed the latest writes. The command is killed
    /// repeatedly.
    InterruptedRecovery,
    /// Two of the three stores are lost, and the survivor has missed the latest writes.
    StoreMajority,
    /// The members and the stores of two zones are lost.
    TwoZones,
    /// Two stores are lost during splits and merges, the last of which the survivor has missed.
    StoresDuringMerges,
    /// The target of repeated moves is lost with a store of another zone.
    StoresDuringMoves,
    /// Every store returns on a copy, and regions have split and merged between the copies.
    RestoredStores,
}

struct DisasterRun {
    cluster: LocalCluster,
    command_line: CommandLine,
    load: Arc<Load>,
    rng: SmallRng,
    reported_gaps: RefCell<BTreeSet<Timestamp>>,
}

pub async fn run_disasters(directory: &Path, options: &SuiteOptions) -> Result<()> {
    let mut run = DisasterRun::start(directory, options).await?;
    let mut disasters = vec![Disaster::PlacementMajority, Disaster::PlacementAndPower];
    if options.form == Form::Long {
        use Disaster::*;
        disasters.extend([PlacementAndPower, InterruptedRecovery, StoreMajority, TwoZones]);
        disasters.extend([StoresDuringMerges, StoresDuringMoves, RestoredStores, RestoredStores]);
        disasters.shuffle(&mut run.rng);
    }
    let result = run.run_load(&disasters).await;
    run.load.history.flush()?;
    let report = check_disaster_history(&read_history(&directory.join(HISTORY_FILE))?);
    print!("{report}");
    result?;
    ensure!(report.violations.is_empty(), "the history has violations");
    Ok(())
}

impl DisasterRun {
    async fn start(directory: &Path, options: &SuiteOptions) -> Result<Self> {
        let cluster = LocalCluster::up(&ClusterOptions {
            region_count: REGION_COUNT,
            split_prefix: SPLIT_PREFIX.into(),
            memory: Some("64MB".into()),
            worker_count: Some(2),
            ..ClusterOptions::new(&options.binary, directory.join("cluster"))
        })
        .await?;
        let config = ClientConfig { timeout: STEP_TIMEOUT, ..cluster.build_client_config()? };
        let client = Client::connect(config).await?;
        let load = Arc::new(Load {
            resolved_ts: client.get_timestamp().await?.0.into(),
            client,
            history: HistoryWriter::create(&directory.join(HISTORY_FILE))?,
            is_stopped: false.into(),
            commit_count: 0.into(),
            txn_count: 0.into(),
        });
        let command_line = CommandLine::new(&options.binary, cluster.get_endpoints(), directory)?;
        Ok(Self {
            cluster,
            command_line,
            load,
            rng: SmallRng::seed_from_u64(options.seed),
            reported_gaps: Default::default(),
        })
    }

    async fn run_load(&mut self, disasters: &[Disaster]) -> Result<()> {
        let load = self.load.clone();
        let writers = JoinSet::from_iter((0..WRITER_COUNT).map(|_| load.clone().run_writer()));
        let mut consumer = JoinSet::from_iter([load.clone().run_consumer()]);
        self.wait_until_recovered().await?;
        for disaster in disasters {
            let start = Instant::now();
            let result = async {
                self.inject_disaster(*disaster).await?;
                self.wait_until_recovered().await
            };
            result.await.with_context(|| format!("disaster {disaster:?}"))?;
            println!("disasters: {disaster:?} took {:.1?}", start.elapsed());
        }
        load.is_stopped.store(true, Relaxed);
        writers.join_all().await;
        let rows = load.client.scan(KeyRange::default(), ScanOptions::default()).await?;
        self.wait_for_consumer().await?;
        consumer.shutdown().await;
        load.history.append(DisasterEvent::End(list_versions(rows)));
        self.command_line.verify_replicas().await
    }

    async fn inject_disaster(&mut self, disaster: Disaster) -> Result<()> {
        let (mut members, mut stores) =
            (self.list_nodes(Role::Placement), self.list_nodes(Role::Store));
        // The nodes at one index share a zone.
        let rotation = self.rng.random_range(0..members.len());
        members.rotate_left(rotation);
        stores.rotate_left(rotation);
        match disaster {
            Disaster::PlacementMajority => {
                self.lose_nodes(&members[..2], &[]).await?;
                self.start_nodes(&members[..2])?;
                self.recover_placement("").await
            }
            Disaster::PlacementAndPower => {
                self.lose_nodes(&members, &stores).await?;
                self.start_nodes(&[members, stores].concat())?;
                self.recover_placement("").await
            }
            Disaster::InterruptedRecovery => {
                self.lose_nodes(&[], &members[2..]).await?;
                self.wait_for_commits().await?;
                self.lose_nodes(&members[..2], &[]).await?;
                self.start_nodes(&members)?;
                self.interrupt_placement_recovery().await
            }
            Disaster::StoreMajority => {
                let lost_ids = self.find_store_ids(&stores[..2]).await?;
                self.lose_nodes(&[], &stores[2..]).await?;
                self.wait_for_commits().await?;
                self.lose_nodes(&stores[..2], &[]).await?;
                self.start_nodes(&stores)?;
                self.recover_regions(&lost_ids).await
            }
            Disaster::TwoZones => {
                let lost_ids = self.find_store_ids(&stores[..2]).await?;
                self.lose_nodes(&[&members[..2], &stores[..2]].concat(), &[]).await?;
                self.start_nodes(&members[..2])?;
                self.recover_placement(&format!("--lost {lost_ids}")).await?;
                self.start_nodes(&stores[..2])?;
                self.recover_regions(&lost_ids).await
            }
            Disaster::StoresDuringMerges => {
                let lost_ids = self.find_store_ids(&stores[..2]).await?;
                let changes = self.load.start_merges_and_splits().await?;
                self.lose_nodes(&[], &stores[2..]).await?;
                tokio::time::sleep(Duration::from_millis(self.rng.random_range(0..1000))).await;
                self.lose_nodes(&stores[..2], &[]).await?;
                drop(changes);
                self.start_nodes(&stores)?;
                self.recover_regions(&lost_ids).await?;
                self.load.restore_boundaries().await
            }
            Disaster::StoresDuringMoves => {
                let lost = [self.cluster.add_store(&stores[0].zone).await?, stores[1].clone()];
                let lost_ids = self.find_store_ids(&lost).await?;
                let source = self.find_store_ids(&stores[..1]).await?.parse()?;
                let target = self.find_store_ids(&lost[..1]).await?.parse()?;
                let changes = self.load.start_moves(NodeId(source), NodeId(target)).await?;
                self.lose_nodes(&lost, &[]).await?;
                drop(changes);
                self.start_nodes(&lost[1..])?;
                self.recover_regions(&lost_ids).await
            }
            Disaster::RestoredStores => self.restore_stores(&members, &stores).await,
        }
    }

    async fn restore_stores(&mut self, members: &[Node], stores: &[Node]) -> Result<()> {
        let get_copy_path = |store: &Node| store.data_dir.with_extension("copy");
        for store in stores {
            let _changes = self.load.start_merges_and_splits().await?;
            self.cluster.kill_node(&store.name).await?;
            copy_directory(&store.data_dir, &get_copy_path(store)).await?;
            self.cluster.start_node(&store.name)?;
        }
        self.wait_for_commits().await?;
        // With one member left, the recovery does not depend on a witness that finds a copy old.
        self.lose_nodes(&[stores, &members[1..]].concat(), &members[..1]).await?;
        stores.iter().try_for_each(|store| fs::rename(get_copy_path(store), &store.data_dir))?;
        self.start_nodes(&[members, stores].concat())?;
        let lines = self.command_line.run(&self.build_placement_line("--restored")).await?;
        self.record_output(&lines, true)?;
        self.load.restore_boundaries().await
    }

    /// Omits the stores that were added as targets of moves, which never return.
    fn list_nodes(&self, role: Role) -> Vec<Node> {
        self.cluster.get_nodes().iter().filter(|node| node.role == role).take(3).cloned().collect()
    }

    /// A store that has returned with an empty disk has a new ID.
    async fn find_store_ids(&self, stores: &[Node]) -> Result<String> {
        let status = self.load.client.get_status().await?;
        let infos = status.nodes.iter().map(|node| &node.info);
        let lost =
            infos.filter(|info| stores.iter().any(|it| it.has_client_port(&info.addresses.client)));
        Ok(Vec::from_iter(lost.map(|info| info.id.to_string())).join(","))
    }

    /// Kills all of these nodes at once, and deletes the data of the `lost` ones.
    ///
    /// SIGSTOP is the simultaneous step. After SIGKILL a process loses its arguments before it releases
    /// its ports, so `kill_node` would not find it, and would not wait for its exit.
    async fn lose_nodes(&self, lost: &[Node], killed: &[Node]) -> Result<()> {
        for node in lost.iter().chain(killed) {
            ensure!(self.cluster.is_node_running(&node.name)?, "{} has exited", node.name);
        }
        killed.iter().chain(lost).try_for_each(|node| {
            send_signal(self.cluster.get_node(&node.name)?.pid, Signal::STOP)
        })?;
        for node in lost.iter().chain(killed) {
            self.cluster.kill_node(&node.name).await?;
        }
        lost.iter().try_for_each(|node| Ok(fs::remove_dir_all(&node.data_dir)?))
    }

    fn start_nodes(&mut self, nodes: &[Node]) -> Result<()> {
        nodes.iter().try_for_each(|node| self.cluster.start_node(&node.name))
    }

    fn build_placement_line(&self, flags: &str) -> String {
        let addresses = self.list_nodes(Role::Placement).into_iter().map(|node| node.address);
        format!("recover --placement {} --yes {flags}", Vec::from_iter(addresses).join(","))
    }

    async fn recover_placement(&self, flags: &str) -> Result<()> {
        self.record_output(&self.command_line.run(&self.build_placement_line(flags)).await?, false)
    }

    /// Kills each run a little later than the previous one, until one has come far enough to give the
    /// service a majority. The gap of a killed run counts only if it has taken effect.
    async fn interrupt_placement_recovery(&self) -> Result<()> {
        let (line, client) = (self.build_placement_line(""), &self.load.client);
        // Its plan waits until the stores have noticed the loss.
        self.command_line.run(&line.replace("--yes", "")).await?;
        let (mut lines, mut delay, start) = (Vec::new(), Duration::from_millis(20), Instant::now());
        while client.with_timeout(Duration::from_millis(500)).get_timestamp().await.is_err() {
            ensure!(start.elapsed() < 2 * STEP_TIMEOUT, "no run has completed in {delay:?}");
            let command = self.command_line.spawn(&line)?;
            tokio::time::sleep(delay).await;
            lines.extend(command.kill().await?);
            delay = delay.mul_f64(1.4);
        }
        let request =
            PlacementRequest::Operate(OperatorRequest::ListGaps(vec![KeyRange::default()]));
        let response = client.get_router().call_placement(request, STEP_TIMEOUT).await?;
        let PlacementResponse::Operator(OperatorResponse::Gaps(gaps)) = response else {
            bail!("the list of gaps is {response:?}");
        };
        let is_recorded =
            |line: &Value| gaps.iter().any(|gap| line["to_ts"] == gap.to_ts.to_string());
        lines.retain(is_recorded);
        self.record_output(&lines, false)
    }

    async fn recover_regions(&self, lost_ids: &str) -> Result<()> {
        // The command is refused until the stores have been down for 15 s.
        let line = format!("recover --lost {lost_ids}");
        wait_until("the stores count as lost", STEP_TIMEOUT, async || {
            tokio::time::sleep(Duration::from_millis(500)).await;
            self.command_line.run(&line).await
        })
        .await?;
        // Only the last run's output counts, so it must have the gaps of the killed ones.
        let line = format!("{line} --yes");
        for delay_ms in [10, 20, 40, 80] {
            let command = self.command_line.spawn(&line)?;
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            command.kill().await?;
        }
        self.record_output(&self.command_line.run(&line).await?, true)
    }

    fn record_output(&self, lines: &[Value], is_of_regions: bool) -> Result<()> {
        for line in lines {
            if line["type"] == "txn" {
                let is_completed = !line["commit_ts"].is_null();
                self.load.history.append(DisasterEvent::InDoubtReported { is_completed });
            } else if line["type"] == "gap" {
                let gap = parse_gap(line)?;
                // A recovery of regions also prints the gaps of the placement service's recoveries.
                if self.reported_gaps.borrow_mut().insert(gap.to_ts) {
                    self.load.history.append(DisasterEvent::GapReported { gap, is_of_regions });
                }
            }
        }
        Ok(())
    }

    async fn wait_for_commits(&self) -> Result<()> {
        let expected_count = self.load.commit_count.load(Relaxed) + COMMITS_BETWEEN_FAULTS;
        wait_until("the writers commit", STEP_TIMEOUT, async || {
            let commit_count = self.load.commit_count.load(Relaxed);
            ensure!(commit_count >= expected_count, "{commit_count} of {expected_count} commits");
            Ok(())
        })
        .await
    }

    async fn wait_for_consumer(&self) -> Result<()> {
        let expected_ts = self.load.client.get_timestamp().await?.0;
        wait_until("the consumer has caught up", STEP_TIMEOUT, async || {
            let resolved_ts = self.load.resolved_ts.load(Relaxed);
            ensure!(resolved_ts >= expected_ts, "it is at {resolved_ts} of {expected_ts}");
            Ok(())
        })
        .await
    }

    /// The next disaster then meets three current replicas of each region.
    async fn wait_until_recovered(&self) -> Result<()> {
        self.wait_for_consumer().await?;
        wait_until("every node is up and has caught up", STEP_TIMEOUT, async || {
            let status = self.load.client.get_status().await?;
            let is_current = status.nodes.iter().all(|node| {
                node.is_up && node.report.is_none_or(|it| it.replica_count == REGION_COUNT)
            });
            ensure!(is_current && status.regions.under_replicated == 0, "{status:?}");
            Ok(())
        })
        .await?;
        self.wait_for_commits().await
    }
}

fn parse_gap(line: &Value) -> Result<ReportedGap> {
    let spans = line["spans"].as_array().context("a gap has no spans")?.iter().map(|span| {
        let [start, end] = ["start", "end"].map(|name| span[name].as_str().unwrap_or("").into());
        Ok((Span { start, end }, parse_timestamp(&span["from_ts"])?))
    });
    Ok(ReportedGap {
        spans: spans.collect::<Result<_>>()?,
        to_ts: parse_timestamp(&line["to_ts"])?,
    })
}
