//! The flags that name a place in a stream, for a reader or a group to start from.

use anyhow::Result;
use tidelog_client::Start;

#[derive(Debug, clap::Args)]
pub struct Place {
    /// Where to begin, if no checkpoint or group says
    #[arg(long, value_enum, default_value = "start")]
    from: Origin,
    /// Go on after the records that this token covers
    #[arg(long, value_name = "TOKEN", allow_hyphen_values = true)]
    checkpoint: Option<String>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Origin {
    /// The oldest record that is kept
    Start,
    /// After every record that is saved so far
    End,
}

impl Place {
    pub fn start(&self) -> Result<Start> {
        Ok(match (&self.checkpoint, self.from) {
            (Some(token), _) => Start::Checkpoint(token.parse()?),
            (None, Origin::Start) => Start::Earliest,
            (None, Origin::End) => Start::Latest,
        })
    }
}
