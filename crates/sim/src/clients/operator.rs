//! Makes administrative calls, and checks what they are told.

use std::collections::BTreeMap;

use tidelog_check::check_lineage;
use tidelog_client::machine::{Answer, Endpoints};
use tidelog_protocol::Instant;
use tidelog_protocol::net::{Endpoint, Network};
use tidelog_protocol::wire::{AdminResponse, CallId, Request, ReshardOutcome, Response};

use super::{Client, Moment};
use crate::check::{Checker, Fate};
use crate::{Checked, require};

pub(crate) struct Operator {
    endpoints: Endpoints,
    pub open: BTreeMap<CallId, (Instant, Request)>,
    pub answers: BTreeMap<CallId, Answer>,
}

impl Operator {
    pub fn start(endpoints: Endpoints) -> Self {
        Self { endpoints, open: BTreeMap::new(), answers: BTreeMap::new() }
    }

    pub fn call(&mut self, now: Instant, request: Request) -> CallId {
        let call = self.endpoints.call(request.clone());
        tracing::debug!("{call:?}: {request:?}");
        self.open.insert(call, (now, request));
        call
    }
}

impl Client for Operator {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        &mut self.endpoints
    }

    fn turn(&mut self, moment: Moment, net: &mut dyn Network, checker: &mut Checker) -> Checked<Instant> {
        while let Some((call, answer)) = self.endpoints.next_answer() {
            tracing::debug!("{call:?}: {answer:?}");
            let Some((asked_at, request)) = self.open.remove(&call) else { continue };
            match &answer {
                Ok(Response::LastKeySeq(last)) if let Request::LastKeySeq { key, .. } = &request => {
                    checker.check_last_key_seq(key, asked_at, *last)?;
                }
                Ok(Response::Admin(AdminResponse::Description(listing))) => {
                    check_lineage(listing.partitions.iter().map(|status| &status.partition))?;
                }
                Ok(Response::Admin(AdminResponse::Resharded(ReshardOutcome::Done(children)))) => {
                    for child in children {
                        let fate = checker.lineage.get(*child).map(|known| known.fate);
                        let has_opened = !matches!(fate, None | Some(Fate::Reserved | Fate::Aborted));
                        require!(
                            Sealed,
                            has_opened,
                            "a reshard was done, but its child p{child} is {fate:?}"
                        );
                    }
                }
                _ => {}
            }
            self.answers.insert(call, answer);
        }
        Ok(self.endpoints.turn(moment.local, net))
    }
}
