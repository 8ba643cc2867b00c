//! `tidelog group list | describe | reset | delete`

use anyhow::Result;
use serde_json::{Value, json};
use tidelog_client::{GroupDescription, GroupSummary};
use tidelog_protocol::HashRange;

use crate::output;
use crate::place::Place;
use crate::session::Session;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    session: Session,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Show every group, or those of one stream. Kafka's groups are managed with Kafka's tools
    List {
        /// The stream's name
        stream: Option<String>,
    },
    /// Show a group's members, and about how many records it has yet to commit
    Describe {
        /// The stream's name
        stream: String,
        /// The group's name
        group: String,
    },
    /// Move a group that has no members, or make it there
    #[command(mut_group("Place", |place| place.required(true)))]
    Reset {
        /// The stream's name
        stream: String,
        /// The group's name
        group: String,
        #[command(flatten)]
        place: Place,
    },
    /// Forget a group that has no members
    Delete {
        /// The stream's name
        stream: String,
        /// The group's name
        group: String,
    },
}

pub async fn run(Args { action, session }: Args) -> Result<()> {
    let admin = session.admin()?;
    match action {
        Action::List { stream } => {
            let mut groups = admin.groups().await?;
            groups.retain(|group| stream.as_ref().is_none_or(|stream| group.stream == *stream));
            print_list(&groups, session.json)
        }
        Action::Describe { stream, group } => {
            let description = admin.describe_group(&stream, &group).await?;
            if session.json {
                output::line(for_scripts(&description))
            } else {
                print_for_people(&description)
            }
        }
        Action::Reset { stream, group, place } => {
            admin
                .reset_group(&stream, &group, place.start(&session.client()?, &stream, HashRange::ALL).await?)
                .await?;
            session.answer(json!({"outcome": "done"}), format_args!("Moved {group}."))
        }
        Action::Delete { stream, group } => {
            admin.delete_group(&stream, &group).await?;
            session.answer(json!({"outcome": "done"}), format_args!("Deleted {group}."))
        }
    }
}

fn print_list(groups: &[GroupSummary], json: bool) -> Result<()> {
    if json {
        return groups.iter().try_for_each(|GroupSummary { stream, name, members }| {
            output::line(json!({"stream": stream, "name": name, "members": members}))
        });
    }
    let rows =
        groups.iter().map(|GroupSummary { stream, name, members }| format!("{stream}\t{name}\t{members}"));
    output::table("STREAM\tGROUP\tMEMBERS", rows)
}

fn for_scripts(group: &GroupDescription) -> Value {
    let members = group.members.iter().map(|(member, lag)| {
        let owned: Vec<_> = member.owned.iter().map(HashRange::to_string).collect();
        json!({"id": member.id.to_string(), "label": member.label, "ranges": owned, "lag": lag})
    });
    json!({"checkpoint": group.committed.to_string(), "lag": group.lag, "members": members.collect::<Value>()})
}

fn print_for_people(group: &GroupDescription) -> Result<()> {
    let members = output::count(group.members.len() as u64, "member");
    output::line(format_args!("{members}, about {} behind.", output::count(group.lag, "record")))?;
    if group.members.is_empty() {
        return Ok(());
    }
    let rows = group.members.iter().map(|(member, lag)| {
        format!("{}\t{}\t{lag}\t{}", member.id, member.label.escape_debug(), output::list(&member.owned))
    });
    output::table("\nMEMBER\tLABEL\tLAG\tHASHES", rows)
}
