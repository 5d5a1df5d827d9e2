//! A node's data directory: its lock, its identity and the last known topology.
//!
//! | Entry | Content |
//! | --- | --- |
//! | `identity` | Role, zone, cluster, node ID and cluster version |
//! | `topology` | The addresses of the other nodes |
//! | `revocations` | The [revocation lists](crate::revocation_file) in effect |
//! | `log/` | The write-ahead log |
//! | `engine/` | A store's RocksDB |
//! | `engine/PROBE` | Is synced at intervals if `engine/` has its own file system, to detect a stall |
//! | `TORPOR-RESERVE` | Space that a store releases on a full disk. `log/` or `engine/` on another file system has its own |
//! | `log/SEAL`, `engine/SEAL` | The proof that the two [belong together](crate::storage_generation) |
//! | `losses`, `placement-excerpt`, `timelines`, `timestamp` | What a store keeps for a recovery of the placement service |
//! | `log-of-*/` | The log of a member that a recovery is creating, until it becomes `log/` |
//! | `set-aside-*/` | The files of an earlier identity. Nothing deletes them. Those of a [separate volume](crate::volume) stay on it |
//! | `REMOVED` | Why the node, which has been removed from its cluster, refuses to start |
//!
//! The first three hold a line with the format version and a CRC-32, then JSON.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use torpor_files::{replace_file, retry_until_space};
use torpor_log::{FileDisk, Log, Stream};
use torpor_proto::placement::{NodeInfo, NodeRole, Topology};
use torpor_proto::version::{ClusterVersion, VersionRange};
use torpor_proto::{ClusterId, NodeId};

use crate::bootstrap::FoundingPlan;
use crate::bootstrap::disaster::{Fence, Successor};
use crate::{clock, volume};

/// Covers the whole directory, including the records of its log and its engine. Version 2 adds generations,
/// and the content hashes of transactions, version 3 the witness's lineages, and version 4 registrations
/// and witness sets. Each is a subset of the next. From version 4 on, [`Identity::version`] guards the formats.
const FORMAT_VERSION: u32 = 4;
const IDENTITY_FILE: &str = "identity";
const TOPOLOGY_FILE: &str = "topology";
const REMOVAL_FILE: &str = "REMOVED";
const LOG_DIRECTORY: &str = "log";
const ENGINE_DIRECTORY: &str = "engine";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub cluster: ClusterId,
    pub node: NodeId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub role: NodeRole,
    pub zone: String,
    /// Random. It names this directory until the node has an ID, so an empty disk is a new node.
    pub token: u64,
    /// The peer address for which `token` was drawn.
    pub token_address: Option<String>,
    /// `None` until the node has joined a cluster. It never changes afterwards.
    pub membership: Option<Membership>,
    /// A placement member's copy of the plan that created its group.
    pub plan: Option<FoundingPlan>,
    /// The first three placement members, for a member that has replaced another.
    pub founders: Option<[NodeInfo; 3]>,
    /// The log exists, and a store's initial regions are durable in its engine.
    pub is_bootstrapped: bool,
    /// The node whose files this directory held before they were set aside.
    pub predecessor: Option<Membership>,
    /// Set once the disk is known to be old: the next start moves the files to this subdirectory.
    pub set_aside_name: Option<String>,
    /// The member that this directory becomes once its files are set aside.
    pub successor: Option<Successor>,
    /// Set in a store that has been through a recovery of the placement service.
    pub fence: Option<Fence>,
    /// An operator has attested this member's disk at one of its starts.
    #[serde(default)]
    pub is_attested: bool,
    /// Has no meaning without a `membership`.
    #[serde(default)]
    pub version: ClusterVersion,
}

impl Identity {
    fn new(role: NodeRole, zone: &str, predecessor: Option<Membership>) -> Self {
        Self {
            role,
            zone: zone.to_owned(),
            token: rand::random(),
            token_address: None,
            membership: None,
            plan: None,
            founders: None,
            is_bootstrapped: false,
            predecessor,
            set_aside_name: None,
            successor: None,
            fence: None,
            is_attested: false,
            version: ClusterVersion::default().migrate(),
        }
    }
}

pub fn name_set_aside_directory(node: NodeId) -> String {
    format!("{}node-{node}-{}", volume::SET_ASIDE_PREFIX, clock::get_unix_ms())
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct NodeRemoved(String);

pub struct DataDirectory {
    path: PathBuf,
    /// Holds the lock, and syncs renames.
    handle: File,
}

impl DataDirectory {
    /// Locks the directory and checks its identity. Returns `None` if it has none. Changes nothing.
    pub fn open(path: &Path, role: NodeRole, zone: &str) -> Result<Option<(Self, Identity)>> {
        if !path.exists() {
            return Ok(None);
        }
        let directory = Self::lock(path)?;
        let Some(mut identity) = directory.read_file::<Identity>(IDENTITY_FILE)? else {
            directory.check_is_blank()?;
            return Ok(None);
        };
        identity.version = identity.version.migrate();
        let path = path.display();
        ensure!(
            identity.role == role,
            "data directory {path} belongs to a {0} node; start it with `torpor {0}`, or give \
             --data-dir another directory",
            identity.role
        );
        ensure!(
            identity.zone == zone,
            "data directory {path} belongs to zone {0}, not to {zone}; pass --zone {0}",
            identity.zone
        );
        if let Ok(reason) = fs::read_to_string(directory.path.join(REMOVAL_FILE)) {
            bail!(NodeRemoved(reason.trim_end().into()));
        }
        if identity.membership.is_some()
            && let Err(reason) = VersionRange::SUPPORTED.check_cluster(identity.version)
        {
            bail!("cannot open data directory {path}: {reason}; nothing has been changed");
        }
        if identity.is_bootstrapped && identity.set_aside_name.is_none() {
            check_exists(&directory.get_log_path())?;
            if role == NodeRole::Store {
                check_exists(&directory.get_engine_path())?;
            }
        }
        if identity.set_aside_name.is_none() {
            directory.check_generations(&identity)?;
            if identity.is_bootstrapped {
                // A mount point without its volume exists too.
                check_exists(&directory.get_log_path().join(torpor_log::MANIFEST_FILE_NAME))?;
            }
        }
        Ok(Some((directory, identity)))
    }

    pub fn has_identity(path: &Path) -> bool {
        path.join(IDENTITY_FILE).exists()
    }

    /// Creates and locks the directory of a node that has not joined a cluster.
    pub fn create(path: &Path, role: NodeRole, zone: &str) -> Result<(Self, Identity)> {
        torpor_files::create_directory(path)
            .with_context(|| format!("cannot create data directory {}", path.display()))?;
        let directory = Self::lock(path)?;
        directory.check_is_blank()?;
        let identity = Identity::new(role, zone, None);
        directory.write_identity(&identity)?;
        Ok((directory, identity))
    }

    /// Moves the files of an `identity` whose disk is old to a subdirectory, and returns a new
    /// identity. The identity file changes last, so the next start completes an interrupted call.
    pub fn set_old_files_aside(&self, identity: Identity) -> Result<Identity> {
        let Some(name) = &identity.set_aside_name else { return Ok(identity) };
        let destination = self.path.join(name);
        // The new node makes its own reserves, and the move may need their space.
        for directory in [&self.path, &self.get_log_path(), &self.get_engine_path()] {
            let _ = fs::remove_file(directory.join(torpor_files::RESERVE_FILE));
        }
        let move_files = || {
            fs::create_dir_all(&destination)?;
            for directory_name in [LOG_DIRECTORY, ENGINE_DIRECTORY] {
                volume::set_directory_aside(&self.path, directory_name, name)?;
            }
            fs::copy(self.path.join(IDENTITY_FILE), destination.join(IDENTITY_FILE))?;
            File::open(destination.join(IDENTITY_FILE))?.sync_all()?;
            File::open(&destination)?.sync_all()?;
            self.handle.sync_all()
        };
        retry_until_space(&self.path, move_files)
            .with_context(|| format!("cannot move files to {}", destination.display()))?;
        tracing::warn!("the old files are in {}; delete them to free space", destination.display());
        let mut new = Identity::new(identity.role, &identity.zone, identity.membership);
        if let Some(Successor { token, membership, founders, topology, version }) =
            identity.successor
        {
            new.version = version.migrate();
            self.write_topology(&topology)?;
            (new.token, new.membership, new.founders) = (token, Some(membership), Some(founders));
        }
        self.write_identity(&new)?;
        Ok(new)
    }

    /// Returns whether the identity file lets a release start that this one cannot serve with.
    pub fn has_earlier_format(&self) -> Result<bool> {
        let path = self.path.join(IDENTITY_FILE);
        let text =
            fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let needs_migration = |it: Identity| it.version != it.version.migrate();
        Ok(!text.starts_with(&format!("torpor {FORMAT_VERSION} "))
            || self.read_file(IDENTITY_FILE)?.is_some_and(needs_migration))
    }

    /// Draws another token for a directory that has not joined, and that starts at a new address. It
    /// can be one of many copies of a machine image, which must not join as the same node. At an
    /// unchanged address the token stays, so that an interrupted join gets the same ID.
    pub fn bind_token(&self, mut identity: Identity, peer_address: &str) -> Result<Identity> {
        if identity.membership.is_none() && identity.token_address.as_deref() != Some(peer_address)
        {
            (identity.token, identity.token_address) = (rand::random(), Some(peer_address.into()));
            self.write_identity(&identity)?;
        }
        Ok(identity)
    }

    /// Durably writes the log that `node` starts from, if this directory becomes that member.
    pub fn write_successor_log(&self, node: NodeId, records: &[Vec<u8>]) -> Result<()> {
        let path = self.get_successor_log_path(node);
        if path.exists() {
            fs::remove_dir_all(&path)
                .with_context(|| format!("cannot delete {}", path.display()))?;
        }
        let mut log = Log::open(FileDisk::open(&path)?, |_, _| Ok(()))?;
        for record in records {
            log.append(Stream::Data, record);
            log.sync()?;
        }
        Ok(())
    }

    /// Carries out what a recovery of the placement service has left to the next start.
    pub fn complete_recovery(&self, identity: &Identity) -> Result<()> {
        let log_path = identity.membership.map(|it| self.get_successor_log_path(it.node));
        if let Some(path) = log_path.filter(|path| path.exists()) {
            volume::install_directory(&path, &self.get_log_path())
                .and_then(|()| self.handle.sync_all())
                .with_context(|| format!("cannot move {}", path.display()))?;
        }
        if let (Some(fence), Some(known)) = (&identity.fence, self.read_topology()?)
            && known.get_generation() < fence.topology.get_generation()
        {
            self.write_topology(&fence.topology)?;
        }
        Ok(())
    }

    fn get_successor_log_path(&self, node: NodeId) -> PathBuf {
        self.path.join(format!("log-of-{node}"))
    }

    /// Makes later starts fail at once with `reason`. Without the file they learn it again.
    pub fn record_removal(&self, reason: &str) {
        let _ = fs::write(self.path.join(REMOVAL_FILE), format!("{reason}\n"));
    }

    fn lock(path: &Path) -> Result<Self> {
        let name = path.display();
        ensure!(path.is_dir(), "data directory {name} is not a directory");
        let handle = torpor_files::restrict_directory(path)
            .and_then(|()| File::open(path))
            .with_context(|| format!("cannot open {name}"))?;
        match handle.try_lock() {
            Ok(()) => Ok(Self { path: path.to_owned(), handle }),
            Err(TryLockError::WouldBlock) => bail!(
                "data directory {name} is locked by another process; stop that process, or give \
                 --data-dir another directory"
            ),
            Err(TryLockError::Error(error)) => Err(error).context(format!("cannot lock {name}")),
        }
    }

    /// Refuses a node's data without its identity: a new node must not adopt it.
    fn check_is_blank(&self) -> Result<()> {
        for path in [self.path.join(IDENTITY_FILE), self.get_log_path(), self.get_engine_path()] {
            ensure!(
                volume::is_unused(&path),
                "a new node cannot start in data directory {}, which already holds {}; give \
                 --data-dir an empty directory",
                self.path.display(),
                path.display()
            );
        }
        Ok(())
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_log_path(&self) -> PathBuf {
        self.path.join(LOG_DIRECTORY)
    }

    pub fn get_engine_path(&self) -> PathBuf {
        self.path.join(ENGINE_DIRECTORY)
    }

    pub fn write_identity(&self, identity: &Identity) -> Result<()> {
        self.write_file(IDENTITY_FILE, identity)
    }

    pub fn read_topology(&self) -> Result<Option<Topology>> {
        self.read_file(TOPOLOGY_FILE)
    }

    pub fn write_topology(&self, topology: &Topology) -> Result<()> {
        self.write_file(TOPOLOGY_FILE, topology)
    }

    pub fn read_file<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let path = self.path.join(name);
        match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            text => text.map_err(Into::into).and_then(|text| parse_file(&text)).map(Some),
        }
        .with_context(|| format!("cannot read {}", path.display()))
    }

    /// Replaces the file atomically and durably. On a full disk it blocks until there is space.
    pub fn write_file(&self, name: &str, content: &impl Serialize) -> Result<()> {
        let json = serde_json::to_string_pretty(content)? + "\n";
        let text = format!("torpor {FORMAT_VERSION} {}\n{json}", format_checksum(&json));
        let path = self.path.join(name);
        let directory = path.parent().expect("the path ends with a file name");
        retry_until_space(directory, || replace_file(&path, text.as_bytes()))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

fn check_exists(path: &Path) -> Result<()> {
    ensure!(
        path.exists(),
        "{} is missing, so this node lacks data that it acknowledged; mount or restore it, or start \
         a new node with an empty --data-dir",
        path.display()
    );
    Ok(())
}

fn format_checksum(json: &str) -> String {
    format!("{:08x}", crc32fast::hash(json.as_bytes()))
}

fn parse_file<T: DeserializeOwned>(text: &str) -> Result<T> {
    let (header, json) = text.split_once('\n').unwrap_or_default();
    let ["torpor", version, checksum] = header.split(' ').collect::<Vec<_>>()[..] else {
        bail!("the file does not start with a Torpor header");
    };
    let version: u32 = version.parse().context("the format version is not a number")?;
    ensure!(
        version <= FORMAT_VERSION,
        "format version {version} is newer than version {FORMAT_VERSION} of this release; run a \
         newer release"
    );
    ensure!(checksum == format_checksum(json), "checksum mismatch: the file is corrupt");
    Ok(serde_json::from_str(json)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_open_error(path: &Path, role: NodeRole, zone: &str) -> String {
        format!("{:#}", DataDirectory::open(path, role, zone).err().expect("open must fail"))
    }

    #[test]
    fn directory_is_refused_when_locked_or_of_another_role_or_zone() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("node");
        assert!(DataDirectory::open(&path, NodeRole::Store, "a").unwrap().is_none());
        assert!(!path.exists());

        let (directory, identity) = DataDirectory::create(&path, NodeRole::Store, "a").unwrap();
        assert!(get_open_error(&path, NodeRole::Store, "a").contains("locked"));
        drop(directory);
        assert!(get_open_error(&path, NodeRole::Placement, "a").contains("a store node"));
        assert!(get_open_error(&path, NodeRole::Store, "b").contains("--zone a"));
        assert_eq!(DataDirectory::open(&path, NodeRole::Store, "a").unwrap().unwrap().1, identity);
    }

    #[test]
    fn identity_is_refused_when_newer_or_corrupt() {
        let root = tempfile::tempdir().unwrap();
        DataDirectory::create(root.path(), NodeRole::Store, "a").unwrap();
        let file_path = root.path().join(IDENTITY_FILE);
        let text = fs::read_to_string(&file_path).unwrap();
        for (original, replacement, expected) in
            [("torpor 4", "torpor 5", "newer"), ("false", "true", "checksum mismatch")]
        {
            fs::write(&file_path, text.replace(original, replacement)).unwrap();
            assert!(get_open_error(root.path(), NodeRole::Store, "a").contains(expected));
        }
    }

    #[test]
    fn interrupted_move_of_old_files_is_completed() {
        let root = tempfile::tempdir().unwrap();
        let (directory, identity) =
            DataDirectory::create(root.path(), NodeRole::Store, "a").unwrap();
        let membership = Some(Membership { cluster: ClusterId(1), node: NodeId(4) });
        let set_aside_name = Some("old".into());
        let old = Identity { membership, is_bootstrapped: true, set_aside_name, ..identity };
        directory.write_identity(&old).unwrap();
        fs::create_dir_all(root.path().join("old/log")).unwrap();
        fs::create_dir(directory.get_engine_path()).unwrap();
        drop(directory);

        let (directory, old) =
            DataDirectory::open(root.path(), NodeRole::Store, "a").unwrap().unwrap();
        let new = directory.set_old_files_aside(old.clone()).unwrap();
        assert_eq!((new.membership, new.predecessor), (None, membership));
        assert_ne!(new.token, old.token);
        assert!(root.path().join("old/engine").exists() && !directory.get_engine_path().exists());
    }

    #[test]
    fn old_files_stay_on_their_volume_which_then_takes_the_log_of_a_successor() {
        let (root, volume) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        std::os::unix::fs::symlink(volume.path(), root.path().join(LOG_DIRECTORY)).unwrap();
        fs::create_dir(volume.path().join("lost+found")).unwrap();
        let (directory, identity) =
            DataDirectory::create(root.path(), NodeRole::Placement, "a").unwrap();
        for node in [NodeId(1), NodeId(2)] {
            fs::write(volume.path().join("file"), node.to_string()).unwrap();
            let name = name_set_aside_directory(node);
            // The second call repeats one that was interrupted at its end.
            for _ in 0..2 {
                let old = Identity { set_aside_name: Some(name.clone()), ..identity.clone() };
                directory.set_old_files_aside(old).unwrap();
            }
            for path in [volume.path().join(&name), root.path().join(&name).join(LOG_DIRECTORY)] {
                assert_eq!(fs::read_dir(&path).unwrap().count(), 1);
                assert_eq!(fs::read_to_string(path.join("file")).unwrap(), node.to_string());
            }
        }

        let membership = Membership { cluster: ClusterId(1), node: NodeId(3) };
        let successor = Identity { membership: Some(membership), ..identity };
        directory.write_successor_log(membership.node, &[b"record".to_vec()]).unwrap();
        directory.complete_recovery(&successor).unwrap();
        assert!(!directory.get_successor_log_path(membership.node).exists());
        let mut records = Vec::new();
        Log::open(FileDisk::open(volume.path()).unwrap(), |_, record| {
            records.push(record.to_vec());
            Ok(())
        })
        .unwrap();
        assert_eq!(records, [b"record"]);
    }

    #[test]
    fn partly_deleted_directory_is_refused() {
        let root = tempfile::tempdir().unwrap();
        let (directory, identity) =
            DataDirectory::create(root.path(), NodeRole::Store, "a").unwrap();
        directory.write_identity(&Identity { is_bootstrapped: true, ..identity }).unwrap();
        Log::open(FileDisk::open(directory.get_log_path()).unwrap(), |_, _| Ok(())).unwrap();
        drop(directory);
        assert!(get_open_error(root.path(), NodeRole::Store, "a").contains("engine is missing"));
        fs::remove_file(root.path().join(IDENTITY_FILE)).unwrap();
        assert!(get_open_error(root.path(), NodeRole::Store, "a").contains("already holds"));
    }
}
