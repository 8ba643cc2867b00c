//! What `status` and the log say of disks that may have gone back in time.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::timing::RECENT;
use tidelog_protocol::wire::{AdminResponse, Refusal, Response, WaitingGroup};
use tidelog_protocol::{Address, Instant, NodeId};
use tidelog_storage::{FileName, Store};

use crate::message::Notices;

/// The most of each kind that a status lists.
const MAX_NOTICES: usize = 8;
/// How the fault of a controller that has halted begins.
pub(crate) const HALTED: &str = "a node knows of changes to the map that the metadata group lacks";

impl Notices {
    pub fn of(me: &Address, waiting: &[WaitingGroup], untold: &[&Address], store: &Store) -> Self {
        let silent = waiting.iter().flat_map(|group| &group.silent).map(|member| {
            format!(
                "some groups wait to hear from {0}, since another member's disk may have gone back in time. Start it \
                 with its folder. If that is gone for good, see `tidelog node give-up {0}`",
                member.address
            )
        });
        let cut_short = waiting.iter().flat_map(|group| &group.cut_short).map(|member| {
            format!(
                "some groups wait, since the folder of {0} may lack saved records that no other node has. Start it with \
                 its latest folder. If that is gone for good, see `tidelog node give-up {0}`",
                member.address
            )
        });
        let no_proof = (!store.can_leave_proof()).then(|| {
            format!("{me} cannot keep a count of its writes, so after any restart it waits for the others: see --run-dir")
        });
        let warnings = no_proof.into_iter().chain(set_aside(me, store)).collect();
        let faults = untold.iter().map(|node| {
            format!(
                "{me} remembers a run of {node} that the cluster does not, and cannot reach it to say so. If that was a copy \
                 of its folder, it will have to catch up when the two meet. Check the link between them"
            )
        });
        Self {
            problems: silent.chain(cut_short).collect(),
            warnings,
            faults: faults.collect(),
            ..Self::default()
        }
    }

    /// A sole voter has yet to hear from these, which its map does not know.
    pub fn add_silent_seeds(&mut self, me: &Address, seeds: &[Address]) {
        self.problems.extend(seeds.iter().map(|seed| {
            format!(
                "{me} waits to hear from its seed {seed}, since its disk may be from before the cluster grew. Start that. If \
                 it is no node of the cluster, take it out of --seeds"
            )
        }));
    }
}

fn set_aside(me: &Address, store: &Store) -> impl Iterator<Item = String> {
    let (unchecked, set_aside) =
        store.set_aside_files().partition(|it| matches!(it.0, FileName::Unchecked(_)));
    let missing = listed(set_aside).map(|(records, files)| {
        format!(
            "{me} has {records} record(s) that may have been saved and are not in the log, in {files} in its folder. \
             `tidelog produce STREAM < FILE` reads such a file, but that can double and reorder them. Move it away once that has succeeded"
        )
    });
    missing.into_iter().chain(listed(unchecked).map(|(records, files)| {
        format!(
            "{me} has {records} record(s) of damaged files or of a salvage, which may or may not be in the log, in {files} in its folder. If \
             such a file stays, compare its lines with what the stream has at their offsets, and then move it away"
        )
    }))
}

/// How many records the files have, and their names.
fn listed(files: Vec<(FileName, u64)>) -> Option<(u64, String)> {
    let named = Vec::from_iter(files.iter().take(MAX_NOTICES).map(|(file, _)| file.to_string())).join(", ");
    let more = if files.len() > MAX_NOTICES { " and others" } else { "" };
    (!files.is_empty()).then(|| (files.iter().map(|(_, records)| records).sum(), named + more))
}

/// What this node and others have lately said.
#[derive(Default)]
pub(crate) struct NoticeBoard(BTreeMap<NodeId, (Instant, Notices)>);

impl NoticeBoard {
    /// Gives what `from` had said before.
    pub fn post(&mut self, now: Instant, from: NodeId, notices: Notices) -> Notices {
        self.0.retain(|_, (at, _)| now - *at < RECENT);
        self.0.insert(from, (now, notices)).map(|(_, earlier)| earlier).unwrap_or_default()
    }

    /// Adds them to `reply`, if that is a status or says whether a node can be stopped. The problems only explain others,
    /// which outlast them.
    pub fn add_to(&self, now: Instant, reply: &mut Result<Response, Refusal>) {
        let all = |kind: fn(&Notices) -> &BTreeSet<String>| {
            let fresh = self.0.values().filter(|(at, _)| now - *at < RECENT);
            let all: BTreeSet<_> = fresh.flat_map(|(_, notices)| kind(notices)).collect();
            all.into_iter().take(MAX_NOTICES).cloned()
        };
        if let Ok(Response::Admin(AdminResponse::Obstacles(obstacles))) = reply {
            obstacles.extend(all(|it| &it.faults));
        }
        let Ok(Response::Admin(AdminResponse::Status(status))) = reply else { return };
        if !status.problems.is_empty() {
            status.problems.extend(all(|it| &it.problems));
        }
        status.problems.extend(all(|it| &it.faults));
        // Nothing else can be mended meanwhile.
        status.problems.sort_by_key(|it| !it.starts_with(HALTED));
        let mut warnings = BTreeSet::from_iter(all(|it| &it.warnings));
        // A drain goes by these, so none of them is left out.
        for node in status.nodes.iter_mut().filter(|it| it.drained && it.up) {
            let fresh = self.0.get(&node.member.id).filter(|(at, _)| now - *at < RECENT);
            let searched = fresh.map(|(_, notices)| notices).filter(|it| it.has_searched_folder);
            node.drained = searched.is_some();
            warnings.extend(searched.into_iter().flat_map(|it| it.warnings.clone()));
        }
        status.warnings.extend(warnings);
    }
}
