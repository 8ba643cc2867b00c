//! Connections within one process, between a node and the clients that serve its other ports.
//!
//! They carry the same frames as a socket, so the node checks the same things. But buffers change hands instead of being
//! copied, and nothing is encrypted. A pipe takes whatever it is given, so a writer must heed its [backlog](Pipe::backlog).

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Waker;

use bytes::Bytes;

/// Less than this is no backlog, as if a socket had taken it. So a reader of small frames never wakes their writer.
const SLACK_BYTES: usize = 32 << 10;

/// One end of a connection. Dropping it hangs up, and the other end can still take what it had put.
#[derive(Debug)]
pub struct Pipe {
    ends: Arc<Mutex<[End; 2]>>,
    side: usize,
}

#[derive(Debug, Default)]
struct End {
    unread: VecDeque<Bytes>,
    unread_bytes: usize,
    has_hung_up: bool,
    waker: Option<Waker>,
}

/// The other end has hung up, or nobody listens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Closed;

/// Where a node accepts pipes. Clones are the same one.
#[derive(Clone, Debug, Default)]
pub struct PipeListener(Arc<Mutex<Callers>>);

#[derive(Debug, Default)]
struct Callers {
    waiting: Vec<Pipe>,
    waker: Option<Waker>,
    is_closed: bool,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Pipe {
    /// From now on `waker` is woken when input comes and there was none, when a backlog has gone, and at a hang-up.
    pub fn set_waker(&self, waker: Waker) {
        lock(&self.ends)[self.side].waker = Some(waker);
    }

    /// Sends these. They are dropped if the other end has hung up.
    pub fn put(&self, pieces: impl IntoIterator<Item = Bytes>) {
        self.change(|_, other| {
            let was_empty = other.unread.is_empty();
            for piece in pieces.into_iter().filter(|piece| !piece.is_empty() && !other.has_hung_up) {
                other.unread_bytes += piece.len();
                other.unread.push_back(piece);
            }
            ((), was_empty && !other.unread.is_empty())
        });
    }

    /// The next piece, if there is one of at most `most_bytes`.
    pub fn take(&self, most_bytes: usize) -> Result<Option<Bytes>, Closed> {
        self.change(|own, other| {
            let Some(piece) = own.unread.pop_front_if(|piece| piece.len() <= most_bytes) else {
                return (
                    if other.has_hung_up && own.unread.is_empty() { Err(Closed) } else { Ok(None) },
                    false,
                );
            };
            let was_backlog = own.unread_bytes >= SLACK_BYTES;
            own.unread_bytes -= piece.len();
            (Ok(Some(piece)), was_backlog && own.unread_bytes < SLACK_BYTES)
        })
    }

    /// Whether there is a piece or a hang-up to [take](Self::take). If not, the next will wake this end.
    pub fn has_input(&self) -> bool {
        self.change(|own, other| (!own.unread.is_empty() || other.has_hung_up, false))
    }

    /// What the other end has yet to take, unless that is little.
    pub fn backlog(&self) -> usize {
        self.change(|_, other| (if other.unread_bytes < SLACK_BYTES { 0 } else { other.unread_bytes }, false))
    }

    /// `change` gets this end and the other, and says whether to wake that.
    fn change<T>(&self, change: impl FnOnce(&mut End, &mut End) -> (T, bool)) -> T {
        let mut ends = lock(&self.ends);
        let [own, other] = ends.get_disjoint_mut([self.side, 1 - self.side]).expect("a pipe has two ends");
        let (result, should_wake) = change(own, other);
        let waker = other.waker.as_ref().filter(|_| should_wake).cloned();
        drop(ends);
        waker.into_iter().for_each(Waker::wake);
        result
    }
}

impl Drop for Pipe {
    fn drop(&mut self) {
        self.change(|own, _| (std::mem::replace(own, End { has_hung_up: true, ..End::default() }), true));
    }
}

impl PipeListener {
    /// A new connection, which can be written to before it has been accepted.
    pub fn dial(&self) -> Result<Pipe, Closed> {
        let (mut callers, ends) = (lock(&self.0), Arc::<Mutex<_>>::default());
        if callers.is_closed {
            return Err(Closed);
        }
        callers.waiting.push(Pipe { ends: ends.clone(), side: 1 });
        callers.waker.iter().for_each(Waker::wake_by_ref);
        Ok(Pipe { ends, side: 0 })
    }

    /// `waker` is woken now, and after each dial.
    pub fn set_waker(&self, waker: Waker) {
        lock(&self.0).waker.insert(waker).wake_by_ref();
    }

    /// The connections that have been dialled since the last call.
    pub fn accept(&self) -> Vec<Pipe> {
        std::mem::take(&mut lock(&self.0).waiting)
    }

    /// Hangs up on those that wait, and refuses all later ones.
    pub fn close(&self) {
        let callers =
            std::mem::replace(&mut *lock(&self.0), Callers { is_closed: true, ..Callers::default() });
        drop(callers);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[derive(Default)]
    struct Wakes(AtomicUsize);

    impl std::task::Wake for Wakes {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    fn pair() -> [(Pipe, Arc<Wakes>); 2] {
        let listener = PipeListener::default();
        [listener.dial().unwrap(), listener.accept().remove(0)].map(|pipe| {
            let wakes = Arc::<Wakes>::default();
            pipe.set_waker(wakes.clone().into());
            (pipe, wakes)
        })
    }

    #[test]
    fn what_was_put_before_a_hang_up_is_taken_first_and_in_order() {
        let [(client, _), (node, wakes)] = pair();
        ["long", "", "a"].into_iter().for_each(|piece| client.put([piece.into()]));
        drop(client);
        let taken = [3, 4, 4, 4].map(|most_bytes| node.take(most_bytes));
        assert_eq!(taken, [Ok(None), Ok(Some("long".into())), Ok(Some("a".into())), Err(Closed)]);
        assert_eq!(wakes.0.load(Relaxed), 2);
    }

    #[test]
    fn a_writer_is_woken_once_its_backlog_has_gone() {
        let [(client, wakes), (node, _)] = pair();
        client.put([SLACK_BYTES, SLACK_BYTES, 1].map(|bytes| vec![0; bytes].into()));
        let after_each =
            [(); 3].map(|()| node.take(usize::MAX).map(|_| (client.backlog(), wakes.0.load(Relaxed))));
        assert_eq!(after_each, [(SLACK_BYTES + 1, 0), (0, 1), (0, 1)].map(Ok));
    }

    #[test]
    fn a_closed_listener_leaves_no_caller_waiting() {
        let listener = PipeListener::default();
        let early = listener.dial().unwrap();
        listener.close();
        assert_eq!((early.take(1), listener.dial().err()), (Err(Closed), Some(Closed)));
    }
}
