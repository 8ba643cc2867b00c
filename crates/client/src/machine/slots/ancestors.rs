//! Lists the sealed partitions that a topic has in the map, for the searches that need them. One listing serves all that wait.

use tidelog_protocol::wire::{CallId, Refusal, Request, Response};
use tidelog_protocol::{HashRange, Offset, Partition, Stream, Timestamp};

use crate::Error;
use crate::machine::Endpoints;

#[derive(Clone, Copy, Debug)]
pub(super) struct Ancestor {
    pub range: HashRange,
    pub start: Offset,
    pub end: Offset,
    pub last_saved_at: Timestamp,
}

#[derive(Debug)]
pub(super) struct Listing {
    call: CallId,
    found: Vec<Ancestor>,
}

impl Listing {
    pub fn begin(topic: &Stream, endpoints: &mut Endpoints) -> Self {
        let call = endpoints.call(Request::History { stream: topic.name.clone(), after: None });
        Self { call, found: Vec::new() }
    }

    /// Gives them once, parents before their children. If the name no longer means this topic, its leaders will say so.
    pub fn advance(
        &mut self,
        topic: &Stream,
        endpoints: &mut Endpoints,
    ) -> Option<Result<Vec<Ancestor>, Error>> {
        match endpoints.take_answer(self.call)? {
            Ok(Response::History(page)) if page.stream == topic.id => {
                self.found.extend(page.sealed.iter().filter_map(
                    |&(Partition { range, start, ending, .. }, _)| {
                        ending.map(|it| Ancestor {
                            range,
                            start,
                            end: it.offset,
                            last_saved_at: it.last_saved_at,
                        })
                    },
                ));
                if let Some((last, _)) = page.sealed.last().filter(|_| page.more) {
                    self.call =
                        endpoints.call(Request::History { stream: topic.name.clone(), after: Some(last.id) });
                    return None;
                }
            }
            Ok(Response::History(_)) | Err(Refusal::UnknownStream(_)) => {}
            Ok(_) => return Some(Err(Error::Protocol)),
            Err(refusal) => return Some(Err(refusal.into())),
        }
        Some(Ok(std::mem::take(&mut self.found)))
    }
}
