//! What a node has lately done for one credential, for a connection to compare with its own date.

use std::collections::VecDeque;
use std::sync::Mutex;

use tokio::time::Instant;

use crate::lock;

const MOST: usize = 1024;

/// Each with the topic, group or transactional id that it was done to, and when, the oldest first.
pub(crate) struct Recent<T>(Mutex<VecDeque<(String, T, Instant)>>);

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Copy> Recent<T> {
    /// The name is one that the cluster has taken, and so is short.
    pub fn note(&self, name: &str, done: T) {
        let mut all = lock(&self.0);
        if all.len() >= MOST {
            all.pop_front();
        }
        all.push_back((name.into(), done, Instant::now()));
    }

    /// Forgets the latest that was done to `name`, and says when that was.
    pub fn take(&self, name: &str) -> Option<Instant> {
        let mut all = lock(&self.0);
        let place = all.iter().rposition(|it| it.0 == name)?;
        all.remove(place).map(|it| it.2)
    }

    pub fn latest(&self, name: &str, is_wanted: impl Fn(T, Instant) -> bool) -> Option<T> {
        lock(&self.0).iter().rfind(|(its, done, at)| its == name && is_wanted(*done, *at)).map(|it| it.1)
    }
}
