//! A connection to "any node".
//!
//! Every node relays every write and call, so a client needs only one, its *entry node*. It moves to
//! another when the connection closes, when the node falls silent or says that it is slow, and when
//! the node answers but gets nothing done, as one does that is cut off from the rest. Moving is always
//! safe: calls are asked again, and the owner sees the connection change.
//!
//! But a move is work for the nodes, and all clients see the same slowness. So the busier the cluster, the less
//! they must move: `journal/bugs/clients-moved-faster-than-nodes-could-greet-them.md`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::wire::{
    AckStatus, CallId, ClientFrame, Members, NodeFrame, Refusal, Request, Response,
};
use tidelog_protocol::{Address, Instant, Now, Random, codec, marks};

use super::calls::Calls;
use super::directory::Directory;
use super::latecomers::Latecomers;
use super::{Answer, Backoff, Link};

/// How long a node may get nothing done before it is left, give or take a fifth.
const PATIENCE: Duration = Duration::from_secs(1);
/// The same for a node that says that it is cut off. It may still reach all that this client needs.
const PATIENCE_WITH_THE_CUT_OFF: Duration = Duration::from_millis(200);
/// While the metadata group is down every node says so. After this many in a row, one gets the usual time.
const MAX_QUICK_MOVES: u8 = 3;
/// One that gets other things done is given this many times as long. The fault is likelier a partition's.
const PATIENCE_WITH_THE_USEFUL: u32 = 2;
/// The same for any node while nodes are short of processor time. The next would be no quicker.
const PATIENCE_WITH_THE_OVERLOADED: u32 = 3;
/// How long an ack's word for that is taken. In a stall there are no more acks.
const OVERLOAD_REMEMBERED: Duration = Duration::from_secs(5);
/// A node has only to say who its peers are, so one that takes this long over its first word is ailing.
const FIRST_WORD_WITHIN: Duration = Duration::from_millis(200);
/// A slow node may be the only one in reach, so it is not left oftener than this.
const BETWEEN_ESCAPES: Duration = Duration::from_secs(5);
/// An entry node that has lasted this long has worked, so the failures before it say nothing any more.
const SETTLED_AFTER: Duration = Duration::from_secs(10);
/// This many failures in a row count as every node having failed, however many there are.
const MAX_LAP: usize = 6;

/// A connection to some node of the cluster, and the calls that are made over it.
///
/// A machine built on it hands it every frame and closing, and calls [`tend`](Self::tend) in every
/// turn. By itself it is an [`Endpoint`] that only makes calls.
#[derive(Debug)]
pub struct Endpoints {
    directory: Directory,
    link: Option<Link>,
    latecomers: Latecomers,
    dialled_at: Instant,
    /// When its connection was begun. That is earlier, if a latecomer's was taken up again.
    opened_at: Instant,
    has_spoken: bool,
    /// The wait until then was for its first word, or for it to read a large frame.
    excused_at: Instant,
    patience: Duration,
    /// How many entry nodes in a row were left early, for being cut off.
    quick_moves: u8,
    is_hasty: bool,
    /// It is left as soon as it has named the other nodes once more.
    is_leaving: bool,
    /// When it last passed on word that records were saved.
    useful_at: Option<Instant>,
    overloaded_until: Instant,
    redial_at: Instant,
    may_escape_at: Instant,
    /// Counts the links lost since a node last spoke.
    backoff: Backoff,
    discovery: Discovery,
    members_call: Option<CallId>,
    calls: Calls,
    answers: VecDeque<(CallId, Answer)>,
    trouble: Option<String>,
    random: Random,
}

/// What is done with the cluster's list of its nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Discovery {
    /// It is not asked for.
    Off,
    /// The client moves to one at random, or else all clients would sit on the seeds.
    Spread,
    /// It is kept for the next failure.
    Remember,
}

impl Endpoints {
    /// Finds the cluster through `seeds`. It connects only once there is something to wait for.
    ///
    /// # Panics
    /// If there are no seeds.
    pub fn new(seeds: impl Into<Arc<[Address]>>, mut random: Random) -> Self {
        Self {
            directory: Directory::new(seeds.into()),
            link: None,
            latecomers: Latecomers::default(),
            dialled_at: Instant(0),
            opened_at: Instant(0),
            has_spoken: false,
            excused_at: Instant(0),
            patience: PATIENCE.mul_f32(random.random_range(0.8..1.2)),
            quick_moves: 0,
            is_hasty: false,
            is_leaving: false,
            useful_at: None,
            overloaded_until: Instant(0),
            redial_at: Instant(0),
            may_escape_at: Instant(0),
            backoff: Backoff::default(),
            discovery: Discovery::Spread,
            members_call: None,
            calls: Calls::default(),
            answers: VecDeque::new(),
            trouble: None,
            random,
        }
    }

    /// Talks to this one node and no other.
    pub fn pinned(address: Address, random: Random) -> Self {
        Self { discovery: Discovery::Off, ..Self::new([address], random) }
    }

    /// For an owner that begins with several questions in a row, and would pay for a slow node with each.
    /// It leaves a node that is late with its first word. It does so only once, as all may be far or busy.
    #[must_use]
    pub fn hasty(self) -> Self {
        Self { is_hasty: true, ..self }
    }

    /// Asks `request`, again and again and of other nodes if need be, until it is answered or cancelled.
    pub fn call(&mut self, request: Request) -> CallId {
        self.calls.open(request)
    }

    /// Stops asking. No answer to the call will be given.
    pub fn cancel(&mut self, id: CallId) {
        self.calls.close(id);
        self.take_answer(id);
    }

    /// The oldest answer that has not been taken.
    pub fn next_answer(&mut self) -> Option<(CallId, Answer)> {
        self.answers.pop_front()
    }

    /// The answer to one call, if it has come.
    pub fn take_answer(&mut self, id: CallId) -> Option<Answer> {
        let at = self.answers.iter().position(|(answered, _)| *answered == id)?;
        self.answers.remove(at).map(|(_, answer)| answer)
    }

    /// The present connection. When it changes, whatever was sent on the last may have been lost.
    pub fn conn(&self) -> Option<ConnId> {
        self.link.as_ref().map(Link::conn)
    }

    /// The present connection, once the node has spoken on it. What is sent before then would be in doubt
    /// even if the node turned out to be dead.
    pub fn proven_conn(&self) -> Option<ConnId> {
        self.conn().filter(|_| self.has_spoken)
    }

    /// Whether it may talk to other nodes than the one that it was given.
    pub fn may_roam(&self) -> bool {
        self.discovery != Discovery::Off
    }

    /// The last thing that went wrong, in words for a person.
    pub fn trouble(&self) -> &str {
        self.trouble.as_deref().unwrap_or("the node has not answered yet")
    }

    /// Randomness, for the machine that is built on this.
    pub fn random(&mut self) -> &mut Random {
        &mut self.random
    }

    /// Takes in a frame from any connection. It gives back those that are not its own business: acks
    /// and pushes, and all that comes on other connections.
    pub fn receive(
        &mut self,
        now: Instant,
        conn: ConnId,
        frame: NodeFrame,
        net: &mut dyn Network,
    ) -> Option<NodeFrame> {
        if let Some(link) = self.latecomers.take(conn) {
            marks::reached("client went back to a node that it had passed over");
            self.hang_up(net);
            self.directory.return_to(link.address());
            self.move_in(link, net);
        }
        let Some(link) = self.link.as_mut().filter(|link| link.conn() == conn) else { return Some(frame) };
        link.heard();
        if !std::mem::replace(&mut self.has_spoken, true) {
            self.excused_at = now;
            self.latecomers.close_all(net);
        }
        match frame {
            NodeFrame::Goodbye(reason) => self.leave(now, &format!("said: {reason}"), net),
            NodeFrame::Denied(reason) => {
                self.leave(now, &format!("said: {reason}"), net);
                self.answers
                    .extend(self.calls.close_all().map(|id| (id, Err(Refusal::Denied(reason.clone())))));
            }
            NodeFrame::Reply(_, Err(refusal @ Refusal::NoCluster)) => {
                self.leave(now, &format!("said: {refusal}"), net);
            }
            NodeFrame::Reply(id, answer) => {
                self.backoff.reset();
                self.on_reply(now, id, answer, net);
            }
            NodeFrame::Pong => self.backoff.reset(),
            NodeFrame::Reading => self.excused_at = now,
            NodeFrame::Pending(id) => self.calls.on_pending(now, id),
            NodeFrame::Referral(address) if self.may_roam() => self.directory.recommend(address),
            NodeFrame::Referral(_) => {}
            NodeFrame::Slow => self.escape(now, net),
            NodeFrame::Ack(_) | NodeFrame::Push(..) => {
                if let NodeFrame::Ack(ack) = &frame {
                    self.on_status(now, &ack.status);
                }
                self.backoff.reset();
                return Some(frame);
            }
        }
        None
    }

    /// Says that something sent through this entry node has got nowhere `since` then. Enough of that, and it moves.
    pub fn complain(&mut self, now: Instant, since: Instant, net: &mut dyn Network) {
        let is_cut_off = self.directory.is_entry_node_cut_off() && self.quick_moves < MAX_QUICK_MOVES;
        let patience = match self.useful_at {
            _ if now < self.overloaded_until && !is_cut_off => self.patience * PATIENCE_WITH_THE_OVERLOADED,
            Some(at) if now - at < self.patience / 2 => self.patience * PATIENCE_WITH_THE_USEFUL,
            _ if is_cut_off => PATIENCE_WITH_THE_CUT_OFF,
            _ => self.patience,
        };
        let has_had_its_time = self.has_spoken && now - since.max(self.excused_at) >= patience;
        if has_had_its_time && !self.is_leaving && self.directory.len() > 1 {
            marks::reached("client left an entry node that got nothing done");
            // By now it knows which nodes it cannot reach, and those may be the way out.
            self.is_leaving = true;
            self.quick_moves = if is_cut_off { self.quick_moves + 1 } else { 0 };
            self.ask_for_members(net);
        }
    }

    /// Connects, asks and pings as is due, and says when it next needs to. `waiting` tells it that the
    /// owner has something to send or to hear, besides calls.
    pub fn tend(&mut self, now: Instant, waiting: bool, net: &mut dyn Network) -> Instant {
        let waiting = waiting || !self.calls.is_empty();
        if let Some(since) = self.calls.owed_since() {
            self.complain(now, since, net);
        }
        if self.first_word_due() <= now {
            marks::reached("client left an entry node that was late with its first word");
            self.is_hasty = false;
            self.pass_over(net);
        }
        if self.link.is_none() && waiting && self.redial_at <= now {
            self.dial(now, net);
        }
        let first_word_due = self.first_word_due();
        let Some(link) = &mut self.link else { return if waiting { self.redial_at } else { Instant::NEVER } };
        match link.watch(now, waiting, net) {
            Ok(wake) => wake.min(first_word_due).min(self.calls.ask(now, link.conn(), &mut self.random, net)),
            Err(_) => {
                marks::reached("client left a silent entry node");
                self.note_failure(now, "does not answer");
                self.pass_over(net);
                self.tend(now, waiting, net)
            }
        }
    }

    fn first_word_due(&self) -> Instant {
        let is_owed = self.is_hasty && self.link.is_some() && !self.has_spoken && self.directory.len() > 1;
        if is_owed { self.dialled_at + FIRST_WORD_WITHIN } else { Instant::NEVER }
    }

    fn on_status(&mut self, now: Instant, status: &AckStatus) {
        let AckStatus::Committed { is_overloaded, .. } = status else { return };
        self.useful_at = Some(now);
        if *is_overloaded {
            self.overloaded_until = now + OVERLOAD_REMEMBERED;
        }
    }

    fn on_reply(&mut self, now: Instant, id: CallId, answer: Answer, net: &mut dyn Network) {
        if answer.is_ok() {
            self.calls.on_answer(now, id);
        }
        match answer {
            Ok(Response::Members(members)) if self.members_call == Some(id) => self.learn(members, net),
            Err(Refusal::Unavailable(reason)) => {
                self.trouble = Some(reason);
                self.calls.retry_soon(now, id, &mut self.random);
            }
            answer if self.calls.close(id) => self.answers.push_back((id, answer)),
            _ => {}
        }
    }

    fn learn(&mut self, members: Members, net: &mut dyn Network) {
        let drawn = members.contacts.iter().find(|contact| contact.is_in_reach).cloned();
        if !members.is_cut_off {
            self.quick_moves = 0;
        }
        self.directory.learn(members);
        if let Some(drawn) = drawn
            && std::mem::replace(&mut self.discovery, Discovery::Remember) == Discovery::Spread
            && !self.directory.is_seed(&drawn.address)
        {
            self.hang_up(net);
            self.directory.appoint(drawn);
        } else if self.is_leaving {
            self.hang_up(net);
        }
    }

    fn ask_for_members(&mut self, net: &mut dyn Network) {
        if let Some(conn) = self.conn().filter(|_| self.may_roam()) {
            let id = *self.members_call.insert(self.calls.fresh_id());
            net.send(conn, &ClientFrame::Call(id, Request::Members));
        }
    }

    fn dial(&mut self, now: Instant, net: &mut dyn Network) {
        if now - self.dialled_at >= SETTLED_AFTER {
            self.directory.begin_lap();
        }
        let address = &self.directory.next(&mut self.random);
        // Until every node has failed, it is likelier that some are down than that the network is slow.
        let laps = usize::from(self.backoff.failures()) / self.directory.len().min(MAX_LAP);
        let resumed = self.latecomers.resume(now, address, net);
        let (link, opened_at) = resumed.unwrap_or_else(|| (Link::dial_urgently(address, net), now));
        let mut link = link.after_failures(laps as u8);
        if self.backoff.failures() > 0 || self.is_leaving {
            link.doubt();
        }
        (self.dialled_at, self.opened_at) = (now, opened_at);
        self.move_in(link, net);
    }

    fn move_in(&mut self, link: Link, net: &mut dyn Network) {
        (self.link, self.has_spoken, self.is_leaving, self.useful_at) = (Some(link), false, false, None);
        self.ask_for_members(net);
        self.calls.start_over();
    }

    /// Gives up on a node that has failed.
    fn leave(&mut self, now: Instant, why: &str, net: &mut dyn Network) {
        self.note_failure(now, why);
        self.hang_up(net);
    }

    fn note_failure(&mut self, now: Instant, why: &str) {
        self.trouble = self.link.as_ref().map(|link| format!("{} {why}", link.address()));
        tracing::debug!(trouble = self.trouble(), "leaving a node");
        // The time that the attempt itself took counts towards the wait.
        self.redial_at = now.max(self.dialled_at + self.backoff.next(&mut self.random));
    }

    fn escape(&mut self, now: Instant, net: &mut dyn Network) {
        if now >= self.may_escape_at && self.directory.len() > 1 {
            marks::reached("client left a slow entry node");
            self.may_escape_at = now + BETWEEN_ESCAPES;
            self.hang_up(net);
            self.directory.begin_lap();
        }
    }

    /// Moves on from a node that is silent. If it has yet to speak at all, it still may.
    fn pass_over(&mut self, net: &mut dyn Network) {
        match self.link.take_if(|_| !self.has_spoken) {
            Some(link) => self.latecomers.keep(link, self.opened_at, net),
            None => self.hang_up(net),
        }
    }

    fn hang_up(&mut self, net: &mut dyn Network) {
        if let Some(link) = self.link.take() {
            net.close(link.conn());
        }
    }
}

impl Endpoint for Endpoints {
    fn on_frame(&mut self, now: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        match codec::decode(body) {
            Ok(frame) => drop(self.receive(now.instant, conn, frame, net)),
            Err(_) => self.on_closed(now, conn, net),
        }
    }

    /// Other connections than its own are ignored.
    fn on_closed(&mut self, now: Now, conn: ConnId, net: &mut dyn Network) {
        self.latecomers.take(conn);
        if self.conn() == Some(conn) {
            self.leave(
                now.instant,
                "cannot be reached: check that it is running, and that this is its --listen port",
                net,
            );
        }
    }

    fn turn(&mut self, now: Now, net: &mut dyn Network) -> Instant {
        self.tend(now.instant, false, net)
    }
}
