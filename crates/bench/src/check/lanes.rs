//! A value for each lane, where only the stretches that are used take memory.

use tidelog_protocol::{FastMap, prefetch};

use crate::fleet::Lane;

const PAGE_LANES: u32 = 128;

#[derive(Debug, Default)]
pub struct Lanes<T> {
    pages: FastMap<u32, Box<[T; PAGE_LANES as usize]>>,
}

impl<T: Copy + Default> Lanes<T> {
    #[inline]
    pub fn get(&self, lane: Lane) -> T {
        self.pages
            .get(&(lane / PAGE_LANES))
            .map_or_else(T::default, |page| page[(lane % PAGE_LANES) as usize])
    }

    #[inline]
    pub fn prefetch(&self, lane: Lane) {
        let page = self.pages.get(&(lane / PAGE_LANES));
        page.into_iter().for_each(|page| prefetch(&page[(lane % PAGE_LANES) as usize]));
    }

    #[inline]
    pub fn get_mut(&mut self, lane: Lane) -> &mut T {
        let blank = || Box::new([T::default(); PAGE_LANES as usize]);
        &mut self.pages.entry(lane / PAGE_LANES).or_insert_with(blank)[(lane % PAGE_LANES) as usize]
    }

    /// Removes each stretch whose values are all `spent`, and shows its values to `take`.
    pub fn remove(&mut self, spent: impl Fn(&T) -> bool, mut take: impl FnMut(Lane, T)) {
        for (number, page) in self.pages.extract_if(|_, page| page.iter().all(&spent)) {
            (number * PAGE_LANES..).zip(*page).for_each(|(lane, value)| take(lane, value));
        }
    }
}
