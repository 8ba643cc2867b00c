//! A second decoder, written plainly from docs/internals/value-format.md. The real one must print the same for every shape and row.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidelog_shapes::Shape;

const KEY: &[u8] = b"van-7";

struct Cells<'a>(&'a [u8]);

impl Cells<'_> {
    fn fixed(&mut self, bytes: u32) -> u64 {
        (0..bytes).map(|at| u64::from(*self.0.split_off_first().unwrap_or(&0)) << (8 * at)).sum()
    }

    fn number(&mut self) -> u64 {
        match self.0.first().unwrap_or(&0).trailing_zeros() + 1 {
            bytes @ ..=8 => self.fixed(bytes) >> bytes,
            _ => {
                self.fixed(1);
                self.fixed(8)
            }
        }
    }

    fn bytes(&mut self) -> Vec<u8> {
        let count = self.number().min(self.0.len() as u64);
        self.0.split_off(..count as usize).unwrap().to_vec()
    }

    fn decimal(&mut self, places: usize, least_digits: usize, zeros: usize) -> String {
        let signed = self.number();
        let digits =
            format!("{}{:0width$}", "0".repeat(zeros), signed >> 1, width = least_digits.max(places + 1));
        let (whole, fraction) = digits.split_at(digits.len() - places);
        format!("{}{whole}{}{fraction}", "-".repeat(signed as usize & 1), ".".repeat(places.min(1)))
    }
}

fn varint(number: u64) -> Vec<u8> {
    if number < 128 { vec![number as u8] } else { [vec![number as u8 | 128], varint(number >> 7)].concat() }
}

fn field(code: u8, cells: &mut Cells<'_>) -> Vec<u8> {
    let count = usize::from(code & 31);
    let text = match code {
        0 => String::new(),
        1 => return KEY.to_vec(),
        2 => return cells.bytes(),
        3 => (cells.number() % 2 == 1).to_string(),
        4 => {
            let style = cells.number() as usize;
            cells.decimal(style % 32, 0, style / 32 % 8)
        }
        5 | 6 => {
            let mut number = cells.number();
            let [second, minute, hour, day, month, year] = [60, 60, 24, 32, 13, 10_000].map(|radix| {
                let part = number % radix;
                number /= radix;
                part
            });
            let (year, separator) = ((2000 + year) % 10_000, if code == 5 { 'T' } else { ' ' });
            format!("{year:04}-{month:02}-{day:02}{separator}{hour:02}:{minute:02}:{second:02}")
        }
        7 => return varint(cells.number()),
        8 => {
            let bytes = cells.bytes();
            return [varint(bytes.len() as u64), bytes].concat();
        }
        9 => return cells.fixed(4).to_le_bytes()[..4].to_vec(),
        10 => return cells.fixed(8).to_le_bytes().to_vec(),
        0x20..0x40 => cells.decimal(count, 0, 0),
        0x40..0x60 => cells.decimal(count, 0, 0).trim_end_matches('0').trim_end_matches('.').into(),
        0x60..0x80 => {
            let text = cells.decimal(count, 0, 0);
            let text = text.trim_end_matches('0');
            format!("{text}{}", if text.ends_with('.') { "0" } else { "" })
        }
        0x80..0xa0 => cells.decimal(0, count, 0),
        _ => {
            let text = &format!("{:016x}", cells.fixed(count.div_ceil(2) as u32))[16 - count..];
            if code < 0xc0 { text.into() } else { text.to_uppercase() }
        }
    };
    text.into_bytes()
}

fn put_number(number: u64, row: &mut Vec<u8>) {
    match (1..=8).find(|bytes| number >> (7 * bytes) == 0) {
        Some(bytes) => row.extend(&((number << 1 | 1) << (bytes - 1)).to_le_bytes()[..bytes]),
        None => row.extend([0].into_iter().chain(number.to_le_bytes())),
    }
}

fn compare(steps: &[(Vec<u8>, u8)], rows: impl Iterator<Item = Vec<u8>>) {
    let bytes = steps.iter().flat_map(|(text, code)| [&[text.len() as u8], &text[..], &[*code]].concat());
    let Ok(shape) = Shape::parse(&Vec::from_iter(bytes)) else { return };
    for row in rows {
        let (mut cells, mut printed) = (Cells(&row), Vec::new());
        let expected =
            steps.iter().flat_map(|(text, code)| [text.clone(), field(*code, &mut cells)].concat());
        shape.print(KEY, &row, &mut printed);
        let expected = Vec::from_iter(expected);
        assert!(printed == expected, "{shape:?} prints {row:?} as {}", printed.escape_ascii());
    }
}

#[test]
fn every_small_decimal_and_each_near_a_power_of_ten_prints_as_documented() {
    let powers = (4..19).flat_map(|power| (0..6).map(move |near| 2 * 10u64.pow(power) + near - 3));
    for code in (0x20..=0x32).chain(0x41..=0x49).chain(0x61..=0x69) {
        let rows = (0..21_000).chain(powers.clone()).map(|number| {
            let mut row = Vec::new();
            put_number(number, &mut row);
            row
        });
        compare(&[(b"=".to_vec(), code)], rows);
    }
}

#[test]
fn any_row_of_any_shape_prints_as_documented() {
    let random = &mut SmallRng::seed_from_u64(0);
    let codes = Vec::from_iter((0..=u8::MAX).filter(|code| Shape::parse(&[0, *code]).is_ok()));
    for _ in 0..2000 {
        let steps = Vec::from_iter((0..random.random_range(1..30)).map(|_| {
            let text = Vec::from_iter((0..random.random_range(0..35)).map(|_| random.random::<u8>()));
            let among = [11, 20, codes.len()][random.random_range(0..3)];
            (text, codes[random.random_range(0..among)])
        }));
        let rows = (0..20).map(|_| {
            let mut row = Vec::new();
            for _ in 0..=steps.len() {
                let number = random.random::<u64>() >> random.random_range(0..64);
                put_number(number.wrapping_mul(10u64.pow(random.random_range(0..3))), &mut row);
            }
            row.truncate(random.random_range(0..=2 * row.len()));
            row
        });
        compare(&steps, rows);
    }
}
