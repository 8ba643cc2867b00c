use super::*;

#[test]
fn a_record_without_a_marker_is_committed_across_a_move_but_not_across_a_loss() {
    let at = |offset| Doubt { transaction: TransactionId(16), slot: 0, slot_offset: offset, offset };
    let mut scouted = Scouted::default();
    scouted.note(at(5), None);
    let jumped = || SlotLedger { jumped_to: 1 << 40, ..SlotLedger::default() };
    let outcome = |offset, ledger| scouted.outcome_without_a_marker(at(offset), &ledger);
    assert_eq!(outcome(5, jumped().with_its_last_loss(0)), Outcome::Committed);
    assert_eq!(outcome(6, jumped().with_its_last_loss(0)), Outcome::Aborted, "a backup lacks it");
    assert_eq!(outcome(5, jumped().with_its_last_loss(1 << 40)), Outcome::Aborted);
    assert_eq!(outcome(5, jumped()), Outcome::Aborted, "its leader does not say what the jump was");
}

#[test]
fn a_record_whose_marker_was_in_a_gap_is_committed_if_the_gaps_aborts_are_listed() {
    let at = |offset| Doubt { transaction: TransactionId(16), slot: 0, slot_offset: offset, offset };
    let ledger = SlotLedger { lost_below: 100, ..SlotLedger::default() }
        .with_every_abort_between(5, 7)
        .with_every_abort_between(9, 100);
    let outcomes =
        [4, 5, 7, 9].map(|offset| Scouted::default().outcome_without_a_marker(at(offset), &ledger));
    assert_eq!(outcomes, [Outcome::Aborted, Outcome::Committed, Outcome::Aborted, Outcome::Committed]);
}

#[test]
fn a_record_that_compaction_has_since_made_plain_is_committed_across_any_jump() {
    let at = |offset| Doubt { transaction: TransactionId(16), slot: 0, slot_offset: offset, offset };
    let mut scouted = Scouted { jumped_to: 1 << 40, ..Scouted::default() };
    [5, 7].into_iter().for_each(|offset| scouted.note_plain(offset));
    for loss in [0, 1 << 40] {
        let ledger = SlotLedger { jumped_to: 1 << 40, ..SlotLedger::default() }.with_its_last_loss(loss);
        let outcomes = [5, 6, 7].map(|offset| scouted.outcome_without_a_marker(at(offset), &ledger));
        assert_eq!(outcomes, [Outcome::Committed, Outcome::Aborted, Outcome::Committed]);
    }
}

#[test]
fn a_ledger_from_before_a_jump_does_not_commit_a_record_without_a_marker() {
    let doubt = Doubt { transaction: TransactionId(16), slot: 0, slot_offset: 5, offset: 5 };
    let verdict = |beyond| Scouted::default().verdict_without_a_marker(doubt, &SlotLedger::default(), beyond);
    assert_eq!([100, Jump::SHORTEST].map(verdict), [Verdict::Decided(Outcome::Committed), Verdict::Unknown]);
}
