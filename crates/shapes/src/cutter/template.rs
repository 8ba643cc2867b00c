//! What is known of the values that have one skeleton. Each field begins as narrow as the first value allows, and only widens.

use std::ops::Range;

use super::scan::Scan;
use crate::Shape;
use crate::field::Field;
use crate::fit::Fitter;
use crate::shape::Writer;

/// A trimmed field scales every number to its most places. Beyond so many, that costs more than a loose field's style.
const MOST_TRIMMED_PLACES: u8 = 9;

#[derive(Debug)]
pub(super) struct Template {
    pub skeleton: Vec<u8>,
    slots: Vec<Pattern>,
    /// From its second value on.
    pub shape: Option<Shape>,
    /// How many values have had that shape.
    pub rows: u32,
    /// Their count when one last did not fit.
    pub missed_at: u32,
}

/// A slot's text and fields, by turns. The last field is none.
type Pattern = Vec<(Vec<u8>, Field)>;

impl Template {
    pub fn of(scan: &Scan, value: &[u8]) -> Self {
        let pattern =
            |slot| parts(scan, slot).map(|(text, _, field)| (value[text].to_vec(), field)).collect();
        let slots = (0..scan.slots.len()).map(pattern).collect();
        Self { skeleton: scan.skeleton.clone(), slots, shape: None, rows: 0, missed_at: 0 }
    }

    /// Widens it to hold the fitter's value too, which has its skeleton.
    pub fn widen(&mut self, scan: &Scan, key: &[u8], fitter: &mut Fitter) {
        let (mut writer, mut at) = (Writer::default(), 0);
        for (place, (pattern, slot)) in self.slots.iter_mut().zip(&scan.slots).enumerate() {
            let mut widen_part = |((text, field), (its_text, span, found)): (&mut (Vec<u8>, Field), Part)| {
                (*text == fitter.value()[its_text]).then_some(())?;
                *field =
                    wider(*field, found).find(|it| fitter.end_of(*it, key, span.start) == Some(span.end))?;
                Some(())
            };
            let is_alike = pattern.len() == slot.fields.len() + 1
                && pattern.iter_mut().zip(parts(scan, place)).all(|it| widen_part(it).is_some());
            if !is_alike {
                *pattern = vec![(Vec::new(), Field::Text)];
            }
            writer.push(&fitter.value()[at..slot.span.start], Field::None);
            pattern.iter().for_each(|(text, field)| writer.push(text, *field));
            at = slot.span.end;
        }
        let shape = writer.finish().ok();
        if shape != self.shape {
            (self.shape, self.rows, self.missed_at) = (shape, 0, 0);
        }
    }
}

/// Where some text is, where the field after it is, and that field.
type Part = (Range<usize>, Range<usize>, Field);

fn parts(scan: &Scan, slot: usize) -> impl Iterator<Item = Part> {
    let slot = &scan.slots[slot];
    let fields =
        scan.fields[slot.fields.clone()].iter().cloned().chain([(slot.span.end..slot.span.end, Field::None)]);
    fields.scan(slot.span.start, |at, (span, field)| {
        Some((std::mem::replace(at, span.end)..span.start, span, field))
    })
}

/// The fields to try for a value that looks like `found`, where earlier ones were `known`. The narrowest is first.
fn wider(known: Field, found: Field) -> impl Iterator<Item = Field> {
    use Field::{Decimal, Hex, Key, Loose, Padded, Trimmed};
    let trimmed =
        |least, places| (1..=MOST_TRIMMED_PLACES).contains(&places).then_some(Trimmed { least, places });
    let others = match (known, found) {
        (Decimal { places: 0 }, Padded { .. }) => [Some(found), None, None],
        (Decimal { places: most } | Trimmed { places: most, .. }, Decimal { places }) => {
            let has_had_integers = matches!(known, Decimal { places: 0 } | Trimmed { least: 0, .. });
            [
                trimmed(1, most.max(places)).filter(|_| !has_had_integers),
                trimmed(0, most.max(places)),
                Some(Loose),
            ]
        }
        (Decimal { .. } | Padded { .. }, Hex { .. }) | (Key, _) => [Some(found), None, None],
        (Decimal { .. } | Trimmed { .. } | Padded { .. }, _) => [Some(Loose), None, None],
        _ => [None; 3],
    };
    [Some(known)].into_iter().chain(others).flatten()
}
