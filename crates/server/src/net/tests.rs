//! The sockets, with an echo in place of a node.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use tidelog_protocol::timing::BUSY_FOR;
use tidelog_protocol::wire::{Greeting, NodeFrame, Role};
use tidelog_protocol::{codec, frame};
use tidelog_security::{Authority, node_name};

use super::connection::{Connection, Party};
use super::transport::Transport;
use super::*;
use crate::mailbox::Mailbox;

const ROOMY: Limits = Limits {
    connections: 100,
    connections_for_clients: 100,
    affordable_clients: 1000,
    client_bytes: 64 << 20,
    strangers: 1000,
    greeting_time: Duration::from_secs(60),
};

/// Sends every frame back, the greeting included. A frame `dial ADDRESS` makes it dial and say hello, and
/// one that begins with `drop` is only answered. `stall` holds the loop up for a second.
struct Echo {
    hung_up: Option<ConnId>,
    /// For each connection that ends, whether the other side hung up.
    closed: Sender<bool>,
}

impl Endpoint for Echo {
    fn on_frame(&mut self, _: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        let (conn, body) = match body.strip_prefix(b"dial ") {
            Some(address) => (net.dial(&str::from_utf8(address).unwrap().into()), &b"hello"[..]),
            None if body == b"stall" => {
                std::thread::sleep(Duration::from_secs(1));
                (conn, body)
            }
            None if body.starts_with(b"drop ") => (conn, &b"dropped"[..]),
            None => (conn, body),
        };
        net.outbox(conn).into_iter().for_each(|outbox| outbox.extend(framed(body)));
    }

    fn on_hangup(&mut self, conn: ConnId) {
        self.hung_up = Some(conn);
    }

    fn on_closed(&mut self, _: Now, conn: ConnId, _: &mut dyn Network) {
        let _ = self.closed.send(self.hung_up == Some(conn));
    }

    fn turn(&mut self, _: Now, _: &mut dyn Network) -> Instant {
        Instant::NEVER
    }

    fn frame_limit(&self, _: ConnId) -> usize {
        frame::MAX_REQUEST_BYTES
    }
}

impl Service for Echo {
    fn on_accepted(&mut self, _: Now, _: ConnId) {}

    fn audience_on(&self, _: ConnId) -> Option<tidelog_node::Audience> {
        Some(tidelog_node::Audience::Client)
    }

    fn restrict(&mut self, _: Now, _: ConnId, _: CredentialId, _: &mut dyn Network) {}
}

/// Serves until the tests end. Gives its address, and the connections that it is told have closed.
fn serve(limits: Limits) -> (SocketAddr, Receiver<bool>) {
    serve_on(listen(([127, 0, 0, 1], 0).into()).unwrap(), limits)
}

fn serve_on(listener: TcpListener, limits: Limits) -> (SocketAddr, Receiver<bool>) {
    serve_at(listener, limits, |now| now)
}

fn serve_at(listener: TcpListener, limits: Limits, time: fn(Now) -> Now) -> (SocketAddr, Receiver<bool>) {
    let (address, (closed, closures)) = (listener.local_addr().unwrap(), channel());
    std::thread::spawn(move || {
        let (poll, clock, mut echo) = (Poll::new().unwrap(), Clock::new(), Echo { hung_up: None, closed });
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let (mailbox, _) = Mailbox::<()>::new(poll.registry()).unwrap();
        let (resolver, writer_threads) =
            (Resolver::new(runtime.handle().clone(), &mailbox), WriterThreads::new(&mailbox));
        let mut sockets = Sockets::new(poll, listener, resolver, writer_threads, limits, None).unwrap();
        sockets.start_deputy(&clock).unwrap();
        loop {
            let now = sockets.wait(&clock, Instant::NEVER, None).unwrap();
            sockets.receive(time(now), Default::default(), &mut echo);
            sockets.flush().unwrap();
        }
    });
    (address, closures)
}

fn framed(body: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::write_with(&mut bytes, |out| out.extend(body));
    bytes
}

/// The next frame, but for word that one of our own is still being read. That comes or not by the clock.
fn read_frame(stream: &mut TcpStream) -> Vec<u8> {
    let is_busy =
        |body: &[u8]| matches!(codec::decode(body), Ok(NodeFrame::Busy(time)) if BUSY_FOR.contains(&time));
    std::iter::repeat_with(|| read_any_frame(stream)).find(|body| !is_busy(body)).unwrap()
}

fn read_any_frame(stream: &mut TcpStream) -> Vec<u8> {
    let mut header = [0; frame::HEADER_BYTES];
    stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    stream.read_exact(&mut header).unwrap();
    let mut body = vec![0; u32::from_le_bytes(*header.first_chunk().unwrap()) as usize];
    stream.read_exact(&mut body).unwrap();
    body
}

fn goodbye(body: &[u8]) -> String {
    let Ok(NodeFrame::Goodbye(reason)) = codec::decode(body) else { panic!("not a goodbye: {body:?}") };
    reason
}

/// Dials and greets, and gives the first answer.
fn greet(address: SocketAddr, role: Role) -> (TcpStream, Vec<u8>) {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.write_all(&framed(&codec::encode(&Greeting::from(role)))).unwrap();
    let answer = read_frame(&mut stream);
    (stream, answer)
}

#[test]
fn the_deputy_answers_for_a_loop_that_is_held_up() {
    let (mut stream, _) = greet(serve(ROOMY).0, Role::Client);
    stream.write_all(&framed(b"stall")).unwrap();
    for _ in 0..10 {
        std::thread::sleep(Duration::from_millis(50));
        stream.write_all(&framed(b"ping")).unwrap();
    }
    assert!(matches!(codec::decode(&read_any_frame(&mut stream)), Ok(NodeFrame::Busy(_))));
    assert_eq!([read_frame(&mut stream), read_frame(&mut stream)], [&b"stall"[..], b"ping"]);
}

#[test]
fn a_firehose_is_echoed_whole_and_a_trickle_is_served_beside_it() {
    echo_a_firehose_from(Role::Client);
}

/// Its large frames are read straight into their own buffers.
#[test]
fn a_nodes_firehose_is_echoed_whole_too() {
    echo_a_firehose_from(Role::Node);
}

fn echo_a_firehose_from(role: Role) {
    let (address, _) = serve(ROOMY);
    let (mut firehose, mut trickle) = (greet(address, role).0, greet(address, Role::Client).0);
    let body = |n: usize| vec![n as u8; n * 10_007];
    let mut writer = firehose.try_clone().unwrap();
    std::thread::spawn(move || (0..120).for_each(|n| writer.write_all(&framed(&body(n))).unwrap()));
    for n in 0..120 {
        trickle.write_all(&framed(b"drip")).unwrap();
        assert_eq!(read_frame(&mut trickle), b"drip");
        assert!(read_frame(&mut firehose) == body(n), "frame {n} differs");
    }
}

#[test]
fn a_client_hears_from_the_node_while_its_frame_trickles_in() {
    let (mut client, _) = greet(serve(ROOMY).0, Role::Client);
    let mut writer = client.try_clone().unwrap();
    std::thread::spawn(move || {
        for byte in framed(&[0; 10_000]) {
            std::thread::sleep(Duration::from_millis(10));
            let Ok(()) = writer.write_all(&[byte]) else { return };
        }
    });
    assert!(matches!(codec::decode(&read_any_frame(&mut client)), Ok(NodeFrame::Busy(_))));
    client.shutdown(Shutdown::Both).unwrap();
}

/// Mostly small enough for a writer thread, and now and then too large for one.
fn crowd_body(client: usize, round: usize) -> Vec<u8> {
    let bytes = [9, 200, 3_000, 70, 24_000, 1, 11_000][(client + round) % 7];
    let bytes = if (client + round).is_multiple_of(61) { 150_000 } else { bytes };
    (0..bytes).map(|at| (at % 251 + client * 7 + round) as u8).collect()
}

#[test]
fn a_crowd_gets_every_byte_in_order_while_some_stop_reading_and_some_leave() {
    const CLIENTS: usize = 160;
    const ROUNDS: usize = 150;
    let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
    // Accepted sockets inherit this, so that they fill in the middle of a writer thread's write job.
    socket2::SockRef::from(&listener).set_send_buffer_size(64 << 10).unwrap();
    let limits = Limits { connections: 1000, connections_for_clients: 1000, ..ROOMY };
    let (address, closures) = serve_on(listener, limits);
    let mut crowd: Vec<_> = (0..CLIENTS).map(|_| (greet(address, Role::Client).0, 0)).collect();
    for round in 0..ROUNDS {
        let mut leaver = greet(address, Role::Client).0;
        leaver.write_all(&framed(b"never read")).unwrap();
        for (client, (stream, _)) in crowd.iter_mut().enumerate() {
            stream.write_all(&framed(&crowd_body(client, round))).unwrap();
        }
        drop(leaver);
        for (client, (stream, echoed)) in crowd.iter_mut().enumerate() {
            let is_dozing = client % 4 == 0 && (client + round) % 50 != 0 && round + 1 < ROUNDS;
            while !is_dozing && *echoed <= round {
                assert!(
                    read_frame(stream) == crowd_body(client, *echoed),
                    "{client}'s frame {echoed} differs"
                );
                *echoed += 1;
            }
        }
    }
    (0..ROUNDS).for_each(|_| _ = closures.recv_timeout(Duration::from_secs(60)).unwrap());
    assert!(closures.try_recv().is_err(), "one of the crowd was closed");
}

/// More than a socket takes unread.
fn long_message() -> Vec<u8> {
    (0..1_000_000).map(|at| (at % 251) as u8).collect()
}

/// A crowd seldom catches a write job on its way, so this plays the writer thread.
fn half_send_a_write_job(connection: &mut Connection, mut client: impl Read + Send + 'static) {
    let message = long_message();
    let (first, second) = message.split_at(900_000);
    connection.outbox.buffer().extend(first);
    let write_job = connection.lend(ConnId(1)).unwrap();
    connection.outbox.buffer().extend(second);
    assert!(connection.lend(ConnId(1)).is_none());
    assert_eq!((connection.write().unwrap(), connection.backlog()), (0, message.len()));
    assert!((1..first.len()).contains(&connection.take_back(write_job.run().1)));
    let client = std::thread::spawn(move || {
        let mut bytes = vec![0; long_message().len()];
        client.read_exact(&mut bytes).map(|()| bytes)
    });
    while !client.is_finished() {
        connection.writable = true;
        connection.write().unwrap();
    }
    assert!(client.join().unwrap().unwrap() == message);
}

/// A client's socket, and the node's end of it.
fn connected(session: Option<tls::Session>) -> (TcpStream, Connection) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (socket, poll) = (mio::net::TcpStream::from_std(listener.accept().unwrap().0), Poll::new().unwrap());
    socket2::SockRef::from(&socket).set_nonblocking(true).unwrap();
    socket2::SockRef::from(&socket).set_send_buffer_size(64 << 10).unwrap();
    let transport = Transport::new(socket, session, poll.registry(), mio::Token(1)).unwrap();
    (client, Connection::new(Some(transport), Party::Client, Instant(0)))
}

#[test]
fn nothing_overtakes_a_write_job_that_is_out_or_has_come_back_half_sent() {
    let (client, mut connection) = connected(None);
    half_send_a_write_job(&mut connection, client);
}

#[test]
fn a_write_job_that_has_come_back_half_sent_is_not_encrypted_twice() {
    let authority = Authority::generate().unwrap();
    let keys = Keys(authority.issue("127.0.0.1", None).unwrap());
    let (socket, mut connection) = connected(Some(keys.accept().unwrap()));
    let tls = rustls::ClientConnection::new(authority.first_credentials().unwrap().tls(), node_name());
    let mut client = rustls::StreamOwned::new(tls.unwrap(), socket);
    let client = std::thread::spawn(move || client.flush().map(|()| client));
    let mut buffers = ReadBuffers { wire: vec![0; 4096], ..Default::default() };
    while connection.is_handshaking() {
        connection.read(Instant(0), &mut buffers, 4096).unwrap();
        connection.write().unwrap();
    }
    half_send_a_write_job(&mut connection, client.join().unwrap().unwrap());
}

#[test]
fn a_close_that_arrives_with_the_last_bytes_is_noticed() {
    let (address, closures) = serve(ROOMY);
    for _ in 0..50 {
        let mut stream = greet(address, Role::Client).0;
        stream.write_all(&framed(b"last")).unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        closures.recv_timeout(Duration::from_secs(60)).unwrap();
    }
}

#[test]
fn a_hangup_is_told_from_a_reset() {
    let (address, closures) = serve(ROOMY);
    for (linger, is_hangup) in [(None, true), (Some(Duration::ZERO), false)] {
        let stream = greet(address, Role::Client).0;
        socket2::SockRef::from(&stream).set_linger(linger).unwrap();
        drop(stream);
        assert_eq!(closures.recv_timeout(Duration::from_secs(60)), Ok(is_hangup));
    }
}

#[test]
fn bad_first_frames_are_told_why() {
    let (address, _) = serve(ROOMY);
    let mut damaged = framed(b"TIDE\x02\x00");
    damaged[5] ^= 1;
    for (bytes, reason) in [
        (vec![0xff; 4], "over the limit"),
        (damaged, "checksum"),
        (framed(b"HTTP"), "speaks the tidelog protocol"),
        (framed(b"TIDE\x63\x00"), "version 99 is unknown"),
    ] {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(&bytes).unwrap();
        assert!(goodbye(&read_frame(&mut stream)).contains(reason), "{reason}");
    }
}

#[test]
fn a_node_gets_in_past_a_crowd_of_clients_and_silent_strangers() {
    let greeting_time = Duration::from_secs(5);
    let (address, _) = serve(Limits { connections: 4, connections_for_clients: 2, greeting_time, ..ROOMY });
    let _clients = [greet(address, Role::Client), greet(address, Role::Client)];
    assert!(goodbye(&greet(address, Role::Client).1).contains("no room"));
    let mut strangers = [(); 2].map(|()| TcpStream::connect(address).unwrap());
    assert_eq!(Greeting::accept(&greet(address, Role::Node).1), Ok(Role::Node));
    assert!(goodbye(&read_frame(&mut strangers[0])).contains("no greeting"));
}

#[test]
fn only_so_many_strangers_are_kept_and_others_get_in_past_them() {
    let (address, closures) = serve(Limits { strangers: 8, greeting_time: Duration::from_secs(10), ..ROOMY });
    let _silent: Vec<_> = (0..8).map(|_| TcpStream::connect(address).unwrap()).collect();
    greet(address, Role::Client);
    assert_eq!(closures.try_recv(), Ok(false), "it got in before any stranger was shown out");
}

#[test]
fn clients_that_hoard_unfinished_frames_are_shed() {
    let (address, closures) = serve(Limits { client_bytes: 2 << 20, ..ROOMY });
    let frame = framed(&vec![7; 1 << 20]);
    let mut hoarders = Vec::new();
    while closures.recv_timeout(Duration::from_millis(20)).is_err() {
        assert!(hoarders.len() < 90, "nobody was shed");
        let mut stream = greet(address, Role::Client).0;
        let _ = stream.write_all(&frame[..frame.len() - 1]);
        hoarders.push(stream);
    }
    assert!(goodbye(&read_frame(&mut hoarders[0])).contains("short of memory"));
}

#[test]
fn hoarders_are_shed_however_little_time_it_takes_to_read_them() {
    let (listener, limits) =
        (listen(([127, 0, 0, 1], 0).into()).unwrap(), Limits { client_bytes: 2 << 20, ..ROOMY });
    let (address, closures) =
        serve_at(listener, limits, |now| Now { instant: Instant(0) + Duration::from_secs(3600), ..now });
    let frame = framed(&vec![7; 1 << 20]);
    let mut hoarders = [(); 16].map(|()| greet(address, Role::Client).0);
    hoarders.iter_mut().for_each(|stream| _ = stream.write_all(&frame[..frame.len() - 1]));
    for shed in 0..12 {
        assert!(closures.recv_timeout(Duration::from_secs(20)).is_ok(), "only {shed} were shed");
    }
}

#[test]
fn a_crowd_that_sends_more_at_once_than_may_be_held_has_every_frame_read() {
    const CLIENTS: usize = 400;
    let limits = Limits { connections: 1000, connections_for_clients: 1000, client_bytes: 8 << 20, ..ROOMY };
    let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    let frames =
        [framed(&codec::encode(&Greeting::from(Role::Client))), framed(&b"drop ".repeat(50_000))].concat();
    // All of it is in the sockets before the first is read.
    let send = |_| {
        let mut stream = TcpStream::connect(address).unwrap();
        socket2::SockRef::from(&stream).set_send_buffer_size(frames.len()).unwrap();
        stream.write_all(&frames).unwrap();
        stream
    };
    let crowd: Vec<_> = (0..CLIENTS).map(send).collect();
    serve_on(listener, limits);
    for mut stream in crowd {
        read_frame(&mut stream);
        assert_eq!(read_frame(&mut stream), b"dropped");
    }
}

#[test]
fn dials_reach_names_and_report_failures() {
    let (address, closures) = serve(ROOMY);
    let mut client = greet(address, Role::Client).0;
    let target = TcpListener::bind("127.0.0.1:0").unwrap();
    let order = format!("dial localhost:{}", target.local_addr().unwrap().port());
    client.write_all(&framed(order.as_bytes())).unwrap();
    let mut dialled = target.accept().unwrap().0;
    assert_eq!(read_frame(&mut dialled), b"hello");
    for order in ["dial 127.0.0.1:1", "dial no port"] {
        client.write_all(&framed(order.as_bytes())).unwrap();
        closures.recv_timeout(Duration::from_secs(60)).unwrap();
    }
}
