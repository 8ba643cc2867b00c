//! A leader's part in [gathering](crate::slots::Gathering) the keys that Kafka's producers have put in other slots.

use tidelog_protocol::Instant;

use super::Replica;
use crate::slots::Gathering;
use crate::{Effect, Signal};

impl Replica {
    pub(super) fn on_signal_of_strays(&mut self, signal: Signal) {
        let Some(lead) = &mut self.lead else { return };
        match (signal, &mut lead.gathering) {
            (Signal::WantStrays(asker, range, loss), _) => _ = lead.askers.insert(asker, (range, loss)),
            (Signal::Strays(from, strays), Some(gathering)) => gathering.on_strays(from, strays),
            _ => {}
        }
    }

    /// Leaves what it has to commit with the appender.
    pub(super) fn mind_strays(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let takes_writes = self.takes_writes();
        let Self { spec, state, lead: Some(lead), .. } = self else { return };
        let (Some(slots), claims) = (spec.hash.slots(), &mut lead.appender.stamper.claims) else { return };
        let loss = lead.askers.values().map(|(_, loss)| *loss).max();
        if loss.is_some_and(|loss| state.may_list_strays(spec, loss)) {
            for (asker, (range, _)) in std::mem::take(&mut lead.askers) {
                effects.push(Effect::Signal(
                    asker,
                    None,
                    Signal::Strays(spec.range, state.slots.strays(range)),
                ));
            }
        } else if let Some(loss) = loss.filter(|_| takes_writes) {
            claims.fence(&state.slots, loss);
        }
        if std::mem::take(&mut claims.wants_strays) {
            lead.gathering.get_or_insert_with(|| Gathering::new(now)).on_wanted(now);
        }
        if let Some(unheard) = lead.gathering.as_mut().and_then(|it| it.ask(now)) {
            let question = Signal::WantStrays(spec.id, spec.range, state.slots.last_loss());
            effects.push(Effect::SignalAll(spec.stream, unheard, question));
        }
        if let Some(gathering) = lead.gathering.take_if(|it| it.is_done() && takes_writes) {
            claims.on_gathered(gathering.into_strays(), (slots, &state.slots));
        }
    }
}
