//! Strikes nodes, and undoes it.

use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use rand::Rng;
use tidelog_local::Signal;
use tokio::task::block_in_place;

use super::{EventRecord, Occurrence, Scheduler, Victim};
use crate::clock::{Micros, micros};
use crate::nodes::folder;
use crate::workload::{Action, Target};

/// Files by which a node's storage is told to limit itself.
const QUOTA: &str = "quota";
const SYNC_DELAY: &str = "sync-delay-ms";

impl Scheduler {
    pub(super) async fn fault(&self, occurrence: &mut Occurrence) -> Result<EventRecord> {
        let (event, lot, stage) = (occurrence.event, occurrence.random.random(), &self.stage);
        let backed_up =
            if event.action == Action::OldDisk { self.back_up(occurrence, lot).await? } else { Vec::new() };
        let turn = self.cue(occurrence).await?;
        let (nodes, detail, aiming) = if event.target == Target::ReshardingLeader {
            let (node, whereabouts) = self.ambush(&mut occurrence.random).await?;
            (vec![node], Some(whereabouts), None)
        } else {
            let aiming = self.aiming.lock().await;
            let nodes =
                if backed_up.is_empty() { self.look_for(|| self.aim(event, lot)).await? } else { backed_up };
            (nodes, None, Some(aiming))
        };

        let addresses = stage.nodes.addresses();
        let mut happening = self.begin(occurrence);
        happening.nodes = nodes.iter().map(|&node| addresses[node].clone()).collect();
        let victims =
            nodes.iter().map(|&node| Victim { node, action: event.action, passing: event.lasts.is_some() });
        self.change_victims(|all| all.extend(victims));
        happening.took_majority = event.action.disables() && self.majority_is_lost();
        happening.detail =
            self.strike(occurrence, &nodes).await?.into_iter().chain(detail).reduce(|a, b| a + ", " + &b);
        if event.target == Target::ReshardingLeader && event.action != Action::Pause {
            stage.nodes.signal(&nodes, Signal::CONT)?;
        }
        drop((turn, aiming));
        self.announce(&happening);

        let undo_at = self.undoing(occurrence, happening.at);
        if event.action == Action::Stutter {
            self.stutter(occurrence, &nodes, undo_at).await?;
        }
        stage.clock.sleep_until(undo_at).await;
        happening.until = stage.clock.now();
        happening.healing_from = Some(if event.lasts.is_some() { happening.until } else { happening.at });
        let undone = self.undo(event.action, &nodes).await;
        self.change_victims(|all| {
            all.retain(|victim| victim.action != event.action || !nodes.contains(&victim.node))
        });
        undone?;
        stage.say(format_args!("    * {} is over: {}", event.action, happening.nodes.join(", ")));
        Ok(happening)
    }

    /// Stops the victims for a third of the time, as a busy neighbour on their host would.
    async fn stutter(&self, occurrence: &mut Occurrence, victims: &[usize], until: Micros) -> Result<()> {
        let (clock, slice_s) = (self.stage.clock, occurrence.event.ms.unwrap_or(0.0) / 1e3);
        while clock.now() < until {
            for (signal, slices) in [(Signal::STOP, 1.0), (Signal::CONT, 2.0)] {
                self.stage.nodes.signal(victims, signal)?;
                clock
                    .sleep_until(
                        clock.now() + micros(slices * slice_s * occurrence.random.random_range(0.5..1.5)),
                    )
                    .await;
            }
        }
        Ok(())
    }

    fn change_victims(&self, change: impl FnOnce(&mut Vec<Victim>)) {
        let mut state = self.state();
        change(&mut state.victims);
        state.disturbed = self.stage.clock.now();
    }

    /// Copies the victims' folders while they run. It has to choose them now, unless nobody can know yet.
    async fn back_up(&self, occurrence: &Occurrence, lot: u64) -> Result<Vec<usize>> {
        let (event, stage) = (occurrence.event, &self.stage);
        stage.clock.sleep_until(occurrence.due.saturating_sub(micros(event.age.unwrap_or(0.0)))).await;
        let nodes = match event.target {
            Target::ReshardingLeader => self.free_nodes(),
            _ => self.look_for(|| self.aim(event, lot)).await?,
        };
        for &node in &nodes {
            block_in_place(|| folder::copy(&stage.nodes.spec(node).dir, &self.backup_of(node, occurrence)))?;
        }
        Ok(nodes)
    }

    fn backup_of(&self, node: usize, occurrence: &Occurrence) -> PathBuf {
        self.stage.nodes.spec(node).dir.with_extension(format!("backup-{}", occurrence.number))
    }

    /// May say what it did.
    async fn strike(&self, occurrence: &mut Occurrence, victims: &[usize]) -> Result<Option<String>> {
        let (nodes, ms) = (&self.stage.nodes, occurrence.event.ms.unwrap_or(0.0));
        let write = |name, text: String| {
            victims.iter().try_for_each(|&n| fs::write(nodes.spec(n).dir.join(name), &text))
        };
        match occurrence.event.action {
            Action::Pause => nodes.signal(victims, Signal::STOP)?,
            Action::Stutter => {}
            Action::Isolate => nodes.impair(victims, "mute deaf")?,
            Action::CutOneWay => {
                let mute = occurrence.random.random();
                nodes.impair(victims, if mute { "mute" } else { "deaf" })?;
                return Ok(Some(if mute { "nothing gets out" } else { "nothing gets in" }.into()));
            }
            Action::Slow => nodes.impair(victims, &ms.to_string())?,
            Action::FullDisk => write(QUOTA, "0".into())?,
            Action::SlowDisk => write(SYNC_DELAY, format!("{ms:.0}"))?,
            Action::Drain => {
                for &node in victims {
                    self.stage.admin.drain(nodes.addresses()[node].as_str().into()).await?;
                }
            }
            _ => return block_in_place(|| self.kill(occurrence, victims)),
        }
        Ok(None)
    }

    fn kill(&self, occurrence: &mut Occurrence, victims: &[usize]) -> Result<Option<String>> {
        self.stage.nodes.kill(victims)?;
        let mut flipped = 0;
        for &node in victims {
            let dir = self.stage.nodes.spec(node).dir;
            match occurrence.event.action {
                Action::Wipe => fs::remove_dir_all(dir)?,
                Action::OldDisk => fs::remove_dir_all(&dir)
                    .and_then(|()| fs::rename(self.backup_of(node, occurrence), dir))?,
                Action::Corrupt => flipped += folder::corrupt(&dir, &mut occurrence.random)?,
                _ => {}
            }
        }
        Ok((flipped > 0).then(|| format!("a byte flipped in each of {flipped} files")))
    }

    async fn undo(&self, action: Action, victims: &[usize]) -> Result<()> {
        let nodes = &self.stage.nodes;
        // A wipe may have taken the file already.
        let remove =
            |name| victims.iter().for_each(|&node| _ = fs::remove_file(nodes.spec(node).dir.join(name)));
        match action {
            Action::Pause | Action::Stutter => nodes.signal(victims, Signal::CONT)?,
            Action::Isolate | Action::CutOneWay | Action::Slow => nodes.impair(victims, "")?,
            Action::FullDisk => remove(QUOTA),
            Action::SlowDisk => remove(SYNC_DELAY),
            Action::Drain => {
                for &node in victims {
                    self.stage.admin.undrain(nodes.addresses()[node].as_str().into()).await?;
                }
            }
            _ => block_in_place(|| victims.iter().try_for_each(|&node| nodes.launch(node)))?,
        }
        Ok(())
    }
}
