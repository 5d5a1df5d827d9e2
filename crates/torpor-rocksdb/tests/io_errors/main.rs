//! ENOSPC and EIO at each call of an ingestion, a flush and a compaction, with and without a kill.
//!
//! After ENOSPC or EDQUOT the engine continues. EIO may stop the process. A restart finds every confirmed row.

mod child;
mod hung_reads;

use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Command, Output};
use std::{env, fs, thread};

use libc::{EDQUOT, EIO, ENOSPC, SIGABRT, SIGKILL};
use parking_lot::Mutex;
use tempfile::TempDir;

/// Most of them wait for RocksDB, which resumes 5 s after ENOSPC.
const PROCESS_COUNT: usize = 8;
const TIMEOUT_S: &str = "300";

#[derive(Clone, Copy, Debug)]
struct Fault {
    call_number: usize,
    error_number: i32,
    /// Every later call fails too, until a kill.
    is_permanent: bool,
}

const NO_FAULT: Fault = Fault { call_number: 0, error_number: 0, is_permanent: false };

struct Scenario {
    operation: &'static str,
    /// A further variable for the library.
    option: Option<&'static str>,
    /// Holds the library and the engine that each run copies.
    directory: TempDir,
}

/// `timeout` passes on the signal that has ended the step.
fn create_command(step: &str, directory: &Path) -> Command {
    let mut command = Command::new("timeout");
    command.args(["--foreground", TIMEOUT_S]).arg(env::current_exe().unwrap());
    command.args(["--exact", "child::run_step", "--ignored", "--nocapture"]);
    command.current_dir(directory).env("FAULT_STEP", step);
    command
}

fn get_errors(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into()
}

impl Scenario {
    fn new(operation: &'static str, table_count: u64) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-pthread", "-o", "faults.so"]).current_dir(&directory);
        compiler.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/io_errors/faults.c"));
        assert!(compiler.status().unwrap().success());
        child::create_engine(&directory.path().join("engine"), table_count);
        Self { operation, option: None, directory }
    }

    /// Returns the report of the operation's calls.
    fn run_with_fault(&self, fault: Fault) -> String {
        let directory = tempfile::tempdir().unwrap();
        let engine_path = directory.path().canonicalize().unwrap().join("engine");
        fs::create_dir(&engine_path).unwrap();
        for entry in fs::read_dir(self.directory.path().join("engine")).unwrap().flatten() {
            fs::copy(entry.path(), engine_path.join(entry.file_name())).unwrap();
        }
        let output = create_command(self.operation, directory.path())
            .env("LD_PRELOAD", self.directory.path().join("faults.so"))
            .env("FAULT_DIRECTORY", &engine_path)
            .env("FAULT_FLAG_PATH", directory.path().join("flag"))
            .env("FAULT_CALL_NUMBER", fault.call_number.to_string())
            .env("FAULT_ERRNO", fault.error_number.to_string())
            .env("FAULT_IS_PERMANENT", u8::from(fault.is_permanent).to_string())
            .envs(self.option.map(|name| (name, "1")))
            .output()
            .unwrap();
        let (errors, status) = (get_errors(&output), output.status);
        let is_expected = match status.signal().or(status.code().map(|code| code - 128)) {
            Some(SIGKILL) => fault.is_permanent,
            Some(SIGABRT) => fault.error_number == EIO && errors.contains("fatal: the engine"),
            _ => status.success(),
        };
        assert!(is_expected, "{fault:?} gave {status}:\n{errors}");

        let restart = create_command("restart", directory.path()).output().unwrap();
        assert!(restart.status.success(), "{fault:?}:\n{errors}\n{}", get_errors(&restart));
        let mut names = fs::read_dir(engine_path).unwrap().map(|it| it.unwrap().file_name());
        assert!(!names.any(|name| name.to_string_lossy().starts_with("TORPOR-TABLE")), "{fault:?}");
        errors
    }

    /// Fails each call whose description contains `pattern`, in each way.
    fn fail_each_call(&self, pattern: &str) {
        self.inject_errors(pattern, &[(ENOSPC, false), (ENOSPC, true), (EIO, false), (EIO, true)]);
    }

    /// Each of `errors` is an error number, and whether it is permanent.
    fn inject_errors(&self, pattern: &str, errors: &[(i32, bool)]) {
        let report = self.run_with_fault(NO_FAULT);
        assert!(report.contains("fdatasync") && report.contains("MANIFEST"), "{report}");
        let calls = (1..).zip(report.lines().filter(|line| line.starts_with("passed call")));
        let call_numbers = Vec::from_iter(calls.filter(|(_, call)| call.contains(pattern)));
        println!("{}: {} calls", self.operation, call_numbers.len());
        let faults = Mutex::new(call_numbers.into_iter().flat_map(|(call_number, _)| {
            errors.iter().map(move |&(error_number, is_permanent)| Fault {
                call_number,
                error_number,
                is_permanent,
            })
        }));
        let take_fault = || faults.lock().next();
        thread::scope(|scope| {
            for _ in 0..PROCESS_COUNT {
                scope.spawn(|| {
                    while let Some(fault) = take_fault() {
                        self.run_with_fault(fault);
                    }
                });
            }
        });
    }
}

#[test]
fn engine_survives_an_error_at_each_call_of_an_ingestion() {
    Scenario::new("ingestion", 1).fail_each_call("");
}

#[test]
fn engine_survives_an_exceeded_quota_at_each_call_of_an_ingestion() {
    Scenario::new("ingestion", 1).inject_errors("", &[(EDQUOT, false)]);
}

#[test]
fn engine_with_many_tables_survives_each_error_in_the_manifest_of_an_ingestion() {
    Scenario::new("ingestion", 64).fail_each_call("MANIFEST");
}

#[test]
fn engine_without_hard_links_survives_each_error_in_the_manifest_of_an_ingestion() {
    let option = Some("FAULT_LACKS_LINKS");
    Scenario { option, ..Scenario::new("ingestion", 1) }.fail_each_call("MANIFEST");
}

#[test]
fn engine_survives_an_error_at_each_call_of_a_flush() {
    Scenario::new("flush", 1).fail_each_call("");
}

#[test]
fn engine_survives_an_error_at_each_call_of_a_flush_that_ingests_its_table() {
    Scenario::new("ingesting flush", 1).fail_each_call("");
}

#[test]
fn engine_survives_an_exceeded_quota_at_each_call_of_a_flush() {
    Scenario::new("flush", 1).inject_errors("", &[(EDQUOT, false)]);
}

#[test]
fn engine_survives_an_error_at_each_call_of_a_compaction() {
    Scenario::new("compaction", 1).fail_each_call("");
}

#[test]
fn each_kind_of_read_that_hangs_is_reported() {
    let option = Some("FAULT_HANGS_READS");
    Scenario { option, ..Scenario::new("hung reads", 1) }.run_with_fault(NO_FAULT);
}
