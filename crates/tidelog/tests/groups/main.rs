//! Consumer groups on real nodes.

#![allow(clippy::disallowed_methods, reason = "real processes live in real time")]

mod command_line;
mod library;
mod rig;
