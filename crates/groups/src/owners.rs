//! Whose each group is, in a secured cluster.
//!
//! | a group that | may be joined and committed to by |
//! |---|---|
//! | matches some credential's `--groups` | those credentials, and their successors |
//! | has an owner | credentials of the owner's name, and their successors |
//! | is from before there were owners | the credentials of that time, and their successors |
//! | is none of those | anybody, who thereby becomes its owner |
//!
//! An administrator of its streams may use any group, but be a member of another's Kafka group only with `admin` on all streams:
//! a member can take or withhold the slots of whatever any member subscribes to. Questions are not judged here, nor changes that only administrators may make.
//!
//! The coordinator judges, since that takes the map. It judges each request again as it goes into an entry, and the entry ends
//! with the [`Claim`]s. Only one entry is under way at a time, so no verdict is stale when it is applied.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::kafka_group::{self, Action, Offsets};
use tidelog_protocol::wire::kafka_transaction as transaction;
use tidelog_protocol::wire::{Call, Caller, GroupChange, GroupName, GroupRequest, GroupResponse, Refusal};
use tidelog_protocol::{Credential, CredentialId, Right, StreamId};

use crate::queue::{Queue, Waiting};
use crate::shard::{CoordinatorShard, Step};

/// What a coordinator's map knows of credentials.
pub trait Credentials {
    /// One credential.
    fn get(&self, id: CredentialId) -> Option<&Credential>;
    /// The valid credentials whose patterns match this group's name.
    fn reserving(&self, group: &str) -> Vec<&Credential>;
    /// Whether any was issued before groups had owners.
    fn has_older(&self) -> bool;
    /// A stream's name.
    fn name_of(&self, stream: StreamId) -> Option<&str>;
}

/// The name of each group's owner, for as long as the group exists. One that an administrator has made for others has `None`.
/// A group that is not here is from before there were owners, or from before its cluster was secured.
pub(crate) type Owners = BTreeMap<GroupName, Option<String>>;

/// Gives a group an owner, unless the step that used it is refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// That step's place in the entry.
    pub step: usize,
    pub group: GroupName,
    pub owner: Option<String>,
}

/// How a request uses its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Use {
    /// It joins, or commits as a member or in a transaction.
    Consuming,
    /// It sets offsets from outside, as a tool does. An administrator does that for others.
    Setting,
    /// It acts for a member that has joined.
    Continuing,
}

impl Use {
    fn of(request: &GroupRequest) -> Option<(GroupName, Self)> {
        let how = match request {
            GroupRequest::Change(_, change) => match change {
                GroupChange::Heartbeat(_)
                | GroupChange::Create(_)
                | GroupChange::CreateOnce(..)
                | GroupChange::CreateAtEarliest(..) => Self::Consuming,
                GroupChange::Reset(..)
                | GroupChange::ResetToEarliest(..)
                | GroupChange::Dated { .. }
                | GroupChange::DatedToEarliest(..) => Self::Setting,
                GroupChange::ConnectionClosed(_) | GroupChange::LifelineClosed { .. } => Self::Continuing,
                GroupChange::Delete(_) | GroupChange::Skip(..) => return None,
            },
            GroupRequest::Kafka(_, _, action) => match **action {
                Action::Join(_)
                | Action::JoinComparingTopics(_)
                | Action::Beat(_)
                | Action::Commit(Some(_), ..) => Self::Consuming,
                Action::Commit(None, ..) => Self::Setting,
                Action::AwaitJoin(_)
                | Action::Sync(..)
                | Action::Heartbeat(_)
                | Action::Leave(..)
                | Action::Resolve(..) => Self::Continuing,
                Action::TakeTicket | Action::Fetch(_) | Action::FetchStable(_) | Action::Describe => {
                    return None;
                }
                Action::Delete(_) | Action::DeleteOffsets(..) => return None,
            },
            GroupRequest::Transaction(it) if matches!(it.action, transaction::Action::Stage(..)) => {
                Self::Consuming
            }
            GroupRequest::Transaction(_)
            | GroupRequest::List(_)
            | GroupRequest::ListKafka(..)
            | GroupRequest::Describe(_) => {
                return None;
            }
        };
        Some((request.group()?, how))
    }
}

/// What one credential is to one group, by the map.
#[derive(Debug)]
struct User {
    name: String,
    /// The names of the credentials that it has replaced.
    former_names: BTreeSet<String>,
    /// Some credential's `--groups` has the group's name, and it is that one, a successor, or one that that replaces.
    has_reservation: bool,
    is_admin: bool,
    older_groups: OlderGroups,
}

/// Who may use the groups from before there were owners.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum OlderGroups {
    /// No credential had been issued, so they go to whoever uses them first.
    Unclaimed,
    Ours,
    Theirs,
}

/// What a request that is allowed does to its group's owner.
#[derive(Debug, PartialEq, Eq)]
enum Verdict {
    Leave,
    Give(Option<String>),
}

impl User {
    fn new(
        credential: &Credential,
        (group, request): (&GroupName, &GroupRequest),
        shard: &CoordinatorShard,
        credentials: &impl Credentials,
    ) -> Result<Self, String> {
        let reserving = credentials.reserving(group.name());
        let has_reservation =
            reserving.iter().any(|it| credential.succeeds(&it.name) || credential.origin() == it.origin());
        let named = || offsets_in(request).into_iter().flat_map(Offsets::keys).map(String::as_str);
        let topics = match group {
            GroupName::Native(key) => Vec::from_iter(credentials.name_of(key.stream)),
            GroupName::Kafka(_) if is_about_members(request) => Vec::new(),
            GroupName::Kafka(name) if shard.has(group) => shard.kafka().topics_of(name),
            // Any tenant administers some topic, and could take a reserved name with an offset of that.
            GroupName::Kafka(_) if !reserving.is_empty() => Vec::new(),
            GroupName::Kafka(_) => named().collect(),
        };
        // Those that the request would add count too, or a right on one topic would set another's offsets.
        let administers = |topic| credential.allows(Right::Admin, Some(topic));
        let is_admin = credential.allows(Right::Admin, None)
            || !topics.is_empty() && topics.into_iter().chain(named()).all(administers);
        if let Some(other) = reserving.first().filter(|_| !has_reservation && !is_admin) {
            return Err(format!("is reserved for credential `{}`", other.name));
        }
        let older_groups = match credentials.has_older() {
            false => OlderGroups::Unclaimed,
            true if credential.succession.is_newer_than_owners => OlderGroups::Theirs,
            true => OlderGroups::Ours,
        };
        let (name, former_names) = (credential.name.clone(), credential.succession.former_names.clone());
        Ok(Self { name, former_names, has_reservation, is_admin, older_groups })
    }

    /// `owner` is the group's row in [`Owners`].
    fn judge(&self, how: Use, exists: bool, owner: Option<&Option<String>>) -> Result<Verdict, String> {
        let is_older = exists && owner.is_none() && self.older_groups != OlderGroups::Unclaimed;
        let take = || Verdict::Give(Some(self.name.clone()));
        Ok(match owner.and_then(Option::as_ref) {
            Some(owner) if *owner == self.name || self.former_names.contains(owner) => Verdict::Leave,
            _ if self.has_reservation => {
                if how == Use::Continuing {
                    Verdict::Leave
                } else {
                    take()
                }
            }
            Some(_) if self.is_admin => Verdict::Leave,
            Some(owner) => return Err(format!("belongs to credential `{owner}`")),
            None if is_older && !self.is_admin && self.older_groups == OlderGroups::Theirs => {
                return Err("belongs to the credentials from before the upgrade".into());
            }
            None if is_older || how == Use::Continuing => Verdict::Leave,
            None if how == Use::Setting && self.is_admin => {
                if exists {
                    Verdict::Leave
                } else {
                    Verdict::Give(None)
                }
            }
            None => take(),
        })
    }
}

/// The answer to a call.
type Answer = Result<GroupResponse, Refusal>;

/// A coordinator's note of whose its waiting requests are. Without security it is empty, and all is allowed.
#[derive(Debug, Default)]
pub(crate) struct Users {
    /// A connection has one credential.
    by_caller: BTreeMap<(Caller, GroupName), User>,
    /// Those that have nothing waiting are dropped when there are more than this.
    prune_above: usize,
}

impl Users {
    /// Fails with the answer if the request must not even wait its turn.
    pub fn admit(
        &mut self,
        (caller, id): (Caller, CredentialId),
        request: &GroupRequest,
        shard: &CoordinatorShard,
        credentials: &impl Credentials,
    ) -> Result<(), Box<Answer>> {
        let Some((group, how)) = Use::of(request) else { return Ok(()) };
        let credential = credentials
            .get(id)
            .ok_or_else(|| ask_again("the coordinator has not heard of that credential"))?;
        let user = User::new(credential, (&group, request), shard, credentials)
            .and_then(|user| user.judge(how, shard.has(&group), shard.owners.get(&group)).map(|_| user))
            .map_err(|why| denial(request, &group, &why))?;
        self.by_caller.insert((caller, group), user);
        Ok(())
    }

    /// Takes out of `entry` what is not allowed after all, and gives its answers. The claims go by the places of the rest.
    pub fn screen(
        &self,
        entry: &mut Vec<Waiting>,
        shard: &CoordinatorShard,
    ) -> (Vec<Claim>, Vec<(Call, Answer)>) {
        let (mut claims, mut refusals, mut claimed, mut step) = (Vec::new(), Vec::new(), BTreeMap::new(), 0);
        if self.by_caller.is_empty() {
            return (claims, refusals);
        }
        entry.retain(|waiting| {
            let verdict = self.judge(waiting, shard, &mut claimed);
            let is_kept = verdict.is_ok();
            match verdict {
                Ok(claim) => claims.extend(claim.map(|(group, owner)| Claim { step, group, owner })),
                Err(answer) => refusals.extend(waiting.0.map(|call| (call, *answer))),
            }
            step += usize::from(is_kept);
            is_kept
        });
        (claims, refusals)
    }

    /// `claimed` has who is about to own each group that an earlier step of the entry claims.
    fn judge(
        &self,
        waiting: &Waiting,
        shard: &CoordinatorShard,
        claimed: &mut Owners,
    ) -> Result<Option<(GroupName, Option<String>)>, Box<Answer>> {
        let (Some(call), Step::Request(request)) = waiting else { return Ok(None) };
        let Some((group, how)) = Use::of(request) else { return Ok(None) };
        let Some(user) = self.by_caller.get(&(call.caller, group.clone())) else { return Ok(None) };
        match user.judge(how, shard.has(&group), shard.owners.get(&group)) {
            Err(why) => Err(denial(request, &group, &why)),
            Ok(Verdict::Leave) => Ok(None),
            // That step may yet be refused, so nobody can say whose the group will be.
            Ok(Verdict::Give(owner)) if *claimed.entry(group.clone()).or_insert(owner.clone()) != owner => {
                Err(ask_again("another credential is taking that group"))
            }
            Ok(Verdict::Give(owner)) => Ok(Some((group, owner))),
        }
    }

    /// Forgets those that have nothing in `queue`, at a cost in proportion to how many it has noted.
    pub fn prune(&mut self, queue: &Queue) {
        if queue.is_empty() {
            *self = Self::default();
        } else if self.by_caller.len() > self.prune_above {
            let waiting = BTreeSet::from_iter(queue.iter().filter_map(|waiting| match waiting {
                (Some(call), Step::Request(request)) => Some((call.caller, request.group()?)),
                _ => None,
            }));
            self.by_caller.retain(|key, _| waiting.contains(key));
            self.prune_above = 2 * self.by_caller.len();
        }
    }
}

/// Whether it acts for a member of a Kafka group, or removes one.
fn is_about_members(request: &GroupRequest) -> bool {
    matches!(request, GroupRequest::Kafka(_, _, action) if !matches!(**action, Action::Commit(None, ..)))
}

fn offsets_in(request: &GroupRequest) -> Option<&Offsets> {
    match request {
        GroupRequest::Kafka(_, _, action) if let Action::Commit(.., offsets) = &**action => Some(offsets),
        GroupRequest::Transaction(it) if let transaction::Action::Stage(.., offsets) = &it.action => {
            Some(offsets)
        }
        _ => None,
    }
}

fn ask_again(why: &str) -> Box<Answer> {
    Err(Refusal::Unavailable(why.into())).into()
}

fn denial(request: &GroupRequest, group: &GroupName, why: &str) -> Box<Answer> {
    let error = kafka_group::Error::Unauthorized;
    Box::new(match request {
        GroupRequest::Kafka(..) => Ok(GroupResponse::Kafka(Err(error))),
        GroupRequest::Transaction(_) => Ok(GroupResponse::Transaction(Err(transaction::Error::Group(error)))),
        _ => Err(Refusal::Denied(format!(
            "group `{}` {why}: use another group, or ask for a credential with `--groups`",
            group.name()
        ))),
    })
}
