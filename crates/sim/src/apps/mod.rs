//! Programs that use the real gateways, through Kafka's protocol and Kinesis's API.
//!
//! Each is async code on a [process](crate::tasks) of its own. It acts on its own dice until it is dismissed, and shows
//! [the checks](crate::check::apps) only what a real client could see. Some of its requests meet a [mishap](Mishap).

mod comparer;
pub(crate) mod http;
mod kafka;
mod kinesis;
mod socket;

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tidelog_client::{Proof, ambient};
use tidelog_protocol::{Address, CredentialId, Timestamp};

pub use self::kafka::{KafkaProtocol, Library};
use self::socket::{Mishap, Socket};
use crate::check::apps::Observed;
use crate::dice::{Dice, ms, secs};
use crate::tasks::{Dialler, lock};
use crate::{Checked, Host, require};

/// The topic of the producers and the group.
pub const READINGS: &str = "readings";
/// The topic that transactions write to.
pub const INVOICES: &str = "invoices";
/// The topic of numbered readings.
pub const MILEAGE: &str = "mileage";
/// The stream of Kinesis's clients.
pub const DELIVERIES: &str = "deliveries";
/// The group that all members join.
pub const KAFKA_GROUP: &str = "billing";

/// How long a request waits once faults have ended.
const USUAL_TIMEOUT: Duration = secs(30);

/// What a program does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Program {
    /// Writes batches to every slot, and retries them as its library does.
    IdempotentProducer,
    /// The same without a producer id, so it is promised only that what is acknowledged is there.
    PlainProducer,
    /// Reads a topic's committed records, seeks, and asks where its slots end.
    Consumer(&'static str),
    /// Commits, aborts, stalls and restarts by turns. Two that share an id keep fencing each other.
    Transactor {
        /// Its transactional id, and the name of the group whose offsets it commits.
        id: &'static str,
        /// Its transactions' timeout.
        timeout: Duration,
    },
    /// A member of [`KAFKA_GROUP`]. It reads nothing: it counts up from each slot's committed offset, and commits every number.
    Member {
        /// How it gets its slots.
        protocol: KafkaProtocol,
        /// Whether it keeps an instance id through restarts.
        is_static: bool,
    },
    /// Tries to write, which its credential does not allow.
    ForbiddenWriter,
    /// Tries to read, which its credential does not allow.
    ForbiddenReader,
    /// Calls `PutRecord` and `PutRecords`, and retries at any node as an SDK does.
    KinesisProducer,
    /// Reads every shard, each after its parents.
    KinesisConsumer,
    /// Passes on any van's numbered readings to the mileage topic, and many that are saved already.
    VanGateway {
        /// Whether it has a producer id.
        is_idempotent: bool,
    },
    /// Reads those, and begins again at the earliest if retention overtakes it.
    VanConsumer,
    /// Reads all that the others have written or committed, once.
    Auditor,
    /// Adds resends and reshards to [`INVOICES`], and at last compares what every kind of reader gets of it. No auditor can follow it.
    Comparer,
}

/// How a program does it.
#[derive(Clone, Copy, Debug)]
pub struct Habits {
    /// Whose ways it has, if it is one of Kafka's clients.
    pub library: Library,
    /// The longest pause between two of its steps.
    pub pause: Duration,
    /// How long it waits for an answer.
    pub timeout: Duration,
    /// The share of its requests that it hangs up on, or that are held up until it has given them up.
    pub mishaps: f64,
    /// It needs one in a secured cluster.
    pub credential: Option<CredentialId>,
}

impl Habits {
    /// Those of a program that meets no trouble of its own.
    pub const STEADY: Self = Self {
        library: Library::ALL[0],
        pause: ms(100),
        timeout: USUAL_TIMEOUT,
        mishaps: 0.0,
        credential: None,
    };
}

impl Program {
    pub(crate) fn only_reads(self) -> bool {
        matches!(self, Self::Consumer(_) | Self::KinesisConsumer | Self::VanConsumer | Self::Auditor)
    }
}

/// What a program is given.
#[derive(Clone)]
pub(crate) struct App {
    pub host: Host,
    pub habits: Habits,
    /// Where nodes take native clients. Their other ports follow from that.
    pub nodes: Arc<[Address]>,
    pub proof: Option<Proof>,
    pub dialler: Dialler,
    pub observed: Arc<Mutex<Observed>>,
    pub is_finishing: Arc<AtomicBool>,
}

pub(crate) async fn run(app: App, program: Program) {
    let verdict = match program {
        Program::IdempotentProducer => kafka::produce(&app, true).await,
        Program::PlainProducer => kafka::produce(&app, false).await,
        Program::Consumer(topic) => kafka::consume(&app, topic).await,
        Program::Transactor { id, timeout } => kafka::transact(&app, id, timeout).await,
        Program::Member { protocol, is_static } => kafka::take_part(&app, protocol, is_static).await,
        Program::ForbiddenWriter => kafka::write_without_the_right(&app).await,
        Program::ForbiddenReader => kafka::read_without_the_right(&app).await,
        Program::KinesisProducer => kinesis::produce(&app).await,
        Program::KinesisConsumer => kinesis::consume(&app).await,
        Program::VanGateway { is_idempotent } => kafka::pass_readings_on(&app, is_idempotent).await,
        Program::VanConsumer => kafka::read_mileage(&app).await,
        Program::Auditor => audit(&app).await,
        Program::Comparer => comparer::compare(&app).await,
    };
    app.observed().on_finished(app.host, verdict);
}

async fn audit(app: &App) -> Checked {
    let (topics, has_kinesis) = {
        let observed = app.observed();
        (Vec::from_iter(observed.slots.keys().copied()), observed.shards.is_used())
    };
    for topic in topics {
        if topic == MILEAGE { kafka::read_mileage(app).await? } else { kafka::consume(app, topic).await? }
    }
    kafka::audit_offsets(app).await?;
    if has_kinesis { kinesis::consume(app).await } else { Ok(()) }
}

impl App {
    fn observed(&self) -> MutexGuard<'_, Observed> {
        lock(&self.observed)
    }

    fn is_finishing(&self) -> bool {
        self.is_finishing.load(Relaxed)
    }

    fn is_calm(&self) -> bool {
        self.observed().is_calm
    }

    fn timeout(&self) -> Duration {
        if self.is_calm() { USUAL_TIMEOUT } else { self.habits.timeout }
    }

    async fn pause(&self) {
        tokio::time::sleep(ambient::generator().up_to(self.habits.pause)).await;
    }

    fn any_node(&self) -> Address {
        ambient::generator().one_of(self.nodes.iter()).clone()
    }

    /// Notes what it is about to wait for, to be shown if it never ends.
    fn note(&self, doing: impl std::fmt::Display) {
        tracing::debug!("{doing}");
        self.observed().on_doing(self.host, doing.to_string());
    }

    fn may_be_revoked(&self) -> bool {
        self.habits.credential.is_some_and(|it| self.observed().revoked.contains(&it))
    }

    /// It has been told that it lacks a right. That ends it, and takes a revocation.
    async fn on_denied(&self, why: impl std::fmt::Display) -> Checked<Infallible> {
        require!(Sanity, self.may_be_revoked(), "{} has a valid credential, and is told {why}", self.host);
        self.observed().on_ended(self.host);
        std::future::pending().await
    }
}

/// The machine's wall clock, in milliseconds.
fn timestamp() -> i64 {
    Timestamp::from(ambient::wall_clock()).0 as i64
}
