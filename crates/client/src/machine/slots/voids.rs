//! Which of a slot's offsets are known to have had nothing to deliver, though retention has deleted all around them.

use std::ops::Range;

use tidelog_protocol::wire::{Jump, Void};

/// What a slot's leader remembers of those.
#[derive(Clone, Debug, Default)]
pub struct Voids {
    /// Those that forced seals and restores have passed over, in order.
    pub jumps: Vec<Jump>,
    pub(super) others: Vec<Void>,
}

impl Voids {
    /// Without those of resends and transactions.
    pub fn only_jumps(self) -> Self {
        Self { others: Vec::new(), ..self }
    }

    /// With only those.
    pub fn without_jumps(self) -> Self {
        Self { jumps: Vec::new(), ..self }
    }

    /// Whether a jump has passed over `offset`. One whose start is not known may be taken to pass over records.
    pub fn is_in_a_jump(&self, offset: u64) -> bool {
        self.jumps.iter().any(|it| (it.from..it.to).contains(&offset))
    }

    /// The lowest offset from which any consumer is taken to `offset`.
    pub fn before(&self, offset: u64) -> u64 {
        let reaches = |span: &Range<u64>, at| span.start <= at && at <= span.end;
        self.spans(true).iter().rev().fold(offset, |at, span| if reaches(span, at) { span.start } else { at })
    }

    /// The first offset from `offset` on that may have had a record for such a consumer.
    pub(super) fn past(&self, offset: u64, reads_uncommitted: bool) -> u64 {
        self.spans(reads_uncommitted)
            .iter()
            .fold(offset, |at, span| if span.contains(&at) { span.end } else { at })
    }

    /// The jump that `offset` is in, if no lost records could have led that far into it, and the slot had records before it.
    pub(super) fn jump_far_around(&self, offset: u64, first: u64) -> Option<Jump> {
        let last_edge = self.jumps.iter().flat_map(|it| [it.from, it.to]).filter(|it| *it <= offset).max()?;
        let jump = self.jumps.iter().find(|it| it.from > first && (it.from..it.to).contains(&offset));
        jump.copied().filter(|_| offset - last_edge >= Jump::LEAST)
    }

    fn spans(&self, reads_uncommitted: bool) -> Vec<Range<u64>> {
        let others =
            self.others.iter().map(|it| if reads_uncommitted { it.uncommitted_from } else { it.from }..it.to);
        let mut spans = Vec::from_iter(self.jumps.iter().map(|it| it.from..it.to).chain(others));
        spans.sort_unstable_by_key(|span| (span.start, span.end));
        spans
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn voids() -> Voids {
        let jumps = [(5, 100), (103, 200), (200, 300)].map(|(from, to)| Jump { from, to });
        let others = [(2, 4, 5), (300, 300, 302)].map(|(from, uncommitted_from, to)| Void {
            from,
            uncommitted_from,
            to,
        });
        Voids { jumps: jumps.into(), others: others.into() }
    }

    #[test]
    fn the_earliest_offset_is_before_the_voids_that_no_deleted_record_follows() {
        assert_eq!([4, 100, 101, 300, 301].map(|it| voids().only_jumps().before(it)), [4, 5, 101, 103, 301]);
        assert_eq!([3, 100, 101, 301, 303].map(|it| voids().before(it)), [3, 4, 101, 103, 303]);
    }

    #[test]
    fn aborted_records_are_passed_only_by_a_consumer_that_would_not_get_them() {
        assert_eq!([1, 2, 4, 102, 103].map(|it| voids().past(it, false)), [1, 100, 100, 102, 302]);
        assert_eq!([1, 2, 4, 102, 103].map(|it| voids().past(it, true)), [1, 2, 100, 102, 302]);
    }
}
