//! A stream's settings, under the names of Kafka's topic configs.

mod compaction;
mod known;

use std::time::{Duration, SystemTime};

use kafka_protocol::ResponseError::InvalidConfig;
use tidelog_client::ambient;
use tidelog_protocol::{Compaction, Retention, Slots, StreamSettings};

use crate::error::{Error, Result};
use crate::records::Bounds;
use known::{
    BATCH_BYTES, COMPACTS, Kind, MAX_BATCH_BYTES, MIN_REPLICAS, MS_AFTER, MS_BEFORE, POLICY, RETENTION_BYTES,
    RETENTION_MS, items,
};

/// What one topic's settings take in an answer, before and after that is encoded.
pub(crate) const DESCRIPTION_BYTES: usize = 8 << 10;

/// A config that only this gateway heeds is kept in a tag of the stream, under its name with this in front.
const TAG_PREFIX: &str = "kafka.";
/// These tags keep a retention that is set through Kafka, for as long as the policy lets nothing be deleted.
const AGE_TAG: &str = "kafka.retention.ms";
const BYTES_TAG: &str = "kafka.retention.bytes";
const SET_FOR_TOPIC: i8 = 1;
const DEFAULT: i8 = 5;

#[derive(Clone, Debug)]
pub(crate) struct Settings {
    pub stream: StreamSettings,
    pub slots: Slots,
}

pub(crate) struct Setting {
    pub name: String,
    pub value: String,
    pub source: i8,
    /// Kafka's number for its type.
    pub kind: i8,
}

/// What to do to one config.
#[derive(Clone, Copy)]
pub(crate) enum Change<'a> {
    Set(&'a str),
    /// Restores the default.
    Delete,
    /// These two are for a list.
    Append(&'a str),
    Subtract(&'a str),
}

/// What a topic's configs allow of a batch that comes now.
pub(crate) fn bounds(stream: &StreamSettings) -> Bounds {
    let number = |name| tag(stream, name)?.parse::<i64>().ok();
    let now = || {
        ambient::wall_clock().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as i64
    };
    Bounds {
        bytes: number(BATCH_BYTES).map_or(Bounds::NONE.bytes, |it| it as usize),
        needs_keys: stream.added.compaction.is_on,
        earliest: number(MS_BEFORE).map_or(Bounds::NONE.earliest, |it| now().saturating_sub(it).max(0)),
        latest: number(MS_AFTER).map_or(Bounds::NONE.latest, |it| now().saturating_add(it)),
    }
}

/// The topic's `min.insync.replicas`, as far as it has that many.
pub(crate) fn min_replicas(stream: &StreamSettings) -> usize {
    stream
        .kafka_configs
        .get(MIN_REPLICAS)
        .and_then(|it| it.parse().ok())
        .unwrap_or(1)
        .min(stream.replicas.into())
}

fn tag<'a>(stream: &'a StreamSettings, config: &str) -> Option<&'a String> {
    stream.tags.iter().find(|(name, _)| name.strip_prefix(TAG_PREFIX) == Some(config)).map(|(_, it)| it)
}

impl Settings {
    pub fn change<'a>(&mut self, changes: impl Iterator<Item = (&'a str, Change<'a>)>) -> Result<()> {
        // On a topic that is compact already, only tidelog's own commands can have set one. That holds.
        let mut kept = if self.is_compact() { self.stream.retention } else { Retention::default() };
        let retention = self.retention();
        self.stream.retains_stored_bytes |= retention.bytes != self.stream.retention.bytes;
        self.stream.retention = retention;
        self.stream.tags.retain(|tag, _| ![AGE_TAG, BYTES_TAG].contains(&tag.as_str()));
        let (said_compact, mut switch) = (self.says_compact(), None);
        self.stream.tags.extend(self.policy().map(|policy| (format!("{TAG_PREFIX}{POLICY}"), policy)));
        for (name, change) in changes {
            kept.age.take_if(|_| name == RETENTION_MS);
            kept.bytes.take_if(|_| name == RETENTION_BYTES);
            let value = self.value_after(name, change).map_err(|why| Error::new(InvalidConfig, why))?;
            switch = value
                .as_ref()
                .filter(|_| name == COMPACTS)
                .map(|it| it.eq_ignore_ascii_case("true"))
                .or(switch);
            self.stream.kafka_configs.remove(name);
            self.stream
                .kafka_configs
                .extend(value.clone().filter(|_| !name.starts_with("tidelog.")).map(|it| (name.into(), it)));
            self.set(name, value);
        }
        self.switch_compaction(said_compact, switch).map_err(|why| Error::new(InvalidConfig, why))?;
        if self.is_compact() {
            let Retention { age, bytes } = std::mem::replace(&mut self.stream.retention, kept);
            let age =
                age.filter(|_| kept.age.is_none()).map(|it| (AGE_TAG.into(), it.as_millis().to_string()));
            let bytes = bytes.filter(|_| kept.bytes.is_none()).map(|it| (BYTES_TAG.into(), it.to_string()));
            self.stream.tags.extend(age.into_iter().chain(bytes));
        }
        Ok(())
    }

    /// Every config that is not named goes back to its default, but for tidelog's own, which Kafka's tools do not know.
    pub fn replace(&mut self, configs: &[(&str, Change<'_>)]) -> Result<()> {
        let is_named = |name: &str| name.starts_with("tidelog.") || configs.iter().any(|(it, _)| *it == name);
        let others = Vec::from_iter(self.describe().map(|it| it.name).filter(|name| !is_named(name)));
        self.change(others.iter().map(|name| (name.as_str(), Change::Delete)).chain(configs.iter().copied()))
    }

    /// Compaction begins when the policy comes to say `compact`. To say so again begins nothing.
    fn switch_compaction(
        &mut self,
        said_compact: bool,
        switch: Option<bool>,
    ) -> std::result::Result<(), String> {
        let says_compact =
            tag(&self.stream, POLICY).is_some_and(|policy| items(policy).any(|it| it == "compact"));
        let compaction = &mut self.stream.added.compaction;
        compaction.is_on = says_compact && switch.unwrap_or(compaction.is_on || !said_compact);
        if switch == Some(true) && !says_compact {
            return Err(format!("`{COMPACTS}` needs a `{POLICY}` that includes compact"));
        }
        match compaction.max_lag.is_some_and(|max| max < compaction.min_lag) {
            true => Err("`max.compaction.lag.ms` must not be below `min.compaction.lag.ms`".into()),
            false => Ok(()),
        }
    }

    /// `stream configure` can switch compaction on, and sets no tag. The stream's retention then still applies.
    fn policy(&self) -> Option<String> {
        let tagged = tag(&self.stream, POLICY).cloned();
        let is_unsaid = self.stream.added.compaction.is_on
            && !tagged.iter().flat_map(|it| items(it)).any(|it| it == "compact");
        let implied =
            if self.stream.retention == Retention::default() { "compact" } else { "compact,delete" };
        if is_unsaid { Some(implied.into()) } else { tagged }
    }

    fn says_compact(&self) -> bool {
        self.policy().is_some_and(|policy| items(&policy).any(|it| it == "compact"))
    }

    /// Whether the policy that clients are shown lets nothing be deleted but by compaction.
    pub fn only_compacts(&self) -> bool {
        self.policy().is_some_and(|policy| items(&policy).all(|it| it == "compact"))
    }

    /// The same, for the policy that has been set through Kafka.
    fn is_compact(&self) -> bool {
        tag(&self.stream, POLICY).is_some_and(|policy| items(policy).all(|it| it == "compact"))
    }

    /// The stream's own, or else the one that waits for the policy to change.
    fn retention(&self) -> Retention {
        let StreamSettings { retention, tags, .. } = &self.stream;
        let waiting = |tag| tags.get(tag).filter(|_| self.is_compact())?.parse().ok();
        Retention {
            age: retention.age.or(waiting(AGE_TAG).map(Duration::from_millis)),
            bytes: retention.bytes.or(waiting(BYTES_TAG)),
        }
    }

    /// `None` is the default.
    fn value_after(&self, name: &str, change: Change<'_>) -> std::result::Result<Option<String>, String> {
        let present = || items(tag(&self.stream, POLICY).map_or("delete", String::as_str));
        let without = |list| present().filter(move |old| !items(list).any(|it| it == *old));
        let words = match change {
            Change::Delete => return Ok(None),
            Change::Set(value) => Vec::from_iter(items(value)),
            _ if name != POLICY => return Err(format!("`{name:.64}` is not a list")),
            Change::Append(list) => without(list).chain(items(list)).collect(),
            Change::Subtract(list) => without(list).collect(),
        };
        let (kind, value) =
            (Kind::of(name).ok_or_else(|| format!("tidelog has no `{name:.64}`"))?, words.join(","));
        kind.check(&value).map_err(|rule| format!("in tidelog, `{name}` must be {rule}"))?;
        let (replicas, majority) = (self.stream.replicas, self.stream.replicas / 2 + 1);
        if name == MIN_REPLICAS
            && value.parse().is_ok_and(|least: u32| least.min(replicas.into()) > majority.into())
        {
            return Err(format!(
                "in tidelog, a write waits for {majority} of {replicas} replicas, so `{name}` cannot be more"
            ));
        }
        Ok(Some(value))
    }

    /// The value has been checked.
    fn set(&mut self, name: &str, value: Option<String>) {
        let StreamSettings { retention, tags, added, .. } = &mut self.stream;
        let (limit, tag) =
            (value.as_ref().and_then(|it| it.parse::<u64>().ok()), format!("{TAG_PREFIX}{name}"));
        match name {
            known::KEY_SEQ_HEADER => {
                self.stream.set_key_seq_header(value.is_some_and(|it| it.eq_ignore_ascii_case("true")))
            }
            known::KEY_SEQ_WAIT_MS => self.stream.key_seq_wait = limit.map(Duration::from_millis),
            RETENTION_MS => retention.age = limit.map(Duration::from_millis),
            // Kafka's limit is for each partition, and counts compressed batches.
            RETENTION_BYTES => {
                retention.bytes = limit.map(|it| it.saturating_mul(self.slots.count().into()));
                self.stream.retains_stored_bytes = limit.is_some();
            }
            POLICY | BATCH_BYTES | MS_BEFORE | MS_AFTER => {
                tags.remove(&tag);
                tags.extend(value.map(|it| (tag, it)));
            }
            _ => compaction::set(&mut added.compaction, name, value.as_deref()),
        }
    }

    /// A config reads back as it was set, unless tidelog's own commands have changed what it stands for since.
    pub fn describe(&self) -> impl Iterator<Item = Setting> + use<> {
        let mut all = Vec::from_iter(self.in_effect());
        let (values, mut bare) = (Vec::from_iter(all.iter().map(|it| it.value.clone())), self.clone());
        bare.stream.kafka_configs.clear();
        for (name, value) in &self.stream.kafka_configs {
            let mut again = bare.clone();
            let holds = again.change([(name.as_str(), Change::Set(value))].into_iter()).is_ok()
                && again.in_effect().map(|it| it.value).eq(values.iter().cloned());
            let Some(kind) = Kind::of(name).filter(|_| holds) else { continue };
            let as_set = Setting {
                name: name.clone(),
                value: value.clone(),
                source: SET_FOR_TOPIC,
                kind: kind.code(),
            };
            match all.iter_mut().find(|it| it.name == *name) {
                Some(listed) => *listed = as_set,
                None => all.push(as_set),
            }
        }
        all.into_iter()
    }

    fn in_effect(&self) -> impl Iterator<Item = Setting> {
        let setting = |name: &str, set: Option<String>, default: &dyn ToString| Setting {
            name: name.into(),
            source: if set.is_some() { SET_FOR_TOPIC } else { DEFAULT },
            value: set.unwrap_or_else(|| default.to_string()),
            kind: Kind::of(name).map_or(0, |it| it.code()),
        };
        let tagged = |name, default| setting(name, tag(&self.stream, name).cloned(), default);
        let Retention { age, bytes } = self.retention();
        let own = &self.stream.added.compaction;
        let of_compaction =
            compaction::values(own).into_iter().zip(compaction::values(&Compaction::default()));
        let of_compaction = of_compaction.map(move |((name, value), (_, default))| {
            setting(name, Some(value).filter(|it| *it != default), &default)
        });
        // Tools copy the configs that are set to other clusters, so this is shown only where it has something to say.
        let held_back =
            (self.says_compact() && !own.is_on).then(|| setting(COMPACTS, Some("false".into()), &true));
        [
            setting(POLICY, self.policy(), &"delete"),
            setting("compression.type", None, &"uncompressed"),
            tagged(BATCH_BYTES, &MAX_BATCH_BYTES),
            tagged(MS_AFTER, &i64::MAX),
            tagged(MS_BEFORE, &i64::MAX),
            setting("message.timestamp.type", None, &"CreateTime"),
            setting("min.insync.replicas", None, &1),
            setting(RETENTION_BYTES, bytes.map(|it| (it / u64::from(self.slots.count())).to_string()), &-1),
            setting(RETENTION_MS, age.map(|age| age.as_millis().to_string()), &-1),
        ]
        .into_iter()
        .chain(self.stream.has_key_seq_header().then(|| tagged(known::KEY_SEQ_HEADER, &false)))
        .chain(
            self.stream
                .key_seq_wait
                .map(|it| setting(known::KEY_SEQ_WAIT_MS, Some(it.as_millis().to_string()), &-1)),
        )
        .chain(of_compaction)
        .chain(held_back)
    }
}
