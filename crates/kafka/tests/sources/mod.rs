use std::fs;
use std::path::{Path, PathBuf};

/// Every Rust file in a folder, at any depth.
pub fn under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let all = paths.flat_map(|it| if it.is_dir() { under(&it) } else { vec![it] });
    all.filter(|it| it.extension().is_some_and(|it| it == "rs")).collect()
}
