//! Writes one snapshot as CSV or JSON Lines.

use anyhow::{Context, Result};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use torpor_client::{Checkpoint, Client, HistoryPosition, KeyRange, ScanRow, Timestamp};

use crate::hold::BackgroundHold;
use crate::snapshot::{RowEncoder, SnapshotReader};
use crate::{Format, Progress};

#[derive(Clone, Debug, Default)]
pub struct ExportOptions {
    pub format: Format,
    pub range: KeyRange,
    /// By default a fresh timestamp.
    pub read_ts: Option<Timestamp>,
}

#[derive(Clone, Debug)]
pub struct ExportSummary {
    pub read_ts: Timestamp,
    /// A feed that starts here continues the export.
    pub checkpoint: Checkpoint,
    pub row_count: u64,
    /// The bytes of keys and values.
    pub byte_count: u64,
}

struct TextEncoder {
    format: Format,
    pages: Vec<Vec<u8>>,
}

impl RowEncoder for TextEncoder {
    fn encode_rows(&mut self, rows: &[ScanRow]) -> Result<()> {
        let mut text = Vec::new();
        for ScanRow { row, .. } in rows {
            self.format.append_row(&mut text, &row.key, &row.value, row.expires_at_ms)?;
        }
        text.shrink_to_fit();
        self.pages.push(text);
        Ok(())
    }
}

/// Writes the rows of one snapshot to `output`, ascending by key, and flushes it. The cluster keeps
/// the snapshot's history meanwhile.
pub async fn export_rows(
    client: &Client,
    output: impl AsyncWrite + Unpin,
    options: ExportOptions,
    progress: &Progress,
) -> Result<ExportSummary> {
    let client = &client.with_overload_wait();
    let start_ts = client.get_timestamp().await?;
    let read_ts = options.read_ts.unwrap_or(start_ts);
    let mut hold = BackgroundHold::spawn(client, "export", read_ts, progress);
    hold.wait_for_start().await;
    let result = write_snapshot(client, output, options, read_ts, start_ts, progress).await;
    hold.release_history().await;
    result
}

async fn write_snapshot(
    client: &Client,
    mut output: impl AsyncWrite + Unpin,
    ExportOptions { format, range, .. }: ExportOptions,
    read_ts: Timestamp,
    start_ts: Timestamp,
    progress: &Progress,
) -> Result<ExportSummary> {
    const WRITE_ERROR: &str = "cannot write the export";
    progress.start_stage("Exporting", None);
    let timeline = client.check_history(HistoryPosition::default()).await?;
    let checkpoint =
        Checkpoint { timeline, ..Checkpoint::new(client.get_topology().cluster, read_ts) };
    let create_encoder = || Ok(TextEncoder { format, pages: Vec::new() });
    let mut reader = SnapshotReader::scan(client, range.clone(), read_ts, create_encoder, progress);
    let mut summary = ExportSummary { read_ts, checkpoint, row_count: 0, byte_count: 0 };
    // The first read precedes the header, so a refused timestamp writes nothing.
    let mut next_segment = reader.read_segment().await?;
    output.write_all(format.get_header().as_bytes()).await.context(WRITE_ERROR)?;
    while let Some(segment) = next_segment {
        for page in segment.contents.pages {
            output.write_all(&page).await.context(WRITE_ERROR)?;
        }
        summary.row_count += segment.row_count;
        summary.byte_count += segment.byte_count;
        next_segment = reader.read_segment().await.context("the export is incomplete")?;
    }
    // A rollback during the export would have mixed two histories.
    let position = summary.checkpoint.get_history_position();
    let HistoryPosition { timeline, bound_ts, .. } =
        client.get_router().extend_history(position, client.get_timeout()).await?;
    summary.checkpoint = Checkpoint { timeline, bound_ts, ..summary.checkpoint };
    (client
        .get_admin_client()
        .check_snapshot(range, read_ts, start_ts, client.get_timeout())
        .await)
        .context("the export is not one snapshot; discard it, and export again")?;
    output.flush().await.context(WRITE_ERROR)?;
    Ok(summary)
}
