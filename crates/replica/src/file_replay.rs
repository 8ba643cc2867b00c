//! Rebuilding a partition's state from its sealed file, so that the partition can end at an earlier entry.

use bytes::Bytes;
use tidelog_block::{Block, is_packed};
use tidelog_consensus::{Committed, owners_entry};
use tidelog_protocol::wire::Forebear;
use tidelog_protocol::{ClusterId, Ending, LogPosition, ProducerId, codec};
use tidelog_storage::{Entry, Replayer};

use crate::Spec;
use crate::state::{Command, Phase, State};

/// The state that the start of a sealed file builds.
pub struct FileReplay {
    state: State,
    position: LogPosition,
    has_heirs: bool,
    parents_endings: Vec<Option<Ending>>,
    /// Its cluster, and those that that descends from by restores.
    clusters: Vec<ClusterId>,
}

impl FileReplay {
    /// The state before the first entry. If the partition `has_heirs`, its file has its slots' table too.
    /// `parents_endings` are those of its parents whose files are as their logs made them.
    pub fn new(
        spec: &Spec,
        has_heirs: bool,
        parents_endings: Vec<Option<Ending>>,
        forebears: &[Forebear],
    ) -> Self {
        let clusters = forebears.iter().map(|it| it.cluster).chain([spec.cluster]).collect();
        Self {
            state: State::new(spec),
            position: LogPosition::default(),
            has_heirs,
            parents_endings,
            clusters,
        }
    }

    /// Whether parents with these endings had other records than its own. One that has been shortened since proves nothing.
    fn are_strangers(&self, endings: &[Ending]) -> bool {
        let differ = |(theirs, ours): (&Ending, &Option<Ending>)| {
            ours.is_some_and(|ours| {
                ours.bytes > 0 && ours.offset == theirs.offset && ours.digest != theirs.digest
            })
        };
        endings.len() == self.parents_endings.len() && endings.iter().zip(&self.parents_endings).any(differ)
    }

    /// The file may be another cluster's, and the state asserts that its entries follow each other.
    fn fits(&self, command: &[u8], block: &[u8]) -> bool {
        let State { phase, next_offset, .. } = &self.state;
        let parsed = Block::parse(block).ok().filter(|it| it.verify().is_ok());
        if let Ok(Command::Sign(cluster)) = codec::take(&mut { command })
            && !self.clusters.contains(&cluster)
        {
            return false;
        }
        match Command::decode(command) {
            _ if parsed.is_none() && is_packed(block) => false,
            Ok(Command::Open(endings, _)) => *phase == Phase::Reserved && !self.are_strangers(&endings),
            Ok(command) if command.is_append() => {
                *phase == Phase::Open && parsed.is_none_or(|it| it.first_offset() == *next_offset)
            }
            decoded => decoded.is_ok(),
        }
    }
}

impl Replayer for FileReplay {
    fn apply(&mut self, entry: &Entry) -> bool {
        if let Some(committed @ Committed::Entry { command, block, .. }) = owners_entry(entry) {
            if !self.fits(command, block) {
                return false;
            }
            self.state.take_in(committed);
        }
        self.position = LogPosition { term: entry.term, index: entry.index };
        true
    }

    fn ending(&self) -> Ending {
        self.state.ending(self.position)
    }

    fn into_tables(mut self) -> (Vec<(ProducerId, u64)>, Bytes) {
        let producers = self.state.producers.iter().collect();
        (producers, if self.has_heirs { self.state.into_inheritance() } else { self.state.take_tables() })
    }
}

#[test]
fn a_file_that_other_parents_have_opened_has_no_intact_start() {
    use tidelog_protocol::Digest;

    let ending = |offset, digest| Ending { digest: Digest(digest), bytes: 1, ..Ending::empty_at(offset) };
    let spec = Spec { opens_at: None, ..crate::slots::spec_of_a_topic() };
    let opening = codec::encode(&Command::Open(vec![ending(10, 1)], Vec::new()));
    let fits = |ours| FileReplay::new(&spec, false, vec![ours], &[]).fits(&opening, &[]);
    let parents = [Some(ending(10, 1)), Some(ending(5, 2)), None, Some(ending(10, 2))];
    assert_eq!(parents.map(fits), [true, true, true, false]);
}

#[test]
fn only_a_file_that_its_cluster_or_a_forebear_has_signed_has_an_intact_start() {
    let spec = Spec { cluster: ClusterId(2), ..crate::slots::spec_of_a_topic() };
    let replay =
        FileReplay::new(&spec, false, Vec::new(), &[Forebear { cluster: ClusterId(1), is_replaced: false }]);
    let fits =
        |cluster| replay.fits(&codec::encode(&(Command::Sign(ClusterId(cluster)), Command::ShedRows)), &[]);
    assert_eq!([1, 2, 3].map(fits), [true, true, false]);
}
