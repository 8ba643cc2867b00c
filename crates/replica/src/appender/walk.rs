//! A batch's records, which a leader goes through twice: to check them all, and then to append them.
//!
//! Most of a fleet's batches are one plain record. That is decoded once, and the same code is compiled again for it.

use tidelog_protocol::{PackedRecord, PackedRecords};

pub(super) trait Walk<'a>: Clone {
    /// As [`PackedRecords::try_each`].
    fn try_each<E: Copy>(
        self,
        malformed: E,
        take: impl FnMut(PackedRecord<'a>, usize) -> Result<(), E>,
    ) -> Result<(), E>;
}

impl<'a> Walk<'a> for PackedRecords<'a> {
    #[inline(always)]
    fn try_each<E: Copy>(
        self,
        malformed: E,
        take: impl FnMut(PackedRecord<'a>, usize) -> Result<(), E>,
    ) -> Result<(), E> {
        PackedRecords::try_each(self, malformed, take)
    }
}

impl<'a> Walk<'a> for (PackedRecord<'a>, usize) {
    #[inline(always)]
    fn try_each<E: Copy>(
        self,
        _: E,
        mut take: impl FnMut(PackedRecord<'a>, usize) -> Result<(), E>,
    ) -> Result<(), E> {
        take(self.0, self.1)
    }
}
