//! What the coordinator and a worker say to each other. The worker dials.
//!
//! A worker is told its share of a workload and when things happen. It can be made to do nothing else.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidelog_protocol::{codec, frame};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::Mutex;

use crate::check::Findings;
use crate::clock::Micros;
use crate::fleet::{Series, Shard};
use crate::measure::{Seal, Tick};

/// A worker has only one, so that busy readers cannot make the load late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Producers,
    Readers,
    /// These read as fast as they can, so a live reader on their thread would be timing the benchmark.
    HistoryReaders,
}

impl Role {
    /// Whether an order to this role is for a worker of `other` too.
    pub fn includes(self, other: Self) -> bool {
        self == other || (self, other) == (Self::Readers, Self::HistoryReaders)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share {
    /// As JSON, since postcard cannot carry optional or untagged fields.
    pub workload: String,
    pub role: Role,
    pub shard: Shard,
    pub cluster: String,
    pub stream: String,
    /// Whether to send [`News::Dialled`].
    pub counts_crossings: bool,
    /// What the worker's own clock said when the run began.
    pub epoch_ns: i64,
}

/// From the coordinator. Those that say so are answered with [`News::Done`], after any other news.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Answered with [`News::Time`].
    TellTime,
    /// Done once any producers have connected.
    Take(Share),
    /// Send a share of so many records of history. Done once they are saved.
    WriteHistory(u64),
    /// Start the readers that take their places before the load begins.
    PlaceReaders,
    /// The first phase begins then.
    Start(Micros),
    /// New seals, and the moment up to which there are no others.
    Seals(Vec<Seal>, Micros),
    Silence(Cohort, Range<Micros>),
    Restart(Cohort),
    /// These readers have found the stream's end, so count what has been sent so far. Then done.
    Mark(usize),
    /// Wait for answers until then, and count all that was sent. Then done.
    Settle(Micros),
    /// Hand in every run. Then done.
    HandIn,
    /// Time is up, so take for dead each group member whose lease has run out.
    WriteOff,
}

/// A random share of the producers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cohort {
    pub share: f64,
    pub seed: u64,
}

/// One reading of the whole stream: by a set of readers, or by one member if each reads all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AuditId {
    pub readers: usize,
    pub copy: u32,
}

/// From a worker.
#[derive(Debug, Serialize, Deserialize)]
pub enum News {
    /// Its clock, and the version that it was built from.
    Time(i64, String),
    Done,
    Tick(Box<Tick>),
    Findings(AuditId, Findings),
    /// How many records each series had sent, at these readers' mark or else in the end.
    Sent(Option<usize>, Vec<(Series, u32)>),
    /// The series and numbers of the records that have no acknowledgement, and how many were never tried.
    Unanswered(Vec<(Series, u32)>, u64),
    Failed(String),
    /// The cookie and the zone of each socket that its clients have connected.
    Dialled(Vec<(u64, usize)>),
}

#[derive(Debug)]
pub struct Inbox(BufReader<OwnedReadHalf>);

#[derive(Debug)]
pub struct Outbox(Mutex<OwnedWriteHalf>);

pub fn open(stream: TcpStream) -> Result<(Inbox, Outbox)> {
    stream.set_nodelay(true)?;
    let (read, write) = stream.into_split();
    Ok((Inbox(BufReader::new(read)), Outbox(Mutex::new(write))))
}

impl Inbox {
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let length = self.0.read_u32_le().await.context("the connection has closed")? as usize;
        ensure!(length <= MAX_MESSAGE_BYTES, "the other end is not a tidelog benchmark");
        let mut message = vec![0; frame::HEADER_BYTES + length];
        message[..4].copy_from_slice(&(length as u32).to_le_bytes());
        self.0.read_exact(&mut message[4..]).await?;
        Ok(codec::decode(frame::take(&mut &message[..], length)?.unwrap_or_default())?)
    }
}

/// One reader's runs over 30 million keys would just fit.
const MAX_MESSAGE_BYTES: usize = 1 << 30;

impl Outbox {
    pub async fn send(&self, message: &impl Serialize) -> std::io::Result<()> {
        let mut bytes = Vec::new();
        frame::write(message, &mut bytes);
        self.0.lock().await.write_all(&bytes).await
    }
}
