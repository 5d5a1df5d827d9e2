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
use super::encryption::Encryption;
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
    encryption: Encryption,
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
    pub fn open(location: &Path, key_file: Option<&Path>) -> Result<Self> {
        check_backup_location(location)?;
        let encryption = Encryption::load(key_file)?;
        if let Some(url) = find_url(location) {
            return Ok(Self::Bucket(Bucket::open(url)?.with_encryption(encryption)));
        }
        Ok(Self::Directory(Directory { path: location.into(), encryption, lock: None }.into()))
    }

    /// Refuses a location with other files. Creates a directory if necessary, and locks it.
    pub async fn open_for_writing(location: &Path, key_file: Option<&Path>) -> Result<Self> {
        let storage = Self::open(location, key_file)?;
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
        let encryption = storage.get_encryption().clone();
        Ok(Self::Directory(
            Directory { path: location.into(), encryption, lock: Some(lock) }.into(),
        ))
    }

    pub fn get_encryption(&self) -> &Encryption {
        match self {
            Self::Bucket(bucket) => &bucket.encryption,
            Self::Directory(directory) => &directory.encryption,
        }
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
                        let file = result.context(format!("cannot read {self}/{name}"))?.into();
                        directory.encryption.decrypt_file(&self.to_string(), name, file).map(Some)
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
                let (path, mut file) = (directory.path.join(name), Vec::new());
                let file_bytes = directory.encryption.get_start_bytes(byte_count);
                let read_start =
                    move || File::open(path)?.take(file_bytes).read_to_end(&mut file).map(|_| file);
                let file = spawn_blocking(read_start).await??.into();
                directory.encryption.decrypt_start(&self.to_string(), name, file)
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
                    let file = directory.encryption.encrypt_file(&file_name, contents)?;
                    anyhow::Ok(torpor_files::write_synced(&directory.path.join(file_name), &file)?)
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
                    Some((
                        entry.file_name().to_string_lossy().into(),
                        directory.encryption.get_content_bytes(entry.metadata().ok()?.len()),
                    ))
                });
                Ok(files.collect())
            }
        }
    }

    /// Is [`Self::list_files`] with the files of all levels. An absent `subdirectory` has none.
    pub async fn list_tree(&self, subdirectory: &str) -> Result<BTreeMap<String, u64>> {
        let Self::Directory(directory) = self else { return self.list_files(subdirectory).await };
        let (root, mut files) = (directory.path.join(subdirectory), BTreeMap::new());
        let mut prefixes = Vec::from_iter(root.exists().then(String::new));
        while let Some(prefix) = prefixes.pop() {
            for (name, size) in self.list_files(&format!("./{subdirectory}/{prefix}")).await? {
                let name = format!("{prefix}{name}");
                match root.join(&name).is_dir() {
                    true if IGNORED_FILE_NAMES.contains(&name.as_str()) => {}
                    true => prefixes.push(format!("{name}/")),
                    false => _ = files.insert(name, size),
                }
            }
        }
        Ok(files)
    }

    /// Creates an empty file, whose name is durable at once.
    pub async fn write_durable_file(&self, name: &str) -> Result<()> {
        let Self::Directory(directory) = self else {
            return self.write_file(name, Bytes::new()).await;
        };
        let path = directory.path.join(name);
        let write = move || {
            let parent = path.parent().expect("the name has a component");
            torpor_files::create_directory(parent)?;
            torpor_files::write_synced(&path, &[])?;
            torpor_files::sync_directory(parent)
        };
        spawn_blocking(write).await?.with_context(|| format!("cannot write {self}/{name}"))
    }

    /// Ignores a file that does not exist.
    pub async fn delete_files(&self, names: Vec<String>) -> Result<()> {
        let directory = match self {
            Self::Bucket(bucket) => return bucket.delete_objects(names).await,
            Self::Directory(directory) => directory.clone(),
        };
        let delete = move || {
            names.iter().try_for_each(|name| {
                match std::fs::remove_file(directory.path.join(name)) {
                    Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
                    result => result.with_context(|| format!("cannot delete {name}")),
                }
            })
        };
        spawn_blocking(delete).await?.with_context(|| format!("cannot prune {self}"))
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
