//! A member of a consumer group.

use std::task::Poll;

use tidelog_client::machine::{Endpoints, Member};
use tidelog_client::{Error, GroupEvent, GroupOptions, Records};
use tidelog_protocol::net::{Endpoint, Network};
use tidelog_protocol::{Checkpoint, HashRange, Instant, Offset, RangeMap, StreamId};

use super::consumer::has_cause;
use super::{Client, Moment};
use crate::check::Checker;
use crate::{Checked, Host, broken, require};

/// Every stream has one group, of this name.
const GROUP: &str = "billing";

pub(crate) struct Worker {
    host: Host,
    pub stream: String,
    pub options: GroupOptions,
    member: Member,
    stream_id: Option<StreamId>,
    /// The fence of each hash that it owns.
    fences: RangeMap<Option<u64>>,
    /// The least offset that it may be given for each hash.
    next: RangeMap<Offset>,
    /// What it has asked to have committed.
    pub committing: Option<Vec<Checkpoint>>,
    is_leaving: bool,
    has_stopped: bool,
}

impl Worker {
    pub fn start(host: Host, endpoints: Endpoints, stream: String, options: GroupOptions) -> Self {
        let member = Member::new(endpoints, &stream, GROUP, options.clone());
        let (stream_id, fences, next, committing, is_leaving, has_stopped) = Default::default();
        Self { host, stream, options, member, stream_id, fences, next, committing, is_leaving, has_stopped }
    }

    pub fn has_lease(&self, moment: Moment) -> bool {
        self.member.has_lease(moment.local.instant)
    }

    pub fn commit(&mut self) {
        if !self.is_leaving {
            self.committing = Some(self.member.checkpoints());
            self.member.commit();
        }
    }

    pub fn leave(&mut self) {
        self.commit();
        self.is_leaving = true;
        self.member.leave();
    }

    /// Says what the group is waiting for, unless this member has stopped or the group has every record.
    pub fn lag(&self, checker: &Checker) -> Option<String> {
        let missing = match self.stream_id {
            _ if self.has_stopped => return None,
            _ if self.is_leaving => "has not left".into(),
            None => "has not joined".into(),
            Some(stream) if checker.lineage.is_deleted(stream) => "reads a deleted stream".into(),
            // A group that retention has overtaken stops, one member after another.
            Some(stream) if checker.lineage.has_lost_history(stream) => return None,
            Some(stream) => {
                format!("is in a group that lacks {}", checker.first_undelivered(stream, |_| true)?)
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
            if let Poll::Ready(result) = self.member.committed() {
                self.committing
                    .take()
                    .filter(|_| result.is_ok())
                    .iter()
                    .flatten()
                    .for_each(|it| checker.on_committed(it));
                self.has_stopped = self.is_leaving;
            }
            match self.member.poll(now) {
                Poll::Ready(Ok(Some(event))) => self.on_event(event, checker)?,
                Poll::Ready(Err(error)) => self.on_error(&error, checker)?,
                Poll::Ready(Ok(None)) | Poll::Pending => break,
            }
        }
        Ok(())
    }

    fn on_event(&mut self, event: GroupEvent, checker: &mut Checker) -> Checked {
        if !matches!(event, GroupEvent::Records(_)) {
            tracing::debug!("{event:?}");
        }
        match event {
            GroupEvent::Records(records) => self.on_records(&records, checker)?,
            GroupEvent::Gained { from, fence } => {
                self.fences.set(from.range, Some(fence));
                self.next.copy(from.range, &from.next);
                checker.on_gained(self.host, &from, fence)?;
            }
            GroupEvent::Lost(range) => self.fences.set(range, None),
            GroupEvent::Expelled => self.fences.set(HashRange::ALL, None),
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
        Ok(if self.member.wants_turn(now) { now } else { wake_at })
    }
}
