//! Kafka's null value. In Python it is an empty `bytes` of a class of its own, so a `Record` needs no other field.

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyType};

fn class(py: Python<'_>) -> PyResult<&Bound<'_, PyType>> {
    static CLASS: PyOnceLock<Py<PyType>> = PyOnceLock::new();
    CLASS.import(py, "tidelog.values", "NullValue")
}

pub fn to_python<'py>(py: Python<'py>, value: &[u8], is_null: bool) -> PyResult<Bound<'py, PyAny>> {
    if is_null { class(py)?.call0() } else { Ok(PyBytes::new(py, value).into_any()) }
}

pub fn is_null(value: &Bound<'_, PyBytes>) -> PyResult<bool> {
    Ok(value.as_bytes().is_empty() && value.is_instance(class(value.py())?)?)
}
