//! Holds each step against what it bounds, on networks so weak that every part of a bound counts.

pub mod budget;
pub mod cases;
mod exclusion;
mod halving;
mod outwards;
mod regulators;
mod solutions;
mod steps;
