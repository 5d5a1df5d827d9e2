//! The file `LOG`, which takes RocksDB's warnings and errors.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::SystemTime;

use rocksdb::{InfoLogger, LogLevel};

/// With `target_file_size_is_upper_bound`, RocksDB 11.8 reports each output of a compaction as a warning.
const IGNORED_TEXT: &str = "Estimated tail size";

/// Keeps the previous start's file as `LOG.old`. A line that finds no space is lost.
pub fn create_info_logger(directory: &Path) -> InfoLogger {
    let path = directory.join("LOG");
    let _ = fs::rename(&path, directory.join("LOG.old"));
    let open_file = move || File::options().append(true).create(true).open(&path);
    let _ = open_file();
    InfoLogger::new_callback_logger(LogLevel::Warn, move |level, message| {
        if matches!(level, LogLevel::Warn | LogLevel::Error | LogLevel::Fatal)
            && !message.contains(IGNORED_TEXT)
        {
            let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
            let line = format!("{unix_time:.3} {level:?} {message}\n");
            let _ = open_file().and_then(|mut file| file.write_all(line.as_bytes()));
        }
    })
}
