//! The kinds of idempotent producer that the tests play.

use tidelog_protocol::wire::{Habit, Habits};

pub const OVERTAKING: Habits = Habits::NONE.with(Habit::NeverReusesNumbers).with(Habit::OvertakesItself);
pub const RECUTTING: Habits = Habits::NONE.with(Habit::CutsBatchesAnew).with(Habit::CannotPassAGap);
pub const RENUMBERING: Habits =
    Habits::NONE.with(Habit::RenumbersRetries).with(Habit::CutsBatchesAnew).with(Habit::CannotPassAGap);
