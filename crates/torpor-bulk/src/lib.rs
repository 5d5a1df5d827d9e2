//! Import, export, backup and restore, built from the client's scans, commits and feed.
//!
//! ```no_run
//! use torpor_bulk::{BackupOptions, ImportOptions, Progress};
//!
//! # async fn run(client: torpor_client::Client) -> anyhow::Result<()> {
//! let progress = Progress::default();
//! let file = std::fs::File::open("shipments.csv")?;
//! torpor_bulk::import_rows(&client, file, ImportOptions::default(), &progress).await?;
//! torpor_bulk::create_backup(&client, "backup".as_ref(), BackupOptions::default(), &progress).await?;
//! # Ok(())
//! # }
//! ```
//!
//! Every operation streams in bounded memory, and the client's timeout applies to each of its
//! requests. Overload slows an operation down, and never fails it.
//! An error that has a stable code downcasts to [`torpor_client::Error`].

mod backup;
mod change_sorter;
mod export;
mod format;
mod hold;
mod import;
mod loader;
mod pacer;
mod progress;
mod snapshot;
mod writer;

pub use backup::{
    BackupAgent, BackupGap, BackupKind, BackupOptions, BackupSummary, FeedOutcome, IngestionPlan,
    PrefixOptions, PruneOptions, PruneSummary, RestoreOptions, RestoreSummary, SnapshotSummary,
    check_backup_location, create_backup, load_replicas, prune_backup, restore_backup,
    start_continuous_backup, stop_continuous_backup, verify_backup,
};
pub use export::{ExportOptions, ExportSummary, export_rows};
pub use format::{CsvOptions, FieldOptions, Format, InputOptions};
pub use import::{
    IMPORT_ORIGIN, ImportOptions, ImportSummary, Input, check_inputs, check_rows, import_inputs,
    import_rows,
};
pub use progress::{Progress, ProgressState};

fn invalid_argument(message: impl Into<String>) -> anyhow::Error {
    torpor_client::Error::InvalidArgument(message.into()).into()
}
