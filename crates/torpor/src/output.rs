//! Standard output, and the report of a command's error.

use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Context;
use serde::Serialize;
use torpor_proto::ErrorCode;

/// The reader of standard output has exited. A listing unwinds, and then exits successfully.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct OutputClosed;

/// Writes `bytes` to standard output and flushes it. If the reader has exited, the command continues
/// without output, so that it still makes its change and its exit status still reports its result.
pub fn print_bytes(bytes: &[u8]) -> anyhow::Result<()> {
    print_listing(bytes).or_else(|error| error.downcast::<OutputClosed>().map(drop))
}

/// Is [`print_bytes`] for a command whose only purpose is its output, and which ends with its reader.
pub fn print_listing(bytes: &[u8]) -> anyhow::Result<()> {
    let mut stdout = io::stdout().lock();
    match stdout.write_all(bytes).and_then(|()| stdout.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(OutputClosed.into()),
        result => result.context("cannot write to standard output"),
    }
}

pub fn print_line(line: impl Display) -> anyhow::Result<()> {
    print_bytes(format!("{line}\n").as_bytes())
}

/// Prints `value` as one line of JSON.
pub fn print_json(value: &impl Serialize) -> anyhow::Result<()> {
    print_line(serde_json::to_string(value)?)
}

/// Prints `report` as JSON or as text.
pub fn print_report(report: &(impl Serialize + Display), is_json: bool) -> anyhow::Result<()> {
    if is_json { print_json(report) } else { print_line(report) }
}

/// Prints a line to standard error. If that is closed, only the exit status can report anything.
pub fn print_notice(line: impl Display) {
    let _ = writeln!(io::stderr(), "{line}");
}

/// Prints the cause, the stable code and the remedy of `error` to standard error.
pub fn report_error(error: &anyhow::Error) -> ExitCode {
    if error.is::<OutputClosed>() {
        return ExitCode::SUCCESS;
    }
    let report = match error.downcast_ref::<torpor_proto::Error>().map(|cause| cause.get_code()) {
        Some(code) if error.is::<torpor_bulk::BackupGap>() => {
            format!("error [{code}]: {error:#}\nhint: run a full backup into a new directory")
        }
        Some(code) => format!("error [{code}]: {error:#}\nhint: {}", get_remedy(code)),
        None => format!("error: {error:#}"),
    };
    print_notice(report);
    ExitCode::FAILURE
}

fn get_remedy(code: ErrorCode) -> &'static str {
    match code {
        ErrorCode::Conflict => "the refused request wrote nothing; run the command again",
        ErrorCode::OutcomeUnknown => {
            "the request may have taken effect; read its keys, or check the cluster, before you repeat it"
        }
        ErrorCode::Unavailable => {
            "check --endpoints and `torpor status`, or start a local cluster with `torpor cluster up`"
        }
        ErrorCode::DiskFull => {
            "the refused request wrote nothing; `torpor node list` shows the full stores"
        }
        ErrorCode::Overloaded => "this request wrote nothing; lower the request rate and try again",
        ErrorCode::PermissionDenied => {
            "pass --tls-dir with credentials from this cluster's authority that allow the request; `torpor cert client` creates them"
        }
        ErrorCode::Expired => {
            "this request wrote nothing; `torpor settings` shows the retry window"
        }
        ErrorCode::OutOfBounds => "change the delta or the bounds",
        ErrorCode::Gap => "a feed continues with --accept-gap",
        ErrorCode::TooOld => "use a later timestamp; `torpor settings` shows the history retention",
        ErrorCode::Fenced => {
            "stop this consumer, and acknowledge only the checkpoints of the latest one"
        }
        ErrorCode::TooLarge => {
            "keys are limited to 4 KiB, values to 1 MiB, and transactions to 8 MiB and 10,000 keys"
        }
        ErrorCode::InvalidArgument => "correct the input; --help describes it",
    }
}
