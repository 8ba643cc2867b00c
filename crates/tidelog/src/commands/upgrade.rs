//! `tidelog upgrade`

use anyhow::{Context, Result};
use serde_json::json;
use tidelog_client::Error;
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{Stream, Version};

use crate::session::Session;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The new cluster version. Nodes can then no longer run a build that does not speak it
    #[arg(long, value_name = "VERSION")]
    to: u16,
    #[command(flatten)]
    session: Session,
}

pub async fn run(Args { to, session }: Args) -> Result<()> {
    session.admin()?.upgrade(Version(to)).await?;
    if Version(to) >= Version::SAFEGUARDS {
        let unfinished = || {
            format!("the cluster is at version {to}, but its topics' keys are not all known: run this again")
        };
        read_all_topics(&session).await.with_context(unfinished)?;
    }
    session.answer(json!({"outcome": "done", "version": to}), format_args!("The cluster is at version {to}."))
}

/// Until this has ended, a key from before the upgrade can still be put in a second slot.
async fn read_all_topics(session: &Session) -> Result<()> {
    let mut topics = session.admin()?.streams().await?;
    topics.retain(|it| it.hash.slots().is_some());
    if !topics.is_empty() {
        eprintln!("The version is switched on.");
        // For that long, a Kafka listener may go by what it heard before.
        tokio::time::sleep(2 * REQUEST_TIMEOUT).await;
    }
    read_topics(session, topics).await
}

/// Tells their slots what they had before version 3. One that cannot be read does not keep the others from it.
pub async fn read_topics(session: &Session, topics: Vec<Stream>) -> Result<()> {
    let (client, mut outcome) = (session.client()?, Ok(()));
    if !topics.is_empty() {
        eprintln!("Reading {} topics, to learn which slots have their keys.", topics.len());
    }
    for topic in topics {
        match client.claim_old_keys(&topic.name).await {
            Ok(0) | Err(Error::StreamDeleted(_) | Error::Refused(Refusal::UnknownStream(_))) => {}
            Ok(shared) => eprintln!(
                "Topic `{}` has {shared} keys that native producers and Kafka's may both have placed. Kafka's are now refused them, except any that they have claimed since the upgrade began.",
                topic.name
            ),
            Err(error) => outcome = outcome.and(Err(error.into())),
        }
    }
    outcome
}
