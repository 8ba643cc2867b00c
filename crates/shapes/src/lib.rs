//! The codec of values. A value is a [`Shape`], which is its text less its fields, and a *row*, which is the fields.
//!
//! ```
//! use tidelog_shapes::Cutter;
//!
//! let (mut cutter, mut row) = (Cutter::default(), Vec::new());
//! assert!(cutter.cut(b"van-7", br#"{"van":"van-7","kmh":48.5}"#, &mut row).is_none(), "one value shows no template");
//! let shape = cutter.cut(b"van-8", br#"{"van":"van-8","kmh":-0.0}"#, &mut row).unwrap();
//!
//! let mut value = Vec::new();
//! shape.print(b"van-8", &row, &mut value);
//! assert_eq!((row.len(), &value[..]), (1, &br#"{"van":"van-8","kmh":-0.0}"#[..]));
//! ```
//!
//! Only parsing and printing are the format, which docs/internals/value-format.md has. How values are cut may change at any time.

mod cutter;
mod digits;
mod field;
mod fit;
mod print;
mod row;
mod shape;
mod table;

pub use cutter::Cutter;
pub use row::{Cell, Cells, Row};
pub use shape::{BadShape, MAX_SHAPE_BYTES, Shape};
pub use table::{MAX_SHAPES, Table};
