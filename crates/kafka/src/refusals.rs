//! Finding in an answer what its caller was refused, for the audit trail.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::{self, ApiKey, GroupId, TopicName, TransactionalId};
use kafka_protocol::protocol::{Request, StrBytes};

use crate::context::Context;

const DENIALS: [ResponseError; 4] = [
    ResponseError::TopicAuthorizationFailed,
    ResponseError::GroupAuthorizationFailed,
    ResponseError::ClusterAuthorizationFailed,
    ResponseError::TransactionalIdAuthorizationFailed,
];
/// One request may name thousands of things.
const MOST_REPORTED: usize = 16;

/// A request whose answer may refuse something.
pub(crate) trait Refusable: Request {
    /// The group or the transactional id that it is about, if its answer does not say.
    fn subject(&self) -> &str;

    /// Shows `see` each error code, with the name of what it is for.
    fn verdicts(response: &Self::Response, see: &mut impl FnMut(&str, i16));
}

/// Reports each refusal in the answer to a request about `subject`.
pub(crate) fn report<R: Refusable>(cx: &Context, subject: &str, response: &R::Response) {
    let Some((reporter, (credential, _))) = cx.connection.reporter.as_ref().zip(cx.session.caller.get())
    else {
        return;
    };
    let mut reported: Vec<String> = Vec::new();
    R::verdicts(response, &mut |name, code| {
        if let Some(denial) = DENIALS.iter().find(|it| it.code() == code)
            && reported.len() < MOST_REPORTED
            && reported.last().is_none_or(|last| last != name)
        {
            let key = ApiKey::try_from(R::KEY).expect("it is one of Kafka's requests");
            let names = [subject, name].into_iter().filter(|it| !it.is_empty()).map(|it| format!(" `{it}`"));
            reporter.refusal(
                *credential,
                format!("{key:?}{}", names.collect::<String>()),
                &format!("{denial:?}"),
            );
            reported.push(name.into());
        }
    });
}

trait Name {
    fn text(&self) -> &str;
}

macro_rules! names {
    ($($name:ty),*) => {$(
        impl Name for $name {
            fn text(&self) -> &str {
                self.as_str()
            }
        }
    )*};
}

names!(StrBytes, TopicName, GroupId, TransactionalId);

impl<T: Name> Name for Option<T> {
    fn text(&self) -> &str {
        self.as_ref().map_or("", Name::text)
    }
}

/// Each row has a request, the field that is its subject, and where its answer has codes: one of its `own`, one for `each` of
/// a list, one for each of the `parts` of each of a list, or one for each slot of the topics `within` each of a list.
macro_rules! places {
    ($($request:ident $(about $subject:ident)? { $($place:ident($($field:ident),*))* })*) => {$(
        impl Refusable for messages::$request {
            fn subject(&self) -> &str {
                [$(self.$subject.text(),)? ""][0]
            }

            fn verdicts(_response: &Self::Response, _see: &mut impl FnMut(&str, i16)) {
                $(places!(@$place _response _see $($field)*);)*
            }
        }
    )*};
    (@own $response:ident $see:ident) => {
        $see("", $response.error_code)
    };
    (@each $response:ident $see:ident $list:ident) => {
        $response.$list.iter().for_each(|it| $see("", it.error_code))
    };
    (@each $response:ident $see:ident $list:ident $name:ident) => {
        $response.$list.iter().for_each(|it| $see(it.$name.text(), it.error_code))
    };
    (@within $response:ident $see:ident $list:ident) => {
        $response.$list.iter().for_each(|item| places!(@parts item $see topics name partitions))
    };
    (@parts $response:ident $see:ident $list:ident $name:ident $parts:ident) => {
        places!(@parts $response $see $list $name $parts error_code)
    };
    (@parts $response:ident $see:ident $list:ident $name:ident $parts:ident $code:ident) => {
        $response.$list.iter().for_each(|it| it.$parts.iter().for_each(|part| $see(it.$name.text(), part.$code)))
    };
}

places! {
    ProduceRequest { parts(responses, name, partition_responses) }
    FetchRequest { parts(responses, topic, partitions) }
    MetadataRequest { each(topics, name) }
    DescribeClusterRequest {}
    ListOffsetsRequest { parts(topics, name, partitions) }
    OffsetForLeaderEpochRequest { parts(topics, topic, partitions) }
    InitProducerIdRequest about transactional_id { own() }
    CreateTopicsRequest { each(topics, name) }
    DeleteTopicsRequest { each(responses, name) }
    CreatePartitionsRequest { each(results, name) }
    DescribeConfigsRequest { each(results, resource_name) }
    IncrementalAlterConfigsRequest { each(responses, resource_name) }
    AlterConfigsRequest { each(responses, resource_name) }
    DeleteRecordsRequest { parts(topics, name, partitions) }
    DescribeLogDirsRequest { own() }
    DescribeAclsRequest { own() }
    CreateAclsRequest { each(results) }
    DeleteAclsRequest { each(filter_results) }
    FindCoordinatorRequest {}
    JoinGroupRequest about group_id { own() }
    SyncGroupRequest about group_id { own() }
    HeartbeatRequest about group_id { own() }
    LeaveGroupRequest about group_id { own() each(members, member_id) }
    ConsumerGroupHeartbeatRequest about group_id { own() }
    ConsumerGroupDescribeRequest { each(groups, group_id) }
    OffsetCommitRequest about group_id { parts(topics, name, partitions) }
    OffsetFetchRequest about group_id { own() parts(topics, name, partitions) each(groups, group_id) within(groups) }
    OffsetDeleteRequest about group_id { own() parts(topics, name, partitions) }
    DescribeGroupsRequest { each(groups, group_id) }
    DeleteGroupsRequest { each(results, group_id) }
    AddPartitionsToTxnRequest about v3_and_below_transactional_id {
        parts(results_by_topic_v3_and_below, name, results_by_partition, partition_error_code)
    }
    AddOffsetsToTxnRequest about transactional_id { own() }
    EndTxnRequest about transactional_id { own() }
    TxnOffsetCommitRequest about group_id { parts(topics, name, partitions) }
    ListTransactionsRequest {}
    DescribeTransactionsRequest { each(transaction_states, transactional_id) }
    DescribeProducersRequest { parts(topics, name, partitions) }
    SaslHandshakeRequest {}
    SaslAuthenticateRequest {}
}
