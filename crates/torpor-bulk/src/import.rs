//! Loads CSV or JSON Lines as ordinary transactions.

use std::io::Read;

use anyhow::{Context, Result};
use tokio::sync::mpsc;
use torpor_client::{Client, Mutation};

use crate::format::RowReader;
use crate::loader::Loader;
use crate::writer::{Committer, Window, Writer};
use crate::{InputOptions, Progress};

/// The origin of imported rows in the change feed.
pub const IMPORT_ORIGIN: &str = "import";

#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    pub input: InputOptions,
    /// Leaves a key unchanged if it has a value that this call did not write.
    pub is_if_absent: bool,
}

#[derive(Clone, Debug, Default)]
pub struct ImportSummary {
    /// The rows in the input.
    pub row_count: u64,
    /// The bytes of their keys and values.
    pub byte_count: u64,
    /// Excludes the rows that `is_if_absent` skipped, and some rows whose key appears again.
    pub written_count: u64,
    /// Describes each part of the input that was ignored, such as a title or a column.
    pub notices: Vec<String>,
}

/// Writes every row of `input`. A key that appears twice ends with its last value.
///
/// The import is not atomic. At a malformed row it writes the preceding rows, and fails.
pub async fn import_rows(
    client: &Client,
    input: impl Read + Send + 'static,
    options: ImportOptions,
    progress: &Progress,
) -> Result<ImportSummary> {
    const INTERRUPTION: &str = "the import stopped after some of its rows; it can be run again";
    let client = &client.with_overload_wait();
    progress.start_stage("Importing", None);
    let (sender, mut windows) = mpsc::channel(1);
    let parser = tokio::task::spawn_blocking(move || {
        let mut window = Window::default();
        let send_window = |window: &mut Window| sender.blocking_send(window.take_sorted());
        let result = read_rows(input, &options.input, |mutation| {
            window.push(mutation);
            if window.is_full() {
                send_window(&mut window)?;
            }
            Ok(())
        });
        send_window(&mut window)?;
        result
    });
    let committer = Committer::new(client, IMPORT_ORIGIN, None, options.is_if_absent);
    let mut loader = Loader::new(client, || Writer::new(&committer, progress));
    while let Some(mutations) = windows.recv().await {
        loader.write_window(mutations).await.context(INTERRUPTION)?;
    }
    let written_count = loader.finish().await.context(INTERRUPTION)?;
    match parser.await? {
        Ok(summary) => Ok(ImportSummary { written_count, ..summary }),
        Err(error) if written_count == 0 => Err(error.context("no row was written")),
        Err(error) => Err(error.context("only the rows before this error were imported")),
    }
}

/// Parses every row of `input` as [`import_rows`] does, without a cluster. It blocks.
pub fn check_rows(input: impl Read, options: &InputOptions) -> Result<ImportSummary> {
    read_rows(input, options, |_| Ok(()))
}

fn read_rows(
    input: impl Read,
    options: &InputOptions,
    mut handle_row: impl FnMut(Mutation) -> Result<()>,
) -> Result<ImportSummary> {
    let mut summary = ImportSummary::default();
    let mut reader = RowReader::open(input, options, &mut summary.notices)?;
    while let Some(mutation) = reader.read_row()? {
        summary.row_count += 1;
        summary.byte_count += mutation.count_bytes() as u64;
        handle_row(mutation)?;
    }
    Ok(summary)
}
