//! Reading and changing topics' configs. Brokers have none.

use kafka_protocol::ResponseError::{InvalidRequest, NotController};
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::describe_configs_response::{
    DescribeConfigsResourceResult, DescribeConfigsResult,
};
use kafka_protocol::messages::incremental_alter_configs_request::{AlterConfigsResource, AlterableConfig};
use kafka_protocol::messages::incremental_alter_configs_response::AlterConfigsResourceResponse;
use kafka_protocol::messages::{
    AlterConfigsRequest, AlterConfigsResponse, DescribeConfigsRequest, DescribeConfigsResponse,
    IncrementalAlterConfigsRequest, IncrementalAlterConfigsResponse, alter_configs_request,
    alter_configs_response,
};
use tidelog_protocol::StreamSettings;

use super::{named_twice, repeated};
use crate::context::Context;
use crate::error::{Error, Result};
use crate::late::topics::{News, on_own_change, refusal};
use crate::settings::{Change, DESCRIPTION_BYTES, Setting, Settings};

const TOPIC: i8 = 2;
const SET: i8 = 0;
const DELETE: i8 = 1;
const APPEND: i8 = 2;
const SUBTRACT: i8 = 3;

pub(super) async fn describe(cx: &Context, request: DescribeConfigsRequest) -> DescribeConfigsResponse {
    cx.reserve(&cx.session.rooms.answers, request.resources.len() * DESCRIPTION_BYTES).await;
    let mut response = DescribeConfigsResponse::default();
    for resource in request.resources {
        let result = DescribeConfigsResult::default().with_resource_type(resource.resource_type);
        let result = match describe_one(cx, &resource).await {
            Ok(configs) => result.with_configs(configs).with_error_message(None),
            Err(error) => result.with_error_code(error.kind.code()).with_error_message(error.message),
        };
        response.results.push(result.with_resource_name(resource.resource_name));
    }
    response
}

async fn describe_one(
    cx: &Context,
    resource: &DescribeConfigsResource,
) -> Result<Vec<DescribeConfigsResourceResult>> {
    if resource.resource_type != TOPIC {
        return Ok(Vec::new());
    }
    let names = resource.configuration_keys.as_deref().unwrap_or_default();
    let is_wanted =
        |setting: &Setting| names.is_empty() || names.iter().any(|name| name.as_str() == setting.name);
    let describe = |Setting { name, value, source, kind }| {
        DescribeConfigsResourceResult::default()
            .with_name(name.into())
            .with_value(Some(value.into()))
            .with_config_source(source)
            .with_config_type(kind)
            .with_documentation(None)
    };
    Ok(settings(cx, &resource.resource_name).await?.describe().filter(is_wanted).map(describe).collect())
}

pub(super) async fn alter(
    cx: &Context,
    request: IncrementalAlterConfigsRequest,
) -> IncrementalAlterConfigsResponse {
    let mut response = IncrementalAlterConfigsResponse::default();
    let twice = repeated(request.resources.iter().map(|it| it.resource_name.clone()));
    for resource in request.resources {
        let result = AlterConfigsResourceResponse::default().with_resource_type(resource.resource_type);
        let outcome = match twice.contains(&resource.resource_name) {
            true => Err(named_twice()),
            false => alter_one(cx, &resource, request.validate_only).await,
        };
        let result = match outcome {
            Ok(()) => result.with_error_message(None),
            Err(error) => result.with_error_code(error.kind.code()).with_error_message(error.message),
        };
        response.responses.push(result.with_resource_name(resource.resource_name));
    }
    response
}

async fn alter_one(cx: &Context, resource: &AlterConfigsResource, is_trial: bool) -> Result<()> {
    check(resource.resource_type, resource.configs.iter().map(|it| it.name.as_str()))?;
    let changes = resource.configs.iter().map(change).collect::<Result<Vec<_>>>()?;
    amend(cx, &resource.resource_name, is_trial, |settings| settings.change(changes.iter().copied())).await
}

/// The older request, which names all the configs that a topic is to have.
pub(super) async fn replace(cx: &Context, request: AlterConfigsRequest) -> AlterConfigsResponse {
    let mut response = AlterConfigsResponse::default();
    let twice = repeated(request.resources.iter().map(|it| it.resource_name.clone()));
    for resource in request.resources {
        let result = alter_configs_response::AlterConfigsResourceResponse::default()
            .with_resource_type(resource.resource_type);
        let outcome = match twice.contains(&resource.resource_name) {
            true => Err(named_twice()),
            false => replace_one(cx, &resource, request.validate_only).await,
        };
        let result = match outcome {
            Ok(()) => result.with_error_message(None),
            Err(error) => result.with_error_code(error.kind.code()).with_error_message(error.message),
        };
        response.responses.push(result.with_resource_name(resource.resource_name));
    }
    response
}

async fn replace_one(
    cx: &Context,
    resource: &alter_configs_request::AlterConfigsResource,
    is_trial: bool,
) -> Result<()> {
    check(resource.resource_type, resource.configs.iter().map(|it| it.name.as_str()))?;
    let configs = resource
        .configs
        .iter()
        .map(|it| (it.name.as_str(), it.value.as_deref().map_or(Change::Delete, Change::Set)));
    let configs = Vec::from_iter(configs);
    amend(cx, &resource.resource_name, is_trial, |settings| settings.replace(&configs)).await
}

fn check<'a>(resource_type: i8, names: impl Iterator<Item = &'a str>) -> Result<()> {
    if resource_type != TOPIC {
        return Err(Error::new(InvalidRequest, "only a topic's configs can be changed"));
    }
    if repeated(names).is_empty() { Ok(()) } else { Err(named_twice()) }
}

async fn amend(
    cx: &Context,
    name: &str,
    is_trial: bool,
    change: impl Fn(&mut Settings) -> Result<()>,
) -> Result<()> {
    if cx.is_late {
        return Err(NotController.into());
    }
    let news = News::of(cx, name).await?;
    let edit = |stream: StreamSettings| {
        let mut settings = Settings { stream: stream.clone(), slots: news.topic.slots };
        change(&mut settings)?;
        if !is_trial
            && settings.stream.keeps_less_than(&stream)
            && news.forbids_shortening(cx, settings.stream.retention)
        {
            return Err(refusal(NotController));
        }
        Ok(settings.stream)
    };
    if is_trial {
        cx.session.check_right_to_change(name).await?;
        return edit(news.topic.stream.settings.clone()).map(drop);
    }
    cx.session.admin.amend_stream(name, edit).await?;
    // The caller's next batch must meet the new limits.
    cx.session.forget(name);
    on_own_change(cx, name).await;
    Ok(())
}

fn change(config: &AlterableConfig) -> Result<(&str, Change<'_>)> {
    let change = match (config.config_operation, config.value.as_deref()) {
        (DELETE, _) => Change::Delete,
        (SET, Some(value)) => Change::Set(value),
        (APPEND, Some(value)) => Change::Append(value),
        (SUBTRACT, Some(value)) => Change::Subtract(value),
        _ => return Err(Error::new(InvalidRequest, "a change lacks a value, or is of an unknown kind")),
    };
    Ok((&config.name, change))
}

async fn settings(cx: &Context, name: &str) -> Result<Settings> {
    let topic = cx.session.topic_afresh(name).await?;
    Ok(Settings { stream: topic.stream.settings.clone(), slots: topic.slots })
}
