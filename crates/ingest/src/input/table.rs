//! CSV: a header that names the columns, and a record in each row.

use std::io::{BufRead, Read};

use anyhow::{Context, Result, bail, ensure};
use csv::{ByteRecord, ReaderBuilder};
use serde::Serializer;

use super::quotes::{CheckedQuotes, Fault};
use super::text::{Lines, MAX_LINE_BYTES, NOT_TEXT, is_text, without_marks};
use super::{Form, Record, Sink};

const DELIMITERS: &[u8] = b",;\t|";
/// A spreadsheet may have a title above its header.
const MAX_TITLE_LINES: u64 = 20;
/// What spreadsheets call a row of sums, which would count every record twice.
const TOTALS: [&str; 4] = ["total", "totals", "subtotal", "grand total"];

enum Key {
    Column(usize),
    OfAll(String),
}

/// The header's names, and the places of the columns that were asked for.
struct Columns {
    names: Vec<String>,
    key: Key,
    value: Option<usize>,
    key_seq: Option<usize>,
    /// The header has spaces around its names, so those around values are layout too.
    is_padded: bool,
}

pub fn read(input: impl BufRead, form: &Form, sink: &mut impl Sink) -> Result<()> {
    let mut lines = Lines::new(input, true);
    let Some(delimiter) = find_header(&mut lines, form)? else { return Ok(()) };
    let ends_in_lf = lines.ends_in_lf();
    // The last row may lack its line end.
    let input = CheckedQuotes::new(lines.into_rest().chain(&b"\n"[..]), delimiter).take(0);
    let (mut rows, mut row) = (parser(delimiter).from_reader(input), ByteRecord::new());
    let (mut columns, mut least_number) = (None::<Columns>, 0);
    loop {
        rows.get_mut().set_limit(MAX_LINE_BYTES as u64);
        let is_over = !rows.read_byte_record(&mut row)?;
        let fault = rows.get_ref().get_ref().fault();
        // The parser counts LFs, from 1, and has yet to take that of a row which ends in CR LF.
        let own_lfs = memchr::memchr_iter(b'\n', row.as_slice()).count() as u64
            + u64::from(ends_in_lf && fault.is_none());
        let number = (rows.position().line() - 1).saturating_sub(own_lfs).max(least_number);
        least_number = number + 1;
        let place = || format!("line {}", number + 1);
        ensure!(
            rows.get_ref().limit() > 0,
            "the row at {} is over 8 MiB, or has a quote that is never closed",
            place()
        );
        match fault {
            Some(Fault::NeverClosed) => bail!("{} has a quote that is never closed", place()),
            Some(Fault::TextAfterClosing) => bail!(
                "{} has a quote that is not closed at its field's end: close it, and double any quote inside it",
                place()
            ),
            None if is_over => return Ok(()),
            None => {}
        }
        ensure!(is_text(row.as_slice()), "{} {NOT_TEXT}", place());
        match &columns {
            None => columns = Some(Columns::new(&row, form).with_context(place)?),
            Some(columns) if columns.has_no_record(&row) => {}
            Some(columns) => {
                let key_seq = columns.check(&row).with_context(place)?;
                sink.take(number, || Ok(Record { key_seq, ..columns.record(&row) }));
            }
        }
    }
}

fn parser(delimiter: u8) -> ReaderBuilder {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    builder
}

fn is_named(field: &[u8], name: &str) -> bool {
    // The parser leaves a field's quotes on if a byte-order mark comes before them.
    let quoted = field.strip_prefix("\u{feff}\"".as_bytes()).and_then(|it| it.strip_suffix(b"\""));
    let text = String::from_utf8_lossy(quoted.unwrap_or(without_marks(field)).trim_ascii());
    text.chars().flat_map(char::to_lowercase).eq(name.chars().flat_map(char::to_lowercase))
}

/// Moves to the first line that has a column which was asked for, or several if none was, and gives its delimiter. An empty input has none.
fn find_header(lines: &mut Lines<impl BufRead>, form: &Form) -> Result<Option<u8>> {
    let (named, given) = (form.named_column(), form.delimiter);
    let (delimiters, mut first) = (if given.is_some() { given.as_slice() } else { DELIMITERS }, None);
    while let Some(number @ ..=MAX_TITLE_LINES) = lines.advance()? {
        let line = lines.line();
        ensure!(is_text(line), "line {} {NOT_TEXT}", number + 1);
        ensure!(!lines.is_too_long(), "line {} is over 8 MiB", number + 1);
        let mut widest = (1, None);
        for &delimiter in delimiters {
            let row = parser(delimiter).from_reader(line).into_byte_records().next().transpose()?;
            if named.is_some_and(|name| row.iter().flatten().any(|field| is_named(field, name))) {
                return Ok(Some(delimiter));
            }
            let names = row.iter().flatten().filter(|it| !it.trim_ascii().is_empty()).count();
            if named.is_none() && names > widest.0 {
                widest = (names, Some(delimiter));
            }
        }
        if widest.1.is_some() {
            return Ok(widest.1);
        }
        if first.is_none() && !line.trim_ascii().is_empty() {
            first = Some(String::from_utf8_lossy(line).into_owned());
        }
    }
    let Some(first) = first else { return Ok(None) };
    match named {
        Some(name) => bail!(
            "no header has a column `{name}`: check {} and --delimiter. The input begins `{first:.200}`",
            if form.key.is_some() { "its name" } else { "--key-column" }
        ),
        None => bail!(
            "no header has two columns: give --delimiter or --value-column. The input begins `{first:.200}`"
        ),
    }
}

impl Columns {
    fn new(header: &ByteRecord, form: &Form) -> Result<Self> {
        let names =
            Vec::from_iter(header.iter().map(|it| String::from_utf8_lossy(it.trim_ascii()).into_owned()));
        let mut seen = std::collections::BTreeSet::new();
        if let Some(name) = names.iter().find(|it| !it.is_empty() && !seen.insert(*it)) {
            bail!("two columns are called `{name}`");
        }
        let find = |name: &str| {
            let exact = names.iter().position(|it| it == name);
            exact.or_else(|| header.iter().position(|it| is_named(it, name))).with_context(|| {
                format!("the header has no column `{name}`, but only {:.200}", names.join(", "))
            })
        };
        Ok(Self {
            key: match &form.key_column {
                Some(name) => Key::Column(find(name)?),
                None => Key::OfAll(form.key.clone().context("give --key-column or --key")?),
            },
            value: form.value_column.as_deref().map(find).transpose()?,
            key_seq: form.key_seq_column.as_deref().map(find).transpose()?,
            is_padded: header.iter().any(|it| it != it.trim_ascii()),
            names,
        })
    }

    /// It is empty, or the header of another file that has been joined on.
    fn has_no_record(&self, row: &ByteRecord) -> bool {
        let is_header = match &self.names[..] {
            // One word in another case may as well be a key.
            [name] => without_marks(row.as_slice()).trim_ascii() == name.as_bytes(),
            names => row.len() == names.len() && row.iter().zip(names).all(|(it, name)| is_named(it, name)),
        };
        is_header || without_marks(row.as_slice()).trim_ascii().is_empty()
    }

    /// Demands that a row fits the header, and gives its `key_seq`.
    fn check(&self, row: &ByteRecord) -> Result<Option<u64>> {
        let named = self.names.iter().rposition(|it| !it.is_empty()).map_or(0, |last| last + 1);
        ensure!(
            row.len() >= named && row.iter().skip(named).all(|it| it.trim_ascii().is_empty()),
            "the header has {named} columns, and this row has {}: give each column, quote a field that has the delimiter in it, and take notes out",
            row.len()
        );
        let is_unnamed = |(field, name): (&[u8], &String)| name.is_empty() && !field.trim_ascii().is_empty();
        if self.value.is_none()
            && let Some(place) = row.iter().zip(&self.names).position(is_unnamed)
        {
            bail!("column {} has a value, and no name in the header", place + 1);
        }
        self.check_key(row)?;
        let parse = |column: usize| {
            let field = String::from_utf8_lossy(row[column].trim_ascii());
            field.parse().ok().with_context(|| {
                format!(
                    "`{}` is `{field:.40}`, which is not a whole number in plain digits",
                    self.names[column]
                )
            })
        };
        self.key_seq.map(parse).transpose()
    }

    /// Demands that a row's key is not something else that stands in its column.
    fn check_key(&self, row: &ByteRecord) -> Result<()> {
        let is_total =
            |field: &[u8]| TOTALS.iter().any(|it| is_named(field.strip_suffix(b":").unwrap_or(field), it));
        let Key::Column(column) = self.key else {
            ensure!(!is_total(row[0].trim_ascii()), "this looks like a row of totals: take it out");
            return Ok(());
        };
        let (key, key_name) = (row[column].trim_ascii(), &self.names[column]);
        ensure!(!key.is_empty(), "the key, `{key_name}`, is empty");
        ensure!(!is_total(key), "this looks like a row of totals: take it out, or give such a key as JSON");
        let is_a_name =
            |field: &[u8]| self.names.iter().any(|name| !name.is_empty() && is_named(field, name));
        let is_header = is_a_name(key)
            && row.iter().any(|it| is_named(it, key_name))
            && row.iter().filter(|it| is_a_name(it)).count() >= row.len().min(2);
        ensure!(
            !is_header,
            "this looks like a header with other columns than the first: send each table by itself, and take out a title that names `{key_name}`"
        );
        ensure!(
            row[column].starts_with(b"\"") || !key.starts_with(b"\""),
            "the key has a space before its quote, so the quotes would be part of it: take out either"
        );
        Ok(())
    }

    /// Fields stay text, as they are written: nothing is guessed of dates or numbers.
    fn record(&self, row: &ByteRecord) -> Record {
        let field = |column: usize| if self.is_padded { row[column].trim_ascii() } else { &row[column] };
        let whole_row = || {
            let named = self.names.iter().enumerate().filter(|(_, name)| !name.is_empty());
            let mut json = Vec::with_capacity(2 * row.as_slice().len());
            serde_json::Serializer::new(&mut json)
                .collect_map(named.map(|(column, name)| (name, String::from_utf8_lossy(field(column)))))
                .expect("strings can be written to memory");
            json
        };
        let value = self.value.map_or_else(whole_row, |column| field(column).into());
        let key = match &self.key {
            Key::Column(column) => row[*column].trim_ascii(),
            Key::OfAll(key) => key.as_bytes(),
        };
        Record { key: key.into(), value, ..Record::default() }
    }
}
