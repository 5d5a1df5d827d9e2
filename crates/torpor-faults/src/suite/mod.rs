//! The fault suite. Each scenario creates a local cluster, injects its faults under load, compares
//! the replicas, and checks the history.

mod bulk;
mod command;
mod damage;
mod diagnosis;
mod disaster;
mod disaster_changes;
mod disaster_load;
mod disruption;
mod fault;
mod old_disk;
mod operator_mistakes;
mod overload;
mod region_changes;
mod silence;
mod testbed;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;
use torpor_bench::scenario::overload::OverloadCase;
use torpor_local::Role;

use self::bulk::{BULK_HISTORY_FILE, BulkFault, BulkRun};
use self::damage::Tear;
use self::fault::Fault;
use self::old_disk::DiskLoss;
use self::operator_mistakes::Mistake;
use self::region_changes::RegionChanges;
use self::testbed::{HISTORY_FILE, Testbed};
use crate::check::bulk::check_bulk_history;
use crate::check::check_history;
use crate::history::{Event, read_history};

/// The promise of resolved timestamp freshness.
const LAG_LIMIT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// The main faults, once each. It checks safety and recovery, and has no limit on speed.
    Short,
    /// Every fault, for longer and under more load. It also checks the lag and the silence.
    Long,
}

#[derive(Clone, Debug)]
pub struct SuiteOptions {
    /// The `torpor` binary.
    pub binary: PathBuf,
    /// Each scenario works in a new directory in this one, which is kept only if it fails.
    pub output_directory: PathBuf,
    pub form: Form,
    /// Chooses the order of the faults, their targets and the operations, but not their timing.
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum Scenario {
    Crashes,
    Partitions,
    Mixed,
    RegionChanges,
    StoreRemoval,
    DamagedData,
    OldStoreDisk,
    EmptyStoreDisk,
    OldPlacementDisk,
    EmptyPlacementDisk,
    OperatorMistakes,
    Silence,
    Overloads,
    BulkData,
    Disasters,
}

impl Scenario {
    /// With six stores, a region can lose its majority while others keep theirs.
    fn get_store_count(self) -> usize {
        match self {
            Self::DamagedData
            | Self::Overloads
            | Self::OldStoreDisk
            | Self::EmptyStoreDisk
            | Self::OldPlacementDisk
            | Self::EmptyPlacementDisk => 3,
            _ => 6,
        }
    }

    /// Returns the faults of the short form, and those that the long form adds.
    fn list_faults(self) -> (Vec<Fault>, Vec<Fault>) {
        use Fault::*;
        match self {
            Self::Crashes => (
                vec![KillLeader, PauseLeader, KillZone, KillTimestampLeader, KillEveryProcess],
                vec![
                    RestartLeaderRepeatedly,
                    KillFollowers,
                    PauseZone,
                    PauseTimestampLeader,
                    KillTimestampMajority,
                ],
            ),
            Self::Partitions => (
                vec![CutLeaderFromPeers, CutReplicasApart, CutLeaderInbound, CutRandomLinks],
                vec![
                    CutLeaderFromPeers,
                    CutRandomLinks,
                    CutRandomLinks,
                    CutLeaderOutbound,
                    CutLeaderFromOneFollower,
                    CutLeaderFromTimestampService,
                    CutLeaderFromClients,
                    CutTimestampLeaderFromMembers,
                    CutZone,
                    ResetConnections,
                ],
            ),
            Self::Mixed => {
                let faults = [
                    CombineRandomFaults,
                    CutLeaderFromPeers,
                    RestartLeaderRepeatedly,
                    KillEveryProcess,
                ];
                (vec![CombineRandomFaults], faults.repeat(3))
            }
            // Wherever the replicas are, each of these leaves all regions a majority, or none.
            Self::RegionChanges => (
                vec![KillLeader, CutLeaderFromPeers, KillEveryProcess],
                vec![
                    PauseLeader,
                    KillZone,
                    CutZone,
                    KillTimestampLeader,
                    RestartLeaderRepeatedly,
                    CutLeaderInbound,
                    CutLeaderOutbound,
                    CutLeaderFromOneFollower,
                    CutLeaderFromTimestampService,
                    ResetConnections,
                    CombineRandomFaults,
                    CombineRandomFaults,
                ],
            ),
            Self::StoreRemoval => (vec![RemoveLeader], vec![]),
            Self::DamagedData => (
                vec![TearLog(Tear::TruncatedBody), FlipLogBit, FlipEngineBit],
                vec![TearLog(Tear::MissingHeader), FlipLogBit, FlipEngineBit],
            ),
            Self::OldStoreDisk => (vec![LoseDisk(Role::Store, DiskLoss::Old)], vec![]),
            Self::EmptyStoreDisk => (vec![LoseDisk(Role::Store, DiskLoss::Empty)], vec![]),
            Self::OldPlacementDisk => (vec![LoseDisk(Role::Placement, DiskLoss::Old)], vec![]),
            Self::EmptyPlacementDisk => (vec![LoseDisk(Role::Placement, DiskLoss::Empty)], vec![]),
            Self::OperatorMistakes => {
                use Mistake::*;
                let faults = [
                    MissingDirectories,
                    CopiedDirectories,
                    SwappedFiles,
                    PartialRestore,
                    ReusedAddresses,
                ]
                .map(MakeMistake);
                (faults.into(), vec![])
            }
            Self::Silence => (vec![], vec![StayIdle]),
            Self::Overloads => {
                use OverloadCase::*;
                (
                    [GreedyClient, Unary, LargeBurst, ManyKeys, MultiGets].map(Overload).into(),
                    [Batch, LargeValues, LargeTxns, ScanBurst, QueueHead, SlowFeeds]
                        .map(Overload)
                        .into(),
                )
            }
            // These inject their own faults.
            Self::BulkData | Self::Disasters => (vec![], vec![]),
        }
    }
}

/// Prints the faults and the checker's report. After a failure, the error names the directory with
/// the history, the nodes' logs and their data.
pub async fn run_scenario(scenario: Scenario, options: &SuiteOptions) -> Result<()> {
    fs::create_dir_all(&options.output_directory)?;
    let prefix = format!("faults-{scenario}-");
    let directory =
        tempfile::Builder::new().prefix(&prefix).tempdir_in(&options.output_directory)?;
    let path = directory.path().canonicalize()?;
    let result = match scenario {
        Scenario::Disasters => disaster::run_disasters(&path, options).await,
        _ => run_and_check(scenario, &path, options).await,
    };
    result.with_context(|| {
        let (seed, path) = (options.seed, directory.keep());
        format!("scenario {scenario} failed with seed {seed}; see {}", path.display())
    })
}

async fn run_and_check(scenario: Scenario, directory: &Path, options: &SuiteOptions) -> Result<()> {
    let mut testbed = Testbed::start(directory, scenario.get_store_count(), options).await?;
    let recording = testbed.recording.clone();
    // A stall can be the symptom of a wrong answer, so the history is checked in any case.
    let run_result = match scenario {
        Scenario::BulkData => run_bulk_commands(&mut testbed, directory, options).await,
        _ => run_faults(scenario, &mut testbed, options.form).await,
    };
    if run_result.is_err() {
        println!("{}", testbed.describe_cluster().await);
    }
    drop(testbed);
    recording.history.flush()?;
    let lag_limit = (options.form == Form::Long).then_some(LAG_LIMIT);
    let mut report = check_history(&read_history(&directory.join(HISTORY_FILE))?, lag_limit)?;
    if scenario == Scenario::BulkData && run_result.is_ok() {
        check_bulk_history(&read_history(&directory.join(BULK_HISTORY_FILE))?, &mut report);
    }
    print!("{report}");
    run_result?;
    ensure!(report.violations.is_empty(), "the history has violations");
    Ok(())
}

async fn run_bulk_commands(
    testbed: &mut Testbed,
    directory: &Path,
    options: &SuiteOptions,
) -> Result<()> {
    testbed.disable_balancing().await?;
    // Six commands meet each fault, and a failover takes about a second.
    testbed.fault_duration = testbed.fault_duration.min(Duration::from_secs(3));
    let mut run = BulkRun::start(testbed, directory, options).await?;
    let faults: &[_] = match options.form {
        Form::Short => &[BulkFault::KillNodes],
        Form::Long => &[BulkFault::KillNodes, BulkFault::PauseAll],
    };
    for fault in faults {
        let start = Instant::now();
        testbed.record_event(Event::Fault(format!("{fault} during bulk commands")));
        let result = run.run_commands(testbed, *fault).await;
        testbed.check_no_node_has_exited().and(result).with_context(|| format!("fault {fault}"))?;
        println!("{}: {fault:?} took {:.1?}", Scenario::BulkData, start.elapsed());
    }
    run.finish(testbed.recording.start_ts).await?;
    testbed.finish().await
}

async fn run_faults(scenario: Scenario, testbed: &mut Testbed, form: Form) -> Result<()> {
    let (mut faults, long_faults) = scenario.list_faults();
    if form == Form::Long {
        faults.extend(long_faults);
        faults.shuffle(&mut testbed.rng);
    }
    let region_changes = match scenario {
        Scenario::RegionChanges | Scenario::StoreRemoval => Some(RegionChanges::start(testbed)),
        _ => testbed.disable_balancing().await.map(|()| None)?,
    };
    testbed.wait_until_recovered().await?;
    for fault in faults {
        let start = Instant::now();
        testbed.record_event(Event::Fault(fault.to_string()));
        let result = async {
            testbed.inject_fault(fault).await?;
            testbed.wait_until_recovered().await
        };
        // A node's exit is the likelier cause of any other error.
        let result = result.await;
        testbed
            .check_no_node_has_exited()
            .and(result)
            .with_context(|| format!("fault {fault:?}"))?;
        // The next fault then meets regions that have hibernated again.
        tokio::time::sleep(testbed.fault_duration / 3).await;
        println!("{scenario}: {fault:?} took {:.1?}", start.elapsed());
    }
    if let Some(region_changes) = region_changes {
        region_changes.finish().await?;
    }
    testbed.check_no_node_has_exited()?;
    testbed.finish().await
}
