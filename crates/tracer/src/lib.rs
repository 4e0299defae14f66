//! Finds points on the boundary of an area's region, fast.
//!
//! Nothing here is trusted. A wrong witness costs coverage, never safety, because the checker
//! proves every one again.
//!
//! Build one [`Model`] for a day and one [`Tracer`] for each thread. [`Tracer::trace`] solves up to
//! sixteen [`Task`]s at once, each from where the same lane of a [`Ring`] last stood. Walk a ring
//! along the periods and change its goals gradually: a warm lane needs a few Newton steps, and a
//! cold one several times as many.

mod algebra;
mod binding;
mod course;
mod devices;
mod following;
mod goal;
mod laterals;
mod limits;
mod mend;
mod mesh;
mod model;
mod outputs;
mod plan;
mod response;
mod ring;
mod roster;
mod search;
mod solve;
mod task;
mod tracer;
mod tree;
mod walk;
mod witnesses;

pub use model::{Calibration, Model, Period};
pub use outputs::Outputs;
pub use ring::{Ring, Seed};
pub use task::{End, Goal, Margin, Multiplier, Prices, Pull, Status, Task, Witness};
pub use tracer::Tracer;

/// How many tasks one trace solves at once.
pub const LANES: usize = grid::lanes::F32s::LANES;
