//! Keeping a flood out of the trail, without losing count of it.
//!
//! In each window an event is listed once, and its repeats are counted. Each source may have so many different ones, and the
//! rest are counted together. So no caller can crowd out another's, and strangers cannot crowd out any credential's.

use std::collections::BTreeMap;
use std::net::IpAddr;

use tidelog_protocol::CredentialId;

use crate::{Event, Outcome};

const OF_A_CREDENTIAL: usize = 200;
const OF_ALL_CREDENTIALS: usize = 10_000;
const OF_AN_ADDRESS: usize = 20;
const OF_ALL_STRANGERS: usize = 400;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    /// What it was allowed has a limit of its own, so that refusals hide none of that.
    Credential(Option<CredentialId>, Outcome),
    Stranger(Option<IpAddr>),
}

#[derive(Debug, Default)]
pub(crate) struct Tally {
    /// Each event that has been listed, and how often it has come since.
    repeats: BTreeMap<Event, u64>,
    /// How many of each source's have been listed, and how many more have not.
    sources: BTreeMap<Source, (usize, u64)>,
    of_strangers: usize,
    /// The events of the sources for which there was no room, by whether those are strangers.
    others: [u64; 2],
}

impl Tally {
    /// Whether `event` is to be listed now. Otherwise it is counted.
    pub fn admits(&mut self, event: &Event) -> bool {
        if let Some(repeats) = self.repeats.get_mut(event) {
            *repeats += 1;
            return false;
        }
        let is_stranger = event.outcome == Outcome::LoginFailed;
        let (source, limit, is_full) = if is_stranger {
            let address = event.origin.map(|it| it.address);
            (Source::Stranger(address), OF_AN_ADDRESS, self.of_strangers >= OF_ALL_STRANGERS)
        } else {
            let is_full = self.repeats.len() - self.of_strangers >= OF_ALL_CREDENTIALS;
            (Source::Credential(event.credential, event.outcome), OF_A_CREDENTIAL, is_full)
        };
        if is_full && !self.sources.contains_key(&source) {
            self.others[usize::from(is_stranger)] += 1;
            return false;
        }
        let (listed, unlisted) = self.sources.entry(source).or_default();
        if is_full || *listed >= limit {
            *unlisted += 1;
            return false;
        }
        (*listed, self.of_strangers) = (*listed + 1, self.of_strangers + usize::from(is_stranger));
        self.repeats.insert(event.clone(), 0);
        true
    }

    /// Ends the window, and gives what it has counted.
    pub fn close(&mut self) -> Vec<(Event, u64)> {
        let Self { repeats, sources, others: [of_credentials, of_strangers], .. } = std::mem::take(self);
        let others = [
            (Source::Credential(None, Outcome::Unknown), of_credentials),
            (Source::Stranger(None), of_strangers),
        ];
        let unlisted = sources.into_iter().map(|(source, (_, unlisted))| (source, unlisted)).chain(others);
        let summaries = unlisted.map(|(source, count)| {
            let (credential, outcome, action) = match source {
                Source::Credential(id, outcome) => (id, outcome, "other requests".into()),
                Source::Stranger(Some(address)) => {
                    (None, Outcome::LoginFailed, format!("other logins from {address}"))
                }
                Source::Stranger(None) => (None, Outcome::LoginFailed, "logins from other addresses".into()),
            };
            (
                Event { credential, origin: None, action, outcome, reason: Some("too many to list".into()) },
                count,
            )
        });
        repeats.into_iter().chain(summaries).filter(|(_, count)| *count > 0).collect()
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::wire::{Origin, Port};

    use super::*;

    fn event(credential: u128, address: u32, action: u32, outcome: Outcome) -> Event {
        let origin = Some(Origin { port: Port::Kafka, address: address.to_be_bytes().into() });
        Event {
            credential: Some(CredentialId(credential)),
            origin,
            action: action.to_string(),
            outcome,
            reason: None,
        }
    }

    #[test]
    fn a_flood_is_counted_in_few_entries_and_crowds_out_nobody_else() {
        let mut tally = Tally::default();
        let flood = (0..100_000).flat_map(|n| {
            [event(n.into(), n, 0, Outcome::LoginFailed), event(1, 1, n % 50_000, Outcome::Refused)]
        });
        let listed = flood.filter(|it| tally.admits(it)).count();
        assert!(
            tally.admits(&event(2, 1, 0, Outcome::Refused)) && tally.admits(&event(1, 1, 0, Outcome::Done))
        );
        let counted = tally.close();
        assert!(listed + counted.len() < 1000);
        assert_eq!(listed as u64 + counted.iter().map(|(_, count)| count).sum::<u64>(), 200_000);
        assert!(tally.admits(&event(1, 1, 49_999, Outcome::Refused)));
    }

    #[test]
    fn one_address_leaves_room_for_others() {
        let mut tally = Tally::default();
        let listed = (0..10_000).filter(|n| tally.admits(&event(*n, 1, 0, Outcome::LoginFailed))).count();
        assert_eq!(listed, OF_AN_ADDRESS);
        assert!(tally.admits(&event(1, 2, 0, Outcome::LoginFailed)));
    }
}
