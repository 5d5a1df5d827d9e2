//! The files of one backup: in a directory of the command, or in a bucket that the stores reach too.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::{File, TryLockError};
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use tokio::task::spawn_blocking;

use super::bucket::{Bucket, URL_SCHEME};
use super::manifest::MANIFEST_NAME;
use crate::invalid_argument;

const LOCK_FILE_NAME: &str = "lock";
/// A backup with only these counts as empty.
const IGNORED_FILE_NAMES: [&str; 4] = [LOCK_FILE_NAME, "manifest.json.tmp", "lost+found", ""];

#[derive(Clone)]
pub(super) enum Storage {
    Directory(Arc<Directory>),
    Bucket(Bucket),
}

pub(super) struct Directory {
    pub path: PathBuf,
    /// Each blocking task shares it, since such a task outlives a dropped operation.
    lock: Option<File>,
}

/// Unlocks explicitly, because a child that another thread forks shares the file until its exec.
impl Drop for Directory {
    fn drop(&mut self) {
        _ = self.lock.as_ref().map(File::unlock);
    }
}

/// Refuses a location that is neither a local path nor a URL of a bucket.
pub fn check_backup_location(location: &Path) -> Result<()> {
    if find_url(location).is_some() {
        return Ok(());
    }
    torpor_files::check_local_path(location).map_err(|error| {
        invalid_argument(format!("{error}, or a URL that begins with {URL_SCHEME}"))
    })
}

fn find_url(location: &Path) -> Option<&str> {
    location.to_str().filter(|text| text.starts_with(URL_SCHEME))
}

impl Storage {
    /// `location` is a directory, or `s3://BUCKET/PATH`.
    pub fn open(location: &Path) -> Result<Self> {
        check_backup_location(location)?;
        if let Some(url) = find_url(location) {
            return Bucket::open(url).map(Self::Bucket);
        }
        Ok(Self::Directory(Directory { path: location.into(), lock: None }.into()))
    }

    /// Refuses a location with other files. Creates a directory if necessary, and locks it.
    pub async fn open_for_writing(location: &Path) -> Result<Self> {
        let storage = Self::open(location)?;
        let names = match &storage {
            Self::Bucket(bucket) => bucket.list_objects("", IGNORED_FILE_NAMES.len() + 1).await?,
            Self::Directory(_) => {
                torpor_files::create_directory(location)
                    .with_context(|| format!("cannot create {storage}"))?;
                storage.list_files("").await?
            }
        };
        // A concurrent backup writes its manifest before any chunk, so the listing comes first.
        if let Some(name) = names.keys().find(|name| !IGNORED_FILE_NAMES.contains(&name.as_str()))
            && storage.read_file(MANIFEST_NAME).await?.is_none()
        {
            return Err(invalid_argument(format!(
                "{storage} holds {name:?} and no backup manifest; use a new or empty directory"
            )));
        }
        if let Self::Bucket(_) = storage {
            return Ok(storage);
        }
        let lock = torpor_files::restrict_directory(location)
            .and_then(|()| torpor_files::create_file(&location.join(LOCK_FILE_NAME)))
            .with_context(|| format!("cannot write to {storage}"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                return Err(invalid_argument(format!("another backup is writing to {storage}")));
            }
            result => result.with_context(|| format!("cannot lock {storage}"))?,
        }
        Ok(Self::Directory(Directory { path: location.into(), lock: Some(lock) }.into()))
    }

    pub fn get_bucket(&self) -> Option<&Bucket> {
        match self {
            Self::Bucket(bucket) => Some(bucket),
            Self::Directory(_) => None,
        }
    }

    /// Returns `None` if the file does not exist.
    pub async fn read_file(&self, name: &str) -> Result<Option<Bytes>> {
        match self {
            Self::Bucket(bucket) => Ok(bucket.read_object(name).await?.map(|object| object.0)),
            Self::Directory(directory) => {
                let path = directory.path.join(name);
                match spawn_blocking(|| std::fs::read(path)).await? {
                    Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
                    result => {
                        Ok(Some(result.context(format!("cannot read {self}/{name}"))?.into()))
                    }
                }
            }
        }
    }

    /// Returns up to `byte_count` bytes from the start of the file.
    pub async fn read_file_start(&self, name: &str, byte_count: u64) -> Result<Bytes> {
        match self {
            Self::Bucket(bucket) => bucket.read_object_start(name, byte_count).await,
            Self::Directory(directory) => {
                let (path, mut contents) = (directory.path.join(name), Vec::new());
                let read_start = move || {
                    File::open(path)?.take(byte_count).read_to_end(&mut contents)?;
                    Ok(contents.into())
                };
                spawn_blocking(read_start).await?
            }
        }
    }

    /// In a directory, only the next save of the manifest makes the file's name durable.
    pub async fn write_file(&self, name: &str, contents: Bytes) -> Result<()> {
        match self {
            Self::Bucket(bucket) => bucket.write_object(name, contents).await,
            Self::Directory(directory) => {
                let (directory, file_name) = (directory.clone(), name.to_owned());
                spawn_blocking(move || {
                    torpor_files::write_synced(&directory.path.join(file_name), &contents)
                })
                .await?
                .with_context(|| format!("cannot write {self}/{name}"))
            }
        }
    }

    /// Returns the size of each file in `subdirectory`, by name.
    pub async fn list_files(&self, subdirectory: &str) -> Result<BTreeMap<String, u64>> {
        match self {
            Self::Bucket(bucket) => bucket.list_objects(subdirectory, usize::MAX).await,
            Self::Directory(directory) => {
                let entries = std::fs::read_dir(directory.path.join(subdirectory))
                    .with_context(|| format!("cannot list {self}/{subdirectory}"))?;
                let files = entries.filter_map(Result::ok).filter_map(|entry| {
                    Some((entry.file_name().to_string_lossy().into(), entry.metadata().ok()?.len()))
                });
                Ok(files.collect())
            }
        }
    }

    /// Returns the context of an error in the contents of a file.
    pub fn describe_damage(&self, name: &str) -> String {
        format!("the backup is damaged: {self}/{name}")
    }
}

impl fmt::Display for Storage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(directory) => directory.path.display().fmt(formatter),
            Self::Bucket(bucket) => bucket.get_url().fmt(formatter),
        }
    }
}
