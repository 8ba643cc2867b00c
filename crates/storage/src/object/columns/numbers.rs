//! A column: a number for each of some records, stored as the errors of a guess.
//!
//! ```text
//! two guesses: 4 bits each | the errors of each key's first record | the errors of its later ones
//! ```

use tidelog_protocol::codec::Malformed;

use super::bits;

/// A *reference* is another column of the same records, which has been read already.
pub const MOST_REFERENCES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Guess {
    Zero,
    /// The key's last number. This and the next two are only for later records.
    Last,
    /// On a line through its last two, if it has had two.
    Line,
    /// Its last, and as much more as this reference has grown.
    InStepWith(usize),
    Reference(usize),
}

/// For each key's first record, and for its later ones.
#[derive(Clone, Copy, Debug)]
pub struct Guesses([Guess; 2]);

/// Which of some records begin a key, and which follow one of their own key.
#[derive(Debug, Default)]
pub struct Parts {
    places: [Vec<u32>; 2],
    follows: Vec<bool>,
}

impl Guess {
    fn code(self) -> u8 {
        match self {
            Self::Zero => 0,
            Self::Last => 1,
            Self::Line => 2,
            Self::Reference(reference) => 4 + reference as u8,
            Self::InStepWith(reference) => 8 + reference as u8,
        }
    }

    /// Those that a part can have.
    fn all(part: usize, references: impl Iterator<Item = usize>) -> impl Iterator<Item = Self> {
        let referring = references.flat_map(|it| [Self::Reference(it), Self::InStepWith(it)]);
        let all = [Self::Zero, Self::Last, Self::Line].into_iter().chain(referring);
        all.filter(move |it| part > 0 || matches!(it, Self::Zero | Self::Reference(_)))
    }
}

/// Evaluates `$work` with `$guess` bound to a function of a column and a place in it. Each kind gets a loop of its own.
macro_rules! with_guess {
    ($kind:expr, $parts:expr, $references:expr, |$guess:ident| $work:expr) => {
        match $kind {
            Guess::Zero => {
                let $guess = |_: &[u64], _: usize| 0;
                $work
            }
            Guess::Last => {
                let $guess = |numbers: &[u64], at: usize| numbers[at - 1];
                $work
            }
            Guess::Line => {
                let $guess = |numbers: &[u64], at: usize| {
                    numbers[at - 1]
                        .wrapping_mul(2)
                        .wrapping_sub(numbers[at - 1 - usize::from($parts.follows[at - 1])])
                };
                $work
            }
            Guess::InStepWith(reference) => {
                let other = $references[reference];
                let $guess = |numbers: &[u64], at: usize| {
                    numbers[at - 1].wrapping_add(other[at].wrapping_sub(other[at - 1]))
                };
                $work
            }
            Guess::Reference(reference) => {
                let $guess = |_: &[u64], at: usize| $references[reference][at];
                $work
            }
        }
    };
}

impl Parts {
    /// Takes the records that have these keys.
    pub fn part(&mut self, keys: impl Iterator<Item = u32>) {
        self.places.iter_mut().for_each(Vec::clear);
        self.follows.clear();
        let mut last = None;
        for (place, key) in (0..).zip(keys) {
            let follows = last.replace(key) == Some(key);
            self.follows.push(follows);
            self.places[usize::from(follows)].push(place);
        }
    }

    /// Appends a column. Unless it is given guesses, it tries them all, and notes the best.
    pub fn put(
        &self,
        (numbers, references): (&[u64], &[&[u64]]),
        guesses: &mut Option<Guesses>,
        errors: &mut Vec<u64>,
        out: &mut Vec<u8>,
    ) {
        let start = out.len();
        let mut put_part = |part: usize, kind, out: &mut Vec<u8>| {
            let places = self.places[part].iter().map(|it| *it as usize);
            errors.clear();
            with_guess!(kind, self, references, |guess| {
                errors.extend(places.map(|at| numbers[at].wrapping_sub(guess(numbers, at))))
            });
            bits::put(errors, out);
        };
        let mut best = |part| {
            let last = numbers.len() - 1;
            let is_near = |it: &usize| {
                references.len() == 1 || numbers[last].abs_diff(references[*it][last]) <= numbers[last] / 2
            };
            let size = |kind: &Guess| {
                put_part(part, *kind, out);
                out.drain(start..).len()
            };
            Guess::all(part, (0..references.len()).filter(is_near)).min_by_key(size).expect("there are some")
        };
        let Guesses([first, later]) = guesses.unwrap_or_else(|| Guesses([best(0), best(1)]));
        *guesses = Some(Guesses([first, later]));
        out.push(first.code() | later.code() << 4);
        put_part(0, first, out);
        put_part(1, later, out);
    }

    /// Appends the numbers of the column at the front of `bytes` to `out`, and steps past it.
    pub fn take(
        &self,
        bytes: &mut &[u8],
        references: &[&[u64]],
        errors: &mut Vec<u64>,
        out: &mut Vec<u64>,
    ) -> Result<(), Malformed> {
        let (codes, start) = (*bytes.split_off_first().ok_or(Malformed)?, out.len());
        out.resize(start + self.follows.len(), 0);
        let numbers = &mut out[start..];
        for (part, code) in [codes & 15, codes >> 4].into_iter().enumerate() {
            let kind = Guess::all(part, 0..references.len()).find(|it| it.code() == code).ok_or(Malformed)?;
            errors.resize(errors.len().max(self.places[part].len()), 0);
            bits::take(bytes, &mut errors[..self.places[part].len()])?;
            let errors = self.places[part].iter().map(|it| *it as usize).zip(&*errors);
            with_guess!(kind, self, references, |guess| {
                errors.for_each(|(at, error)| numbers[at] = error.wrapping_add(guess(numbers, at)))
            });
        }
        Ok(())
    }
}
