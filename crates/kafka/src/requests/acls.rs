//! Listing, making and deleting ACLs. It takes the right to administer the cluster.

use std::collections::BTreeMap;

use futures_util::{StreamExt, stream};
use kafka_protocol::ResponseError::{self, ClusterAuthorizationFailed, InvalidRequest, NotController};
use kafka_protocol::messages::create_acls_request::AclCreation;
use kafka_protocol::messages::create_acls_response::AclCreationResult;
use kafka_protocol::messages::delete_acls_response::{DeleteAclsFilterResult, DeleteAclsMatchingAcl};
use kafka_protocol::messages::describe_acls_response::{AclDescription, DescribeAclsResource};
use kafka_protocol::messages::{
    CreateAclsRequest, CreateAclsResponse, DeleteAclsRequest, DeleteAclsResponse, DescribeAclsRequest,
    DescribeAclsResponse,
};
use kafka_protocol::protocol::StrBytes;
use tidelog_client::Error as ClientError;
use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{Credential, CredentialId, RightSet, RightsChange};

use crate::acls::{ALLOW, ANY_HOST, Acl, Filter, acls_of, credential_in, invalid, principal_of};
use crate::context::Context;
use crate::error::{Error, Result};

/// Each waits for the nodes to hear of it.
const CHANGES_AT_ONCE: usize = 64;
/// Each is tried on every credential.
const MAX_FILTERS: usize = 1000;

macro_rules! filter_in {
    ($it:expr) => {
        Filter {
            resource_type: $it.resource_type_filter,
            name: $it.resource_name_filter.as_deref(),
            pattern_type: $it.pattern_type_filter,
            operation: $it.operation,
            principal: $it.principal_filter.as_deref(),
            host: $it.host_filter.as_deref(),
            permission: $it.permission_type,
        }
    };
}

pub(super) async fn describe(cx: &Context, request: DescribeAclsRequest) -> DescribeAclsResponse {
    let (filter, response) = (filter_in!(request), DescribeAclsResponse::default());
    let credentials = match credentials(cx).await.and_then(|all| filter.check().map(|()| all)) {
        Ok(all) => all,
        Err(error) => return response.with_error_code(error.kind.code()).with_error_message(error.message),
    };
    let mut resources = BTreeMap::<_, Vec<_>>::new();
    for (id, acl, _) in picked(&filter, &credentials) {
        let description = AclDescription::default()
            .with_principal(principal_of(id).into())
            .with_host(ANY_HOST.into())
            .with_operation(acl.operation)
            .with_permission_type(ALLOW);
        resources.entry((acl.resource_type, acl.name, acl.pattern_type)).or_default().push(description);
    }
    let describe = |((resource_type, name, pattern_type), acls): ((_, String, _), _)| {
        DescribeAclsResource::default()
            .with_resource_type(resource_type)
            .with_resource_name(name.into())
            .with_pattern_type(pattern_type)
            .with_acls(acls)
    };
    response.with_resources(resources.into_iter().map(describe).collect())
}

pub(super) async fn create(cx: &Context, request: CreateAclsRequest) -> CreateAclsResponse {
    let access = credentials(cx).await.map(drop);
    let wanted =
        Vec::from_iter(request.creations.iter().map(|it| access.clone().and_then(|()| right_in(it))));
    let outcomes = change(cx, wanted.iter().flatten().cloned(), RightsChange::Grant).await;
    let answer = |wanted: Result<(CredentialId, _)>| {
        let (code, message) = parts_of(wanted.and_then(|(id, _)| outcomes[&id].clone()));
        AclCreationResult::default().with_error_code(code).with_error_message(message)
    };
    CreateAclsResponse::default().with_results(wanted.into_iter().map(answer).collect())
}

fn right_in(creation: &AclCreation) -> Result<(CredentialId, RightSet)> {
    if creation.permission_type != ALLOW || creation.host.as_str() != ANY_HOST {
        return Err(invalid("tidelog has only ACLs that ALLOW, from the host `*`"));
    }
    let acl = Acl {
        resource_type: creation.resource_type,
        name: creation.resource_name.to_string(),
        pattern_type: creation.resource_pattern_type,
        operation: creation.operation,
    };
    Ok((credential_in(&creation.principal)?, acl.right()?))
}

pub(super) async fn delete(cx: &Context, request: DeleteAclsRequest) -> DeleteAclsResponse {
    let mut credentials = credentials(cx).await;
    if request.filters.len() > MAX_FILTERS {
        credentials = credentials.and(Err(invalid("a request has at most 1,000 filters")));
    }
    let found = Vec::from_iter(request.filters.iter().map(|it| {
        let (filter, credentials) = (filter_in!(it), credentials.as_ref().map_err(Clone::clone)?);
        filter.check().map(|()| picked(&filter, credentials))
    }));
    let rights = found.iter().flatten().flatten().map(|(id, _, right)| (*id, right.clone()));
    let outcomes = change(cx, Vec::from_iter(rights).into_iter(), RightsChange::Withdraw).await;
    let describe = |(id, acl, _): (CredentialId, Acl, _)| {
        let (code, message) = parts_of(outcomes[&id].clone());
        DeleteAclsMatchingAcl::default()
            .with_error_code(code)
            .with_error_message(message)
            .with_resource_type(acl.resource_type)
            .with_resource_name(acl.name.into())
            .with_pattern_type(acl.pattern_type)
            .with_principal(principal_of(id).into())
            .with_host(ANY_HOST.into())
            .with_operation(acl.operation)
            .with_permission_type(ALLOW)
    };
    let answer = |found: Result<Vec<_>>| match found {
        Ok(acls) => {
            DeleteAclsFilterResult::default().with_matching_acls(acls.into_iter().map(describe).collect())
        }
        Err(error) => DeleteAclsFilterResult::default()
            .with_error_code(error.kind.code())
            .with_error_message(error.message),
    };
    DeleteAclsResponse::default().with_filter_results(found.into_iter().map(answer).collect())
}

async fn credentials(cx: &Context) -> Result<Vec<Credential>> {
    if !cx.session.is_secured {
        return Err(Error::new(
            ResponseError::SecurityDisabled,
            "this cluster has no credentials: see `tidelog certs --help`",
        ));
    }
    cx.session.admin.credentials().await.map_err(error_for)
}

fn picked(filter: &Filter<'_>, credentials: &[Credential]) -> Vec<(CredentialId, Acl, RightSet)> {
    let holders = credentials.iter().filter(|it| filter.picks_holder(it.id));
    let all = holders.flat_map(|it| acls_of(it).map(|(acl, right)| (it.id, acl, right)));
    all.filter(|(_, acl, _)| filter.picks(acl)).collect()
}

/// Makes one change for each credential, so that it gets all of its part or none.
async fn change(
    cx: &Context,
    rights: impl Iterator<Item = (CredentialId, RightSet)>,
    kind: fn(RightSet) -> RightsChange,
) -> BTreeMap<CredentialId, Result<()>> {
    let mut by_holder = BTreeMap::<_, RightSet>::new();
    for (id, RightSet { grants, groups }) in rights {
        let all = by_holder.entry(id).or_default();
        all.grants.extend(grants);
        all.groups.extend(groups);
    }
    let one = |(id, rights)| async move {
        match cx.is_late {
            true => (id, Err(NotController.into())),
            false => (id, cx.session.admin.change_rights(id, kind(rights)).await.map_err(error_for)),
        }
    };
    stream::iter(by_holder).map(one).buffer_unordered(CHANGES_AT_ONCE).collect().await
}

fn error_for(error: ClientError) -> Error {
    match error {
        ClientError::Refused(Refusal::Denied(why)) => Error::new(ClusterAuthorizationFailed, why),
        ClientError::Refused(Refusal::NotFound(why)) => Error::new(InvalidRequest, why),
        error => error.into(),
    }
}

fn parts_of(outcome: Result<()>) -> (i16, Option<StrBytes>) {
    outcome.map_or_else(|error| (error.kind.code(), error.message), |()| (0, None))
}
