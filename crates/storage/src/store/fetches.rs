//! Reading back the chunks that [`Log::entries_at_hand`](crate::Log::entries_at_hand) lacked.

use tidelog_protocol::LogId;

use super::{Event, Store};
use crate::log::Fetch;
use crate::segment::SegmentFile;
use crate::{Entry, Lane};

impl Store {
    pub(super) fn start_fetches(&mut self) {
        let shared = self.shared.clone();
        while let Some(fetch) = shared.read_back.borrow_mut().start_next() {
            let file = SegmentFile::open(&shared.disk, fetch.partition);
            let work = move || (fetch.read(&file), fetch);
            self.spawn(Lane::Read, work, |store, (entries, fetch)| {
                store.on_fetched(&fetch, entries?);
                Ok(())
            });
        }
    }

    fn on_fetched(&mut self, fetch: &Fetch, entries: Vec<Entry>) {
        self.shared.read_back.borrow_mut().on_finished(fetch);
        let log = self.logs.get(&LogId::Partition(fetch.partition));
        let Some(log) = log.filter(|log| log.state().serial == fetch.serial) else { return };
        if log.change(|state, shared| state.on_read_back(fetch, entries.into(), shared)) {
            self.events.push_back(Event::Fetched(fetch.partition));
        }
    }
}
