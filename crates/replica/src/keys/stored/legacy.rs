//! The pages in which snapshots of cluster versions 4 and 5 have a key table.
//!
//! ```text
//! narrow:  head: 2 bytes | first: 4 bytes | last: 4 bytes | date: 2 bytes   | key
//! wide:    head: 2 bytes | first: 8 bytes | last: 8 bytes | second: 4 bytes | key
//! head:    undated: 1 bit | precedes a loss: 1 bit | ignored: 1 bit | wide: 1 bit | moved: 1 bit | length: 11 bits
//! ```
//!
//! A date is a position in a list of seconds, from 1. A row that outgrew the narrow form was written again at the end. Its old
//! copy is marked as *moved*, and has the new place where its first number was.

use bytes::Buf;
use tidelog_protocol::FastSet;

use crate::keys::rows::Rows;
use crate::keys::{Row, Span};

/// A row's *place* is its page's number times this, plus where it begins in that page.
const PAGE_BYTES: usize = 16 << 10;
const WIDE: u16 = 1 << 12;
const MOVED: u16 = 1 << 11;
const LENGTH: u16 = MOVED - 1;

/// The rows in the order in which their keys came, as those releases' sealed files have them.
pub(super) fn rows_of(seconds: &[u32], pages: &[&[u8]]) -> Rows {
    let read = |place: usize| {
        let bytes = &pages[place / PAGE_BYTES][place % PAGE_BYTES..];
        let mut rest = bytes;
        let head = rest.get_u16_le();
        let (first, last, second) = if head & WIDE == 0 {
            let (first, last, date) = (rest.get_u32_le(), rest.get_u32_le(), rest.get_u16_le());
            (first.into(), last.into(), date.checked_sub(1).map_or(0, |at| seconds[usize::from(at)]))
        } else {
            (rest.get_u64_le(), rest.get_u64_le(), rest.get_u32_le())
        };
        let (key, rest) = rest.split_at((head & LENGTH).into());
        let row = Row::new(key, Span::of_front(first, last, false, head), second, head);
        (bytes.len() - rest.len(), row, (head & MOVED != 0).then_some(first as usize))
    };
    let (mut rows, mut taken_early) = (Rows::default(), FastSet::default());
    for (number, page) in pages.iter().enumerate() {
        let mut place = number * PAGE_BYTES;
        while place < number * PAGE_BYTES + page.len() {
            let (length, row, new_place) = read(place);
            if !taken_early.remove(&place) {
                rows.push(new_place.map_or(row, |it| read(it).1));
            }
            taken_early.extend(new_place);
            place += length;
        }
    }
    rows
}
