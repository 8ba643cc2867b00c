//! The block's codec, through its public calls.

mod both_kinds;
mod examples;
mod model;
mod parcels;
mod properties;
mod row_parcels;
mod rows;
