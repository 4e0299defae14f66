//! Support for tests: small random areas, and a power flow that shares no code with the real one.

mod newton;
mod random;

pub use newton::{Solution, newton};
pub use random::{random_area, random_day};
