//! The credentials that have been issued. They count only on nodes that run with security.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{
    Credential, CredentialId, Grant, Numbered, Quota, QuotaChange, Right, RightSet, RightsChange, Succession,
    Version, matches_pattern,
};

use super::Map;
use crate::Edit;

const MAX_CREDENTIALS: usize = 100_000;
const MAX_GRANTS: usize = 100;
const MAX_NAME_BYTES: usize = 128;

#[derive(Clone, Debug, PartialEq, Numbered)]
pub(super) struct Keyring {
    by_id: BTreeMap<CredentialId, Credential>,
    /// Changes of rights count too.
    revocations: u64,
    /// The map's index at the last of those.
    #[number(1)]
    last_revoked_at: u64,
    /// The valid credentials that have patterns of groups.
    #[number(2)]
    reserving: BTreeSet<CredentialId>,
    /// How many have been issued since groups have had owners.
    #[number(3)]
    newer_than_owners: usize,
}

impl Default for Keyring {
    fn default() -> Self {
        let grants = vec![Grant { right: Right::Admin, stream: None }];
        let first = Credential::new(CredentialId::FIRST, "admin", grants);
        let (revocations, last_revoked_at, reserving, newer_than_owners) = Default::default();
        Self { by_id: [(first.id, first)].into(), revocations, last_revoked_at, reserving, newer_than_owners }
    }
}

impl Keyring {
    pub fn issue(&mut self, credential: &Credential, version: Version) -> Result<(), Refusal> {
        let Credential { id, groups, replaces, .. } = credential;
        if let Some(replaced) = replaces {
            self.named(*replaced)?;
        }
        check_size(credential)?;
        let complaint = if self.by_id.len() >= MAX_CREDENTIALS {
            format!("the cluster has issued {MAX_CREDENTIALS} credentials, which is its limit")
        } else if self.by_id.contains_key(id) {
            format!("credential {id} has been issued before")
        } else {
            let has_owners = version >= Version::SIXTH;
            let succession = if has_owners { self.succession_of(credential) } else { Succession::default() };
            self.newer_than_owners += usize::from(has_owners);
            self.reserving.extend((!groups.is_empty() && !credential.revoked).then_some(*id));
            self.by_id.insert(*id, Credential { succession, withdrawals: 0, ..credential.clone() });
            return Ok(());
        };
        Err(Refusal::Invalid(complaint))
    }

    /// To be called `admin` is not to succeed the first credential, which nobody named.
    fn succession_of(&self, new: &Credential) -> Succession {
        let replaced = new.replaces.and_then(|id| self.by_id.get(&id));
        let namesakes = self.by_id.values().filter(|it| it.name == new.name && it.id != CredentialId::FIRST);
        let earlier = namesakes.chain(replaced);
        let names = earlier.clone().flat_map(|it| it.succession.former_names.iter().chain([&it.name]));
        Succession {
            origin: replaced.map(Credential::origin),
            former_names: names.filter(|name| **name != new.name).cloned().collect(),
            is_newer_than_owners: earlier.into_iter().all(|it| it.succession.is_newer_than_owners),
        }
    }

    /// `index` is the map's.
    pub fn revoke(&mut self, id: CredentialId, index: u64) -> Result<(), Refusal> {
        self.check_other_administrator(id)?;
        let credential = self.named(id)?;
        (credential.revoked, credential.quota) = (true, Quota::default());
        self.reserving.remove(&id);
        (self.revocations, self.last_revoked_at) = (self.revocations + 1, index);
        Ok(())
    }

    fn check_other_administrator(&self, id: CredentialId) -> Result<(), Refusal> {
        if self.by_id.values().any(|other| other.id != id && other.allows(Right::Admin, None)) {
            return Ok(());
        }
        let complaint =
            "nobody could administer the cluster without it: first create another with `--admin '*'`";
        Err(Refusal::Invalid(complaint.into()))
    }

    /// `index` is the map's.
    pub fn change_rights(
        &mut self,
        id: CredentialId,
        change: &RightsChange,
        index: u64,
    ) -> Result<(), Refusal> {
        let mut credential = self.named(id)?.clone();
        if credential.revoked {
            return Err(Refusal::Invalid(format!("credential {id} is revoked")));
        } else if id == CredentialId::FIRST {
            return Err(Refusal::Invalid(
                "the rights of admin.toml never change: revoke it, once there is another".into(),
            ));
        }
        match change {
            RightsChange::Grant(more) => {
                check_size(&Credential {
                    groups: more.groups.clone(),
                    ..Credential::new(id, "", more.grants.clone())
                })?;
                add_missing(&mut credential.grants, &more.grants);
                add_missing(&mut credential.groups, &more.groups);
                check_size(&credential)?;
            }
            RightsChange::Withdraw(fewer) => {
                let held = Vec::from_iter(credential.rights().words());
                if let Some(lacked) = fewer.words().find(|it| !held.contains(it)) {
                    let held = if held.is_empty() { "none".into() } else { held.join(", ") };
                    let name = &credential.name;
                    return Err(Refusal::NotFound(format!(
                        "credential `{name}` does not list {lacked}. It lists {held}"
                    )));
                }
                withdraw(&mut credential, fewer);
                if !credential.allows(Right::Admin, None) {
                    self.check_other_administrator(id)?;
                }
            }
        }
        self.replace(credential, index);
        Ok(())
    }

    fn replace(&mut self, credential: Credential, index: u64) {
        match credential.groups.is_empty() || credential.revoked {
            true => self.reserving.remove(&credential.id),
            false => self.reserving.insert(credential.id),
        };
        self.by_id.insert(credential.id, credential);
        (self.revocations, self.last_revoked_at) = (self.revocations + 1, index);
    }

    /// The node that took `edit` may not have heard of a withdrawal, and its caller must not win its rights back.
    pub fn may_still(&self, by: CredentialId, edit: &Edit) -> Result<(), Refusal> {
        let is_of_credentials =
            matches!(edit, Edit::Issue(_) | Edit::Revoke(_) | Edit::ChangeQuota(..) | Edit::ChangeRights(..));
        let demoted = self.by_id.get(&by).filter(|it| is_of_credentials && it.withdrawals > 0);
        demoted.map_or(Ok(()), |it| it.require(Right::Admin, None))
    }

    pub fn change_quota(&mut self, id: CredentialId, change: QuotaChange) -> Result<(), Refusal> {
        let credential = self.named(id)?;
        if credential.revoked {
            return Err(Refusal::Invalid(format!("credential {id} is revoked")));
        }
        credential.quota = credential.quota.changed(change);
        Ok(())
    }

    fn named(&mut self, id: CredentialId) -> Result<&mut Credential, Refusal> {
        let unknown = format!("there is no credential {id}: `tidelog credential list` lists them all");
        self.by_id.get_mut(&id).ok_or(Refusal::NotFound(unknown))
    }
}

fn check_size(Credential { name, grants, groups, .. }: &Credential) -> Result<(), Refusal> {
    let mut names = grants.iter().flat_map(|grant| &grant.stream).chain(groups).chain([name]);
    if grants.len() + groups.len() <= MAX_GRANTS && names.all(|name| name.len() <= MAX_NAME_BYTES) {
        return Ok(());
    }
    Err(Refusal::Invalid(format!(
        "a credential has at most {MAX_GRANTS} grants, and a name at most {MAX_NAME_BYTES} bytes"
    )))
}

fn add_missing<T: Clone + PartialEq>(held: &mut Vec<T>, more: &[T]) {
    for item in more {
        if !held.contains(item) {
            held.push(item.clone());
        }
    }
}

fn withdraw(credential: &mut Credential, rights: &RightSet) {
    credential.grants.retain(|it| !rights.grants.contains(it));
    credential.groups.retain(|it| !rights.groups.contains(it));
    credential.withdrawals += 1;
}

impl Map {
    /// One credential, revoked or not.
    pub fn credential(&self, id: CredentialId) -> Option<&Credential> {
        self.keyring.by_id.get(&id)
    }

    /// Whether a credential is known to be revoked.
    pub fn is_revoked(&self, id: CredentialId) -> bool {
        self.credential(id).is_some_and(|credential| credential.revoked)
    }

    /// Every credential, revoked or not.
    pub fn credentials(&self) -> impl Iterator<Item = &Credential> {
        self.keyring.by_id.values()
    }

    /// The valid credentials whose patterns match this group's name.
    pub fn credentials_reserving(&self, group: &str) -> impl Iterator<Item = &Credential> {
        let with_patterns = self.keyring.reserving.iter().filter_map(|id| self.credential(*id));
        with_patterns.filter(move |it| it.groups.iter().any(|pattern| matches_pattern(pattern, group)))
    }

    /// Whether any but the first was issued before groups had owners.
    pub fn has_credentials_older_than_owners(&self) -> bool {
        self.keyring.by_id.len() > self.keyring.newer_than_owners + 1
    }

    /// A node whose map has this index knows of every revocation and change of rights. It is of no use after a restore, until the next.
    pub(crate) fn last_revoked_at(&self) -> u64 {
        self.keyring.last_revoked_at
    }

    /// For a restore: revokes what `other` has revoked, and withdraws what it has withdrawn, as long as that leaves an administrator.
    pub fn adopt_revocations(&mut self, other: &Self) {
        for Credential { id, .. } in other.credentials().filter(|it| it.revoked) {
            if !self.is_revoked(*id) {
                _ = self.keyring.revoke(*id, self.index);
            }
        }
        for theirs in other.credentials() {
            if let Some(ours) = self.credential(theirs.id).filter(|it| it.withdrawals < theirs.withdrawals) {
                let mut lost = ours.rights();
                lost.grants.retain(|it| !theirs.grants.contains(it));
                lost.groups.retain(|it| !theirs.groups.contains(it));
                _ = self.keyring.change_rights(theirs.id, &RightsChange::Withdraw(lost), self.index);
            }
        }
    }

    /// Rises whenever a credential is revoked, or its rights change.
    pub fn revocations(&self) -> u64 {
        self.keyring.revocations
    }
}

#[test]
fn a_credential_succeeds_its_namesakes_and_the_one_that_it_replaces() {
    let mut keyring = Keyring::default();
    let mut issue = |id, name, replaces: Option<u128>, version| {
        let forged = Succession { origin: Some(CredentialId(1)), ..Succession::default() };
        let (id, replaces) = (CredentialId(id), replaces.map(CredentialId));
        let new = Credential { replaces, succession: forged, ..Credential::new(id, name, Vec::new()) };
        keyring.issue(&new, version)?;
        let issued @ Credential { succession, .. } = &keyring.by_id[&id];
        Ok::<_, Refusal>((
            issued.origin().0,
            Vec::from_iter(succession.former_names.clone()).concat(),
            succession.is_newer_than_owners,
        ))
    };
    assert_eq!(issue(1, "a", None, Version::FIFTH), Ok((1, "".into(), false)));
    assert_eq!(issue(2, "b", Some(1), Version::SIXTH), Ok((1, "a".into(), false)));
    assert_eq!(issue(3, "b", None, Version::SIXTH), Ok((3, "a".into(), false)));
    assert_eq!(issue(4, "c", Some(2), Version::SIXTH), Ok((1, "ab".into(), false)));
    assert_eq!(issue(5, "admin", None, Version::SIXTH), Ok((5, "".into(), true)));
    assert!(matches!(issue(6, "d", Some(99), Version::SIXTH), Err(Refusal::NotFound(_))));
}

#[cfg(test)]
mod rights_tests {
    use tidelog_protocol::wire::Nonce;

    use super::*;
    use crate::Change;

    const OPS: CredentialId = CredentialId(1);

    fn everything() -> RightSet {
        RightSet { grants: vec![Grant { right: Right::Admin, stream: None }], groups: Vec::new() }
    }

    fn ask(map: &mut Map, by: CredentialId, edit: Edit) {
        let index = map.index() + 1;
        map.apply(index, &Change::Asked(Nonce(index), Ok(edit), Some(by)));
    }

    fn with_ops() -> Map {
        let mut map = Map::default();
        ask(&mut map, CredentialId::FIRST, Edit::Issue(Credential::new(OPS, "ops", everything().grants)));
        map
    }

    fn is_admin(map: &Map) -> bool {
        map.credential(OPS).unwrap().allows(Right::Admin, None)
    }

    #[test]
    fn a_change_that_was_on_its_way_wins_no_withdrawn_right_back() {
        let mut map = with_ops();
        ask(&mut map, CredentialId::FIRST, Edit::ChangeRights(OPS, RightsChange::Withdraw(everything())));
        ask(&mut map, OPS, Edit::ChangeRights(OPS, RightsChange::Grant(everything())));
        assert!(!is_admin(&map) && !map.credential(OPS).unwrap().is_monitor());
        ask(&mut map, CredentialId::FIRST, Edit::ChangeRights(OPS, RightsChange::Grant(everything())));
        assert!(is_admin(&map));
    }

    #[test]
    fn the_last_administrator_keeps_its_right() {
        let mut map = with_ops();
        ask(&mut map, OPS, Edit::Revoke(CredentialId::FIRST));
        ask(&mut map, OPS, Edit::ChangeRights(OPS, RightsChange::Withdraw(everything())));
        assert!(is_admin(&map));
    }

    #[test]
    fn a_salvage_keeps_a_withdrawal_that_any_folder_has() {
        let (mut restored, mut salvaged) = (with_ops(), with_ops());
        ask(
            &mut salvaged,
            CredentialId::FIRST,
            Edit::ChangeRights(OPS, RightsChange::Withdraw(everything())),
        );
        restored.adopt_revocations(&salvaged);
        assert!(!is_admin(&restored));
    }
}
