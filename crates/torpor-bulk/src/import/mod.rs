//! Loads CSV or JSON Lines as ordinary transactions.

mod pauses;
pub(crate) mod run;
mod window_stack;

use std::io::Read;
use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::sync::mpsc;
use torpor_client::{Client, Mutation};

use self::run::ImportRun;
use self::window_stack::WindowStack;
use crate::format::RowReader;
use crate::loader::Loader;
use crate::writer::{Committer, Run, Window, Writer};
use crate::{InputOptions, Progress};

/// The origin of imported rows in the change feed.
pub const IMPORT_ORIGIN: &str = "import";

#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    pub input: InputOptions,
    /// Leaves a key unchanged if it has a value that this call did not write. The whole input is read
    /// first, into a temporary file if it is large.
    pub is_if_absent: bool,
}

/// One complete table, with its own format and header.
pub struct Input<R> {
    /// Precedes this input's errors and notices.
    pub name: Option<String>,
    pub reader: R,
    pub options: InputOptions,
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
    let input = Input { name: None, reader: input, options: options.input };
    import_inputs(client, [Ok(input)], options.is_if_absent, progress).await
}

/// Is [`import_rows`] for the rows of all `inputs`, in order. It takes one input at a time, so the
/// iterator can open any number of files.
pub async fn import_inputs(
    client: &Client,
    inputs: impl IntoIterator<Item = Result<Input<impl Read>>> + Send + 'static,
    is_if_absent: bool,
    progress: &Progress,
) -> Result<ImportSummary> {
    const INTERRUPTION: &str = "the import stopped after some of its rows; it can be run again";
    let client = &client.with_overload_wait();
    progress.start_stage("Importing", None);
    let run = Arc::new(ImportRun::start(client, is_if_absent, progress).await?);
    let committer = Committer::new(client, Run::Import(run.clone()));
    let (sender, mut windows) = mpsc::channel(1);
    let parser = tokio::task::spawn_blocking(move || send_windows(inputs, is_if_absent, &sender));
    let mut loader = Loader::new(client, || Writer::new(&committer, progress));
    let write_windows = async move {
        while let Some(mutations) = windows.recv().await {
            loader.write_window(mutations).await?;
        }
        loader.finish().await
    };
    let result = write_windows.await;
    run.release_history().await;
    let written_count = result.context(INTERRUPTION)?;
    match parser.await?.context(INTERRUPTION)? {
        Ok(summary) => Ok(ImportSummary { written_count, ..summary }),
        Err(error) if written_count == 0 => Err(error.context("no row was written")),
        Err(error) => Err(error.context("only the rows before this error were imported")),
    }
}

/// The inner error is that of a malformed row. The rows before it have been sent.
///
/// With `is_if_absent`, only the last row of a repeated key is sent. So a run after an interruption skips no key
/// that has an earlier value, and none follows the expiry or the deletion of the last one.
fn send_windows(
    inputs: impl IntoIterator<Item = Result<Input<impl Read>>>,
    is_if_absent: bool,
    sender: &mpsc::Sender<Vec<Mutation>>,
) -> Result<Result<ImportSummary>> {
    let (mut window, mut stack) = (Window::default(), WindowStack::default());
    let mut has_lost_window = false;
    let result = read_rows(inputs, |mutation| {
        window.push(mutation);
        let result = match (window.is_full(), is_if_absent) {
            (false, _) => Ok(()),
            (true, true) => stack.push_window(&window.take_sorted()),
            (true, false) => sender.blocking_send(window.take_sorted()).map_err(Into::into),
        };
        result.inspect_err(|_| has_lost_window = true)
    });
    if has_lost_window {
        return result.map(Ok);
    }
    if stack.is_empty() {
        sender.blocking_send(window.take_sorted())?;
    } else {
        stack.push_window(&window.take_sorted())?;
        stack.pop_windows(|mutations| Ok(sender.blocking_send(mutations)?))?;
    }
    Ok(result)
}

/// Parses every row of `input` as [`import_rows`] does, without a cluster. It blocks.
pub fn check_rows(input: impl Read, options: &InputOptions) -> Result<ImportSummary> {
    check_inputs([Ok(Input { name: None, reader: input, options: options.clone() })])
}

/// Is [`check_rows`] for several inputs.
pub fn check_inputs(
    inputs: impl IntoIterator<Item = Result<Input<impl Read>>>,
) -> Result<ImportSummary> {
    read_rows(inputs, |_| Ok(()))
}

fn read_rows(
    inputs: impl IntoIterator<Item = Result<Input<impl Read>>>,
    mut handle_row: impl FnMut(Mutation) -> Result<()>,
) -> Result<ImportSummary> {
    let mut summary = ImportSummary::default();
    for input in inputs {
        let (Input { name, reader, options }, mut notices) = (input?, Vec::new());
        let result = RowReader::open(reader, &options, &mut notices).and_then(|mut reader| {
            while let Some(mutation) = reader.read_row()? {
                summary.row_count += 1;
                summary.byte_count += mutation.count_bytes() as u64;
                handle_row(mutation)?;
            }
            Ok(())
        });
        match name {
            Some(name) => {
                notices.iter_mut().for_each(|notice| *notice = format!("{name}: {notice}"));
                result.context(name)?
            }
            None => result?,
        }
        summary.notices.append(&mut notices);
    }
    Ok(summary)
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use super::*;

    /// Whichever window an interruption follows, the key then has no value or its last one.
    #[test]
    fn if_absent_sends_only_the_last_value_of_a_repeated_key() {
        let filler = "v".repeat(1 << 20);
        let inputs = (0..70).map(|index| {
            let reader = Cursor::new(format!(
                "key,value\na,{index}\naa,{index}\nb/{},{filler}\n",
                index % 40
            ));
            Ok(Input { name: None, reader, options: InputOptions::default() })
        });
        let (sender, mut receiver) = mpsc::channel(8);
        send_windows(inputs, true, &sender).unwrap().unwrap();
        let windows = Vec::from_iter(std::iter::from_fn(|| receiver.try_recv().ok()));
        assert_eq!(windows[0][0], Mutation::Put { key: "a".into(), value: "69".into() });
        assert_eq!(windows[0][1], Mutation::Put { key: "aa".into(), value: "69".into() });
        let rows = windows.concat();
        let key_count = std::collections::BTreeSet::from_iter(rows.iter().map(Mutation::key)).len();
        assert_eq!((windows.len(), rows.len(), key_count), (3, 42, 42));
    }
}
