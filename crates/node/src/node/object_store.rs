//! Giving [`Tiering`] its turn, and its news to the parts that wait for it.

use tidelog_protocol::net::Network;
use tidelog_protocol::{Instant, Now};
use tidelog_tiering::{Done, Event, Job, Options, Tiering};

use super::Node;
use crate::Config;

pub(super) fn tiering(config: &Config) -> Tiering {
    let cache_bytes = config.tiering.cache_bytes.min(config.memory_bytes / 8 * 3);
    Tiering::new(Options { cache_bytes, ..config.tiering }, config.control.catalogue_every)
}

impl Node {
    /// The work in the object store that the last turn asked for.
    pub fn take_store_jobs(&mut self, jobs: &mut Vec<Job>) {
        self.cx.tiering.take_jobs(jobs);
    }

    /// Such a job has been run. Follow this with a turn.
    pub fn on_store_job_done(&mut self, now: Now, done: Done) {
        self.set_time(now);
        self.cx.tiering.finish(now.instant, done);
    }

    pub(super) fn turn_tiering(&mut self) -> Instant {
        let (cx, leading) = (&mut self.cx, self.metadata.term_in_office());
        let Some(bootstrap) = &cx.peers.transport().bootstrap else { return Instant::NEVER };
        cx.tiering.turn(cx.now, self.map.map(), bootstrap, leading, &cx.store)
    }

    pub(super) fn follow_tiering(&mut self, net: &mut dyn Network) {
        let (cx, map) = (&mut self.cx, self.map.map());
        while let Some(event) = cx.tiering.next_event() {
            match event {
                Event::Read(ticket, page) => {
                    self.partitions.on_object_read(cx.now.instant, ticket, page, net)
                }
                Event::Counted(ticket, count) => self.partitions.on_object_counted(ticket, count, map, cx),
                Event::PageArrived(attempt, page) => {
                    self.partitions.feeds_mut().on_fetched(cx.now.instant);
                    self.clients.on_page_arrived(attempt, &page, cx);
                }
                Event::Propose(change) => self.metadata.propose(change),
                Event::Reply(call, reply) => cx.reply(call, reply),
                Event::Unreadable(partition) => cx.store.suspect(partition),
            }
        }
    }
}
