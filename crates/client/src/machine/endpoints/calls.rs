//! Questions that are asked again until they are answered.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::{ACK_TIMEOUT, DOWN_AFTER, IDLE_TIMEOUT, REQUEST_TIMEOUT, RETRY};
use tidelog_protocol::wire::{
    AdminRequest, CallId, ClientFrame, GroupChange, GroupRequest, Origin, Refusal, Request, Response,
};
use tidelog_protocol::{Instant, Random, codec, frame};

use crate::machine::timing::Backoff;

/// The time allowed for an answer, on top of the backoff. Relayed calls can be lost.
const ANSWER_WITHIN: Duration = ACK_TIMEOUT.saturating_add(RETRY);
/// How many repeats may await answers. Calls pile up in an outage, and would crowd out the election that ends it.
const MAX_REPEATS: usize = 128;
/// The rest of a frame is for its kind and the call's id.
const MAX_CALL_BYTES: usize = frame::MAX_REQUEST_BYTES - 32;

/// The last word on a call. Asking again could cure no refusal. [`Refusal::Unavailable`] says that a change was sent,
/// and that the client was shut out before it heard the outcome.
pub type Answer = Result<Response, Refusal>;

/// The calls that have no answer yet, and the answers that have not been taken.
#[derive(Debug, Default)]
pub(super) struct Calls {
    last_id: u64,
    /// The connection that they were asked on.
    conn: Option<ConnId>,
    open: BTreeMap<CallId, OpenCall>,
    /// Each repeat that succeeds earns two beyond [`MAX_REPEATS`], so any pile is worked off in a few rounds.
    earned_repeats: usize,
    answers: VecDeque<(CallId, Answer)>,
}

#[derive(Debug)]
struct OpenCall {
    request: Request,
    origin: Option<Origin>,
    due: Instant,
    backoff: Backoff,
    /// When the present node was first asked.
    asked_at: Option<Instant>,
    /// It is a change, and some node may have taken it up.
    is_in_doubt: bool,
    /// That was on an earlier connection. Rights are the same on each, but may have been withdrawn between two.
    was_in_doubt_earlier: bool,
    /// It has been asked, and not refused since.
    is_awaited: bool,
    /// The present node has refused it, so that one is not at work on it.
    was_refused: bool,
    /// How much longer than usual a node may say nothing of it. The work begins again at each node, so an answer that
    /// takes longer than the wait would never come.
    grace: Duration,
}

impl Calls {
    pub fn open(&mut self, request: Request) -> CallId {
        self.last_id += 1;
        self.open_as(CallId(self.last_id), request)
    }

    pub fn open_as(&mut self, id: CallId, request: Request) -> CallId {
        // A node would close the connection at each attempt, and with it everything else that is under way there.
        if codec::encoded_bytes(&request) > MAX_CALL_BYTES {
            self.answers.push_back((id, Err(Refusal::Invalid("the request is too large to be sent".into()))));
            return id;
        }
        let call = OpenCall {
            request,
            origin: None,
            due: Instant(0),
            backoff: Backoff::default(),
            asked_at: None,
            is_in_doubt: false,
            was_in_doubt_earlier: false,
            is_awaited: false,
            was_refused: false,
            grace: Duration::ZERO,
        };
        self.open.insert(id, call);
        id
    }

    pub fn set_origin(&mut self, id: CallId, origin: Option<Origin>) {
        self.open.entry(id).and_modify(|call| call.origin = origin);
    }

    pub fn cancel(&mut self, id: CallId) {
        self.open.remove(&id);
        self.take_answer(id);
    }

    pub fn next_answer(&mut self) -> Option<(CallId, Answer)> {
        self.answers.pop_front()
    }

    pub fn take_answer(&mut self, id: CallId) -> Option<Answer> {
        let at = self.answers.iter().position(|(answered, _)| *answered == id)?;
        self.answers.remove(at).map(|(_, answer)| answer)
    }

    /// The client is not let in, so no call will be answered.
    pub fn on_shut_out(&mut self, why: &str) {
        let open = std::mem::take(&mut self.open);
        self.answers.extend(open.into_iter().map(|(id, call)| (id, call.shut_out(why.into()))));
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// The node cannot answer just now, so there is no point in waiting for it to.
    pub fn retry_soon(&mut self, now: Instant, id: CallId, random: &mut Random) {
        if let Some(OpenCall { due, backoff, is_awaited, was_refused, .. }) = self.open.get_mut(&id) {
            (*is_awaited, *was_refused) = (false, true);
            *due = (*due).min(now + backoff.clone().next(random));
        }
    }

    /// The way to the one who will answer works, so the wait so far is no fault of the node's.
    pub fn on_pending(&mut self, now: Instant, id: CallId) {
        self.open.entry(id).and_modify(|call| call.asked_at = Some(now));
    }

    pub fn on_answer(&mut self, now: Instant, id: CallId, answer: Answer) {
        // The answers to later calls may be queued behind this one. Asking again, here or of another
        // node, would only lengthen the queue.
        for (_, call) in self.open.range_mut(id..).filter(|(_, call)| call.is_awaited && answer.is_ok()) {
            (call.due, call.asked_at) = (call.due.max(now + ANSWER_WITHIN), Some(now));
        }
        if let Some(call) = self.open.remove(&id) {
            self.earned_repeats += 2 * usize::from(call.askings() > 1 && answer.is_ok());
            let answer = match answer {
                Err(refusal) if refusal == Refusal::revoked() => call.shut_out(refusal.to_string()),
                Err(Refusal::Denied(why)) if call.was_in_doubt_earlier => call.shut_out(why),
                answer => answer,
            };
            self.answers.push_back((id, answer));
        }
    }

    /// Since when the present node has owed an answer.
    pub fn owed_since(&self) -> Option<Instant> {
        self.open.values().filter_map(OpenCall::owed_since).min()
    }

    /// Asks whatever is due, and says when something next is. Changes wait until the node has let the client in,
    /// so that a client with the wrong credentials is never in doubt.
    pub fn ask(
        &mut self,
        now: Instant,
        (conn, is_let_in): (ConnId, bool),
        slack: Duration,
        random: &mut Random,
        net: &mut dyn Network,
    ) -> Instant {
        if self.conn.replace(conn) != Some(conn) {
            self.open.values_mut().for_each(|call| call.move_on(now));
        }
        self.earned_repeats = self.earned_repeats.min(self.open.len());
        let awaited =
            self.open.values().filter(|call| call.askings() > 1 && call.is_awaited && call.due > now);
        let mut room = MAX_REPEATS.saturating_sub(awaited.count());
        let mut due: Vec<_> = self.open.iter_mut().filter(|(_, call)| call.due <= now).collect();
        due.sort_by_key(|(_, call)| call.due);
        for (id, call) in due.into_iter().filter(|(_, call)| is_let_in || !call.is_change()) {
            if call.askings() > 0 {
                let left = if room > 0 { &mut room } else { &mut self.earned_repeats };
                let Some(rest) = left.checked_sub(1) else { continue };
                *left = rest;
            }
            call.origin.into_iter().for_each(|origin| net.send(conn, &ClientFrame::Origin(origin)));
            net.send(conn, &ClientFrame::Call(*id, call.request.clone()));
            call.asked_at.get_or_insert(now);
            (call.is_awaited, call.is_in_doubt) = (true, call.is_in_doubt || call.is_change());
            call.due = now + ANSWER_WITHIN + slack + call.backoff.next(random);
        }
        // A gateway's calls do not wait to be let in.
        for call in self.open.values_mut().filter(|call| is_let_in && call.is_awaited) {
            call.is_in_doubt |= call.may_change_kafkas_state();
        }
        // Those that found no room get it when an answer comes, or when another is due.
        self.open.values().map(|call| call.due).filter(|due| *due > now).min().unwrap_or(Instant::NEVER)
    }
}

impl OpenCall {
    fn is_change(&self) -> bool {
        matches!(
            self.request,
            Request::Admin(AdminRequest::Change(..))
                | Request::GiveUp(_)
                | Request::Group(GroupRequest::Change(
                    _,
                    GroupChange::Reset(..)
                        | GroupChange::DatedToEarliest(..)
                        | GroupChange::Delete(_)
                        | GroupChange::Skip(..)
                        | GroupChange::Dated { .. }
                ))
        )
    }

    fn may_change_kafkas_state(&self) -> bool {
        matches!(self.request, Request::Group(GroupRequest::Kafka(..) | GroupRequest::Transaction(_)))
    }

    fn shut_out(&self, why: String) -> Answer {
        Err(if self.is_in_doubt { Refusal::Unavailable(why) } else { Refusal::Denied(why) })
    }

    fn owed_since(&self) -> Option<Instant> {
        self.asked_at.map(|at| if self.was_refused { at } else { at + self.grace })
    }

    /// After nodes that say nothing, the next gets about 2, 3, 5, 9 and 17 s. The first few may only be cut off.
    fn move_on(&mut self, now: Instant) {
        let silence = self.asked_at.filter(|_| !self.was_refused).map_or(Duration::ZERO, |at| now - at);
        if silence > DOWN_AFTER {
            let longer = silence + silence.saturating_sub(2 * REQUEST_TIMEOUT);
            self.grace = longer.clamp(self.grace, IDLE_TIMEOUT);
        }
        self.was_in_doubt_earlier = self.is_in_doubt;
        (self.due, self.asked_at, self.is_awaited, self.was_refused) = (Instant(0), None, false, false);
    }

    fn askings(&self) -> u8 {
        self.backoff.failures()
    }
}
