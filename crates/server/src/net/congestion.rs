//! What the kernel does with a full link: keeping BBR off the node's connections, and the queue out of the kernel.
//!
//! BBR sizes its window by the least round trip of the last ten seconds, and by the rate that it has seen. When the way
//! between two zones gets longer, it allows a dozen segments in flight for that long, and replication stalls for 10 to
//! 25 s. An algorithm that goes by loss has caught up in a few round trips. `journal/timeouts.md` has the runs.

use socket2::SockRef;

/// How much a socket to another node takes beyond what it can send at once.
const UNSENT_BYTES: u32 = 128 << 10;

/// A socket's buffer grows to megabytes, and nothing can overtake what is in it. The node decides better what goes next.
pub(super) fn keep_queue_short(socket: SockRef<'_>) {
    let _ = socket.set_tcp_notsent_lowat(UNSENT_BYTES);
}

/// Any other choice of the machine's is left alone. Reno is always there, and needs no privilege.
pub(super) fn avoid_bbr(socket: SockRef<'_>) {
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        let _ = socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"));
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpStream;

    use super::super::listen;
    use super::*;

    #[test]
    fn an_accepted_connection_does_not_use_bbr() {
        let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
        listener.set_nonblocking(false).unwrap();
        let _dialled = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (accepted, _) = listener.accept().unwrap();
        assert!(!SockRef::from(&accepted).tcp_congestion().unwrap().starts_with(b"bbr"));
    }
}
