//! What the tests are built from.

mod cluster;
pub mod habits;
mod history;
mod load;
mod numbers;
mod run;
pub mod secured;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

pub use cluster::TestCluster;
pub use load::Load;
pub use numbers::numbered;
pub use run::{PROGRAM, Ran, Run, Running, tidelog};

/// How long anything may take that has no promised time. It only keeps a failure from hanging.
pub const PATIENCE: Duration = Duration::from_secs(90);

/// Tries until `attempt` gives something.
#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Text that compression shrinks by only a quarter, so that it still loads disks, links and queues.
pub fn noise(seed: u64, bytes: usize) -> String {
    let random = tidelog_check::padding(seed, bytes.next_multiple_of(2));
    random[..bytes].iter().map(|it| char::from(b'0' + it % 64)).collect()
}

/// Sends `bytes`, and gives all that comes back before the other side closes.
pub fn exchange(address: &str, bytes: &[u8]) -> String {
    let (mut stream, mut answer) = (TcpStream::connect(address).unwrap(), Vec::new());
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    // A node may hang up before it has heard everything.
    let _ = stream.write_all(bytes);
    if let Err(error) = stream.read_to_end(&mut answer) {
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    }
    String::from_utf8_lossy(&answer).into()
}

pub fn http_request(path: &str, headers: &str) -> Vec<u8> {
    format!("GET {path} HTTP/1.0\r\n{headers}\r\n").into()
}

pub fn http_get(address: &str, path: &str) -> String {
    exchange(address, &http_request(path, ""))
}
