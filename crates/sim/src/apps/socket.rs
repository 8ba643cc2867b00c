//! A program's connection, and what can befall a request on it.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use tidelog_client::ambient;
use tidelog_protocol::{Address, Random, marks};
use tokio::time::{Instant, sleep, timeout_at};

use super::App;
use crate::dice::{Dice, ms, secs};
use crate::tasks::{Stream, lock};

/// The longest that a request outlasts its client's patience.
const LONGEST_HOLD: Duration = secs(4);

/// A reason why a client gives a request up, and hangs up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Mishap {
    /// Its connection breaks while the request is served.
    Break,
    /// The network holds the request up, and delivers it later. The hang-up may follow it at once, or be lost.
    Cut,
    /// A proxy takes the request, passes it on later, and keeps its own connection open and listening for a while.
    Proxy,
}

impl Mishap {
    pub const ANY: &[Self] = &[Self::Break, Self::Cut, Self::Proxy];
    pub const WITHOUT_A_PROXY: &[Self] = &[Self::Break, Self::Cut];
}

pub(super) struct Socket {
    stream: Arc<Stream>,
    /// After a mishap, no answer is taken later than this.
    gives_up_at: Option<Instant>,
    /// What a proxy is holding.
    held: Option<Arc<Mutex<Vec<Vec<u8>>>>>,
    random: Random,
}

impl Socket {
    pub fn dial(app: &App, address: &Address) -> Self {
        let stream = Arc::new(app.dialler.dial(address));
        Self { stream, gives_up_at: None, held: None, random: ambient::generator() }
    }

    /// Sends a request, which may meet one of these mishaps.
    pub fn send(&mut self, app: &App, request: Vec<u8>, mishaps: &[Mishap]) {
        if self.gives_up_at.is_none()
            && !app.is_calm()
            && self.random.chance(app.habits.mishaps)
            && let Some(mishap) = self.random.any_of(mishaps)
        {
            self.suffer(*mishap);
        }
        match &self.held {
            Some(held) => lock(held).push(request),
            None => self.stream.send(&request),
        }
    }

    /// The next message, unless the connection ends or it is given up.
    pub async fn receive(&self, deadline: Instant) -> Option<Bytes> {
        let deadline = self.gives_up_at.map_or(deadline, |it| it.min(deadline));
        timeout_at(deadline, self.stream.receive()).await.ok()?
    }

    fn suffer(&mut self, mishap: Mishap) {
        let patience = match mishap {
            Mishap::Break => self.random.span(ms(1), ms(100)),
            Mishap::Cut | Mishap::Proxy => self.random.span(ms(10), ms(500)),
        };
        // Some of the gateway's rules change after 3 s.
        let shortest = if self.random.chance(0.25) { LONGEST_HOLD * 3 / 4 } else { ms(10) };
        let hold = patience + self.random.span(shortest, LONGEST_HOLD);
        tracing::debug!("{mishap:?}: gives up after {patience:?}, and any hold lasts {hold:?}");
        self.gives_up_at = Some(Instant::now() + patience);
        match mishap {
            Mishap::Break => marks::reached("sim: a client hung up on a request"),
            Mishap::Cut => {
                marks::reached("sim: the network held a request until it was given up");
                self.stream.stall(hold);
                if self.random.random() {
                    self.stream.lose_hang_up();
                }
            }
            Mishap::Proxy => {
                marks::reached("sim: a proxy held a request until it was given up");
                let (stream, held) = (self.stream.clone(), self.held.insert(Arc::default()).clone());
                let linger = self.random.span(ms(1), secs(2));
                tokio::spawn(async move {
                    sleep(hold).await;
                    tracing::debug!("a proxy passes on what it has held for {hold:?}");
                    lock(&held).iter().for_each(|request| stream.send(request));
                    sleep(linger).await;
                });
            }
        }
    }
}
