//! Reading a request and writing an answer, at the pace of a client that may be slow or gone.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Mutex;
use std::task::Poll;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tidelog_protocol::timing::{BACKOFF, IDLE_TIMEOUT};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

use crate::READ_BUFFER_BYTES;
use crate::produce::plain::keeping::{Keeper, unheard};
use crate::room::{Room, Rooms, Space};

/// What a request takes beside its frame and its fields.
const REQUEST_BYTES: usize = 1 << 10;
/// For how long a connection may keep room without moving a byte, while others wait for that room.
const STALLED_AFTER: Duration = Duration::from_secs(2);

/// The rest of a request whose `length` has been read. That is only the client's word, so room for all of it is taken
/// once it has come, unless there is no room to wait in.
pub(crate) async fn receive(
    input: &mut (impl AsyncRead + Unpin),
    length: usize,
    rooms: &Rooms,
    own: &Room,
    keeper: &Mutex<Keeper>,
) -> Result<(Bytes, Space)> {
    let (mut body, mut arrived, mut pace) = (Vec::new(), Vec::new(), Pace::new(rooms));
    while length > READ_BUFFER_BYTES && body.len() < length {
        // Each step moves what has come. So while most of the room is free, the client is taken at its word.
        let is_roomy = rooms.arriving.free_bytes() >= length + rooms.arriving.bytes() / 4 * 3;
        let step = if is_roomy { length } else { body.len().max(READ_BUFFER_BYTES) }.min(length - body.len());
        let Some(space) = rooms.arriving.try_reserve(step) else { break };
        arrived.push(space);
        pace.read(input, &mut body, step).await?;
    }
    let finding_room = async {
        loop {
            let space = rooms.frames.reserve(REQUEST_BYTES + length, own).await;
            if rooms.can_spare(length) {
                break Ok(space);
            }
            drop(space);
            ensure!(!pace.is_overdue(), "the node has no memory for so large a request");
            sleep(BACKOFF).await;
        }
    };
    let space = unheard(keeper, finding_room).await?;
    drop(arrived);
    let rest = length - body.len();
    Pace::new(rooms).read(input, &mut body, rest).await?;
    Ok((body.into(), space))
}

/// A client that does not read is shown out, which frees what it has not read.
pub(crate) async fn send(
    output: &mut (impl AsyncWrite + Unpin),
    frames: Vec<u8>,
    rooms: &Rooms,
) -> Result<()> {
    let (mut rest, mut pace) = (&frames[..], Pace::new(rooms));
    while !rest.is_empty() {
        let count = pace.step(output.write(rest)).await?;
        ensure!(count > 0, "the connection takes no more");
        rest = &rest[count..];
    }
    pace.step(output.flush()).await
}

struct Pace<'a> {
    rooms: &'a Rooms,
    /// It is set by the first wait.
    deadline: Option<Instant>,
}

impl<'a> Pace<'a> {
    fn new(rooms: &'a Rooms) -> Self {
        Self { rooms, deadline: None }
    }

    fn is_overdue(&mut self) -> bool {
        let now = Instant::now();
        now >= *self.deadline.get_or_insert(now + IDLE_TIMEOUT)
    }

    async fn read(
        &mut self,
        input: &mut (impl AsyncRead + Unpin),
        body: &mut Vec<u8>,
        count: usize,
    ) -> Result<()> {
        body.reserve_exact(count);
        let mut input = input.take(count as u64);
        while input.limit() > 0 {
            ensure!(self.step(input.read_buf(body)).await? > 0, "a request is cut short");
        }
        Ok(())
    }

    async fn step<T>(&mut self, moving: impl Future<Output = io::Result<T>>) -> Result<T> {
        let (mut moving, mut patience) = (pin!(moving), STALLED_AFTER);
        // A timer would read the clock twice, for a step that seldom waits.
        if let Poll::Ready(moved) = poll_fn(|cx| Poll::Ready(moving.as_mut().poll(cx))).await {
            return Ok(moved?);
        }
        self.deadline.get_or_insert_with(|| Instant::now() + IDLE_TIMEOUT);
        loop {
            let moved = timeout(patience, &mut moving).await;
            ensure!(!self.is_overdue(), "the client is too slow");
            if let Ok(moved) = moved {
                return Ok(moved?);
            }
            ensure!(!self.rooms.are_short(), "the client has stalled, and others need its room");
            patience = BACKOFF;
        }
    }
}
