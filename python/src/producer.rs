//! Writing.

use std::pin::pin;
use std::sync::{Arc, MutexGuard};
use std::task::{Context, Poll, Waker};

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::PyBytes;
use tidelog_client::protocol::{HeaderBuf, KeyHash, Predecessor};
use tidelog_client::{Error, Outcome, Write};
use tokio::sync::{Mutex, OnceCell};

use crate::call::{Call, Unforked, runtime};
use crate::errors::{self, raise};
use crate::null_value::is_null;

/// Any number of threads and tasks may share it.
#[pyclass(frozen)]
#[derive(Clone)]
pub struct Producer(Arc<std::sync::Mutex<State>>);

#[derive(Clone)]
enum State {
    Open(Arc<Unforked<tidelog_client::Producer>>),
    /// It takes no more records, and goes on with those it has, whether or not a `close` is still waiting.
    Closing(Arc<Unforked<tidelog_client::Producer>>),
    /// Every later `close` or `flush` gives this same answer.
    Closed(Result<(), Error>),
    Abandoned,
}

impl Producer {
    pub fn new(producer: tidelog_client::Producer) -> Self {
        Self(Arc::new(State::Open(Arc::new(Unforked::new(producer))).into()))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }

    async fn take(&self, write: Write<'_>) -> PyResult<Delivery> {
        // One poll both looks and takes a place in line, so no `close` can come between the two.
        let State::Open(producer) = self.state().clone() else {
            return Err(errors::Closed::new_err("the producer is closed"));
        };
        let coming = Mutex::new(producer.send(write).await);
        Ok(Delivery(Arc::new(Awaited { coming: Unforked::new(coming), outcome: OnceCell::new() })))
    }

    async fn settle(self) -> PyResult<()> {
        let state = self.state().clone();
        match state {
            State::Open(producer) => producer.flush().await,
            State::Closing(producer) => {
                let flushed = producer.finish().await;
                let mut state = self.state();
                let flushed = if let State::Closed(earlier) = &*state { earlier.clone() } else { flushed };
                *state = State::Closed(flushed.clone());
                flushed
            }
            State::Closed(flushed) => flushed,
            State::Abandoned => {
                let why = "the producer was abandoned with records that may or may not be stored";
                return Err(errors::OutcomeUnknown::new_err(why));
            }
        }
        .map_err(raise)
    }
}

/// All of a record but its key and value: its headers, its `key_seq` and `key_seq_after`, whether it may be the first, its hash and
/// its deadline.
type Extras =
    (Vec<(String, Option<PyBackedBytes>)>, Option<u64>, Option<String>, bool, Option<u64>, Option<f64>);

/// A record with these and an empty key and value, and its headers.
fn completion(
    (headers, key_seq, key_seq_after, may_be_first, hash, deadline): Extras,
) -> PyResult<(Write<'static>, HeaderBuf)> {
    let deadline = deadline.map(errors::duration).transpose()?;
    let key_seq_after = key_seq_after.map(|it| it.parse::<Predecessor>()).transpose();
    let key_seq_after = key_seq_after.map_err(|why| PyValueError::new_err(why.to_string()))?;
    let mut encoded = HeaderBuf::default();
    headers.iter().for_each(|(name, value)| encoded.push(name.as_bytes(), value.as_deref()));
    Ok((
        Write {
            key_seq,
            key_seq_after,
            flags_stray: true,
            may_be_first,
            hash: hash.map(KeyHash),
            deadline,
            ..Write::new("", "")
        },
        encoded,
    ))
}

#[pymethods]
impl Producer {
    fn send(&self, key: PyBackedBytes, value: Bound<'_, PyBytes>, extras: Extras) -> PyResult<Call> {
        let (null_value, value) = (is_null(&value)?, PyBackedBytes::from(value));
        let (this, (write, headers)) = (self.clone(), completion(extras)?);
        Ok(Call::new(async move {
            this.take(Write { key: &key, value: &value, null_value, ..write }.headers(headers.as_headers()))
                .await
        }))
    }

    /// One poll of `send`, without the cost of a [`Call`]. `None` means that the record would have to wait, and is not taken.
    fn send_at_once(
        &self,
        key: &[u8],
        value: &Bound<'_, PyBytes>,
        extras: Extras,
    ) -> PyResult<Option<Delivery>> {
        let (null_value, value) = (is_null(value)?, value.as_bytes());
        let (_inside, (write, headers)) = (runtime()?.enter(), completion(extras)?);
        let taking = pin!(self.take(Write { key, value, null_value, ..write }.headers(headers.as_headers())));
        match taking.poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(delivery) => delivery.map(Some),
            Poll::Pending => Ok(None),
        }
    }

    fn flush(&self) -> Call {
        Call::new(self.clone().settle())
    }

    /// Takes no more records. The next flush to finish closes it.
    fn begin_closing(&self) {
        let mut state = self.state();
        if let State::Open(producer) = &*state {
            *state = State::Closing(producer.clone());
        }
    }

    fn abandon(&self) {
        let mut state = self.state();
        if runtime().is_err() {
            *state = State::Abandoned;
        } else if let State::Open(producer) | State::Closing(producer) = state.clone() {
            *state = match pin!(producer.flush()).poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(flushed) => State::Closed(flushed),
                Poll::Pending => State::Abandoned,
            };
        }
    }

    fn is_open(&self) -> bool {
        matches!(*self.state(), State::Open(_))
    }

    fn is_closing(&self) -> bool {
        matches!(*self.state(), State::Closing(_))
    }
}

/// Unlike a Rust future, it can be asked for its outcome again and again.
#[pyclass(frozen)]
pub struct Delivery(Arc<Awaited>);

struct Awaited {
    coming: Unforked<Mutex<tidelog_client::Delivery>>,
    outcome: OnceCell<Outcome>,
}

#[pymethods]
impl Delivery {
    fn result(&self) -> Call {
        let awaited = self.0.clone();
        Call::new(async move {
            errors::saved(
                awaited.outcome.get_or_init(async || (&mut *awaited.coming.lock().await).await).await,
            )
        })
    }
}
