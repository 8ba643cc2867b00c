//! A shard's part in the metadata leader's cuts, which `tidelog_tiering` describes.

use tidelog_consensus::Round;
use tidelog_control::Map;
use tidelog_protocol::Instant;
use tidelog_tiering::{CutAnswer, CutId, CutRequest, Hold};

use super::{CoordinatorShards, Shard};
use crate::context::Context;
use crate::message::ControllerRequest;

/// One office's.
#[derive(Default)]
pub(super) struct Cuts {
    pub hold: Hold,
    /// The answer that waits for a majority to confirm that this node leads.
    unconfirmed: Option<(Round, CutId, CutAnswer)>,
}

impl CoordinatorShards {
    /// Follow this with a turn.
    pub fn on_cut_request(
        &mut self,
        now: Instant,
        (shard, cut, request): (u32, CutId, CutRequest),
        map: &Map,
    ) {
        if let Some(shard) = self.shards.get_mut(shard as usize) {
            shard.on_cut_request(now, cut, request, map);
        }
    }
}

impl Shard {
    fn on_cut_request(&mut self, now: Instant, cut: CutId, request: CutRequest, map: &Map) {
        let Some(index) =
            self.ready_state(map).filter(|_| self.membership.still_leads()).map(|it| it.index())
        else {
            return;
        };
        let is_idle = self.is_idle();
        let Some((coordinator, replica)) = self.membership.office_mut() else { return };
        let answer = match request {
            CutRequest::Hold(length) => return self.cuts.hold.begin(now, cut, length),
            // The others would be held while it waited for its entry.
            CutRequest::RollCall if coordinator.is_held_up(now) => return,
            // A new round for each repeat might never be the confirmed one.
            CutRequest::RollCall if self.cuts.unconfirmed.as_ref().is_some_and(|(_, its, _)| *its == cut) => {
                return;
            }
            CutRequest::RollCall => CutAnswer::Present,
            CutRequest::Release => {
                self.cuts.hold.release(cut);
                CutAnswer::Released(is_idle.then_some(index))
            }
        };
        self.cuts.unconfirmed = Some((replica.group.confirm_leadership(), cut, answer));
    }

    fn is_idle(&self) -> bool {
        self.membership.office().is_some_and(|(_, replica)| replica.is_idle())
    }

    /// Call this once it has been advanced.
    pub(super) fn answer_cuts(&mut self, number: u32, map: &Map, cx: &mut Context) {
        if self.is_idle()
            && let Some(cut) = self.cuts.hold.on_idle(cx.now.instant)
            && let Some((index, commits)) = self.ready_state(map).map(|it| it.commits_for_a_cut(number))
        {
            cx.ask_controller(ControllerRequest::Cut(number, cut, CutAnswer::Held(index, commits)));
        }
        let is_confirmed = |round| self.membership.group().is_some_and(|it| it.is_confirmed(round));
        if let Some((_, cut, answer)) = self.cuts.unconfirmed.take_if(|(round, ..)| is_confirmed(*round)) {
            cx.ask_controller(ControllerRequest::Cut(number, cut, answer));
        }
    }
}
