//! Frames, and the records and acks that fill them.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

/// The day's mean value, its key, and a [`Label`].
pub const RECORD_BYTES: usize = 200 + 12 + LABEL_BYTES;
/// An ack is its record's label.
pub const LABEL_BYTES: usize = 24;
const HEADER_BYTES: usize = 13;

/// What a frame is, and what its number means.
pub mod kind {
    /// Records from a client.
    pub const WRITES: u8 = 0;
    /// Records on their way to their leaders.
    pub const REQUESTS: u8 = 1;
    /// Records for a follower to sync. The number is the entry's.
    pub const APPEND: u8 = 2;
    pub const APPENDED: u8 = 3;
    pub const ACKS: u8 = 4;
    /// The number is the partition, and the body is the first and the last hash.
    pub const SUBSCRIBE: u8 = 5;
    pub const PAGE: u8 = 6;
    /// The first frame between servers. The number is the one that has dialled.
    pub const HELLO: u8 = 7;
}

pub struct Frame {
    pub kind: u8,
    pub number: u64,
    pub body: Bytes,
}

/// How a record begins.
#[derive(Clone, Copy)]
pub struct Label {
    pub intended_us: u64,
    pub hash: u32,
    pub partition: u32,
    pub entry: u32,
    /// The client's connection, as its entry node numbers it.
    pub conn: u32,
}

impl Label {
    pub fn read(mut record: &[u8]) -> Self {
        let intended_us = record.get_u64_le();
        let [hash, partition, entry, conn] = [(); 4].map(|()| record.get_u32_le());
        Self { intended_us, hash, partition, entry, conn }
    }

    pub fn write_record(self, to: &mut Vec<u8>) {
        to.put_u64_le(self.intended_us);
        [self.hash, self.partition, self.entry, self.conn].into_iter().for_each(|it| to.put_u32_le(it));
        to.put_bytes(0, RECORD_BYTES - LABEL_BYTES);
    }
}

/// Waits are measured by the wall clock, so the machines' must agree.
pub fn now_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

/// The sending end of a connection. All that it is given at one time leaves in one write.
#[derive(Clone)]
pub struct Sender(UnboundedSender<Frame>);

impl Sender {
    pub fn send(&self, kind: u8, number: u64, body: impl Into<Bytes>) {
        _ = self.0.send(Frame { kind, number, body: body.into() });
    }

    pub fn is_open(&self) -> bool {
        !self.0.is_closed()
    }
}

/// Serves a connection, once it is `connected`, until it fails.
pub fn serve(
    connected: impl Future<Output = std::io::Result<TcpStream>> + Send + 'static,
    on_frame: impl FnMut(Frame) + Send + 'static,
) -> Sender {
    let (sender, mut outbox) = unbounded_channel();
    tokio::spawn(async move {
        let stream = connected.await.inspect_err(|error| eprintln!("cannot connect: {error}"))?;
        stream.set_nodelay(true)?;
        let (reading, mut writing) = stream.into_split();
        tokio::spawn(read(reading, on_frame));
        let mut frames = Vec::new();
        while outbox.recv_many(&mut frames, usize::MAX).await > 0 {
            write(&mut writing, frames.drain(..)).await?;
        }
        anyhow::Ok(())
    });
    Sender(sender)
}

async fn write(socket: &mut OwnedWriteHalf, frames: impl Iterator<Item = Frame>) -> Result<()> {
    let mut bytes = Vec::new();
    for Frame { kind, number, body } in frames {
        bytes.put_u32_le(body.len() as u32);
        bytes.put_u8(kind);
        bytes.put_u64_le(number);
        bytes.put(body);
    }
    Ok(socket.write_all(&bytes).await?)
}

async fn read(mut socket: OwnedReadHalf, mut on_frame: impl FnMut(Frame)) -> Result<()> {
    let mut bytes = BytesMut::new();
    loop {
        bytes.reserve(16 << 10);
        if socket.read_buf(&mut bytes).await? == 0 {
            return Ok(());
        }
        while bytes.len() >= HEADER_BYTES && bytes.len() - HEADER_BYTES >= (&bytes[..]).get_u32_le() as usize
        {
            let (length, kind, number) = (bytes.get_u32_le(), bytes.get_u8(), bytes.get_u64_le());
            on_frame(Frame { kind, number, body: bytes.split_to(length as usize).freeze() });
        }
    }
}
