//! The kernel's own account of TCP sockets, from `sock_diag(7)`. It needs no privileges.

use std::io;

use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// `NLM_F_REQUEST | NLM_F_DUMP`.
const DUMP: u16 = 0x301;
const TCP: u8 = 6;
/// The attribute that holds a `struct tcp_info`.
const INET_DIAG_INFO: u16 = 2;
/// `ESTABLISHED`, `FIN_WAIT1`, `FIN_WAIT2` and `CLOSE_WAIT`.
const CONNECTED: u32 = 1 << 1 | 1 << 4 | 1 << 5 | 1 << 8;

/// The size of `struct nlmsghdr`, and where things are in the `struct inet_diag_msg` that follows it.
const HEADER_BYTES: usize = 16;
const LOCAL_PORT: usize = 4;
const REMOTE_PORT: usize = 6;
const COOKIE: usize = 44;
const INODE: usize = 68;
const ATTRIBUTES: usize = 72;
/// Where things are in `struct tcp_info`.
const BYTES_ACKED: usize = 120;
const BYTES_RECEIVED: usize = 128;

/// One end of an IPv4 connection.
#[derive(Clone, Copy, Debug)]
pub struct Socket {
    /// Never reused.
    pub cookie: u64,
    /// By which its owner's descriptors name it.
    pub inode: u32,
    pub local_port: u16,
    pub remote_port: u16,
    /// Payload, both ways.
    pub bytes: u64,
}

/// Every connected socket on the machine.
pub fn sockets() -> io::Result<Vec<Socket>> {
    let (family, protocol) = (AddressFamily::NETLINK, Some(netlink::SOCK_DIAG));
    let kernel = net::socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol)?;
    net::send(&kernel, &request(), SendFlags::empty())?;
    let (mut sockets, mut buffer) = (Vec::new(), vec![0; 64 << 10]);
    loop {
        let (length, _) = net::recv(&kernel, &mut buffer[..], RecvFlags::empty())?;
        let mut messages = &buffer[..length];
        while let Some(length) = field(messages, 0).map(u32::from_ne_bytes) {
            if field(messages, 4).map(u16::from_ne_bytes) != Some(SOCK_DIAG_BY_FAMILY) {
                return Ok(sockets);
            }
            sockets.extend(messages.get(HEADER_BYTES..length as usize).and_then(parse));
            messages = after(messages, length as usize);
        }
    }
}

/// The inodes of a process's sockets.
pub fn inodes_of(pid: u32) -> impl Iterator<Item = u32> {
    let descriptors = std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    descriptors.filter_map(|it| {
        let target = std::fs::read_link(it.path()).ok()?;
        target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
    })
}

/// A `struct nlmsghdr` and a `struct inet_diag_req_v2`.
fn request() -> [u8; 72] {
    let mut request = [0; 72];
    let what = [AddressFamily::INET.as_raw() as u8, TCP, 1 << (INET_DIAG_INFO - 1)];
    request[..4].copy_from_slice(&72u32.to_ne_bytes());
    request[4..6].copy_from_slice(&SOCK_DIAG_BY_FAMILY.to_ne_bytes());
    request[6..8].copy_from_slice(&DUMP.to_ne_bytes());
    request[16..19].copy_from_slice(&what);
    request[20..24].copy_from_slice(&CONNECTED.to_ne_bytes());
    request
}

fn parse(message: &[u8]) -> Option<Socket> {
    let mut attributes = message.get(ATTRIBUTES..)?;
    while u16::from_ne_bytes(field(attributes, 2)?) != INET_DIAG_INFO {
        attributes = after(attributes, u16::from_ne_bytes(field(attributes, 0)?).into());
    }
    let counter = |at| field(attributes.get(4..)?, at).map(u64::from_ne_bytes);
    Some(Socket {
        cookie: u64::from_ne_bytes(field(message, COOKIE)?),
        local_port: u16::from_be_bytes(field(message, LOCAL_PORT)?),
        remote_port: u16::from_be_bytes(field(message, REMOTE_PORT)?),
        inode: u32::from_ne_bytes(field(message, INODE)?),
        bytes: counter(BYTES_ACKED)? + counter(BYTES_RECEIVED)?,
    })
}

fn field<const N: usize>(bytes: &[u8], at: usize) -> Option<[u8; N]> {
    bytes.get(at..)?.first_chunk().copied()
}

/// Netlink pads everything to four bytes.
fn after(bytes: &[u8], length: usize) -> &[u8] {
    bytes.get(length.max(1).next_multiple_of(4)..).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_connection_shows_its_bytes() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let (mut dialled, (mut accepted, _)) =
            (TcpStream::connect(address).unwrap(), listener.accept().unwrap());
        dialled.write_all(&[0; 1000]).unwrap();
        accepted.read_exact(&mut [0; 1000]).unwrap();
        let accepted_ends = sockets().unwrap().into_iter().filter(|it| it.local_port == address.port());
        assert_eq!(accepted_ends.map(|socket| socket.bytes).collect::<Vec<_>>(), [1000]);

        let cookie = net::sockopt::socket_cookie(&dialled).unwrap();
        let dialled_end = sockets().unwrap().into_iter().find(|it| it.cookie == cookie).unwrap();
        assert_eq!(dialled_end.remote_port, address.port());
        assert!(inodes_of(std::process::id()).any(|inode| inode == dialled_end.inode));
    }
}
