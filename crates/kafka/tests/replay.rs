//! The simulator replays the gateways and the client's async half. These are the rules for that which Clippy cannot check.

mod sources;

use std::fs;
use std::path::Path;

/// What a line, with the next, leaves to a generator that no seed sets.
fn chance_in(line: &str, next: &str) -> Option<&'static str> {
    if line.contains("select! {") && next.trim() != "biased;" {
        Some("begin a `select!` with `biased;`")
    } else if line.contains("watch::") {
        Some("a `watch` wakes its receivers in a random order: use a `Notify`")
    } else if ["RandomState", "HashMap", "HashSet"].iter().any(|it| line.contains(it)) {
        Some("use `FastMap`, `FastSet` or `ambient::random`")
    } else {
        None
    }
}

#[test]
fn async_code_leaves_nothing_to_an_unseeded_generator() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let paths = ["kafka", "kinesis", "client", "ports"]
        .map(|it| sources::under(&crates.join(it).join("src")))
        .concat();
    assert!(
        paths.len() > 100 && chance_in("tokio::select! {", "a = b => {}").is_some(),
        "the search is broken"
    );
    let mut found = Vec::new();
    for path in paths {
        let text = fs::read_to_string(&path).unwrap();
        for (number, (line, next)) in (1..).zip(text.lines().zip(text.lines().skip(1))) {
            found.extend(chance_in(line, next).map(|rule| format!("{}:{number}: {rule}", path.display())));
        }
    }
    assert!(found.is_empty(), "{}", found.join("\n"));
}
