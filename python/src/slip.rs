//! Noticing a batch that never reached its caller.
//!
//! Python 3.10 looks for signals after every call, and later versions after `next`. An exception then takes the place of a batch
//! that our code has already returned. The interpreter drops that batch while the exception is being raised, and while the caller's
//! frame is still at the very instruction that called us. No batch that the caller has had is dropped like that.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pyo3::prelude::*;

/// It travels in a batch, and tells the reader if that is lost.
#[pyclass(frozen)]
pub struct Slip {
    caller: Option<Place>,
    is_lost: Arc<AtomicBool>,
}

/// A frame's address, and its instruction. To keep the frame itself would keep the batch alive.
type Place = (usize, i64);

impl Slip {
    /// For a batch that the running Python function is about to return.
    pub fn new(py: Python<'_>, is_lost: Arc<AtomicBool>) -> Self {
        Self { caller: place(py, 1).ok(), is_lost }
    }
}

impl Drop for Slip {
    fn drop(&mut self) {
        Python::try_attach(|py| {
            if let Some(raised) = PyErr::take(py) {
                if self.caller.is_some() && place(py, 0).ok() == self.caller {
                    self.is_lost.store(true, Ordering::Relaxed);
                }
                raised.restore(py);
            }
        });
    }
}

/// It runs no Python code, in which another signal could strike.
fn place(py: Python<'_>, depth: usize) -> PyResult<Place> {
    static GET_FRAME: pyo3::sync::PyOnceLock<Py<PyAny>> = pyo3::sync::PyOnceLock::new();
    let frame = GET_FRAME.import(py, "sys", "_getframe")?.call1((depth,))?;
    Ok((frame.as_ptr() as usize, frame.getattr("f_lasti")?.extract()?))
}
