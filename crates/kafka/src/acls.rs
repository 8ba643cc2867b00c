//! A credential's rights, as Kafka's ACLs. Each right is one ACL, so what is made reads back as it was given.

use kafka_protocol::ResponseError::InvalidRequest;
use tidelog_protocol::{AUDIT_STREAM, Credential, CredentialId, Grant, Right, RightSet, Stream};

use crate::error::{Error, Result};

/// In a filter, for any of the codes below.
const ANY: i8 = 1;

const TOPIC: i8 = 2;
const GROUP: i8 = 3;
const CLUSTER: i8 = 4;
const TRANSACTIONAL_ID: i8 = 5;

/// In a filter, the ACLs that bear on a name.
const MATCH: i8 = 2;
const LITERAL: i8 = 3;
const PREFIXED: i8 = 4;

const ALL: i8 = 2;
const READ: i8 = 3;
const OPERATIONS: [(i8, Right); 5] = [
    (ALL, Right::Admin),
    (READ, Right::Consume),
    (4, Right::Produce),
    (5, Right::Create),
    (8, Right::Describe),
];

pub(crate) const ALLOW: i8 = 3;
pub(crate) const ANY_HOST: &str = "*";
const CLUSTER_NAME: &str = "kafka-cluster";
/// `admin` on `*` covers the cluster too, which `ALL` on every topic must not.
const EVERY_STREAM_ALONE: &str = "**";

/// What an ACL allows.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Acl {
    pub resource_type: i8,
    pub name: String,
    pub pattern_type: i8,
    pub operation: i8,
}

/// Picks some ACLs.
pub(crate) struct Filter<'a> {
    pub resource_type: i8,
    pub name: Option<&'a str>,
    pub pattern_type: i8,
    pub operation: i8,
    pub principal: Option<&'a str>,
    pub host: Option<&'a str>,
    pub permission: i8,
}

/// A client's user name is its credential's id.
pub(crate) fn principal_of(id: CredentialId) -> String {
    format!("User:{id}")
}

pub(crate) fn credential_in(principal: &str) -> Result<CredentialId> {
    let id = principal
        .strip_prefix("User:")
        .and_then(|it| it.parse().ok())
        .filter(|id| principal_of(*id) == principal);
    id.ok_or_else(|| {
        invalid("a principal is `User:` and a credential's id, as `tidelog credential list` shows it")
    })
}

/// Each of a credential's ACLs, with the one right that it stands for.
pub(crate) fn acls_of(credential: &Credential) -> impl Iterator<Item = (Acl, RightSet)> {
    let of_streams = credential.grants.iter().map(|grant| {
        let (operation, _) =
            *OPERATIONS.iter().find(|(_, it)| *it == grant.right).expect("each right has one");
        let acl = match (grant.stream.as_deref(), grant.right) {
            (None, Right::Admin) => Acl::on(CLUSTER, CLUSTER_NAME, ALL),
            (None | Some(EVERY_STREAM_ALONE), _) => Acl::on(TOPIC, "*", operation),
            (Some(pattern), _) => Acl::on(TOPIC, pattern, operation),
        };
        (acl, RightSet { grants: vec![grant.clone()], ..RightSet::default() })
    });
    let of_groups = credential.groups.iter().map(|pattern| {
        (Acl::on(GROUP, pattern, READ), RightSet { groups: vec![pattern.clone()], ..RightSet::default() })
    });
    of_streams.chain(of_groups).filter(|_| !credential.revoked)
}

impl Acl {
    /// Kafka has no `*` but at the end, so any other pattern is shown as a name.
    fn on(resource_type: i8, pattern: &str, operation: i8) -> Self {
        let (name, pattern_type) = match pattern.strip_suffix('*') {
            Some(prefix) if !prefix.is_empty() && !prefix.contains('*') => (prefix, PREFIXED),
            _ => (pattern, LITERAL),
        };
        Self { resource_type, name: name.into(), pattern_type, operation }
    }

    /// The right that it stands for. One that would allow anything else here than in Kafka is refused.
    pub fn right(&self) -> Result<RightSet> {
        let pattern = match (self.pattern_type, self.name.as_str()) {
            (LITERAL, "*") => "*".into(),
            (_, name) if name.is_empty() || name.len() > 127 || name.contains('*') => {
                return Err(invalid(
                    "a resource's name has 1 to 127 bytes, and no `*`: for a prefix, use PREFIXED",
                ));
            }
            (LITERAL, name) => name.to_owned(),
            (PREFIXED, prefix) => format!("{prefix}*"),
            _ => return Err(invalid("a pattern's type is LITERAL or PREFIXED")),
        };
        let right = OPERATIONS.iter().find(|(it, _)| *it == self.operation).map(|(_, right)| *right);
        let grant = match (self.resource_type, right) {
            (TOPIC, Some(Right::Admin)) if pattern == "*" => {
                Grant { right: Right::Admin, stream: Some(EVERY_STREAM_ALONE.into()) }
            }
            (TOPIC, Some(right)) if pattern == "*" => Grant { right, stream: None },
            (TOPIC, Some(right)) => {
                Stream::check_name(&self.name)
                    .or_else(|rule| (pattern == AUDIT_STREAM).then_some(()).ok_or(invalid(rule)))?;
                Grant { right, stream: Some(pattern) }
            }
            (TOPIC, None) => {
                return Err(invalid("on a topic, tidelog has READ, WRITE, DESCRIBE, CREATE and ALL"));
            }
            (GROUP, _) if pattern == "*" => {
                return Err(invalid(
                    "that would reserve every group. With no ACL, a consumer may use any group that is not another's",
                ));
            }
            (GROUP, Some(Right::Consume)) => {
                return Ok(RightSet { groups: vec![pattern], ..RightSet::default() });
            }
            (GROUP, _) => {
                return Err(invalid(
                    "on a group, tidelog has only READ. Its other rights come from its topics",
                ));
            }
            (CLUSTER, Some(Right::Admin)) if pattern == CLUSTER_NAME => {
                Grant { right: Right::Admin, stream: None }
            }
            (CLUSTER, _) => {
                return Err(invalid("on the cluster, tidelog has only ALL. Idempotent writes need no ACL"));
            }
            (TRANSACTIONAL_ID, _) => {
                return Err(invalid("a transactional id needs no ACL: its rights come from its topics"));
            }
            _ => return Err(invalid("tidelog has ACLs on topics, groups and the cluster")),
        };
        Ok(RightSet { grants: vec![grant], ..RightSet::default() })
    }
}

impl Filter<'_> {
    pub fn check(&self) -> Result<()> {
        let is_known =
            [self.resource_type, self.pattern_type, self.operation, self.permission].iter().all(|it| *it > 0);
        if is_known { Ok(()) } else { Err(invalid("the filter has an UNKNOWN part")) }
    }

    pub fn picks_holder(&self, id: CredentialId) -> bool {
        matches!(self.permission, ANY | ALLOW)
            && self.host.is_none_or(|it| it == ANY_HOST)
            && self.principal.is_none_or(|it| it == principal_of(id))
    }

    pub fn picks(&self, acl: &Acl) -> bool {
        let is_named = |name: &str| match (self.pattern_type, acl.pattern_type) {
            (MATCH, PREFIXED) => name.starts_with(&acl.name),
            (MATCH, _) => tidelog_protocol::matches_pattern(&acl.name, name),
            _ => name == acl.name,
        };
        [ANY, acl.resource_type].contains(&self.resource_type)
            && [ANY, acl.operation].contains(&self.operation)
            && [ANY, MATCH, acl.pattern_type].contains(&self.pattern_type)
            && self.name.is_none_or(is_named)
    }
}

pub(crate) fn invalid(why: &str) -> Error {
    Error::new(InvalidRequest, why)
}
