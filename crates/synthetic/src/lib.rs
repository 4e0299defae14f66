//! Generates synthetic fleets and their drills.

pub mod summaries;
pub mod transmission;
