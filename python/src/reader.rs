//! Reading, alone or in a group. Records and events cross to Python as plain tuples.
//!
//! A signal can raise an exception between almost any two steps of Python code, and whatever the interrupted
//! function held is then lost. So `next` only *offers* a batch, with a number. The batch is handed out when
//! that number is assigned to `taken`, which the Python method does just before it returns.
//!
//! The interpreter may still look for signals between that and the caller. So the assignment only sets a flag, which the next call
//! acts on unless the batch's [`Slip`] has said that it was lost.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::types::{PyList, PyTuple};
use tidelog_client::protocol::{Checkpoint, DamagedCheckpoint, HashRange, SavedRecord};
use tidelog_client::{Error, Filter, GroupEvent, GroupMember, Records};
use tokio::sync::{Mutex, OwnedMappedMutexGuard, OwnedMutexGuard};

use crate::call::{Call, Unforked, runtime, suspend_interrupted};
use crate::errors::{self, raise};
use crate::null_value;
use crate::slip::Slip;

/// Something that one thread or task uses at a time, until it is closed.
struct Exclusive<T>(Arc<Mutex<Option<Open<T>>>>);

type Held<T> = OwnedMappedMutexGuard<Option<Open<T>>, Open<T>>;

struct Open<T> {
    inner: Unforked<T>,
    /// The number of the latest offer. Each can be taken once.
    offer: u64,
    /// That has been taken, and `inner` has yet to be told.
    is_taken: bool,
    /// It never reached the caller after all.
    is_lost: Arc<AtomicBool>,
}

impl<T> Clone for Exclusive<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

trait Offers {
    /// Its last offer has been taken.
    fn hand_out(&mut self);
}

impl Offers for Offering {
    fn hand_out(&mut self) {
        self.offered = None;
    }
}

impl Offers for GroupMember {
    fn hand_out(&mut self) {
        self.advance();
    }
}

impl<T: Offers> Exclusive<T> {
    fn new(inner: T) -> Self {
        Self(Arc::new(Mutex::new(Some(Open {
            inner: Unforked::new(inner),
            offer: 0,
            is_taken: false,
            is_lost: Arc::default(),
        }))))
    }

    /// A signal handler gets it from the call that it has interrupted.
    fn lock(&self) -> PyResult<OwnedMutexGuard<Option<Open<T>>>> {
        let lock = || self.0.clone().try_lock_owned().map_err(|_| in_use());
        lock().or_else(|_| {
            suspend_interrupted();
            lock()
        })
    }

    /// A call that has it to itself, and loses nothing by being begun again.
    fn call<U, F>(&self, work: fn(Held<T>) -> F) -> PyResult<Call>
    where
        T: Send + 'static,
        U: for<'py> IntoPyObject<'py> + Send + 'static,
        F: Future<Output = PyResult<U>> + Send + 'static,
    {
        let this = self.clone();
        Call::suspendable(move || this.get().map(work))
    }

    fn slip(&self, py: Python<'_>) -> PyResult<Slip> {
        Ok(Slip::new(py, self.get()?.is_lost.clone()))
    }

    fn slot(&self) -> PyResult<OwnedMutexGuard<Option<Open<T>>>> {
        runtime()?;
        let mut slot = self.lock()?;
        if let Some(open) = &mut *slot
            && std::mem::take(&mut open.is_taken)
            && !open.is_lost.load(Ordering::Relaxed)
        {
            open.inner.hand_out();
        }
        Ok(slot)
    }

    fn get(&self) -> PyResult<Held<T>> {
        OwnedMutexGuard::try_map(self.slot()?, Option::as_mut)
            .map_err(|_| errors::Closed::new_err("the reader is closed"))
    }

    fn take(&self, py: Python<'_>, offer: u64) -> PyResult<()> {
        py.check_signals()?;
        let mut open = self.get()?;
        if open.offer != offer {
            return Err(in_use());
        }
        open.is_taken = true;
        Ok(())
    }

    fn close(&self) -> PyResult<()> {
        self.lock().map(|mut slot| *slot = None)
    }
}

impl<T> Open<T> {
    fn offer<U>(&mut self, offered: U) -> (u64, U) {
        self.offer += 1;
        self.is_lost = Arc::default();
        (self.offer, offered)
    }
}

fn in_use() -> PyErr {
    PyRuntimeError::new_err("another thread or task is waiting on this reader")
}

#[pyclass(frozen)]
pub struct Reader(Exclusive<Offering>, Filter);

struct Offering {
    reader: tidelog_client::Reader,
    /// Records that have been offered and not taken, and the checkpoint before them.
    offered: Option<(Checkpoint, Records)>,
}

impl Reader {
    pub fn new(reader: tidelog_client::Reader, filter: Filter) -> Self {
        Self(Exclusive::new(Offering { reader, offered: None }), filter)
    }
}

#[pymethods]
impl Reader {
    fn next(&self) -> PyResult<Call> {
        self.0.call(|mut open| async move {
            let Offering { reader, offered } = &mut *open.inner;
            if offered.is_none() {
                let before = reader.checkpoint();
                *offered = reader.next().await.map_err(raise)?.map(|records| (before, records));
            }
            let rows = offered.as_ref().map(|(_, records)| Rows(records.clone()));
            Ok(open.offer(rows))
        })
    }

    fn slip(&self, py: Python<'_>) -> PyResult<Slip> {
        self.0.slip(py)
    }

    #[setter]
    fn set_taken(&self, py: Python<'_>, offer: u64) -> PyResult<()> {
        self.0.take(py, offer)
    }

    fn checkpoint(&self) -> PyResult<String> {
        let Offering { reader, offered } = &*self.0.get()?.inner;
        Ok(self.1.token(&offered.as_ref().map_or_else(|| reader.checkpoint(), |(before, _)| before.clone())))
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
        self.0.call(|mut open| async move {
            let event = open.inner.peek().await.map_err(raise)?.map(Event::from);
            Ok(open.offer(event))
        })
    }

    fn slip(&self, py: Python<'_>) -> PyResult<Slip> {
        self.0.slip(py)
    }

    #[setter]
    fn set_taken(&self, py: Python<'_>, offer: u64) -> PyResult<()> {
        self.0.take(py, offer)
    }

    fn start_from(&self, checkpoint: &str) -> PyResult<()> {
        self.0.get()?.inner.start_from(&parse_checkpoint(checkpoint)?).map_err(raise)
    }

    fn checkpoints(&self) -> PyResult<Vec<(Hashes, String)>> {
        Ok(self.0.get()?.inner.checkpoints().iter().map(|it| (hashes(it.range), it.to_string())).collect())
    }

    fn commit(&self) -> PyResult<Call> {
        self.0.call(|mut open| async move { open.inner.commit().await.map_err(raise) })
    }

    /// The member stays open until the group has answered, so that a second call waits for that too.
    fn leave(&self) -> PyResult<Call> {
        let this = self.0.clone();
        Call::suspendable(move || {
            let mut slot = this.slot()?;
            Ok(async move {
                let Some(open) = &mut *slot else { return Ok(()) };
                let left = open.inner.leave().await;
                slot.take_if(|_| !matches!(left, Err(Error::TimedOut { .. })));
                left.map_err(raise)
            })
        })
    }

    fn abandon(&self) -> PyResult<()> {
        self.0.close()
    }
}

fn parse_checkpoint(token: &str) -> PyResult<Checkpoint> {
    token.parse().map_err(|damaged: DamagedCheckpoint| errors::BadCheckpoint::new_err(damaged.to_string()))
}

type Hashes = (u64, u64);

/// They cross as a list of tuples, each with the fields of `tidelog.Record` in order. Keys and values are copied once.
struct Rows(Records);

impl<'py> IntoPyObject<'py> for Rows {
    type Target = PyList;
    type Output = Bound<'py, PyList>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        let (rows, partition) = (PyList::empty(py), self.0.partition().0.into_pyobject(py)?);
        for SavedRecord { offset, saved_at, record } in self.0.iter() {
            let headers = record.headers.iter().map(|it| (String::from_utf8_lossy(it.name), it.value));
            // An empty tuple costs nothing.
            let headers = PyTuple::new(py, Vec::from_iter(headers))?;
            rows.append((
                record.key,
                null_value::to_python(py, record.value, record.null_value)?,
                &partition,
                offset,
                saved_at.0,
                record.key_seq,
                record.hash.0,
                headers,
            ))?;
        }
        Ok(rows)
    }
}

pub fn hashes(range: HashRange) -> Hashes {
    (range.first().0, range.last().0)
}

#[derive(IntoPyObject)]
enum Event {
    Records(&'static str, Rows),
    Gained(&'static str, Hashes, String, u64),
    Lost(&'static str, Hashes),
    Expelled(&'static str),
}

impl From<GroupEvent> for Event {
    fn from(event: GroupEvent) -> Self {
        match event {
            GroupEvent::Records(records) => Self::Records("records", Rows(records)),
            GroupEvent::Gained { from, fence } => {
                Self::Gained("gained", hashes(from.range), from.to_string(), fence)
            }
            GroupEvent::Lost(range) => Self::Lost("lost", hashes(range)),
            GroupEvent::Expelled => Self::Expelled("expelled"),
        }
    }
}
