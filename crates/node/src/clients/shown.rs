//! Which settings each client was last shown.
//!
//! A client of release 0.2 changes one setting by reading them all and writing them all back. It does not say what it read,
//! so its entry node does, and the map refuses the change if another has come between.

use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{AdminResponse, NodeFrame, Nonce, Response};
use tidelog_protocol::{Digest, FastMap};

#[derive(Default)]
pub(crate) struct Shown(FastMap<ConnId, Showing>);

struct Showing {
    name: Digest,
    settings: Digest,
    /// The change that was made from them. It may be asked for again, but the next was not made from these.
    used_by: Option<Nonce>,
}

impl Shown {
    pub fn on_answer(&mut self, conn: ConnId, frame: &NodeFrame) {
        let stream = match frame {
            NodeFrame::Reply(_, Ok(Response::Resolve(stream, _))) => stream,
            NodeFrame::Reply(_, Ok(Response::Admin(AdminResponse::Description(it)))) => &it.stream,
            _ => return,
        };
        self.0.insert(
            conn,
            Showing { name: digest(&stream.name), settings: stream.settings_digest(), used_by: None },
        );
    }

    /// The settings that this change was made from, if they are known.
    pub fn source_of(&mut self, conn: ConnId, name: &str, change: Nonce) -> Option<Digest> {
        let shown = self.0.get_mut(&conn).filter(|shown| shown.name == digest(name))?;
        (*shown.used_by.get_or_insert(change) == change).then_some(shown.settings)
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.0.remove(&conn);
    }
}

fn digest(name: &str) -> Digest {
    Digest::default().then(name.as_bytes())
}
