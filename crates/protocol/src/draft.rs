//! The draft of a cluster version that has yet to be released.
//!
//! Such a version's formats may still change, and nothing converts one draft's data to the next. So folders, objects and
//! greetings say which draft they are of, and any other is refused before anything is written.

use serde::{Deserialize, Serialize};

/// One state of the formats of [`Version::SIXTH`](crate::Version::SIXTH).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draft(pub u16);

impl Draft {
    /// Raise it with each change to a format of that version, on disk, in the store or on the wire. At the release it stays as it is.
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
