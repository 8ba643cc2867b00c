//! Old forms are converted where they are read, and nothing else knows of them.

use std::fs;
use std::path::{Path, PathBuf};

fn sources(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let all = paths.flat_map(|path| if path.is_dir() { sources(&path) } else { vec![path] });
    all.filter(|path| path.extension().is_some_and(|it| it == "rs")).collect()
}

#[test]
fn a_legacy_module_is_used_only_by_its_parent_and_by_the_golden_files() {
    let crates = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..")).unwrap();
    let (mut parents, mut strangers) = (0, Vec::new());
    for path in crates.flat_map(|it| sources(&it.unwrap().path().join("src"))) {
        let text = fs::read_to_string(&path).unwrap();
        // A checkpoint is read in a file of its own.
        let is_parent = text.contains("mod legacy;") || path.ends_with("checkpoint/token.rs");
        let is_within =
            path.iter().any(|part| ["legacy", "legacy.rs", "golden.rs"].iter().any(|it| part == *it));
        let uses_one = |line: &str| {
            !line.trim_start().starts_with("//") && line.replace("#legacy", "").contains("legacy::")
        };
        parents += usize::from(is_parent);
        strangers.extend((!is_parent && !is_within && text.lines().any(uses_one)).then_some(path));
    }
    assert!(parents > 0 && strangers.is_empty(), "{strangers:?} must use today's types");
}
