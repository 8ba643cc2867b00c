//! Rust's errors as the package's exceptions, which are defined in Python.

use std::time::Duration;

use pyo3::exceptions::PyValueError;
use pyo3::{PyErr, PyResult, import_exception};
use tidelog_client::protocol::Offset;
use tidelog_client::protocol::wire::Refusal;
use tidelog_client::{Error, Outcome, Reason};

import_exception!(tidelog.errors, TidelogError);
import_exception!(tidelog.errors, Timeout);
import_exception!(tidelog.errors, Closed);
import_exception!(tidelog.errors, AccessDenied);
import_exception!(tidelog.errors, StreamNotFound);
import_exception!(tidelog.errors, StreamExists);
import_exception!(tidelog.errors, RecordRefused);
import_exception!(tidelog.errors, OutOfSequence);
import_exception!(tidelog.errors, OutcomeUnknown);
import_exception!(tidelog.errors, BadCheckpoint);
import_exception!(tidelog.errors, CheckpointExpired);
import_exception!(tidelog.errors, Replaced);
import_exception!(tidelog.errors, RolledBack);

pub fn raise(error: Error) -> PyErr {
    let message = error.to_string();
    match error {
        Error::BadAddress(_) | Error::TimeToCome => PyValueError::new_err(message),
        Error::TimedOut { .. } => Timeout::new_err(message),
        Error::Refused(Refusal::UnknownStream(_)) | Error::StreamDeleted(_) => {
            StreamNotFound::new_err(message)
        }
        Error::Refused(Refusal::StreamExists(_)) => StreamExists::new_err(message),
        Error::Refused(Refusal::Denied(_)) => AccessDenied::new_err(message),
        Error::NotSaved { unknown: 0, .. } => RecordRefused::new_err(message),
        Error::NotSaved { .. } => OutcomeUnknown::new_err(message),
        Error::Expired { .. } => CheckpointExpired::new_err(message),
        Error::OtherStream(_)
        | Error::OtherRange { .. }
        | Error::BeyondEnd { .. }
        | Error::TakenInAnotherRestore
        | Error::GapHasRecords { .. }
        | Error::OtherHistory { .. }
        | Error::OtherRestore { .. } => BadCheckpoint::new_err(message),
        Error::Left => Closed::new_err(message),
        Error::Expelled => Replaced::new_err(message),
        _ => TidelogError::new_err(message),
    }
}

/// The partition and offset of a saved record. Any other outcome is an exception.
pub fn saved(outcome: &Outcome) -> PyResult<(u64, Option<Offset>, bool)> {
    match outcome {
        Outcome::Saved { partition, offset } => Ok((partition.0, *offset, false)),
        Outcome::Unknown(Reason::Stray { partition }) => Ok((partition.0, None, true)),
        Outcome::Refused(Reason::OutOfSequence { expected }) => Err(OutOfSequence::new_err(*expected)),
        Outcome::Refused(reason) => Err(RecordRefused::new_err(reason.to_string())),
        Outcome::Unknown(reason) => Err(OutcomeUnknown::new_err(reason.to_string())),
    }
}

pub fn duration(seconds: f64) -> PyResult<Duration> {
    let bad = |_| PyValueError::new_err(format!("{seconds} is not a number of seconds from 0 up"));
    Duration::try_from_secs_f64(seconds).map_err(bad)
}
