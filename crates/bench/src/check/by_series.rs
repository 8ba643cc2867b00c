//! A value for each series, where only the stretches that are used take memory.

use tidelog_protocol::{FastMap, prefetch};

use crate::fleet::Series;

const SERIES_PER_PAGE: u32 = 128;

#[derive(Debug, Default)]
pub struct BySeries<T> {
    pages: FastMap<u32, Box<[T; SERIES_PER_PAGE as usize]>>,
}

impl<T: Copy + Default> BySeries<T> {
    #[inline]
    pub fn get(&self, series: Series) -> T {
        self.pages
            .get(&(series / SERIES_PER_PAGE))
            .map_or_else(T::default, |page| page[(series % SERIES_PER_PAGE) as usize])
    }

    #[inline]
    pub fn prefetch(&self, series: Series) {
        let page = self.pages.get(&(series / SERIES_PER_PAGE));
        page.into_iter().for_each(|page| prefetch(&page[(series % SERIES_PER_PAGE) as usize]));
    }

    #[inline]
    pub fn get_mut(&mut self, series: Series) -> &mut T {
        let blank = || Box::new([T::default(); SERIES_PER_PAGE as usize]);
        &mut self.pages.entry(series / SERIES_PER_PAGE).or_insert_with(blank)
            [(series % SERIES_PER_PAGE) as usize]
    }

    /// Removes each stretch whose values are all `spent`, and shows its values to `take`.
    pub fn remove(&mut self, spent: impl Fn(&T) -> bool, mut take: impl FnMut(Series, T)) {
        for (number, page) in self.pages.extract_if(|_, page| page.iter().all(&spent)) {
            (number * SERIES_PER_PAGE..).zip(*page).for_each(|(series, value)| take(series, value));
        }
    }
}
