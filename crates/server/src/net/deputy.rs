//! The thread of the node's [`Deputy`], which speaks on unread connections while the loop is away from its sockets.
//!
//! It mostly sleeps, so a crowded machine's scheduler runs it promptly. The loop pays two atomic stores a turn for it.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread::Thread;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec};
use tidelog_node::{Audience, Deputy};
use tidelog_protocol::net::ConnId;
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::{FastMap, Instant};

use super::drill;
use super::transport::Transport;
use crate::clock::Clock;

/// A look costs about a microsecond for each socket, just when the node has no time. So a crowd of clients is looked at less often.
const REST_A_CLIENT: Duration = Duration::from_micros(100);
/// A client still hears a word well within the third of a second that it waits.
const LONGEST_REST: Duration = Duration::from_millis(125);

/// The connections on which it may speak.
type Roster = FastMap<ConnId, (Arc<Transport>, Audience)>;

struct Shared {
    roster: Mutex<Roster>,
    /// When the loop's turn began, or else when it means to begin the next.
    turn_at: AtomicU64,
    /// When the thread will next look at that.
    looks_at: AtomicU64,
}

/// The loop's side of it. The thread ends soon after this is dropped.
pub(super) struct DeputyThread {
    shared: Arc<Shared>,
    thread: Option<Thread>,
}

impl Default for DeputyThread {
    fn default() -> Self {
        let (turn_at, looks_at) = (AtomicU64::new(Instant::NEVER.0), AtomicU64::new(0));
        Self { shared: Arc::new(Shared { roster: Mutex::default(), turn_at, looks_at }), thread: None }
    }
}

impl DeputyThread {
    pub fn start(&mut self, clock: Clock) -> io::Result<()> {
        let shared = Arc::downgrade(&self.shared);
        let spawned =
            std::thread::Builder::new().name("deputy".into()).spawn(move || run(&shared, &clock))?;
        self.thread = Some(spawned.thread().clone());
        Ok(())
    }

    pub fn enrol(&self, conn: ConnId, transport: &Transport, audience: Audience) {
        self.shared.roster().insert(conn, (Arc::new(transport.clone()), audience));
    }

    /// The socket stays open until this is called.
    pub fn forget(&self, conn: ConnId) {
        self.shared.roster().remove(&conn);
    }

    /// A turn has begun `at`, or the next will by then.
    pub fn expect_turn(&self, at: Instant) {
        self.shared.turn_at.store(at.0, SeqCst);
        if at + Deputy::SPEAKS.start + Deputy::EVERY < Instant(self.shared.looks_at.load(SeqCst)) {
            self.shared.looks_at.store(0, SeqCst);
            self.thread.iter().for_each(Thread::unpark);
        }
    }
}

fn run(shared: &Weak<Shared>, clock: &Clock) {
    let (mut deputy, mut last_seen) = (Deputy::default(), Instant::NEVER);
    let mut clients_at = Instant(0);
    while let Some(shared) = shared.upgrade() {
        let (turn_at, now) = (Instant(shared.turn_at.load(SeqCst)), clock.instant());
        if Deputy::SPEAKS.contains(&(now - turn_at)) && !drill::is_deaf() {
            let with_clients = now >= clients_at;
            let sockets = shared.speak(&mut deputy, now, turn_at, with_clients);
            if with_clients {
                clients_at = now + LONGEST_REST.min(REST_A_CLIENT * sockets as u32);
            }
        }
        // A loop that keeps taking turns would otherwise have to wake this thread for each.
        let is_idle = std::mem::replace(&mut last_seen, turn_at) == turn_at;
        let latest = now + if is_idle { RECENT } else { Deputy::SPEAKS.start };
        let looks_at = Some(turn_at + Deputy::SPEAKS.start)
            .filter(|at| now < *at)
            .unwrap_or(now + Deputy::EVERY)
            .min(latest);
        shared.looks_at.store(looks_at.0, SeqCst);
        if shared.turn_at.load(SeqCst) >= turn_at.0 {
            drop(shared);
            std::thread::park_timeout(looks_at - clock.instant());
        }
    }
}

impl Shared {
    fn roster(&self) -> MutexGuard<'_, Roster> {
        self.roster.lock().expect("nothing panics under this lock")
    }

    /// Says how many sockets it has looked at. Peers' always are.
    fn speak(&self, deputy: &mut Deputy, now: Instant, turn_at: Instant, with_clients: bool) -> usize {
        let roster: Roster = self
            .roster()
            .iter()
            .filter(|(_, (_, audience))| with_clients || *audience == Audience::Peer)
            .map(|(conn, it)| (*conn, it.clone()))
            .collect();
        let ready = PollFlags::IN | PollFlags::OUT;
        let mut polls =
            Vec::from_iter(roster.values().map(|(transport, _)| PollFd::new(transport.stream(), ready)));
        _ = rustix::event::poll(&mut polls, Some(&Timespec::default()));
        let unread = roster.iter().zip(&polls).filter(|(_, poll)| poll.revents() == ready);
        let unread = Vec::from_iter(unread.map(|((conn, (_, audience)), _)| (*conn, *audience)));
        for (conn, word) in deputy.words(now, now - turn_at, &unread) {
            roster[&conn].0.interject(&word);
        }
        roster.len()
    }
}
