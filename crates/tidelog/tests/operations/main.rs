//! What an operator relies on, with real processes and through the command line: repair, growing and
//! shrinking, autoscaling, retention and forced seals.

#![allow(clippy::disallowed_methods, reason = "these tests wait for real processes")]

mod force_seal;
mod repair;
mod scaling;
mod site;
