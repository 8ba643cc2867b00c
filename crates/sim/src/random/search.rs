//! What a search mixes into its seeds.

use rand::{Rng, SeedableRng};
use tidelog_protocol::Random;
use tidelog_protocol::thresholds::Thresholds;

use super::{Summary, gateways, going_back, mileage};
use crate::dice::Dice;
use crate::{Checked, Setup};

/// One kind of run. With a seed and a commit, it names a run exactly.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Search {
    /// Have one disaster follow another, with the operator's commands after each.
    #[arg(long)]
    pub going_back: bool,
    /// Add Kafka's transactions, and a compacted topic.
    #[arg(long)]
    pub exactly_once: bool,
    /// Have only clients of the real Kafka and Kinesis gateways.
    #[arg(long, conflicts_with_all = ["going_back", "exactly_once"])]
    pub gateways: bool,
    /// Send numbered readings through the real Kafka gateway, with retention, compaction, moves and backups.
    #[arg(long, conflicts_with_all = ["going_back", "exactly_once", "gateways"])]
    pub mileage: bool,
    /// Leave out busy nodes, rolling upgrades and the other parts that docs/internals/simulator.md lists for this flag.
    #[arg(long)]
    pub plain: bool,
}

impl Search {
    /// Runs one seed.
    pub fn play(self, seed: u64) -> Checked<Summary> {
        match self {
            Self { gateways: true, .. } => gateways::run(seed, self),
            Self { mileage: true, .. } => mileage::run(seed, self),
            Self { going_back: true, .. } => going_back::run(seed, self),
            _ => super::run(seed, self),
        }
    }

    /// The command that shows what happens under `seed`, at this commit.
    pub fn replay_command(self, seed: u64) -> String {
        let flags = [
            (self.going_back, " --going-back"),
            (self.exactly_once, " --exactly-once"),
            (self.gateways, " --gateways"),
            (self.mileage, " --mileage"),
            (self.plain, " --plain"),
        ];
        let flags = String::from_iter(flags.into_iter().filter_map(|(is_on, flag)| is_on.then_some(flag)));
        format!("cargo run --release -p tidelog-sim -- --seed {seed} --trace{flags}")
    }

    /// The dice for one of the parts that a plain search leaves out. Its draws shift no other part's.
    pub(super) fn extra_dice(self, seed: u64, part: Extra) -> Option<Random> {
        (!self.plain).then(|| Random::seed_from_u64(seed ^ 1 << (40 + part as u32)))
    }

    /// Makes the nodes busy ones, in half of the seeds. In half, likewise, most values are packed into rows.
    pub(super) fn draw_thresholds(self, seed: u64, setup: &mut Setup) {
        let has_rows = self.extra_dice(seed, Extra::Values).is_some_and(|mut it| it.chance(0.5));
        if has_rows { crate::Values::Mixed } else { crate::Values::Binary }.use_on_this_thread();
        if let Some(mut random) = self.extra_dice(seed, Extra::Thresholds)
            && random.chance(0.5)
        {
            setup.thresholds = Thresholds::Drawn(random.random());
            setup.runs_tasks_late = random.chance(0.7);
        }
    }
}

/// A part that a plain search leaves out.
#[derive(Clone, Copy)]
pub(super) enum Extra {
    Thresholds,
    Topics = 2,
    Moves,
    KeyExpiry,
    Fleet,
    Values = 20,
}
