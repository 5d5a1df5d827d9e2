//! The fault suite. Each scenario creates a local cluster, injects its faults under load, and checks
//! the history.

mod damage;
mod disruption;
mod fault;
mod old_disk;
mod region_changes;
mod silence;
mod testbed;

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;
use torpor_local::Role;

use self::damage::Tear;
use self::fault::Fault;
use self::old_disk::DiskLoss;
use self::region_changes::RegionChanges;
use self::testbed::{HISTORY_FILE, Testbed};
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
    Silence,
}

impl Scenario {
    /// With six stores, a region can lose its majority while others keep theirs.
    fn get_store_count(self) -> usize {
        match self {
            Self::DamagedData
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
            Self::Silence => (vec![], vec![StayIdle]),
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
    let result = async {
        let testbed = Testbed::start(&path, scenario.get_store_count(), options).await?;
        let recording = testbed.recording.clone();
        // A stall can be the symptom of a wrong answer, so the history is checked in any case.
        let run_result = run_faults(scenario, testbed, options.form).await;
        recording.history.flush()?;
        let lag_limit = (options.form == Form::Long).then_some(LAG_LIMIT);
        let report = check_history(&read_history(&path.join(HISTORY_FILE))?, lag_limit)?;
        print!("{report}");
        run_result?;
        ensure!(report.violations.is_empty(), "the history has violations");
        Ok(())
    };
    result.await.with_context(|| {
        let (seed, path) = (options.seed, directory.keep());
        format!("scenario {scenario} failed with seed {seed}; see {}", path.display())
    })
}

async fn run_faults(scenario: Scenario, mut testbed: Testbed, form: Form) -> Result<()> {
    let (mut faults, long_faults) = scenario.list_faults();
    if form == Form::Long {
        faults.extend(long_faults);
        faults.shuffle(&mut testbed.rng);
    }
    let region_changes = match scenario {
        Scenario::RegionChanges | Scenario::StoreRemoval => {
            Some(RegionChanges::start(&mut testbed))
        }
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
    testbed.recorder.finish().await
}
