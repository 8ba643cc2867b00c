//! Getting one thing that is wanted, from wherever it is.

use bytes::Bytes;
use tidelog_control::Standing;
use tidelog_protocol::timing::{REQUEST_TIMEOUT, RETRY};
use tidelog_protocol::{Instant, NodeId, Page};
use tidelog_storage::{Pending, Store};
use tidelog_tiering::Stored;

use crate::{Given, Message, Surroundings, Want};

const MAX_TRIES: u32 = 8;

/// A read that this node is making.
pub(crate) enum Read {
    Page(Pending<Page>),
    Chunk(Pending<Vec<Page>>),
    Table(Pending<Vec<Bytes>>),
    Draft(Pending<Bytes>),
}

impl Read {
    pub fn of_file(want: Want, store: &mut Store) -> Self {
        match want {
            Want::Records(id, ending, from) => Self::Page(store.read_generation((id, ending), from)),
            Want::Table(id, ending, kind, first) => Self::Table(store.read_table((id, ending), kind, first)),
            Want::Draft(id, checksum, at) => Self::Draft(store.read_draft((id, checksum), at)),
        }
    }

    fn of_object(want: Want, around: &mut Surroundings<'_>) -> Option<Self> {
        let stored = |id, digest| Some(Stored { id, object: around.map.object(id)?, digest, offsets: None });
        Some(match want {
            Want::Records(id, ending, from) => {
                Self::Chunk(around.tiering.read_chunk(stored(id, ending.digest)?, from))
            }
            Want::Table(id, ending, kind, first) => {
                Self::Table(around.tiering.read_table(stored(id, ending.digest)?, kind, first))
            }
            Want::Draft(..) => return None,
        })
    }

    /// Once it is over, what it has read, if it has worked.
    pub fn take(&self) -> Option<Option<Given>> {
        let result = match self {
            Self::Page(it) => it.take()?.map(|page| Given::Records(vec![page])),
            Self::Chunk(it) => it.take()?.map(Given::Records),
            Self::Table(it) => it.take()?.map(Given::Table),
            Self::Draft(it) => it.take()?.map(Given::Draft),
        };
        Some(result.ok())
    }
}

pub(crate) struct Fetch {
    want: Want,
    /// The round's worker, which has its drafts.
    worker: NodeId,
    tries: u32,
    read: Option<Read>,
    /// When to make the next try, unless a read of its own is under way.
    retry_at: Instant,
    given: Option<Given>,
}

/// Why a worker or a copier cannot go on.
pub(crate) enum Halt {
    /// Until this time, or until something comes.
    Wait(Instant),
    Fail(&'static str),
}

impl Halt {
    pub const FOR_A_JOB: Self = Self::Wait(Instant::NEVER);
}

impl Fetch {
    /// It begins at `start`.
    pub fn new(want: Want, worker: NodeId, start: Instant) -> Self {
        Self { want, worker, tries: 0, read: None, retry_at: start, given: None }
    }

    pub fn wants(&self, want: Want) -> bool {
        self.want == want
    }

    pub fn on_answer(&mut self, now: Instant, given: Option<Given>) {
        self.retry_at = now + RETRY * (1 << self.tries) / 4;
        self.given = self.given.take().or(given);
    }

    pub fn poll(&mut self, around: &mut Surroundings<'_>) -> Result<Given, Halt> {
        loop {
            if let Some(given) = self.read.as_ref().and_then(Read::take) {
                self.read = None;
                self.on_answer(around.now, given);
            }
            match self.given.take() {
                Some(given) => return Ok(given),
                None if self.read.is_some() => return Err(Halt::FOR_A_JOB),
                None if self.retry_at > around.now => return Err(Halt::Wait(self.retry_at)),
                None if self.tries == MAX_TRIES => return Err(Halt::Fail("a file cannot be read")),
                None => self.ask(around)?,
            }
        }
    }

    fn ask(&mut self, around: &mut Surroundings<'_>) -> Result<(), Halt> {
        let me = around.store.node();
        let mut holders = match self.want {
            Want::Draft(..) => vec![self.worker],
            Want::Records(id, ending, from) if around.map.standing(id) == Standing::Gone => {
                // Retention has deleted it, and all that came before it.
                self.given =
                    Some(Given::Records(vec![Page { from, next: ending.offset, ..Page::default() }]));
                return Ok(());
            }
            Want::Table(id, ..) if around.map.standing(id) == Standing::Gone => {
                self.given = Some(Given::Table(Vec::new()));
                return Ok(());
            }
            Want::Records(id, ..) | Want::Table(id, ..) => match around.map.standing(id) {
                Standing::Sealed(partition) => partition.replicas.clone(),
                _ => Vec::new(),
            },
        };
        holders.sort_by_key(|node| (*node != me, around.map.silent().contains(node)));
        match holders.iter().cycle().nth(self.tries as usize) {
            Some(node) if *node == me => self.read = Some(Read::of_file(self.want, around.store)),
            Some(node) => around.outbox.push((*node, Message::Ask(self.want))),
            None => {
                self.read =
                    Some(Read::of_object(self.want, around).ok_or(Halt::Fail("a partition is nowhere"))?)
            }
        }
        self.tries += 1;
        self.retry_at = around.now + REQUEST_TIMEOUT * self.tries;
        Ok(())
    }
}

/// The result of a job, or else why there is none.
pub(crate) fn finished<T>(job: &Pending<T>, failure: &'static str) -> Result<T, Halt> {
    job.take().ok_or(Halt::FOR_A_JOB)?.or(Err(Halt::Fail(failure)))
}
