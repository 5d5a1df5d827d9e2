//! The steps of a backup whose last layer is a change log.
//!
//! Each of them ends with a conditional save of the manifest, which orders concurrent commands: a timestamp is
//! reported only while the log runs, and a stop includes every timestamp that has been reported.

use std::time::Duration;

use anyhow::{Context, Result};
use torpor_client::Timestamp;

use super::holds::BackupHolds;
use super::{Backup, BackupKind, BackupSummary, explain_error, require_bucket};
use crate::backup::catalog::Catalog;
use crate::backup::is_transient;
use crate::backup::log::{ChangeLog, DEFAULT_MAX_HOLD, LogControl};
use crate::backup::manifest::{Cursor, ManifestFile, ManifestReplaced};
use crate::{Progress, invalid_argument};

impl Backup {
    /// Waits until the running `log` has passed the present, and returns its end.
    pub(super) async fn continue_log(
        &mut self,
        log: ChangeLog,
        max_hold: Option<Duration>,
    ) -> Result<Timestamp> {
        let control = self.create_log_control(log)?;
        let result = control.continue_log(max_hold).await.map_err(explain_error);
        let checked_log = self.manifest.get_last_layer().log;
        loop {
            self.reload_manifest().await?;
            let layer = self.manifest.get_last_layer_mut();
            if layer.get_running_log().is_none_or(|it| it.start_ts != log.start_ts) {
                // This run may have created the feed again.
                control.feeds.drop_feeds().await?;
                let error =
                    invalid_argument("the change log has been stopped; run the backup again");
                return Err(error.context(ManifestReplaced));
            }
            let Ok(end_ts) = result else { return result };
            (layer.log, layer.cursor) = (checked_log, Some(Cursor::Timestamp(end_ts)));
            match self.file.save(&self.manifest).await {
                Err(error) if error.is::<ManifestReplaced>() => {}
                result => return result.map(|()| end_ts),
            }
        }
    }

    /// Completes the last layer at the present, or where its log ends if that cannot advance.
    pub(super) async fn stop_log(
        &mut self,
        keep_history: Option<Duration>,
    ) -> Result<BackupSummary> {
        let Some(log) = self.manifest.layers.last().and_then(|layer| layer.log) else {
            self.drop_feeds_of_ended_logs().await?;
            return Err(invalid_argument(format!("{} has no running change log", self.storage)));
        };
        let control = self.create_log_control(log)?;
        let feed = control.feeds.find_feed().await?;
        let now_ts = self.client.get_timestamp().await?;
        let was_running = feed.is_some() || self.manifest.get_last_layer().cursor.is_some();
        let is_this_log = |it: ChangeLog| it.start_ts == log.start_ts;
        while self.manifest.get_last_layer().get_running_log().is_some_and(is_this_log) {
            let end = control.wait_for_end(if feed.is_some() { now_ts } else { Timestamp::ZERO });
            let layer = self.manifest.get_last_layer_mut();
            layer.set_position(end.await?);
            layer.cursor = None;
            match self.file.save(&self.manifest).await {
                Err(error) if error.is::<ManifestReplaced>() => self.reload_manifest().await?,
                result => result?,
            }
        }
        let mut layers = self.manifest.layers.iter();
        let layer = layers.rfind(|layer| layer.log.is_some_and(is_this_log));
        let end = layer.context("the manifest has been replaced")?.get_position();
        let is_stalled = was_running && end.timestamp <= now_ts;
        // The feed holds the only copy of the changes that the log has not written.
        let mut lease = keep_history;
        if lease.is_none() && is_stalled && control.can_continue(end).await? {
            lease = feed.and_then(|feed| feed.definition.max_hold).or(Some(DEFAULT_MAX_HOLD));
        }
        let holds = BackupHolds::new(&self.client, &self.storage, &self.manifest)?;
        let hold_result = holds.set_later_hold(lease, end.timestamp).await;
        if !hold_result.as_ref().is_err_and(|it| it.downcast_ref().is_some_and(is_transient)) {
            self.drop_feeds_of_ended_logs().await?;
        }
        hold_result?;
        self.check_files(&Progress::default()).await.context("the change log has stopped")?;
        let omitted_feeds = self.list_omitted_feeds(&Catalog::read(&self.client).await?);
        Ok(BackupSummary {
            is_stalled,
            omitted_feeds,
            ..BackupSummary::new(BackupKind::Log, end.timestamp, &[])
        })
    }

    /// A stop that was interrupted after its save has left its feed.
    pub(super) async fn drop_feeds_of_ended_logs(&self) -> Result<()> {
        let layers = self.manifest.layers.iter().filter(|layer| layer.cursor.is_none());
        let logs = Vec::from_iter(layers.filter_map(|layer| layer.log));
        for log in logs.into_iter().filter(|_| self.storage.get_bucket().is_some()) {
            self.create_log_control(log)?.feeds.drop_feeds().await?;
        }
        Ok(())
    }

    fn create_log_control(&self, log: ChangeLog) -> Result<LogControl> {
        Ok(LogControl::new(&self.client, require_bucket(&self.storage)?, log))
    }

    pub(super) async fn reload_manifest(&mut self) -> Result<()> {
        let (file, manifest) = ManifestFile::load(&self.storage).await?;
        let manifest = manifest.filter(|it| it.id == self.manifest.id);
        (self.file, self.manifest) = (file, manifest.context(ManifestReplaced)?);
        Ok(())
    }
}
