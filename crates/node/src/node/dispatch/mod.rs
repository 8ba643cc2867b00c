//! Getting each frame, message and effect to the part that it is for.

pub(super) mod bundles;
mod clients;
mod groups;
mod links;
mod messages;
mod writes;
