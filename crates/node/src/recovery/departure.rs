//! The last steps of a node that finds that it has been given up.
//!
//! The peer that says so follows its hello with how the partitions ended that were sealed by force, and their terms. The node
//! names its other logs, and the peer [gets their histories](crate::recovery::send_off) for it. It sets aside what the partitions lack,
//! leaves as unchecked what nobody vouches for, and stops. It hears nothing else meanwhile, and says nothing else.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::{Ending, Instant, LogId, LogPosition, PartitionId, codec};
use tidelog_storage::{Event, History, Kept, Store, Verdict};

/// The frame after the hello.
pub(crate) type KeptEndings = Vec<(PartitionId, Ending, Vec<LogPosition>)>;
/// The answer to that.
pub(crate) type OtherLogs = Vec<PartitionId>;
/// Each later frame from the peer. There may be several for one partition, or none.
pub(crate) type Told = (PartitionId, History);

/// Why a node must stop: the others have gone on without it.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "this node was given up with `tidelog node give-up`, and can take no more part. Its folder may hold saved records \
     that no other node has, and any that are known to be missing from the log are in its `set-aside-*` files. \
     More may be in `unchecked-*`. Keep it, and start the node with an empty one"
)]
pub struct GivenUp;

pub(crate) struct Departure {
    /// Where the next frame will come from, and how long it is waited for.
    awaited: Option<(ConnId, Instant)>,
    /// The logs that have had no verdict, and how far each is known to be in its partition. `None` until the endings come.
    unjudged: Option<BTreeMap<PartitionId, u64>>,
    setting_aside: BTreeSet<PartitionId>,
}

impl Departure {
    pub fn begin(conn: ConnId, now: Instant) -> Self {
        Self { awaited: Some((conn, now + RECENT)), unjudged: None, setting_aside: BTreeSet::new() }
    }

    pub fn awaits(&self, conn: ConnId) -> bool {
        self.awaited.is_some_and(|(awaited, _)| awaited == conn)
    }

    pub fn on_frame(
        &mut self,
        now: Instant,
        conn: ConnId,
        body: &[u8],
        store: &mut Store,
        net: &mut dyn Network,
    ) {
        if !self.awaits(conn) {
            return;
        }
        let unjudged = match &mut self.unjudged {
            Some(unjudged) => {
                if let Ok((id, history)) = codec::decode::<Told>(body)
                    && let Some(known) = unjudged.remove(&id)
                {
                    match store.judge_log(id, &history) {
                        Verdict::UnknownAfter(index) => _ = unjudged.insert(id, index.max(known)),
                        // A seal may yet be forced, and leave out what it has beyond the holder's commits.
                        Verdict::Shared if goes_past(store, id, &history) => {
                            unjudged.insert(id, history.last.index.max(known));
                        }
                        verdict => self.setting_aside.extend(store.act_on(id, verdict).then_some(id)),
                    }
                }
                unjudged
            }
            none => {
                let mut unjudged = committed_logs(store);
                for (id, ending, terms) in codec::decode::<KeptEndings>(body).unwrap_or_default() {
                    unjudged.remove(&id);
                    self.setting_aside
                        .extend(store.set_aside(id, Kept { terms, ..ending.into() }).then_some(id));
                }
                net.send(conn, &OtherLogs::from_iter(unjudged.keys().copied()));
                none.insert(unjudged)
            }
        };
        self.awaited = (!unjudged.is_empty()).then_some((conn, now + RECENT));
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.awaited.take_if(|(awaited, _)| *awaited == conn);
    }

    /// Says when it next has work.
    pub fn turn(&mut self, now: Instant, store: &mut Store) -> Instant {
        self.awaited.take_if(|(_, until)| now >= *until);
        if self.awaited.is_none() {
            for (id, index) in self.unjudged.replace(BTreeMap::new()).unwrap_or_else(|| committed_logs(store))
            {
                self.setting_aside.extend(store.act_on(id, Verdict::UnknownAfter(index)).then_some(id));
            }
        }
        while let Some(event) = store.next_event() {
            if let Event::SetAside(id) = event {
                self.setting_aside.remove(&id);
            }
        }
        if store.lacks_room_to_set_aside() && !std::mem::take(&mut self.setting_aside).is_empty() {
            tracing::warn!("there is no room to set its records aside: make some, and start it again");
        }
        self.awaited.map_or(Instant::NEVER, |(_, until)| until)
    }

    pub fn is_over(&self) -> bool {
        let has_judged_all = self.unjudged.as_ref().is_some_and(BTreeMap::is_empty);
        self.awaited.is_none() && has_judged_all && self.setting_aside.is_empty()
    }
}

fn committed_logs(store: &mut Store) -> BTreeMap<PartitionId, u64> {
    let logs = store.logs().into_iter().filter(|log| store.log(*log).committed() > 0);
    logs.filter_map(|log| if let LogId::Partition(id) = log { Some((id, 0)) } else { None }).collect()
}

/// Whether the log has all of an open partition's `history`, and more.
fn goes_past(store: &mut Store, id: PartitionId, History { last, has_ended, .. }: &History) -> bool {
    let log = store.log(LogId::Partition(id));
    !has_ended && log.last_index() > last.index && log.term(last.index) == Some(last.term)
}
