//! Builds the simulator and the tests from a patched copy of the workspace.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use walkdir::WalkDir;

pub const SIMULATOR_PACKAGE: &str = "torpor-sim";
/// The packages whose own tests also run for the mutations of their code.
pub const TESTED_PACKAGES: [&str; 11] = [
    "torpor-bulk",
    "torpor-engine",
    "torpor-feed",
    "torpor-flow",
    "torpor-log",
    "torpor-node",
    "torpor-placement",
    "torpor-raft",
    "torpor-routing",
    "torpor-store",
    "torpor-witness",
];
/// The simulator's test targets that hold scripted scenarios.
const SCRIPT_TARGETS: [&str; 2] = ["hazards", "scripts"];

pub struct Executables {
    pub simulator: PathBuf,
    /// By package.
    pub tests: BTreeMap<String, Vec<PathBuf>>,
}

/// Makes `copy_directory` equal to the workspace with `patched_sources`. An unchanged file keeps its
/// modification time, so that the next build is incremental.
pub fn copy_workspace(
    workspace_directory: &Path,
    copy_directory: &Path,
    patched_sources: &BTreeMap<PathBuf, String>,
) -> Result<()> {
    let mut copied_paths = BTreeSet::new();
    for root in ["Cargo.toml", "Cargo.lock", "crates"] {
        for path in list_files(&workspace_directory.join(root))? {
            let content = match patched_sources.get(&path) {
                Some(source) => source.clone().into_bytes(),
                None => fs::read(&path)?,
            };
            let copy_path = copy_directory.join(path.strip_prefix(workspace_directory)?);
            if !fs::read(&copy_path).is_ok_and(|copied| copied == content) {
                fs::create_dir_all(copy_path.parent().expect("the path is in copy_directory"))?;
                fs::write(&copy_path, content)?;
            }
            copied_paths.insert(copy_path);
        }
    }
    for path in list_files(&copy_directory.join("crates"))? {
        if !copied_paths.contains(&path) {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

fn list_files(root: &Path) -> Result<Vec<PathBuf>> {
    let entries = WalkDir::new(root).into_iter().collect::<Result<Vec<_>, _>>()?;
    let files = entries.into_iter().filter(|entry| entry.file_type().is_file());
    Ok(files.map(|entry| entry.into_path()).collect())
}

/// Fails unless the patched `packages` compile.
pub fn check_packages(copy_directory: &Path, packages: BTreeSet<&str>) -> Result<()> {
    let status = create_cargo_command(copy_directory)
        .args(["check", "--quiet", "--keep-going", "--message-format=short"])
        .args(packages.into_iter().flat_map(|package| ["--package", package]))
        .status()
        .context("cannot run cargo")?;
    ensure!(status.success(), "{} does not compile", copy_directory.display());
    Ok(())
}

fn create_cargo_command(copy_directory: &Path) -> Command {
    let mut command = Command::new(env!("CARGO"));
    command
        .current_dir(copy_directory)
        .env("CARGO_TARGET_DIR", copy_directory.join("target"))
        .env("RUSTFLAGS", "--cap-lints=allow");
    command
}

/// Builds the simulator, and the tests of those `TESTED_PACKAGES` that `is_needed` accepts.
pub fn build_executables(
    copy_directory: &Path,
    is_needed: impl Fn(&str) -> bool,
    job_count: usize,
) -> Result<Executables> {
    let packages =
        TESTED_PACKAGES.into_iter().filter(|it| is_needed(it)).chain([SIMULATOR_PACKAGE]);
    let output = create_cargo_command(copy_directory)
        .args(["test", "--release", "--no-run", "--lib", "--test", "*", "--quiet"])
        .args(["--message-format=json-render-diagnostics", &format!("--jobs={job_count}")])
        .args(packages.flat_map(|package| ["--package", package]))
        .env("CARGO_PROFILE_RELEASE_DEBUG", "false")
        .env("CARGO_PROFILE_RELEASE_INCREMENTAL", "true")
        .stderr(Stdio::inherit())
        .output()
        .context("cannot run cargo")?;
    ensure!(output.status.success(), "{} does not compile", copy_directory.display());

    let (mut simulator, mut tests) = (None, BTreeMap::<_, Vec<_>>::new());
    for message in serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>() {
        let message = message?;
        let Some(executable) = message["executable"].as_str().map(PathBuf::from) else { continue };
        let manifest_path = Path::new(message["manifest_path"].as_str().unwrap_or_default());
        let package = manifest_path.parent().and_then(Path::file_name).unwrap_or_default();
        let target = message["target"]["name"].as_str().unwrap_or_default();
        if message["profile"]["test"] == false {
            simulator = Some(executable);
        } else if package != SIMULATOR_PACKAGE || SCRIPT_TARGETS.contains(&target) {
            tests.entry(package.to_string_lossy().into_owned()).or_default().push(executable);
        }
    }
    tests.values_mut().for_each(|executables| executables.sort());
    Ok(Executables { simulator: simulator.context("cargo built no simulator")?, tests })
}
