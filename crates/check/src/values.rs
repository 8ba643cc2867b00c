//! The values that simulated clients send. Each begins with a few numbers by which it is known again.

use std::cell::Cell;

use rand::{Rng, RngCore, SeedableRng};
use tidelog_protocol::Random;

/// So few values that have no shape do not stop a producer from packing the others.
const BINARY_ONE_IN: u32 = 40;
const TEXT_PREFIX: &str = r#"{"of":["#;

thread_local!(static CURRENT: Cell<Values> = const { Cell::new(Values::Binary) });

/// What they look like.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Values {
    /// The numbers' bytes, and padding. An even length of that does not compress, so it loads disks and links in full. An odd one
    /// compresses to about half.
    #[default]
    Binary,
    /// Mostly JSON from a few templates, which producers pack into rows, and which has no padding. The rest are binary.
    Mixed,
}

impl Values {
    /// Has the calling thread make these from now on.
    pub fn use_on_this_thread(self) {
        CURRENT.set(self);
    }

    /// Those that the calling thread makes.
    pub fn current() -> Self {
        CURRENT.get()
    }
}

/// The value that these numbers stand for.
pub fn value_of(numbers: &[u32], padding_bytes: usize) -> Vec<u8> {
    if Values::current() == Values::Mixed
        && let Some(text) = text_of(numbers)
    {
        return text.into();
    }
    let mut value = Vec::from_iter(numbers.iter().flat_map(|it| it.to_le_bytes()));
    value.extend(padding(seed_of(numbers), padding_bytes));
    value
}

/// What fills a binary value out.
pub fn padding(seed: u64, bytes: usize) -> Vec<u8> {
    let mut padding = vec![0; bytes];
    Random::seed_from_u64(seed).fill_bytes(&mut padding);
    if bytes % 2 == 1 {
        padding.iter_mut().for_each(|byte| *byte = b'0' + *byte % 8);
    }
    padding
}

/// The numbers that a value was made of. If it is text, all of it must be intact.
pub fn numbers_of<const N: usize>(value: &[u8]) -> Option<[u32; N]> {
    let Some(list) = value.strip_prefix(TEXT_PREFIX.as_bytes()) else {
        let words = value.as_chunks().0.first_chunk::<N>()?;
        return Some(words.map(u32::from_le_bytes));
    };
    let (list, _) = str::from_utf8(list).ok()?.split_once(']')?;
    let numbers: Vec<u32> = list.split(',').map(|it| it.parse().ok()).collect::<Option<_>>()?;
    (text_of(&numbers)?.as_bytes() == value).then_some(numbers.try_into().ok()?)
}

fn seed_of(numbers: &[u32]) -> u64 {
    numbers.iter().fold(0, |seed, it| seed << 32 | u64::from(*it))
}

fn text_of(numbers: &[u32]) -> Option<String> {
    let mut random = Random::seed_from_u64(seed_of(numbers));
    (!random.random_ratio(1, BINARY_ONE_IN)).then_some(())?;
    let list = Vec::from_iter(numbers.iter().map(u32::to_string)).join(",");
    let (metres, place) = (random.random::<u32>(), random.random_range(-180.0..180.0));
    let more = match random.random_range(0..8) {
        0 => format!(r#","fault":"{:012x}""#, random.next_u64() >> 16),
        1 => format!(r#","litres":{}"#, f64::from(random.random_range(0..9999)) / 100.0),
        _ => String::new(),
    };
    let [speed, gear, heat, load, tilt] = [(); _].map(|()| random.random_range(0..60));
    let gauges = format!(r#""kmh":{speed},"gear":{gear},"heat":{heat},"load":{load},"tilt":{tilt}"#);
    Some(format!(r#"{TEXT_PREFIX}{list}],"metres":{metres},"longitude":{place:.6},{gauges}{more}}}"#))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_of_either_kind_gives_its_numbers_back_and_changed_text_gives_none() {
        Values::Mixed.use_on_this_thread();
        let mut texts = 0;
        for number in 0..400 {
            let mut value = value_of(&[number, 7], 9);
            assert_eq!(numbers_of(&value), Some([number, 7]));
            if value.starts_with(TEXT_PREFIX.as_bytes()) {
                value.insert(value.len() - 1, b'0');
                assert_eq!(numbers_of::<2>(&value), None);
                texts += 1;
            }
        }
        assert!((370..400).contains(&texts));
    }
}
