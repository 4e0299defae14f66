//! Draws summaries and schedules as SVG.

mod chart;
mod figures;
mod shape;

pub use chart::Chart;
pub use figures::{Metered, day, energy, metered, region, sheet};
