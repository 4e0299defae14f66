//! Holds each step against what it bounds, on networks so weak that every part of a bound counts.

mod cases;
mod exclusion;
mod halving;
mod regulators;
mod solutions;
mod steps;
