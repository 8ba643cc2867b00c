//! Writing.

use std::sync::Arc;

use pyo3::prelude::*;
use tidelog_client::protocol::KeyHash;
use tidelog_client::{Outcome, Write};
use tokio::sync::{Mutex, OnceCell};

use crate::call::Call;
use crate::errors;

/// Any number of threads and tasks may share it.
#[pyclass(frozen)]
pub struct Producer(std::sync::Mutex<Option<Arc<tidelog_client::Producer>>>);

impl Producer {
    pub fn new(producer: tidelog_client::Producer) -> Self {
        Self(Some(Arc::new(producer)).into())
    }

    fn slot(&self) -> std::sync::MutexGuard<'_, Option<Arc<tidelog_client::Producer>>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

#[pymethods]
impl Producer {
    fn send(
        &self,
        key: &[u8],
        value: &[u8],
        key_seq: Option<u64>,
        hash: Option<u64>,
        deadline: Option<f64>,
    ) -> PyResult<Call> {
        let producer =
            self.slot().clone().ok_or_else(|| errors::Closed::new_err("the producer is closed"))?;
        let (key, value, deadline) =
            (key.to_vec(), value.to_vec(), deadline.map(errors::duration).transpose()?);
        Ok(Call::new(async move {
            let write = Write { key_seq, hash: hash.map(KeyHash), deadline, ..Write::new(&*key, &*value) };
            let coming = Mutex::new(producer.send(write).await);
            Ok(Delivery(Arc::new(Awaited { coming, outcome: OnceCell::new() })))
        }))
    }

    fn flush(&self) -> Call {
        let producer = self.slot().clone();
        Call::new(async move {
            if let Some(producer) = producer {
                producer.flush().await;
            }
            Ok(())
        })
    }

    fn abandon(&self) {
        self.slot().take();
    }
}

/// Unlike a Rust future, it can be asked for its outcome again and again.
#[pyclass(frozen)]
pub struct Delivery(Arc<Awaited>);

struct Awaited {
    coming: Mutex<tidelog_client::Delivery>,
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
