//! Speaking Kafka's protocol by hand.

use std::io::{self, Read, Write};
use std::net::TcpStream;

use bytes::Bytes;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::{
    FetchRequest, RequestHeader, ResponseHeader, SaslAuthenticateRequest, SaslHandshakeRequest, TopicName,
};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};
use tidelog_security::Credentials;

use crate::support::secured::{Tls, connect_tls};
use crate::support::{PATIENCE, TestCluster};

pub struct Kafka<S>(pub S);

impl Kafka<TcpStream> {
    pub fn plain(cluster: &TestCluster) -> Self {
        let socket = TcpStream::connect(cluster.nodes()[0].kafka.as_ref().unwrap()).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        Self(socket)
    }
}

impl Kafka<Tls> {
    pub fn secured(cluster: &TestCluster, credentials: &Credentials) -> Self {
        Self::try_secured(cluster, credentials).unwrap()
    }

    pub fn try_secured(cluster: &TestCluster, credentials: &Credentials) -> io::Result<Self> {
        let mut kafka = Self(connect_tls(cluster.nodes()[0].kafka.as_ref().unwrap(), credentials)?);
        let password = format!("\0{}\0{}", credentials.proof().id, credentials.proof().secret.reveal());
        kafka.call(&frame(&SaslHandshakeRequest::default().with_mechanism("PLAIN".into()), 1))?;
        kafka.call(&frame(&SaslAuthenticateRequest::default().with_auth_bytes(password.into()), 0))?;
        Ok(kafka)
    }
}

impl<S: Read + Write> Kafka<S> {
    pub fn call(&mut self, frame: &[u8]) -> io::Result<Vec<u8>> {
        self.0.write_all(frame)?;
        self.receive()
    }

    pub fn receive(&mut self) -> io::Result<Vec<u8>> {
        let mut length = [0; 4];
        self.0.read_exact(&mut length)?;
        let mut answer = vec![0; u32::from_be_bytes(length) as usize];
        self.0.read_exact(&mut answer).map(|()| answer)
    }
}

pub fn frame<R: Request>(request: &R, version: i16) -> Vec<u8> {
    let mut rest = Vec::new();
    let header = RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(version);
    header.encode(&mut rest, R::header_version(version)).unwrap();
    request.encode(&mut rest, version).unwrap();
    [&(rest.len() as u32).to_be_bytes(), &*rest].concat()
}

pub fn decode<R: Request>(answer: Vec<u8>, version: i16) -> R::Response {
    let mut answer = Bytes::from(answer);
    ResponseHeader::decode(&mut answer, R::Response::header_version(version)).unwrap();
    R::Response::decode(&mut answer, version).unwrap()
}

/// For the first `slots` of each topic, from their start.
pub fn fetch(topics: &[&'static str], slots: i32) -> Vec<u8> {
    let slot = |slot| FetchPartition::default().with_partition(slot).with_partition_max_bytes(1 << 20);
    let topic = |name: &&'static str| {
        FetchTopic::default()
            .with_topic(TopicName((*name).into()))
            .with_partitions((0..slots).map(slot).collect())
    };
    let request = FetchRequest::default().with_min_bytes(1).with_max_wait_ms(50);
    frame(&request.with_topics(topics.iter().map(topic).collect()), 12)
}
