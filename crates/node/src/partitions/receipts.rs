//! Searching a partition's log for receipts that have left its table, so that a gateway can say where saved records are.

use tidelog_control::{Map, Standing};
use tidelog_protocol::wire::{Call, ReceiptSearch, Refusal, Response};
use tidelog_protocol::{FastMap, marks};
use tidelog_replica::{PartitionRequest, Question, Task, find_receipts};
use tidelog_storage::Matches;

use super::{Partitions, released};
use crate::context::Context;

/// Each holds a reading thread, which readers need too.
const MAX_SEARCHES_IN_FLIGHT: usize = 8;

/// The calls that wait for the store, by their tickets.
#[derive(Default)]
pub(super) struct ReceiptSearches(FastMap<u64, Call>);

impl Partitions {
    /// Takes a question that a confirmed leader has passed on, or one for a partition that has ended.
    pub(super) fn search_log(&mut self, request: PartitionRequest, map: &Map, cx: &mut Context) {
        let Task::Ask(id, partition, Question::Receipts(ref search)) = request.task else { return };
        let call = Call { caller: request.caller, id };
        if self.replicas.get(partition).is_none() && !cx.store.has_sealed(partition) {
            return match map.standing(partition) {
                Standing::Sealed(_) if !released::is_released(partition, map) => {
                    self.ask_another_holder(request, map, cx)
                }
                // An object has no commands.
                _ => cx.reply(call, Ok(Response::FindReceipts { found: Vec::new(), rest: 0 })),
            };
        }
        let may_be_behind = self.replicas.get(partition).is_some_and(|it| !it.is_final());
        if may_be_behind && matches!(map.standing(partition), Standing::Sealed(_)) {
            return self.ask_another_holder(request, map, cx);
        }
        if self.receipt_searches.0.len() >= MAX_SEARCHES_IN_FLIGHT {
            return cx.answer(request.caller, request.busy());
        }
        marks::reached("log was searched for receipts");
        let ReceiptSearch { receipts, through } = search.clone();
        self.last_ticket += 1;
        self.receipt_searches.0.insert(self.last_ticket, call);
        cx.store.search_commands(self.last_ticket, partition, through, move |command, found| {
            find_receipts(command, &receipts, found);
        });
    }

    pub(super) fn on_log_searched(&mut self, ticket: u64, matches: Option<Matches>, cx: &mut Context) {
        let Some(call) = self.receipt_searches.0.remove(&ticket) else { return };
        let response = matches.map(|Matches { found, rest }| Response::FindReceipts { found, rest });
        cx.reply(
            call,
            response.ok_or_else(|| Refusal::Unavailable("the partition's log could not be read".into())),
        );
    }
}
