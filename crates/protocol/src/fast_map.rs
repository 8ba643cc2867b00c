//! Hash tables that a client cannot flood, and that a simulation can replay.
//!
//! Clients choose producer ids, keys and call ids. If they could work out the hash, they could make them all collide,
//! and each insertion would search the whole table. So the hash has a key. As with time and randomness, it is for
//! whoever runs the state machines to supply one: a node calls [`KeyedHasher::use_secret_keys`], and a simulation
//! keeps the fixed key, under which a table's order depends only on what was done to it.

use std::collections::{HashMap, HashSet};
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicBool, Ordering};

use foldhash::fast::{FoldHasher, SeedableRandomState};

/// The hash map to use everywhere. On a real node, no two have the same order.
pub type FastMap<K, V> = HashMap<K, V, KeyedHasher>;
/// The set that goes with [`FastMap`].
pub type FastSet<T> = HashSet<T, KeyedHasher>;

static KEYS_ARE_SECRET: AtomicBool = AtomicBool::new(false);

/// Hashes for one table. They must never be stored or sent.
#[derive(Clone, Debug)]
pub struct KeyedHasher(SeedableRandomState);

impl KeyedHasher {
    /// From now on, each table that this process makes has a random key of its own.
    pub fn use_secret_keys() {
        KEYS_ARE_SECRET.store(true, Ordering::Relaxed);
    }
}

impl Default for KeyedHasher {
    #[inline]
    fn default() -> Self {
        let is_secret = KEYS_ARE_SECRET.load(Ordering::Relaxed);
        Self(if is_secret { SeedableRandomState::random() } else { SeedableRandomState::fixed() })
    }
}

impl BuildHasher for KeyedHasher {
    type Hasher = FoldHasher<'static>;

    #[inline]
    fn build_hasher(&self) -> Self::Hasher {
        self.0.build_hasher()
    }
}
