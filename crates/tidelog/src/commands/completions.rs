//! `tidelog completions`

use std::io::Write;

use anyhow::Result;
use clap_complete::Shell;

#[derive(Debug, clap::Args)]
#[command(after_help = "For example, put this in ~/.bashrc:  source <(tidelog completions bash)")]
pub struct Args {
    shell: Shell,
}

pub fn run(args: Args, mut parser: clap::Command) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut parser, "tidelog", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}
