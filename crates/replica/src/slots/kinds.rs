//! The kinds of producer that the tests play.

use tidelog_protocol::wire::{Habit, Habits};

pub(super) const OVERTAKING: Habits =
    Habits::NONE.with(Habit::NeverReusesNumbers).with(Habit::OvertakesItself);
pub(super) const RECUTTING: Habits = Habits::NONE.with(Habit::CutsBatchesAnew).with(Habit::CannotPassAGap);
pub(super) const RESTAMPING: Habits = Habits::NONE.with(Habit::RestampsRetries).with(Habit::CutsBatchesAnew);
pub(super) const RENUMBERING: Habits =
    Habits::NONE.with(Habit::RenumbersRetries).with(Habit::CutsBatchesAnew).with(Habit::CannotPassAGap);
