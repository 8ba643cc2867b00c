//! `tidelog node`

mod drain;

use anyhow::Result;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: drain::Action,
}

pub fn run(args: Args) -> Result<()> {
    crate::session::block_on(drain::run(args.action))
}
