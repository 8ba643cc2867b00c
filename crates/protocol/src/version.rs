//! The cluster version: which formats and features the nodes may use.
//!
//! A build speaks a range of versions, and writes only what its cluster's version allows. That version never falls, and
//! rises only when an operator asks and every node speaks the new one. Until then any node can go back to its old build.
//!
//! Data from before that range is *migrated*: all nodes are stopped and started on the new build, and the cluster then raises
//! itself to the oldest version that the build speaks, before it serves.
//!
//! To change a format, add a version here, and use the new form only where the cluster has reached it.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One cluster version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u16);

impl Version {
    /// That of a node which has yet to join a cluster.
    pub const NONE: Self = Self(0);
    /// The first formats that later builds keep reading.
    pub const FIRST: Self = Self(1);
    /// Writes between nodes, and their acks, leave out a return address that the link implies.
    pub const DIRECT_WRITES: Self = Self(2);
    /// What the fixes for lost records and wrong answers need beyond release 0.2. docs/deploying.md lists it.
    pub const SAFEGUARDS: Self = Self(3);
    /// That of release 0.3.
    pub const FOURTH: Self = Self(4);
    /// That of the builds between releases 0.3 and 0.4.
    pub const FIFTH: Self = Self(5);
    /// That of release 0.4.
    pub const SIXTH: Self = Self(6);
}

/// The cluster versions that one build can run at.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// The lowest.
    pub oldest: Version,
    /// The highest.
    pub newest: Version,
}

impl Versions {
    /// What this build speaks.
    pub const OF_THIS_BUILD: Self = Self { oldest: Version::SIXTH, newest: Version::SIXTH };

    /// What a build from before version 4 speaks. The tests of storage write its formats with this.
    pub const fn up_to(newest: Version) -> Self {
        Self { oldest: Version::FIRST, newest }
    }

    /// The version at which such a build runs on data that is at `version`. It is higher if the data must be migrated.
    pub fn migrated(self, version: Version) -> Version {
        if version == Version::NONE { version } else { version.max(self.oldest) }
    }

    /// Whether such a build must migrate data that is at `version`.
    pub fn must_migrate(self, version: Version) -> bool {
        self.migrated(version) > version
    }

    /// Whether such a build can run in a cluster, or on a folder, that is at `version`.
    pub fn check(self, version: Version) -> Result<(), UnsupportedVersion> {
        let is_spoken = version == Version::NONE || (self.oldest..=self.newest).contains(&version);
        if is_spoken { Ok(()) } else { Err(UnsupportedVersion { cluster: version, build: self }) }
    }

    /// The newest version that all of `builds` speak, if there is one.
    pub fn newest_in_common(builds: impl Iterator<Item = Self>) -> Option<Version> {
        let overlap =
            |a: Self, b: Self| Self { oldest: a.oldest.max(b.oldest), newest: a.newest.min(b.newest) };
        builds.reduce(overlap).filter(|common| common.oldest <= common.newest).map(|common| common.newest)
    }
}

/// Why a build cannot run in a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the cluster is at version {cluster}, and this build of tidelog speaks {build}. {}", self.advice())]
pub struct UnsupportedVersion {
    /// The cluster's version.
    pub cluster: Version,
    /// The build's.
    pub build: Versions,
}

impl UnsupportedVersion {
    fn advice(&self) -> &'static str {
        match self.cluster > self.build.newest {
            true => "Run a newer build: there is no way back from an upgrade",
            false => "Use the same build for the nodes and for the command",
        }
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { oldest, newest } = self;
        if oldest == newest {
            write!(f, "only version {newest}")
        } else {
            write!(f, "versions {oldest} to {newest}")
        }
    }
}
