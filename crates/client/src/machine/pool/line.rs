//! A double-ended queue that holds its first item in place. Most of a fleet's sessions never have a second record.

use std::collections::VecDeque;

#[derive(Debug)]
pub(super) struct Line<T> {
    /// If there is one, it comes before all the rest.
    first: Option<T>,
    rest: VecDeque<T>,
}

impl<T> Line<T> {
    pub fn new() -> Self {
        Self { first: None, rest: VecDeque::new() }
    }

    pub fn len(&self) -> usize {
        self.in_place() + self.rest.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get(&self, at: usize) -> Option<&T> {
        at.checked_sub(self.in_place()).map_or(self.first.as_ref(), |at| self.rest.get(at))
    }

    pub fn get_mut(&mut self, at: usize) -> Option<&mut T> {
        at.checked_sub(self.in_place()).map_or(self.first.as_mut(), |at| self.rest.get_mut(at))
    }

    pub fn push_back(&mut self, item: T) {
        if self.is_empty() { self.first = Some(item) } else { self.rest.push_back(item) }
    }

    pub fn pop_front(&mut self) -> Option<T> {
        self.first.take().or_else(|| self.rest.pop_front())
    }

    pub fn insert(&mut self, at: usize, item: T) {
        self.first.take().into_iter().for_each(|first| self.rest.push_front(first));
        self.rest.insert(at, item);
    }

    pub fn retain_mut(&mut self, mut keep: impl FnMut(&mut T) -> bool) {
        self.first.take_if(|first| !keep(first));
        self.rest.retain_mut(keep);
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.first.iter().chain(&self.rest)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.first.iter_mut().chain(&mut self.rest)
    }

    pub fn into_iter(self) -> impl Iterator<Item = T> {
        self.first.into_iter().chain(self.rest)
    }

    fn in_place(&self) -> usize {
        self.first.is_some().into()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_behaves_as_the_standard_queue_does() {
        let (mut line, mut model) = (Line::new(), VecDeque::new());
        let mut random = tidelog_protocol::Random::seed_from_u64(1);
        for item in 0..5000 {
            let at = random.random_range(0..=model.len());
            match random.random_range(0..7) {
                0..3 => _ = (line.push_back(item), model.push_back(item)),
                3..5 => assert_eq!(line.pop_front(), model.pop_front()),
                5 => _ = (line.insert(at, item), model.insert(at, item)),
                _ => _ = (line.retain_mut(|it| *it % 3 == item % 3), model.retain(|it| *it % 3 == item % 3)),
            }
            assert!(line.iter().eq(&model) && line.len() == model.len());
            assert_eq!([line.get(at).copied(), line.get_mut(at).copied()], [model.get(at).copied(); 2]);
        }
    }
}
