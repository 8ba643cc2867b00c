//! Copying, from a round's worker, the drafts that this node is to hold.

use tidelog_control::{Draft, Round};
use tidelog_protocol::{PartitionId, RateLimit};
use tidelog_storage::{DraftFile, Pending, Store};

use crate::fetch::{Fetch, Halt, finished};
use crate::worker::NO_ROOM;
use crate::{Given, Surroundings, Want};

/// The copy of one draft.
pub(crate) struct Copier {
    id: PartitionId,
    draft: Draft,
    number: u64,
    /// `None` while a job has it.
    file: Option<DraftFile>,
    stage: Stage,
}

enum Stage {
    Ready,
    Fetching(Fetch),
    Writing(Pending<DraftFile>),
    Keeping(Pending<()>),
}

/// A draft of the round that this node is to hold, and lacks.
pub(crate) fn lacking(round: &Round, store: &Store) -> Option<(PartitionId, Draft)> {
    let own = round.drafts().filter(|(target, _)| target.holders.contains(&store.node()));
    own.map(|(target, draft)| (target.id(), draft))
        .find(|(id, draft)| !store.drafts().contains(&(*id, draft.checksum)))
}

impl Copier {
    pub fn new((id, draft): (PartitionId, Draft), store: &mut Store) -> Self {
        let file = store.begin_draft();
        Self { id, draft, number: file.number(), file: Some(file), stage: Stage::Ready }
    }

    pub fn fetch(&mut self) -> Option<&mut Fetch> {
        if let Stage::Fetching(fetch) = &mut self.stage { Some(fetch) } else { None }
    }

    /// Deletes its unfinished file. It fails while a job may be writing to that.
    pub fn clear_up(&mut self, store: &mut Store) -> bool {
        let is_back = !matches!(&self.stage, Stage::Writing(job) if job.is_running());
        if is_back {
            store.abandon_draft(self.number);
        }
        is_back
    }

    /// Goes on as far as it can. It ends once the draft is durable.
    pub fn run(
        &mut self,
        round: &Round,
        limit: &mut RateLimit,
        around: &mut Surroundings<'_>,
    ) -> Result<(), Halt> {
        loop {
            self.stage = match &mut self.stage {
                Stage::Ready if around.store.is_full() => return Err(Halt::Fail(NO_ROOM)),
                Stage::Ready => match self.file.take_if(|file| file.bytes() >= self.draft.bytes) {
                    Some(file) if file.checksum() != self.draft.checksum => {
                        return Err(Halt::Fail("a draft is damaged"));
                    }
                    Some(file) => Stage::Keeping(around.store.keep_draft(self.id, file)),
                    None => {
                        let want = Want::Draft(
                            self.id,
                            self.draft.checksum,
                            self.file.as_ref().map_or(0, DraftFile::bytes),
                        );
                        Stage::Fetching(Fetch::new(want, round.worker, limit.ready_at()))
                    }
                },
                Stage::Fetching(fetch) => {
                    let Given::Draft(bytes) = fetch.poll(around)? else {
                        unreachable!("an answer is of its question's kind")
                    };
                    limit.spend(around.now, bytes.len() as u64);
                    let mut file = self.file.take().expect("no job has it");
                    Stage::Writing(around.store.offload(move || file.append(&bytes).map(|()| file)))
                }
                Stage::Writing(job) => {
                    self.file = Some(finished(job, NO_ROOM)?);
                    Stage::Ready
                }
                Stage::Keeping(job) => return finished(job, NO_ROOM),
            };
        }
    }
}
