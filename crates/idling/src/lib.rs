//! Waiting cheaply, for a process that shares its machine with hundreds of others.
//!
//! Such a process wakes with cold caches, so what it costs goes by how often it wakes, and by how much
//! memory it touches then. See `journal/idling.md`.

mod branch;
mod seconds;

pub use branch::Branch;
pub use seconds::{keep_in_step, rest, whole_second_by};
