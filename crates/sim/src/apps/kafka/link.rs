//! One connection to a broker: its greeting, and requests that are answered in order.

use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::{
    ApiKey, ApiVersionsRequest, RequestHeader, ResponseHeader, SaslAuthenticateRequest, SaslHandshakeRequest,
};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};
use tidelog_protocol::Address;
use tokio::time::Instant;

use super::{answer, name};
use crate::Checked;
use crate::apps::{App, Mishap, Socket};

/// Dropping it hangs up.
pub(super) struct Link<'a> {
    pub address: Address,
    /// The gateway has taken a commit on it, and refused none since.
    pub has_committed: bool,
    app: &'a App,
    socket: Socket,
    next_id: i32,
}

/// A request that has been sent.
#[derive(Clone, Copy)]
pub(super) struct Asked {
    id: i32,
    version: i16,
    deadline: Instant,
}

impl<'a> Link<'a> {
    /// `None` if the broker cannot be reached.
    pub async fn open(app: &'a App, address: Address) -> Checked<Option<Self>> {
        let socket = Socket::dial(app, &address);
        let mut link = Self { address, has_committed: false, app, socket, next_id: 0 };
        match link.greet().await {
            Some(Err(why)) => match app.on_denied(why).await? {},
            greeted => Ok(greeted.map(|_| link)),
        }
    }

    async fn greet(&mut self) -> Option<super::Answer> {
        let mut versions = ApiVersionsRequest::default();
        if let Some(library) = self.app.habits.library.name {
            (versions.client_software_name, versions.client_software_version) = (name(library), name("9"));
        }
        self.call(&versions, &[]).await?;
        let Some(proof) = &self.app.proof else { return Some(Ok(())) };
        self.call(&SaslHandshakeRequest::default().with_mechanism(name("PLAIN")), &[]).await?;
        let message = Bytes::from(format!("\0{}\0{}", proof.id, proof.secret.reveal()));
        let response = self.call(&SaslAuthenticateRequest::default().with_auth_bytes(message), &[]).await?;
        Some(answer(response.error_code))
    }

    /// The broker may rightly take so much `longer` than usual over it.
    pub fn send<R: Request>(&mut self, request: &R, mishaps: &[Mishap], longer: Duration) -> Asked {
        let key = ApiKey::try_from(R::KEY).expect("every request has a key");
        let (id, version) = (self.next_id, self.app.habits.library.version_of(key));
        self.next_id += 1;
        let header = RequestHeader::default()
            .with_request_api_key(R::KEY)
            .with_request_api_version(version)
            .with_correlation_id(id)
            .with_client_id(Some(self.app.host.to_string().into()));
        let mut message = Vec::new();
        header.encode(&mut message, R::header_version(version)).expect("a header can be encoded");
        request.encode(&mut message, version).expect("the request has only what its version allows");
        self.socket.send(self.app, message, mishaps);
        Asked { id, version, deadline: Instant::now() + self.app.timeout() + longer }
    }

    /// The answer to the oldest request. After `None` the link is of no more use. Cancelling this loses nothing.
    pub async fn receive<R: Request>(&self, asked: Asked) -> Option<R::Response> {
        let mut message = self.socket.receive(asked.deadline).await?;
        let header = ResponseHeader::decode(&mut message, R::Response::header_version(asked.version));
        assert_eq!(
            header.expect("an answer has a header").correlation_id,
            asked.id,
            "an answer is out of turn"
        );
        Some(R::Response::decode(&mut message, asked.version).expect("an answer is in its request's version"))
    }

    pub async fn call<R: Request>(&mut self, request: &R, mishaps: &[Mishap]) -> Option<R::Response> {
        let asked = self.send(request, mishaps, Duration::ZERO);
        self.receive::<R>(asked).await
    }
}
