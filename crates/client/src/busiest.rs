//! Asking every node who sends it a stream's records.

use tidelog_protocol::Address;
use tidelog_protocol::timing::ACK_TIMEOUT;
use tidelog_protocol::wire::{Busiest, Request, Response};
use tokio::task::JoinSet;

use crate::{Admin, Client, Error};

impl Client {
    /// The keys and clients that send `stream` the most records, counted for two seconds, and the nodes that could not be asked.
    /// It needs the rights to administer and to consume the stream.
    pub async fn busiest(&self, stream: &str) -> Result<(Busiest, Vec<Address>), Error> {
        let (admin, mut asked) = (self.admin(), JoinSet::new());
        let request = Request::Busiest(admin.stream(stream).await?.id);
        for node in admin.status().await?.nodes.into_iter().filter(|node| node.up) {
            let (admin, request) = (self.of_node(&node.member.address).admin(), request.clone());
            asked.spawn(async move { (node.member.address, count_of(admin, request).await) });
        }
        let (mut sum, mut left_out, nodes) = (Busiest::default(), Vec::new(), asked.len());
        for (address, answer) in asked.join_all().await {
            match answer {
                Ok(busiest) => sum.add(busiest),
                Err(error) if left_out.len() + 1 == nodes => return Err(error),
                Err(_) => left_out.push(address),
            }
        }
        Ok((sum, left_out))
    }
}

async fn count_of(node: Admin, request: Request) -> Result<Busiest, Error> {
    loop {
        match node.call(request.clone()).await? {
            Response::Busiest(Some(busiest)) => return Ok(busiest),
            Response::Busiest(None) => tokio::time::sleep(ACK_TIMEOUT).await,
            _ => return Err(Error::Protocol),
        }
    }
}
