//! Linear programs, which Clarabel solves.

mod reach;
mod rows;

pub use reach::furthest;
pub use rows::Rows;
