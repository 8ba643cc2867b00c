//! The objects in a store. Anything else there is left alone.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidelog_control::Attempt;
use tidelog_protocol::{ClusterId, NodeId, PartitionId};

use crate::{Error, TailId};

pub(crate) const CATALOGUES: &str = "catalogue";
pub(crate) const CATALOGUE_COPIES: &str = "catalogue-copy";
pub(crate) const DATA: &str = "data";
pub(crate) const PAGES: &str = "pages";
pub(crate) const SALVAGE: &str = "salvage";
pub(crate) const TAILS: &str = "tails";
const FENCES: &str = "replaced";

/// The name of an object. Numbers are padded, so that a listing is in their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Name {
    /// The map and the groups' commits. The one with the highest number counts.
    Catalogue(u64),
    /// A partition's records.
    Data(PartitionId, Attempt),
    /// A page of the map.
    Page(Attempt),
    /// The list of what has been salvaged from one node's folder.
    Salvage(ClusterId, NodeId, Attempt),
    /// The same bytes as that catalogue, in case it is damaged.
    CatalogueCopy(u64),
    /// Says that a restore has taken this cluster's place.
    Fence(ClusterId),
    /// Committed entries of partitions that are not archived yet, or a list of such objects.
    Tail(TailId),
}

impl Name {
    /// The inverse of `to_string`. A store in a folder adds `#` and a number to an unfinished upload's name.
    pub fn parse(text: &str) -> Option<Self> {
        let text = text.split('#').next()?;
        let (folder, rest) = text.split_once('/')?;
        let hex = |digits| u64::from_str_radix(digits, 16).ok();
        let name = match (folder, rest.split_once('-')) {
            (CATALOGUES, None) => Self::Catalogue(rest.parse().ok()?),
            (CATALOGUE_COPIES, None) => Self::CatalogueCopy(rest.parse().ok()?),
            (DATA, Some((id, attempt))) => {
                Self::Data(PartitionId(id.parse().ok()?), Attempt(attempt.parse().ok()?))
            }
            (PAGES, None) => Self::Page(Attempt(rest.parse().ok()?)),
            (FENCES, None) => Self::Fence(ClusterId(hex(rest)?)),
            (TAILS, Some((catalogue, draw))) => {
                Self::Tail(TailId { catalogue: catalogue.parse().ok()?, draw: hex(draw)?.try_into().ok()? })
            }
            (SALVAGE, Some((cluster, rest))) => {
                let (node, attempt) = rest.split_once('-')?;
                Self::Salvage(ClusterId(hex(cluster)?), NodeId(hex(node)?), Attempt(attempt.parse().ok()?))
            }
            _ => return None,
        };
        (name.to_string() == text).then_some(name)
    }

    /// The same, but only for an object that is whole.
    pub(crate) fn parse_finished(text: &str) -> Option<Self> {
        Self::parse(text).filter(|_| !text.contains('#'))
    }

    pub(crate) fn damaged(self) -> Error {
        Error::Damaged(self.to_string())
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Catalogue(number) => write!(f, "{CATALOGUES}/{number:020}"),
            Self::CatalogueCopy(number) => write!(f, "{CATALOGUE_COPIES}/{number:020}"),
            Self::Data(id, attempt) => write!(f, "{DATA}/{:020}-{}", id.0, attempt.0),
            Self::Fence(cluster) => write!(f, "{FENCES}/{cluster}"),
            Self::Tail(TailId { catalogue, draw }) => write!(f, "{TAILS}/{catalogue:020}-{draw:08x}"),
            Self::Page(attempt) => f.write_str(&attempt.page_name()),
            Self::Salvage(cluster, node, attempt) => write!(f, "{SALVAGE}/{cluster}-{node}-{}", attempt.0),
        }
    }
}
