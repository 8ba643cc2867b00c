//! Records from text, and an answer for each line. `tidelog produce` and the HTTP port share both, so they agree.

#![allow(clippy::disallowed_methods, reason = "this is a shell, with threads and the real clock")]

mod answer;
mod comparison;
mod input;
mod post;

pub use answer::{Answer, Numbered};
pub use comparison::{Comparison, Finding, Reading};
pub use input::replay::{Compared, Replay};
pub use input::{Form, Line, Record, Run, read_stdin};
pub use post::routes;
