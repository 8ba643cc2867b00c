//! A stream's settings, as flags and as output.

use std::time::Duration;

use bytesize::ByteSize;
use serde_json::{Value, json};
use tidelog_protocol::{Autoscale, HashFunction, Partitioner, Slots, Stream, StreamSettings};

use crate::usage::Usage;
use crate::{output, units};

pub const HEADER: &str = "STREAM\tREPLICAS\tAUTOSCALE\tKEEPS\tCREATED";

/// A setting that may be switched `off`.
type OrOff<T> = Option<T>;

#[derive(Debug, clap::Args)]
pub struct Settings {
    /// How many nodes hold each partition [default: 3]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    replicas: Option<u8>,
    /// Split and merge to follow the load, between so many partitions, or `off` [default: off]
    #[arg(long, value_name = "MIN..MAX", value_parser = or_off(bounds))]
    autoscale: Option<OrOff<(u32, u32)>>,
    /// The load that one partition should carry [default: 10000]
    #[arg(long, value_name = "RECORDS_PER_S", value_parser = units::rate)]
    partition_rate: Option<f64>,
    /// The same in bytes, such as 4MB. Whichever rate asks for more partitions wins
    #[arg(long, value_name = "BYTES_PER_S", value_parser = units::bytes)]
    partition_byte_rate: Option<u64>,
    /// Merge partitions only once the load has stayed low for this long, from 4s up [default: 10m]
    #[arg(long, value_name = "TIME", value_parser = units::age)]
    merge_delay: Option<Duration>,
    /// Delete records older than this, such as 30d, or `off` [default: off]
    #[arg(long, value_name = "TIME", value_parser = or_off(units::age))]
    retention: Option<OrOff<Duration>>,
    /// Delete the oldest records beyond this size, such as 500GB, or `off` [default: off]
    #[arg(long, value_name = "SIZE", value_parser = or_off(units::bytes))]
    retention_bytes: Option<OrOff<u64>>,
    /// Roll a partition once it holds this much [default: 1GiB]
    #[arg(long, value_name = "SIZE", value_parser = units::bytes)]
    roll_bytes: Option<u64>,
    /// Roll a partition that has records once it is this old, or `off`. Only sealed ones are archived, so this
    /// bounds what a restore can lose. With `off`, a cluster that has an object store rolls after 10m [default: off]
    #[arg(long, value_name = "TIME", value_parser = or_off(units::age))]
    roll_age: Option<OrOff<Duration>>,
    /// How long after its seal nodes keep a partition that is in the object store [default: 4h]
    #[arg(long, value_name = "TIME", value_parser = units::age_or_zero)]
    local_retention: Option<Duration>,
    /// Forget the key_seq of a key that has been silent this long, or `off`. A later resend
    /// is then stored again. A topic forgets an idle Kafka producer after this long too, or else after a day
    /// [default: off]
    #[arg(long, value_name = "TIME", value_parser = or_off(units::age))]
    key_expiry: Option<OrOff<Duration>>,
    /// In a topic, have Kafka's clients give and get each record's key_seq as a header of that name, so that
    /// their resends are stored once [default: off]
    #[arg(long, value_name = "on|off", num_args = 0..=1, require_equals = true, default_missing_value = "on")]
    #[arg(value_parser = clap::builder::BoolishValueParser::new(), hide_possible_values = true)]
    key_seq_header: Option<bool>,
    /// Let a key go past missing numbers once a record that names no key_seq_after has been sent again for this long,
    /// or `off`. With 0s none waits, as a mirror needs. A missing record that comes later is only kept [default: off]
    #[arg(long, value_name = "TIME", value_parser = or_off(units::age_or_zero))]
    key_seq_wait: Option<OrOff<Duration>>,
    /// Keep only each key's latest record in a topic, as Kafka's cleanup.policy=compact does. What is dropped cannot be
    /// brought back [default: off]
    #[arg(long, value_name = "on|off", value_parser = clap::builder::BoolishValueParser::new(), hide_possible_values = true)]
    compaction: Option<bool>,
}

impl Settings {
    pub fn applied_to(&self, mut settings: StreamSettings) -> Result<StreamSettings, Usage> {
        settings.replicas = self.replicas.unwrap_or(settings.replicas);
        settings.autoscale = self.autoscale_from(settings.autoscale)?;
        settings.retention.age = self.retention.unwrap_or(settings.retention.age);
        settings.retention.bytes = self.retention_bytes.unwrap_or(settings.retention.bytes);
        settings.retains_stored_bytes &= self.retention_bytes.is_none();
        settings.roll_bytes = self.roll_bytes.unwrap_or(settings.roll_bytes);
        settings.roll_age = self.roll_age.unwrap_or(settings.roll_age);
        settings.local_retention = self.local_retention.unwrap_or(settings.local_retention);
        settings.key_expiry = self.key_expiry.unwrap_or(settings.key_expiry);
        self.key_seq_header.into_iter().for_each(|is_on| settings.set_key_seq_header(is_on));
        settings.key_seq_wait = self.key_seq_wait.unwrap_or(settings.key_seq_wait);
        settings.added.compaction.is_on = self.compaction.unwrap_or(settings.added.compaction.is_on);
        Ok(settings)
    }

    fn autoscale_from(&self, present: Option<Autoscale>) -> Result<Option<Autoscale>, Usage> {
        let Some((min, max)) = self.autoscale.unwrap_or(present.map(|present| (present.min, present.max)))
        else {
            let has_rate = self.partition_rate.is_some() || self.partition_byte_rate.is_some();
            return if has_rate || self.merge_delay.is_some() {
                Err(Usage("a partition rate or a merge delay needs --autoscale MIN..MAX".into()))
            } else {
                Ok(None)
            };
        };
        let bytes_per_s =
            self.partition_byte_rate.map(|rate| rate as f64).or(present.and_then(|at| at.bytes_per_s));
        let records_per_s = self.partition_rate.or(present.and_then(|at| at.records_per_s));
        let records_per_s =
            records_per_s.or(bytes_per_s.is_none().then_some(Autoscale::DEFAULT_RECORDS_PER_S));
        let merge_delay = self.merge_delay.or(present.map(|at| at.merge_delay));
        let merge_delay = merge_delay.unwrap_or(Autoscale::DEFAULT_MERGE_DELAY);
        Ok(Some(Autoscale { min, max, records_per_s, bytes_per_s, merge_delay }))
    }
}

type Parsed<T> = Result<T, &'static str>;

fn or_off<T>(parse: fn(&str) -> Parsed<T>) -> impl Fn(&str) -> Parsed<OrOff<T>> + Clone {
    move |text| if text == "off" { Ok(None) } else { parse(text).map(Some) }
}

fn bounds(text: &str) -> Parsed<(u32, u32)> {
    let bounds = text.split_once("..").and_then(|(min, max)| min.parse().ok().zip(max.parse().ok()));
    bounds.filter(|&(min, max)| 0 < min && min <= max).ok_or("give MIN..MAX, such as 16..256")
}

pub fn for_scripts(stream: &Stream) -> Value {
    let StreamSettings {
        replicas,
        autoscale,
        retention,
        roll_bytes,
        roll_age,
        local_retention,
        key_expiry,
        tags,
        added,
        retains_stored_bytes,
        key_seq_wait,
        kafka_configs: _,
    } = &stream.settings;
    json!({
            "name": stream.name,
            "hash": match stream.hash {
                HashFunction::Xxh3 => "xxh3",
                HashFunction::Md5 => "md5",
                HashFunction::Slots(slots) => match slots.partitioner() {
                    Partitioner::Murmur2 => "murmur2",
                    Partitioner::Crc32 => "crc32",
    Partitioner::Fnv1a => "fnv1a",
                },
            },
            "slots": stream.hash.slots().map(Slots::count),
            "created_at_ms": stream.created_at,
            "replicas": replicas,
            "autoscale": autoscale.map(|scale| json!({
                "min": scale.min,
                "max": scale.max,
                "records_per_s": scale.records_per_s,
                "bytes_per_s": scale.bytes_per_s,
                "merge_delay_seconds": scale.merge_delay.as_secs_f64(),
            })),
            "retention": {"seconds": retention.age.map(|age| age.as_secs_f64()), "bytes": retention.bytes},
            "retains_stored_bytes": retains_stored_bytes,
            "roll_bytes": roll_bytes,
            "roll_age_seconds": roll_age.map(|age| age.as_secs_f64()),
            "local_retention_seconds": local_retention.as_secs_f64(),
            "key_expiry_seconds": key_expiry.map(|age| age.as_secs_f64()),
            "key_seq_header": stream.settings.has_key_seq_header(),
            "key_seq_wait_seconds": key_seq_wait.map(|wait| wait.as_secs_f64()),
            "compaction": added.compaction.is_on,
            "tags": tags,
        })
}

/// The row that goes under [`HEADER`].
pub fn row(stream: &Stream) -> String {
    let StreamSettings { replicas, autoscale, retention, .. } = &stream.settings;
    let autoscale = autoscale.map_or("off".into(), |scale| {
        let Autoscale { min, max, records_per_s, bytes_per_s, merge_delay } = scale;
        let records = records_per_s.map(|rate| format!("{rate} records/s"));
        let bytes = bytes_per_s.map(|rate| format!("{}/s", ByteSize(rate as u64)));
        let rates = output::list(records.into_iter().chain(bytes));
        format!("{min}..{max} at {rates}, merging after {}", humantime::format_duration(merge_delay))
    });
    let age = retention.age.map(|age| humantime::format_duration(age).to_string());
    let unit = if stream.settings.retains_stored_bytes { " compressed" } else { "" };
    let limits: Vec<_> =
        age.into_iter().chain(retention.bytes.map(|bytes| format!("{}{unit}", ByteSize(bytes)))).collect();
    let keeps = if limits.is_empty() { "everything".into() } else { limits.join(" or ") };
    format!("{}\t{replicas}\t{autoscale}\t{keeps}\t{}", stream.name, output::time(stream.created_at))
}
