//! Real processes, sockets and disks, driven from outside through the command line and the client library.

#![allow(clippy::disallowed_methods, reason = "real processes live in real time")]

mod after_a_loss;
mod bad_input;
mod bench;
mod callers;
mod certificates;
mod closing;
mod copying;
mod dates;
mod disks;
mod drills;
mod dump;
mod earlier_build;
mod earlier_programs;
mod failing_calls;
mod faults;
mod files;
mod force_seal;
mod groups;
mod hostile;
mod library;
mod lost_group;
mod lost_parent;
mod nodes;
mod numbers;
mod object_store;
mod old_disks;
mod outages;
mod records;
mod scaling;
mod security;
mod settings;
mod slot_claims;
mod slot_epochs;
mod slot_jumps;
mod slot_retries;
mod slot_turns;
mod slots;
mod stale_entry;
mod strangers;
mod streams;
mod support;
mod top;
mod trips;
mod zones;
