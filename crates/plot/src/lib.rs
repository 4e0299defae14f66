//! Draws summaries and schedules as SVG.

mod chart;
pub mod desk;
mod figures;
mod shape;
mod strips;

pub use chart::Chart;
pub use figures::{Metered, day, energy, metered, region, sheet};
pub use strips::Strips;
