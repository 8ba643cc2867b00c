//! Every documented scenario exists.

#![allow(clippy::disallowed_methods, reason = "these tests read the source tree")]

use std::fs;
use std::path::{Path, PathBuf};

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// The text of every Rust file under `path`.
fn sources(path: PathBuf) -> Vec<String> {
    if path.is_dir() {
        return entries(&path).flat_map(sources).collect();
    }
    path.extension()
        .filter(|it| *it == "rs")
        .and_then(|_| fs::read_to_string(&path).ok())
        .into_iter()
        .collect()
}

#[test]
fn every_documented_scenario_exists() {
    let page = fs::read_to_string(root().join("docs/internals/counterexamples.md")).unwrap();
    let scenarios = sources(root().join("crates/sim/tests/scenarios")).concat();
    let names = page.split('`').skip(1).step_by(2).filter(|code| code.matches('_').count() > 2);
    let missing: Vec<_> = names.filter(|name| !scenarios.contains(&format!("fn {name}("))).collect();
    assert!(missing.is_empty(), "{missing:#?}");
}
