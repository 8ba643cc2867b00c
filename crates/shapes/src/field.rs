//! The kinds of field, and their codes in a shape.

use crate::Cell;

/// With one more, a number below 1 would not fit 63 bits.
pub(crate) const MOST_PLACES: u8 = 18;
pub(crate) const MOST_HEX_DIGITS: u8 = 16;
/// `YYYY-MM-DDThh:mm:ss`
pub(crate) const DATE_BYTES: usize = 19;
/// A date's month, day, hour, minute and second: where each is in its text, and how many values it has.
pub(crate) const DATE_PARTS: [(usize, u64); 5] = [(5, 13), (8, 32), (11, 24), (14, 60), (17, 60)];
pub(crate) const FIRST_YEAR: u64 = 2000;
/// A loose decimal's style is its needless leading zeros times this, plus its places.
pub(crate) const STYLE_RADIX: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Field {
    None,
    Key,
    Text,
    Boolean,
    /// A decimal whose style is in the row.
    Loose,
    Date {
        separator: u8,
    },
    Varint,
    /// Bytes that follow their count as a varint.
    Counted,
    Fixed {
        bytes: u8,
    },
    Decimal {
        places: u8,
    },
    /// A decimal whose trailing zeros are left out, down to the `least` places.
    Trimmed {
        least: u8,
        places: u8,
    },
    /// An integer with leading zeros.
    Padded {
        width: u8,
    },
    Hex {
        digits: u8,
        is_upper: bool,
    },
}

/// Those whose code is their place here.
const SIMPLE: [Field; 11] = [
    Field::None,
    Field::Key,
    Field::Text,
    Field::Boolean,
    Field::Loose,
    Field::Date { separator: b'T' },
    Field::Date { separator: b' ' },
    Field::Varint,
    Field::Counted,
    Field::Fixed { bytes: 4 },
    Field::Fixed { bytes: 8 },
];

impl Field {
    pub fn of_code(code: u8) -> Option<Self> {
        Some(match (code >> 5, code & 31) {
            (0, place) => *SIMPLE.get(usize::from(place))?,
            (1, places @ ..=MOST_PLACES) => Self::Decimal { places },
            (kind @ (2 | 3), places @ 1..=MOST_PLACES) => Self::Trimmed { least: kind - 2, places },
            (4, width @ 2..=MOST_PLACES) => Self::Padded { width },
            (kind @ (5 | 6), digits @ 1..=MOST_HEX_DIGITS) => Self::Hex { digits, is_upper: kind == 6 },
            _ => return None,
        })
    }

    pub fn code(self) -> u8 {
        match self {
            Self::Decimal { places } => 1 << 5 | places,
            Self::Trimmed { least, places } => (2 + least) << 5 | places,
            Self::Padded { width } => 4 << 5 | width,
            Self::Hex { digits, is_upper } => (5 + u8::from(is_upper)) << 5 | digits,
            _ => SIMPLE.iter().position(|it| *it == self).expect("every field has a code") as u8,
        }
    }

    /// What it has in a row.
    pub fn cells(self) -> impl Iterator<Item = Cell> {
        let last = match self {
            Self::None | Self::Key => None,
            Self::Text | Self::Counted => Some(Cell::Bytes),
            Self::Boolean | Self::Date { .. } | Self::Varint => Some(Cell::Number),
            Self::Loose | Self::Decimal { .. } | Self::Trimmed { .. } | Self::Padded { .. } => {
                Some(Cell::Signed)
            }
            Self::Fixed { bytes } => Some(Cell::Fixed(bytes)),
            Self::Hex { digits, .. } => Some(Cell::Fixed(digits.div_ceil(2))),
        };
        (self == Self::Loose).then_some(Cell::Number).into_iter().chain(last)
    }

    /// The most that it prints, beside a key or the bytes that it has in the row.
    pub fn most_bytes(self) -> usize {
        match self {
            Self::None | Self::Key | Self::Text => 0,
            Self::Boolean => "false".len(),
            // A sign, seven zeros, a digit, the point and 31 places.
            Self::Loose => 41,
            Self::Date { .. } => DATE_BYTES,
            Self::Varint | Self::Counted => 10,
            Self::Fixed { bytes: count } | Self::Hex { digits: count, .. } => count.into(),
            // A sign, 19 digits and the point.
            Self::Decimal { .. } | Self::Trimmed { .. } | Self::Padded { .. } => 21,
        }
    }
}

#[test]
fn a_code_has_one_field() {
    let fields = Vec::from_iter((0..=u8::MAX).filter_map(|code| Some((code, Field::of_code(code)?))));
    assert!(fields.iter().all(|(code, field)| field.code() == *code));
    assert_eq!(fields.len(), 11 + 19 + 2 * 18 + 17 + 2 * 16);
}
