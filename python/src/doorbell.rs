//! How a Rust thread wakes an asyncio loop without touching the interpreter: through a socket.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Wake, Waker};

use pyo3::prelude::*;

/// Becomes readable when any call that was polled with it is worth polling again.
#[pyclass(frozen)]
pub struct Doorbell(Arc<Bell>);

struct Bell {
    ear: UnixStream,
    button: UnixStream,
    /// One byte is in the socket exactly while this is not empty.
    rung: Mutex<Vec<u64>>,
}

struct Ticket(Arc<Bell>, u64);

impl Doorbell {
    pub fn waker(&self, ticket: u64) -> Waker {
        Arc::new(Ticket(self.0.clone(), ticket)).into()
    }
}

#[pymethods]
impl Doorbell {
    #[new]
    fn new() -> PyResult<Self> {
        let (ear, button) = UnixStream::pair()?;
        Ok(Self(Arc::new(Bell { ear, button, rung: Mutex::default() })))
    }

    fn fileno(&self) -> RawFd {
        self.0.ear.as_raw_fd()
    }

    /// The tickets that have rung since this was last called.
    fn answer(&self) -> PyResult<Vec<u64>> {
        let mut rung = self.0.rung();
        if !rung.is_empty() {
            (&self.0.ear).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut rung))
    }
}

impl Bell {
    fn rung(&self) -> MutexGuard<'_, Vec<u64>> {
        self.rung.lock().expect("nothing panics under this lock")
    }
}

impl Wake for Ticket {
    fn wake(self: Arc<Self>) {
        let Self(bell, ticket) = &*self;
        let mut rung = bell.rung();
        if rung.is_empty() {
            (&bell.button).write_all(&[0]).expect("the socket is empty, and both its ends are ours");
        }
        rung.push(*ticket);
    }
}
