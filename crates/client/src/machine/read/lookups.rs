//! Questions about lineage that are waiting for their answers.
//!
//! One that is refused for a bad page of the map is asked again of the history before that page. The refusal is kept until the
//! reader can get no further. The page may be back by then, so it asks once more.

use tidelog_protocol::timing::RETRY;
use tidelog_protocol::wire::{CallId, LineagePage, Refusal, Request, Response};
use tidelog_protocol::{HashRange, Instant, PartitionId, RangeMap, marks};

use super::position::Position;
use super::strays::{Inquiry, Stray};
use crate::Error;
use crate::machine::{Answer, Endpoints};

const MAX_OPEN: usize = 4;
/// With this many partitions known, the reader does without looking further ahead.
const MAX_KNOWN: usize = 16_384;

#[derive(Debug, Default)]
pub(super) struct Lookups {
    open: Vec<Lookup>,
    look_ahead_from: Instant,
    bad_page: Option<Refusal>,
    /// The hashes that have nothing to read before that page.
    stuck: RangeMap<bool>,
    has_rechecked_it: bool,
    /// Its owner is still at a checkpoint that does not say where it was taken.
    pub minds_strays: bool,
}

#[derive(Debug)]
struct Lookup {
    call: CallId,
    range: HashRange,
    /// An answer from the very first id places the range. Any other only looks ahead.
    after: Option<PartitionId>,
    is_of_earlier_history: bool,
    /// Its answer has come, and is held while the call asks about this.
    held: Option<(LineagePage, Inquiry)>,
}

impl Lookups {
    /// Asks where the hashes of `range` are. It gives false if that has to wait.
    pub fn place(&mut self, range: HashRange, position: &Position, endpoints: &mut Endpoints) -> bool {
        if self.open.iter().any(|it| it.after.is_none() && it.range.covers(range)) {
            return true;
        }
        let has_room = self.open.len() < MAX_OPEN;
        if has_room {
            self.ask((range, None), false, position, endpoints);
        }
        has_room
    }

    /// Asks for the lineage from `first` on, or says when to try again.
    pub fn look_ahead(
        &mut self,
        now: Instant,
        first: PartitionId,
        position: &Position,
        endpoints: &mut Endpoints,
    ) -> Instant {
        let is_asked = self.open.iter().any(|it| it.after.is_some());
        let Some(range) = position.hull().filter(|_| !is_asked && position.known_count() < MAX_KNOWN) else {
            return Instant::NEVER;
        };
        if self.look_ahead_from > now {
            return self.look_ahead_from;
        }
        // A node whose map is behind cannot list what is missing, and is not to be asked in a tight loop.
        self.look_ahead_from = now + RETRY;
        let after = PartitionId(first.0.saturating_sub(1));
        self.ask((range, Some(after)), false, position, endpoints);
        Instant::NEVER
    }

    /// An answer that has come, and the range that it places.
    pub fn take_answer(
        &mut self,
        position: &Position,
        endpoints: &mut Endpoints,
    ) -> Result<Option<(Answer, Option<HashRange>)>, Error> {
        loop {
            let mut calls = self.open.iter().enumerate();
            let answered = calls.find_map(|(index, it)| Some((index, endpoints.take_answer(it.call)?)));
            let Some((index, mut answer)) = answered else { return Ok(None) };
            let Lookup { range, after, is_of_earlier_history, held, .. } = self.open.remove(index);
            if let Some((page, inquiry)) = held {
                if let Some(inquiry) = inquiry.judge(answer, position)? {
                    let (call, held) = (endpoints.call(inquiry.question(position)), Some((page, inquiry)));
                    self.open.push(Lookup { call, range, after, is_of_earlier_history, held });
                    continue;
                }
                answer = Ok(Response::Lineage(page));
            } else if let Ok(Response::Lineage(page)) = &answer
                && after.is_none()
                && let Some(inquiry) = Inquiry::of_gaps(page, range, position).or_else(|| {
                    let is_minded = self.minds_strays && endpoints.is_restored();
                    is_minded.then(|| Stray::find(page, range, position.next()))?.map(Inquiry::Stray)
                })
            {
                let call = endpoints.call(inquiry.question(position));
                let held = Some((page.clone(), inquiry));
                self.open.push(Lookup { call, range, after, is_of_earlier_history, held });
                continue;
            }
            match &answer {
                Err(refusal) if refusal.is_of_a_bad_page() && !is_of_earlier_history => {
                    marks::reached("reader put off the error of a bad page");
                    self.bad_page = Some(refusal.clone());
                    self.ask((range, after), true, position, endpoints);
                    continue;
                }
                Ok(Response::Lineage(page)) if after.is_none() => {
                    self.stuck.set(range, is_of_earlier_history && page.partitions.is_empty())
                }
                _ => {}
            }
            return Ok(Some((answer, after.is_none().then_some(range))));
        }
    }

    /// The refusal that is being put off, if one is.
    pub fn bad_page(&self) -> Option<&Refusal> {
        self.bad_page.as_ref()
    }

    /// Forgets that refusal, so that it is asked for afresh. It gives false if that has been done before.
    pub fn recheck_bad_page(&mut self) -> bool {
        let is_first = !std::mem::replace(&mut self.has_rechecked_it, true);
        if is_first {
            (self.bad_page, self.stuck) = Default::default();
        }
        is_first
    }

    /// Whether it is of no use to ask where these hashes are.
    pub fn is_stuck(&self, range: HashRange) -> bool {
        self.bad_page.is_some() && self.stuck.lowest(range)
    }

    /// An answer holds only for the offsets that it was asked with, or higher ones.
    pub fn cancel_all(&mut self, endpoints: &mut Endpoints) {
        self.open.drain(..).for_each(|it| endpoints.cancel(it.call));
        (self.bad_page, self.stuck, self.has_rechecked_it) = Default::default();
    }

    fn ask(
        &mut self,
        (range, after): (HashRange, Option<PartitionId>),
        is_of_earlier_history: bool,
        position: &Position,
        endpoints: &mut Endpoints,
    ) {
        let (from, above) = (position.checkpoint(range), after.unwrap_or(PartitionId(0)));
        let call = endpoints.call(match is_of_earlier_history {
            true => Request::EarlierLineage(from, above),
            false => Request::Lineage { from, after: above },
        });
        self.open.push(Lookup { call, range, after, is_of_earlier_history, held: None });
    }
}
