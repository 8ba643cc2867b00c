//! Running a script on several seeds.

use std::ops::Range;
use std::panic::{self, AssertUnwindSafe, Location};
use std::time::Duration;

use tidelog_protocol::StreamSettings;
use tidelog_protocol::thresholds::Thresholds;
use tidelog_sim::{Promise, Run, Service, Setup, Values, Violation, trace, watched};

use super::Stage;
use super::stage::BOOTSTRAP_NODES;

/// How many seeds a script must pass on. The seed decides placement, and timing to the microsecond.
const TAKES: usize = 3;
/// How many seeds may be tried in order to see a check fail.
const TAKES_TO_FAIL: usize = 30;
/// How many seeds may be played for each that must reach a mark by chance.
const TAKES_FOR_EACH_CHANCE: usize = 3;
/// A script that finds no cluster to suit it among this many seeds asks too much.
const SEEDS: u64 = 300;
/// How many seeds `play_on_threads` plays side by side.
const SEEDS_AT_ONCE: usize = 6;

/// Why a script ended early. It unwinds, so that scripts need no `?` on each line.
pub(super) enum Exit {
    Broken(Violation),
    /// The seed has placed replicas in a way that does not suit the script.
    Miscast,
}

/// A cluster with one stream, and what a script that is played on it must show.
pub struct Scenario {
    pub(super) nodes: usize,
    pub(super) bootstrap_nodes: usize,
    pub(super) partitions: u32,
    pub(super) slots: Option<u32>,
    pub(super) setup: Setup,
    pub(super) values: Values,
    pub(super) settings: StreamSettings,
    pub(super) loses_records: bool,
    pub(super) saved: Option<String>,
    name: String,
    takes: usize,
    skipped_seeds: u64,
    expected_marks: Vec<&'static str>,
    chance_mark: Option<&'static str>,
}

impl Scenario {
    /// So many nodes, of which the first three bootstrap the cluster, and so many partitions.
    pub fn of(nodes: usize, partitions: u32) -> Self {
        let (setup, settings, loses_records, name, expected_marks) = Default::default();
        Self {
            nodes,
            bootstrap_nodes: BOOTSTRAP_NODES,
            partitions,
            slots: None,
            setup,
            values: if std::env::var_os("ROWS").is_some() { Values::Mixed } else { Values::Binary },
            settings,
            loses_records,
            saved: None,
            name,
            takes: TAKES,
            skipped_seeds: 0,
            expected_marks,
            chance_mark: None,
        }
    }

    /// It begins with what an older build has left in this sample of `tests/golden/simulated`, and with no node running. The
    /// sample has its own nodes and streams.
    pub fn on_sample(self, name: impl Into<String>) -> Self {
        Self { saved: Some(name.into()), ..self }
    }

    /// Changes what every node is started with.
    pub fn with_nodes(mut self, change: impl FnOnce(&mut tidelog_node::Config)) -> Self {
        change(&mut self.setup.config);
        self
    }

    /// Deals the nodes out over this many zones. Clients are given only the bootstrap nodes as seeds.
    pub fn in_zones(mut self, zones: usize) -> Self {
        (self.setup.zones, self.setup.client_seeds) = (zones, (0..BOOTSTRAP_NODES).collect());
        self
    }

    /// Puts each of the first nodes on the machine of the node that is given for it.
    pub fn on_machines(mut self, machines: &[usize]) -> Self {
        self.setup.machines = machines.into();
        self
    }

    /// Deals them out this many at a time, so that neighbours by address share a zone.
    pub fn in_runs_of(mut self, nodes: usize) -> Self {
        self.setup.zone_run = nodes;
        self
    }

    /// Names this many nodes to `init`.
    pub fn bootstrapped_by(self, bootstrap_nodes: usize) -> Self {
        Self { bootstrap_nodes, ..self }
    }

    /// Has every node keep this batch interval, however few its clients are.
    pub fn with_batch_interval(mut self, interval: Duration) -> Self {
        (self.setup.config.batch_interval, self.setup.config.connections_for_batching) = (interval, 0);
        self.setup.config.batch_budget = Duration::ZERO;
        self
    }

    /// Has every node take the paths of a busy one, however little it is sent.
    pub fn on_busy_nodes(mut self) -> Self {
        (self.setup.thresholds, self.setup.runs_tasks_late) = (Thresholds::Least, true);
        self
    }

    /// Has clients send values that are mostly packed into rows.
    pub fn with_rows(mut self) -> Self {
        self.values = Values::Mixed;
        self
    }

    /// For a script that needs its values' padding, which rows lack. It holds even if `ROWS` is set.
    pub fn with_padding(mut self) -> Self {
        self.values = Values::Binary;
        self
    }

    /// Gives the cluster an object store that works.
    pub fn with_store(mut self) -> Self {
        self.setup.store = Some(Service::GOOD);
        self
    }

    /// Has every node run the real Kafka and Kinesis gateways.
    pub fn with_gateways(mut self) -> Self {
        self.setup.has_ports = true;
        self
    }

    /// Makes the stream a topic.
    pub fn with_slots(self, slots: u32) -> Self {
        Self { slots: Some(slots), ..self }
    }

    /// Changes the stream's settings.
    pub fn with_stream(mut self, change: impl FnOnce(&mut StreamSettings)) -> Self {
        change(&mut self.settings);
        self
    }

    /// The script has an operator give up saved records, so the stream is not read back afterwards.
    pub fn losing_records(self) -> Self {
        Self { loses_records: true, ..self }
    }

    /// It is one of a large family, so it is named in failures and played on one seed.
    pub fn variant(self, name: String) -> Self {
        Self { name: format!("{name}, "), takes: 1, ..self }
    }

    /// What it is after is a race, so it must pass on this many seeds.
    pub fn on_seeds(self, takes: usize) -> Self {
        Self { takes, ..self }
    }

    /// It begins so many seeds later, at one that has shown a bug.
    pub fn skipping(self, skipped_seeds: u64) -> Self {
        Self { skipped_seeds, ..self }
    }

    /// This `marks::reached` must be, or the script has missed what it was written for.
    pub fn reaches(mut self, mark: &'static str) -> Self {
        self.expected_marks.push(mark);
        self
    }

    /// The same, for a mark that the script can only make likely. A seed that misses it must keep every promise too, but
    /// does not count, and another is played.
    pub fn reaches_by_chance(self, mark: &'static str) -> Self {
        Self { chance_mark: Some(mark), ..self }
    }

    /// Plays the script, heals everything, and reads the stream back.
    #[track_caller]
    pub fn play(self, script: impl Fn(&mut Stage)) {
        self.judge(self.runs(&script));
    }

    /// Plays the same seeds as [`Self::play`], several at a time. It is for a script whose seeds take minutes in all.
    #[track_caller]
    #[allow(clippy::disallowed_methods, reason = "each run is still on one thread")]
    pub fn play_on_threads(self, script: impl Fn(&mut Stage) + Sync) {
        let (scenario, script, seeds) = (&self, &script, Vec::from_iter(self.seeds()));
        let side_by_side = |seeds: &[u64]| {
            std::thread::scope(|scope| {
                let runs = seeds.iter().map(|&seed| scope.spawn(move || scenario.run(seed, script)));
                Vec::from_iter(Vec::from_iter(runs).into_iter().filter_map(|run| run.join().unwrap()))
            })
        };
        self.judge(seeds.chunks(SEEDS_AT_ONCE).flat_map(side_by_side));
    }

    #[track_caller]
    fn judge(&self, runs: impl Iterator<Item = (u64, Run<bool>)>) {
        let takes = std::env::var("TAKES").ok().and_then(|takes| takes.parse().ok()).unwrap_or(self.takes);
        let (name, mut passed, mut misses) = (&self.name, 0, Vec::new());
        let most = if self.chance_mark.is_some() { takes * TAKES_FOR_EACH_CHANCE } else { takes };
        for (seed, run) in runs.take(most) {
            let at = run.ended_at.0;
            match run.verdict {
                Err(violation) if violation.promise != Promise::Scenario => {
                    panic!("{name}seed {seed} breaks a promise at {at} µs: {violation}");
                }
                // A later seed may break a promise, which is the better thing to report.
                Err(violation) => misses.push(format!("seed {seed} fails at {at} µs: {violation}")),
                Ok(_) => {
                    let unreached = self.expected_marks.iter().filter(|mark| !run.marks.contains_key(*mark));
                    misses.extend(unreached.map(|mark| format!("seed {seed} never reached `{mark}`")));
                    passed += usize::from(self.chance_mark.is_none_or(|mark| run.marks.contains_key(mark)));
                }
            }
            if passed == takes {
                break;
            }
        }
        assert!(misses.is_empty(), "{name}{}", misses.join("\n"));
        assert!(passed >= takes.min(self.takes), "{name}too few seeds suit the script");
    }

    /// Plays a script that goes beyond what is promised, and demands that the checks notice.
    #[track_caller]
    pub fn play_and_break(self, promise: Promise, script: impl Fn(&mut Stage)) {
        assert_eq!(self.first_violation(&script).map(|violation| violation.promise), Ok(promise));
    }

    /// A script that merely cannot go on as written has shown nothing.
    fn first_violation(&self, script: &impl Fn(&mut Stage)) -> Result<Violation, String> {
        let mut instead = "every promise was kept".to_string();
        for (_, run) in self.runs(script).take(TAKES_TO_FAIL) {
            match run.verdict {
                Err(violation) if violation.promise != Promise::Scenario => return Ok(violation),
                Err(violation) => instead = violation.to_string(),
                Ok(_) => {}
            }
        }
        Err(instead)
    }

    /// A run for each seed that suits the script.
    fn runs(&self, script: &impl Fn(&mut Stage)) -> impl Iterator<Item = (u64, Run<bool>)> {
        self.seeds().filter_map(move |seed| self.run(seed, script))
    }

    fn seeds(&self) -> Range<u64> {
        let first = u64::from(tidelog_protocol::codec::checksum(self.name.as_bytes()));
        let skipped = std::env::var("SKIP").ok().and_then(|it| it.parse().ok()).unwrap_or(self.skipped_seeds);
        first + skipped..first + skipped + SEEDS
    }

    /// There is none if the seed does not suit the script.
    fn run(&self, seed: u64, script: &impl Fn(&mut Stage)) -> Option<(u64, Run<bool>)> {
        std::env::var("TRACE").iter().for_each(|filter| trace::print(filter));
        let run = watched(|| {
            tracing::info!("======== {}seed {seed}", self.name);
            let whole = || Stage::perform(self, seed, script);
            match panic::catch_unwind(AssertUnwindSafe(whole)).map_err(|payload| payload.downcast()) {
                Ok(()) => Ok(true),
                Err(Ok(exit)) => match *exit {
                    Exit::Broken(violation) => Err(violation),
                    Exit::Miscast => Ok(false),
                },
                Err(Err(panic)) => panic::resume_unwind(panic),
            }
        });
        (run.verdict != Ok(false)).then_some((seed, run))
    }
}

/// Ends the script, and blames the line of it that is running.
#[track_caller]
pub(super) fn fail(Violation { promise, detail }: Violation) -> ! {
    let detail = format!("{detail} (at {})", Location::caller());
    panic::resume_unwind(Box::new(Exit::Broken(Violation { promise, detail })))
}
