//! `tidelog node --config FILE`. The file's keys are the flags' names, and its values become their
//! defaults. So a flag beats the environment, which beats the file, and one parser checks all three.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Command;
use toml::Value;

use crate::usage::Usage;

/// Gives `parser` the defaults from the file that this process's own command line names, if any.
pub fn apply(parser: Command) -> Result<Command> {
    let matches = parser.clone().ignore_errors(true).try_get_matches().unwrap_or_default();
    let Some(("node", node)) = matches.subcommand() else { return Ok(parser) };
    let Some(path) = node.get_one::<PathBuf>("config") else { return Ok(parser) };
    let context = || format!("cannot use the config file {}", path.display());
    let settings: toml::Table =
        std::fs::read_to_string(path).with_context(context)?.parse().with_context(context)?;
    settings
        .into_iter()
        .try_fold(parser, |parser, (key, value)| set_default(parser, &key, value))
        .with_context(context)
}

fn set_default(parser: Command, key: &str, value: Value) -> Result<Command, Usage> {
    let id = key.replace('-', "_");
    let has_it =
        |node: &Command| node.get_arguments().any(|flag| flag.get_id() == &id && !flag.is_hide_set());
    if !parser.find_subcommand("node").is_some_and(has_it) {
        return Err(Usage(format!("`{key}` is not a setting: `tidelog node --help` lists them")));
    }
    let text = as_flag(value);
    Ok(parser
        .mut_subcommand("node", |node| node.mut_arg(id, |flag| flag.default_value(text).required(false))))
}

fn as_flag(value: Value) -> String {
    match value {
        Value::String(text) => text,
        Value::Array(items) => items.into_iter().map(as_flag).collect::<Vec<_>>().join(","),
        other => other.to_string(),
    }
}
