//! Reading, alone or in a group. Records and events cross to Python as plain tuples.

use std::sync::Arc;

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tidelog_client::protocol::{Checkpoint, DamagedCheckpoint, HashRange};
use tidelog_client::{GroupEvent, GroupMember, Records};
use tokio::sync::{Mutex, OwnedMappedMutexGuard, OwnedMutexGuard};

use crate::call::Call;
use crate::errors::{self, raise};

/// Something that one thread or task uses at a time, until it is closed.
struct Exclusive<T>(Arc<Mutex<Option<T>>>);

impl<T> Exclusive<T> {
    fn new(value: T) -> Self {
        Self(Arc::new(Mutex::new(Some(value))))
    }

    fn slot(&self) -> PyResult<OwnedMutexGuard<Option<T>>> {
        let in_use = |_| PyRuntimeError::new_err("another thread or task is waiting on this reader");
        self.0.clone().try_lock_owned().map_err(in_use)
    }

    fn get(&self) -> PyResult<OwnedMappedMutexGuard<Option<T>, T>> {
        OwnedMutexGuard::try_map(self.slot()?, Option::as_mut)
            .map_err(|_| errors::Closed::new_err("the reader is closed"))
    }

    fn close(&self) -> PyResult<()> {
        self.slot().map(|mut slot| *slot = None)
    }
}

#[pyclass(frozen)]
pub struct Reader(Exclusive<tidelog_client::Reader>);

impl Reader {
    pub fn new(reader: tidelog_client::Reader) -> Self {
        Self(Exclusive::new(reader))
    }
}

#[pymethods]
impl Reader {
    fn next(&self) -> PyResult<Call> {
        let mut reader = self.0.get()?;
        Ok(Call::new(async move { Ok(reader.next().await.map_err(raise)?.as_ref().map(rows)) }))
    }

    fn checkpoint(&self) -> PyResult<String> {
        Ok(self.0.get()?.checkpoint().to_string())
    }

    fn close(&self) -> PyResult<()> {
        self.0.close()
    }
}

#[pyclass(frozen)]
pub struct Member(Exclusive<GroupMember>);

impl Member {
    pub fn new(member: GroupMember) -> Self {
        Self(Exclusive::new(member))
    }
}

#[pymethods]
impl Member {
    fn next(&self) -> PyResult<Call> {
        let mut member = self.0.get()?;
        Ok(Call::new(async move { Ok(member.next().await.map_err(raise)?.map(Event::from)) }))
    }

    fn start_from(&self, checkpoint: &str) -> PyResult<()> {
        self.0.get()?.start_from(&parse_checkpoint(checkpoint)?).map_err(raise)
    }

    fn checkpoints(&self) -> PyResult<Vec<(Hashes, String)>> {
        Ok(self.0.get()?.checkpoints().iter().map(|it| (hashes(it.range), it.to_string())).collect())
    }

    fn commit(&self) -> PyResult<Call> {
        let mut member = self.0.get()?;
        Ok(Call::new(async move { member.commit().await.map_err(raise) }))
    }

    fn leave(&self) -> PyResult<Call> {
        let member = self.0.slot()?.take();
        Ok(Call::new(async move {
            match member {
                Some(member) => member.leave().await.map_err(raise),
                None => Ok(()),
            }
        }))
    }

    fn abandon(&self) -> PyResult<()> {
        self.0.close()
    }
}

fn parse_checkpoint(token: &str) -> PyResult<Checkpoint> {
    token.parse().map_err(|damaged: DamagedCheckpoint| errors::BadCheckpoint::new_err(damaged.to_string()))
}

/// The fields of `tidelog.Record`, in order.
type Row = (Vec<u8>, Vec<u8>, u64, u64, u64, Option<u64>, u64);
type Hashes = (u64, u64);

fn rows(records: &Records) -> Vec<Row> {
    let rows = records.iter().map(|saved| {
        let (record, partition) = (saved.record, records.partition().0);
        (
            record.key.into(),
            record.value.into(),
            partition,
            saved.offset,
            saved.saved_at.0,
            record.key_seq,
            record.hash.0,
        )
    });
    rows.collect()
}

fn hashes(range: HashRange) -> Hashes {
    (range.first().0, range.last().0)
}

#[derive(IntoPyObject)]
enum Event {
    Records(&'static str, Vec<Row>),
    Gained(&'static str, Hashes, String, u64),
    Lost(&'static str, Hashes),
    Expelled(&'static str),
}

impl From<GroupEvent> for Event {
    fn from(event: GroupEvent) -> Self {
        match event {
            GroupEvent::Records(records) => Self::Records("records", rows(&records)),
            GroupEvent::Gained { from, fence } => {
                Self::Gained("gained", hashes(from.range), from.to_string(), fence)
            }
            GroupEvent::Lost(range) => Self::Lost("lost", hashes(range)),
            GroupEvent::Expelled => Self::Expelled("expelled"),
        }
    }
}
