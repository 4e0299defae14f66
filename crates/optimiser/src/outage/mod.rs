//! The AC power flow after each contingency, as a change from one period's dispatch.
//!
//! Of each island, only the part with the most buses stays live. Loads, areas and DC lines keep their power, a bus
//! keeps its voltage while a generator can hold it, and each generator gives its weight times one
//! *response*, which takes the place of a slack bus.
//!
//! `topology` says what each contingency takes away, and `point` what that changes in one period.
//! The `sweep` solves sixteen such trials at once on the intact grid's `jacobian`, each with its own
//! `correction`, and leaves to `newton` those that it can't. A `survey` takes many through that, and hands the results out.

mod correction;
mod jacobian;
mod limited;
mod linear;
mod newton;
mod point;
mod progress;
mod response;
mod shares;
mod sharing;
mod survey;
mod sweep;
#[cfg(test)]
mod tests;
mod topology;
mod what_if;

pub use jacobian::{End, Pair, apply, apply_transposed};
pub use limited::Limited;
pub use linear::Linear;
pub use point::{Point, Trial, Unit};
pub use survey::{Reader, survey};
pub use sweep::{Doubt, High, Marks, Sweep, TRIALS};
pub use topology::{Outage, Topology};
pub use what_if::WhatIf;
