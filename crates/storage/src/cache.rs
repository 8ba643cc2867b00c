//! A bounded map that forgets what has not been used lately.

use std::hash::Hash;

use tidelog_protocol::FastMap;

/// Two generations. What is used moves to the young one, and when that has half of the budget the old
/// one is dropped. Unlike a concurrent cache, it behaves the same on every run.
pub struct Cache<K, V> {
    young: FastMap<K, (V, usize)>,
    old: FastMap<K, (V, usize)>,
    young_weight: usize,
    budget: usize,
}

impl<K: Hash + Eq, V: Clone> Cache<K, V> {
    /// A cache for about this much weight.
    pub fn new(budget: usize) -> Self {
        Self { young: FastMap::default(), old: FastMap::default(), young_weight: 0, budget }
    }

    /// Changes its budget. If the young generation has more than half of that, the old one goes at once.
    pub fn resize(&mut self, budget: usize) {
        if budget < std::mem::replace(&mut self.budget, budget) && self.young_weight > budget / 2 {
            self.old.clear();
        }
    }

    /// A value, which now counts as used.
    pub fn get(&mut self, key: K) -> Option<V> {
        if let Some((value, _)) = self.young.get(&key) {
            return Some(value.clone());
        }
        let (value, weight) = self.old.remove(&key)?;
        self.insert(key, value.clone(), weight);
        Some(value)
    }

    /// Adds or replaces a value.
    pub fn insert(&mut self, key: K, value: V, weight: usize) {
        self.remove(&key);
        if self.young_weight + weight > self.budget / 2 {
            self.age();
        }
        self.young_weight += weight;
        self.young.insert(key, (value, weight));
    }

    /// Forgets whatever has not been used since the last time.
    pub fn age(&mut self) {
        (self.old, self.young_weight) = (std::mem::take(&mut self.young), 0);
    }

    /// Forgets a value.
    pub fn remove(&mut self, key: &K) {
        self.old.remove(key);
        if let Some((_, weight)) = self.young.remove(key) {
            self.young_weight -= weight;
        }
    }
}
