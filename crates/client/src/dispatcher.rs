//! Running a state machine whose answers each go to a future of their own.

use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::{Instant, Now};

/// A state machine that has a queue of answers, each with the means to reach whoever waits for it.
pub(crate) trait Dispatch: Endpoint {
    /// Empties that queue.
    fn dispatch(&mut self);
}

/// Has the machine hand out its answers after each turn.
pub(crate) struct Dispatcher<M>(pub M);

impl<M: Dispatch> Endpoint for Dispatcher<M> {
    fn on_bytes(&mut self, now: Now, conn: ConnId) {
        self.0.on_bytes(now, conn);
    }

    fn on_frame(&mut self, now: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        self.0.on_frame(now, conn, body, net);
    }

    fn on_closed(&mut self, now: Now, conn: ConnId, net: &mut dyn Network) {
        self.0.on_closed(now, conn, net);
    }

    fn turn(&mut self, now: Now, net: &mut dyn Network) -> Instant {
        let due = self.0.turn(now, net);
        self.0.dispatch();
        due
    }
}
