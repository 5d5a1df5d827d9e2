//! The cluster version, which lets nodes of two consecutive releases serve together.
//!
//! A binary decodes every version that it supports, and writes only the cluster's *active* version, on
//! the wire and on disk. A finalization raises that version in two replicated steps:
//!
//! 1. The version is *prepared*. Every node stores that, and then refuses binaries and peers without it.
//! 2. Once every node has reported so, it is *active*. No node that can still be downgraded is left, so
//!    none logs an entry that its next start cannot decode.
//!
//! The data of every release opens. A cluster whose version is below [`VersionRange::SUPPORTED`] upgrades in a
//! full stop: each node [migrates](ClusterVersion::migrate) its version at its start, and the placement leader
//! activates that before it answers.
//!
//! To change an encoding, raise [`VersionRange::SUPPORTED`] once for the release, append an enum variant,
//! and create it only if [`LocalVersion::is_active`]. Never gate what a node accepts. A client can be one
//! version older than the cluster, so a new variant of a reply answers only a new variant of a request.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use serde::{Deserialize, Serialize};

/// Numbers the encodings of all messages, log entries and stored records together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u32);

impl Version {
    /// The oldest stored version: that of release 0.3.0, and of the data of earlier releases, which had none.
    pub const FIRST: Self = Self(5);
    /// That of release 0.4.0.
    pub const V6: Self = Self(6);
    /// That of release 0.5.0.
    pub const V7: Self = Self(7);
    /// Changes a peer message, a log entry and a stored record, for `make upgrade-test`.
    pub const TEST_NEXT: Self = Self(Self::V7.0 + 1);
}

impl Default for Version {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Includes both bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    pub min: Version,
    pub max: Version,
}

impl VersionRange {
    /// The versions in which this binary serves: its own, and that of the previous release.
    pub const SUPPORTED: Self = Self {
        min: Version::V6,
        max: if cfg!(feature = "test-next-version") { Version::TEST_NEXT } else { Version::V7 },
    };

    /// Returns the highest version in both ranges.
    pub fn negotiate_version(self, other: Self) -> Option<Version> {
        Some(self.max.min(other.max)).filter(|version| *version >= self.min.max(other.min))
    }

    /// Says why a binary with this range cannot run a node of `cluster`, if it cannot.
    pub fn check_cluster(self, cluster: ClusterVersion) -> Result<(), String> {
        let ClusterVersion { prepared, active } = cluster;
        if prepared > self.max {
            return Err(format!(
                "the upgrade to cluster version {prepared} cannot be undone any more, and this binary \
                 supports {self}; run the newer release"
            ));
        }
        if active < self.min {
            return Err(format!(
                "the active cluster version is {active}, and this binary supports {self}; upgrade \
                 one release at a time, and run `torpor upgrade finalize` after each"
            ));
        }
        Ok(())
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.min == self.max {
            true => write!(formatter, "version {}", self.max),
            false => write!(formatter, "versions {} to {}", self.min, self.max),
        }
    }
}

/// Neither field ever decreases, and `active` is at most `prepared`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterVersion {
    /// Every binary must support this version.
    pub prepared: Version,
    /// The version that nodes write.
    pub active: Version,
}

impl ClusterVersion {
    pub fn new_finalized(version: Version) -> Self {
        Self { prepared: version, active: version }
    }

    pub fn merge(self, other: Self) -> Self {
        Self { prepared: self.prepared.max(other.prepared), active: self.active.max(other.active) }
    }

    /// Returns the version at which this binary runs a data directory that has this one.
    pub fn migrate(self) -> Self {
        self.merge(Self::new_finalized(VersionRange::SUPPORTED.min))
    }

    pub fn is_behind(self, other: Self) -> bool {
        self.merge(other) != self
    }
}

/// The major, minor and patch number of a binary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release(pub [u16; 3]);

impl Release {
    pub const CURRENT: Self = Self([
        parse_number(env!("CARGO_PKG_VERSION_MAJOR")),
        parse_number(env!("CARGO_PKG_VERSION_MINOR")) + cfg!(feature = "test-next-version") as u16,
        parse_number(env!("CARGO_PKG_VERSION_PATCH")),
    ]);
}

const fn parse_number(text: &str) -> u16 {
    match u16::from_str_radix(text, 10) {
        Ok(number) => number,
        Err(_) => panic!("a part of the package version is above 65535"),
    }
}

impl fmt::Display for Release {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(formatter, "{major}.{minor}.{patch}")
    }
}

/// What a node reports about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeVersion {
    pub release: Release,
    /// The highest version that its binary supports.
    pub supported: Version,
    /// Durable in its data directory.
    pub stored: ClusterVersion,
}

impl Default for NodeVersion {
    fn default() -> Self {
        let (release, supported) = (Release::CURRENT, VersionRange::SUPPORTED.max);
        Self { release, supported, stored: ClusterVersion::default() }
    }
}

/// The cluster version in this node's data directory. Clones share it.
#[derive(Clone, Debug)]
pub struct LocalVersion(Arc<SharedVersion>);

#[derive(Debug)]
struct SharedVersion {
    supported: VersionRange,
    prepared: AtomicU32,
    active: AtomicU32,
}

/// That of a new cluster.
impl Default for LocalVersion {
    fn default() -> Self {
        Self::new_finalized(VersionRange::SUPPORTED.max)
    }
}

impl LocalVersion {
    pub fn new_finalized(version: Version) -> Self {
        Self::new(VersionRange::SUPPORTED, ClusterVersion::new_finalized(version))
    }

    pub fn new(supported: VersionRange, stored: ClusterVersion) -> Self {
        let (prepared, active) = (stored.prepared.0.into(), stored.active.0.into());
        Self(Arc::new(SharedVersion { supported, prepared, active }))
    }

    /// Returns whether this node may send or store what `version` has added.
    pub fn is_active(&self, version: Version) -> bool {
        self.0.active.load(Ordering::Acquire) >= version.0
    }

    /// The driver calls this once `version` is durable.
    pub fn record_stored(&self, version: ClusterVersion) {
        self.0.prepared.fetch_max(version.prepared.0, Ordering::AcqRel);
        self.0.active.fetch_max(version.active.0, Ordering::AcqRel);
    }

    pub fn get_stored(&self) -> ClusterVersion {
        // This order is the reverse of the writes', so `active` is at most `prepared`.
        let active = Version(self.0.active.load(Ordering::Acquire));
        ClusterVersion { prepared: Version(self.0.prepared.load(Ordering::Acquire)), active }
    }

    pub fn get_node_version(&self) -> NodeVersion {
        let supported = self.0.supported.max;
        NodeVersion { release: Release::CURRENT, supported, stored: self.get_stored() }
    }

    /// Returns the versions of which a peer must support one. A prepared node refuses older binaries.
    pub fn get_peer_range(&self) -> VersionRange {
        let VersionRange { min, max } = self.0.supported;
        VersionRange { min: min.max(self.get_stored().prepared), max }
    }

    /// Returns the versions in which a client may send requests, which other nodes get too.
    pub fn get_client_range(&self) -> VersionRange {
        VersionRange { min: self.0.supported.min, max: self.get_stored().active }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_range(min: u32, max: u32) -> VersionRange {
        VersionRange { min: Version(min), max: Version(max) }
    }

    fn create_version(prepared: u32, active: u32) -> ClusterVersion {
        ClusterVersion { prepared: Version(prepared), active: Version(active) }
    }

    #[test]
    fn binary_needs_both_the_prepared_and_the_active_version() {
        let binaries = [create_range(5, 6), create_range(6, 7), create_range(7, 8)];
        for (cluster, expected) in [
            (create_version(6, 6), [true, true, false]),
            (create_version(7, 6), [false, true, false]),
            (create_version(7, 7), [false, true, true]),
        ] {
            assert_eq!(binaries.map(|it| it.check_cluster(cluster).is_ok()), expected);
        }
    }

    #[test]
    fn older_peers_are_refused_from_the_preparation_on_and_older_clients_never() {
        let (older, newer) = (create_range(5, 6), create_range(6, 7));
        let node = LocalVersion::new(newer, create_version(6, 6));
        // The last element is a late message, which lowers nothing.
        for (stored, accepts_older_peer, newer_client_version) in [
            (create_version(6, 6), true, 6),
            (create_version(7, 6), false, 6),
            (create_version(7, 7), false, 7),
            (create_version(6, 6), false, 7),
        ] {
            node.record_stored(stored);
            let (peers, clients) = (node.get_peer_range(), node.get_client_range());
            assert_eq!(peers.negotiate_version(older).is_some(), accepts_older_peer);
            assert_eq!(clients.negotiate_version(older), Some(Version(6)));
            assert_eq!(clients.negotiate_version(newer), Some(Version(newer_client_version)));
            assert_eq!(node.is_active(Version(7)), newer_client_version == 7);
        }
    }
}
