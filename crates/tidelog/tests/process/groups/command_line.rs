//! `tidelog consume --group` and `tidelog group`, as a script would use them.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::process::Child;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::rig::{Deliveries, GROUP, Rig, STREAM, Wait};

/// A member. All append to one file, which so has their records in the order of their printing.
struct Consumer(Child);

impl Consumer {
    fn start(rig: &Rig, flags: &[&str]) -> Result<Self> {
        let output = File::options().create(true).append(true).open(rig.cluster.folder().join("printed"))?;
        let mut command = rig.cluster.command();
        Ok(Self(
            command
                .args(["consume", STREAM, "--json", "--group", GROUP])
                .args(flags)
                .stdout(output)
                .spawn()?,
        ))
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.0), signal)?)
    }

    async fn finish(mut self) -> Result<()> {
        let mut wait = Wait::on("a consumer to exit");
        while self.0.try_wait()?.is_none() {
            wait.a_little().await?;
        }
        ensure!(self.0.wait()?.success(), "a consumer failed");
        Ok(())
    }
}

impl Drop for Consumer {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn printed(rig: &Rig) -> Deliveries {
    let (text, mut deliveries) =
        (fs::read_to_string(rig.cluster.folder().join("printed")).unwrap(), Deliveries::new());
    for line in text.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
        let record: Value = serde_json::from_str(line).unwrap();
        let number = record["value"].as_str().unwrap().parse().unwrap();
        deliveries.entry(record["key"].as_str().unwrap().into()).or_default().push(number);
    }
    deliveries
}

fn without_repeats(mut deliveries: Deliveries) -> Deliveries {
    for numbers in deliveries.values_mut() {
        let mut seen = BTreeSet::new();
        numbers.retain(|number| seen.insert(*number));
    }
    deliveries
}

fn group_command(rig: &Rig, args: &[&str]) -> Result<Value> {
    let output = rig.cluster.command().arg("group").args(args).arg("--json").output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).context("it printed no JSON")
}

#[tokio::test]
async fn joins_and_leaves_repeat_nothing_while_the_stream_reshards() -> Result<()> {
    let mut rig = Rig::new(3, 3, 100).await?;
    let mut consumers = Vec::new();
    for count in 1..=4 {
        consumers.push(Consumer::start(&rig, &[])?);
        rig.reshard().await?;
        rig.write_until_settled(count).await?;
    }
    for count in (1..4).rev() {
        let leaver = consumers.remove(0);
        leaver.signal(Signal::TERM)?;
        rig.reshard().await?;
        rig.write_until_settled(count).await?;
        leaver.finish().await?;
    }
    assert_eq!(rig.wait_for(|| printed(&rig)).await?, rig.written());
    Ok(())
}

#[tokio::test]
async fn the_keys_of_killed_and_paused_members_are_taken_over() -> Result<()> {
    let mut rig = Rig::new(3, 2, 100).await?;
    let [killed, paused, _survivor] = [(); 3].map(|()| Consumer::start(&rig, &[]).unwrap());
    rig.write_until_settled(3).await?;
    killed.signal(Signal::KILL)?;
    paused.signal(Signal::STOP)?;
    rig.write_until_settled(1).await?;
    assert_eq!(without_repeats(rig.wait_for(|| printed(&rig)).await?), rig.written());

    paused.signal(Signal::CONT)?;
    rig.write_until_settled(2).await?;
    assert_eq!(without_repeats(rig.wait_for(|| printed(&rig)).await?), rig.written());
    Ok(())
}

#[tokio::test]
async fn a_group_outlives_each_node_and_a_restart_of_all() -> Result<()> {
    let mut rig = Rig::new(3, 3, 100).await?;
    let consumers = [Consumer::start(&rig, &[])?, Consumer::start(&rig, &[])?];
    rig.write_until_settled(2).await?;
    for node in 0..3 {
        rig.cluster.kill(node)?;
        rig.write_until_settled(2).await?;
        rig.cluster.up()?;
    }
    for consumer in consumers {
        consumer.signal(Signal::TERM)?;
        consumer.finish().await?;
    }
    rig.cluster.kill_all()?;
    rig.cluster.up()?;
    rig.write_round().await?;
    Consumer::start(&rig, &["--from", "end", "--until-end"])?.finish().await?;
    assert_eq!(printed(&rig), rig.written());
    Ok(())
}

#[tokio::test]
async fn a_group_is_listed_described_reset_and_deleted() -> Result<()> {
    let mut rig = Rig::new(3, 2, 100).await?;
    rig.write_round().await?;
    Consumer::start(&rig, &["--from", "end", "--until-end"])?.finish().await?;
    assert_eq!(printed(&rig), Deliveries::new());
    assert_eq!(group_command(&rig, &["list"])?["name"], GROUP);
    assert_eq!(group_command(&rig, &["describe", STREAM, GROUP])?["lag"], 0);

    group_command(&rig, &["reset", STREAM, GROUP, "--from", "start"])?;
    let mut wait = Wait::on("the lag to show");
    while group_command(&rig, &["describe", STREAM, GROUP])?["lag"] != 100 {
        wait.a_little().await?;
    }
    let consumer = Consumer::start(&rig, &[])?;
    rig.write_until_settled(1).await?;
    assert_eq!(rig.wait_for(|| printed(&rig)).await?, rig.written());
    assert!(group_command(&rig, &["delete", STREAM, GROUP]).unwrap_err().to_string().contains("1 member"));

    consumer.signal(Signal::TERM)?;
    consumer.finish().await?;
    group_command(&rig, &["delete", STREAM, GROUP])?;
    assert_eq!(rig.admin.groups().await?, []);
    Ok(())
}
