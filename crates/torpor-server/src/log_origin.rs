//! Recognizes a log whose files were copied, as by `cp`, `tar` or a backup tool.
//!
//! Linux lets no program set a creation time, so a copy of the directory has a new one. A block-level
//! snapshot keeps it, and so does a copy into the existing directory.

use std::time::SystemTime;

use anyhow::Result;

use crate::data_directory::DataDirectory;

const ORIGIN_FILE: &str = "log/ORIGIN";

impl DataDirectory {
    /// Returns whether the log has been copied since [`Self::record_log_origin`].
    pub fn is_log_copied(&self) -> Result<bool> {
        let times = self.read_file::<SystemTime>(ORIGIN_FILE)?.zip(self.find_log_creation_time());
        Ok(times.is_some_and(|(recorded, current)| recorded != current))
    }

    /// Only a node that its witnesses have confirmed may call this.
    pub fn record_log_origin(&self) -> Result<()> {
        match self.find_log_creation_time() {
            Some(time) if self.read_file(ORIGIN_FILE)? != Some(time) => {
                self.write_file(ORIGIN_FILE, &time)
            }
            _ => Ok(()),
        }
    }

    /// Returns `None` on a file system without creation times.
    fn find_log_creation_time(&self) -> Option<SystemTime> {
        self.get_log_path().metadata().and_then(|metadata| metadata.created()).ok()
    }
}
