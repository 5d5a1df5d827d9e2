//! `torpor export`.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use torpor_api::read::build_scan_range;
use torpor_bulk::{ExportOptions, ExportSummary, Format, Progress, export_rows};
use torpor_client::BulkCommand;
use torpor_client::{Client, Error, Key, Timestamp};

use crate::bulk::{FormatName, format_amount, show_progress};
use crate::client_args::ClientArgs;
use crate::output::{OutputClosed, print_json, print_line, print_notice};
use crate::parse::{create_bytes_parser, create_path_parser, parse_timestamp};

/// The kernel's own limit for one path.
const MAX_LINK_COUNT: usize = 40;

#[derive(clap::Args)]
pub struct Args {
    /// The file, which is replaced only by a complete export [default: standard output]
    #[arg(long, short, value_parser = create_path_parser(), value_name = "FILE")]
    output: Option<PathBuf>,
    /// [default: by the extension of --output, or else jsonl]
    #[arg(long, value_enum, ignore_case = true)]
    format: Option<FormatName>,
    /// Only keys that begin with this
    #[arg(long, value_parser = create_bytes_parser())]
    prefix: Option<Key>,
    /// The lower bound, inclusive
    #[arg(long, value_parser = create_bytes_parser(), value_name = "KEY")]
    start: Option<Key>,
    /// The upper bound, exclusive
    #[arg(long, value_parser = create_bytes_parser(), value_name = "KEY")]
    end: Option<Key>,
    /// Export the snapshot at this timestamp or RFC 3339 time
    #[arg(long, value_parser = parse_timestamp, value_name = "TS")]
    at: Option<Timestamp>,
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let path = args.output.as_deref().filter(|path| *path != Path::new("-"));
    let format =
        args.format.map(Format::from).or(path.and_then(Format::from_path)).unwrap_or_default();
    let target = path.map(resolve_links).transpose()?;
    let path = target.as_deref().filter(|path| !is_standard_output(path));
    if args.client.json && format == Format::Csv && path.is_none() {
        let message = "--json keeps standard output for JSON, so --format csv needs --output";
        return Err(Error::InvalidArgument(message.into()).into());
    }
    let [prefix, start, end] = [args.prefix, args.start, args.end].map(Option::unwrap_or_default);
    let options =
        ExportOptions { format, range: build_scan_range(&prefix, start, end)?, read_ts: args.at };
    let client =
        args.client.connect_for_command(BulkCommand::Export(options.range.clone())).await?;
    let ExportSummary { read_ts, checkpoint, row_count, byte_count } =
        show_progress(async |progress| match path {
            Some(path) => export_to_file(&client, path, options, progress).await,
            None => export_rows(&client, tokio::io::stdout(), options, progress).await.map_err(
                |error| match error.downcast_ref().map(std::io::Error::kind) {
                    Some(ErrorKind::BrokenPipe) => OutputClosed.into(),
                    _ => error,
                },
            ),
        })
        .await?;
    let amount = format_amount(row_count, byte_count);
    let text = format!("Exported {amount} with checkpoint {checkpoint} at read_ts {read_ts}");
    let json = serde_json::json!({
        "rows": row_count,
        "bytes": byte_count,
        "read_ts": read_ts.to_string(),
        "checkpoint": checkpoint.to_string(),
    });
    match (path, args.client.json) {
        (Some(_), true) => print_json(&json)?,
        (Some(_), false) => print_line(text)?,
        (None, true) => print_notice(json),
        (None, false) => print_notice(text),
    }
    Ok(())
}

/// Follows symbolic links, but not that of a file descriptor, whose file the caller has not named.
fn resolve_links(path: &Path) -> Result<PathBuf> {
    let describe_failure = || format!("cannot write {}", path.display());
    let mut target = std::path::absolute(path).with_context(describe_failure)?;
    for _ in 0..MAX_LINK_COUNT {
        let Some((directory, name)) = target.parent().zip(target.file_name()) else { break };
        let directory = directory.canonicalize().with_context(describe_failure)?;
        target = directory.join(name);
        match target.read_link() {
            Ok(link) if !is_descriptor(&target) => target = directory.join(link),
            _ => return Ok(target),
        }
    }
    bail!("{}: it is a directory, or has too many symbolic links", describe_failure())
}

fn is_descriptor(path: &Path) -> bool {
    path.starts_with("/proc")
}

fn is_standard_output(path: &Path) -> bool {
    let files = rustix::fs::stat(path).ok().zip(rustix::fs::fstat(std::io::stdout()).ok());
    is_descriptor(path)
        && files.is_some_and(|(file, stdout)| {
            (file.st_dev, file.st_ino) == (stdout.st_dev, stdout.st_ino)
        })
}

/// `path` is a result of [`resolve_links`].
async fn export_to_file(
    client: &Client,
    path: &Path,
    options: ExportOptions,
    progress: &Progress,
) -> Result<ExportSummary> {
    let describe_failure = || format!("cannot write {}", path.display());
    let metadata = std::fs::metadata(path).ok();
    // A device, a named pipe or the file behind a descriptor must not be replaced.
    if is_descriptor(path) || metadata.as_ref().is_some_and(|metadata| !metadata.is_file()) {
        let file = tokio::fs::File::options().append(true).open(path).await;
        return export_rows(client, file.with_context(describe_failure)?, options, progress).await;
    }
    let directory = path.parent().with_context(describe_failure)?;
    let temporary_file = tempfile::Builder::new()
        .prefix(".torpor-export-")
        .tempfile_in(directory)
        .with_context(describe_failure)?;
    let (file, temporary_path) = temporary_file.into_parts();
    if let Some(metadata) = metadata {
        file.set_permissions(metadata.permissions()).with_context(describe_failure)?;
    }
    let mut file = tokio::fs::File::from_std(file);
    let summary = export_rows(client, &mut file, options, progress).await?;
    file.sync_all().await.with_context(describe_failure)?;
    temporary_path.persist(path).with_context(describe_failure)?;
    torpor_files::sync_directory(directory).with_context(describe_failure)?;
    Ok(summary)
}
