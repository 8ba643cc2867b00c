//! Only this crate may know Kafka's client libraries by name. The others go by the facts in `src/clients/table.rs`.

mod sources;

use std::fs;
use std::path::{Path, PathBuf};

/// The simulator's clients must give the names to be taken for those libraries.
const POSERS: &str = "sim/src/apps/kafka/libraries.rs";
/// In lower case, and without hyphens or underscores.
const NAMES: [&str; 10] = [
    "rdkafka",
    "kafkajs",
    "sarama",
    "franz",
    "java",
    "kafkapython",
    "aiokafka",
    "kafkago",
    "kcat",
    "confluent",
];

/// The path of a journal entry may.
fn names_a_library(line: &str) -> bool {
    line.split_whitespace().filter(|word| !word.contains("journal/")).any(|word| {
        let word = word.to_lowercase().replace(['-', '_'], "").replace("javascript", "");
        NAMES.iter().any(|name| word.contains(name))
    })
}

#[test]
fn no_other_crate_names_a_client_library() {
    let own = Path::new(env!("CARGO_MANIFEST_DIR"));
    let (ours, others): (Vec<_>, Vec<_>) = sources::under(own.parent().unwrap())
        .into_iter()
        .partition(|it| it.starts_with(own) || it.ends_with(POSERS));
    let mentions = |path: &PathBuf| {
        let text = fs::read_to_string(path).unwrap();
        let lines = (1..).zip(text.lines()).filter(|(_, line)| names_a_library(line));
        Vec::from_iter(lines.map(|(number, line)| format!("{}:{number}: {}", path.display(), line.trim())))
    };
    assert!(others.len() > 100 && ours.iter().flat_map(mentions).count() > 100, "the search is broken");
    let found = Vec::from_iter(others.iter().flat_map(mentions));
    assert!(found.is_empty(), "say what the client does, and not which it is:\n{}", found.join("\n"));
}
