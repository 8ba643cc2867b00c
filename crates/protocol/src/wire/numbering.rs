//! The rules by which a batch's numbers are judged, as its producer and its leader have them, and as it is passed on.

use super::{Lease, SlotHeader};
use crate::codec::{self, Malformed, put_varint, take_varint};

const FRESH: u8 = 1;
const FOR_A_SLOT: u8 = 2;
const WANTS_A_LEASE: u8 = 4;
const HAS_A_LEASE: u8 = 8;
const ALL_FLAGS: u8 = FRESH | FOR_A_SLOT | WANTS_A_LEASE | HAS_A_LEASE;
const CHECKED: &str = "it was checked as it was taken";

/// The rules by which a leader judges a batch's numbers, and what those need to know of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchNumbering {
    /// A native producer numbers its records for each partition.
    Native {
        /// Every lower number is known to be decided, and these records have never been sent before.
        fresh: bool,
        /// Until when its new records may be appended.
        lease: Lease,
    },
    /// The batch is for one slot of a topic, and goes by Kafka's rules.
    Slot(SlotHeader),
}

/// A [`BatchNumbering`] that has been checked and left where it lies. A slot's header is larger than all the rest of a
/// batch, so this is what lets a batch stay in registers on its way through a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EncodedNumbering<'a> {
    flags: u8,
    lease_or_header: &'a [u8],
}

/// Either of those.
pub trait AnyNumbering: Copy {
    /// Appends a byte of flags, and then any lease or header. The byte's high half has the caller's `own_flags`.
    fn put(&self, own_flags: u8, out: &mut Vec<u8>);
}

impl BatchNumbering {
    /// That of a native batch which may have been sent before, and has no deadline.
    pub const NATIVE: Self = Self::Native { fresh: false, lease: Lease::Endless };
    /// The same for one that has not.
    pub const FRESH: Self = Self::Native { fresh: true, lease: Lease::Endless };
}

impl<T: Into<SlotHeader>> From<T> for BatchNumbering {
    fn from(header: T) -> Self {
        Self::Slot(header.into())
    }
}

impl AnyNumbering for BatchNumbering {
    #[inline]
    fn put(&self, own_flags: u8, out: &mut Vec<u8>) {
        debug_assert_eq!(own_flags & ALL_FLAGS, 0);
        match *self {
            Self::Native { fresh, lease } => {
                let flags = own_flags | if fresh { FRESH } else { 0 };
                match lease {
                    Lease::Endless => out.push(flags),
                    Lease::Wanted => out.push(flags | WANTS_A_LEASE),
                    Lease::Until { term, micros } => {
                        out.push(flags | HAS_A_LEASE);
                        [term, micros].into_iter().for_each(|it| put_varint(it, out));
                    }
                }
            }
            Self::Slot(header) => codec::encode_into(&(own_flags | FOR_A_SLOT, header), out),
        }
    }
}

impl AnyNumbering for EncodedNumbering<'_> {
    #[inline(always)]
    fn put(&self, own_flags: u8, out: &mut Vec<u8>) {
        debug_assert_eq!(own_flags & ALL_FLAGS, 0);
        out.push(own_flags | self.flags);
        if !self.lease_or_header.is_empty() {
            out.extend_from_slice(self.lease_or_header);
        }
    }
}

impl<'a> EncodedNumbering<'a> {
    /// Checks what [`AnyNumbering::put`] has written, and steps past it. It also gives the whole byte of flags.
    #[inline(always)]
    pub fn take(bytes: &mut &'a [u8]) -> Result<(Self, u8), Malformed> {
        #[cold]
        #[inline(never)]
        fn after_a_header(mut bytes: &[u8]) -> Result<&[u8], Malformed> {
            codec::take::<SlotHeader>(&mut bytes).map(|_| bytes)
        }
        let flags = *bytes.split_off_first().ok_or(Malformed)?;
        let start = *bytes;
        match flags & (FOR_A_SLOT | WANTS_A_LEASE | HAS_A_LEASE) {
            0 | WANTS_A_LEASE => {}
            HAS_A_LEASE => _ = (take_varint(bytes)?, take_varint(bytes)?),
            FOR_A_SLOT => *bytes = after_a_header(start)?,
            _ => return Err(Malformed),
        }
        Ok((Self { flags: flags & ALL_FLAGS, lease_or_header: &start[..start.len() - bytes.len()] }, flags))
    }

    /// Whether it is a slot's header.
    #[inline(always)]
    pub fn is_for_a_slot(self) -> bool {
        self.flags & FOR_A_SLOT != 0
    }

    /// Whether it is native and [fresh](BatchNumbering::Native::fresh).
    #[inline(always)]
    pub fn is_fresh(self) -> bool {
        self.flags & (FRESH | FOR_A_SLOT) == FRESH
    }

    /// That of a native batch.
    #[inline(always)]
    pub fn lease(self) -> Lease {
        if self.flags & HAS_A_LEASE == 0 {
            return if self.flags & WANTS_A_LEASE == 0 { Lease::Endless } else { Lease::Wanted };
        }
        let rest = &mut { self.lease_or_header };
        Lease::Until { term: take_varint(rest).expect(CHECKED), micros: take_varint(rest).expect(CHECKED) }
    }

    /// What it stands for.
    #[inline]
    pub fn decoded(self) -> BatchNumbering {
        match self.is_for_a_slot() {
            true => BatchNumbering::Slot(codec::decode(self.lease_or_header).expect(CHECKED)),
            false => BatchNumbering::Native { fresh: self.is_fresh(), lease: self.lease() },
        }
    }
}

#[test]
fn a_numbering_is_the_same_however_often_it_is_passed_on() {
    let leases = [Lease::Endless, Lease::Wanted, Lease::Until { term: 300, micros: u64::MAX }];
    let native = leases.map(|lease| [false, true].map(|fresh| BatchNumbering::Native { fresh, lease }));
    for numbering in native.concat().into_iter().chain([super::SlotAppend::default().into()]) {
        let (mut sent, mut passed_on) = (Vec::new(), Vec::new());
        numbering.put(0x50, &mut sent);
        let (taken, flags) = EncodedNumbering::take(&mut &sent[..]).unwrap();
        taken.put(0x50, &mut passed_on);
        assert_eq!((taken.decoded(), flags & !ALL_FLAGS, &passed_on), (numbering, 0x50, &sent));
        assert_eq!(EncodedNumbering::take(&mut &sent[..sent.len() - 1]), Err(Malformed));
    }
}
