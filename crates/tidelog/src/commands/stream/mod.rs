//! `tidelog stream create | list | describe | last-key-seq | strays | configure | delete`

mod describe;
mod settings;
mod strays;

use anyhow::Result;
use serde_json::json;
use tidelog_protocol::wire::AdminChange;
use tidelog_protocol::{HashFunction, Partitioner, Slots, StreamSettings};

use crate::output;
use crate::session::Session;
use settings::Settings;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    session: Session,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Make a stream
    Create {
        /// The stream's name
        stream: String,
        /// How many equal partitions it starts with [default: the least that --autoscale allows, or 1]
        #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
        partitions: Option<u32>,
        /// How keys are placed. It cannot be changed later
        #[arg(long, value_enum, default_value = "xxh3", conflicts_with = "slots")]
        hash: Hash,
        /// Make it a topic, in which Kafka's clients see this many partitions. It cannot be changed later, and
        /// caps the real partitions
        #[arg(long, value_parser = clap::value_parser!(u32).range(1..=i64::from(Slots::MAX)))]
        slots: Option<u32>,
        /// How native producers choose a key's slot. Match the topic's Kafka producers
        #[arg(long, value_enum, default_value = "murmur2", requires = "slots")]
        partitioner: SlotHash,
        #[command(flatten)]
        settings: Settings,
    },
    /// Show every stream
    List,
    /// Show a stream's open partitions
    Describe {
        /// The stream's name
        stream: String,
        /// Show sealed partitions too
        #[arg(long)]
        lineage: bool,
    },
    /// Show the last key_seq saved for a key
    LastKeySeq {
        /// The stream's name
        stream: String,
        /// The key
        key: String,
    },
    /// Print the numbered records that were kept and never delivered, as lines for `tidelog produce`
    Strays(strays::Args),
    /// Change some of a stream's settings, and keep the rest
    #[command(mut_group("Settings", |settings| settings.required(true)))]
    #[command(override_usage = "tidelog stream configure <STREAM> <OPTIONS>")]
    Configure {
        /// The stream's name
        stream: String,
        #[command(flatten)]
        settings: Settings,
    },
    /// Let a topic be read again after a loss, which may have left only a part of some of its transactions
    AcceptTornTransactions {
        /// The topic's name
        stream: String,
    },
    /// Delete a stream and all its records, for good
    Delete {
        /// The stream's name
        stream: String,
    },
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Hash {
    /// XXH3-64 with seed 0
    Xxh3,
    /// The top 64 bits of MD5, as in Kinesis
    Md5,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum SlotHash {
    #[value(help = tidelog_kafka::USERS_OF_MURMUR2)]
    Murmur2,
    #[value(help = tidelog_kafka::USERS_OF_CRC32)]
    Crc32,
    #[value(help = tidelog_kafka::USERS_OF_FNV1A)]
    Fnv1a,
}

pub async fn run(Args { action, session }: Args) -> Result<()> {
    let admin = session.admin()?;
    let done = |verb, stream| {
        session.answer(json!({"outcome": "done", "stream": stream}), format!("{verb} {stream}."))
    };
    match action {
        Action::Create { stream, partitions, hash, slots, partitioner, settings } => {
            let settings = settings.applied_to(StreamSettings::default())?;
            if settings.has_key_seq_header() && slots.is_none() {
                return Err(
                    crate::usage::Usage("--key-seq-header is for a topic: add --slots N".into()).into()
                );
            }
            let partitions = partitions.or(settings.autoscale.map(|autoscale| autoscale.min)).unwrap_or(1);
            let partitioner = match partitioner {
                SlotHash::Murmur2 => Partitioner::Murmur2,
                SlotHash::Crc32 => Partitioner::Crc32,
                SlotHash::Fnv1a => Partitioner::Fnv1a,
            };
            let hash = match (slots.and_then(|count| Slots::new(count, partitioner)), hash) {
                (Some(slots), _) => HashFunction::Slots(slots),
                (None, Hash::Xxh3) => HashFunction::Xxh3,
                (None, Hash::Md5) => HashFunction::Md5,
            };
            admin.create_stream(&stream, partitions, hash, settings).await?;
            done("Created", stream)
        }
        Action::List => {
            let (streams, status) = tokio::try_join!(admin.streams(), admin.status())?;
            if status.leader.is_none() {
                eprintln!("warning: the metadata group is out of reach, so this list may be old");
            }
            if session.json {
                return streams.iter().try_for_each(|stream| output::line(settings::for_scripts(stream)));
            }
            output::table(settings::HEADER, streams.iter().map(settings::row))
        }
        Action::Describe { stream, lineage } => {
            let description = admin.describe(&stream, lineage).await?;
            if description.partitions.iter().all(|partition| partition.leader.is_none()) {
                eprintln!(
                    "warning: no leader is known. If the metadata group is out of reach, this may be old"
                );
            }
            describe::print(description, session.json)
        }
        Action::LastKeySeq { stream, key } => {
            let last = admin.last_key_seq(&stream, &key).await?;
            session.answer(
                json!({"key": key, "key_seq": last}),
                last.map_or("None is saved.".into(), |it| it.to_string()),
            )
        }
        Action::Strays(args) => strays::run(args, &session.client()?).await,
        Action::Configure { stream, settings } => {
            admin.amend_stream(&stream, |present| anyhow::Ok(settings.applied_to(present)?)).await?;
            done("Configured", stream)
        }
        Action::AcceptTornTransactions { stream } => {
            admin.change(AdminChange::AcceptTornTransactions(stream.clone())).await?;
            done("Readers may go on in", stream)
        }
        Action::Delete { stream } => {
            admin.delete_stream(&stream).await?;
            done("Deleted", stream)
        }
    }
}
