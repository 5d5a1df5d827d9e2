//! What the bulk commands share: the format flag and the progress line.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bytesize::ByteSize;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use torpor_bulk::{Format, Progress, ProgressState};

use crate::signals::wait_for_termination;

const REFRESH_INTERVAL: Duration = Duration::from_millis(100);
/// An unreachable cluster delays the exit after a signal by this much.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum FormatName {
    Csv,
    #[value(alias = "ndjson", alias = "json")]
    Jsonl,
}

impl From<FormatName> for Format {
    fn from(name: FormatName) -> Self {
        match name {
            FormatName::Csv => Self::Csv,
            FormatName::Jsonl => Self::JsonLines,
        }
    }
}

/// Runs `task`, and shows its progress on standard error if that is a terminal. A termination signal
/// drops `task`, which deletes its temporary files and releases an export's history.
pub async fn show_progress<T>(task: impl AsyncFnOnce(&Progress) -> Result<T>) -> Result<T> {
    let termination = wait_for_termination();
    let style = ProgressStyle::with_template("{spinner} {wide_msg}")?;
    let spinner = ProgressBar::new_spinner().with_style(style);
    let progress = Progress::default();
    let refresh_line = async {
        let (mut stage, mut start_time) = ("", Instant::now());
        loop {
            tokio::time::sleep(REFRESH_INTERVAL).await;
            let state = progress.get_state();
            if std::mem::replace(&mut stage, state.stage) != state.stage {
                start_time = Instant::now() - REFRESH_INTERVAL;
            }
            spinner.set_message(format_progress(state, start_time.elapsed()));
            spinner.tick();
        }
    };
    let result = tokio::select! {
        result = Box::pin(task(&progress)) => Some(result),
        () = termination => None,
        () = refresh_line => None,
    };
    spinner.finish_and_clear();
    let _ = tokio::time::timeout(CLEANUP_TIMEOUT, progress.wait_for_cleanup()).await;
    result.unwrap_or_else(|| bail!("interrupted by a signal; run the command again to complete it"))
}

fn format_progress(state: ProgressState, elapsed: Duration) -> String {
    let ProgressState { stage, row_count, byte_count, total_byte_count } = state;
    if byte_count == 0 {
        return format!("{stage} {} rows", HumanCount(row_count));
    }
    let rate = ByteSize((byte_count as f64 / elapsed.as_secs_f64()) as u64).display().si();
    let total = total_byte_count.map(|total| format!(" of {}", ByteSize(total).display().si()));
    format!(
        "{stage} {}{}, {rate}/s",
        format_amount(row_count, byte_count),
        total.unwrap_or_default()
    )
}

pub fn format_amount(row_count: u64, byte_count: u64) -> String {
    format!("{} rows, {}", HumanCount(row_count), ByteSize(byte_count).display().si())
}
