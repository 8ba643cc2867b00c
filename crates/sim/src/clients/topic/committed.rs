//! Reads the transactions' topic from its start, as one of Kafka's `read_committed` consumers or as a native reader.

use std::collections::BTreeSet;
use std::task::Poll;

use tidelog_client::machine::{Endpoints, Fetch, Reader, ReaderOptions, SlotReader, Start};
use tidelog_client::{Error, FetchError};
use tidelog_protocol::net::{Endpoint, Network};
use tidelog_protocol::{Instant, SavedRecord, Slots, Stream};

use super::TopicClient;
use crate::check::Checker;
use crate::check::transactions::Place;
use crate::clients::{Client, Moment};
use crate::dice::ms;
use crate::{Checked, broken, require};

pub(crate) struct CommittedReader {
    machine: Machine,
    topic: Stream,
    buffer_bytes: usize,
    seen: Seen,
    /// When a fetch next asks where the slots end.
    ask_at: Instant,
    /// It has been told that the topic may be torn, and reads on only once it is reconnected.
    is_refused: bool,
    /// It has rightly been told that it would skip records.
    starts_over: bool,
}

enum Machine {
    Kafka(Box<SlotReader>, Vec<Fetch>),
    Native(Box<Reader>, Start),
}

struct Seen(Slots, BTreeSet<Place>);

impl CommittedReader {
    pub fn start(endpoints: Endpoints, topic: Stream, is_native: bool, buffer_bytes: usize) -> Self {
        let slots = topic.hash.slots().expect("it is a topic");
        let fetches = (0..slots.count()).map(|slot| Fetch { slot, offset: 0, max_bytes: buffer_bytes / 4 });
        let machine = match is_native {
            true => Machine::native(endpoints, &topic, buffer_bytes, Start::Earliest),
            false => Machine::kafka(endpoints, &topic, buffer_bytes, fetches.collect()),
        };
        Self {
            machine,
            topic,
            buffer_bytes,
            seen: Seen(slots, BTreeSet::new()),
            ask_at: Instant(0),
            is_refused: false,
            starts_over: false,
        }
    }

    fn on_refused(&mut self, checker: &mut Checker) -> Checked {
        require!(Saved, checker.transactions.was_torn, "a reader is refused a topic that has lost nothing");
        (self.is_refused, checker.transactions.refusals) = (true, checker.transactions.refusals + 1);
        Ok(())
    }

    fn read(&mut self, now: Instant, checker: &mut Checker) -> Checked {
        match &mut self.machine {
            Machine::Kafka(reader, fetches) => {
                if self.ask_at <= now {
                    reader.ask_ends(fetches);
                    self.ask_at = now + ms(500);
                }
                while reader.is_ready(now, fetches) {
                    for (found, fetch) in
                        reader.fetch(now, fetches, usize::MAX).into_iter().zip(&mut *fetches)
                    {
                        if found == Err(FetchError::Failed(Error::TornTransactions)) {
                            return self.on_refused(checker);
                        }
                        if matches!(found, Err(FetchError::OtherHistory(_)))
                            && checker.lineage.is_past_an_undone_jump(
                                self.topic.id,
                                self.seen.0.range(fetch.slot).first(),
                                fetch.offset,
                            )
                        {
                            (self.is_refused, self.starts_over) = (true, true);
                            return Ok(());
                        }
                        let Ok(fetched) = found else { broken!(Sanity, "{fetch:?} has failed: {found:?}") };
                        fetched.iter().try_for_each(|saved| self.seen.add(&saved, checker))?;
                        fetch.offset = fetched.next_offset().unwrap_or(fetch.offset);
                    }
                }
            }
            Machine::Native(reader, _) => {
                self.ask_at = Instant::NEVER;
                while let Poll::Ready(polled) = reader.poll() {
                    if matches!(polled, Err(Error::TornTransactions)) {
                        return self.on_refused(checker);
                    }
                    if let Err(Error::GapHasRecords { range, from }) = polled
                        && checker.lineage.has_refilled(self.topic.id, range, from)
                    {
                        (self.is_refused, self.starts_over) = (true, true);
                        return Ok(());
                    }
                    let Ok(Some(records)) = polled else {
                        broken!(Sanity, "a reader has failed: {polled:?}")
                    };
                    records.iter().try_for_each(|saved| self.seen.add(&saved, checker))?;
                }
            }
        }
        Ok(())
    }
}

impl Machine {
    fn kafka(endpoints: Endpoints, topic: &Stream, buffer_bytes: usize, fetches: Vec<Fetch>) -> Self {
        Self::Kafka(SlotReader::new(endpoints, topic, buffer_bytes).expect("it is a topic").into(), fetches)
    }

    fn native(endpoints: Endpoints, topic: &Stream, buffer_bytes: usize, start: Start) -> Self {
        let options = ReaderOptions { start: start.clone(), buffer_bytes, ..ReaderOptions::default() };
        Self::Native(Reader::new(endpoints, &topic.name, options).into(), start)
    }
}

impl Seen {
    fn add(&mut self, SavedRecord { record, .. }: &SavedRecord<'_>, checker: &mut Checker) -> Checked {
        let place = (self.0.of_hash(record.hash), record.slot_offset.unwrap_or(0));
        let Some([number, _]) = tidelog_check::numbers_of(record.value) else {
            broken!(Saved, "a marker or a damaged record was read at {place:?}")
        };
        require!(
            Order,
            self.1.range(place..(place.0 + 1, 0)).next().is_none(),
            "{place:?} was read out of order"
        );
        self.1.insert(place);
        checker.transactions.on_seen(number as usize, Some(place))
    }
}

impl Client for CommittedReader {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        match &mut self.machine {
            Machine::Kafka(reader, _) => &mut **reader,
            Machine::Native(reader, _) => &mut **reader,
        }
    }

    fn turn(&mut self, moment: Moment, net: &mut dyn Network, checker: &mut Checker) -> Checked<Instant> {
        if self.is_refused {
            return Ok(Instant::NEVER);
        }
        let (now, due) = (moment.local.instant, self.endpoint().turn(moment.local, net));
        self.read(now, checker)?;
        let wants_turn = match &self.machine {
            Machine::Kafka(reader, _) => reader.wants_turn(),
            Machine::Native(reader, _) => reader.wants_turn(),
        };
        Ok(if wants_turn { now } else { due.min(self.ask_at) })
    }
}

impl TopicClient for CommittedReader {
    fn reconnect(&mut self, endpoints: Endpoints) {
        if self.starts_over {
            let is_native = matches!(self.machine, Machine::Native(..));
            *self = Self::start(endpoints, self.topic.clone(), is_native, self.buffer_bytes);
            return;
        }
        self.is_refused = false;
        self.machine = match &self.machine {
            Machine::Kafka(_, fetches) => {
                Machine::kafka(endpoints, &self.topic, self.buffer_bytes, fetches.clone())
            }
            Machine::Native(reader, start) => {
                let start = reader.checkpoint().map_or(start.clone(), Start::Checkpoint);
                Machine::native(endpoints, &self.topic, self.buffer_bytes, start)
            }
        };
    }

    fn finish(&mut self) {}

    fn is_refused(&self) -> bool {
        self.is_refused
    }

    fn records_read(&self) -> u64 {
        self.seen.1.len() as u64
    }

    fn places_read(&self) -> Option<&BTreeSet<Place>> {
        Some(&self.seen.1)
    }

    fn has_tiny_buffer(&self) -> bool {
        self.buffer_bytes < 32 << 10
    }

    fn lag(&self, checker: &Checker) -> Option<String> {
        let missing = checker.transactions.missing_from(&self.seen.1)?;
        Some(match &self.machine {
            Machine::Kafka(_, fetches) => format!("{missing}, and is at {fetches:?}"),
            Machine::Native(reader, _) => format!("{missing}, and waits for {:?}", reader.waiting_for()),
        })
    }
}
