//! Recognizes a log whose files were copied, as by `cp`, `tar` or a backup tool.
//!
//! Linux lets no program set a creation time, so a copy of a file has a new one. A block-level snapshot
//! keeps it, and so does a copy over the existing file. The directory's own time would miss a copy into
//! a mount point.

use std::time::SystemTime;

use anyhow::Result;

use crate::data_directory::DataDirectory;

const ORIGIN_FILE: &str = "log/ORIGIN";
/// Is never rewritten. `ORIGIN_FILE` holds its creation time.
const MARKER_FILE: &str = "log/ORIGIN-MARKER";

impl DataDirectory {
    /// Returns whether the log has been copied since [`Self::record_log_origin`].
    pub fn is_log_copied(&self) -> Result<bool> {
        let times = self.read_file::<SystemTime>(ORIGIN_FILE)?.zip(self.find_log_creation_time());
        Ok(times.is_some_and(|(recorded, current)| recorded != current))
    }

    /// Only a node that its witnesses have confirmed may call this.
    pub fn record_log_origin(&self) -> Result<()> {
        if !self.get_path().join(MARKER_FILE).exists() {
            self.write_file(MARKER_FILE, &())?;
        }
        match self.find_log_creation_time() {
            Some(time) if self.read_file(ORIGIN_FILE)? != Some(time) => {
                self.write_file(ORIGIN_FILE, &time)
            }
            _ => Ok(()),
        }
    }

    /// Returns `None` on a file system without creation times.
    fn find_log_creation_time(&self) -> Option<SystemTime> {
        self.get_path().join(MARKER_FILE).metadata().and_then(|metadata| metadata.created()).ok()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::time::Duration;

    use torpor_proto::placement::NodeRole;

    use super::*;

    #[test]
    fn copy_into_the_existing_log_directory_is_recognized() {
        let root = tempfile::tempdir().unwrap();
        let (directory, _) = DataDirectory::create(root.path(), NodeRole::Store, "a").unwrap();
        fs::create_dir(directory.get_log_path()).unwrap();
        directory.record_log_origin().unwrap();
        assert!(!directory.is_log_copied().unwrap());

        // Creation times advance with the kernel's tick.
        std::thread::sleep(Duration::from_millis(50));
        for path in [ORIGIN_FILE, MARKER_FILE].map(|name| root.path().join(name)) {
            fs::copy(&path, root.path().join("copy")).unwrap();
            fs::rename(root.path().join("copy"), path).unwrap();
        }
        let has_creation_times = root.path().metadata().unwrap().created().is_ok();
        assert_eq!(directory.is_log_copied().unwrap(), has_creation_times);
        directory.record_log_origin().unwrap();
        assert!(!directory.is_log_copied().unwrap());
    }
}
