//! A run of numbered readings through the real Kafka gateways, in a topic that may have retention or be compacted.
//!
//! Two storms of the usual faults have a disaster between them, through which the programs keep running.

use rand::{Rng, SeedableRng};
use tidelog_protocol::{Compaction, Instant, Random, Retention, StreamSettings};
use tidelog_storage::MemoryDisk;

use super::bad_disks::BadDisks;
use super::nemesis::Nemesis;
use super::topic::reshard;
use super::{Search, Summary};
use crate::apps::MILEAGE;
use crate::dice::{Dice, ms, secs};
use crate::tasks::lock;
use crate::{Checked, Habits, Host, Library, Program, Restoration, Setup, World};

const NODES: usize = 3;
const MAX_APPS: usize = 6;

#[derive(Clone, Copy, Debug)]
enum Disaster {
    /// Every folder is copied, which loses nothing.
    Move,
    /// Every node goes back to a backup, and an operator gives up what came after.
    Backup,
}

struct Run {
    world: World,
    apps: Vec<Host>,
    random: Random,
}

pub(super) fn run(seed: u64, search: Search) -> Checked<Summary> {
    let mut random = Random::seed_from_u64(seed);
    let mut setup = Setup { has_ports: true, ..Setup::draw(&mut random) };
    // A node with less refuses the gateways' requests, and one under the strict setting waits for an operator.
    (setup.config.memory_bytes, setup.config.strict_recovery) =
        (setup.config.memory_bytes.max(64 << 20), false);
    search.draw_thresholds(seed, &mut setup);
    let mut world = World::new(setup, random.random());
    world.bootstrap(NODES, NODES)?;
    let mut run = Run { world, apps: Vec::new(), random };
    run.create_topic()?;
    run.add_app(Program::VanConsumer);
    [false, true].into_iter().for_each(|is_idempotent| run.add_app(Program::VanGateway { is_idempotent }));
    let mut nemesis = run.storm()?;
    if let Some(disaster) = run.random.one_of([None, Some(Disaster::Move), Some(Disaster::Backup)]) {
        tracing::info!("the disaster is {disaster:?}");
        run.until_healthy()?;
        match disaster {
            Disaster::Move => run.move_the_folders()?,
            Disaster::Backup => run.go_back()?,
        }
        run.until_healthy()?;
        nemesis = run.storm()?;
        if let Disaster::Backup = disaster {
            lock(&run.world.checker.apps).mileage.begin_again();
        }
    }
    run.world.settle_apps(Habits::STEADY)?;
    let writes = lock(&run.world.checker.apps).writes() as u64;
    Ok(Summary { writes, ..super::summarize(&run.world, &nemesis) })
}

impl Run {
    fn create_topic(&mut self) -> Checked {
        let random = &mut self.random;
        let roll_bytes = if random.random() { random.magnitude(2 << 10, 32 << 10) } else { 1 << 30 };
        let mut settings = StreamSettings { roll_bytes, ..StreamSettings::default() };
        settings.set_key_seq_header(true);
        let (has_retention, is_compacted) = (random.chance(0.4), random.chance(0.4));
        if has_retention {
            settings.retention = Retention { age: Some(random.span(secs(1), secs(8))), bytes: None };
        }
        if is_compacted {
            let (tombstone_life, segment_age) =
                (random.span(ms(500), secs(30)), random.span(ms(300), secs(5)));
            let usual = settings.added.compaction;
            settings.added.compaction =
                Compaction { is_on: true, dirty_ratio: 0.0, tombstone_life, segment_age, ..usual };
        }
        let slots = random.random_range(1..=6);
        let partitions = random.random_range(1..=slots.min(3));
        tracing::info!("{slots} slots, {settings:?}");
        self.world.create_app_topic(MILEAGE, (slots, partitions), settings)?;
        let mileage = &mut lock(&self.world.checker.apps).mileage;
        (mileage.has_retention, mileage.is_compacted) = (has_retention, is_compacted);
        Ok(())
    }

    fn add_app(&mut self, program: Program) {
        let random = &mut self.random;
        // Some consumers are slow enough for retention to overtake them.
        let longest_pause = if program.only_reads() { secs(20) } else { ms(400) };
        let habits = Habits {
            library: random.one_of(Library::ALL),
            pause: random.span(ms(30), longest_pause),
            timeout: random.span(ms(500), secs(10)),
            mishaps: random.one_of([0.0, 0.03, 0.1, 0.25]),
            credential: None,
        };
        self.apps.push(self.world.add_app(program, habits));
    }

    /// It ends with everything healed.
    fn storm(&mut self) -> Checked<Nemesis> {
        let mut nemesis = Nemesis::new(&mut self.world, BadDisks::none(), self.random.fork());
        let (ends_at, mut stir_at) = (self.world.now() + self.random.span(secs(2), secs(15)), Instant(0));
        while self.world.now() < ends_at {
            if stir_at <= self.world.now() {
                stir_at = self.world.now() + self.random.span(ms(1), secs(1));
                self.stir();
            }
            self.world.step(nemesis.next_at().min(stir_at).min(ends_at))?;
            nemesis.act(&mut self.world)?;
        }
        self.world.heal().map(|()| nemesis)
    }

    fn stir(&mut self) {
        let gateway = Program::VanGateway { is_idempotent: self.random.random() };
        match self.random.random_range(0..10) {
            0 if self.apps.len() < MAX_APPS => self.add_app(gateway),
            1 if self.apps.len() < MAX_APPS => self.add_app(Program::VanConsumer),
            2 => self.world.restart_app(*self.random.one_of(&self.apps)),
            _ => reshard(&mut self.world, MILEAGE, &mut self.random),
        }
    }

    fn until_healthy(&mut self) -> Checked {
        self.world.wait_out(self.world.now() + secs(60), World::problem)
    }

    fn move_the_folders(&mut self) -> Checked {
        self.world.nodes().for_each(|node| self.world.shut_down(node));
        self.world.run_until(secs(10), |world| world.nodes().all(|node| !world.is_running(node)))?;
        self.world.nodes().for_each(|node| self.world.kill(node));
        self.start_on(&self.folders(), Restoration::Files)
    }

    fn go_back(&mut self) -> Checked {
        let (backups, at) = (self.folders(), self.world.now());
        for _ in 0..self.random.random_range(1..4) {
            self.stir();
            self.world.run_for(self.random.up_to(secs(2)))?;
        }
        self.world.write_off_since(at);
        lock(&self.world.checker.apps).mileage.on_loss();
        self.world.nodes().for_each(|node| self.world.cut_power(node));
        self.start_on(&backups, Restoration::DeclaredBlocks)?;
        // A node is refused if nothing waits for it any more.
        for node in self.world.nodes() {
            self.world.give_up(node)?.ok();
        }
        Ok(())
    }

    fn folders(&self) -> Vec<MemoryDisk> {
        self.world.nodes().map(|node| self.world.back_up(node)).collect()
    }

    fn start_on(&mut self, folders: &[MemoryDisk], how: Restoration) -> Checked {
        lock(&self.world.checker.apps).mileage.has_had_a_disaster = true;
        for (node, folder) in folders.iter().enumerate() {
            self.world.restore(node, folder, how);
            self.world.start(node)?;
            self.world.reconfigure(node, |config| config.suspect_disk = false);
        }
        self.world.run_for(secs(3))
    }
}
