//! Storing a reading that a replay puts back without its number, unless another replay may have stored it.
//!
//! A replay compares its lines with the log below some offset, and sends those that are missing with that offset. It may be
//! paused for any time in between. A leader knows only its own term's put-backs, and takes every earlier record for one. So
//! nothing is stored or inherited, and a failover or a reshard costs the replay one more look at the log.

use tidelog_protocol::{Offset, ProducerId};

/// Where the records end that may have been put back, for one term of leadership.
#[derive(Debug)]
pub(super) struct PutBacks {
    /// The producer of this term's latest put-back.
    latest_by: Option<ProducerId>,
    end: Offset,
    /// The same, but for that producer's own. It knows what those are.
    end_of_others: Offset,
}

impl PutBacks {
    /// The term's first record gets this offset.
    pub fn new(first_offset: Offset) -> Self {
        Self { latest_by: None, end: first_offset, end_of_others: first_offset }
    }

    /// Whether a producer that has compared all below an offset may put a reading back at `offset`. If so, it must.
    pub fn admit(&mut self, producer: ProducerId, compared_below: Offset, offset: Offset) -> bool {
        let end_of_others = if self.latest_by == Some(producer) { self.end_of_others } else { self.end };
        let is_admitted = (end_of_others..=offset).contains(&compared_below);
        if is_admitted {
            *self = Self { latest_by: Some(producer), end: offset + 1, end_of_others };
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_put_back_needs_a_comparison_with_all_that_others_may_have_put_back() {
        let (mut put_backs, a, b) = (PutBacks::new(10), ProducerId(1), ProducerId(2));
        assert!(!put_backs.admit(a, 9, 20), "an earlier leader may have put one back");
        assert!(!put_backs.admit(a, 21, 20), "it has compared another log");
        assert!(put_backs.admit(a, 10, 20) && put_backs.admit(a, 10, 21));
        assert!(!put_backs.admit(b, 21, 30));
        assert!(put_backs.admit(b, 22, 30));
        assert!(!put_backs.admit(a, 30, 31));
    }
}
