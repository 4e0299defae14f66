//! The readers, each against the ways in which real files are misread.

mod controls;
mod curves;
mod cycle;
mod elements;
mod feeder_taps;
mod fields;
mod fuzz;
mod import;
mod limits;
mod matpower;
mod net;
mod pandapower;
mod references;
mod regulators;
mod renumbering;
mod responses;
mod sample;
mod settings;
mod spare;
mod substation;
mod supply;
mod survey;
mod tables;
mod taps;
mod whole_ranges;
