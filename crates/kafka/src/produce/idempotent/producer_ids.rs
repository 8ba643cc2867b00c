//! InitProducerId.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::{InitProducerIdRequest, InitProducerIdResponse, ProducerId};
use tidelog_protocol::wire::Refusal;

use crate::clients::software::first_epoch;
use crate::context::Context;
use crate::lock;

/// As in Kafka, a producer that asks again is given a new id.
pub(crate) async fn init_producer_id(cx: &Context, request: InitProducerIdRequest) -> InitProducerIdResponse {
    if let Some(id) = &request.transactional_id {
        return Box::pin(crate::transactions::producers::init(cx, id, &request)).await;
    }
    let issued = cx.session.writer.producer_id_with(&cx.connection.idempotent.spare_ids).await;
    let issued = issued.map_err(|error| match error {
        tidelog_client::Error::Refused(Refusal::Denied(_)) => ResponseError::ClusterAuthorizationFailed,
        _ => ResponseError::CoordinatorLoadInProgress,
    });
    lock(&cx.connection.client.keyless).new_producer = issued.ok();
    lock(&cx.connection.client.keyless).first_of = issued.ok();
    let response = InitProducerIdResponse::default();
    match issued {
        Ok(id) => {
            let client = (*lock(&cx.connection.client.software), &*cx.client_id);
            let epoch = first_epoch(client, cx.version, request.transaction_timeout_ms);
            response.with_producer_id(ProducerId(id as i64)).with_producer_epoch(epoch)
        }
        Err(error) => response.with_producer_epoch(-1).with_error_code(error.code()),
    }
}
