//! Support for tests: damaged inputs, small random areas, and a power flow
//! that shares no code with the real one.

mod curved;
pub mod feeds;
mod mutate;
mod newton;
mod random;
mod regulated;
mod responding;

pub use curved::{curved_area, curved_busbars, curved_regulators, curved_rings, join_droops};
pub use mutate::mutations;
pub use newton::{Solution, newton};
pub use random::{random_area, random_day};
pub use regulated::RegulatedArea;
pub use responding::{newton_at_rest, responding_area, responding_day};
