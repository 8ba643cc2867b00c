//! Nothing is left out: every safety rule has a witness, and every documented scenario exists.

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

/// The same for the folder of this name in every crate.
fn sources_in(folder: &str) -> Vec<String> {
    entries(&root().join("crates")).flat_map(|package| sources(package.join(folder))).collect()
}

/// The string literal that follows each `call` in `text`.
fn arguments<'a>(text: &'a str, call: &'a str) -> impl Iterator<Item = &'a str> {
    text.split(call).skip(1).filter_map(|rest| rest.trim_start().strip_prefix('"')?.split('"').next())
}

/// A witness is a scenario that `needs` the rule, or a crate's own test that switches it off.
#[test]
fn every_rule_has_a_witness() {
    let (code, tests) = (sources_in("src"), sources_in("tests"));
    let rules: Vec<_> = code.iter().flat_map(|file| arguments(file, "marks::rule(")).collect();
    assert!(rules.len() > 30, "the rules were not found");

    let witnesses = |file: &str, rule: &str| {
        arguments(file, ".needs(").any(|needed| needed == rule)
            || (file.contains("marks::watch(Some(") && file.contains(&format!("\"{rule}\"")))
    };
    let idle: Vec<_> = rules.iter().filter(|rule| !tests.iter().any(|file| witnesses(file, rule))).collect();
    assert!(idle.is_empty(), "no test shows that these rules are needed: {idle:#?}");
}

#[test]
fn every_documented_scenario_exists() {
    let page = fs::read_to_string(root().join("docs/counterexamples.md")).unwrap();
    let scenarios = sources(root().join("crates/sim/tests/scenarios")).concat();
    let names = page.split('`').skip(1).step_by(2).filter(|code| code.matches('_').count() > 2);
    let missing: Vec<_> = names.filter(|name| !scenarios.contains(&format!("fn {name}("))).collect();
    assert!(missing.is_empty(), "{missing:#?}");
}
