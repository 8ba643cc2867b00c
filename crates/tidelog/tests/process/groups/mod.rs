//! Consumer groups on real nodes.

mod command_line;
mod library;
mod pipes;
mod poison;
mod rig;
