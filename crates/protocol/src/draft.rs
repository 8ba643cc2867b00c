//! The drafts that cluster version 6 went through before its release.
//!
//! Nothing converts one draft's data to the next. So folders, objects and greetings say which draft they are of, and any but
//! the released one is refused before anything is written.

use serde::{Deserialize, Serialize};

/// One state of the formats of [`Version::SIXTH`](crate::Version::SIXTH).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draft(pub u16);

impl Draft {
    /// The released one. It never changes: a new format takes a new cluster version.
    pub const OF_THIS_BUILD: Self = Self(3);

    /// Whether this build can use what is of this draft.
    pub fn check(self) -> Result<(), OtherDraft> {
        if self == Self::OF_THIS_BUILD { Ok(()) } else { Err(OtherDraft(self)) }
    }
}

/// A folder, an object or a peer is of a draft that is not this build's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "it is of draft {} of cluster version 6, and this build of tidelog has draft {}. Nothing converts one to the other: use \
     builds of the same draft",
    .0.0,
    Draft::OF_THIS_BUILD.0
)]
pub struct OtherDraft(pub Draft);
