//! The block's codec, through its public calls.

mod examples;
mod model;
mod properties;
