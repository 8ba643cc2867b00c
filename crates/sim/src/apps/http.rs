//! Kinesis's requests and answers on the fake network. No HTTP is spoken: the gateway's router is handed them.

use serde::{Deserialize, Serialize};
use serde_json::Value;

#[derive(Serialize, Deserialize)]
pub(crate) struct Request {
    pub operation: String,
    /// The same in every attempt at a call.
    pub invocation: String,
    pub attempt: u32,
    pub body: Value,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Response {
    pub status: u16,
    pub body: Value,
}

impl Request {
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("it is JSON")
    }

    pub fn decode(message: &[u8]) -> Self {
        serde_json::from_slice(message).expect("the network damages nothing")
    }

    pub fn into_http(self) -> axum::http::Request<String> {
        let body = self.body.to_string();
        axum::http::Request::post("/")
            .header("content-type", "application/x-amz-json-1.1")
            .header("content-length", body.len())
            .header("x-amz-target", format!("Kinesis_20131202.{}", self.operation))
            .header("amz-sdk-invocation-id", self.invocation)
            .header("amz-sdk-request", format!("attempt={}", self.attempt))
            .body(body)
            .expect("its headers are sound")
    }
}

impl Response {
    pub fn of(status: u16, body: &[u8]) -> Self {
        Self { status, body: serde_json::from_slice(body).expect("the gateway answers in JSON") }
    }

    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("it is JSON")
    }

    pub fn decode(message: &[u8]) -> Self {
        serde_json::from_slice(message).expect("the network damages nothing")
    }
}
