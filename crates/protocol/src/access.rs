//! Who may do what. A [`Credential`] holds no secret, so it can be replicated, listed and logged freely.

mod legacy;

use std::collections::BTreeSet;
use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Numbered;

/// The stream that has a secured cluster's audit trail. Nobody can give that name to another.
pub const AUDIT_STREAM: &str = "@audit";

/// The public half of a credential. It prints as 32 hex digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CredentialId(#[serde(with = "postcard::fixint::le")] pub u128);

impl CredentialId {
    /// The credential that a cluster is born with. It may do anything until it is revoked.
    pub const FIRST: Self = Self(0);
}

/// What the holder of a secret may do.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
#[legacy(legacy)]
#[named_in_text]
pub struct Credential {
    /// What clients present.
    pub id: CredentialId,
    /// What people call it.
    pub name: String,
    /// What it allows.
    pub grants: Vec<Grant>,
    /// A revoked credential is remembered, so that it can be told from one that a node has yet to hear of.
    pub revoked: bool,
    /// How fast it may write and read. A revoked credential has none.
    pub quota: Quota,
    /// Patterns of the consumer groups that it may use, whoever has used them first. Others may not use those.
    #[number(1)]
    pub groups: Vec<String>,
    /// The credential whose groups and Kafka producers it takes over.
    #[number(2)]
    pub replaces: Option<CredentialId>,
    /// What it has from earlier credentials. The map sets it, and ignores what a client gives.
    #[number(3)]
    pub succession: Succession,
    /// How often rights have been withdrawn from it. Only the map sets this too.
    #[number(4)]
    pub withdrawals: u64,
}

/// Some of a credential's rights, as it lists them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RightSet {
    /// Over streams.
    pub grants: Vec<Grant>,
    /// Patterns of [consumer groups](Credential::groups).
    pub groups: Vec<String>,
}

/// A change to a credential's rights. Its secret stays the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RightsChange {
    /// Adds those that it lacks.
    Grant(RightSet),
    /// Takes these away. It must have each of them, in the same words.
    Withdraw(RightSet),
}

impl RightSet {
    /// Each as people write it, such as `consume:fleet.*` or `groups:billing`.
    pub fn words(&self) -> impl Iterator<Item = String> {
        self.grants.iter().map(Grant::to_string).chain(self.groups.iter().map(|it| format!("groups:{it}")))
    }
}

/// What a credential has from the one that it replaces, and from earlier ones of its name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
#[named_in_text]
pub struct Succession {
    /// The first of the chain that it replaces.
    pub origin: Option<CredentialId>,
    /// Their names, other than its own.
    pub former_names: BTreeSet<String>,
    /// It and all of those were issued since groups have had owners.
    pub is_newer_than_owners: bool,
}

/// Whether `name` matches `pattern`, in which each `*` stands for any text.
///
/// `name` may be a pattern too. Then all that it matches does so.
pub fn matches_pattern(pattern: &str, name: &str) -> bool {
    let mut parts = pattern.split('*');
    let Some(rest) = parts.next().and_then(|first| name.strip_prefix(first)) else { return false };
    let Some(last) = parts.next_back() else { return rest.is_empty() };
    parts.try_fold(rest, |rest, part| Some(rest.split_once(part)?.1)).is_some_and(|rest| rest.ends_with(last))
}

/// The bytes of records that a credential may move in a second, at each node. `None` sets no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// Through that node as their entry node.
    pub write_bytes_per_s: Option<NonZeroU64>,
    /// From that node's replicas and files.
    pub read_bytes_per_s: Option<NonZeroU64>,
}

/// A change to a [`Quota`]. A half that is `None` stays as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaChange {
    /// The new [`Quota::write_bytes_per_s`].
    pub write: Option<Option<NonZeroU64>>,
    /// The new [`Quota::read_bytes_per_s`].
    pub read: Option<Option<NonZeroU64>>,
}

impl Quota {
    /// The quota after `change`.
    #[must_use]
    pub fn changed(self, change: QuotaChange) -> Self {
        Self {
            write_bytes_per_s: change.write.unwrap_or(self.write_bytes_per_s),
            read_bytes_per_s: change.read.unwrap_or(self.read_bytes_per_s),
        }
    }
}

/// One right over some streams, or over all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// What is allowed.
    pub right: Right,
    /// A stream's name, or a [pattern](matches_pattern). Without one it covers every stream, and [`Right::Admin`] covers the cluster too.
    pub stream: Option<String>,
}

/// A kind of access to a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Right {
    /// Writing records.
    Produce,
    /// Reading records, alone or in a group.
    Consume,
    /// Every other right, and configuring, resharding and deleting.
    Admin,
    /// Seeing its settings, its partitions and where those end. Any other right includes this.
    Describe,
    /// Creating it.
    Create,
}

/// A secret on its way over the wire. It never shows in a log.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hidden(pub [u8; 32]);

impl Credential {
    /// A valid one that has only these grants.
    pub fn new(id: CredentialId, name: &str, grants: Vec<Grant>) -> Self {
        let (revoked, quota, groups, replaces, succession, withdrawals) = Default::default();
        Self { id, name: name.into(), grants, revoked, quota, groups, replaces, succession, withdrawals }
    }

    /// Whose its Kafka producers are. A replacement has the same, so a producer that changes over keeps its sequence numbers.
    pub fn origin(&self) -> CredentialId {
        self.succession.origin.unwrap_or(self.id)
    }

    /// Whether it has what belongs to credentials of this name.
    pub fn succeeds(&self, name: &str) -> bool {
        self.name == name || self.succession.former_names.contains(name)
    }

    /// What it lists.
    pub fn rights(&self) -> RightSet {
        RightSet { grants: self.grants.clone(), groups: self.groups.clone() }
    }

    /// Whether it was made to see every stream's figures. To lose its last right does not make it that.
    pub fn is_monitor(&self) -> bool {
        self.grants.is_empty() && self.withdrawals == 0
    }

    /// Whether it may write to any stream.
    pub fn may_write_somewhere(&self) -> bool {
        !self.revoked && self.grants.iter().any(|grant| matches!(grant.right, Right::Produce | Right::Admin))
    }

    /// Whether it has `right` over `stream`. `None` asks about all streams and the cluster itself.
    pub fn allows(&self, right: Right, stream: Option<&str>) -> bool {
        // Only nodes write the trail, and only who is given it by name reads it, or the cluster's administrators.
        if stream == Some(AUDIT_STREAM) {
            let is_named = |it: &Grant| it.stream.as_deref() == stream && it.right.includes(Right::Consume);
            let is_reader =
                Right::Consume.includes(right) && self.grants.iter().any(is_named) && !self.revoked;
            return is_reader || right != Right::Produce && self.allows(Right::Admin, None);
        }
        let covers = |grant: &Grant| {
            grant.stream.as_ref().is_none_or(|pattern| stream.is_some_and(|it| matches_pattern(pattern, it)))
        };
        !self.revoked && self.grants.iter().any(|grant| covers(grant) && grant.right.includes(right))
    }

    /// The same, with the refusal if it has not.
    pub fn require(&self, right: Right, stream: Option<&str>) -> Result<(), crate::wire::Refusal> {
        if self.allows(right, stream) {
            return Ok(());
        }
        let (name, stream) = (&self.name, stream.unwrap_or("*"));
        let why = format!("credential `{name}` lacks the right {right}:{stream}: ask for one that has it");
        Err(crate::wire::Refusal::Denied(why))
    }
}

impl Right {
    fn includes(self, other: Self) -> bool {
        self == other || self == Self::Admin || other == Self::Describe
    }
}

impl FromStr for CredentialId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u128::from_str_radix(text, 16).map(Self).map_err(|_| "a credential's id is 32 hex digits")
    }
}

impl fmt::Display for CredentialId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl fmt::Debug for CredentialId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl fmt::Debug for Hidden {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Hidden(..)")
    }
}

impl fmt::Display for Right {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Produce => "produce",
            Self::Consume => "consume",
            Self::Admin => "admin",
            Self::Describe => "describe",
            Self::Create => "create",
        })
    }
}

impl fmt::Display for Grant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.right, self.stream.as_deref().unwrap_or("*"))
    }
}

#[test]
fn a_star_stands_for_any_text_and_nothing_else_does() {
    let cases = [
        (
            "fleet.eu.*",
            ["fleet.eu.", "fleet.eu.readings", "fleet.eu.de.*"],
            ["fleet.eu", "fleetXeu.a", "fleet.*"],
        ),
        (
            "*.readings",
            [".readings", "a.readings.readings", "eu*.readings"],
            ["readings", "a.readings2", "*"],
        ),
        ("ab*ba", ["abba", "ab-ba", "abbaba"], ["aba", "ab", "abbab"]),
        ("a*b*b", ["abb", "a1b2b", "abbb"], ["ab", "abba", "bab"]),
    ];
    for (pattern, matching, others) in cases {
        assert!(matching.iter().all(|name| matches_pattern(pattern, name)), "{pattern}");
        assert!(!others.iter().any(|name| matches_pattern(pattern, name)), "{pattern}");
    }
    assert!(
        matches_pattern("vans", "vans")
            && !matches_pattern("vans", "vans2")
            && !matches_pattern("vans", "van*")
    );
    let region = Credential::new(
        CredentialId(1),
        "region",
        vec![Grant { right: Right::Admin, stream: Some("**".into()) }],
    );
    assert!(region.allows(Right::Consume, Some("vans")) && !region.allows(Right::Admin, None));
}
