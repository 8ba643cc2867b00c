//! Sending what a turn has produced.

use std::io;

use tidelog_protocol::net::ConnId;
use tidelog_protocol::work::{Task, is_worth_sharing};

use super::Sockets;
use super::connection::Party;
use super::writer_threads::{Return, work};

/// After a write of this size the endpoint gets another turn, as it may have been holding back.
const LARGE_WRITE_BYTES: usize = 64 << 10;
/// A task is weighed in bytes of records to pack. So many are sent in the time that one is packed.
const SEND_SPEED: usize = 2;

impl Sockets {
    /// Writes at most once to each connection. Nodes come first, and never wait for a writer thread.
    pub fn flush(&mut self) -> io::Result<()> {
        self.relieved = false;
        self.take_back_write_jobs();
        let (mut to_write, mut clients_work, mut is_awaited) =
            (std::mem::take(&mut self.table.to_write), 0, false);
        let mut to_nodes = Vec::new();
        to_write.retain(|conn| {
            let Some(connection) = self.table.open.get_mut(conn) else { return false };
            connection.in_write_queue = false;
            if connection.lent_bytes > 0 {
                is_awaited = true;
            } else if connection.party == Party::Node
                && is_worth_sharing(connection.outbox.len())
                && let Some(write_job) = connection.lend(*conn)
            {
                to_nodes.push(Task::spawn(write_job.work() / SEND_SPEED, || write_job.run()));
            } else if connection.party != Party::Client {
                self.write(*conn);
            } else {
                clients_work += work(connection.outbox.len(), self.table.keys.is_some());
                return true;
            }
            false
        });
        if self.writer_threads.are_worth_waking(clients_work) {
            let mut write_jobs = Vec::with_capacity(to_write.len());
            for conn in to_write.drain(..) {
                match self.table.open.get_mut(&conn).and_then(|connection| connection.lend(conn)) {
                    Some(write_job) => write_jobs.push(write_job),
                    None => self.write(conn),
                }
            }
            is_awaited |= write_jobs.iter().any(|it| it.outbox.len() >= LARGE_WRITE_BYTES);
            self.writer_threads.dispatch(write_jobs)?;
        }
        to_write.drain(..).for_each(|conn| self.write(conn));
        self.table.to_write = to_write;
        to_nodes.into_iter().for_each(|task| self.take_back(task.join()));
        if is_awaited {
            self.writer_threads.await_returns();
        }
        Ok(())
    }

    fn write(&mut self, conn: ConnId) {
        let Some(connection) = self.table.open.get_mut(&conn) else { return };
        match connection.write() {
            Ok(bytes) => self.on_sent(conn, bytes),
            Err(error) => self.table.fail(conn, &error),
        }
    }

    fn on_sent(&mut self, conn: ConnId, bytes: usize) {
        let Some(connection) = self.table.open.get(&conn) else { return };
        self.table.traffic.on_sent(bytes, connection);
        self.relieved |= bytes >= LARGE_WRITE_BYTES;
        self.table.queue_read(conn);
        let left_bytes = self.table.recount(conn);
        self.table.backlogs.on_sent(conn, bytes, left_bytes);
    }

    pub(super) fn take_back_write_jobs(&mut self) {
        self.writer_threads.take_returns().into_iter().for_each(|it| self.take_back(it));
    }

    fn take_back(&mut self, (conn, unsent): Return) {
        let Some(connection) = self.table.open.get_mut(&conn) else { return };
        let (was_all_sent, has_more) = (unsent.is_none(), connection.outbox.len() > 0);
        let bytes = connection.take_back(unsent);
        self.on_sent(conn, bytes);
        if !was_all_sent {
            // Only the loop's own write may decide that the socket is full. The event that says it has
            // room again could have come and gone while the write job was on its way back.
            self.write(conn);
        } else if has_more {
            self.table.backlogs.forget(conn);
            self.table.queue_write(conn);
        }
    }
}
