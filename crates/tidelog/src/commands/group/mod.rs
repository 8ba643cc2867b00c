//! `tidelog group list | describe | skip | reset | delete | admit | free-transactional-id`

mod describe;
mod list;

use anyhow::{Result, anyhow};
use serde_json::json;
use tidelog_client::{Admin, Error, GroupDescription, KafkaGroup, Uncommitted};
use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{HashRange, PartitionId, Stream};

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
    /// Show every group, Kafka's too, or those of one stream
    List {
        /// The stream's name
        stream: Option<String>,
    },
    /// Show a group's members, how far behind it is, and the oldest record that it has yet to commit
    Describe(Named),
    /// Have a group pass over one record that its members fail on. The record stays in the stream
    Skip {
        #[command(flatten)]
        named: Named,
        /// The record's partition, as the group's members see it
        #[arg(long)]
        partition: u64,
        /// Its offset there
        #[arg(long)]
        offset: u64,
    },
    /// Move a native group that has no members, or make it there
    #[command(mut_group("Place", |place| place.required(true)))]
    Reset {
        /// The stream's name
        stream: String,
        /// The group's name
        group: String,
        #[command(flatten)]
        place: Place,
    },
    /// Forget a native group that has no members
    Delete {
        /// The stream's name
        stream: String,
        /// The group's name
        group: String,
    },
    /// After a restore or a backup, let groups that have no commits begin where they choose. First reset any that the loss took
    Admit {
        /// The streams' names
        #[arg(required_unless_present = "all")]
        streams: Vec<String>,
        /// Every stream
        #[arg(long, conflicts_with = "streams")]
        all: bool,
    },
    /// Abort what one of Kafka's transactional ids has open, and let any credential take the id
    FreeTransactionalId {
        /// Its producer's `transactional.id`
        id: String,
    },
}

pub async fn run(Args { action, session }: Args) -> Result<()> {
    let admin = session.admin()?;
    match action {
        Action::List { stream } => list::run(&admin, stream, session.json).await,
        Action::Describe(named) => {
            describe::run(&admin, &named.stream, named.find(&admin).await?, session.json).await
        }
        Action::Skip { named, partition, offset } => {
            let Uncommitted { key, saved_at, .. } = skip(&admin, &named, partition, offset).await?;
            let (key, time) = (String::from_utf8_lossy(&key), output::time(saved_at));
            session.answer(
                json!({"outcome": "done", "key": key, "saved_at_ms": saved_at}),
                format_args!(
                    "{} will pass over the record of key {key:?} that was saved at {time}.",
                    named.group
                ),
            )
        }
        Action::Reset { stream, group, place } => {
            admin
                .reset_group(&stream, &group, place.start(&session.client()?, &stream, HashRange::ALL).await?)
                .await?;
            note_kafkas(&admin, &stream, &group).await;
            session.answer(json!({"outcome": "done"}), format_args!("Moved {group}."))
        }
        Action::Delete { stream, group } => {
            let outcome = admin.delete_group(&stream, &group).await;
            if let Err(Error::Refused(Refusal::NotFound(_))) = outcome {
                note_kafkas(&admin, &stream, &group).await;
            }
            outcome?;
            session.answer(json!({"outcome": "done"}), format_args!("Deleted {group}."))
        }
        Action::Admit { mut streams, all } => {
            if all {
                streams.extend(admin.streams().await?.into_iter().map(|it| it.name));
            }
            for stream in &streams {
                admin.admit_groups(stream).await?;
            }
            session.answer(
                json!({"outcome": "done"}),
                format_args!("Admitted new groups to {} stream(s).", streams.len()),
            )
        }
        Action::FreeTransactionalId { id } => {
            admin.free_transactional_id(&id).await?;
            session.answer(json!({"outcome": "done"}), format_args!("Freed {id}."))
        }
    }
}

/// Which group is meant.
#[derive(Debug, clap::Args)]
struct Named {
    /// The stream's name
    stream: String,
    /// The group's name
    group: String,
    /// Mean Kafka's group, though the stream has a native one of the same name
    #[arg(long)]
    kafka: bool,
}

enum Group {
    Native(GroupDescription),
    Kafka(Box<Stream>, KafkaGroup),
}

impl Named {
    async fn find(&self, admin: &Admin) -> Result<Group> {
        let Self { stream, group, kafka } = self;
        let missing = match *kafka {
            true => anyhow!("no Kafka group `{group}` reads `{stream}`: `tidelog group list` lists them all"),
            false => match admin.describe_group(stream, group).await {
                Err(error @ Error::Refused(Refusal::NotFound(_))) => error.into(),
                native => return Ok(Group::Native(native?)),
            },
        };
        kafka_group(admin, stream, group).await?.ok_or(missing)
    }
}

async fn kafka_group(admin: &Admin, stream: &str, group: &str) -> Result<Option<Group>> {
    let topic = admin.stream(stream).await?;
    let found = if topic.hash.slots().is_some() { admin.kafka_group(group).await? } else { None };
    Ok(found.filter(|it| it.topics().contains(stream)).map(|it| Group::Kafka(topic.into(), it)))
}

/// `reset` and `delete` mean only native groups, though `list` shows Kafka's too.
async fn note_kafkas(admin: &Admin, stream: &str, group: &str) {
    if let Ok(Some(_)) = kafka_group(admin, stream, group).await {
        output::note(format_args!(
            "Kafka's group `{group}` is not changed: reset or delete it with kafka-consumer-groups"
        ));
    }
}

async fn skip(admin: &Admin, named: &Named, partition: u64, offset: u64) -> Result<Uncommitted> {
    Ok(match named.find(admin).await? {
        Group::Native(_) => {
            admin.skip_record(&named.stream, &named.group, (PartitionId(partition), offset)).await?
        }
        Group::Kafka(topic, _) => {
            let slot = partition.try_into().unwrap_or(u32::MAX);
            admin.skip_kafka_record(&topic, &named.group, (slot, offset)).await?
        }
    })
}
