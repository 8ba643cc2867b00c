//! Running a round on the node that the map names for it.

use tidelog_control::{Draft, Filtered, Object, Outcome, Round, Standing};
use tidelog_protocol::{PartitionId, RateLimit, Slots};
use tidelog_storage::{DraftWriter, Pending, Store};

use crate::fetch::{Fetch, Halt, finished};
use crate::history::History;
use crate::pass::{Closed, Need, Pass};
use crate::{Options, Surroundings};

pub(crate) const NO_ROOM: &str = "the disk is full";

pub(crate) struct Worker {
    slots: Slots,
    block_bytes: usize,
    /// `None` while a job has it.
    pass: Option<Box<Pass>>,
    stage: Stage,
    /// That of the file which the pass is writing.
    unfinished: Option<u64>,
    filtered: Vec<Filtered>,
}

enum Stage {
    Ready,
    Fetching(Fetch),
    Working(Pending<(Box<Pass>, Option<Closed>)>),
    /// These two are of the last draft.
    Keeping(PartitionId, Pending<()>),
    Uploading(Pending<Object>),
}

impl Worker {
    pub fn new(
        round: &Round,
        (slots, deletes_files): (Slots, bool),
        around: &Surroundings<'_>,
        options: &Options,
    ) -> Self {
        let history = (History::of(round, around.map), around.read_ledgers);
        let pass = Some(Box::new(Pass::new(round, (slots, deletes_files), history, options.key_bytes)));
        Self {
            slots,
            block_bytes: options.block_bytes,
            pass,
            stage: Stage::Ready,
            unfinished: None,
            filtered: Vec::new(),
        }
    }

    pub fn fetch(&mut self) -> Option<&mut Fetch> {
        if let Stage::Fetching(fetch) = &mut self.stage { Some(fetch) } else { None }
    }

    /// Deletes its unfinished file. It fails while a job may be writing to that.
    pub fn clear_up(&mut self, store: &mut Store) -> bool {
        let is_back = !matches!(&self.stage, Stage::Working(job) if job.is_running());
        self.unfinished.take_if(|_| is_back).into_iter().for_each(|number| store.abandon_draft(number));
        is_back
    }

    /// Goes on as far as it can.
    pub fn run(
        &mut self,
        round: &Round,
        limit: &mut RateLimit,
        around: &mut Surroundings<'_>,
    ) -> Result<Outcome, Halt> {
        loop {
            self.stage = match &mut self.stage {
                Stage::Ready => {
                    let pass = self.pass.as_mut().expect("no job has it");
                    let Some(need) = pass.need() else {
                        return Ok(Outcome {
                            cleaned: pass.cleaned.clone(),
                            filtered: self.filtered.clone(),
                        });
                    };
                    self.supply(need, round, limit, around)?
                }
                Stage::Fetching(fetch) => {
                    let (given, mut pass) = (fetch.poll(around)?, self.pass.take().expect("no job has it"));
                    limit.spend(around.now, given.bytes());
                    Stage::Working(around.store.offload(move || pass.take(given).map(|()| (pass, None))))
                }
                Stage::Working(job) => {
                    let (pass, closed) = finished(job, NO_ROOM)?;
                    self.pass = Some(pass);
                    closed.map_or(Stage::Ready, |closed| self.keep(closed, around.store))
                }
                Stage::Keeping(id, job) => {
                    finished(job, NO_ROOM)?;
                    match round.attempt.zip(self.filtered.last().and_then(|it| it.draft)) {
                        Some((attempt, Draft { ending, checksum, .. })) => {
                            let export = around.store.export_draft(*id, checksum);
                            Stage::Uploading(around.tiering.upload_draft((*id, attempt), ending, export))
                        }
                        None => Stage::Ready,
                    }
                }
                Stage::Uploading(job) => {
                    let object = Some(finished(job, "an upload has failed")?);
                    self.filtered
                        .last_mut()
                        .into_iter()
                        .flat_map(|it| &mut it.draft)
                        .for_each(|it| it.object = object);
                    Stage::Ready
                }
            };
        }
    }

    fn supply(
        &mut self,
        need: Need,
        round: &Round,
        limit: &RateLimit,
        around: &mut Surroundings<'_>,
    ) -> Result<Stage, Halt> {
        if around.store.is_full() {
            return Err(Halt::Fail(NO_ROOM));
        }
        Ok(match need {
            Need::Read(want) => Stage::Fetching(Fetch::new(want, round.worker, limit.ready_at())),
            Need::Writer(id, ending) => {
                let pass = self.pass.as_mut().expect("no job has it");
                match around.map.standing(id) {
                    Standing::Sealed(partition) => {
                        let file = around.store.begin_draft();
                        self.unfinished = Some(file.number());
                        pass.open(DraftWriter::new(file, partition, ending, self.slots, self.block_bytes));
                    }
                    Standing::Gone => pass.skip(),
                    _ => return Err(Halt::Fail("a partition has left the map")),
                }
                Stage::Ready
            }
            Need::Closing => {
                let mut pass = self.pass.take().expect("no job has it");
                Stage::Working(around.store.offload(move || pass.close().map(|closed| (pass, Some(closed)))))
            }
        })
    }

    fn keep(&mut self, Closed { target, has_tombstones, file }: Closed, store: &mut Store) -> Stage {
        let draft = file.as_ref().map(|(_, file, ending)| Draft {
            ending: *ending,
            bytes: file.bytes(),
            checksum: file.checksum(),
            object: None,
        });
        self.filtered.push(Filtered { target, has_tombstones, draft });
        let unwanted = self.unfinished.take().filter(|_| file.is_none());
        unwanted.into_iter().for_each(|number| store.abandon_draft(number));
        file.map_or(Stage::Ready, |(id, file, _)| Stage::Keeping(id, store.keep_draft(id, file)))
    }
}
