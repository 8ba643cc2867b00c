//! Reading a workload, and refusing one that makes no sense before anything is started.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tidelog_protocol::MAX_VALUE_BYTES;
use toml::Value;

use super::{Action, Api, Between, Event, Fleet, Phase, Readers, Target, Values, Workload};
use crate::fleet::Recording;

impl Workload {
    /// Parses `text`, after applying overrides such as `fleet.clients=10000` or `phase.*.seconds=5`.
    pub fn parse(text: &str, overrides: &[String]) -> Result<Self> {
        // Only errors that come straight from the text can point at their line.
        let mut workload: Self = if overrides.is_empty() {
            toml::from_str(text)?
        } else {
            let mut document = Value::Table(toml::from_str(text)?);
            for setting in overrides {
                apply(&mut document, setting).with_context(|| format!("cannot --set {setting}"))?;
            }
            document.try_into()?
        };
        workload.write_out_repeats();
        workload.fleet.read_values_file()?;
        workload.validate()?;
        Ok(workload)
    }

    fn write_out_repeats(&mut self) {
        let Some(rounds) = self.repeat.take() else { return };
        let numbered =
            |round, phase: &Phase| Phase { name: format!("{}-{round}", phase.name), ..phase.clone() };
        let play = |round| self.phases.iter().map(move |phase| numbered(round, phase));
        self.phases = (1..=rounds).flat_map(play).collect();
    }

    fn validate(&self) -> Result<()> {
        ensure!(self.cluster.nodes > 0 && self.cluster.zones != Some(0), "[cluster] needs nodes and zones");
        if let Some(autoscale) = self.cluster.autoscale {
            ensure!(autoscale.node_rate > 0.0, "[cluster]'s autoscale needs a node_rate above 0");
            let is_on_nodes = |event: &Event| !event.action.is_reshard() && !event.action.is_on_fleet();
            ensure!(
                !self.events.iter().any(is_on_nodes),
                "with autoscale in [cluster], no event may touch nodes"
            );
        }
        ensure!(self.stream.partitions > 0, "[stream] needs a partition");
        if let Some(autoscale) = self.stream.autoscale {
            ensure!((1..=autoscale.max).contains(&autoscale.min), "autoscale needs 1 <= min <= max");
            ensure!(autoscale.partition_rate > 0.0, "autoscale needs a partition_rate above 0");
            let is_time = |seconds| std::time::Duration::try_from_secs_f64(seconds).is_ok();
            ensure!(
                autoscale.merge_delay.is_none_or(is_time),
                "autoscale's merge_delay is a number of seconds"
            );
        }
        validate_fleet(&self.fleet).context("in [fleet]")?;
        ensure!(!self.phases.is_empty(), "there must be a [[phase]]");
        for phase in &self.phases {
            validate_phase(phase).with_context(|| format!("in phase `{}`", phase.name))?;
        }
        for readers in &self.readers {
            validate_readers(readers).with_context(|| format!("in readers `{}`", readers.name))?;
        }
        for event in &self.events {
            let place = || format!("in the `{}` event at {} s", event.action, event.at);
            self.validate_event(event).with_context(place)?;
        }
        self.bounds().map(drop)
    }

    fn validate_event(&self, event: &Event) -> Result<()> {
        let times = [Some(event.at), Some(event.over), event.lasts, event.ms, event.age];
        ensure!(times.into_iter().flatten().all(is_amount), "times cannot be negative");
        let for_partitions = matches!(event.target, Target::Busiest | Target::Quietest);
        let fits = if event.action.is_reshard() { for_partitions } else { !for_partitions };
        ensure!(fits || event.target == Target::Any, "its target cannot be `{}`", event.target);
        match event.action {
            Action::Stutter | Action::Slow | Action::SlowDisk => ensure!(event.ms.is_some(), "it needs `ms`"),
            Action::OldDisk => ensure!(event.age.is_some(), "it needs `age`"),
            Action::AddNodes => ensure!(event.nodes.is_some(), "it needs `nodes`"),
            Action::RestartProducers => {
                ensure!(self.fleet.key_seq, "it needs `key_seq = true` in [fleet]");
                ensure!(self.fleet.api == Api::Pool, "it needs `api = \"pool\"` in [fleet]");
            }
            _ => {}
        }
        let has_share = event.share.is_some_and(is_share);
        ensure!(has_share || !event.action.is_on_fleet(), "it needs a `share` from 0 to 1");
        Ok(())
    }

    /// Each report path under `[expect]`, with its upper bound.
    pub fn bounds(&self) -> Result<Vec<(String, f64)>> {
        let mut bounds = Vec::new();
        let mut unread: Vec<_> = self.expect.iter().rev().map(|(key, value)| (key.clone(), value)).collect();
        while let Some((path, value)) = unread.pop() {
            match value {
                Value::Integer(bound) => bounds.push((path, *bound as f64)),
                Value::Float(bound) => bounds.push((path, *bound)),
                Value::Table(table) => unread.extend(table.iter().map(|(k, v)| (format!("{path}.{k}"), v))),
                _ => bail!("in [expect], the bound of `{path}` must be a number"),
            }
        }
        Ok(bounds)
    }
}

impl Fleet {
    /// The fleet then has no more keys than the file.
    pub(crate) fn read_values_file(&mut self) -> Result<()> {
        if let Some(path) = &self.values_file {
            let recording = Recording::read(path)?;
            self.keys = self.keys.min(recording.key_count().try_into()?);
            self.recording = Some(Arc::new(recording));
        }
        Ok(())
    }
}

fn validate_fleet(fleet: &Fleet) -> Result<()> {
    let Between(least, most) = match (fleet.values, fleet.record_bytes) {
        _ if fleet.recording.is_some() => Between(0, 0),
        (Values::Random, Some(bytes)) => bytes,
        (Values::Random, None) => bail!("give record_bytes, `values = \"json\"` or values_file"),
        (Values::Readings | Values::Json, Some(_)) => {
            bail!("readings have their own size: leave out record_bytes")
        }
        (Values::Readings | Values::Json, None) => Between(0, 0),
    };
    let counts = [fleet.keys, fleet.producers, fleet.clients, fleet.burst];
    ensure!(!counts.contains(&0), "keys, producers, clients and burst must be at least 1");
    ensure!(fleet.keys <= 1 << 30, "keys must be at most 2^30");
    ensure!(least <= most && most <= MAX_VALUE_BYTES, "record_bytes must rise, up to {MAX_VALUE_BYTES}");
    ensure!(is_amount(fleet.zipf), "zipf cannot be negative");
    ensure!(fleet.shared_keys <= fleet.keys, "shared_keys cannot exceed keys");
    ensure!(fleet.shared_keys == 0 || fleet.producers > 1, "shared_keys needs two producers");
    Ok(())
}

fn validate_phase(phase: &Phase) -> Result<()> {
    ensure!(is_amount(phase.seconds) && phase.seconds > 0.0, "seconds must be above 0");
    ensure!(is_amount(phase.rate.0) && is_amount(phase.rate.1), "rate cannot be negative");
    let shares = [phase.hot.map(|hot| hot.share), phase.hot_range.map(|hot| hot.share)];
    let shares = shares.map(Option::unwrap_or_default);
    ensure!(shares.into_iter().all(is_share) && is_share(shares[0] + shares[1]), "shares must lie in 0..1");
    ensure!(phase.hot.is_none_or(|hot| hot.keys > 0), "hot needs a key");
    ensure!(phase.hot_range.is_none_or(|hot| is_share(hot.width)), "hot_range's width must lie in 0..1");
    Ok(())
}

fn validate_readers(readers: &Readers) -> Result<()> {
    ensure!(readers.members > 0, "there must be a member");
    ensure!(is_amount(readers.start_at), "start_at cannot be negative");
    ensure!(readers.slow.is_none_or(|slow| is_amount(slow.rate)), "slow's rate cannot be negative");
    ensure!(readers.restart_every.is_none_or(|every| every > 0.0), "restart_every must be above 0");
    Ok(())
}

fn is_amount(number: f64) -> bool {
    number.is_finite() && number >= 0.0
}

fn is_share(number: f64) -> bool {
    (0.0..=1.0).contains(&number)
}

fn apply(document: &mut Value, setting: &str) -> Result<()> {
    let (path, value) = setting.split_once('=').context("write it as PATH=VALUE")?;
    let value = value.trim().parse().unwrap_or_else(|_| Value::from(value));
    set(document, &Vec::from_iter(path.trim().split('.')), &value)
}

/// In a list, a step of the path is `*`, a position or an element's name.
fn set(place: &mut Value, path: &[&str], value: &Value) -> Result<()> {
    let Some((&step, rest)) = path.split_first() else {
        *place = value.clone();
        return Ok(());
    };
    match place {
        Value::Table(table) => set(table.entry(step).or_insert(toml::Table::new().into()), rest, value),
        Value::Array(list) => {
            let is_meant = |n: usize, element: &Value| {
                step == "*" || step.parse() == Ok(n) || element.get("name") == Some(&step.into())
            };
            let mut meant = list.iter_mut().enumerate().filter(|(n, e)| is_meant(*n, e)).peekable();
            ensure!(meant.peek().is_some(), "nothing is called `{step}`");
            meant.try_for_each(|(_, element)| set(element, rest, value))
        }
        _ => bail!("`{step}` is inside something that has no parts"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: &str = include_str!("../../../../workloads/day.toml");

    fn day_with(setting: &str) -> Result<Workload> {
        Workload::parse(DAY, &[setting.into()])
    }

    #[test]
    fn every_workload_that_we_ship_parses_and_survives_the_trip_to_a_worker() {
        for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads")).unwrap() {
            let text = std::fs::read_to_string(file.unwrap().path()).unwrap();
            let sent = serde_json::to_string(&Workload::parse(&text, &[]).unwrap()).unwrap();
            serde_json::from_str::<Workload>(&sent).unwrap();
        }
    }

    #[test]
    fn overrides_reach_into_lists() {
        assert_eq!(day_with("phase.*.seconds=2").unwrap().seconds(), 10.0);
        assert_eq!(day_with("phase.peak.rate=[1, 2]").unwrap().phases[2].rate, Between(1.0, 2.0));
        assert_eq!(day_with("readers.0.name=audit").unwrap().readers[0].name, "audit");
        assert!(day_with("event=[{at=1, do='kill'}]").unwrap().events[0].action.is_fault());
    }

    #[test]
    fn repeated_phases_are_numbered_by_their_round() {
        let days = day_with("repeat=3").unwrap();
        assert_eq!((days.phases.len(), days.phases[7].name.as_str()), (15, "peak-2"));
        assert!(day_with("repeat=0").is_err());
    }

    #[test]
    fn nonsense_is_refused() {
        let unknown = ["fleet.vans=1", "phase.noon.seconds=1", "event=[{at=1, do='dance'}]"];
        let senseless = [
            "fleet.keys=0",
            "fleet.values=readings",
            "phase.0.rate=-1",
            "event=[{at=1, do='split', target='zone'}]",
        ];
        for setting in unknown.into_iter().chain(senseless) {
            assert!(day_with(setting).is_err(), "{setting}");
        }
    }
}
