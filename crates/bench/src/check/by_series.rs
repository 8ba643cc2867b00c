//! A value for each series, where only the stretches that are used take memory.

use tidelog_protocol::prefetch;

use crate::fleet::Series;

/// So many that the list of a reader's pages takes a few cache lines.
const SERIES_PER_PAGE: usize = 512;

#[derive(Debug, Default)]
pub struct BySeries<T> {
    first_page: usize,
    /// From the first page that has been used to the last.
    pages: Vec<Option<Box<[T; SERIES_PER_PAGE]>>>,
}

impl<T: Copy + Default> BySeries<T> {
    #[inline]
    pub fn get(&self, series: Series) -> T {
        self.find(series).copied().unwrap_or_default()
    }

    #[inline]
    pub fn prefetch(&self, series: Series) {
        self.find(series).into_iter().for_each(prefetch);
    }

    #[inline]
    pub fn get_mut(&mut self, series: Series) -> &mut T {
        let number = series as usize / SERIES_PER_PAGE;
        if number.wrapping_sub(self.first_page) >= self.pages.len() {
            self.reach(number);
        }
        &mut self.pages[number - self.first_page].get_or_insert_with(blank)[series as usize % SERIES_PER_PAGE]
    }

    /// Removes each stretch whose values are all `spent`, and shows its values to `take`.
    pub fn remove(&mut self, spent: impl Fn(&T) -> bool, mut take: impl FnMut(Series, T)) {
        for (number, page) in (self.first_page..).zip(&mut self.pages) {
            if let Some(page) = page.take_if(|page| page.iter().all(&spent)) {
                let series = (number * SERIES_PER_PAGE..).map(|series| series as Series);
                series.zip(page.iter()).for_each(|(series, value)| take(series, *value));
            }
        }
    }

    #[inline]
    fn find(&self, series: Series) -> Option<&T> {
        let page = self.pages.get((series as usize / SERIES_PER_PAGE).wrapping_sub(self.first_page))?;
        Some(&page.as_ref()?[series as usize % SERIES_PER_PAGE])
    }

    /// Lengthens the list until it has a place for the page with this number.
    #[cold]
    fn reach(&mut self, number: usize) {
        if self.pages.is_empty() {
            self.first_page = number;
        }
        self.pages.splice(..0, (number..self.first_page).map(|_| None));
        self.first_page = self.first_page.min(number);
        self.pages.resize_with(self.pages.len().max(number - self.first_page + 1), || None);
    }
}

#[cold]
#[inline(never)]
fn blank<T: Copy + Default>() -> Box<[T; SERIES_PER_PAGE]> {
    Box::new([T::default(); SERIES_PER_PAGE])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_keep_their_series_as_the_list_grows_at_either_end() {
        let (mut table, mut series) =
            (BySeries::default(), [70_000, 900_000, 3, 511, 512, 69_999, 4_000_000]);
        series.iter().for_each(|it| *table.get_mut(*it) = *it);
        assert_eq!(series.map(|it| table.get(it)), series);
        assert_eq!([4, 5_000, 5_000_000].map(|it| table.get(it)), [0; 3]);

        let mut taken = Vec::new();
        table.remove(|_| true, |series, value| taken.extend((value > 0).then_some((series, value))));
        series.sort_unstable();
        assert_eq!((taken, table.get(3)), (series.map(|it| (it, it)).to_vec(), 0));
    }
}
