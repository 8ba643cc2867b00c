//! Sending what a turn has produced.

use std::io;

use tidelog_protocol::net::ConnId;

use super::Sockets;
use super::connection::Party;
use super::writer_threads::MIN_WRITE_JOBS;

/// After a write of this size the endpoint gets another turn, as it may have been holding back.
const LARGE_WRITE_BYTES: usize = 64 << 10;

impl Sockets {
    /// Writes at most once to each connection.
    pub fn flush(&mut self) -> io::Result<()> {
        self.relieved = false;
        self.take_back_write_jobs();
        let (mut to_write, mut clients) = (std::mem::take(&mut self.table.to_write), Vec::new());
        let mut is_held_up = false;
        for conn in to_write.drain(..) {
            let Some(connection) = self.table.open.get_mut(&conn) else { continue };
            connection.in_write_queue = false;
            if connection.lent_bytes > 0 {
                is_held_up = true;
            } else if connection.party != Party::Client || connection.backlog() >= LARGE_WRITE_BYTES {
                self.write(conn);
            } else {
                clients.push(conn);
            }
        }
        self.table.to_write = to_write;
        if is_held_up {
            self.writer_threads.await_returns();
        }
        self.write_to_clients(clients)
    }

    fn write(&mut self, conn: ConnId) {
        self.table.recount(conn);
        let Some(connection) = self.table.open.get_mut(&conn) else { return };
        match connection.write() {
            Ok(bytes) => {
                self.table.traffic.on_sent(bytes, connection);
                self.relieved |= bytes >= LARGE_WRITE_BYTES;
                if connection.readable {
                    self.table.queue_read(conn);
                }
                self.table.recount(conn);
            }
            Err(error) => self.table.fail(conn, &error),
        }
    }

    fn write_to_clients(&mut self, clients: Vec<ConnId>) -> io::Result<()> {
        let use_writer_threads = clients.len() >= MIN_WRITE_JOBS && self.writer_threads.are_available();
        let mut write_jobs = Vec::new();
        for conn in clients {
            let Some(connection) = self.table.open.get_mut(&conn) else { continue };

            match if use_writer_threads { connection.lend(conn) } else { Ok(None) } {
                Ok(Some(write_job)) => {
                    self.table.recount(conn);
                    write_jobs.push(write_job)
                }
                Ok(None) => self.write(conn),
                Err(error) => self.table.fail(conn, &error),
            }
        }
        self.writer_threads.dispatch(write_jobs)
    }

    pub(super) fn take_back_write_jobs(&mut self) {
        for (conn, bytes) in self.writer_threads.take_returns() {
            let Some(connection) = self.table.open.get_mut(&conn) else { continue };
            let was_all_sent = bytes.is_empty();
            self.table.traffic.on_sent(connection.take_back(bytes), connection);
            if !was_all_sent {
                // Only the loop's own write may decide that the socket is full. The event that says it has
                // room again could have come and gone while the write job was on its way back.
                self.write(conn);
            } else if connection.backlog() > 0 {
                self.table.queue_write(conn);
            }
            self.table.queue_read(conn);
        }
    }
}
