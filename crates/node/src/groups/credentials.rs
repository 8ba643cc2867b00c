//! The map, as a coordinator needs it to judge whose each group is.

use tidelog_control::Map;
use tidelog_groups::Credentials;
use tidelog_protocol::{Credential, CredentialId, StreamId};

pub(super) struct InMap<'a>(pub &'a Map);

impl Credentials for InMap<'_> {
    fn get(&self, id: CredentialId) -> Option<&Credential> {
        self.0.credential(id)
    }

    fn reserving(&self, group: &str) -> Vec<&Credential> {
        self.0.credentials_reserving(group).collect()
    }

    fn has_older(&self) -> bool {
        self.0.has_credentials_older_than_owners()
    }

    fn name_of(&self, stream: StreamId) -> Option<&str> {
        self.0.stream(stream).map(|it| it.name.as_str())
    }
}
