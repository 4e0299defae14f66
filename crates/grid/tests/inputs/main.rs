//! The readers, each against the ways in which real files are misread.

mod cycle;
mod fuzz;
mod matpower;
mod pandapower;
mod sample;
mod settings;
mod survey;
mod tables;
