//! Shows the progress of long commands on standard error.

use std::borrow::Cow;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, bail};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use torpor_bench::{Progress, ProgressCallback};

use crate::output::print_notice;
use crate::signals::wait_for_termination;

const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// Shows one status line on a terminal. With `keeps_lines`, it also prints each stage and each
/// second's figures, on a terminal or not.
///
/// A termination signal drops `task`, which ends its processes and deletes their files.
pub async fn run_with_progress<T>(
    keeps_lines: bool,
    task: impl AsyncFnOnce(ProgressCallback) -> Result<T>,
) -> Result<T> {
    let termination = wait_for_termination();
    let spinner = ProgressBar::new_spinner()
        .with_style(ProgressStyle::with_template("{spinner} {wide_msg}")?);
    spinner.enable_steady_tick(TICK_INTERVAL);
    let callback_spinner = spinner.clone();
    let on_progress = Rc::new(move |progress: Progress<'_>| {
        let line = format_progress(&progress);
        if keeps_lines && !matches!(progress, Progress::Preload { .. }) {
            callback_spinner.set_message("");
            callback_spinner.suspend(|| print_notice(line));
        } else {
            callback_spinner.set_message(line);
        }
    });
    let result = tokio::select! {
        result = Box::pin(task(on_progress)) => Some(result),
        () = termination => None,
    };
    spinner.finish_and_clear();
    result.unwrap_or_else(|| bail!("interrupted by a signal"))
}

/// Shows `message` on standard error, if that is a terminal, until the result is dropped.
pub fn start_spinner(message: impl Into<Cow<'static, str>>) -> ProgressBar {
    let style = ProgressStyle::with_template("{spinner} {msg} ({elapsed})");
    let spinner = ProgressBar::new_spinner()
        .with_style(style.expect("the template is valid"))
        .with_message(message)
        .with_finish(ProgressFinish::AndClear);
    spinner.enable_steady_tick(TICK_INTERVAL);
    spinner
}

fn format_progress(progress: &Progress<'_>) -> String {
    match progress {
        Progress::Stage(stage) => stage.to_string(),
        Progress::Preload { written_rows, total_rows } => {
            format!("Preloading: {written_rows} of {total_rows} rows")
        }
        Progress::Load { elapsed, duration, figures, violation_count } => {
            let (elapsed_s, duration_s) = (elapsed.as_secs(), duration.as_secs());
            format!("{elapsed_s:3}/{duration_s} s {figures}, {violation_count} violations")
        }
    }
}
