//! A member of a consumer group, and an application that follows the recipes in `docs/consumer-groups.md`.
//!
//! Only what the application has written to its output survives it. Writing takes time, so faults find it with
//! records in hand.

use std::task::Poll;
use std::time::Duration;

use tidelog_client::machine::{Endpoints, Member};
use tidelog_client::{Error, GroupEvent, GroupOptions, Records};
use tidelog_protocol::net::{Endpoint, Network};
use tidelog_protocol::{Checkpoint, HashRange, Instant, Offset, RangeMap, StreamId};

use super::consumer::has_cause;
use super::{Client, Moment};
use crate::check::Checker;
use crate::{Checked, Host, WriteId, broken, require};

/// Every stream has one group, of this name.
const GROUP: &str = "billing";
/// Only this many of an application's writes are delayed, or one with a small buffer would never catch up.
const SLOW_WRITES: u32 = 16;

/// How a group's member treats its records. With manual commits, it gathers them until each write is due.
#[derive(Clone, Copy, Debug, Default)]
pub struct Application {
    /// How long it holds records before they are written, and new hashes before it claims them.
    pub write_delay: Duration,
    /// It stores fences and checkpoints with its output. All of a group's members must agree on this.
    pub is_exact: bool,
    /// With manual commits, it throws away what it has gathered of hashes that it loses or leaves.
    pub discards: bool,
}

pub(crate) struct Worker {
    host: Host,
    pub stream: String,
    pub options: GroupOptions,
    pub application: Application,
    member: Member,
    /// Records that it has been given, and has not written.
    in_hand: Vec<WriteId>,
    /// Hashes that it has gained, and has not claimed in its output.
    unclaimed: Option<HashRange>,
    write_at: Instant,
    writes: u32,
    latest_fence: u64,
    pub expulsions: usize,
    stream_id: Option<StreamId>,
    /// The fence of each hash that it owns.
    fences: RangeMap<Option<u64>>,
    /// The least offset that it may be given for each hash.
    next: RangeMap<Offset>,
    /// What it has asked to have committed.
    committing: Option<Vec<Checkpoint>>,
    /// It commits, and perhaps leaves, after its next write.
    must_commit: bool,
    must_leave: bool,
    is_leaving: bool,
    has_stopped: bool,
}

impl Worker {
    pub fn start(
        host: Host,
        endpoints: Endpoints,
        stream: String,
        options: GroupOptions,
        application: Application,
    ) -> Self {
        Self {
            host,
            member: Member::new(endpoints, &stream, GROUP, options.clone()),
            stream,
            options,
            application,
            in_hand: Vec::new(),
            unclaimed: None,
            write_at: Instant::NEVER,
            writes: 0,
            latest_fence: 0,
            expulsions: 0,
            stream_id: None,
            fences: RangeMap::default(),
            next: RangeMap::default(),
            committing: None,
            must_commit: false,
            must_leave: false,
            is_leaving: false,
            has_stopped: false,
        }
    }

    pub fn has_lease(&self, moment: Moment) -> bool {
        self.member.has_lease(moment.local.instant)
    }

    pub fn has_records_in_hand(&self) -> bool {
        !self.in_hand.is_empty()
    }

    pub fn is_committing(&self) -> bool {
        self.must_commit || self.committing.is_some()
    }

    pub fn commit(&mut self) {
        if !self.must_leave {
            (self.must_commit, self.write_at) = (true, Instant(0));
        }
    }

    pub fn leave(&mut self) {
        if self.application.discards && !self.options.auto_commit {
            self.in_hand.clear();
            self.must_commit = false;
        } else {
            self.commit();
        }
        (self.must_leave, self.write_at) = (true, Instant(0));
    }

    /// Says what the group is waiting for, unless this member has stopped or the group has every record.
    pub fn lag(&self, checker: &Checker) -> Option<String> {
        let missing = match self.stream_id {
            _ if self.has_stopped => return None,
            _ if self.must_leave => "has not left".into(),
            None => "has not joined".into(),
            Some(stream) if checker.lineage.is_deleted(stream) => "reads a deleted stream".into(),
            // A group that retention has overtaken stops, one member after another.
            Some(stream) if checker.lineage.has_lost_history(stream) => return None,
            Some(stream) => {
                format!("is in a group that lacks {}", checker.first_unwritten(stream, |_| true)?)
            }
        };
        Some(format!("{} {missing}", self.host))
    }

    fn work(&mut self, now: Instant, checker: &mut Checker) -> Checked {
        if let Poll::Ready(Ok(stream)) = self.member.joined() {
            self.stream_id = Some(stream.id);
            checker.on_committed(&Checkpoint::of(stream.id, HashRange::ALL, &self.member.confirmed()));
        }
        while !self.has_stopped {
            if self.write_at <= now {
                self.write(checker)?;
            }
            if let Poll::Ready(result) = self.member.committed() {
                self.committing
                    .take()
                    .filter(|_| result.is_ok())
                    .iter()
                    .flatten()
                    .for_each(|it| checker.on_committed(it));
                self.has_stopped = self.is_leaving;
            }
            if self.unclaimed.is_some() || (self.options.auto_commit && self.has_records_in_hand()) {
                break;
            }
            match self.member.poll(now) {
                Poll::Ready(Ok(Some(event))) => self.on_event(now, event, checker)?,
                Poll::Ready(Err(error)) => self.on_error(&error, checker)?,
                Poll::Ready(Ok(None)) | Poll::Pending => break,
            }
        }
        Ok(())
    }

    fn on_event(&mut self, now: Instant, event: GroupEvent, checker: &mut Checker) -> Checked {
        if !matches!(event, GroupEvent::Records(_)) {
            tracing::debug!("{event:?}");
        }
        match event {
            GroupEvent::Records(records) => self.on_records(&records, checker)?,
            GroupEvent::Gained { from, fence } => {
                self.fences.set(from.range, Some(fence));
                self.next.copy(from.range, &from.next);
                (self.latest_fence, self.unclaimed) =
                    (fence, self.application.is_exact.then_some(from.range));
                checker.on_gained(self.host, &from, fence)?;
            }
            GroupEvent::Lost(range) => {
                self.fences.set(range, None);
                if self.application.discards {
                    self.in_hand.retain(|id| !range.contains(checker.history[*id].reading.van.hash()));
                } else {
                    self.write(checker)?;
                }
            }
            GroupEvent::Expelled => {
                self.expulsions += 1;
                self.fences.set(HashRange::ALL, None);
                self.in_hand.clear();
            }
        }
        if self.unclaimed.is_some() || self.has_records_in_hand() {
            let delay = if self.writes < SLOW_WRITES { self.application.write_delay } else { Duration::ZERO };
            self.write_at = self.write_at.min(now + delay);
        }
        Ok(())
    }

    /// One transaction on its output, and then whatever was waiting for that.
    fn write(&mut self, checker: &mut Checker) -> Checked {
        let records = std::mem::take(&mut self.in_hand);
        (self.write_at, self.writes) = (Instant::NEVER, self.writes + 1);
        if let Some(stream) = self.stream_id {
            let output = checker.output_of(stream);
            if let Some(range) = self.unclaimed.take() {
                for place in output.claim(range, self.latest_fence) {
                    self.member.start_from(place).expect("it is of this stream");
                }
                // A place may be behind the group's commit, by a stretch without records.
                self.member.checkpoints().iter().for_each(|own| self.next.copy(own.range, &own.next));
            }
            if !self.application.is_exact {
                output.write(&records);
            } else if !records.is_empty() {
                output.write_exactly(self.host, &records, self.latest_fence, self.member.checkpoints())?;
            }
        }
        if std::mem::take(&mut self.must_commit) || !(self.options.auto_commit || records.is_empty()) {
            self.committing = Some(self.member.checkpoints());
            self.member.commit();
        }
        if self.must_leave {
            self.is_leaving = true;
            self.member.leave();
        }
        Ok(())
    }

    fn on_records(&mut self, records: &Records, checker: &mut Checker) -> Checked {
        let host = self.host;
        for saved in records.iter() {
            let (id, hash) = (checker.on_delivery(records.partition(), &saved)?, saved.record.hash);
            tracing::debug!("is given {id}, at offset {} of p{}", saved.offset, records.partition());
            let (Some(stream), Some(fence)) = (self.stream_id, *self.fences.get(hash)) else {
                broken!(Checkpoints, "{host} was given {id}, whose hash it does not own");
            };
            require!(
                Checkpoints,
                saved.offset >= *self.next.get(hash),
                "{host} was given {id}, which it was past"
            );
            self.next.raise(HashRange::only(hash), saved.offset + 1);
            checker.on_group_delivery(host, stream, id, fence)?;
            self.in_hand.push(id);
        }
        Ok(())
    }

    fn on_error(&mut self, error: &Error, checker: &Checker) -> Checked {
        tracing::debug!("stopped: {error}");
        require!(
            Checkpoints,
            has_cause(error, self.stream_id, checker),
            "{} stopped without cause: {error}",
            self.host
        );
        self.has_stopped = true;
        Ok(())
    }
}

impl Client for Worker {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        &mut self.member
    }

    fn turn(&mut self, moment: Moment, net: &mut dyn Network, checker: &mut Checker) -> Checked<Instant> {
        let now = moment.local.instant;
        if self.has_stopped {
            return Ok(Instant::NEVER);
        }
        let wake_at = self.member.turn(moment.local, net);
        self.work(now, checker)?;
        Ok(if self.member.wants_turn(now) { now } else { wake_at.min(self.write_at) })
    }
}
