//! One disaster after another, each of which the cluster goes on from, beside clients that keep running.
//!
//! Backups are put back with and without a word, a machine is lost in a loss of power, or all folders are moved. Nodes without a vote may return
//! late, with what the others have lost. No id, offset or fence may be used twice, no record may be in another stream,
//! and nothing may be lost but what the backups lacked.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use tidelog_client::ReaderOptions;
use tidelog_client::machine::PoolOptions;
use tidelog_protocol::wire::{
    AdminChange, GroupChange, GroupKey, GroupRequest, GroupResponse, Heartbeat, Request, Reshard, Response,
    Tenure,
};
use tidelog_protocol::{
    HashRange, Instant, LogId, MemberId, Offset, PartitionId, Random, RangeMap, StreamId, StreamSettings,
    marks,
};
use tidelog_storage::MemoryDisk;

use super::exactly_once::{Confirmed, ExactlyOnce};
use super::search::Extra;
use super::{Search, Summary, workload};
use crate::dice::{Dice, ms, secs};
use crate::{Answer, Checked, Producer, Progress, Reading, Restoration, Setup, Van, World, broken, require};

const STREAMS: [&str; 2] = ["vans", "bills"];
const VANS: u32 = 6;

/// Every node's disk at one moment.
struct Backup {
    disks: Vec<MemoryDisk>,
    at: Instant,
    /// The nodes that had no vote and no partition.
    spares: Vec<usize>,
    /// One of its metadata voters. No group would wait for a node that only holds sealed files.
    voter: usize,
    of_topics: Confirmed,
}

struct Run {
    world: World,
    random: Random,
    /// Draws when all folders are moved.
    moves: Option<Random>,
    exactly_once: ExactlyOnce,
    producers: Vec<Producer>,
    readers: Vec<usize>,
    backups: Vec<Backup>,
    /// All that any history has used, which no other may.
    partitions: BTreeMap<PartitionId, (StreamId, HashRange, Vec<PartitionId>)>,
    streams: BTreeMap<StreamId, String>,
    offsets: BTreeMap<(usize, u32), Offset>,
    fence: u64,
    disasters: u64,
}

/// Runs one seed of this search.
pub(super) fn run(seed: u64, search: Search) -> Checked<Summary> {
    let mut random = Random::seed_from_u64(seed);
    let mut setup = Setup::default();
    search.draw_thresholds(seed, &mut setup);
    let mut world = World::new(setup, random.random());
    let (nodes, founders) = (random.one_of([3, 3, 4, 5]), random.one_of([1, 3, 3]));
    tracing::info!("{nodes} nodes, {founders} bootstrap nodes");
    world.bootstrap(3, founders)?;
    let seeds = Vec::from_iter(world.nodes().map(|node| world.address_of(node)));
    world.nodes().for_each(|node| world.reconfigure(node, |config| config.seeds = seeds.clone()));
    let has_grown = |world: &World| world.map().voters().len() == 3;
    require!(Recovery, world.run_until(secs(30), has_grown)?, "the cluster does not grow");
    let key_expiry = search
        .extra_dice(seed, Extra::KeyExpiry)
        .and_then(|mut dice| dice.chance(0.3).then(|| dice.span(secs(1), secs(10))));
    key_expiry.into_iter().for_each(|life| world.let_keys_expire(life));
    let settings = StreamSettings { key_expiry, ..Default::default() };
    STREAMS.iter().try_for_each(|name| world.create_stream(name, 2, settings.clone()))?;
    // The later nodes get partitions, if any, only as reshards make them.
    (3..nodes).try_for_each(|_| world.add_node(3).map(drop))?;
    let producers = world.add_gateway(&STREAMS, PoolOptions::default(), None);
    let read = |name| world.add_consumer(name, ReaderOptions::default(), Duration::ZERO, None);
    let readers = STREAMS.map(read).into();
    let (backups, partitions, streams, offsets, fence, disasters) = Default::default();
    let mut exactly_once = ExactlyOnce::idle(Random::seed_from_u64(seed ^ 1 << 49));
    if search.exactly_once {
        exactly_once.begin(&mut world, Default::default, search.extra_dice(seed, Extra::Topics))?;
    }
    let moves = search.extra_dice(seed, Extra::Moves);
    let mut run = Run {
        world,
        random,
        moves,
        exactly_once,
        producers,
        readers,
        backups,
        partitions,
        streams,
        offsets,
        fence,
        disasters,
    };
    run.work(false)?;
    for _ in 0..run.random.random_range(2..5) {
        if run.backups.is_empty() || run.random.chance(0.5) {
            run.back_up()?;
        }
        run.work(true)?;
        if run.moves.as_mut().is_some_and(|dice| dice.chance(0.2)) {
            run.move_the_folders()?;
        } else if run.random.chance(0.25) {
            run.lose_a_machine()?;
        } else {
            run.put_a_backup_back()?;
        }
        run.disasters += 1;
        run.work(false)?;
        run.read_everything()?;
    }
    Ok(Summary {
        fingerprint: run.world.fingerprint(),
        writes: run.world.checker.history.writes().len() as u64,
        partitions: run.partitions.len() as u64,
        faults: run.disasters,
    })
}

impl Run {
    /// Saves records and joins a group, with reshards and new streams in between if it `may_change` the map.
    fn work(&mut self, may_change: bool) -> Checked {
        for _ in 0..self.random.random_range(1..4) * u32::from(may_change) {
            let name = self.random.one_of(STREAMS);
            let stream = self.world.map().stream_named(name).expect("it is in every backup").id;
            let id = self.random.one_of(self.world.map().open_partitions(stream).map(|it| it.id));
            let (made, (hash, settings)) = (format!("made-at-{}", self.world.now().0), Default::default());
            let call = self.world.change(match self.random.random_range(0..4) {
                0 => AdminChange::CreateStream { name: made, partitions: 1, hash, settings },
                1 => AdminChange::Reshard(name.into(), Reshard::Split(id, None)),
                _ => AdminChange::Reshard(name.into(), Reshard::Roll(id)),
            });
            let is_answered = self.world.run_until(secs(10), |world| world.reply(call).is_some())?;
            require!(Recovery, is_answered, "a change of the map is not answered");
            self.save()?;
            self.exactly_once.run_for(&mut self.world, secs(1))?;
        }
        self.exactly_once.run_for(&mut self.world, secs(1))?;
        workload::undrain(&mut self.world);
        self.save()?;
        self.join_the_group()
    }

    /// A producer that has yet to hear of a loss may be unsure of a record. Its next must be saved.
    fn save(&mut self) -> Checked {
        if self.world.checker.clocks.do_keys_expire() {
            // Each is a new van's only reading, so its key expires.
            let van = Van(VANS + self.world.checker.history.writes().len() as u32);
            self.world.write(self.producers[0], Reading { key_seq: Some(1), ..van.into() }, None);
        }
        let mut due = Vec::from_iter((0..STREAMS.len()).flat_map(|it| (0..VANS).map(move |van| (it, van))));
        for _ in 0..3 {
            let write =
                |it: (usize, u32)| Some((it, self.world.write(self.producers[it.0], Van(it.1), None)?));
            let writes: Vec<_> = due.drain(..).filter_map(write).collect();
            let are_answered = self.world.run_until(secs(5), |world| world.unanswered().next().is_none())?;
            require!(Majority, are_answered, "writes do not resume within 5 s");
            for (key, id) in writes {
                let Some(&Answer::Saved(partition, offset)) = self.world.answer(id) else {
                    due.push(key);
                    continue;
                };
                let stream = self.world.map().stream_of(partition).and_then(|it| self.world.map().stream(it));
                let name = stream.map(|it| it.name.as_str());
                require!(Saved, name == Some(STREAMS[key.0]), "{id} was saved in p{partition}, of {name:?}");
                let last = offset.and_then(|offset| self.offsets.insert(key, offset));
                require!(
                    Checkpoints,
                    last < offset || last.is_none(),
                    "{id} is at {offset:?}, after {last:?}"
                );
            }
        }
        require!(Saved, due.is_empty(), "no record is saved for {due:?}");
        self.check_ids()
    }

    fn check_ids(&mut self) -> Checked {
        let map = self.world.map();
        for stream in map.streams() {
            let first = self.streams.entry(stream.id).or_insert_with(|| stream.name.clone());
            require!(Agreement, *first == stream.name, "{} has the id of {first}", stream.name);
            for open in map.open_partitions(stream.id) {
                // Compaction may put one partition in the place of its child.
                let parents = if stream.hash.slots().is_some() { Vec::new() } else { open.parents.clone() };
                let now = (stream.id, open.range, parents);
                let first = self.partitions.entry(open.id).or_insert_with(|| now.clone());
                require!(Agreement, *first == now, "p{} was {first:?}, and is {now:?}", open.id);
            }
        }
        Ok(())
    }

    fn join_the_group(&mut self) -> Checked {
        let stream = self.world.map().stream_named(STREAMS[0]).expect("it is in every backup").id;
        let key = GroupKey { stream, name: "billing".into() };
        let change = |change| Request::Group(GroupRequest::Change(key.clone(), change));
        self.world.ask(change(GroupChange::Create(RangeMap::default())))?.ok();
        let (progress, holding, lifeline, leaving) = Default::default();
        let (member, tenure) = (MemberId(self.random.random()), Tenure::Joining(String::new()));
        let heartbeat = Heartbeat { member, tenure, seq: 1, progress, holding, lifeline, leaving };
        let answer = self.world.ask(change(GroupChange::Heartbeat(heartbeat)))?;
        let Ok(Response::Group(GroupResponse::Assigned(it))) = answer else {
            broken!(Recovery, "a member cannot join: {answer:?}");
        };
        require!(Checkpoints, it.fence > self.fence, "fence {} follows {}", it.fence, self.fence);
        self.fence = it.fence;
        Ok(())
    }

    fn until_healthy(&mut self) -> Checked {
        let deadline = self.world.now() + secs(60);
        self.world.wait_out(deadline, |world| {
            world.accept_torn_transactions();
            world.problem()
        })
    }

    fn back_up(&mut self) -> Checked {
        self.until_healthy()?;
        // Every replica saves how far its log is committed.
        self.world.run_for(secs(2))?;
        let disks = self.world.nodes().map(|node| self.world.back_up(node)).collect();
        let map = self.world.map();
        let is_needed = |id| {
            map.placed_on(id).next().is_some()
                || map.coordinator_shards().iter().flatten().chain(map.voters()).any(|voter| *voter == id)
        };
        let spares =
            self.world.nodes().filter(|node| !self.world.id_of(*node).is_some_and(is_needed)).collect();
        let voter = map.voters().iter().filter_map(|id| self.world.node_of(*id)).min().expect("one runs");
        let of_topics = self.exactly_once.confirmed(&self.world);
        self.backups.push(Backup { disks, spares, voter, of_topics, at: self.world.now() });
        Ok(())
    }

    /// Later backups are of the history that is left, and are not used again.
    fn put_a_backup_back(&mut self) -> Checked {
        self.world.run_for(secs(1))?;
        self.backups.truncate(self.random.random_range(1..=self.backups.len()));
        let how = self.random.one_of([Restoration::Files, Restoration::DeclaredBlocks]);
        let Backup { disks, at, spares, voter, of_topics } = self.backups.last().expect("one is kept");
        self.world.write_off_since(*at);
        self.world.nodes().for_each(|node| self.world.cut_power(node));
        self.exactly_once.write_off_since(&mut self.world, of_topics, how)?;
        // A node may keep its own folder if the backup needs nothing of it.
        let late = Vec::from_iter(spares.iter().copied().filter(|_| self.random.chance(0.8)));
        for node in self.world.nodes().filter(|node| !late.contains(node)) {
            self.world.restore(node, &disks[node], how);
            self.world.start(node)?;
            self.world.reconfigure(node, |config| config.suspect_disk = false);
        }
        self.world.run_for(secs(3))?;
        if how == Restoration::DeclaredBlocks {
            let outcome = self.world.give_up(*voter)?;
            require!(Recovery, outcome.is_ok(), "the lost writes cannot be given up: {outcome:?}");
        }
        if !late.is_empty() {
            marks::reached("sim: a node came back from a history that was given up");
            self.work(true)?;
            late.into_iter().try_for_each(|node| self.world.start(node))?;
            self.world.run_for(secs(4))?;
            // Nobody has agreed to what the copies lack, so the operator is asked now.
            let is_halted = self.world.problems()?.iter().any(|it| it.contains("changes nothing"));
            if let Some(leader) = self.world.leader_of(LogId::Metadata).filter(|_| is_halted) {
                require!(Recovery, how == Restoration::Files, "it halts for a history that was given up");
                let outcome = self.world.give_up(leader)?;
                require!(Recovery, outcome.is_ok(), "the other history cannot be given up: {outcome:?}");
                self.world.run_for(secs(2))?;
            }
        }
        self.until_healthy()
    }

    /// Every node is stopped, and starts again on a copy of its folder. That loses nothing.
    fn move_the_folders(&mut self) -> Checked {
        self.until_healthy()?;
        self.world.nodes().for_each(|node| self.world.shut_down(node));
        self.world.run_until(secs(10), |world| world.nodes().all(|node| !world.is_running(node)))?;
        for node in self.world.nodes() {
            self.world.kill(node);
            self.world.restore(node, &self.world.back_up(node), Restoration::Files);
        }
        self.world.nodes().try_for_each(|node| self.world.start(node))?;
        self.world.run_for(secs(3))?;
        self.until_healthy()
    }

    /// Its disk is replaced, so the backups that have the old one are of no more use.
    fn lose_a_machine(&mut self) -> Checked {
        self.until_healthy()?;
        let lost = self.random.one_of(self.world.nodes());
        self.world.nodes().for_each(|node| self.world.cut_power(node));
        self.world.wipe(lost);
        self.backups.clear();
        self.world.nodes().try_for_each(|node| self.world.start(node))?;
        self.world.run_for(secs(3))?;
        if !self.world.awaited_in_vain().is_empty() {
            let outcome = self.world.give_up(lost)?;
            require!(Recovery, outcome.is_ok(), "n{lost} cannot be given up: {outcome:?}");
        }
        self.world.run_for(ms(200))?;
        self.until_healthy()
    }

    /// New readers and those that have run all along must have every record that was not written off.
    fn read_everything(&mut self) -> Checked {
        for name in STREAMS {
            let progress = self.world.read_to_end(name, self.world.now() + secs(20))?;
            require!(Saved, progress == Progress::Finished, "a reader of {name} ends with {progress:?}");
        }
        for reader in &self.readers {
            let progress = self.world.progress(*reader);
            require!(Recovery, *progress == Progress::Reading, "consumer{reader} ends with {progress:?}");
        }
        let deadline = self.world.now() + secs(20);
        self.world.wait_out(deadline, |world| Ok(world.consumer_lag()))?;
        self.world.review_consumers()?;
        self.exactly_once.review_and_go_on(&mut self.world)
    }
}
