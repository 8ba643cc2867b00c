//! A value that tasks wait on. Tokio's `watch` would wake them in an order that no seed replays.

use std::sync::{Mutex, MutexGuard, PoisonError};

use tokio::sync::Notify;

#[derive(Debug, Default)]
pub(crate) struct Signal<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T: Copy + PartialEq> Signal<T> {
    pub fn get(&self) -> T {
        *self.lock()
    }

    pub fn set(&self, value: T) {
        let before = std::mem::replace(&mut *self.lock(), value);
        if before != value {
            self.changed.notify_waiters();
        }
    }

    /// The value, once it is one that is wanted. One that lasts only a moment may be missed.
    pub async fn until(&self, is_wanted: impl Fn(T) -> bool) -> T {
        loop {
            let (changed, value) = (self.changed.notified(), self.get());
            if is_wanted(value) {
                return value;
            }
            changed.await;
        }
    }

    fn lock(&self) -> MutexGuard<'_, T> {
        self.value.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
