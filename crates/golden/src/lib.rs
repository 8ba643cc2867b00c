//! Holds the formats on the wire, on disk and in the object store against the files in `tests/golden`. Only tests use it.
//!
//! A file has a line for each struct and each variant that serde reaches from the types it is given, so none can be forgotten.
//! What is encoded by hand has a line of sample bytes. Each line begins with the cluster version that brought it in.

mod layout;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{Display, Write};
use std::path::{Path, PathBuf};

use serde::Deserialize;

/// `scripts/golden` sets it to `add` or `rename`.
const MODE_VARIABLE: &str = "GOLDEN";
const HEADING: &str = "# Written by scripts/golden, at cluster version ";
const SAMPLE_BYTES_A_LINE: usize = 48;

const ADVICE: &str = "\
Data outlives the build that wrote it. So a line of a released cluster version must not change: see last-release.toml.
To change a format, keep the old form and add a new one, such as a variant at the end of an enum. Then run `scripts/golden`,
which lets the lines of an unreleased version come, go and change. If only names have changed, run `scripts/golden --rename`.";

const UNMARKED_ADVICE: &str = "a struct that derives `Numbered` can be stored only through `codec::stored`";

/// The formats of one golden file, as the code has them now.
#[derive(Debug, Default)]
pub struct Formats {
    lines: BTreeSet<String>,
    /// What has numbered fields in it, though its stored form does not say so.
    unmarked: Vec<String>,
}

impl Formats {
    /// Adds the layout of `T`, which is called `name` here, and of all that is in it.
    #[must_use]
    pub fn layout<T: Deserialize<'static>>(mut self, name: &str) -> Self {
        let lines = layout::lines_of::<T>(name);
        if lines.iter().any(|line| line.contains("numbered: [Field<")) {
            self.unmarked.push(name.into());
        }
        self.lines.extend(lines);
        self
    }

    /// The same, for what is stored with a mark or a format version, which tells it from data without numbered fields.
    #[must_use]
    pub fn numbered<T: Deserialize<'static>>(mut self, name: &str) -> Self {
        self.lines.extend(layout::lines_of::<T>(name));
        self
    }

    /// Adds an example of something that is encoded by hand.
    #[must_use]
    pub fn bytes(mut self, name: &str, bytes: &[u8]) -> Self {
        let is_padding = |at, row: &[u8]| at + row.len() < bytes.len() && row.iter().all(|byte| *byte == 0);
        let rows = (0..).step_by(SAMPLE_BYTES_A_LINE).zip(bytes.chunks(SAMPLE_BYTES_A_LINE));
        for (at, row) in rows.filter(|(at, row)| !is_padding(*at, row)) {
            let hex: String = row.iter().map(|byte| format!("{byte:02x}")).collect();
            self.lines.insert(format!("{name}, from byte {at:04} = {hex}"));
        }
        self
    }

    /// Adds a name or a number that every build must arrive at.
    #[must_use]
    pub fn text(mut self, name: &str, text: impl Display) -> Self {
        self.lines.insert(format!("{name} = {text}"));
        self
    }

    /// Panics unless they match the file called `name`. `newest` is the newest cluster version that this build speaks.
    pub fn check(self, name: &str, newest: u16) {
        assert!(self.unmarked.is_empty(), "{:?} would not open if older: {UNMARKED_ADVICE}", self.unmarked);
        self.compare(name, newest);
    }

    fn compare(self, name: &str, newest: u16) {
        let released = last_released_version();
        let path = path_of(name);
        let golden = std::fs::read_to_string(&path).unwrap_or_default();
        match self.review(&golden, (released, newest), std::env::var(MODE_VARIABLE).ok().as_deref()) {
            Ok(text) if text == golden => {}
            Ok(text) => std::fs::write(path, text).expect("the golden file can be written"),
            Err(difference) => {
                panic!("tests/golden/{name}.txt does not match the code.\n\n{difference}\n{ADVICE}\n")
            }
        }
    }

    /// The same, for formats that are never stored. Nobody depends on those until a version that has them is released, so
    /// until then the file may lag behind the code.
    pub fn check_wire(self, name: &str, newest: u16) {
        let golden = std::fs::read_to_string(path_of(name)).unwrap_or_default();
        if has_released_lines(&golden, last_released_version()) || std::env::var_os(MODE_VARIABLE).is_some() {
            self.compare(name, newest);
        }
    }

    /// What the file should hold from now on, or else how the formats differ from it.
    fn review(
        &self,
        golden: &str,
        (released, newest): (u16, u16),
        mode: Option<&str>,
    ) -> Result<String, String> {
        let written_at =
            golden.lines().next().and_then(|it| it.strip_prefix(HEADING)?.parse().ok()).unwrap_or(0);
        let since: BTreeMap<_, _> =
            golden.lines().skip(1).filter_map(|line| line.split_once(' ')).map(|(a, b)| (b, a)).collect();
        let gone: Vec<_> = since.keys().filter(|line| !self.lines.contains(**line)).collect();
        let added: Vec<_> = self.lines.iter().filter(|line| !since.contains_key(line.as_str())).collect();
        let is_allowed = match mode {
            Some("rename") => gone.len() == added.len() && newest == written_at,
            Some(_) if newest > released => {
                gone.iter().all(|line| since[**line].parse().is_ok_and(|version: u16| version > released))
            }
            _ => gone.is_empty() && added.is_empty() && newest == written_at,
        };
        let mut text = String::new();
        if !is_allowed {
            gone.iter().for_each(|line| _ = writeln!(text, "  was: {line}"));
            added.iter().for_each(|line| _ = writeln!(text, "  now: {line}"));
            return Err(format!(
                "{text}\nThe file is of cluster version {written_at}, and this build's newest is {newest}."
            ));
        }
        let (newest, name_of) =
            (newest.to_string(), |line: &str| line.split(" = ").next().map(str::to_owned));
        for line in &self.lines {
            let renamed = || gone.iter().find(|old| name_of(old) == name_of(line)).map(|old| &since[**old]);
            _ = writeln!(text, "{} {line}", since.get(line.as_str()).or_else(renamed).unwrap_or(&&*newest));
        }
        Ok(format!("{HEADING}{newest}\n{text}"))
    }
}

fn path_of(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../tests/golden/{name}.txt"))
}

fn has_released_lines(golden: &str, released: u16) -> bool {
    golden.lines().filter_map(|line| line.split_once(' ')?.0.parse().ok()).any(|since: u16| since <= released)
}

/// The cluster version of the last release. Lines up to that one never change.
pub fn last_released_version() -> u16 {
    let last_release = include_str!("../../../tests/golden/last-release.toml");
    let version = last_release.lines().find_map(|line| line.strip_prefix("cluster_version = ")?.parse().ok());
    version.expect("last-release.toml names a cluster version")
}

#[cfg(test)]
#[allow(dead_code, reason = "only the types' layouts matter")]
mod tests {
    use super::*;

    #[derive(Deserialize)]
    enum Outer {
        Nothing,
        Both(Option<Inner>, Result<u8, Inner>),
    }

    #[derive(Deserialize)]
    enum Inner {
        List(Vec<u64>),
        Named { count: u32, by_name: BTreeMap<String, bool> },
    }

    #[test]
    fn every_variant_is_found_however_deep() {
        let lines: Vec<_> = Formats::default().layout::<Outer>("root").lines.into_iter().collect();
        let expected = [
            "Inner 00 List = [u64]",
            "Inner 01 Named = {count: u32, by_name: {string: bool}}",
            "Outer 00 Nothing = ()",
            "Outer 01 Both = (Inner?, Result<u8, Inner>)",
            "Result<u8, Inner> 00 Ok = u8",
            "Result<u8, Inner> 01 Err = Inner",
            "root = Outer",
        ];
        assert_eq!(lines, expected);
    }

    #[test]
    fn a_format_may_be_added_with_a_new_version_and_never_changed() {
        let first = || Formats::default().text("a", 1);
        let golden = first().review("", (0, 1), Some("add")).unwrap();
        assert_eq!(first().review(&golden, (1, 1), None), Ok(golden.clone()));

        let (longer, changed) = (first().text("b", 2), Formats::default().text("a", 2));
        assert!(longer.review(&golden, (1, 1), Some("add")).is_err());
        assert!(longer.review(&golden, (1, 2), None).is_err());
        assert!(longer.review(&golden, (1, 2), Some("add")).unwrap().ends_with("2\n1 a = 1\n2 b = 2\n"));
        let refusal = changed.review(&golden, (1, 2), Some("add")).unwrap_err();
        assert!(refusal.contains("was: a = 1\n  now: a = 2"));
    }

    #[test]
    fn wire_formats_are_held_from_the_release_of_their_version() {
        let golden = format!("{HEADING}5\n4 a = 1\n5 b = 2\n");
        assert!(!has_released_lines(&golden, 3) && has_released_lines(&golden, 4));
    }

    #[test]
    fn only_the_formats_of_an_unreleased_version_may_change() {
        let golden = format!("{HEADING}2\n1 a = 1\n2 b = 2\n");
        let later = Formats::default().text("a", 1).text("b", 3).text("c", 4);
        assert!(later.review(&golden, (1, 2), Some("add")).unwrap().ends_with("1 a = 1\n2 b = 3\n2 c = 4\n"));
        assert!(later.review(&golden, (2, 2), Some("add")).is_err());
        assert!(later.review(&golden, (2, 3), Some("add")).is_err());
        assert!(later.review(&golden, (2, 2), Some("rename")).is_err());
        assert!(Formats::default().text("a", 2).text("b", 2).review(&golden, (1, 2), Some("add")).is_err());
    }
}
