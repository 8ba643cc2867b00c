//! Comparing a subscription's [`Anchor`] with the log, before the reader is moved on.
//!
//! An anchor at the log's end costs nothing. Any other takes a read of one record, and a second if the reader's own hashes have
//! none there. A block that cannot be read proves nothing, so its reader goes on.

use std::ops::Range;

use tidelog_protocol::{Anchor, HashRange, Offset, Page};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum AnchorCheck {
    /// The record just below the anchor is to be looked for among these hashes.
    Pending(Anchor, HashRange),
    /// The reader has yet to be told that nothing speaks against it.
    Passed,
    Contradicted,
    Over,
}

impl AnchorCheck {
    pub fn new(anchor: Anchor, range: HashRange) -> Self {
        if anchor.end == 0 { Self::Over } else { Self::Pending(anchor, range) }
    }

    pub fn is_pending(self) -> bool {
        matches!(self, Self::Pending(..))
    }

    /// Settles it without a read, if a log with these `offsets` and this `tail` allows that. One that may grow is waited for.
    pub fn on_log(&mut self, offsets: &Range<Offset>, tail: Anchor, may_grow: bool) {
        let Self::Pending(anchor, _) = *self else { return };
        if anchor.end == tail.end {
            *self = Self::verdict(anchor, tail);
        } else if anchor.end <= offsets.start || anchor.end > offsets.end && !may_grow {
            *self = Self::Passed;
        }
    }

    /// The hashes and the offset to read next.
    pub fn wanted(self) -> Option<(HashRange, Offset)> {
        let Self::Pending(anchor, range) = self else { return None };
        Some((range, anchor.end - 1))
    }

    /// Takes the page of that read, unless it failed.
    pub fn on_read(&mut self, page: Option<&Page>) {
        let Self::Pending(anchor, range) = *self else { return };
        let first = page.and_then(|page| page.iter().next()?.ok());
        *self = match first.filter(|saved| saved.offset == anchor.end - 1) {
            Some(saved) => Self::verdict(anchor, Anchor::new(anchor.end, saved.saved_at)),
            None if page.is_some() && range != HashRange::ALL => Self::Pending(anchor, HashRange::ALL),
            None => Self::Passed,
        };
    }

    fn verdict(anchor: Anchor, ours: Anchor) -> Self {
        if anchor.contradicts(ours) { Self::Contradicted } else { Self::Passed }
    }
}
