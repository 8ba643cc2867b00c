//! How a walk takes in the frames that nodes send it.

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{NodeFrame, Parcel, Push};
use tidelog_protocol::{Instant, prefetch, prefetch_room};

use super::Walk;
use crate::machine::Endpoints;
use crate::machine::slots::Verdicts;

impl Walk {
    /// As [`Endpoints::receive`], except that it takes a parcel itself, from where that lies in `body`.
    pub fn receive(
        &mut self,
        now: Instant,
        conn: ConnId,
        body: &[u8],
        endpoints: &mut Endpoints,
        net: &mut dyn Network,
    ) -> Option<NodeFrame> {
        if let Some((id, parcel, bytes)) = Parcel::in_frame(body).filter(|_| !self.is_early(conn, endpoints))
            && !Verdicts::is_scouts(id)
        {
            self.prefetch();
            let frame =
                endpoints.receive_decoded(now, conn, NodeFrame::Push(id, Push::Parcel(parcel)), net)?;
            self.take_frame(now, conn, (frame, Some(bytes)), endpoints, net);
            return None;
        }
        match self.spares.decode(now, body) {
            Some(page) => endpoints.receive_decoded(now, conn, page, net),
            None => endpoints.receive(now, conn, body, net),
        }
    }

    /// Takes in a frame that `endpoints` had no use for.
    pub fn on_frame(
        &mut self,
        now: Instant,
        conn: ConnId,
        frame: NodeFrame,
        endpoints: &mut Endpoints,
        net: &mut dyn Network,
    ) {
        let frame = match &mut self.held {
            Some(held) => held.verdicts.on_frame(now, conn, frame, endpoints, net),
            None => Some(frame),
        };
        let Some(frame) = frame else { return };
        if self.is_early(conn, endpoints) {
            return self.early.push((conn, frame));
        }
        self.take_frame(now, conn, (frame, None), endpoints, net);
    }

    /// Asks at once for what a page will need. Among many readers, none of it is in the cache.
    fn prefetch(&self) {
        self.next().prefetch_runs();
        self.trail().anchors().prefetch_runs();
        prefetch_room(self.queue.as_slices().0.as_ptr(), 1);
        self.feeds.values().take(2).for_each(prefetch);
    }

    fn is_early(&self, conn: ConnId, endpoints: &Endpoints) -> bool {
        !endpoints.is_at_home(conn) || self.early.iter().any(|(waiting, _)| *waiting == conn)
    }

    /// A parcel's bytes may come beside its frame.
    fn take_frame(
        &mut self,
        now: Instant,
        conn: ConnId,
        (frame, bytes): (NodeFrame, Option<&[u8]>),
        endpoints: &mut Endpoints,
        net: &mut dyn Network,
    ) {
        if let NodeFrame::Push(id, Push::Page(_) | Push::Parcel(_)) = &frame {
            endpoints.on_page(now, conn, self.subscriptions.leg_of(*id).is_some());
        }
        let is_sound = match frame {
            NodeFrame::Push(id, push) => self.on_push(now, id, (push, bytes), endpoints).is_ok(),
            _ => false,
        };
        if !is_sound {
            endpoints.fail(now, conn, "sends what a reader cannot use", net);
        }
    }
}
