//! The nodes that a client knows of, its score for each, and which to try next as its entry node.
//!
//! Nodes fail together: a zone loses power, or a rack is cut off. Trying neighbour after neighbour would take
//! as long as the zone is large. So each try is as unlike the last ones as can be. It is in another zone. If the
//! last entry node was cut off, it is a node that that entry node could not reach. So is every third anyway, in case.
//!
//! The tries since things last went well make a *lap*, in which no node is tried twice. Once every node of a
//! small cluster has been, the one that failed longest ago is the likeliest to be well again.

use std::sync::Arc;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidelog_protocol::timing::CONNECT_TIMEOUT;
use tidelog_protocol::wire::{Contact, Members};
use tidelog_protocol::{Address, FastMap, Instant, Random};

use crate::machine::timing::FAILURE_MEMORY;

/// How many nodes are remembered besides the seeds.
const MAX_CONTACTS: usize = 16;
/// After this many tries the seeds get theirs, however many other nodes have been named.
const CONTACTS_A_LAP: usize = MAX_CONTACTS;
const LONGEST_LAP: usize = 2 * CONTACTS_A_LAP;
const QUARANTINE_MEMORY: std::time::Duration = FAILURE_MEMORY.saturating_mul(6);

/// What a client thinks of a node, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Score {
    /// Nothing is known against it.
    Good,
    /// It has lately failed or been slow. It may only have been busy.
    Suspect,
    /// It says itself that the cluster has found it slow.
    Quarantined,
}

#[derive(Debug)]
pub(super) struct Directory {
    /// The nodes that are not good, and until when.
    scores: FastMap<Address, (Score, Instant)>,
    seeds: Arc<[Address]>,
    /// The latest to be named come first.
    contacts: Vec<Contact>,
    /// How many of them were in the last answer. The rest may have gone, or become slow.
    last_named: usize,
    /// The last is the present entry node.
    lap: Vec<Try>,
    appointed: Option<Try>,
    /// The node that the present entry node last referred a call to.
    recommended: Option<Address>,
}

#[derive(Debug)]
struct Try {
    address: Address,
    /// A seed's is not known until it answers.
    zone: Option<String>,
    is_cut_off: bool,
}

impl Try {
    fn new(address: Address, zone: Option<String>) -> Self {
        Self { address, zone, is_cut_off: false }
    }
}

impl Directory {
    pub fn new(seeds: Arc<[Address]>) -> Self {
        assert!(!seeds.is_empty(), "a client needs at least one seed");
        Self {
            scores: FastMap::default(),
            seeds,
            contacts: Vec::new(),
            last_named: 0,
            lap: Vec::new(),
            appointed: None,
            recommended: None,
        }
    }

    pub fn score(&self, now: Instant, address: &Address) -> Score {
        self.scores.get(address).filter(|(_, until)| now < *until).map_or(Score::Good, |(score, _)| *score)
    }

    /// Whether it is suspect for a failure so fresh that another try would only fail too.
    pub fn has_just_failed(&self, now: Instant, address: &Address) -> bool {
        let later = now + (FAILURE_MEMORY - CONNECT_TIMEOUT);
        self.score(later, address) == Score::Suspect
    }

    /// Whether it is good, or has not said that it is slow for as long as a failure is remembered.
    pub fn may_have_recovered(&self, now: Instant, address: &Address) -> bool {
        self.score(now, address) != Score::Suspect
            && self.score(now + (QUARANTINE_MEMORY - FAILURE_MEMORY), address) == Score::Good
    }

    pub fn pardon(&mut self, address: &Address) {
        self.scores.remove(address);
    }

    pub fn demote(&mut self, now: Instant, address: &Address, score: Score) {
        self.scores.retain(|_, (_, until)| now < *until);
        if score >= self.score(now, address) {
            let memory = if score == Score::Quarantined { QUARANTINE_MEMORY } else { FAILURE_MEMORY };
            self.scores.insert(address.clone(), (score, now + memory));
        }
    }

    /// How many nodes there are to choose from.
    pub fn len(&self) -> usize {
        self.seeds.len() + self.contacts.iter().filter(|it| !self.is_seed(&it.address)).count()
    }

    /// Whether it knows of two nodes, at less cost than [`len`](Self::len).
    pub fn has_several(&self) -> bool {
        self.seeds.len().max(self.contacts.len()) > 1
    }

    pub fn addresses(&self) -> impl Iterator<Item = &Address> {
        self.seeds.iter().chain(self.contacts.iter().map(|it| &it.address))
    }

    pub fn is_seed(&self, address: &Address) -> bool {
        self.seeds.contains(address)
    }

    /// Takes in what the present entry node says. Those that it does not name are kept while there is room.
    pub fn learn(&mut self, Members { zone, is_cut_off, mut contacts, .. }: Members) {
        if let Some(entry_node) = self.lap.last_mut() {
            (entry_node.zone, entry_node.is_cut_off) = (Some(zone), is_cut_off);
        }
        self.contacts.retain(|old| contacts.iter().all(|new| new.address != old.address));
        self.last_named = contacts.len();
        contacts.append(&mut self.contacts);
        contacts.truncate(MAX_CONTACTS);
        self.contacts = contacts;
    }

    /// Whether the present entry node has said that it is.
    pub fn is_entry_node_cut_off(&self) -> bool {
        self.lap.last().is_some_and(|entry_node| entry_node.is_cut_off)
    }

    /// Forgets every failure before the present entry node's.
    pub fn begin_lap(&mut self) {
        self.lap.drain(..self.lap.len().saturating_sub(1));
    }

    /// Has the next try go to `contact`, and blames no node.
    pub fn appoint(&mut self, contact: Contact) {
        self.lap.clear();
        self.appointed = Some(Try::new(contact.address, Some(contact.zone)));
    }

    /// Has the next try go to `address`, unless that has been tried in this lap.
    pub fn recommend(&mut self, address: Address) {
        if self.lap.len() < CONTACTS_A_LAP && self.lap.iter().all(|tried| tried.address != address) {
            self.recommended = Some(address);
        }
    }

    /// A node that had been passed over is the entry node after all.
    pub fn return_to(&mut self, address: &Address) {
        let tried = self.lap.extract_if(.., |tried| tried.address == *address).last();
        self.lap.push(tried.unwrap_or_else(|| Try::new(address.clone(), None)));
    }

    /// The node to try now.
    pub fn next(&mut self, now: Instant, random: &mut Random) -> Address {
        let recommended = self.recommended.take().map(|address| Try::new(address, None));
        let next =
            self.appointed.take().or(recommended).or_else(|| self.untried(now, random)).unwrap_or_else(
                || {
                    if self.lap.len() >= CONTACTS_A_LAP {
                        self.begin_lap();
                    }
                    self.untried(now, random).unwrap_or_else(|| self.take_longest_ago(now))
                },
            );
        let address = next.address.clone();
        self.lap.push(next);
        address
    }

    /// Chooses the next try. If an entry node that is in touch with the cluster cannot reach it, it is given here instead, and
    /// counts as tried.
    pub fn take_next_if_doubtful(&mut self, now: Instant, random: &mut Random) -> Option<Address> {
        if self.appointed.is_some() || self.recommended.is_some() || self.is_entry_node_cut_off() {
            return None;
        }
        self.appointed = self.untried(now, random);
        let is_doubtful =
            |next: &mut Try| self.contacts.iter().any(|it| it.address == next.address && !it.is_in_reach);
        let next = self.appointed.take_if(is_doubtful)?;
        let address = next.address.clone();
        self.lap.insert(self.lap.len().saturating_sub(1), next);
        Some(address)
    }

    /// The node that was tried longest ago. One is passed over if it has just failed this client, and an entry node that is in touch
    /// with the cluster does not vouch for it either.
    fn take_longest_ago(&mut self, now: Instant) -> Try {
        let named = &self.contacts[..self.last_named.min(self.contacts.len())];
        let seems_dead = |tried: &Try| {
            self.score(now, &tried.address) == Score::Suspect
                && !named.iter().any(|it| it.address == tried.address && it.is_in_reach)
        };
        let earlier = &self.lap[..self.lap.len() - 1];
        let has_word = !named.is_empty()
            && self
                .lap
                .last()
                .is_some_and(|it| !it.is_cut_off && self.score(now, &it.address) == Score::Good);
        let at = earlier.iter().position(|tried| !has_word || !seems_dead(tried)).unwrap_or(0);
        Try { is_cut_off: false, ..self.lap.remove(at) }
    }

    /// A node in reach, and if possible not the entry node.
    pub fn second(&self, now: Instant, random: &mut Random) -> Option<&Address> {
        let is_entry = |address: &Address| self.lap.last().is_some_and(|entry| entry.address == *address);
        let named = self.contacts.iter().take(self.last_named);
        let rank = |it: &&Contact| {
            (!it.is_in_reach, self.score(now, &it.address), is_entry(&it.address), random.random::<u32>())
        };
        named.min_by_key(rank).map(|contact| &contact.address)
    }

    /// Seeds come last, or the clients of every node that failed would gather on those few.
    fn untried(&self, now: Instant, random: &mut Random) -> Option<Try> {
        let is_new = |address: &Address| self.lap.iter().all(|tried| tried.address != *address);
        let wants_in_reach = !self.is_entry_node_cut_off() && !self.lap.len().is_multiple_of(3);
        let contacts = self
            .contacts
            .iter()
            .enumerate()
            .filter(|(_, it)| is_new(&it.address) && self.lap.len() < CONTACTS_A_LAP);
        let contact = contacts.min_by_key(|(place, it)| {
            let zone_tried_at = self.lap.iter().rposition(|tried| tried.zone.as_ref() == Some(&it.zone));
            (
                self.score(now, &it.address),
                zone_tried_at,
                *place >= self.last_named,
                it.is_in_reach != wants_in_reach,
                random.random::<u32>(),
            )
        });
        if let Some((_, Contact { address, zone, .. })) = contact {
            return Some(Try::new(address.clone(), Some(zone.clone())));
        }
        let seed =
            self.seeds.iter().filter(|seed| is_new(seed) && self.lap.len() < LONGEST_LAP).choose(random)?;
        Some(Try::new(seed.clone(), None))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn once_every_node_has_failed_the_one_that_failed_longest_ago_is_next() {
        let seeds: Vec<_> = (0..8).map(|node| Address::from(&*format!("n{node}:1"))).collect();
        let (mut directory, mut random) = (Directory::new(seeds.into()), Random::seed_from_u64(1));
        let mut lap = || (0..8).map(|_| directory.next(Instant(0), &mut random)).collect::<Vec<_>>();
        assert_eq!(lap(), lap());
    }

    #[test]
    fn a_node_that_neither_the_client_nor_its_entry_node_can_reach_is_passed_over_for_a_while() {
        let seeds: Vec<_> = (0..3).map(|node| Address::from(&*format!("n{node}:1"))).collect();
        let (mut directory, mut random) = (Directory::new(seeds.clone().into()), Random::seed_from_u64(1));
        let dead = directory.next(Instant(0), &mut random);
        directory.demote(Instant(0), &dead, Score::Suspect);
        let mut goes_back_at = |now| {
            let contact =
                |it: &Address| Contact { address: it.clone(), zone: String::new(), is_in_reach: *it != dead };
            let contacts = seeds.iter().map(contact).collect();
            directory.learn(Members { zone: String::new(), is_cut_off: false, contacts, move_to: None });
            directory.next(now, &mut random) == dead
        };
        assert!((0..6).all(|_| !goes_back_at(Instant(0))));
        assert!(goes_back_at(Instant(0) + FAILURE_MEMORY));
    }
}
