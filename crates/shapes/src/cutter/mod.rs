//! Choosing a shape for each value of a stream.

mod scan;
mod template;
mod trial;

use self::scan::Scan;
use self::template::Template;
use self::trial::Trial;
use crate::Shape;
use crate::fit::Fitter;

const MOST_VALUE_BYTES: usize = 16 << 10;
const MOST_TEMPLATES: usize = 64;
/// A value is fitted to so many shapes at most, before it is scanned.
const MOST_GUESSES: usize = 8;
/// A value that does not fit its template, after so many have, is taken for an oddity.
const ROWS_BETWEEN_ODDITIES: u32 = 256;
/// Shapes only widen, so a burst of odd values would otherwise cost bytes for ever.
const VALUES_BETWEEN_FRESH_STARTS: u32 = 1 << 20;
/// So many of a shape's first rows are printed and compared, and then one in the other.
const FIRST_ROWS_CHECKED: u32 = 4;
const CHECKED_ONE_IN: u32 = 256;
/// A scan that gives no row costs this much credit, and each row earns one.
const FUTILE_SCAN_COST: u32 = 16;
const MOST_CREDIT: u32 = 2 * MOST_TEMPLATES as u32 * FUTILE_SCAN_COST;
const SCANNED_ONE_IN_WITHOUT_CREDIT: u32 = 64;
/// The names of a value's members are looked for in so much of it.
const OUTLINED_BYTES: usize = 1024;

/// Cuts the values of one stream. All that it knows is a cache, and what it gives depends only on the values so far.
#[derive(Debug)]
pub struct Cutter {
    /// The latest used is first, each after its values' [`outline`].
    templates: Vec<(u32, Box<Template>)>,
    /// The last two values had one template.
    is_steady: bool,
    values: u32,
    credit: u32,
    trial: Option<Trial>,
    fitter: Fitter,
    scan: Scan,
}

impl Default for Cutter {
    /// One for records that travel or are stored as rows. It leaves values plain while zstd would make less of them so.
    fn default() -> Self {
        Self { trial: Some(Trial::default()), ..Self::without_trials() }
    }
}

impl Cutter {
    /// One that gives every row that it can, for a caller who judges those itself.
    pub fn without_trials() -> Self {
        let (templates, fitter, scan) = Default::default();
        Self { templates, is_steady: false, values: 0, credit: MOST_CREDIT, trial: None, fitter, scan }
    }

    /// Appends a value's row to `out`, and gives its shape. Or it appends nothing, and the value should stay plain.
    #[inline]
    pub fn cut(&mut self, key: &[u8], value: &[u8], out: &mut Vec<u8>) -> Option<&Shape> {
        if !(1..=MOST_VALUE_BYTES).contains(&value.len()) || self.trial.as_mut().is_some_and(Trial::skips) {
            return None;
        }
        let row = self.make_row(key, value).map(|bytes| self.fitter.row(bytes));
        let cut = row.and_then(|row| Some((self.templates[0].1.shape.as_ref()?, row)));
        let is_used = self.trial.as_mut().is_none_or(|trial| trial.take(key, value, cut));
        let (shape, row) = cut.filter(|_| is_used)?;
        out.extend_from_slice(row);
        Some(shape)
    }

    /// Gives the length of the fitter's row, whose template is then the first.
    fn make_row(&mut self, key: &[u8], value: &[u8]) -> Option<usize> {
        self.values = self.values.wrapping_add(1);
        if self.values.is_multiple_of(VALUES_BETWEEN_FRESH_STARTS) {
            self.templates.clear();
        }
        let may_scan =
            self.credit >= FUTILE_SCAN_COST || self.values.is_multiple_of(SCANNED_ONE_IN_WITHOUT_CREDIT);
        if self.templates.is_empty() && !may_scan {
            return None;
        }
        self.fitter.load(value);
        let bytes = self.guess(key).or_else(|| may_scan.then(|| self.learn(key))?)?;
        let (template, row) = (&mut self.templates[0].1, self.fitter.row(bytes));
        let is_checked = template.rows < FIRST_ROWS_CHECKED || template.rows.is_multiple_of(CHECKED_ONE_IN);
        if is_checked && !prints(template.shape.as_ref()?, key, row, value) {
            debug_assert!(false, "a row of {:?} does not print {}", template.shape, value.escape_ascii());
            // It stays due for a check, so this shape's next rows are compared too.
            return None;
        }
        template.rows = template.rows.wrapping_add(1);
        self.credit = MOST_CREDIT.min(self.credit + 1);
        (bytes <= value.len() - value.len().div_ceil(8)).then_some(bytes)
    }

    /// Tries the shapes that the value is likely to have.
    #[inline]
    fn guess(&mut self, key: &[u8]) -> Option<usize> {
        let was_steady = std::mem::take(&mut self.is_steady);
        if was_steady && let Some(bytes) = self.fitter.fit(self.templates.first()?.1.shape.as_ref()?, key) {
            self.is_steady = true;
            return Some(bytes);
        }
        let outline = outline(self.fitter.value());
        let alike =
            self.templates.iter().enumerate().skip(was_steady.into()).filter(|(_, it)| it.0 == outline);
        let mut shapes =
            alike.filter_map(|(place, it)| Some((place, it.1.shape.as_ref()?))).take(MOST_GUESSES);
        let (place, bytes) = shapes.find_map(|(place, shape)| Some((place, self.fitter.fit(shape, key)?)))?;
        self.templates[..=place].rotate_right(1);
        self.is_steady = place == 0;
        Some(bytes)
    }

    /// Scans the value, and makes or widens its template.
    #[inline(never)]
    fn learn(&mut self, key: &[u8]) -> Option<usize> {
        let credit = self.credit;
        self.credit = credit.saturating_sub(FUTILE_SCAN_COST);
        self.scan.read(key, self.fitter.value())?;
        let Some(place) = self.templates.iter().position(|it| it.1.skeleton == self.scan.skeleton) else {
            let value = self.fitter.value();
            self.templates.truncate(MOST_TEMPLATES - 1);
            self.templates.insert(0, (outline(value), Box::new(Template::of(&self.scan, value))));
            return None;
        };
        self.templates[..=place].rotate_right(1);
        let template = &mut self.templates[0].1;
        let bytes = template.shape.as_ref().and_then(|shape| self.fitter.fit(shape, key)).or_else(|| {
            let missed_at = std::mem::replace(&mut template.missed_at, template.rows);
            (template.rows.wrapping_sub(missed_at) < ROWS_BETWEEN_ODDITIES).then_some(())?;
            template.widen(&self.scan, key, &mut self.fitter);
            self.fitter.fit(template.shape.as_ref()?, key)
        })?;
        self.credit = credit;
        Some(bytes)
    }
}

fn prints(shape: &Shape, key: &[u8], row: &[u8], value: &[u8]) -> bool {
    let mut printed = Vec::new();
    shape.print(key, row, &mut printed);
    printed == value
}

/// A hash of the ends of a value's members' names, wherever they lie. It has no branch, so it takes 16 bytes at a time.
fn outline(value: &[u8]) -> u32 {
    let value = &value[..value.len().min(OUTLINED_BYTES)];
    let Some(count) = value.len().checked_sub(4) else { return 0 };
    let [first, second, third, quotes, colons] = [0, 1, 2, 3, 4].map(|skipped| &value[skipped..][..count]);
    let mut sums = [0u8; 3];
    for at in 0..count {
        let mask = u8::from((quotes[at] == b'"') & (colons[at] == b':')).wrapping_neg();
        sums[0] = sums[0].wrapping_add(first[at] & mask);
        sums[1] = sums[1].wrapping_add(second[at] & mask);
        sums[2] = sums[2].wrapping_add(third[at] & mask);
    }
    u32::from_le_bytes([sums[0], sums[1], sums[2], 0])
}
