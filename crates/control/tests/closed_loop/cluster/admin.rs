//! What an administrator asks of the cluster.

use rand::Rng;
use tidelog_control::Order;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::*;
use tidelog_protocol::*;

use super::{Cluster, STREAM};

impl Cluster {
    pub fn send(&mut self, request: AdminRequest) -> CallId {
        let caller = Caller { node: NodeId(1), boot: BootId(1), conn: ConnId(1), relay: None };
        let call = Call { caller, id: CallId(self.random.random()) };
        self.controller.on_request(self.now, &self.map, call, request, &mut self.orders);
        call.id
    }

    pub fn receive(&mut self, call: CallId) -> Result<AdminResponse, Refusal> {
        self.run_until(60, |cluster| cluster.replies.contains_key(&call));
        self.replies.remove(&call).unwrap().map(|response| match response {
            Response::Admin(response) => response,
            other => panic!("{other:?}"),
        })
    }

    pub fn ask(&mut self, request: AdminRequest) -> Result<AdminResponse, Refusal> {
        let call = self.send(request);
        self.receive(call)
    }

    pub fn change(&mut self, change: AdminChange) -> Result<AdminResponse, Refusal> {
        let nonce = Nonce(self.random.random());
        self.ask(AdminRequest::Change(nonce, change, None))
    }

    pub fn create(&mut self, partitions: u32, settings: StreamSettings) -> Result<AdminResponse, Refusal> {
        self.change(AdminChange::CreateStream {
            name: STREAM.into(),
            partitions,
            hash: HashFunction::Xxh3,
            settings,
        })
    }

    /// Rolls every partition `times` times, which leaves sealed files behind.
    pub fn make_history(&mut self, times: usize) {
        for _ in 0..times {
            let parents = self.open();
            let roll = |open: Partition| {
                let change = AdminChange::Reshard(STREAM.into(), Reshard::Roll(open.id));
                self.send(AdminRequest::Change(Nonce(open.id.0), change, None))
            };
            let calls: Vec<_> = parents.into_iter().map(roll).collect();
            calls.into_iter().for_each(|call| _ = self.receive(call));
        }
    }

    pub fn status(&mut self) -> ClusterStatus {
        match self.ask(AdminRequest::Status) {
            Ok(AdminResponse::Status(status)) => status,
            other => panic!("{other:?}"),
        }
    }

    /// The status once only the first change that waits has been committed.
    pub fn status_after_one_commit(&mut self) -> ClusterStatus {
        let first = self.orders.iter().position(|it| matches!(it, Order::Propose(_))).unwrap();
        let first = self.orders.remove(first);
        self.obey(first);
        let call = self.send(AdminRequest::Status);
        self.step_without_commits(1);
        let reply = self.orders.iter().find_map(|order| match order {
            Order::Reply(to, Ok(Response::Admin(AdminResponse::Status(it)))) if to.id == call => Some(it),
            _ => None,
        });
        reply.unwrap().clone()
    }

    pub fn is_healthy(&mut self) -> bool {
        self.status().problems.is_empty()
    }
}
