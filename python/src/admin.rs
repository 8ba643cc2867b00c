//! Streams, partitions and groups. Descriptions cross to Python as plain tuples.

use std::time::Duration;

use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyDict;
use tidelog_client::protocol::wire::{Description, Reshard, ReshardOutcome};
use tidelog_client::protocol::{Autoscale, HashRange, KeyHash, PartitionId, StreamSettings};

use crate::call::Call;
use crate::errors::{self, raise};
use crate::place::Place;
use crate::reader::hashes;

#[pyclass(frozen)]
pub struct Admin(pub tidelog_client::Client);

impl Admin {
    fn call<T, F>(&self, work: impl FnOnce(tidelog_client::Admin) -> F + Send + 'static) -> Call
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        F: Future<Output = PyResult<T>> + Send,
    {
        let client = self.0.clone();
        Call::new(async move { work(client.admin()).await })
    }

    fn reshard(&self, stream: String, reshard: Reshard) -> Call {
        self.call(async move |admin| match admin.reshard(&stream, reshard).await.map_err(raise)? {
            ReshardOutcome::Done(children) => Ok(ids(&children)),
            ReshardOutcome::RolledBack => Err(errors::RolledBack::new_err("nothing has changed: try again")),
        })
    }
}

#[pymethods]
impl Admin {
    fn problems(&self) -> Call {
        self.call(async |admin| Ok(admin.status().await.map_err(raise)?.problems))
    }

    fn create_stream(&self, name: String, partitions: u32, settings: &Bound<'_, PyDict>) -> PyResult<Call> {
        let settings = Changes::of(settings)?.applied_to(StreamSettings::default())?;
        Ok(self.call(async move |admin| {
            admin.create_stream(&name, partitions, Default::default(), settings).await.map_err(raise)
        }))
    }

    fn configure_stream(&self, name: String, settings: &Bound<'_, PyDict>) -> PyResult<Call> {
        let changes = Changes::of(settings)?;
        Ok(self.call(async move |admin| {
            let edit = move |present| changes.applied_to(present).map_err(Raised);
            admin.amend_stream(&name, edit).await.map_err(|Raised(error)| error)
        }))
    }

    fn delete_stream(&self, name: String) -> Call {
        self.call(async move |admin| admin.delete_stream(&name).await.map_err(raise))
    }

    fn streams(&self) -> Call {
        self.call(async |admin| {
            Ok(Vec::from_iter(admin.streams().await.map_err(raise)?.into_iter().map(|it| it.name)))
        })
    }

    fn describe_stream(&self, name: String, lineage: bool) -> Call {
        self.call(async move |admin| {
            let Description { stream, partitions, .. } =
                admin.describe(&name, lineage).await.map_err(raise)?;
            let partitions = partitions.into_iter().map(|status| {
                let (it, rate) = (status.partition, status.records_per_s);
                let end = it.ending.map(|ending| ending.offset);
                (it.id.0, hashes(it.range), ids(&it.parents), ids(&it.children), it.start, end, rate)
            });
            Ok((stream.name, Settings::from(stream.settings), Vec::from_iter(partitions)))
        })
    }

    fn split(&self, stream: String, partition: u64, at: Option<u64>) -> Call {
        self.reshard(stream, Reshard::Split(PartitionId(partition), at.map(KeyHash)))
    }

    fn merge(&self, stream: String, left: u64, right: u64) -> Call {
        self.reshard(stream, Reshard::Merge(PartitionId(left), PartitionId(right)))
    }

    fn last_key_seq(&self, stream: String, key: Vec<u8>) -> Call {
        self.call(async move |admin| admin.last_key_seq(&stream, key).await.map_err(raise))
    }

    fn groups(&self, stream: String) -> Call {
        self.call(async move |admin| {
            admin.stream(&stream).await.map_err(raise)?;
            let groups = admin.groups().await.map_err(raise)?.into_iter();
            Ok(Vec::from_iter(groups.filter(|group| group.stream == stream).map(|group| group.name)))
        })
    }

    fn describe_group(&self, stream: String, group: String) -> Call {
        self.call(async move |admin| {
            let group = admin.describe_group(&stream, &group).await.map_err(raise)?;
            let members = group.members.into_iter().map(|(it, lag)| (it.label, hashes(it.share), lag));
            Ok((group.committed.to_string(), group.lag, Vec::from_iter(members)))
        })
    }

    fn reset_group(&self, stream: String, group: String, start: Place) -> Call {
        let client = self.0.clone();
        self.call(async move |admin| {
            let start = start.find(&client, &stream, HashRange::ALL).await?;
            admin.reset_group(&stream, &group, start).await.map_err(raise)
        })
    }

    fn delete_group(&self, stream: String, group: String) -> Call {
        self.call(async move |admin| admin.delete_group(&stream, &group).await.map_err(raise))
    }
}

fn ids(partitions: &[PartitionId]) -> Vec<u64> {
    partitions.iter().map(|id| id.0).collect()
}

/// A stream's settings as a dictionary, under the names of the command line's flags. Times are in seconds.
#[derive(IntoPyObject)]
struct Settings {
    replicas: u8,
    autoscale: Option<(u32, u32)>,
    partition_rate: Option<f64>,
    partition_byte_rate: Option<f64>,
    merge_delay: Option<f64>,
    retention: Option<f64>,
    retention_bytes: Option<u64>,
    roll_bytes: u64,
    roll_age: Option<f64>,
    local_retention: f64,
    key_expiry: Option<f64>,
    key_seq_wait: Option<f64>,
}

impl From<StreamSettings> for Settings {
    fn from(settings: StreamSettings) -> Self {
        let (scale, seconds) = (settings.autoscale, |time: Duration| time.as_secs_f64());
        Self {
            replicas: settings.replicas,
            autoscale: scale.map(|scale| (scale.min, scale.max)),
            partition_rate: scale.and_then(|scale| scale.records_per_s),
            partition_byte_rate: scale.and_then(|scale| scale.bytes_per_s),
            merge_delay: scale.map(|scale| seconds(scale.merge_delay)),
            retention: settings.retention.age.map(seconds),
            retention_bytes: settings.retention.bytes,
            roll_bytes: settings.roll_bytes,
            roll_age: settings.roll_age.map(seconds),
            local_retention: seconds(settings.local_retention),
            key_expiry: settings.key_expiry.map(seconds),
            key_seq_wait: settings.key_seq_wait.map(seconds),
        }
    }
}

type Change = Box<dyn Fn(&mut Settings) + Send>;

/// An error of the cluster's, or of the caller's settings.
struct Raised(PyErr);

impl From<tidelog_client::Error> for Raised {
    fn from(error: tidelog_client::Error) -> Self {
        Self(raise(error))
    }
}

/// The settings that a caller has named.
struct Changes {
    changes: Vec<Change>,
    needs_autoscale: bool,
}

impl Changes {
    fn of(named: &Bound<'_, PyDict>) -> PyResult<Self> {
        let (mut changes, mut needs_autoscale) = (Vec::new(), false);
        for (name, value) in named {
            let name: String = name.extract()?;
            needs_autoscale |= matches!(&*name, "partition_rate" | "partition_byte_rate" | "merge_delay")
                && !value.is_none();
            changes.push(match &*name {
                "replicas" => set(&name, &value, |it| &mut it.replicas),
                "autoscale" => set(&name, &value, |it| &mut it.autoscale),
                "partition_rate" => set(&name, &value, |it| &mut it.partition_rate),
                "partition_byte_rate" => set(&name, &value, |it| &mut it.partition_byte_rate),
                "merge_delay" => set(&name, &value, |it| &mut it.merge_delay),
                "retention" => set(&name, &value, |it| &mut it.retention),
                "retention_bytes" => set(&name, &value, |it| &mut it.retention_bytes),
                "roll_bytes" => set(&name, &value, |it| &mut it.roll_bytes),
                "roll_age" => set(&name, &value, |it| &mut it.roll_age),
                "local_retention" => set(&name, &value, |it| &mut it.local_retention),
                "key_expiry" => set(&name, &value, |it| &mut it.key_expiry),
                "key_seq_wait" => set(&name, &value, |it| &mut it.key_seq_wait),
                "slots" | "hash" | "partitioner" => {
                    Err(PyTypeError::new_err(format!("only `tidelog stream create` can set `{name}`")))
                }
                _ => Err(PyTypeError::new_err(format!("a stream has no setting `{name}`"))),
            }?);
        }
        Ok(Self { changes, needs_autoscale })
    }

    fn applied_to(&self, mut settings: StreamSettings) -> PyResult<StreamSettings> {
        let (mut new, time) =
            (Settings::from(settings.clone()), |it: Option<f64>| it.map(errors::duration).transpose());
        self.changes.iter().for_each(|change| change(&mut new));
        if self.needs_autoscale && new.autoscale.is_none() {
            return Err(PyValueError::new_err(
                "a partition rate or a merge delay needs autoscale=(MIN, MAX)",
            ));
        }
        let merge_delay = time(new.merge_delay)?.unwrap_or(Autoscale::DEFAULT_MERGE_DELAY);
        let bytes_per_s = new.partition_byte_rate;
        let records_per_s =
            new.partition_rate.or(bytes_per_s.is_none().then_some(Autoscale::DEFAULT_RECORDS_PER_S));
        settings.autoscale =
            new.autoscale.map(|(min, max)| Autoscale { min, max, records_per_s, bytes_per_s, merge_delay });
        settings.retains_stored_bytes &= settings.retention.bytes == new.retention_bytes;
        (settings.retention.age, settings.retention.bytes) = (time(new.retention)?, new.retention_bytes);
        (settings.replicas, settings.roll_bytes, settings.key_expiry) =
            (new.replicas, new.roll_bytes, time(new.key_expiry)?);
        settings.key_seq_wait = time(new.key_seq_wait)?;
        (settings.roll_age, settings.local_retention) =
            (time(new.roll_age)?, errors::duration(new.local_retention)?);
        Ok(settings)
    }
}

fn set<T>(name: &str, value: &Bound<'_, PyAny>, field: fn(&mut Settings) -> &mut T) -> PyResult<Change>
where
    T: for<'py> FromPyObjectOwned<'py> + Clone + Send + 'static,
{
    let wrong = |_| {
        let rule =
            "a setting is a number, with times in seconds and sizes in bytes, and `autoscale` is (MIN, MAX)";
        PyTypeError::new_err(format!("`{name}` cannot be {value:?}: {rule}"))
    };
    let value: T = value.extract().map_err(wrong)?;
    Ok(Box::new(move |settings| *field(settings) = value.clone()))
}
