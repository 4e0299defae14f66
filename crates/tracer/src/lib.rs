//! Finds points on the boundary of an area's region, fast.
//!
//! Nothing here is trusted. A wrong witness costs coverage, never safety, because the checker
//! proves every one again.

mod task;

pub use task::{End, Goal, Limit, Margin, Multiplier, Status, Task, Witness};
