//! Which cluster a client belongs to.
//!
//! Addresses are used again, and every cluster numbers its partitions from 1. So each connection begins by asking who the
//! node is. The first cluster to be named is the client's own. From then on a node is sent no call or record, and its pages
//! are not used, until it has named that one.
//!
//! A restored cluster has a new name, and may be a drill, beside the real one. It is taken for the client's only if it has
//! replaced that, by its own account. Its operator may have erred, and clusters that earlier builds restored give no account.
//! So the other nodes must also have all been tried in vain since it was seen, and it must show a stream that the client knows,
//! with the same id and time of birth. A node that has closed for a restore counts as down, so that no client makes that its home.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{Bootstrap, CallId, Forebear, Identity, Request, Response};
use tidelog_protocol::{Address, Checkpoint, ClusterId, Instant, RestoreMark, Stream, StreamId, Timestamp};

use super::directory::Directory;
use super::{Answer, Endpoints};

/// The question that each connection begins with.
pub(super) const IDENTITY_CALL: CallId = CallId::WITH_FOREBEARS;
/// The question that a restored cluster is then asked.
pub(super) const PROOF_CALL: CallId = CallId(u64::MAX - 1);
/// More than one, since a stream may have been deleted, or made too late to be restored.
const MAX_LANDMARKS: usize = 8;
/// Of a large cluster, so many nodes stand for all.
const MAX_MISSED: usize = 16;

/// How far a node's word goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Say {
    /// It holds records, or relays across a cut.
    None,
    /// It is the entry node, and may be of a cluster that has been restored in the place of the client's.
    Entry,
    /// It is the only node that the client was told to use.
    Final,
}

/// What a node says of its cluster.
#[derive(Debug)]
pub(super) struct Theirs {
    pub bootstrap: Option<Bootstrap>,
    /// The node's own.
    pub zone: String,
    /// The cluster that has been restored in its place, if the node has closed for that.
    pub closed_by: Option<ClusterId>,
    /// Only a restored cluster has any. It is empty if the node has yet to learn them.
    forebears: Option<Vec<Forebear>>,
}

impl Theirs {
    pub fn of(answer: Answer) -> Option<Self> {
        let (Identity { bootstrap, zone, closed_by, .. }, forebears) = match answer.ok()? {
            Response::Identify(it) => (it, None),
            Response::IdentifyRestored(it, all) => (it, Some(all)),
            _ => return None,
        };
        Some(Self { bootstrap, zone, closed_by, forebears })
    }
}

/// What all the producers, readers and administrators of one [`Client`](crate::Client) know of its cluster.
#[derive(Clone, Debug, Default)]
pub(crate) struct SharedHome(Arc<Mutex<Known>>);

/// As [`Home`] has them.
#[derive(Clone, Debug, Default)]
struct Known {
    cluster: Option<ClusterId>,
    is_restored: bool,
    forebears: Option<Vec<Forebear>>,
    landmarks: Vec<Landmark>,
}

type Landmark = (String, StreamId, Timestamp);

fn note(landmarks: &mut Vec<Landmark>, Stream { name, id, created_at, .. }: &Stream) {
    if let Some(known) = landmarks.iter_mut().find(|(known, ..)| known == name) {
        (known.1, known.2) = (known.1, known.2).max((*id, *created_at));
    } else if landmarks.len() < MAX_LANDMARKS {
        landmarks.reserve_exact(1);
        landmarks.push((name.clone(), *id, *created_at));
    }
}

impl SharedHome {
    fn lock(&self) -> MutexGuard<'_, Known> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Debug, Default)]
pub(super) struct Home {
    pub shared: Option<SharedHome>,
    cluster: Option<ClusterId>,
    pub is_restored: bool,
    /// As [`Theirs`] has them. It is empty too if the only node to answer has refused to say who it is.
    forebears: Option<Vec<Forebear>>,
    /// Some streams that the client has looked up. The first is the next to be asked for.
    landmarks: Vec<Landmark>,
    trial: Option<Trial>,
    /// Where a restored cluster has been seen, since a node last named the client's.
    sighting: Option<Sighting>,
    /// Why one has been turned down since then, or that its own has closed. It says more than that the others are down.
    pub rejection: Option<String>,
    /// The client's own cluster was a drill, and only another restore of the same is left.
    pub is_stranded: bool,
    /// A node that a restore has closed, if one has been met since a node was last admitted.
    pub closed_node: Option<Address>,
}

/// Earlier failures say nothing, since the client may have had no network at all.
#[derive(Debug)]
struct Sighting {
    address: Address,
    /// The entry nodes that have failed to name the client's cluster since then.
    missed: Vec<Address>,
}

impl Sighting {
    fn note(&mut self, address: &Address) {
        if self.missed.len() < MAX_MISSED && !self.missed.contains(address) {
            self.missed.push(address.clone());
        }
    }
}

/// A restored cluster that has been asked for a landmark.
#[derive(Debug)]
struct Trial {
    conn: ConnId,
    cluster: ClusterId,
    forebears: Option<Vec<Forebear>>,
    due: Instant,
}

impl Home {
    pub fn is_known(&self) -> bool {
        self.cluster.is_some()
    }

    /// Takes over the cluster that another user of its client has met, if it has met none itself.
    pub fn recall(&mut self) {
        if let Some(known) = self.shared.as_ref().filter(|_| self.cluster.is_none()).map(SharedHome::lock) {
            (self.cluster, self.is_restored) = (known.cluster, known.is_restored);
            self.forebears.clone_from(&known.forebears);
        }
    }

    /// Passes its cluster on to later users, unless the client has meanwhile gone on from the one that it had `before`.
    fn publish(&self, before: Option<ClusterId>) {
        let Some(mut known) = self.shared.as_ref().map(SharedHome::lock) else { return };
        if [None, before, self.cluster].contains(&known.cluster) {
            (known.cluster, known.is_restored) = (self.cluster, self.is_restored);
            known.forebears.clone_from(&self.forebears);
        }
    }

    /// Whether a node must be asked again who it is, before any checkpoint is judged or taken.
    pub fn is_unsure(&self) -> bool {
        self.forebears.as_ref().is_some_and(Vec::is_empty)
    }

    pub fn on_refusal(&mut self) {
        if !self.is_known() {
            self.forebears = Some(Vec::new());
        }
    }

    fn may_be_a_drill(&self) -> bool {
        self.forebears.iter().flatten().any(|it| !it.is_replaced)
    }

    /// What its checkpoints say of where they were taken.
    pub fn mark(&self) -> Option<RestoreMark> {
        self.forebears.as_ref().and(self.cluster).map(RestoreMark::from)
    }

    /// Whether that is the client's cluster, or one that it descends from.
    pub fn descends_from(&self, mark: RestoreMark) -> bool {
        let forebears = self.forebears.iter().flatten().map(|it| it.cluster);
        forebears.chain(self.cluster).any(|it| mark == it.into())
    }

    /// Whether the client is in a drill, and the node is of another restore of what that was made from.
    pub fn is_drill_of(&self, theirs: &Theirs) -> bool {
        let is_ours = |it: &Forebear| self.forebears.iter().flatten().any(|ours| ours.cluster == it.cluster);
        let mut theirs = theirs.forebears.iter().flatten();
        self.may_be_a_drill()
            && theirs.clone().any(is_ours)
            && theirs.all(|it| Some(it.cluster) != self.cluster)
    }

    /// Fails if the node is of a restored cluster that has not replaced the client's.
    pub fn check_succession(&self, theirs: &Theirs) -> Result<(), String> {
        let Some(cluster) = self.rival(theirs.bootstrap.as_ref()) else { return Ok(()) };
        let ours = theirs.forebears.iter().flatten().find(|it| Some(it.cluster) == self.cluster);
        let why = match (ours, &theirs.forebears) {
            (Some(ours), _) if ours.is_replaced => return Ok(()),
            // The descendants of a cluster that has forebears all name it.
            (_, None) if self.mark().is_none() => return Ok(()),
            (_, Some(all)) if all.is_empty() => "is still being restored",
            (Some(_), _) => "was restored as a drill",
            (None, _) => "was restored, but not from this client's: if that is gone, start the client again",
        };
        Err(format!("is in cluster {cluster}, which {why}"))
    }

    /// The client's own cluster has this stream.
    pub fn note(&mut self, stream: &Stream) {
        note(&mut self.landmarks, stream);
        if let Some(mut known) =
            self.shared.as_ref().map(SharedHome::lock).filter(|it| it.cluster == self.cluster)
        {
            note(&mut known.landmarks, stream);
        }
    }

    /// An entry node is left, and has not named the client's cluster.
    pub fn on_missed(&mut self, address: &Address, has_named_another: bool) {
        self.sighting.take_if(|it| it.address == *address && !has_named_another);
        self.sighting.iter_mut().for_each(|it| it.note(address));
    }

    /// Whether the node at `address` is of a restored cluster, while another in the `directory` may still be of the client's.
    pub fn is_too_soon_for(
        &mut self,
        theirs: Option<&Bootstrap>,
        address: &Address,
        directory: &Directory,
    ) -> bool {
        if self.rival(theirs).is_none() {
            return false;
        }
        let sighting =
            self.sighting.get_or_insert_with(|| Sighting { address: address.clone(), missed: Vec::new() });
        sighting.note(address);
        sighting.missed.len() < MAX_MISSED && directory.addresses().any(|it| !sighting.missed.contains(it))
    }

    fn rival(&self, theirs: Option<&Bootstrap>) -> Option<ClusterId> {
        let is_new = |it: &&Bootstrap| self.cluster.is_some_and(|ours| ours != it.cluster);
        Some(theirs.filter(is_new).filter(|it| it.restore_from.is_some())?.cluster)
    }

    /// What the entry node must answer by `due`, if it is of a restored cluster that is not yet the client's.
    pub fn begin_trial(&mut self, conn: ConnId, theirs: &Theirs, due: Instant) -> Option<Request> {
        let cluster = self.rival(theirs.bootstrap.as_ref())?;
        // One that names its forebears has shown enough to a client's new producer or reader.
        if let Some(shared) =
            self.shared.as_ref().filter(|_| self.landmarks.is_empty() && theirs.forebears.is_none())
        {
            self.landmarks.clone_from(&shared.lock().landmarks);
        }
        let name = self.landmarks.first()?.0.clone();
        self.landmarks.rotate_left(1);
        self.trial = Some(Trial { conn, cluster, forebears: theirs.forebears.clone(), due });
        Some(Request::Resolve(name))
    }

    /// By when the node on `conn` must answer, if it is on trial.
    pub fn trial_due(&self, conn: ConnId) -> Instant {
        self.trial.as_ref().filter(|trial| trial.conn == conn).map_or(Instant::NEVER, |trial| trial.due)
    }

    /// Takes in its answer. If it is not to be used, this says why.
    pub fn end_trial(&mut self, conn: ConnId, answer: Answer) -> Result<(), String> {
        let Trial { cluster, forebears, .. } =
            self.trial.take_if(|trial| trial.conn == conn).ok_or("answers twice")?;
        let is_known = |it: &Stream| self.landmarks.contains(&(it.name.clone(), it.id, it.created_at));
        if !matches!(&answer, Ok(Response::Resolve(stream, _)) if is_known(stream)) {
            return Err(format!(
                "is in cluster {cluster}, which was restored and has shown no stream that this client knows: \
                 if it has taken the old one's place, start the client again"
            ));
        }
        let before = self.cluster;
        (self.cluster, self.sighting, self.is_restored) = (Some(cluster), None, true);
        (self.forebears, self.rejection, self.closed_node) = (forebears, None, None);
        self.publish(before);
        Ok(())
    }

    /// Takes in what a node says of its cluster. If it is not to be used, this says why.
    pub fn admit(&mut self, Theirs { bootstrap, forebears, .. }: Theirs, say: Say) -> Result<(), String> {
        let (theirs, before) = (bootstrap.as_ref(), self.cluster);
        match (self.cluster, theirs) {
            (None, _) => {}
            _ if say == Say::Final => {}
            (Some(ours), Some(theirs)) if ours == theirs.cluster => {}
            // A client that knows no stream has nothing to tell it by.
            (Some(_), Some(theirs)) if say == Say::Entry && theirs.restore_from.is_some() => {}
            (Some(ours), Some(Bootstrap { cluster, .. })) => {
                return Err(format!(
                    "is in cluster {cluster}, and this client began in {ours}: if that one is gone, start the client again"
                ));
            }
            (Some(_), None) => return Err("is not part of a cluster yet".into()),
        }
        if self.is_unsure() || self.cluster != theirs.map(|bootstrap| bootstrap.cluster) {
            self.forebears = forebears;
        }
        (self.cluster, self.sighting) = (theirs.map(|bootstrap| bootstrap.cluster), None);
        (self.rejection, self.is_stranded, self.closed_node) = (None, false, None);
        self.is_restored = theirs.is_some_and(|bootstrap| bootstrap.restore_from.is_some());
        // A restored cluster that has shown nothing is not passed on.
        self.publish(before.filter(|_| self.forebears.is_some()));
        Ok(())
    }
}

/// Its cluster.
impl Endpoints {
    /// It keeps to the cluster of the others that have `shared`.
    pub(crate) fn sharing(mut self, shared: SharedHome) -> Self {
        self.home.shared = Some(shared);
        self
    }

    /// Whether the client's cluster began with a restore.
    pub fn is_restored(&self) -> bool {
        self.home.is_restored
    }

    /// Why it does not use a restored cluster that it has met, while its own is out of reach.
    pub(crate) fn rejection(&self) -> Option<&str> {
        self.home.rejection.as_deref()
    }

    pub(crate) fn may_be_a_drill(&self) -> bool {
        self.home.may_be_a_drill()
    }

    /// Whether it began in a drill that has gone, and another restore is in its place.
    pub(crate) fn is_stranded(&self) -> bool {
        self.home.is_stranded
    }

    /// A node that it has passed over because a restore has closed that, while it has found no other.
    pub(crate) fn closed_node(&self) -> Option<&Address> {
        self.home.closed_node.as_ref()
    }

    /// What a checkpoint that is taken now says of its cluster.
    pub(crate) fn mark(&self) -> Option<RestoreMark> {
        self.home.mark()
    }

    /// Fails if `place` was taken in a restored cluster that the client's does not descend from.
    pub(crate) fn check_descent(&self, place: &Checkpoint) -> Result<(), crate::Error> {
        let is_valid = place.taken_in.is_none_or(|mark| self.home.descends_from(mark));
        if is_valid { Ok(()) } else { Err(crate::Error::TakenInAnotherRestore) }
    }
}
